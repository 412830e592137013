//! The leader's knowledge of which machine holds which pack.

mod awaited;
mod confirmation;
mod copies;
mod drain;
mod reconcile;
mod rescue;
mod restore;
mod spread;
mod stalls;
mod verify;

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::net::SocketAddr;

use stencil_protocol::node::{FromNode, Hello};
use stencil_protocol::{
    ASSUMED_BYTES_PER_MS, CheckpointId, ConfirmationId, FailureDomain, JobId, MachineName, PackId,
    Timeouts,
};

use self::awaited::{Departures, Intake};
pub use self::confirmation::{ConfirmationStatus, ReplicaConfirmation};
use self::copies::{Copies, GroupId};
pub use self::reconcile::Owner;
use self::reconcile::Repair;
use self::spread::Spread;
use self::stalls::Backlog;
use self::verify::Verification;
use crate::manifest::without_page_bit;
use crate::{COPIES, Copysets, Manifest};

/// How long a machine that failed to store a pack is passed over.
const SHUN_MS: u64 = 120_000;
/// A machine earns a new grace once it has not disconnected for the length of so many.
const STEADY_GRACES: u64 = 4;
/// A disk that reads or writes more slowly than this is taken to have stopped.
const DISK_BYTES_PER_MS_MIN: u64 = 5_000;
/// A repair is given up after this long, and the time that the slowest disk would need.
const REPAIR_TIMEOUT_MS: u64 = 15_000;

/// Every copy that nodes have reported. It is not replicated: a new leader starts with an empty
/// one, and nodes list their packs when they connect.
///
/// A message about one pack costs O(log packs), and a connection that much for each of its packs.
#[derive(Clone, Debug, Default)]
pub struct Inventory {
    /// The latest time heard.
    now_ms: u64,
    /// How long a missing copy may take to turn up before another is made.
    grace_ms: u64,
    /// How long a store may take to answer, besides the time for what it must read.
    stall_ms: u64,
    /// When every node that runs will have found this leader.
    all_heard_at_ms: u64,
    /// The connected machines.
    machines: BTreeMap<MachineName, Machine>,
    /// When each machine last failed to store a pack.
    failed_at_ms: BTreeMap<MachineName, u64>,
    /// For the machines that have lately disconnected: when their grace ends, and when they last did.
    absences: BTreeMap<MachineName, (u64, u64)>,
    departures: Departures,
    /// Hashed, since it is asked about each copy of each pack. Nothing depends on its order.
    drained: HashSet<MachineName>,
    copies: Copies,
    spread: Spread,
    /// What exports and drivers are reading.
    kept: BTreeSet<GroupId>,
    /// The jobs whose saved checkpoint is out of reach, so that a refuge may be all that they have.
    stranded: BTreeSet<JobId>,
    /// Until when more copies of each checkpoint are expected from its workers, going by the latest.
    arrivals: BTreeMap<(JobId, CheckpointId), u64>,
    sessions: u64,
    /// The latest.
    confirmation: ConfirmationId,
    repairs: BTreeMap<PackId, Repair>,
    /// Whether the last reconciliation left repairs for later, since too many were under way.
    has_waiting_repairs: bool,
    /// How often each machine has failed to repair each pack.
    failed_repairs: BTreeMap<PackId, BTreeMap<MachineName, u32>>,
    repaired: BTreeSet<(PackId, MachineName)>,
}

#[derive(Clone, Debug)]
struct Machine {
    session: u64,
    store: SocketAddr,
    domain: FailureDomain,
    file_system: Option<u64>,
    packs: BTreeSet<PackId>,
    /// The latest replica confirmation that it has answered in this session.
    answered: ConfirmationId,
    /// For the packs that it has been asked to read again in this session.
    verifications: BTreeMap<PackId, Verification>,
    backlog: Backlog,
    intake: Intake,
    /// When it was first late with a new pack, unless its store has answered since.
    silent_since_ms: Option<u64>,
    /// The new packs with which it is late, if it is passed over for nothing else.
    overdue: BTreeSet<PackId>,
    /// Those of its packs that repairs have put there in this session.
    rebuilt: BTreeSet<PackId>,
    /// When it last stored a pack in this session.
    stored_at_ms: Option<u64>,
}

