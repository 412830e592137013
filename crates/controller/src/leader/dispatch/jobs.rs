//! Drives each job's components when the log changes the job, and as time passes.

use std::collections::{BTreeMap, BTreeSet};

use stencil_checkpoint::Demand;
use stencil_protocol::worker::ToWorker;
use stencil_protocol::{CheckpointId, MachineName, RankId};

use crate::State;
use crate::leader::checkpoint::cap::LostWorkCap;
use crate::leader::health::MachineActions;
use crate::leader::job::{Topic, balance};
use crate::leader::recovery::{Need, could_go_on, plan_rollback, wait_for_workers};
use crate::leader::{JobCoordinator, Leader};
use crate::state::{Applying, AttemptOp, Effect, Job, JobOp, Phase};

impl Leader {
    pub fn on_applied(&mut self, state: &State, applied: Applying) {
        self.out.count_applied();
        self.unsettled = true;
        if let Some(job) = applied.job.and_then(|id| state.job(id)) {
            self.follow_state(state, job);
        }
        for effect in applied.effects {
            match effect {
                Effect::Settled(key) => self.on_settled(state, key),
                Effect::DrainChanged(machine) => {
                    self.inventory.set_drained(&machine, state.is_drained(&machine));
                    self.allocator.hurry();
                }
                Effect::Released { worker, assignment, ran_native_code } => {
                    if ran_native_code {
                        self.registry.mark_used(state, &worker, assignment.job, self.now.ms);
                    }
                    self.allocator.hurry();
                    let JobCoordinator { ranks, driver, .. } = self.jobs.touch(assignment.job);
                    if ranks.remove(assignment) {
                        driver
                            .fetching()
                            .into_iter()
                            .for_each(|fetching| fetching.on_lost(assignment.rank));
                    }
                    self.registry.dismiss(&worker, assignment, self.now.ms, &mut self.out);
                }
                Effect::Strayed { job, key, refusal } => {
                    self.jobs.touch(job).driver.turn_away(key, refusal, &mut self.out);
                }
                Effect::CheckpointWithdrawn(job) => self.jobs.touch(job).checkpoints.on_withdrawn(),
                Effect::Fetching { job, fetch, position, ranks } => {
                    if let Some(fetching) = self.jobs.touch(job).driver.fetching() {
                        fetching.on_ordered(&fetch, position, ranks);
                    }
                }
            }
        }
    }

    /// Tells every worker of the jobs that have newly ended for good. Any may have files of theirs.
    pub(in crate::leader) fn announce_ended_jobs(&mut self, state: &State) {
        let kept =
            BTreeSet::from_iter(state.live.values().chain(&state.shelf).map(|it| it.incarnation));
        let ended = state.ended.iter().map(|it| it.incarnation).filter(|it| !kept.contains(it));
        let before = std::mem::replace(&mut self.ended_jobs, ended.collect());
        let new = Vec::from_iter(self.ended_jobs.difference(&before).copied());
        if !new.is_empty() {
            let tell = |conn| self.out.tell_worker(conn, ToWorker::Forget(new.clone()));
            self.registry.worker_conns().for_each(tell);
        }
    }

    /// Catches up with a command, before any other event is handled.
    pub(in crate::leader) fn follow_state(&mut self, state: &State, job: &Job) {
        let (led, now) = (self.jobs.touch(job.id), self.now);
        let (before, attempt) = (led.ranks.attempt(), job.is_running().then_some(job.attempt));
        if attempt != before {
            if before.is_some() {
                led.balancer.on_rollback(job.run.is_for_patch);
            }
            let was_futile = !std::mem::take(&mut led.committer).has_advanced();
            led.recovery.on_new_attempt(job, before.is_some() && was_futile);
            led.slow_eviction = Default::default();
            let is_inherited = led.is_inherited && before.is_none();
            led.ranks.on_new_attempt(attempt, is_inherited.then_some(job.run.next));
            led.driver.fetching().into_iter().for_each(|fetching| fetching.restart());
            led.checkpoints.on_new_attempt(job, now);
            led.cap = LostWorkCap::new(job, is_inherited, self.is_clock_behind, now);
        }
        if attempt != before || !job.is_running() {
            self.allocator.mark_dirty();
        }
        let (led, turn) = &mut self.turn_for(state, job);
        if attempt.is_some() {
            led.sources.advise(turn);
            led.ranks.follow_state(turn);
            led.checkpoints.follow_state(job, now.ms);
            led.cap.count_progress(job, led.ranks.watermark().is_some(), now);
        } else if job.outcome().is_some() {
            led.hosting.stop(job, turn.registry, turn.out);
        }
    }

