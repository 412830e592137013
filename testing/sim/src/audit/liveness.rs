//! Tells the checker when each job is due to get further, which is what promise 9 is judged by.

use std::collections::BTreeSet;

use stencil_checker::JobFact;
use stencil_protocol::status::{JobState, JobStatus};
use stencil_protocol::{Attempt, JobId, MachineName};

use crate::{Host, MS, Micros, SECOND, World};

/// The bound of promise 9: the longest stall once faults have stopped or settled, beside the time
/// for which the job computes.
pub const STALL_MAX: Micros = 60 * SECOND;
/// How often jobs are looked at.
const LOOK_EVERY: Micros = 200 * MS;
/// The most new starts that are forced on a job. One that cannot save, and whose load calls for a
/// patch in some iteration, would otherwise be sent back from there for ever.
const FORCED_STARTS_MAX: u32 = 16;

#[derive(Default)]
pub(super) struct Obligation {
    is_due: bool,
    /// When the last of its tasks that have begun will end, or its driver will stop thinking.
    pub computes_until: Micros,
    /// For how long, since the last look, its tasks have been paused with nowhere else to run.
    paused: Micros,
    paused_until: Micros,
    looked_at: Micros,
    /// The attempts for which the simulator has turned a leader's patch into a new start.
    forced_proposals: BTreeSet<Attempt>,
    /// How many attempts that has ended. What they had computed still counts as computing.
    forced_starts: u32,
    /// The machines on which any look has found one of its partitions.
    tried: BTreeSet<MachineName>,
}

impl World {
    /// Runs for about this long, with every job that can be expected to get further held to that.
    pub fn run_calmly(&mut self, duration: Micros) {
        let until = self.now + duration;
        while self.now < until {
            let began = self.now;
            self.run_for(LOOK_EVERY);
            let jobs = self.status().jobs;
            jobs.iter().for_each(|job| self.review_obligation(job, &jobs, began));
            let slowness =
                jobs.iter().filter_map(|job| self.unavoidable_slowness(job, began)).min();
            self.audit.effort.note_slowness(self.now - began, slowness.unwrap_or(1));
        }
    }

    /// A job has begun a task, or its driver a thought, that takes this long. `is_it` picks the job
    /// by its index or its name.
    pub(crate) fn note_computing(&mut self, is_it: impl Fn(usize, &str) -> bool, time: Micros) {
        let jobs = self.audit.jobs.0.iter_mut();
        for (_, job) in jobs.filter(|(id, job)| is_it(id.index(), &job.name)) {
            job.obligation.computes_until = job.obligation.computes_until.max(self.now + time);
        }
    }

    /// A task that was due to end at `due` ends now, so its worker was paused in between.
    ///
    /// On the cluster's only machine that counts as computing, since the task can go nowhere else.
    /// With any other machine, the job is expected to get away from this one.
    pub(crate) fn note_task_ended(&mut self, job: JobId, due: Micros) {
        if self.machines.values().filter(|machine| !machine.is_scrapped).count() == 1 {
            let obligation = &mut self.audit.jobs[job].obligation;
            // The time since the last look is credited by the next one, like any other.
            let from = due.max(obligation.paused_until).max(obligation.computes_until);
            obligation.paused += obligation.looked_at.saturating_sub(from);
            obligation.paused_until = obligation.looked_at;
        }
    }

    /// Notes a new start that was proposed in `attempt`, and has ended it. The leader answers for one
    /// that it chose itself, as for a rollback (`journal/liveness-excuses.md`).
    pub(super) fn note_new_start(&mut self, job: JobId, attempt: Attempt) {
        let obligation = &mut self.audit.jobs[job].obligation;
        obligation.forced_starts += u32::from(obligation.forced_proposals.contains(&attempt));
    }

    /// Whether the simulator may turn one more of a job's patches into a new start.
    pub(crate) fn may_force_start(&self, job: JobId) -> bool {
        self.audit.jobs[job].obligation.forced_starts < FORCED_STARTS_MAX
    }

    /// Notes that the simulator has turned a patch that was proposed in `attempt` into a new start.
    pub(crate) fn note_forced_proposal(&mut self, job: JobId, attempt: Attempt) {
        self.audit.jobs[job].obligation.forced_proposals.insert(attempt);
    }

    /// How slow the machines are that this job has to use, if it has computed since `began`. A job
    /// that may be balanced can use the quickest of its machines. Any other waits for the slowest
    /// that has had one of its partitions.
    fn unavoidable_slowness(&self, job: &JobStatus, began: Micros) -> Option<u64> {
        let obligation = &self.audit.jobs[job.id].obligation;
        let balances = self.jobs[&job.name].spec.balance;
        let is_used = |host: &Host| {
            let name = host.machine_name();
            (balances || obligation.tried.contains(&name))
                && job.workers.iter().any(|it| it.0.machine == name)
        };
        let used = self.machines.iter().filter(|(host, _)| is_used(host));
        let slownesses = used.map(|(_, machine)| machine.slowness);
        let slowness = if balances { slownesses.min() } else { slownesses.max() };
        slowness.filter(|_| obligation.computes_until > began)
    }

