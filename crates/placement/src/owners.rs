//! Who holds each partition. Patches look this up for every link, so it is kept in pages, where
//! neighbours share cache lines. With a hash map, a patch took longer in a larger job.

use std::collections::BTreeMap;
use std::ops::Index;

use serde::{Deserialize, Serialize};
use stencil_model::PartitionId;

use crate::RankId;

/// Few enough that scattered ids do not waste much.
const PAGE_IDS: u32 = 32;

/// A map from partitions to ranks. No page is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Owners {
    pages: BTreeMap<u32, Box<[Option<RankId>; PAGE_IDS as usize]>>,
    len: usize,
}

impl Owners {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn get(&self, PartitionId(id): PartitionId) -> Option<&RankId> {
        self.pages.get(&(id / PAGE_IDS))?[(id % PAGE_IDS) as usize].as_ref()
    }

    /// Gives a partition to `owner`, or to nobody. Returns who had it.
    pub fn replace(
        &mut self,
        PartitionId(id): PartitionId,
        owner: Option<RankId>,
    ) -> Option<RankId> {
        let page = self.pages.entry(id / PAGE_IDS).or_default();
        let before = std::mem::replace(&mut page[(id % PAGE_IDS) as usize], owner);
        if page.iter().all(Option::is_none) {
            self.pages.remove(&(id / PAGE_IDS));
        }
        self.len = self.len + usize::from(owner.is_some()) - usize::from(before.is_some());
        before
    }
}

impl Index<PartitionId> for Owners {
    type Output = RankId;

    fn index(&self, partition: PartitionId) -> &RankId {
        self.get(partition).expect("every partition of the structure is placed")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_a_map_that_keeps_no_trace_of_what_was_removed() {
        let (mut owners, ids) = (Owners::default(), [0, 31, 32, u32::MAX].map(PartitionId));
        for id in ids {
            assert_eq!(owners.replace(id, Some(RankId(1))), None);
            assert_eq!(owners.replace(id, Some(RankId(2))), Some(RankId(1)));
        }
        assert_eq!(owners.len(), 4);
        assert_eq!(owners.replace(PartitionId(1), None), None);
        assert_eq!(ids.map(|id| owners.replace(id, None)), [Some(RankId(2)); 4]);
        assert_eq!(owners, Owners::default());
    }
}
