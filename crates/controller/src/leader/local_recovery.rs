//! Leads a local recovery (`journal/local-recovery.md`). Whatever else goes wrong meanwhile,
//! a change of leader included, raises the alarm, and the job rolls back after all.

use std::collections::{BTreeMap, BTreeSet};

use stencil_protocol::local_recovery::{RecoveryAnswer, RecoveryStep, Replay};
use stencil_protocol::worker::{Join, ToWorker};
use stencil_protocol::{MemberId, Position};

use super::conductor::View;
use super::guests::{Script, before, divide};
use super::{Conductor, Proposal, Scene};
use crate::state::{AttemptOp, Known, Replacement, Replaying, Rollback};

/// How far the leader has come with a local recovery.
#[derive(Default)]
pub(super) struct LocalRecovery {
    stage: Stage,
    /// The members that have yet to confirm this stage.
    unconfirmed: BTreeSet<MemberId>,
    /// Nothing is committed behind a proposed replacement, since the heirs need those orders.
    pub proposal: Proposal,
    /// What the members were last told to forget.
    forgotten: Position,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Idle,
    Proposed,
    /// The heirs take their seats, before anybody sends to them.
    Seating,
    Replaying,
}

impl Conductor {
    /// Proposes to put `rollback`'s recruits in the lost members' seats, or says why not.
    pub fn recover_locally(
        &mut self,
        scene: &mut Scene,
        rollback: &Rollback,
    ) -> Result<(), &'static str> {
        let (job, Rollback { lost, recruits, reason }) = (scene.job, rollback);
        job.witness(lost)?;
        let is_absent = |id| self.view.seats.absent.contains_key(id);
        if lost.is_empty() || !lost.iter().all(is_absent) || !self.view.alarm.is_only_about(lost) {
            return Err("more went wrong than the loss of workers");
        }
        if self.view.seats.absent.len() > lost.len() {
            return Err("other workers are away too");
        }
        if recruits.len() < lost.len() {
            return Err("there is no worker to take over");
        }
        let heirs: BTreeMap<_, _> = lost.iter().copied().zip(recruits.iter().cloned()).collect();
        let guests = divide(job, &self.view.seats, &heirs);
        let (base, reason) = (job.placement.epoch(), reason.clone());
        let replace = AttemptOp::Replace(Box::new(Replacement { base, heirs, guests, reason }));
        self.rearranging = scene.out.propose_for_attempt(job, replace);
        (self.view.local_recovery.stage, self.view.local_recovery.proposal) =
            (Stage::Proposed, self.rearranging);
        Ok(())
    }

    /// Catches up with a command.
    pub fn follow_replay(&mut self, scene: &mut Scene) {
        let Some(past) = &scene.job.run.past else { return };
        match (&scene.job.run.replaying, self.view.local_recovery.stage) {
            (Some(_), Stage::Idle) => self.view.alarm.raise("the leader changed".into()),
            (Some(replaying), Stage::Proposed) => self.seat_heirs(scene, replaying),
            (None, Stage::Replaying) => {
                self.view.local_recovery.stage = Stage::Idle;
                self.view.pacer = Default::default();
                self.balancer.on_recovery();
            }
            _ => {}
        }
        if std::mem::replace(&mut self.view.local_recovery.forgotten, past.from) < past.from {
            for (member, _) in scene.job.crew.iter() {
                self.tell_recovery_step(scene, member, RecoveryStep::Forget(past.from));
            }
        }
    }

    pub fn on_recovery_answer(
        &mut self,
        scene: &mut Scene,
        member: MemberId,
        answer: RecoveryAnswer,
    ) {
        let (job, local_recovery) = (scene.job, &mut self.view.local_recovery);
        let (Some(replaying), Some(worker)) = (&job.run.replaying, job.crew.get(member)) else {
            return;
        };
        if answer == RecoveryAnswer::Overflowed {
            return self.view.alarm.raise(format!("the log of {} overflowed", worker.info.name));
        }
        local_recovery.unconfirmed.remove(&member);
        if local_recovery.unconfirmed.is_empty() && local_recovery.stage == Stage::Seating {
            self.begin_replay(scene, &replaying.plan);
        }
    }

    /// Ends the replay once every heir has its partitions.
    pub fn review_replay(&mut self, scene: &mut Scene) {
        let (job, View { local_recovery, seats, alarm, .. }) = (scene.job, &self.view);
        let Some(Replaying { plan, .. }) = &job.run.replaying else { return };
        let has_inherited = |heir| seats.all.get(heir).is_some_and(|view| view.done >= plan.until);
        if local_recovery.stage == Stage::Replaying
            && local_recovery.unconfirmed.is_empty()
            && plan.heirs.keys().all(has_inherited)
            && !alarm.is_raised()
            && scene.out.is_applied(self.rearranging)
        {
            self.rearranging = scene.out.propose_for_attempt(job, AttemptOp::Replayed);
        }
    }

    /// Whether a complaint of the link to `peer` is about the worker that had its seat before.
    pub fn is_about_replaced(&self, scene: &Scene, member: MemberId, peer: MemberId) -> bool {
        let LocalRecovery { stage, unconfirmed, .. } = &self.view.local_recovery;
        scene.job.run.replaying.as_ref().is_some_and(|r| r.plan.heirs.contains_key(&peer))
            && (*stage == Stage::Seating || unconfirmed.contains(&member))
    }

    /// Whether a member with a new session may have missed its part in a replay.
    pub fn has_missed_replay(&self, scene: &Scene, member: MemberId) -> bool {
        let LocalRecovery { stage, unconfirmed, .. } = &self.view.local_recovery;
        scene.job.run.replaying.is_some()
            && (*stage != Stage::Replaying || unconfirmed.contains(&member))
    }

    fn seat_heirs(&mut self, scene: &mut Scene, Replaying { plan, replaced }: &Replaying) {
        let job = scene.job;
        let Some(past) = &job.run.past else { return };
        let mut known = past.known.clone();
        past.batches.iter().for_each(|batch| known.learn(batch));
        self.view.local_recovery.stage = Stage::Seating;
        self.view.local_recovery.unconfirmed = plan.heirs.keys().copied().collect();
        self.view.alarm.stand_down(&self.view.local_recovery.unconfirmed);
        self.checkpoints.on_new_attempt(scene);
        scene.staffing.stir();
        for (id, worker) in replaced {
            if let Some(conn) = scene.roster.session(worker) {
                scene.out.tell_worker(conn, ToWorker::Leave(job.seat(*id)));
            }
            self.reseat(scene, *id, before(plan.until));
            self.refetch_from(*id);
            let join = join(scene, *id, plan.until, &known);
            self.tell_member(scene, *id, ToWorker::Join(join));
            self.tell_recovery_step(scene, *id, RecoveryStep::Confirm);
        }
    }

    fn begin_replay(&mut self, scene: &mut Scene, plan: &Replay) {
        let (job, script) = (scene.job, Script::new(scene.job, plan));
        let Some(past) = job.run.past.as_ref().filter(|_| !self.view.alarm.is_raised()) else {
            return;
        };
        self.view.local_recovery.stage = Stage::Replaying;
        self.view.local_recovery.unconfirmed = job.crew.iter().map(|(id, _)| id).collect();
        for (member, _) in job.crew.iter() {
            self.tell_recovery_step(scene, member, RecoveryStep::Replay(Box::new(plan.clone())));
        }
        for (&guest, &(host, _)) in &plan.guests {
            let Some(machine) = job.crew.get(host).map(|m| &m.info.name.machine) else { continue };
            let own = plan.partitions.iter().filter(|(_, owner)| **owner == guest);
            let own: Vec<_> = own.map(|(&partition, _)| partition).collect();
            let mut join = join(scene, guest, plan.from, &past.known);
            match scene.inventory.plan_restore(&job.manifest, machine, &own) {
                Ok(reads) => (join.restore, join.log_bytes_max) = (reads, None),
                Err(_) => return self.view.alarm.raise("a copy of the checkpoint went".into()),
            }
            self.tell_recovery_step(scene, host, RecoveryStep::Host(join, plan.until));
            for grant in script.for_guest(guest) {
                self.tell_member(scene, host, ToWorker::Grant(grant));
            }
        }
        for &heir in plan.heirs.keys() {
            if self.tell_member(scene, heir, ToWorker::Grant(script.for_heir(heir))) {
                self.view.seats.all.entry(heir).and_modify(|view| view.granted = Some(plan.until));
                self.catch_up(scene, heir);
            }
        }
        for (member, _) in job.crew.iter() {
            self.tell_recovery_step(scene, member, RecoveryStep::Confirm);
        }
    }

    fn tell_recovery_step(&mut self, scene: &mut Scene, member: MemberId, step: RecoveryStep) {
        self.tell_member(scene, member, ToWorker::Recover(scene.job.seat(member), step));
    }
}

/// For an heir or a guest, whose first order after its patch is at `next`.
fn join(scene: &Scene, member: MemberId, next: Position, known: &Known) -> Box<Join> {
    let Known { schema, templates } = known.clone();
    let (seat, position) = (scene.job.seat(member), before(next));
    let log_bytes_max = scene.job.log_bytes_max(member);
    Box::new(Join { seat, position, schema, templates, restore: Vec::new(), log_bytes_max })
}
