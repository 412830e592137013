//! Sees drained machines off, whether an operator has drained them or their nodes have had SIGTERM
//! (`journal/notice.md`).
//!
//! A node that has had SIGTERM is *leaving*. It will go whatever the leader says, so its drain is
//! never refused. The drain ends with that run of the node, so a restart needs no `stencil undrain`.

use std::collections::{BTreeMap, BTreeSet};

use stencil_checkpoint::COPIES;
use stencil_protocol::node::ToNode;
use stencil_protocol::status::DrainState;
use stencil_protocol::{CheckpointId, JobId, MachineName};

use super::judge::could_leave;
use crate::State;
use crate::leader::{Output, Proposal, View};
use crate::state::{Exclusion, Job, JobOp};

#[derive(Default)]
pub struct Drains {
    /// The checkpoints that were pending while a drained machine had ranks. Its workers may still be
    /// writing them after their partitions have gone.
    writing: BTreeMap<MachineName, BTreeMap<JobId, CheckpointId>>,
    requeue: Proposal,
}

/// The machines that the log should name as leaving, if it names others.
pub fn newly_leaving(view: View) -> Option<BTreeSet<MachineName>> {
    let View { state, registry, inventory, jobs, now } = view;
    let excluded_as = |how| state.excluded.iter().filter(move |it| *it.1 == how).map(|it| it.0);
    let logged = BTreeSet::from_iter(excluded_as(Exclusion::Leaving));
    let mut leaving = BTreeSet::from_iter(registry.leaving());
    // One that is away may only be reconnecting.
    let may_return =
        |it: &&MachineName| registry.node_conn(it).is_none() && !registry.is_silent(it, now.ms);
    leaving.extend(logged.iter().copied().filter(may_return));
    excluded_as(Exclusion::Drained).for_each(|it| _ = leaving.remove(it));
    // Drained machines take no copies. So if too few would be left, the stuck jobs save first.
    let staying = inventory.staying().filter(|it| !leaving.contains(it)).take(COPIES).count();
    let saves = |job: &Job| jobs.can_save(state, job) && is_stuck(view, job);
    let is_put_off = (1..COPIES).contains(&staying) && state.live.values().any(saves);
    (leaving != logged && !is_put_off).then(|| leaving.into_iter().cloned().collect())
}

impl Drains {
    /// Has the jobs save that cannot move off leaving machines, and dismisses the leaving nodes that
    /// can do no more. Call it at each heartbeat.
    pub fn review(&mut self, view: View, out: &mut Output) {
        let View { state, registry, jobs, .. } = view;
        let drained = state.drained().filter(|it| registry.node_conn(it).is_some());
        let (drained, mut earlier) = (Vec::from_iter(drained), std::mem::take(&mut self.writing));
        for &machine in &drained {
            let mut writing = earlier.remove(machine).unwrap_or_default();
            let working = state.live.values().filter(|job| job.allocation.has_ranks_on(machine));
            writing
                .extend(working.filter_map(|it| Some((it.id, it.checkpoints.manifest.pending()?))));
            self.writing.insert(machine.clone(), writing);
        }
        let stuck = state.live.values().filter(|job| is_stuck(view, job));
        let (saving, stuck): (Vec<_>, Vec<_>) = stuck.partition(|job| jobs.can_save(state, job));
        let may_propose = out.is_applied(self.requeue);
        for job in saving.into_iter().filter(|job| may_propose && job.allocation.stop.is_none()) {
            let reason = "it cannot do without a machine that is stopping".into();
            self.requeue = out.propose_for_job(job, JobOp::Requeue { reason });
        }
        let leaving = registry.leaving().filter(|it| state.is_drained(it));
        let done = leaving.filter(|it| self.may_stop(view, it, &stuck));
        registry.tell_nodes(out, done.map(|it| (it.clone(), ToNode::MayStop)));
    }

    /// What keeps a drained machine from being removed.
    pub fn state_of(&self, view: View, machine: &MachineName) -> DrainState {
        let View { state, registry, inventory, now, .. } = view;
        let owner = |id| state.owner(id);
        if !now.has_heard_all() {
            DrainState::Unknown
        } else if registry.node_conn(machine).is_none() {
            DrainState::Absent
        } else if state.live.values().any(|job| job.allocation.has_ranks_on(machine)) {
            DrainState::Working
        } else if !inventory.relies_on(machine, COPIES, owner) && !self.is_saving(state, machine) {
            DrainState::Safe
        } else if inventory.can_evacuate(machine, owner) {
            DrainState::Copying
        } else {
            DrainState::NoRoom
        }
    }

    /// Whether the machines that stay have taken over all that they can from a leaving one.
    fn may_stop(&self, view: View, machine: &MachineName, stuck: &[&Job]) -> bool {
        let View { state, inventory, now, .. } = view;
        let staying = inventory.staying().take(COPIES).count();
        let is_moving = |job: &Job| {
            job.allocation.has_ranks_on(machine) && stuck.iter().all(|it| it.id != job.id)
        };
        let is_needed = state.live.values().any(is_moving)
            || inventory
                .relies_on(machine, inventory.takers().take(COPIES).count(), |id| state.owner(id))
            || (staying == COPIES && self.is_saving(state, machine));
        now.has_heard_all() && (staying == 0 || !is_needed)
    }

    /// Whether a pending checkpoint is being written to this machine, or by it.
    fn is_saving(&self, state: &State, machine: &MachineName) -> bool {
        state.live.values().any(|job| {
            let (manifest, own) = (&job.checkpoints.manifest, self.writing.get(machine));
            let own = own.and_then(|all| all.get(&job.id));
            manifest.is_writing_to(machine) || own.is_some_and(|&id| manifest.pending() == Some(id))
        })
    }
}

/// Whether a job cannot move off the leaving machines: it waits, or would not fit on the rest.
fn is_stuck(view @ View { state, registry, jobs, .. }: View, job: &Job) -> bool {
    let Some(led) = jobs.get(job.id) else { return false };
    let stays = |it: &MachineName| !state.is_drained(it) && !registry.is_leaving(it);
    let is_at_rest = led.ranks.is_sound() || !job.run.placed;
    job.allocation.iter().any(|(_, rank)| registry.is_leaving(&rank.info.name.machine))
        && (!job.waiting.is_empty()
            || job.allocation.stop.is_some()
            || led.needs().lacks_workers
            || (is_at_rest && !could_leave(view, job, &stays)))
}
