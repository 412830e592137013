//! A job's events, each once and in order, whichever controllers lead meanwhile.

use std::collections::VecDeque;
use std::time::Duration;

use stencil_net::Connection;
use stencil_protocol::JobId;
use stencil_protocol::client::{Refusal, Reply, Request, RetryKey};
use stencil_protocol::status::{Event, EventKind};

use super::{Cluster, unexpected};
use crate::Result;

/// A job with no new events cannot be told from a dead leader, so the request is repeated after
/// this much silence.
const QUIET_MAX: Duration = Duration::from_secs(1);

/// The events of one job. It yields nothing after an error.
pub struct Events {
    cluster: Cluster,
    name: String,
    follow: bool,
    /// If set, the job is the one that this request made, whichever has its name by now.
    pub(super) submission: Option<RetryKey>,
    job: Option<JobId>,
    next_index: u64,
    ready: VecDeque<Event>,
    connection: Option<Connection>,
    is_done: bool,
}

impl Events {
    pub(super) fn new(cluster: Cluster, name: &str, follow: bool) -> Self {
        Self {
            cluster,
            name: name.to_owned(),
            follow,
            submission: None,
            job: None,
            next_index: 0,
            ready: VecDeque::new(),
            connection: None,
            is_done: false,
        }
    }

    /// The job that the name stood for, once a controller has answered.
    pub fn job(&self) -> Option<JobId> {
        self.job
    }

    fn refill(&mut self) -> Result<()> {
        let (job, events) = match self.next_reply()? {
            Reply::Events(job, events) => (job, events),
            reply => return Err(unexpected(&reply)),
        };
        if *self.job.get_or_insert(job) != job {
            // The job ended while this client was disconnected, and a new job has taken its name.
            return Err(Refusal::Ended(self.name.clone()).into());
        }
        self.is_done = !self.follow;
        for event in events {
            if event.index >= self.next_index {
                self.next_index = event.index + 1;
                self.is_done |=
                    matches!(event.kind, EventKind::Finished | EventKind::Failed { .. });
                self.ready.push_back(event);
            }
        }
        Ok(())
    }

    fn next_reply(&mut self) -> Result<Reply> {
        while let Some(mut connection) = self.connection.take() {
            let listen = async move {
                let reply = tokio::time::timeout(QUIET_MAX, connection.recv()).await;
                (reply, connection)
            };
            match self.cluster.block_on(listen)? {
                (Ok(Ok(reply @ Reply::Events(..))), connection) => {
                    self.connection = Some(connection);
                    return Ok(reply);
                }
                (Ok(Ok(Reply::Controllers(addresses))), connection) => {
                    self.connection = Some(connection);
                    self.cluster.controllers.learn_all(addresses);
                }
                _ => {}
            }
        }
        let (name, from, follow) = (self.name.clone(), self.next_index, self.follow);
        let timeout = self.job.is_none().then_some(self.cluster.timeout);
        let request = match self.submission {
            Some(submission) => Request::FollowSubmission { submission, name, from },
            None => Request::Events { name, from, follow },
        };
        let answer = self.cluster.ask(request, false, timeout)?;
        self.connection = Some(answer.1);
        Ok(answer.0)
    }
}

impl Iterator for Events {
    type Item = Result<Event>;

    fn next(&mut self) -> Option<Self::Item> {
        while self.ready.is_empty() && !self.is_done {
            if let Err(error) = self.refill() {
                self.is_done = true;
                return Some(Err(error));
            }
        }
        self.ready.pop_front().map(Ok)
    }
}
