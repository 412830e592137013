//! Who holds each partition. Patches look this up for every link, so it is kept in pages.

use std::collections::BTreeMap;
use std::ops::Index;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use stencil_model::PartitionId;

use crate::RankId;

/// Few enough that scattered ids do not waste much.
const PAGE_IDS: u32 = 64;
const NOBODY: RankId = RankId(u32::MAX);

type Page = [RankId; PAGE_IDS as usize];

/// A map from partitions to ranks. No page is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Owners {
    pages: BTreeMap<u32, Box<Page>>,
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
        let page = self.pages.get(&(id / PAGE_IDS))?;
        Some(&page[(id % PAGE_IDS) as usize]).filter(|&&owner| owner != NOBODY)
    }

    /// Returns who had it.
    pub fn insert(&mut self, PartitionId(id): PartitionId, owner: RankId) -> Option<RankId> {
        let page = self.pages.entry(id / PAGE_IDS).or_insert_with(|| Box::new([NOBODY; _]));
        let before = std::mem::replace(&mut page[(id % PAGE_IDS) as usize], owner);
        self.len += usize::from(before == NOBODY);
        Some(before).filter(|&before| before != NOBODY)
    }

    /// Returns who had it.
    pub fn remove(&mut self, partition @ PartitionId(id): PartitionId) -> Option<RankId> {
        let before = *self.get(partition)?;
        let page = self.pages.get_mut(&(id / PAGE_IDS))?;
        page[(id % PAGE_IDS) as usize] = NOBODY;
        if page.iter().all(|&owner| owner == NOBODY) {
            self.pages.remove(&(id / PAGE_IDS));
        }
        self.len -= 1;
        Some(before)
    }

    /// In ascending order.
    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.iter().map(|(partition, _)| partition)
    }

    fn iter(&self) -> impl Iterator<Item = (PartitionId, RankId)> {
        self.pages.iter().flat_map(|(&number, page)| {
            let ids = (0..PAGE_IDS).map(move |offset| PartitionId(number * PAGE_IDS + offset));
            ids.zip(page.iter().copied()).filter(|&(_, owner)| owner != NOBODY)
        })
    }
}

impl Index<PartitionId> for Owners {
    type Output = RankId;

    fn index(&self, partition: PartitionId) -> &RankId {
        self.get(partition).expect("every partition of the structure is placed")
    }
}

impl Serialize for Owners {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.iter().collect::<Vec<_>>().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Owners {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut owners = Self::default();
        for (partition, owner) in Vec::deserialize(deserializer)? {
            owners.insert(partition, owner);
        }
        Ok(owners)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_a_map_that_keeps_no_trace_of_what_was_removed() {
        let (mut owners, ids) = (Owners::default(), [0, 63, 64, u32::MAX].map(PartitionId));
        for id in ids {
            assert_eq!(owners.insert(id, RankId(1)), None);
            assert_eq!(owners.insert(id, RankId(2)), Some(RankId(1)));
        }
        assert_eq!((owners.len(), owners.partitions().collect()), (4, ids.to_vec()));
        assert_eq!(owners.remove(PartitionId(1)), None);
        assert_eq!(ids.map(|id| owners.remove(id)), [Some(RankId(2)); 4]);
        assert_eq!(owners, Owners::default());
    }
}
