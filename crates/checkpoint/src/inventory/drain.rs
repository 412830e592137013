//! Moves copies off drained machines, and says when such a machine is no longer needed.
//!
//! A copy on a drained machine can still be read, but it does not count toward the copies that a pack
//! should have. The pack is therefore repaired like one that has lost a copy.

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

    /// Whether a job or a reader still relies on a copy on this machine. It costs O(1) for each pack
    /// on the machine.
    pub fn relies_on<'a>(&self, name: &MachineName, owner: impl Fn(JobId) -> Owner<'a>) -> bool {
        let is_needed = |pack: PackId| match owner(pack.job) {
            _ if self.kept.contains(&group_of(pack)) => true,
            Owner::Live(manifest) => manifest.uses(pack.field, pack.checkpoint),
            Owner::Ended | Owner::Unknown => false,
        };
        self.packs_that_rely_on(name).any(is_needed)
    }

    /// The packs that have too few copies without the drained machines.
    pub(super) fn packs_to_evacuate(&self) -> BTreeSet<PackId> {
        self.drained.iter().flat_map(|name| self.packs_that_rely_on(name)).collect()
    }

    /// Whether enough machines that are not drained are connected to hold every copy.
    pub fn can_evacuate(&self) -> bool {
        self.connected().filter(|name| !self.drained.contains(name)).count() >= self.copies_wanted()
    }

    /// A cluster of two machines never had three copies, and may shrink to one.
    fn copies_wanted(&self) -> usize {
        if self.machines.len() >= COPIES { COPIES } else { 1 }
    }

    fn packs_that_rely_on(&self, name: &MachineName) -> impl Iterator<Item = PackId> {
        let wanted = self.copies_wanted();
        let packs = self.machines.get(name).into_iter().flat_map(|machine| &machine.packs);
        packs.copied().filter(move |&pack| {
            self.holders(pack).filter(|holder| !self.drained.contains(holder)).count() < wanted
        })
    }
}
