//! The leader's own knowledge of one job.

use stencil_balancer::Balancer;
use stencil_checkpoint::Inventory;
use stencil_protocol::status::Traffic;
use stencil_protocol::{Attempt, Timeouts};

use super::commit::Watermark;
use super::driver::Session;
use super::driver_absence::DriverAbsence;
use super::grants::Assignments;
use super::hosting::Hosting;
use super::notices::{Notices, Topic};
use super::pace::Pacer;
use crate::State;
use crate::leader::checkpoint::record::{Archiver, PageRepair};
use crate::leader::checkpoint::{Checkpointer, JobProgress};
use crate::leader::cluster::allocator::Allocator;
use crate::leader::cluster::memory_admission::MemoryAdmission;
use crate::leader::cluster::registry::Registry;
use crate::leader::health::{Health, JobNeeds};
use crate::leader::observe::ledger::Ledger;
use crate::leader::observe::printing::Transcript;
use crate::leader::observe::status_snapshot::LoadCache;
use crate::leader::recovery::{FaultSet, Overruns, SlowEviction, Watchdog};
use crate::leader::{Output, Proposal};
use crate::state::Job;

/// What a coordinator may see and use.
pub struct Scene<'a> {
    pub state: &'a State,
    pub job: &'a Job,
    pub now_us: u64,
    pub now_ms: u64,
    pub timeouts: Timeouts,
    pub has_heard_all: bool,
    pub out: &'a mut Output,
    pub registry: &'a mut Registry,
    pub inventory: &'a mut Inventory,
    pub health: &'a mut Health,
    pub allocator: &'a mut Allocator,
}

impl Scene<'_> {
    /// Whether every part of the job's checkpoint is within reach. If not, a rollback would wait,
    /// perhaps for ever, so no mere suspicion may cause one. It costs O(packs).
    pub fn can_roll_back(&self) -> bool {
        self.inventory.needed(&self.job.manifest).is_empty()
    }
}

/// Leads one job. Its methods are spread over this module's siblings, by topic.
#[derive(Default)]
pub struct JobCoordinator {
    /// Whether the job began under another leader.
    pub inherited: bool,
    pub driver: Option<Session>,
    pub driver_absence: DriverAbsence,
    /// As the driver last said. It is only shown, so it is not logged.
    pub expected_iterations: Option<stencil_model::Iteration>,
    pub memory_admission: MemoryAdmission,
    pub notices: Notices,
    pub transcript: Transcript,
    pub hosting: Hosting,
    pub checkpoints: Checkpointer,
    pub archiver: Archiver,
    pub page_repair: PageRepair,
    pub ledger: Ledger,
    pub load_cache: LoadCache,
    pub balancer: Balancer,
    pub overruns: Overruns,
    pub messages: u64,
    pub bytes: u64,
    /// How many attempts in a row have committed nothing.
    pub futile_attempts: u32,
    /// The latest proposal to change ranks or placement. Only one is in flight.
    pub rearranging: Proposal,
    pub view: View,
}

/// Per-attempt leader state. It is discarded when the job rolls back.
#[derive(Default)]
pub struct View {
    /// `None` unless the job is running.
    pub attempt: Option<Attempt>,
    pub assignments: Assignments,
    pub watermark: Watermark,
    pub pacer: Pacer,
    pub fault_set: FaultSet,
    pub watchdog: Watchdog,
    pub slow_eviction: SlowEviction,
}

impl JobCoordinator {
    pub fn inherited() -> Self {
        Self { inherited: true, ..Self::default() }
    }

    /// Whether whoever is not connected is really away, and not just finding the new leader.
    pub fn has_heard_all(&self, scene: &Scene) -> bool {
        scene.has_heard_all
    }

    /// Catches up with a command, before any other event is handled.
    pub fn follow_state(&mut self, scene: &mut Scene) {
        let attempt = scene.job.is_running().then_some(scene.job.attempt);
        if attempt != self.view.attempt {
            let futile = self.view.attempt.is_some() && !self.view.watermark.has_advanced;
            self.futile_attempts = if futile { self.futile_attempts + 1 } else { 0 };
            let is_inherited = self.inherited && self.view.attempt.is_none();
            if self.view.attempt.is_some() {
                self.balancer.on_rollback();
            }
            self.view = View { attempt, ..View::default() };
            self.refetch();
            self.checkpoints.on_new_attempt(scene, is_inherited);
            scene.allocator.mark_dirty();
        }
        if !scene.job.started {
            scene.allocator.mark_dirty();
        }
        if attempt.is_some() {
            self.assign_ranks(scene);
            self.send_grants(scene);
            self.count_progress(scene);
        } else if scene.job.outcome.is_some() {
            self.stop_hosting(scene);
        }
    }

    /// What lies on the driver's round trip, and so waits for no timer.
    pub fn settle(&mut self, scene: &mut Scene) {
        if self.view.attempt.is_some() {
            self.count_progress(scene);
            self.commit(scene);
        }
        self.keep_ledger(scene);
        self.log_statements(scene);
        self.reconcile_record(scene);
        self.serve_fetch(scene);
        self.pull_parts(scene);
        self.report_progress(scene);
    }

    /// What may wait for the next tick.
    pub fn review(&mut self, scene: &mut Scene) {
        self.host_driver(scene);
        let can_save =
            self.checkpoints.can_save(scene) && !self.is_stalled() && scene.job.waiting.is_empty();
        self.driver_absence.review(scene, self.driver.is_some(), can_save);
        self.memory_admission.review(scene);
        if self.view.attempt.is_some() {
            self.review_checkpoints(scene);
            self.review_recovery(scene);
            self.balance(scene);
        }
    }

    pub fn needs(&self) -> JobNeeds {
        let lacks_workers = self.notices.get(Topic::Workers).is_some();
        JobNeeds { state_bytes: self.view.assignments.state_bytes, lacks_workers }
    }

    pub fn review_checkpoints(&mut self, scene: &mut Scene) {
        let progress = JobProgress {
            assignments: &self.view.assignments,
            finished: self.finished(),
            block_us: self.view.pacer.block_us().unwrap_or(0),
            is_sound: self.is_sound(),
            has_heard_all: self.has_heard_all(scene),
            has_driver: self.driver.is_some(),
            is_record_in_doubt: self.page_repair.is_in_doubt(scene.job),
            is_suspending: self.driver_absence.wants_checkpoint(scene.job),
        };
        if let Some(safety) = self.checkpoints.review(scene, &progress, &mut self.notices)
            && let Some(pending) = &scene.job.run.pending
        {
            let advance = self.advance_to(scene, pending.until);
            if advance.is_some() || pending.until <= scene.job.run.committed {
                self.checkpoints.acknowledge(scene, safety, advance);
            }
        }
    }

    fn count_progress(&mut self, scene: &Scene) {
        self.checkpoints.count_progress(scene, self.view.watermark.lowest().is_some());
    }

    pub fn traffic(&self, job: &Job, out: &Output) -> Traffic {
        let core_time = self.core_time(job.traffic.core_time);
        Traffic {
            core_time,
            term: out.term,
            messages: self.messages,
            bytes: self.bytes,
            ..job.traffic
        }
    }

    /// Counts a message to or from one of the job's workers.
    pub fn count(&mut self, message: &impl serde::Serialize) {
        self.messages += 1;
        self.bytes += stencil_protocol::encoded_len(message) as u64;
    }
}