/// The evidence that a checkpoint may be acknowledged, if a [`ReplicaConfirmation`] bears it out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Safety {
    /// The fewest distinct machines that hold any of its packs.
    pub machines_min: u32,
    /// The size of one copy of it, inherited packs included.
    pub bytes: u64,
}

impl Inventory {
    /// An inventory of nothing, for a leader elected at this time.
    pub fn new(now_ms: u64, timeouts: Timeouts) -> Self {
        let (grace_ms, stall_ms) = (timeouts.repair_grace_ms(), timeouts.store_stall_ms());
        let all_heard_at_ms = now_ms + timeouts.failure_ms();
        Self { now_ms, grace_ms, stall_ms, all_heard_at_ms, ..Self::default() }
    }

    /// Starts a node's session. What it lists replaces all that was known of its machine.
    pub fn connect(&mut self, hello: &Hello) {
        let name = &hello.machine;
        self.disconnect(name, self.now_ms);
        for &(pack, bytes) in &hello.packs {
            self.copies.add(pack, bytes, name, self.now_ms + self.grace_ms);
        }
        self.copies.forget_away(name);
        let packs = hello.packs.iter().map(|&(pack, _)| pack).collect();
        self.sessions += 1;
        let (session, store, answered) = (self.sessions, hello.store, ConfirmationId(0));
        let (verifications, backlog, silent_since_ms, stored_at_ms) = Default::default();
        let machine = Machine {
            session,
            store,
            domain: hello.domain.clone(),
            file_system: hello.marks.file_system,
            packs,
            answered,
            verifications,
            backlog,
            intake: Intake::default(),
            silent_since_ms,
            overdue: BTreeSet::new(),
            rebuilt: BTreeSet::new(),
            stored_at_ms,
        };
        self.spread.suspect(machine.packs.iter().copied(), self.now_ms + self.grace_ms);
        self.machines.insert(name.clone(), machine);
        // A new leader may begin a checkpoint before its first reconciliation.
        self.review_spread_for(name);
    }

    /// Ends a node's session. Its copies stop counting at once, and are rebuilt after a grace.
    ///
    /// The grace runs from the first of a series of absences. A machine that keeps coming back, too
    /// briefly to answer for its copies, would otherwise never be replaced.
    pub fn disconnect(&mut self, name: &MachineName, now_ms: u64) {
        self.now_ms = now_ms;
        self.note_departure(name);
        let Some(machine) = self.machines.remove(name) else { return };
        self.absences.retain(|_, (_, last_ms)| now_ms < *last_ms + STEADY_GRACES * self.grace_ms);
        let absence = self.absences.entry(name.clone()).or_insert((now_ms + self.grace_ms, 0));
        absence.1 = now_ms;
        self.spread.suspect(machine.packs.iter().copied(), absence.0);
        self.copies.set_away(name, machine.packs, absence.0);
        self.repairs.retain(|_, repair| repair.target.as_ref() != Some(name));
    }

