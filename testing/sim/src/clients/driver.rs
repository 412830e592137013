//! A driver process: a script, played through the production session.

use std::rc::Rc;

use stencil_checker::{JobFact, digest};
use stencil_client::{End, Session};
use stencil_model::{Statement, StatementId, Structure, ValueId};
use stencil_programs::Call;
use stencil_protocol::JobId;
use stencil_protocol::client::{
    Claim, FromDriver, JobSpec, Outcome, Refusal, Reply, Request, ToDriver,
};
use stencil_protocol::node::{self, DriverEnd};

use super::USERS;
use super::asker::Asker;
use super::script::{self, Script};
use crate::audit::job_label;
use crate::network::{ConnectionId, Incoming, decode};
use crate::{MS, Micros, Pid, Role, World};

const TICK: Micros = 50 * MS;
/// Far rarer than a real driver's, and still well within the default grace period.
const HEARTBEAT: Micros = 20_000 * MS;
const SILENCE_MAX: Micros = 700 * MS;

/// A job as its user sees it.
pub(crate) struct Job {
    pub spec: JobSpec,
    pub script: Rc<Script>,
    /// Whether its driver stops short of finishing, so that the disks can be inspected.
    pub is_held: bool,
    /// When the disks were first inspected during that hold.
    pub inspected_since: Option<crate::Micros>,
    pub has_reached_hold: bool,
}

pub(crate) struct Driver {
    /// The node that runs it, if it was submitted.
    pub node: Option<Pid>,
    /// The offset in the record that it has asked for, and not been sent.
    awaited_offset: Option<u64>,
    /// Whether it has been told, since it first asked for that, that no machine has it.
    is_told_of_loss: bool,
    pub name: String,
    asker: Asker,
    session: Session,
    /// What the history calls its job, once that is open.
    label: Option<String>,
    /// Whether the asker's connection carries the session.
    is_attached: bool,
    next_call: usize,
    is_fetching: bool,
    /// Whether it has come to its first restart point, and skipped from there if it could.
    is_in_loop: bool,
    /// The calls before this one that declare something on demand have been made by an earlier driver.
    declared_until: usize,
    thinks_until: Micros,
    heartbeat_due: Micros,
}

impl World {
    /// Has a user start a job, and follow its events. Unless it is submitted, the user runs its
    /// driver, and runs it again whenever it dies.
    pub fn add_job(&mut self, spec: JobSpec, calls: Vec<Call>, is_submitted: bool) {
        let script = Rc::new(Script::new(calls, self.audit.input_monitor.learning_loader()));
        let name = spec.name.clone();
        let job = Job {
            spec: spec.clone(),
            script,
            is_held: false,
            inspected_since: None,
            has_reached_hold: false,
        };
        self.jobs.insert(name.clone(), job);
        if is_submitted {
            let driver = node::Driver { files: Vec::new(), command: vec![name.clone()] };
            self.request(|key| Request::Submit { key, spec, driver });
        } else {
            self.keep_driver(name.clone());
        }
        self.request(|_| Request::Events { name, from: 0, follow: true });
    }

    /// Makes a job's driver stop short of finishing, or lets it go on.
    pub fn hold(&mut self, name: &str, is_held: bool) {
        self.jobs.get_mut(name).expect("there is such a job").is_held = is_held;
    }

    /// Whether a driver that is held has done everything else.
    pub fn has_reached_hold(&self, name: &str) -> bool {
        self.jobs[name].has_reached_hold
    }

    /// Makes [`Self::has_reached_hold`] false until a driver gets there again.
    pub fn forget_hold(&mut self, name: &str) {
        self.jobs.get_mut(name).expect("there is such a job").has_reached_hold = false;
    }

    fn keep_driver(&mut self, name: String) {
        if self.jobs.contains_key(&name)
            && self.drivers.values().all(|driver| driver.name != name)
            && !self.audit.is_over(&name)
        {
            self.start_driver(&name, None);
        }
        let delay = self.dice.within(200 * MS..=1500 * MS);
        self.after(delay, |world| world.keep_driver(name));
    }

