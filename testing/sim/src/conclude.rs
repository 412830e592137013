//! The end of a run: heal everything, let the jobs finish, and check the history.

use std::collections::BTreeMap;

use stencil_checker::{History, JobFact, check};
use stencil_protocol::client::Request;
use stencil_protocol::status::{JobState, JobStatus};

use crate::clients::Operator;
use crate::{MS, Micros, SECOND, World};

/// How long a healthy cluster has to find and rebuild lost copies.
const REBUILD_MAX: Micros = 90 * SECOND;
/// How long the last page of a job's record may take to reach its three stores.
const PAGE_WRITE_MAX: Micros = 2 * SECOND;
/// By this time every machine that is coming back has done so.
const RETURN_MAX: Micros = 10 * SECOND;

/// How often each path was reached.
pub type Counts = BTreeMap<&'static str, u64>;

/// How a run went.
#[derive(Debug, Default)]
pub struct Report {
    /// Empty if every promise was kept.
    pub problems: Vec<String>,
    /// What it reached.
    pub counts: Counts,
    /// A hash of every message and its time.
    pub fingerprint: u64,
    /// How long it took, in simulated time.
    pub duration: Micros,
    /// What was checked.
    pub history: History,
}

impl World {
    /// Ends every fault, waits for the jobs, and holds what happened against the promises.
    pub fn conclude(mut self) -> Report {
        self.heal();
        self.start_deadline();
        let healed_at = self.now;
        while self.complaints.is_empty() && !self.is_at_rest() {
            if self.is_overdue() {
                let jobs = self.status().jobs;
                self.complain(format!("the cluster never came to rest: {jobs:?}"));
            }
            self.run_calmly(200 * MS);
            self.help_along(self.now - healed_at);
        }
        self.close_audit();
        let violations = check(&self.history).violations.into_iter().map(|v| v.to_string());
        let Self { complaints, counts, fingerprint, now, history, .. } = self;
        let problems = complaints.into_iter().chain(violations).collect();
        Report { problems, counts, fingerprint, duration: now, history }
    }

    fn is_at_rest(&self) -> bool {
        self.jobs.keys().all(|name| self.audit.is_over(name))
            && self.drivers.is_empty()
            && self.operators.is_empty()
    }

    /// Whether a job's driver has been told that the page which it waits for is missing, and faults
    /// have destroyed every copy of that very page.
    pub(crate) fn awaits_destroyed_page(&self, job: &JobStatus) -> bool {
        let page_bytes = u64::from(self.jobs[&job.name].spec.record_page_bytes);
        let drivers = self.drivers.values().filter(|driver| driver.name == job.name);
        let mut offsets = drivers.filter_map(|driver| driver.missing_offset());
        offsets.any(|offset| self.is_page_destroyed(job.id, offset / page_bytes))
    }

    /// Does what only a person can.
    fn help_along(&mut self, calm: Micros) {
        let status = self.status();
        let is_idle = self.operators.values().all(Operator::only_watches);
        for machine in self.drained().into_iter().filter(|_| is_idle) {
            self.request(|key| Request::Drain { key, machine, drained: false });
        }
        for job in status.jobs {
            match &job.state {
                JobState::WaitingForMachines(named) if is_idle && calm > RETURN_MAX => {
                    let destroyed = self.last_holders(job.id);
                    if !destroyed.is_empty() {
                        self.count("a job waits for good, since every copy was destroyed");
                        self.note(&job, JobFact::Destroyed(destroyed));
                        self.note(&job, JobFact::Waiting(named.clone()));
                        self.request(|key| Request::Cancel(key, job.name));
                    }
                }
                _ if is_idle && calm > RETURN_MAX && self.awaits_destroyed_page(&job) => {
                    self.count("a driver waits for good, since every copy of a page was destroyed");
                    self.request(|key| Request::Cancel(key, job.name));
                }
                JobState::Running => self.inspect_disks(&job, calm),
                _ => {}
            }
        }
    }

    /// Lets a job that is held finish, once its lost copies have been rebuilt or time is up.
    fn inspect_disks(&mut self, job: &JobStatus, calm: Micros) {
        let user = self.jobs.get_mut(&job.name).expect("every job has a user");
        if !(user.is_held && user.has_reached_hold) {
            return;
        }
        let held_for = self.now - *user.inspected_since.get_or_insert(self.now);
        let mut copies = self.copies(job.id, false);
        if self.machines.values().filter(|machine| !machine.is_scrapped).count() >= 3 {
            let pages = self.page_copies(job.id);
            if held_for < PAGE_WRITE_MAX && pages.values().any(|machines| machines.len() < 3) {
                return;
            }
            copies.extend(pages);
        }
        let is_whole = copies.values().all(|machines| machines.len() >= 3);
        let exposure = self.exposure(&copies);
        if (is_whole && exposure.is_none()) || calm > REBUILD_MAX {
            exposure.into_iter().for_each(|what| self.complain(what));
            self.count("the disks are inspected after the faults");
            self.note(job, JobFact::Rebuilt(copies));
            self.hold(&job.name, false);
        }
    }
}
