//! What the simulator sees for itself: the log as it is committed, the disks, and tasks' inputs.

mod cap;
mod disks;
mod effort;
mod input_monitor;
mod liveness;
mod moves;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Index, IndexMut};

use stencil_checker::{Fact, JobFact};
use stencil_controller::state::{AttemptOp, Op};
use stencil_controller::{Action, Command, ConnId, Controller, Outgoing};
use stencil_model::Iteration;
use stencil_protocol::client::{Reply, Request, RetryKey};
use stencil_protocol::status::{ClusterStatus, Event, EventKind, JobState, JobStatus};
use stencil_protocol::{Assignment, Attempt, JobId};

use self::input_monitor::InputMonitor;
use crate::cluster::new_controller;
use crate::{Host, Micros, Moment, Pid, World};

pub(crate) struct Audit {
    pub input_monitor: InputMonitor,
    pub moves: moves::Moves,
    /// Applies each entry at the instant that it is committed.
    observer: Controller,
    jobs: Jobs,
    /// The jobs of the logs that have been set aside.
    other_jobs: BTreeSet<JobId>,
    packs: disks::Packs,
    /// Since the faults were healed.
    effort: effort::Effort,
    requests: BTreeMap<RetryKey, Asked>,
}

/// The jobs of the present log.
#[derive(Default)]
struct Jobs(BTreeMap<JobId, Watched>);

impl Index<JobId> for Jobs {
    type Output = Watched;

    fn index(&self, id: JobId) -> &Watched {
        &self.0[&id]
    }
}

impl IndexMut<JobId> for Jobs {
    fn index_mut(&mut self, id: JobId) -> &mut Watched {
        self.0.get_mut(&id).expect("the log has this job")
    }
}

#[derive(Default)]
struct Watched {
    name: String,
    next_event: u64,
    has_ended: bool,
    earliest_tasks: BTreeMap<Attempt, Iteration>,
    work: cap::Work,
    obligation: liveness::Obligation,
    tasks: u64,
    wrong_tasks: Vec<String>,
}

struct Asked {
    request: Request,
    is_logged: bool,
    /// How many entries under its key changed a job's epoch.
    patches: u32,
}

/// What the history calls a job. A name can be used again.
pub(crate) fn job_label(name: &str, job: JobId) -> String {
    format!("{name}#{job}")
}

/// What the history calls a request.
pub(crate) fn key_label(key: RetryKey) -> String {
    key.0.to_string()
}

impl Audit {
    pub fn new() -> Self {
        let mut kernels = stencil_programs::kernels();
        crate::ring::register(&mut kernels);
        crate::plate::register(&mut kernels);
        Self {
            input_monitor: InputMonitor::new(kernels),
            moves: Default::default(),
            observer: new_controller(Host(0), Pid(0)),
            jobs: Jobs::default(),
            other_jobs: BTreeSet::new(),
            packs: disks::Packs::default(),
            effort: Default::default(),
            requests: BTreeMap::new(),
        }
    }

    /// One for a new log. Workers go on using the same kernels.
    pub fn for_another_log(&self) -> Self {
        Self { input_monitor: self.input_monitor.clone(), ..Self::new() }
    }

    /// Notes the jobs that workers may still run, now that this log has replaced that of `earlier`.
    pub fn succeed(&mut self, earlier: &Self) {
        let known = earlier.jobs.0.keys().chain(&earlier.other_jobs);
        self.other_jobs = known.filter(|id| !self.jobs.0.contains_key(id)).copied().collect();
    }

    /// Whether a job of this name has ended, and no other is live.
    pub fn is_over(&self, name: &str) -> bool {
        self.jobs.0.values().rfind(|job| job.name == name).is_some_and(|job| job.has_ended)
    }

    pub fn note_request(&mut self, key: RetryKey, request: &Request) {
        self.requests.insert(key, Asked { request: request.clone(), is_logged: false, patches: 0 });
    }

    fn is_live(&self, job: JobId) -> bool {
        !self.jobs[job].has_ended
    }
}

impl World {
    /// The cluster as the committed log has it.
    pub fn status(&mut self) -> ClusterStatus {
        self.audit.observer.on_request(ConnId(0), Request::Status);
        match self.audit.observer.poll() {
            Some(Action::Send(_, Outgoing::Reply(Reply::Status(status)))) => *status,
            other => unreachable!("a follower answered a request for its status with {other:?}"),
        }
    }

