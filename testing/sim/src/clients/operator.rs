//! A command that makes one request, or follows a job's events.

use stencil_checker::JobFact;
use stencil_protocol::JobId;
use stencil_protocol::client::{Refusal, Reply, Request, RetryKey};
use stencil_protocol::status::{Event, EventKind};

use super::USERS;
use super::asker::Asker;
use crate::audit::job_label;
use crate::network::{ConnectionId, Incoming};
use crate::{MS, Pid, Role, SECOND, World};

pub(crate) struct Operator {
    asker: Asker,
    /// The job whose events it follows.
    followed: Option<JobId>,
}

impl World {
    /// Drains every machine at once, which the leader itself would refuse. A real cluster gets into
    /// the same state when the machines that were to take the work are lost.
    pub fn drain_all(&mut self) {
        self.forced_drains_at = self.now + 2 * SECOND;
        for machine in self.machine_hosts().into_iter().map(crate::Host::machine_name) {
            self.request(|key| Request::Drain { key, machine, drained: false });
        }
    }

    /// Has a user make a request under a fresh key, and repeat it until a leader answers.
    pub fn request(&mut self, make: impl FnOnce(RetryKey) -> Request) {
        let (pid, key) = (self.spawn(USERS, Role::Operator), self.fresh_key());
        let request = make(key);
        self.audit.note_request(key, &request);
        self.operators.insert(pid, Operator { asker: Asker::new(request), followed: None });
        self.every(pid, 50 * MS, |world, pid| {
            let mut operator = world.operators.remove(&pid).expect("it runs");
            operator.asker.tick(world, pid);
            world.operators.insert(pid, operator);
        });
    }

    pub(super) fn fresh_key(&mut self) -> RetryKey {
        RetryKey(self.dice.any().into())
    }

    pub(crate) fn operator_receives(&mut self, pid: Pid, id: ConnectionId, incoming: Incoming) {
        if self.operators[&pid].asker.connection != Some(id) {
            return;
        }
        let mut operator = self.operators.remove(&pid).expect("it runs");
        let is_done = match operator.asker.hear(self, pid, incoming) {
            None => false,
            Some(Reply::Events(job, events)) => operator.follow(self, pid, job, events),
            Some(Reply::Refused(Refusal::UnknownJob(_))) if operator.only_watches() => {
                operator.asker.deadline = self.now + 200 * MS;
                false
            }
            Some(Reply::Refused(_)) => {
                self.count("a leader refuses a request");
                true
            }
            Some(_) => true,
        };
        self.operators.insert(pid, operator);
        if is_done {
            self.end(pid);
        }
    }
}

impl Operator {
    pub fn only_watches(&self) -> bool {
        matches!(self.asker.request, Request::Events { .. })
    }

    /// Says whether the stream is over.
    fn follow(&mut self, world: &mut World, pid: Pid, job: JobId, events: Vec<Event>) -> bool {
        let Request::Events { name, from, .. } = &mut self.asker.request else { return true };
        if *self.followed.get_or_insert(job) != job {
            return true;
        }
        self.asker.deadline = world.now + SECOND;
        let is_last =
            |event: &Event| matches!(event.kind, EventKind::Finished | EventKind::Failed { .. });
        let is_over = events.iter().any(is_last);
        for event in events {
            *from = event.index + 1;
            world.history.about(
                world.now,
                &job_label(name, job),
                JobFact::Event { client: pid.0, event },
            );
        }
        is_over
    }
}