    /// Does what a driver may be waiting for, such as logging statements, committing and sending
    /// values. It runs after every event that concerns the job, and waits for no timer.
    pub(in crate::leader) fn settle_job(&mut self, state: &State, job: &Job) {
        let now = self.now;
        let (led, turn) = &mut self.turn_for(state, job);
        if led.ranks.attempt().is_some() {
            led.cap.count_progress(job, led.ranks.watermark().is_some(), now);
            led.committer.count_logged(now, turn.out);
            led.committer.note_unsaved(led.cap.unsaved_to_log());
            let applies = led.checkpoints.does_cap_apply(state, job);
            // An acknowledgement in flight may bring back a cap that was let go. A commit that was
            // proposed now would be applied under that cap, so it must wait to be judged by it.
            let is_cap_returning =
                led.cap.is_set() && !applies && led.checkpoints.is_acknowledging(turn.out);
            let uncommitted = led.committer.uncommitted(job, &led.ranks);
            if !led.cap.should_hold(job, uncommitted, applies) && !is_cap_returning {
                let expects_patch = job.spec.balance && led.balancer.expects_patch();
                led.committer.commit(&mut led.ranks, led.driver.awaited(), expects_patch, turn);
            }
        }
        let (has_advanced, is_held) = (led.committer.has_advanced(), led.cap.is_holding());
        led.ledger.update(&led.ranks, has_advanced, is_held, turn);
        led.accountant.update(job, &led.ranks, has_advanced, now);

        let is_history_full = led.checkpoints.is_history_full(job);
        led.hosting.allow_parking(job, turn.out);
        led.driver.log_statements(job, turn.out);
        led.driver.throttle(job, is_history_full, now.ms, turn.out);
        led.record.poll(led.driver.conn(), turn);
        let missing = led.driver.read_record(turn);
        led.notices.set(Topic::Record, missing.or(led.record.why_late()));
        led.driver.serve_fetch(job, &mut led.ranks, turn.out);
        led.checkpoints.update_notices(job, &mut led.notices);
        // It stands from the first hold on, so that a driver hears it once.
        if let Some(hold) = led.cap.why_held(job) {
            led.notices.set(Topic::Cap, Some(&hold));
        }
        led.driver.report(&mut led.notices, turn);
    }

    /// Does what may wait for the leader's timer, such as checkpoints, recovery and balancing.
    pub(in crate::leader) fn review_job(&mut self, state: &State, job: &Job) {
        let (led, turn) = &mut self.turn_for(state, job);
        led.hosting.review(&led.driver, turn);
        let can_save =
            led.checkpoints.can_save(state, job) && !led.is_stalled() && job.waiting.is_empty();
        // Workers that hold the only copy of a partition are never released. A job may wait for
        // machines only because one of its tasks seems stuck, and then its workers have lost nothing.
        let has_lost_state =
            !job.waiting.is_empty() && (led.recovery.needs_rollback() || led.ranks.are_held_back());
        led.driver.review_absence(can_save, has_lost_state, turn);
        led.memory_admission.review(turn);
        if led.ranks.attempt().is_some() {
            led.ranks.review_relayed(turn);
            self.review_checkpoints(state, job);
            self.review_recovery(state, job);
            if job.spec.balance {
                let (led, turn) = &mut self.turn_for(state, job);
                balance::review(led, false, turn);
            }
        }
    }