    /// A job's events so far, as the committed log has them.
    pub fn events(&self, job: JobId) -> Vec<Event> {
        self.audit.observer.events(job, 0)
    }

    /// Call it as a task ends.
    pub(crate) fn audit_task(
        &mut self,
        assignment: Assignment,
        iteration: Iteration,
        time: Micros,
    ) {
        // A worker may still run a job of a log that has been set aside.
        if self.audit.other_jobs.contains(&assignment.job) {
            return;
        }
        self.audit_running_ahead(assignment, iteration);
        let job = &mut self.audit.jobs[assignment.job];
        job.work.note_task(assignment, iteration, self.now - time, self.now);
        self.audit.effort.note_task(self.now - time, self.now);
        let earliest = job.earliest_tasks.entry(assignment.attempt).or_insert(iteration);
        *earliest = iteration.min(*earliest);
        job.tasks += 1;
        job.wrong_tasks.extend(self.audit.input_monitor.take_wrong());
        if assignment.attempt.next() < job.work.attempt() {
            self.count("a replaced worker runs a task after a later rollback");
        }
    }

    /// Begins the time that the jobs have to finish in.
    pub(crate) fn start_deadline(&mut self) {
        self.audit.effort = effort::Effort::since(self.now);
    }

    /// The machines that are drained, by the committed log.
    pub(crate) fn drained(&mut self) -> Vec<stencil_protocol::MachineName> {
        let excluded = self.status().excluded.into_iter();
        excluded.filter(|(_, why)| why == "drained").map(|(machine, _)| machine).collect()
    }

    pub(crate) fn is_overdue(&self) -> bool {
        self.audit.effort.is_overdue(self.now, self.audit.input_monitor.learned())
    }

    pub(crate) fn audit_entry(&mut self, command: Command) {
        match &command.op {
            Op::Quarantine(_, it) if it.reason.contains("stalling") => {
                self.count("a stuttering machine is evicted");
            }
            Op::Readmit { reason, .. } if reason.contains("healthy") => {
                self.count("a machine passes its probation");
            }
            _ => {}
        }
        if let Op::Ask(key, ..) = command.op {
            let before = self.status().jobs;
            self.audit.observer.on_apply(command);
            let after = self.status().jobs;
            if let Some(asked) = self.audit.requests.get_mut(&key) {
                asked.is_logged = true;
                asked.patches +=
                    u32::from(before.iter().zip(&after).any(|(a, b)| a.epoch < b.epoch));
            }
            after.iter().skip(before.len()).for_each(|job| self.watch(job));
        } else if let Op::Attempt { job, attempt, op: AttemptOp::StartAgain(_) } = command.op {
            let current = |world: &mut Self| {
                world.status().jobs.iter().find(|it| it.id == job).map(|it| it.attempt)
            };
            let before = current(self);
            self.audit.observer.on_apply(command);
            if current(self) > before {
                self.note_new_start(job, attempt);
            }
        } else {
            self.audit.observer.on_apply(command);
        }
        if let Some(invariant) = self.audit.observer.broken_invariant() {
            self.complain(format!("an invariant of the state is broken: {invariant}"));
        }
        for id in Vec::from_iter(self.audit.jobs.0.keys().copied()) {
            let events = self.audit.observer.events(id, self.audit.jobs[id].next_event);
            events.into_iter().for_each(|event| self.audit_event(id, event));
            self.audit_cap(id);
        }
    }

    /// Adds to the history all that is known only at the end.
    pub(crate) fn close_audit(&mut self) {
        let statuses = self.status().jobs;
        for (job, status) in std::mem::take(&mut self.audit.jobs.0).into_values().zip(&statuses) {
            let ran = job.earliest_tasks.into_iter().map(|(attempt, at)| JobFact::Ran(attempt, at));
            let mut facts: Vec<_> = ran.collect();
            facts.push(JobFact::Inputs { checked: job.tasks, wrong: job.wrong_tasks });
            *self.counts.entry("a task's inputs are checked").or_default() += job.tasks;
            let cancels = |asked: &Asked| matches!(&asked.request, Request::Cancel(_, name) if *name == job.name);
            facts.extend(self.audit.requests.values().any(cancels).then_some(JobFact::Cancelled));
            if let JobState::Ended(outcome) = &status.state {
                facts.push(JobFact::Ended(outcome.clone()));
            }
            facts.into_iter().for_each(|fact| self.note(status, fact));
        }
        for (key, Asked { request, is_logged, patches }) in std::mem::take(&mut self.audit.requests)
        {
            let times = match request {
                Request::Submit { spec, .. } => {
                    statuses.iter().filter(|job| job.name == spec.name).count() as u32
                }
                Request::Move { .. } if patches > 0 => patches,
                // It may have been logged as refused, or have had nothing to change.
                _ if is_logged => continue,
                _ => 0,
            };
            self.record(Fact::Applied(key_label(key), times));
        }
    }

