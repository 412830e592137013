//! Proves that a checkpoint's copies were all there at one moment (`journal/roll-call.md`).
//!
//! A destroyed machine stays connected until its silence is noticed, so reports alone can add up to
//! three copies that never existed together. A holder that reported its copy before the
//! confirmation began, and answers afterwards in the same session, held it when it began. It answers only
//! once it has looked for its files, and reported those that are gone.

use std::collections::{BTreeMap, BTreeSet};

use stencil_protocol::{ConfirmationId, MachineName, PackId};

use super::Inventory;
use super::stalls::Question;
use crate::{COPIES, Manifest};

/// Who held the pending checkpoint's packs and pages when a confirmation began.
#[derive(Clone, Debug)]
pub struct ReplicaConfirmation {
    /// What to ask each of them.
    pub id: ConfirmationId,
    /// The holders of each pack. Most packs share theirs with others.
    holders: BTreeSet<BTreeSet<MachineName>>,
    sessions: BTreeMap<MachineName, Option<u64>>,
}

/// How a replica confirmation stands, or the verification of one pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConfirmationStatus {
    /// Each pack has at least this many holders that answered, which is enough.
    Enough(u32),
    /// Enough may yet answer.
    Waiting,
    /// Too many have left or been replaced, so another must begin.
    Void,
}

impl ReplicaConfirmation {
    /// The machines to ask.
    pub fn machines(&self) -> impl Iterator<Item = &MachineName> {
        self.sessions.keys()
    }
}

impl Inventory {
    /// Begins a replica confirmation, once [`Inventory::safety`] has found every copy of the pending
    /// checkpoint. The holders of `pages` must answer too. It costs O(packs + pages).
    pub fn begin_confirmation(
        &mut self,
        manifest: &Manifest,
        pages: impl IntoIterator<Item = PackId>,
    ) -> ReplicaConfirmation {
        self.confirmation = self.confirmation.next();
        let packs = manifest.pending_packs().chain(pages);
        // Each question would take up another thread of a store whose disk hangs.
        let replaced: BTreeSet<_> = self.connected().filter(|it| self.is_replaced(it)).collect();
        let asked = |pack| {
            self.staying_holders(pack).filter(|it| !replaced.contains(it)).cloned().collect()
        };
        let holders: BTreeSet<BTreeSet<_>> = packs.map(asked).collect();
        let sessions = holders.iter().flatten().map(|name| (name.clone(), self.session(name)));
        let sessions: BTreeMap<_, _> = sessions.collect();
        for (_, machine) in self.machines.iter_mut().filter(|it| sessions.contains_key(it.0)) {
            machine.backlog.push(Question::Confirmation(self.confirmation));
        }
        ReplicaConfirmation { id: self.confirmation, sessions, holders }
    }

    /// Counts the answers so far. An answer to a later confirmation counts for an earlier one.
    pub fn confirmation_status(&self, call: &ReplicaConfirmation) -> ConfirmationStatus {
        let asked = |name| {
            let machine = self.machines.get(name)?;
            let is_given_up = (machine.answered < call.id && self.is_replaced(name))
                || self.drained.contains(name);
            (Some(machine.session) == call.sessions[name] && !is_given_up).then_some(machine)
        };
        let mut fewest = usize::MAX;
        for holders in &call.holders {
            let remaining = holders.iter().filter_map(asked);
            if remaining.clone().count() < COPIES {
                return ConfirmationStatus::Void;
            }
            fewest = fewest.min(remaining.filter(|machine| machine.answered >= call.id).count());
        }
        match fewest {
            ..COPIES => ConfirmationStatus::Waiting,
            _ => ConfirmationStatus::Enough(fewest.try_into().unwrap_or(u32::MAX)),
        }
    }
}