    /// Begins a checkpoint, or moves the pending one along.
    pub(super) fn review_checkpoints(&mut self, state: &State, job: &Job) {
        let (now, is_draining) = (self.now, self.requests.is_proposing_drain(&self.out));
        let (led, turn) = &mut self.turn_for(state, job);
        let ranks = &mut led.ranks;
        let (checkpoints, cap, block_us) =
            (&mut led.checkpoints, &led.cap, led.committer.block_us());
        checkpoints.observe_load(ranks, block_us, cap, &mut led.notices, turn);
        checkpoints.check_disks(job, turn.inventory, now, turn.out);
        ranks.expect_checkpoint(checkpoints.is_due_soon(now.ms));
        if checkpoints.is_proposing(turn.out) {
            return;
        }
        let demand = Demand {
            is_saved_lost: now.has_heard_all()
                && turn.inventory.lacks_saved(&job.checkpoints.manifest),
            is_suspending: led.driver.absence().wants_checkpoint(job),
            is_exporting: job.is_export_checkpoint_due(led.driver.conn().is_some(), now.wall_ms),
            is_for_files: job.is_ledger_full() || job.owes_save_for_inputs(),
            history_bytes: job.history_bytes_since_base(),
            is_held: cap.is_holding(),
            cap_room_ms: cap.room_ms(),
        };
        let Some(pending) = &job.checkpoints.pending else {
            if ranks.is_sound() && !checkpoints.is_leaving_cut_off(state, job) {
                checkpoints.begin_if_due(ranks, demand, turn);
            }
            return;
        };
        // A job is not held for a checkpoint that could only time out.
        checkpoints.check_machines(job, turn.inventory.staying().count(), now, turn.out);
        if let Some(failed) = checkpoints.failed_write(job).cloned()
            && turn
                .inventory
                .unreachable(&job.checkpoints.manifest, Some(&failed.machine))
                .is_some()
        {
            let writer = Some(&failed.machine);
            return self.give_up_checkpoint(state, job, pending.id, writer, &failed.reason);
        }
        // An export cannot wait for a driver to return.
        let expects_answers = led.record.why_late().is_none()
            && (led.driver.conn().is_some() || !job.export_needs_checkpoint());
        let may_save = checkpoints.is_reached(ranks, cap, expects_answers, turn)
            && !led.record.is_in_doubt(job, turn.out)
            && !is_draining
            && !checkpoints.lacks_second_copies(job, demand, turn.inventory);
        let mut evidence = checkpoints.poll(may_save, turn);
        let is_awaited = demand.is_for_files || checkpoints.needs_provisional(job);
        if may_save && evidence == Ok(None) && is_awaited {
            evidence = Ok(checkpoints.settle_for_fewer(turn));
        }
        match evidence {
            Ok(None) => {}
            Ok(Some(safety)) => {
                let expects_patch = job.spec.balance && led.balancer.expects_patch();
                let advance = led.committer.advance_to(ranks, pending.until, expects_patch, turn);
                if advance.is_some() || pending.until <= job.run.committed {
                    if job.is_paused_for_save() && job.spec.balance {
                        balance::review(led, true, turn);
                    }
                    let task_times = led.recovery.task_times();
                    led.checkpoints.acknowledge(safety, advance, task_times, &led.cap, turn);
                }
            }
            Err(reason) => self.give_up_checkpoint(state, job, pending.id, None, reason),
        }
    }

    /// `writer` is the machine of a worker that no store took a copy from.
    pub(super) fn give_up_checkpoint(
        &mut self,
        state: &State,
        job: &Job,
        id: CheckpointId,
        writer: Option<&MachineName>,
        reason: &str,
    ) {
        let (led, turn) = &mut self.turn_for(state, job);
        let checkpoints = &mut led.checkpoints;
        if checkpoints.give_up(id, reason, turn)
            && let Some(machine) = turn.inventory.unreachable(&job.checkpoints.manifest, writer)
            && checkpoints.blame(job, machine)
        {
            turn.health.quarantine_unreachable(machine, state, turn.registry, turn.now, turn.out);
        }
    }

