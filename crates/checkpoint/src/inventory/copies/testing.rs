//! The invariants of the inventory's indexes, which only tests and the simulator check.

use std::collections::BTreeSet;

use stencil_protocol::{MachineName, PackId};

use super::Copies;
use crate::COPIES;
use crate::inventory::Inventory;

impl Inventory {
    /// The first invariant that does not hold, for tests. It costs O(copies).
    pub fn broken_invariant(&self) -> Option<&'static str> {
        let listed = self
            .machines
            .iter()
            .flat_map(|(name, it)| it.packs.iter().map(move |&pack| (pack, name)));
        let agrees = self.copies.checked().is_some_and(|copies| copies == listed.collect());
        (!agrees).then_some("the copies and their indexes are those that connected machines list")
    }
}

impl Copies {
    /// Every copy, unless the indexes disagree with them.
    fn checked(&self) -> Option<BTreeSet<(PackId, &MachineName)>> {
        let (mut all, mut short) = (BTreeSet::new(), BTreeSet::new());
        for (&(job, checkpoint, field), group) in &self.groups {
            let before = short.len();
            for (&shard, entry) in &group.packs {
                let pack = PackId { job, checkpoint, shard, field };
                all.extend(entry.holders.iter().map(|holder| (pack, holder)));
                short.extend((entry.holders.len() < COPIES).then_some(pack));
            }
            (group.full + short.len() - before == group.packs.len()).then_some(())?;
        }
        short.iter().eq(self.short.keys()).then_some(all)
    }
}
