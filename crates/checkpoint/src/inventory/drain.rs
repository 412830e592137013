//! Moves copies off drained machines, and says when such a machine is no longer needed.
//!
//! A copy on a drained machine can still be read, but it does not count toward the copies that a pack
//! should have. The pack is therefore repaired like one that has lost a copy, and a checkpoint is
//! acknowledged only on the word of machines that stay (`journal/drained-copies.md`).

use std::collections::BTreeSet;

use stencil_protocol::{JobId, MachineName, PackId};

use super::copies::group_of;
use super::{Inventory, Owner};
use crate::COPIES;

impl Inventory {
    /// Keeps new copies off a machine as long as there are enough others, and has its present ones
    /// made again elsewhere; or lets it take copies again.
    pub fn set_drained(&mut self, name: &MachineName, drained: bool) {
        if drained {
            self.drained.insert(name.clone());
        } else {
            self.drained.remove(name);
        }
    }

    /// The connected machines that are not drained.
    pub fn staying(&self) -> impl Iterator<Item = &MachineName> {
        self.connected().filter(|name| !self.drained.contains(name))
    }

    /// Those of them that hold this pack.
    pub(super) fn staying_holders(&self, pack: PackId) -> impl Iterator<Item = &MachineName> {
        self.holders(pack).filter(|name| !self.drained.contains(name))
    }

    /// Whether a job or a reader still relies on a copy on this machine, if `copies_max` elsewhere
    /// must do. It costs O(1) for each pack on the machine.
    pub fn relies_on<'a>(
        &self,
        name: &MachineName,
        copies_max: usize,
        owner: impl Fn(JobId) -> Owner<'a>,
    ) -> bool {
        self.packs_on(name).any(|pack| {
            let wanted = self.copies_wanted(pack, &owner).min(copies_max);
            let is_in_use =
                matches!(owner(pack.job), Owner::Live(it) if it.uses(pack.field, pack.checkpoint));
            self.is_short_without_drained(pack, wanted) || (is_in_use && self.is_exposed(pack))
        })
    }

    /// The packs that have too few copies without the drained machines.
    pub(super) fn packs_to_evacuate(&self) -> BTreeSet<PackId> {
        let packs = self.drained.iter().flat_map(|name| self.packs_on(name));
        let wanted = self.copies_possible();
        // Most have no copy to spare, which is known without comparing names.
        let has_spare = |pack| self.holders(pack).nth(wanted).is_some();
        packs.filter(|&it| !has_spare(it) || self.is_short_without_drained(it, wanted)).collect()
    }

    /// Whether enough machines that are not drained have, or can take, each of this machine's copies.
    pub fn can_evacuate<'a>(&self, name: &MachineName, owner: impl Fn(JobId) -> Owner<'a>) -> bool {
        let takers = self.takers().take(COPIES).count();
        let others =
            |pack| takers + self.staying_holders(pack).filter(|it| !self.is_taker(it)).count();
        self.staying().take(COPIES).count() >= self.copies_possible()
            && self.packs_on(name).all(|pack| self.copies_wanted(pack, &owner) <= others(pack))
    }

    /// The machines that stay, unless their disks have shown that they take no copies.
    pub fn takers(&self) -> impl Iterator<Item = &MachineName> {
        self.staying().filter(|name| self.is_taker(name))
    }

    fn is_taker(&self, name: &MachineName) -> bool {
        self.is_prompt(name) || self.may_take_copies(name)
    }

    /// A cluster of two machines may shrink to one.
    fn copies_possible(&self) -> usize {
        if self.machines.len() >= COPIES { COPIES } else { 1 }
    }

    /// How many copies of a pack must be on machines that stay. A job that has had three machines
    /// needs three, even while only two are up.
    fn copies_wanted<'a>(&self, pack: PackId, owner: impl Fn(JobId) -> Owner<'a>) -> usize {
        let is_kept = self.kept.contains(&group_of(pack))
            || self.last_refuge_with(pack, owner(pack.job)).is_some();
        match owner(pack.job) {
            Owner::Live(manifest) if is_kept || manifest.uses(pack.field, pack.checkpoint) => {
                if manifest.had_full_copysets() {
                    COPIES
                } else {
                    self.copies_possible()
                }
            }
            _ if is_kept => self.copies_possible(),
            _ => 0,
        }
    }

    fn is_short_without_drained(&self, pack: PackId, wanted: usize) -> bool {
        self.staying_holders(pack).count() < wanted
    }

    pub(super) fn packs_on(&self, name: &MachineName) -> impl Iterator<Item = PackId> {
        self.machines.get(name).into_iter().flat_map(|machine| &machine.packs).copied()
    }
}
