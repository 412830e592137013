//! Proves that a checkpoint's copies were all there at one moment (`journal/roll-call.md`).
//!
//! A destroyed machine stays connected until its silence is noticed, so reports alone can add up to
//! three copies that never existed together. A holder that reported its copy before the
//! confirmation began, and answers afterwards in the same session, held it when it began. It answers only
//! once it has looked for its files, and reported those that are gone.

use std::collections::{BTreeMap, BTreeSet, HashSet};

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
    holders: Vec<Vec<MachineName>>,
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
        let held = packs.map(|pack| self.copies.get(pack).map_or(&[][..], |it| &it.holders));
        let is_asked = |it: &&MachineName| !replaced.contains(it) && !self.drained.contains(it);
        let asked = |all: &[MachineName]| Vec::from_iter(all.iter().filter(is_asked).cloned());
        // Most packs share their holders with others, and hashing finds those sooner than sorting.
        let held = HashSet::<_>::from_iter(held);
        let holders = Vec::from_iter(BTreeSet::from_iter(held).into_iter().map(asked));
        let names = BTreeSet::from_iter(holders.iter().flatten()).into_iter();
        let sessions: BTreeMap<_, _> =
            names.map(|name| (name.clone(), self.session(name))).collect();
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
        let (mut fewest, mut is_waiting) = (u32::MAX, false);
        for holders in &call.holders {
            let answer = |name| Some((name, asked(name)?.answered >= call.id));
            match self.status_of_answers(&Vec::from_iter(holders.iter().filter_map(answer))) {
                ConfirmationStatus::Void => return ConfirmationStatus::Void,
                ConfirmationStatus::Waiting => is_waiting = true,
                ConfirmationStatus::Enough(count) => fewest = fewest.min(count),
            }
        }
        if is_waiting { ConfirmationStatus::Waiting } else { ConfirmationStatus::Enough(fewest) }
    }

    /// Takes the holders of one pack that were asked, and whether each has answered. Three must, and
    /// no avoidable loss may take them all.
    pub(super) fn status_of_answers(&self, asked: &[(&MachineName, bool)]) -> ConfirmationStatus {
        let answered = || asked.iter().filter(|it| it.1).map(|it| it.0);
        if answered().count() >= COPIES && self.threat(answered()).is_none() {
            ConfirmationStatus::Enough(answered().count() as u32)
        } else if asked.len() >= COPIES && self.threat(asked.iter().map(|it| it.0)).is_none() {
            ConfirmationStatus::Waiting
        } else {
            ConfirmationStatus::Void
        }
    }
}