    pub(crate) fn start_driver(&mut self, name: &str, hosted: Option<(Pid, JobId)>) -> Pid {
        let node = hosted.map(|(node, _)| node);
        let submission = hosted.map(|(node, job)| (job, self.host_of(node).machine_name()));
        let spec = JobSpec { submission, ..self.jobs[name].spec.clone() };
        let pid = self.spawn(node.map_or(USERS, |node| self.host_of(node)), Role::Driver);
        let driver = Driver {
            name: name.to_owned(),
            node,
            awaited_offset: None,
            is_told_of_loss: false,
            asker: Asker::new(Request::Open(self.fresh_key(), spec)),
            session: Session::default(),
            label: None,
            is_attached: false,
            next_call: 0,
            is_fetching: false,
            is_in_loop: false,
            declared_until: 0,
            thinks_until: 0,
            heartbeat_due: self.now + HEARTBEAT,
        };
        self.drivers.insert(pid, driver);
        self.every(pid, TICK, |world, pid| {
            world.with_driver(pid, |driver, world| {
                if driver.asker.tick(world, pid) {
                    driver.is_attached = false;
                    driver.session.on_closed();
                }
                if let Some(id) = driver.asker.connection.filter(|_| driver.is_attached)
                    && world.now >= driver.heartbeat_due
                {
                    driver.heartbeat_due = world.now + HEARTBEAT;
                    world.send(pid, id, &FromDriver::Heartbeat { expected: None });
                }
            });
        });
        pid
    }

    pub(crate) fn driver_receives(&mut self, pid: Pid, id: ConnectionId, incoming: Incoming) {
        self.with_driver(pid, |driver, world| match incoming {
            _ if driver.asker.connection != Some(id) => {}
            Incoming::Data(_, bytes) if driver.is_attached => {
                driver.hear(world, pid, decode(&bytes))
            }
            incoming => {
                if let Some(reply) = driver.asker.hear(world, pid, incoming) {
                    driver.open(world, reply);
                }
            }
        });
    }

    fn wake_driver(&mut self, pid: Pid) {
        self.with_driver(pid, |_, _| {});
    }

    /// Gives a driver an event, and lets it go on as far as it can.
    fn with_driver(&mut self, pid: Pid, event: impl FnOnce(&mut Driver, &mut Self)) {
        let mut driver = self.drivers.remove(&pid).expect("it runs");
        event(&mut driver, self);
        while driver.label.is_some() && self.now >= driver.thinks_until && driver.call(self) {
            driver.next_call += 1;
            if self.setup.think_time > 0 && self.dice.one_in(8) {
                let time = self.dice.within(1..=self.setup.think_time);
                driver.thinks_until = self.now + time;
                self.note_computing(|_, name| name == driver.name, time);
                self.later(pid, time, move |world| world.wake_driver(pid));
            }
        }
        while let Some(id) = driver.asker.connection
            && let Some(message) = driver.session.poll()
        {
            if let FromDriver::Issue(first, batch) = &message {
                driver.note(self, JobFact::Issued(StatementId(first.0 + batch.len() as u64)));
            }
            if let FromDriver::ReadRecord(offset) = message {
                driver.awaited_offset = Some(offset);
            }
            self.send(pid, id, &message);
        }
        let code = driver.session.end().cloned().map(|end| driver.exit_code(self, end));
        if let (Some(code), Some(node)) = (code, driver.node) {
            self.report_driver_end(node, pid, DriverEnd::Exited(code, String::new()));
        }
        self.drivers.insert(pid, driver);
        code.into_iter().for_each(|_| self.end(pid));
    }
}

impl Driver {
    fn open(&mut self, world: &mut World, reply: Reply) {
        let opened = match reply {
            Reply::Opened(opened) => opened,
            Reply::Refused(refusal) => return self.session.close(End::Refused(refusal)),
            other => return self.session.close(End::Broken(format!("it was told {other:?}"))),
        };
        let label = job_label(&self.name, opened.job);
        if let Request::Open(driver, _) = self.asker.request {
            let claim = Claim { job: opened.job, driver, name: self.name.clone() };
            self.asker.request = Request::Reconnect(claim);
        }
        if self.label.is_none() {
            let declared = opened.past.on_demand.on_demand_since(&Structure::default()).len();
            let calls = &world.jobs[&self.name].script.calls;
            let is_on_demand = |call: &Call| matches!(call, Call::Issue(Statement::Change(it)) if it.is_on_demand());
            let mut on_demand = (0..calls.len()).filter(|&at| is_on_demand(&calls[at]));
            self.declared_until = on_demand.nth(declared).unwrap_or(calls.len());
        }
        match self.label.replace(label.clone()) {
            None if opened.past.logged.0 > 0 => {
                world.count("a driver is run again, and catches up")
            }
            None => {}
            Some(before) if before == label => world.count("a driver reconnects"),
            Some(before) => self.session.close(End::Broken(format!("{before} became {label}"))),
        }
        (self.is_attached, self.asker.deadline) = (true, world.now + SILENCE_MAX);
        self.session.check_log(opened.logged);
        self.session.on_opened(opened.past);
    }