    /// Whether other jobs hold every worker that is not drained, as they may once a job has lost all
    /// its own.
    fn are_all_workers_held(&mut self, job: &JobStatus, all: &[JobStatus]) -> bool {
        let others = all.iter().filter(|other| other.id != job.id);
        let live = others.filter(|other| !matches!(other.state, JobState::Ended(_)));
        let held: usize = live.map(|other| other.workers.len() + other.spares as usize).sum();
        held > 0 && {
            let drained = self.drained();
            let machines = self.workers.keys().map(|&pid| self.host_of(pid).machine_name());
            held >= machines.filter(|machine| !drained.contains(machine)).count()
        }
    }

    fn review_obligation(&mut self, job: &JobStatus, all: &[JobStatus], began: Micros) {
        let user = &self.jobs[&job.name];
        let is_live = |job: &&JobStatus| !matches!(job.state, JobState::Ended(_));
        let is_due = match job.state {
            JobState::Ended(_) => return,
            _ if self.sabotage.is_some() || (user.is_held && user.has_reached_hold) => false,
            _ if self.awaits_destroyed_page(job) => false,
            JobState::Queued => all.iter().filter(is_live).count() == 1 && self.lasting.is_none(),
            JobState::WaitingForMachines(_) => self.last_holders(job.id).is_empty(),
            _ => !self.are_all_workers_held(job, all),
        };
        let obligation = &mut self.audit.jobs[job.id].obligation;
        let us = obligation.computes_until.min(self.now).saturating_sub(began);
        let us = us + std::mem::take(&mut obligation.paused);
        obligation.looked_at = self.now;
        let holders = job.workers.iter().filter(|&&(_, partitions)| partitions > 0);
        obligation.tried.extend(holders.map(|(worker, _)| worker.machine.clone()));
        if std::mem::replace(&mut obligation.is_due, is_due) != is_due {
            let due = JobFact::Due { within_us: STALL_MAX };
            self.note(job, if is_due { due } else { JobFact::Excused });
        } else if is_due && us > 0 {
            let attempt = Attempt(job.attempt.0.saturating_sub(obligation.forced_starts));
            self.note(job, JobFact::Computed { attempt, us });
        }
    }
}

#[cfg(test)]
mod tests {
    use stencil_client::job_spec;
    use stencil_protocol::client::{JobSpec, Request};

    use super::*;
    use crate::{START_AGAIN_SEEDS, Setup, ring};

    #[test]
    fn a_balanced_job_is_expected_to_find_its_quickest_machine() {
        let slowness = |balance, at_home, elsewhere| {
            let small = Setup { machines: 2, workers_max: 1, task_time: SECOND, ..Setup::new(0) };
            let mut world = World::new(small);
            world.run_for(5 * SECOND);
            world.add_job(JobSpec { balance, ..job_spec("ring") }, ring(1, 100), false);
            world.run_calmly(10 * SECOND);
            let job = world.status().jobs.swap_remove(0);
            assert_eq!(job.workers.len(), 2);
            let (home, _) = job.workers.iter().find(|it| it.1 > 0).expect("the job runs");
            for host in world.machine_hosts() {
                let is_home = host.machine_name() == home.machine;
                world.slow_down(host, if is_home { at_home } else { elsewhere });
            }
            world.unavoidable_slowness(&job, 0)
        };
        assert_eq!(slowness(true, 4, 1), Some(1));
        assert_eq!(slowness(false, 4, 1), Some(4), "it may not move");
        assert_eq!(slowness(false, 1, 4), Some(1), "an empty machine delays nothing");
    }

    /// Simulated partitions are too small for a leader to choose a new start, so the simulator is made
    /// to forget that it chose these.
    #[test]
    fn work_that_a_leaders_own_new_start_undoes_is_a_stall() {
        let mut world = World::new(Setup {
            machines: 2,
            workers_max: 1,
            cores_max: 1,
            task_time: 100 * MS,
            think_time: 0,
            has_hot_spots: false,
            ..Setup::new(START_AGAIN_SEEDS)
        });
        world.run_for(5 * SECOND);
        world.add_job(JobSpec { balance: false, ..job_spec("ring") }, ring(4, 700), false);
        world.run_calmly(100 * SECOND);
        for (drained, calm) in [(true, 80 * SECOND), (false, 300 * SECOND)] {
            let machine = world.machine_hosts()[0].machine_name();
            world.request(|key| Request::Drain { key, machine, drained });
            let attempt = world.status().jobs[0].attempt;
            assert!(world.run_until(10 * SECOND, |world| {
                world.audit.jobs[JobId(0)].obligation.forced_proposals.clear();
                world.status().jobs[0].attempt > attempt
            }));
            world.run_calmly(calm);
        }
        let problems = world.conclude().problems;
        assert!(problems.iter().any(|it| it.contains("stalled")), "{problems:?}");
    }
}