    pub(crate) fn note(&mut self, job: &JobStatus, fact: JobFact) {
        self.history.about(self.now, &job_label(&job.name, job.id), fact);
    }

    fn watch(&mut self, job: &JobStatus) {
        self.audit.jobs.0.insert(job.id, Watched { name: job.name.clone(), ..Watched::default() });
        self.note(job, JobFact::Reference(self.jobs[&job.name].script.answers.clone()));
    }

    fn audit_event(&mut self, id: JobId, event: Event) {
        let job = &mut self.audit.jobs[id];
        job.next_event = event.index + 1;
        job.work.note_event(&event);
        job.has_ended |= matches!(event.kind, EventKind::Finished | EventKind::Failed { .. });
        let label = job_label(&job.name, id);
        self.trace(
            Pid(0),
            format_args!("EVENT of {label} at iteration {}: {:?}", event.iteration, event.kind),
        );
        self.count(describe(&event));
        if let EventKind::CheckpointSaved { checkpoint, ref left_out, .. } = event.kind {
            self.audit.packs.acknowledge(id, checkpoint, left_out);
            let spec = &self.jobs[&self.audit.jobs[id].name].spec;
            if spec.checkpoint_every_ms.or(spec.work_lost_max_ms).is_none() {
                self.count("a checkpoint is saved under the default policy");
            }
            if !left_out.is_empty() {
                self.count("a checkpoint leaves out a dead field");
            }
            let script = &self.jobs[&self.audit.jobs[id].name].script;
            if let Some(field) =
                left_out.iter().find(|it| !script.dead_fields.contains(&(event.iteration, **it)))
            {
                self.complain(format!(
                    "{checkpoint:?} of {label} left out {field:?}, which is live"
                ));
            }
            // The checkpoint before it is now deleted, so copies on drained machines do not count.
            let mut copies = self.copies(id, true);
            let excluded = self.status().excluded.into_iter();
            let drained =
                Vec::from_iter(excluded.filter(|it| it.1.starts_with("drained")).map(|it| it.0));
            copies.values_mut().for_each(|machines| machines.retain(|it| !drained.contains(it)));
            self.history.about(self.now, &label, JobFact::Acknowledged(checkpoint, copies));
        }
        self.moments.push(Moment::Event(event.clone()));
        self.history.about(self.now, &label, JobFact::Event { client: 0, event });
    }
}

fn describe(event: &Event) -> &'static str {
    match &event.kind {
        EventKind::Resumed { reason, .. } if reason.contains("quarantined") => {
            "a rollback with a quarantine"
        }
        EventKind::Resumed { reason, .. } if reason.contains("had run for") => {
            "a rollback for a stuck task"
        }
        EventKind::Resumed { .. } if event.iteration.0 == 0 => "a rollback to the start",
        EventKind::Resumed { .. } => "a rollback to a checkpoint",
        EventKind::Patched { reason, .. } if reason.contains("starts again") => {
            "a patch starts its job again"
        }
        EventKind::Patched { reason, .. } if reason.contains("user") => "a patch for a move",
        EventKind::Patched { reason, .. } if reason.contains("graph") => "a patch for an edit",
        EventKind::Patched { reason, .. } if reason.contains("joined") => "a patch for new workers",
        EventKind::Patched { reason, .. } if reason.contains("without work") => {
            "a patch for a drain"
        }
        EventKind::Patched { .. } => "a patch by the balancer",
        EventKind::CheckpointSaved { policy, .. } if policy.ends_with("held back for this one") => {
            "a job is held back for a checkpoint"
        }
        EventKind::CheckpointSaved { .. } => "a checkpoint is saved",
        EventKind::CheckpointFailed { .. } => "a checkpoint is given up",
        EventKind::Waiting { .. } => "a job waits for machines",
        EventKind::LeaderChanged { .. } => "a job gets a new leader",
        EventKind::Hung { .. } => "a job hangs",
        EventKind::Finished => "a job finishes",
        EventKind::Failed { .. } => "a job is cancelled",
        _ => "a job makes progress",
    }
}