    /// Takes in what a connected node says about a pack, and ignores its other messages.
    pub fn on_message(&mut self, name: &MachineName, message: &FromNode, now_ms: u64) {
        self.now_ms = now_ms;
        let Some(machine) = self.machines.get_mut(name) else { return };
        if matches!(
            message,
            FromNode::Stored(..) | FromNode::NotStored(..) | FromNode::Verified { .. }
        ) {
            machine.silent_since_ms = None;
        }
        match *message {
            FromNode::Stored(pack, bytes) => {
                machine.packs.insert(pack);
                machine.intake.on_stored(pack);
                machine.stored_at_ms = Some(now_ms);
                let has_caught_up = machine.overdue.remove(&pack) && machine.overdue.is_empty();
                let was_repair = self.finish_repair(pack, name);
                // It was only slow. To pass it over would crowd its copies onto the other disks.
                if has_caught_up && !was_repair {
                    self.failed_at_ms.remove(name);
                }
                // The other copies may still be on their way.
                let grace_ms =
                    if was_repair { 0 } else { self.grace_ms + bytes / ASSUMED_BYTES_PER_MS };
                self.copies.add(pack, bytes, name, now_ms + grace_ms);
                self.spread.suspect([pack], now_ms);
                self.expect_more_of(pack, grace_ms);
            }
            FromNode::Arriving(pack) => self.expect_more_of(pack, self.grace_ms),
            FromNode::Lost(pack) => {
                machine.packs.remove(&pack);
                machine.verifications.remove(&pack);
                if machine.rebuilt.remove(&pack) {
                    machine.intake.on_refused(now_ms);
                    self.note_failure(name);
                    self.count_failed_repair(pack, name);
                }
                self.copies.remove(pack, name, 0);
                self.spread.suspect([pack], now_ms);
            }
            FromNode::Verified { checkpoint, pack } => {
                let asked = machine.verifications.get_mut(&pack);
                asked.into_iter().for_each(|v| v.is_passed |= v.checkpoint == checkpoint);
                machine.backlog.on_read(pack, now_ms);
            }
            FromNode::NotStored(pack, _) => {
                machine.intake.on_not_stored(pack, self.copies.get(pack).is_some(), now_ms);
                self.note_failure(name);
                self.postpone_repair(pack, name);
            }
            FromNode::Present(id) if id <= self.confirmation => {
                machine.answered = machine.answered.max(id)
            }
            _ => {}
        }
    }

    fn expect_more_of(&mut self, pack: PackId, time_ms: u64) {
        let until_ms = self.arrivals.entry((pack.job, pack.checkpoint)).or_default();
        *until_ms = (self.now_ms + time_ms).max(*until_ms);
    }

    /// Passes a machine over for a time, whatever it stores meanwhile.
    fn note_failure(&mut self, name: &MachineName) {
        self.machines.get_mut(name).into_iter().for_each(|machine| machine.overdue.clear());
        self.failed_at_ms.insert(name.clone(), self.now_ms);
    }

    /// Passes over a holder that is here, but late with a new pack, since it may be cut off from its
    /// writer. That ends if the pack arrives after all.
    fn note_overdue(&mut self, name: &MachineName, pack: PackId) {
        let Some(machine) = self.machines.get_mut(name) else { return };
        machine.silent_since_ms.get_or_insert(self.now_ms);
        let before_ms = self.failed_at_ms.insert(name.clone(), self.now_ms);
        if before_ms.is_none_or(|at_ms| at_ms + SHUN_MS <= self.now_ms) {
            machine.overdue = [pack].into();
        } else if !machine.overdue.is_empty() {
            machine.overdue.insert(pack);
        }
    }

    /// Gives the machines that are passed over another chance, all but the latest to fail, if that
    /// may be why a job has had so many `misses` in a row. Call it before a checkpoint begins.
    ///
    /// Their copies crowd onto the others, which may fill and be passed over in turn, for ever. A disk
    /// that is still full is found again, which may take a miss each, so the chances grow rarer.
    pub fn forgive(&mut self, misses: u32, now_ms: u64) {
        self.failed_at_ms.retain(|_, &mut at_ms| now_ms < at_ms + SHUN_MS);
        let willing = self.connected().filter(|it| self.reluctance(it, now_ms).is_none()).count();
        let is_due = misses > 1 && misses.is_multiple_of(misses.next_power_of_two().min(8));
        if self.failed_at_ms.len() >= COPIES && (is_due || willing < COPIES) {
            let marks = std::mem::take(&mut self.failed_at_ms).into_iter();
            self.failed_at_ms.extend(marks.max_by_key(|&(_, at_ms)| at_ms));
        }
    }

