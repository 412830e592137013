//! What the leader knows of each job, and the log does not.

use std::collections::{BTreeMap, BTreeSet};

use stencil_balancer::Balancer;
use stencil_protocol::node::FromNode;
use stencil_protocol::status::Traffic;
use stencil_protocol::{ConfirmationId, JobId, MachineName};

use super::checkpoint::Checkpointer;
use super::checkpoint::cap::LostWorkCap;
use super::checkpoint::record::RecordKeeper;
use super::cluster::memory_admission::MemoryAdmission;
use super::health::{DISTANT_MS, JobNeeds};
use super::job::{Committer, Driver, Hosting, Notices, Ranks, Sources, Topic};
use super::observe::account::Accountant;
use super::observe::ledger::Ledger;
use super::observe::load_cache::LoadCache;
use super::observe::printing::Transcript;
use super::recovery::{Recovery, SlowEviction};
use super::{Clock, Output};
use crate::state::Job;
use crate::{ConnId, State};

/// So many of the jobs that ended last keep their accounts, which may be large.
const ENDED_ACCOUNTS_MAX: usize = 8;

/// The components that lead one job. `dispatch/jobs.rs` says in which order they act.
#[derive(Default)]
pub struct JobCoordinator {
    /// Whether the job began under another leader.
    pub is_inherited: bool,
    pub driver: Driver,
    pub notices: Notices,
    pub hosting: Hosting,
    pub memory_admission: MemoryAdmission,
    pub ranks: Ranks,
    pub sources: Sources,
    pub committer: Committer,
    pub balancer: Balancer,
    pub checkpoints: Checkpointer,
    pub cap: LostWorkCap,
    pub record: RecordKeeper,
    pub recovery: Recovery,
    pub slow_eviction: SlowEviction,
    pub ledger: Ledger,
    pub accountant: Accountant,
    pub load_cache: LoadCache,
    pub transcript: Transcript,
}

impl JobCoordinator {
    pub fn needs(&self) -> JobNeeds {
        let lacks_workers = self.notices.get(Topic::Workers).is_some();
        let waiting_share = self.waiting_share();
        let (state_bytes, unsaved_ms) = (self.ranks.state_bytes(), self.cap.unsaved_ms());
        JobNeeds { state_bytes, lacks_workers, unsaved_ms, waiting_share }
    }

    /// The share of its time that the busiest rank spends waiting. No reports come while a grant
    /// lasts, so the probes of a long one say more. Quick blocks cannot be waiting for a slow network.
    fn waiting_share(&self) -> f64 {
        let is_owed = self.ranks.is_sound() && self.ranks.watermark().is_some();
        match self.recovery.is_any_rank_busy() {
            _ if !is_owed => 0.0,
            Some(is_busy) => f64::from(!is_busy),
            None if self.committer.slowest_block_us() < DISTANT_MS * 1000 => 0.0,
            None => f64::from(1.0 - self.ledger.busiest()).max(0.0),
        }
    }

    /// Whether the job cannot be expected to get any further as things are.
    pub fn is_stalled(&self) -> bool {
        let stands = |topic| self.notices.get(topic).is_some();
        self.ranks.attempt().is_some() && (stands(Topic::Workers) || stands(Topic::Setbacks))
    }

    /// The job's logged counts, with those that only this leader has.
    pub fn traffic(&self, job: &Job, out: &Output) -> Traffic {
        let core_time = Some(self.ledger.total()).filter(|time| time.total() > 0);
        let core_time = core_time.unwrap_or(job.traffic.core_time);
        let (messages, bytes) = self.ranks.traffic();
        Traffic { core_time, term: out.term(), messages, bytes, ..job.traffic }
    }
}

/// The coordinators of all jobs, and which of them have work to do.
#[derive(Default)]
pub struct Jobs {
    coordinators: BTreeMap<JobId, JobCoordinator>,
    drivers: BTreeMap<ConnId, JobId>,
    /// The jobs that have had news since the last poll.
    dirty: BTreeSet<JobId>,
}

impl Jobs {
    /// The jobs that a new leader finds in the log.
    pub fn inherit(state: &State) -> Self {
        let inherited = |&id| {
            let ledger = Ledger::inherited();
            (id, JobCoordinator { is_inherited: true, ledger, ..Default::default() })
        };
        Self { coordinators: state.live.keys().map(inherited).collect(), ..Self::default() }
    }

    pub fn get(&self, id: JobId) -> Option<&JobCoordinator> {
        self.coordinators.get(&id)
    }

    /// Whether a running job could save its work if it stopped now.
    pub fn can_save(&self, state: &State, job: &Job) -> bool {
        let is_able = |it: &JobCoordinator| it.checkpoints.can_save(state, job) && !it.is_stalled();
        job.waiting.is_empty() && self.get(job.id).is_some_and(is_able)
    }

    /// A job's coordinator, to be changed. The job is then settled at the next poll.
    pub fn touch(&mut self, id: JobId) -> &mut JobCoordinator {
        self.dirty.insert(id);
        self.coordinators.entry(id).or_default()
    }

    /// Tells accountants what a node has said. That gives their jobs nothing to do.
    pub fn account_for(
        &mut self,
        state: &State,
        machine: &MachineName,
        news: &FromNode,
        now: Clock,
    ) {
        if let FromNode::Stored(pack, bytes) = *news
            && let Some(led) = self.coordinators.get_mut(&pack.job)
        {
            led.accountant.on_stored(machine, pack, bytes, now);
        }
        let FromNode::Samples(samples) = news else { return };
        for (job, sample) in samples.iter().filter_map(|it| Some((state.job(it.job)?, it))) {
            self.coordinators.entry(job.id).or_default().accountant.on_sample(job, machine, sample);
        }
    }

    pub fn take_dirty(&mut self) -> BTreeSet<JobId> {
        std::mem::take(&mut self.dirty)
    }

    /// Has each job with a driver settled at the next poll. Even one that has ended owes it heartbeats.
    pub fn mark_driven_dirty(&mut self) {
        self.dirty.extend(self.drivers.values());
    }

    /// Drops the coordinators of the jobs that the state has forgotten.
    pub fn forget_ended(&mut self, state: &State) {
        self.coordinators.retain(|&id, it| it.driver.conn().is_some() || state.job(id).is_some());
        for job in state.ended.iter().rev().skip(ENDED_ACCOUNTS_MAX) {
            self.coordinators.entry(job.id).and_modify(|it| it.accountant = Accountant::default());
        }
    }

    /// Counts an answer to a replica confirmation. Returns its job if that was the last.
    pub fn count_answer(&mut self, call: ConfirmationId) -> Option<JobId> {
        let mut all = self.coordinators.iter_mut();
        all.find_map(|(&id, it)| it.checkpoints.count_answer(call).then_some(id))
    }

    /// The connections that have opened a job, and which.
    pub fn drivers(&self) -> impl Iterator<Item = (ConnId, JobId)> {
        self.drivers.iter().map(|(&conn, &id)| (conn, id))
    }

    pub fn driven_by(&self, conn: ConnId) -> Option<JobId> {
        self.drivers.get(&conn).copied()
    }

    pub fn add_driver(&mut self, conn: ConnId, id: JobId) {
        self.drivers.insert(conn, id);
    }

    pub fn remove_driver(&mut self, conn: ConnId) -> Option<JobId> {
        self.drivers.remove(&conn)
    }
}