    /// The offset in the record that it waits for, if it has been told that no machine has that.
    pub fn missing_offset(&self) -> Option<u64> {
        self.awaited_offset.filter(|_| self.is_told_of_loss)
    }

    fn hear(&mut self, world: &mut World, pid: Pid, message: ToDriver) {
        self.asker.deadline = world.now + SILENCE_MAX;
        match &message {
            ToDriver::Refused(Refusal::NotLeader(_)) => return self.asker.deadline = 0,
            ToDriver::Progress(progress) => {
                self.note(world, JobFact::Logged(progress.accepted));
                self.note(
                    world,
                    JobFact::Progress { client: pid.0, iterations: progress.iterations },
                );
                for (id, &value) in (progress.first_value.0..).zip(&progress.values) {
                    self.note(world, JobFact::Value(ValueId(id), value));
                }
            }
            ToDriver::Notice(text) => {
                if text.contains("no history") {
                    world.count("a driver hears of a long first launch");
                }
                self.is_told_of_loss |= text.contains("part of the job's record")
            }
            ToDriver::Record(..) => (self.awaited_offset, self.is_told_of_loss) = (None, false),
            ToDriver::Ended(outcome) => self.note(world, JobFact::Ended(outcome.clone())),
            _ => {}
        }
        self.session.on_message(message);
    }

    /// Makes the next call, and says whether it has returned.
    fn call(&mut self, world: &mut World) -> bool {
        let job = world.jobs.get_mut(&self.name).expect("a driver has a job");
        let (script, session) = (job.script.clone(), &mut self.session);
        match script.calls.get(self.next_call) {
            None => return false,
            Some(Call::Wait) => return session.is_settled(),
            Some(Call::Read(id, _)) => {
                let Some(value) = session.await_value(*id) else { return false };
                self.note(world, JobFact::Value(*id, value));
            }
            Some(Call::Issue(Statement::RestartPoint(_)))
                if !self.is_in_loop && session.past().newest_point.is_some() =>
            {
                return self.skip(world);
            }
            Some(Call::Issue(Statement::Change(change)))
                if change.is_on_demand() && self.next_call < self.declared_until => {}
            Some(Call::Issue(Statement::Finish)) if job.is_held => {
                job.has_reached_hold = true;
                return false;
            }
            Some(Call::Fetch(..)) if self.is_fetching => {
                let Some(pieces) = session.fetched() else { return false };
                self.is_fetching = false;
                self.note(world, JobFact::Data(script::label(self.next_call), digest(&pieces)));
            }
            Some(_) if !session.has_room() => return false,
            Some(Call::Issue(statement)) => session.issue(statement.clone()),
            Some(Call::Fetch(selection, _)) => {
                session.fetch(selection.clone());
                self.is_fetching = true;
                return false;
            }
        }
        true
    }

    /// Skips to the job's newest restart point, and says whether it has got there.
    fn skip(&mut self, world: &mut World) -> bool {
        let past = self.session.past();
        let newest = past.newest_point.as_ref().expect("the caller has checked");
        if self.session.skip_to_restart_point().is_none() {
            return false;
        }
        world.count("a driver skips to a restart point");
        let next: usize = String::from_utf8_lossy(&newest.point.data).parse().expect("an index");
        (self.is_in_loop, self.next_call) = (true, next - 1);
        true
    }

    fn exit_code(&self, world: &mut World, end: End) -> i32 {
        match end {
            End::Job(Outcome::Finished) => 0,
            End::Job(_) => 1,
            End::Refused(Refusal::Replaced(_) | Refusal::Ended(_)) => 3,
            End::Refused(_) | End::Broken(_) => {
                world.complain(format!("the driver of `{}` was stopped: {end:?}", self.name));
                3
            }
        }
    }

    fn note(&self, world: &mut World, fact: JobFact) {
        world.history.about(world.now, self.label.as_ref().expect("the job is open"), fact);
    }
}