    /// Where the next checkpoint should go, or `None` if too few machines stay.
    pub fn copysets(&self, now_ms: u64) -> Option<Copysets> {
        let mut machines: Vec<_> = self.staying().map(|it| (it, &self.machines[it])).collect();
        machines.sort_by_key(|(name, _)| self.reluctance(name, now_ms));
        let willing = machines.partition_point(|(name, _)| self.reluctance(name, now_ms).is_none());
        let (chosen, others) = machines.split_at(willing.max(COPIES).min(machines.len()));
        let threat = self.threat(chosen.iter().map(|it| it.0));
        let needed = others.iter().filter(|(name, _)| {
            threat.is_some() && self.answers(&threat, name) && self.may_take_copies(name)
        });
        Copysets::new(
            chosen.iter().chain(needed).map(|&(name, machine)| (name.clone(), machine.store)),
        )
    }

    /// The highest id under which a connected machine holds anything of this job, even from a
    /// history that the log has lost. It costs O(fields + pages).
    pub fn highest_id(&self, job: JobId) -> Option<CheckpointId> {
        let ids = self.copies.groups_of(job).map(|(_, id, _)| without_page_bit(id));
        // A stray file must not use up the job's ids.
        ids.filter(|id| id.0 < 1 << 62).max()
    }

    /// The sets over all connected machines, however few.
    pub fn ring(&self) -> Option<Copysets> {
        Copysets::over_any(self.machines.iter().map(|(name, it)| (name.clone(), it.store)))
    }

    /// The sets over those that stay.
    pub fn staying_ring(&self) -> Option<Copysets> {
        Copysets::over_any(self.staying().map(|name| (name.clone(), self.machines[name].store)))
    }

    /// The sets over those of them that have not lately failed to store a pack, if there are any.
    pub fn willing_ring(&self, now_ms: u64) -> Option<Copysets> {
        let willing = self.machines.iter().filter(|it| self.reluctance(it.0, now_ms).is_none());
        Copysets::over_any(willing.map(|(name, it)| (name.clone(), it.store)))
    }

    /// The evidence for a provisional checkpoint: every pack is synced on each connected machine that
    /// has not lately failed to store one, or on three if there are more. It costs O(packs).
    pub fn provisional_safety(&self, manifest: &Manifest) -> Option<Safety> {
        let willing = self.connected().filter(|it| self.reluctance(it, self.now_ms).is_none());
        self.safety_with(manifest, willing.count().clamp(1, COPIES))
    }

    /// Whether the pending checkpoint would outlive the loss of any one machine. It costs O(packs).
    pub fn has_second_copies(&self, manifest: &Manifest) -> bool {
        self.safety_with(manifest, 2).is_some()
    }

    /// The evidence for a checkpoint that was meant for three machines, if it lacks only third copies.
    pub fn safety_but_for_one(&self, manifest: &Manifest) -> Option<Safety> {
        let safety = self.safety_with(manifest, self.staying().count().clamp(1, COPIES - 1))?;
        ((safety.machines_min as usize) < COPIES && self.safety(manifest).is_none())
            .then_some(safety)
    }

    /// Whether every pack that the pending checkpoint writes or inherits is synced on enough
    /// machines that stay, and is not exposed. It costs O(fields) while copies are still arriving.
    pub fn safety(&self, manifest: &Manifest) -> Option<Safety> {
        let sources = manifest.pending_sources().filter(|_| self.machines.len() >= COPIES)?;
        for (&field, &checkpoint) in &sources {
            let full = self.copies.full_count((manifest.job(), checkpoint, field));
            if full < manifest.cut(checkpoint, field).shard_count() {
                return None;
            }
        }
        let is_spread = || {
            !manifest.pending_packs().any(|pack| self.is_exposed(pack))
                && !self.has_yet_to_meet_holders(manifest)
        };
        self.safety_with(manifest, COPIES).filter(|_| is_spread())
    }

