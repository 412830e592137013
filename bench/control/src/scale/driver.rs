//! The stand-in driver, which keeps far ahead of the workers.

use stencil_controller::{ConnId, Outgoing};
use stencil_model::{Statement, StatementId, ValueId};
use stencil_protocol::JobId;
use stencil_protocol::client::{Claim, FromDriver, Reply, Request, RetryKey, ToDriver};

use super::ocean::{JOB, Ocean};
use crate::Result;

const KEY: RetryKey = RetryKey(1 << 100);
const STEPS_AHEAD: u64 = 1024;
const STEPS_AT_ONCE: u64 = 64;

#[derive(Default)]
pub struct Driver {
    pub conn: Option<ConnId>,
    pub job: Option<JobId>,
    /// How many steps are issued, and how many committed.
    pub issued: u64,
    pub committed: u64,
    /// Every statement so far, since a new leader may lack the last ones.
    statements: Vec<Statement>,
    sent: usize,
}

impl Driver {
    pub fn greeting(&self, ocean: &Ocean) -> Request {
        match self.job {
            None => Request::Open(KEY, ocean.spec()),
            Some(job) => Request::Reconnect(Claim { job, driver: KEY, name: JOB.into() }),
        }
    }

    /// Issues this before the next steps.
    pub fn add(&mut self, statement: Statement) {
        self.statements.push(statement);
    }

    /// Its answers to a message.
    pub fn answer(&mut self, message: Outgoing, ocean: &Ocean) -> Result<Vec<FromDriver>> {
        let mut answers = Vec::new();
        match message {
            Outgoing::Reply(Reply::Opened(opened)) => {
                if self.job.replace(opened.job).is_none() {
                    self.statements = ocean.declarations();
                }
                self.sent = opened.logged.accepted.index();
                answers.push(FromDriver::Watch(ValueId(self.committed)));
            }
            Outgoing::Driver(ToDriver::Progress(progress)) => {
                self.committed = progress.iterations.0
            }
            Outgoing::Driver(end @ (ToDriver::Ended(_) | ToDriver::Refused(_))) => {
                return Err(format!("the job stopped: {end:?}").into());
            }
            Outgoing::Reply(Reply::Refused(why)) => return Err(why.to_string().into()),
            _ => {}
        }
        let until = (self.committed + STEPS_AHEAD) / STEPS_AT_ONCE * STEPS_AT_ONCE;
        self.statements.extend((self.issued..until).map(|number| ocean.step(number)));
        self.issued = self.issued.max(until);
        if self.sent < self.statements.len() {
            let unsent = self.statements[self.sent..].to_vec();
            answers.push(FromDriver::Issue(StatementId(self.sent as u64), unsent));
            self.sent = self.statements.len();
        }
        Ok(answers)
    }
}
