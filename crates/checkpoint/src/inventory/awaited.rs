//! Waits for a machine whose copy no other can replace (`journal/bugs/durable-copy-is-dropped.md`).
//!
//! Lateness or absence makes other machines preferred. But if one correlated loss would take all of
//! those, the machine is *awaited*: it still counts, and no checkpoint is saved without it. That ends
//! only if it is drained, its disk refuses a copy, or it has given no sign of taking any for a long time.

use std::collections::{BTreeMap, BTreeSet};

use stencil_protocol::{CheckpointId, CorrelatedLoss, FailureDomain, JobId, MachineName, PackId};

use super::{Inventory, REPAIR_TIMEOUT_MS, SHUN_MS};
use crate::Manifest;

/// How long a machine is awaited while it is away, or its store is stalled. That leaves a checkpoint the
/// time to be saved without it.
const PATIENCE_MS: u64 = 20_000;

/// The evidence, from one session, that a machine takes no copies.
#[derive(Clone, Debug, Default)]
pub(super) struct Intake {
    /// The repairs that it has not answered, even if they are no longer wanted.
    ordered: BTreeSet<PackId>,
    /// When it was first given a repair since it last stored anything.
    barren_since_ms: Option<u64>,
    refused_at_ms: Option<u64>,
}

impl Intake {
    pub fn on_ordered(&mut self, pack: PackId, now_ms: u64) {
        self.ordered.insert(pack);
        self.barren_since_ms.get_or_insert(now_ms);
    }

    pub fn on_stored(&mut self, pack: PackId) {
        self.ordered.remove(&pack);
        self.barren_since_ms = None;
    }

    /// `is_wanted` says whether the pack still had a source.
    pub fn on_not_stored(&mut self, pack: PackId, is_wanted: bool, now_ms: u64) {
        match self.ordered.remove(&pack) {
            true if is_wanted => self.on_repair_failed(now_ms),
            true => self.barren_since_ms = None,
            false => self.on_refused(now_ms),
        }
    }

    /// The fault may be the source's, so it counts only if no copy has arrived for a long time.
    pub fn on_repair_failed(&mut self, now_ms: u64) {
        if self.barren_since_ms.is_some_and(|since_ms| now_ms >= since_ms + REPAIR_TIMEOUT_MS) {
            self.on_refused(now_ms);
        }
    }

    pub fn on_refused(&mut self, now_ms: u64) {
        self.refused_at_ms = Some(now_ms);
    }

    fn has_refused(&self, now_ms: u64) -> bool {
        self.refused_at_ms.is_some_and(|at_ms| now_ms < at_ms + SHUN_MS)
    }
}

/// A machine that took copies until it disconnected.
#[derive(Clone, Debug)]
pub(super) struct Departure {
    domain: FailureDomain,
    /// It runs from the first of a series of absences, so that a flapping node holds up no save for ever.
    awaited_until_ms: u64,
    /// When the series ends, if the machine is back by then.
    steady_at_ms: u64,
}

pub(super) type Departures = BTreeMap<MachineName, Departure>;

impl Inventory {
    /// Whether stores have lately been receiving this checkpoint from its writers.
    pub fn is_receiving(&self, job: JobId, checkpoint: CheckpointId) -> bool {
        self.arrivals.get(&(job, checkpoint)).is_some_and(|&until_ms| self.now_ms < until_ms)
    }

    /// Call it while the machine is still listed as connected.
    pub(super) fn note_departure(&mut self, name: &MachineName) {
        if self.machines.contains_key(name) && self.may_take_copies(name) {
            let (domain, until_ms) =
                (self.machines[name].domain.clone(), self.now_ms + PATIENCE_MS);
            let first = Departure { domain, awaited_until_ms: until_ms, steady_at_ms: 0 };
            self.departures.entry(name.clone()).or_insert(first).steady_at_ms =
                until_ms + PATIENCE_MS;
        }
    }

    /// Whether a new leader has yet to hear from a holder of the saved checkpoint. That may be the only
    /// durable machine.
    pub(super) fn has_yet_to_meet_holders(&self, manifest: &Manifest) -> bool {
        let is_unmet =
            |name| !self.machines.contains_key(name) && !self.absences.contains_key(name);
        self.now_ms < self.all_heard_at_ms
            && manifest.saved_packs().flat_map(|pack| manifest.holders(pack)).any(is_unmet)
    }

    /// Whether a new leader awaits a holder that is away. It may not know that machine's domain, but the
    /// saved checkpoint, which has these `risks`, survives a loss that would take all the others.
    pub fn awaits_holder(&self, manifest: &Manifest, risks: &BTreeSet<CorrelatedLoss>) -> bool {
        let domains = self.machines.values().map(|it| &it.domain);
        let is_away = |name| !self.machines.contains_key(name) && !self.drained.contains(name);
        self.now_ms < PATIENCE_MS
            && CorrelatedLoss::taking_all(domains).any(|it| !risks.contains(&it))
            && manifest.saved_packs().flat_map(|pack| manifest.holders(pack)).any(is_away)
    }

    /// The connected machines that are awaited, and the domains of all machines that count.
    pub(super) fn review_awaited(&mut self) -> (BTreeSet<MachineName>, Vec<&FailureDomain>) {
        self.departures.retain(|_, it| self.now_ms < it.steady_at_ms);
        let (prompt, others): (Vec<_>, Vec<_>) =
            self.connected().partition(|it| self.is_prompt(it));
        let mut domains = Vec::from_iter(prompt.into_iter().map(|it| self.domain(it)));
        let losses = Vec::from_iter(CorrelatedLoss::taking_all(domains.iter().copied()));
        let is_needed = |domain: &FailureDomain| {
            domains.is_empty() || losses.iter().any(|it| !it.takes(domain))
        };
        let others = others.into_iter().filter(|it| self.may_take_copies(it));
        let awaited = BTreeSet::from_iter(others.filter(|it| is_needed(self.domain(it))).cloned());
        let away = self.departures.iter().filter(|(name, it)| {
            self.now_ms < it.awaited_until_ms
                && !self.machines.contains_key(name)
                && !self.drained.contains(name)
        });
        domains.extend(awaited.iter().map(|it| self.domain(it)).chain(away.map(|it| &it.1.domain)));
        (awaited, domains)
    }

    /// Whether nothing at all is held against this machine.
    pub(super) fn is_prompt(&self, name: &MachineName) -> bool {
        !self.drained.contains(name) && !self.is_stalled(name) && self.is_sound(name, self.now_ms)
    }

    /// Whether nothing worse than lateness is held against this connected machine.
    pub(super) fn may_take_copies(&self, name: &MachineName) -> bool {
        let machine = &self.machines[name];
        !self.drained.contains(name)
            && !machine.intake.has_refused(self.now_ms)
            && !machine.backlog.is_late(self.now_ms.saturating_sub(PATIENCE_MS))
    }
}