    /// The evidence that each of the pending checkpoint's packs has so many copies.
    fn safety_with(&self, manifest: &Manifest, copies: usize) -> Option<Safety> {
        let stored = |pack| {
            let count = self.staying_holders(pack).count();
            Some((count, self.copies.get(pack).filter(|_| count >= copies)?.bytes))
        };
        let entries = manifest
            .pending()
            .and(manifest.pending_packs().map(stored).collect::<Option<Vec<_>>>())?;
        let fewest = entries.iter().map(|&(count, _)| count).min().unwrap_or(copies);
        let bytes = entries.iter().map(|&(_, bytes)| bytes).fold(0, u64::saturating_add);
        Some(Safety { machines_min: fewest as u32, bytes })
    }

    /// The machine that alone keeps the pending checkpoint from being saved: others' packs are safe,
    /// and the rest are on it or nowhere. `writer` is one that no store took from. It costs O(packs).
    pub fn unreachable<'a>(
        &'a self,
        manifest: &Manifest,
        writer: Option<&'a MachineName>,
    ) -> Option<&'a MachineName> {
        let (safe, short): (Vec<_>, Vec<_>) =
            manifest.pending_packs().partition(|&pack| self.holders(pack).count() >= COPIES);
        let mut holders = short.into_iter().flat_map(|pack| self.holders(pack));
        let machine = writer.or_else(|| holders.next())?;
        let others_saved = safe.iter().any(|pack| Some(pack.checkpoint) == manifest.pending());
        (others_saved && holders.all(|holder| holder == machine)).then_some(machine)
    }

    /// The copies that repairs have made since the last call, for [`Manifest::add_holders`].
    pub fn take_repaired(&mut self) -> Vec<(PackId, MachineName)> {
        std::mem::take(&mut self.repaired).into_iter().collect()
    }

    /// The connected machines that hold this pack.
    pub(crate) fn holders(&self, pack: PackId) -> impl Iterator<Item = &MachineName> {
        self.copies.get(pack).into_iter().flat_map(|entry| &entry.holders)
    }

    /// The machines whose nodes are connected.
    pub fn connected(&self) -> impl Iterator<Item = &MachineName> {
        self.machines.keys()
    }

    /// A number that is new each time that the machine connects.
    pub(crate) fn session(&self, name: &MachineName) -> Option<u64> {
        self.machines.get(name).map(|machine| machine.session)
    }

    /// `None` for a machine that should get copies. Of the others, the least is the best.
    /// A drained machine is the worst, since it may be removed at any moment.
    pub(crate) fn reluctance(&self, name: &MachineName, now_ms: u64) -> Option<u64> {
        self.drained.contains(name).then_some(u64::MAX).or(self.last_failure(name, now_ms))
    }

    /// How many connected machines have a sound disk. It counts up to three.
    pub fn sound_disks(&self, now_ms: u64) -> usize {
        self.connected().filter(|name| self.is_sound(name, now_ms)).take(COPIES).count()
    }

    /// Orders the machines for a new page, the best first.
    pub(crate) fn page_rank(&self, name: &MachineName, now_ms: u64) -> impl Ord + use<> {
        (self.drained.contains(name), !self.is_sound(name, now_ms), self.reluctance(name, now_ms))
    }

    /// Whether this machine's disk has not lately failed, or has stored a pack since.
    fn is_sound(&self, name: &MachineName, now_ms: u64) -> bool {
        let stored_at_ms = self.machines.get(name).and_then(|machine| machine.stored_at_ms);
        self.last_failure(name, now_ms).is_none_or(|at_ms| Some(at_ms) < stored_at_ms)
    }

    /// When this machine's disk last failed or was late, if that was lately.
    fn last_failure(&self, name: &MachineName, now_ms: u64) -> Option<u64> {
        let late = self.machines.get(name).and_then(|machine| machine.backlog.late_at_ms);
        self.failed_at_ms.get(name).copied().max(late).filter(|at_ms| now_ms < at_ms + SHUN_MS)
    }
}
