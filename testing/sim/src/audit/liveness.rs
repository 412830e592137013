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

#[derive(Default)]
pub(super) struct Obligation {
    is_due: bool,
    /// When the last of its tasks that have begun will end, or its driver will stop thinking.
    pub computes_until: Micros,
    /// For how long, since the last look, its tasks have been paused with nowhere else to run.
    paused: Micros,
    paused_until: Micros,
    looked_at: Micros,
    /// How often the simulator has made it start again. What that undoes still counts as computing.
    pub forced_starts: u32,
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
        let jobs = self.audit.jobs.iter_mut().enumerate();
        for (_, job) in jobs.filter(|(index, job)| is_it(*index, &job.name)) {
            job.obligation.computes_until = job.obligation.computes_until.max(self.now + time);
        }
    }

    /// A task that was due to end at `due` ends now, so its worker was paused in between.
    ///
    /// On the cluster's only machine that counts as computing, since the task can go nowhere else.
    /// With any other machine, the job is expected to get away from this one.
    pub(crate) fn note_task_ended(&mut self, job: JobId, due: Micros) {
        if self.machines.values().filter(|machine| !machine.is_scrapped).count() == 1 {
            let obligation = &mut self.audit.jobs[job.index()].obligation;
            // The time since the last look is credited by the next one, like any other.
            let from = due.max(obligation.paused_until).max(obligation.computes_until);
            obligation.paused += obligation.looked_at.saturating_sub(from);
            obligation.paused_until = obligation.looked_at;
        }
    }

    /// How slow the machines are that this job has to use, if it has computed since `began`. A job
    /// that may be balanced can use the quickest of its machines. If it has too few partitions for
    /// them all, only those that have had one count, since only tasks show a machine's speed.
    fn unavoidable_slowness(&self, job: &JobStatus, began: Micros) -> Option<u64> {
        let obligation = &self.audit.jobs[job.id.index()].obligation;
        let balances = self.jobs[&job.name].spec.balance;
        let partitions: usize = job.workers.iter().map(|it| it.1 as usize).sum();
        let can_try_all = balances && partitions >= job.workers.len();
        let is_used = |host: &Host| {
            let name = host.machine_name();
            (can_try_all || obligation.tried.contains(&name))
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
        let obligation = &mut self.audit.jobs[job.id.index()].obligation;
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
    use stencil_protocol::client::JobSpec;

    use super::*;
    use crate::{Setup, ring};

    /// No sound leader leaves a worker of such a job empty for long, so the status is doctored.
    #[test]
    fn a_balanced_job_with_a_partition_for_each_worker_is_expected_to_find_the_quickest() {
        let slowness = |balance, partitions| {
            let small = Setup { machines: 2, workers_max: 1, task_time: SECOND, ..Setup::new(0) };
            let mut world = World::new(small);
            world.run_for(5 * SECOND);
            world.add_job(JobSpec { balance, ..job_spec("ring") }, ring(1, 100), false);
            world.run_calmly(10 * SECOND);
            let mut job = world.status().jobs.swap_remove(0);
            assert_eq!(job.workers.len(), 2);
            let (home, held) = job.workers.iter_mut().find(|it| it.1 > 0).expect("the job runs");
            *held = partitions;
            for host in world.machine_hosts() {
                world.slow_down(host, if host.machine_name() == home.machine { 4 } else { 1 });
            }
            world.unavoidable_slowness(&job, 0)
        };
        assert_eq!(slowness(true, 2), Some(1));
        assert_eq!(slowness(true, 1), Some(4), "it has no partition to try the other with");
        assert_eq!(slowness(false, 2), Some(4), "it may not move");
    }
}