    /// Looks for faults in a running job, and rolls it back once they have all shown themselves.
    fn review_recovery(&mut self, state: &State, job: &Job) {
        let now = self.now;
        let (led, turn) = &mut self.turn_for(state, job);
        let (is_checked, unsaved_ms) = (led.driver.has_checked_inputs(), led.cap.unsaved_ms());
        let JobCoordinator { recovery, slow_eviction, ranks, notices, driver, .. } = led;
        let fetch = driver.fetching().and_then(|it| it.awaited());
        let kills = recovery.probe_if_stalled(ranks, fetch, turn);
        turn.registry.tell_nodes(turn.out, kills);
        if !recovery.has_long_task() {
            notices.set(Topic::FirstLaunch, None);
        }
        if let Some(machine) = slow_eviction.review(state, job, ranks, turn.health, unsaved_ms, now)
            && turn.inventory.can_restore(&job.checkpoints.manifest)
        {
            ranks.raise(format!(
                "{machine} keeps stalling, and was too slow to hand over its partitions"
            ));
        }
        if job.lost_fetch().is_some_and(|after| after < job.run.sequenced.statement) {
            ranks
                .raise("its new driver must fetch again what the last one had yet to store".into());
        }
        // The first text stands until the job gets further, so that a driver hears it once.
        let setbacks = job.setbacks();
        if setbacks.is_none() || notices.get(Topic::Setbacks).is_none() {
            notices.set(Topic::Setbacks, setbacks.as_deref());
        }
        match recovery.poll(ranks, turn) {
            Need::Time => {}
            Need::Nothing => {
                notices.set(Topic::Workers, None);
                if !ranks.are_held_back() && job.waiting.is_empty() && !recovery.is_thwarted() {
                    notices.set(Topic::Machines, None);
                } else if recovery.has_checkpoint(is_checked, notices, turn) {
                    ranks.admit_held_back(job, turn.inventory, turn.out);
                }
            }
            Need::Rollback { lost } => {
                if recovery.has_checkpoint(is_checked, notices, turn) {
                    self.roll_back(state, job, &lost);
                }
            }
        }
    }

    /// Whether `job` is stalled for lack of workers, and another that has run could go on with those
    /// of all stalled jobs.
    fn should_make_way(&self, state: &State, job: &Job) -> bool {
        let needs = |id| self.jobs.get(id).map(JobCoordinator::needs).unwrap_or_default();
        let lacks_workers = |it: &&Job| it.waiting.is_empty() && needs(it.id).lacks_workers;
        let short = || state.live.values().filter(lacks_workers);
        let stalled = Vec::from_iter(short().filter(|it| it.is_running()).map(|it| it.id));
        // The queue would start `job` again on the machines that do not suit it, and so for ever.
        let counts = |other: &Job| match other.phase {
            Phase::Queued => other.allocation.strength > 0 && job.unlike.is_empty(),
            _ => other.is_running() && other.id != job.id,
        };
        let would_gain = |other: &Job| {
            could_go_on(state, other, needs(other.id).state_bytes, &self.registry, &stalled)
        };
        stalled.contains(&job.id) && short().any(|other| counts(other) && would_gain(other))
    }

    fn roll_back(&mut self, state: &State, job: &Job, lost: &BTreeMap<RankId, String>) {
        let should_make_way = self.should_make_way(state, job);
        let now = self.now;
        let (led, turn) = &mut self.turn_for(state, job);
        let JobCoordinator { recovery, ranks, notices, .. } = led;
        let incident = recovery.incident(job, lost, now.ms);
        let actions = turn.health.judge(&incident, turn.registry.quarantine_room(state), state);
        // No machine is quarantined if the job cannot do without it.
        let planned = [actions, MachineActions::default()]
            .into_iter()
            .find_map(|actions| Some((plan_rollback(ranks, lost, &actions.unfit, turn)?, actions)));
        let Some((rollback, actions)) = planned else {
            if should_make_way {
                let make_way = JobOp::MakeWay { state_bytes: ranks.state_bytes() };
                return ranks.await_change(turn.out.propose_for_job(job, make_way));
            }
            return wait_for_workers(ranks, notices, turn);
        };
        notices.set(Topic::Workers, None);
        turn.health.record(incident, actions, state, now, turn.out);
        ranks.await_change(turn.out.propose_for_attempt(job, AttemptOp::Rollback(rollback.into())));
    }
}
