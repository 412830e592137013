//! The tree that reductions go up and results come down.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Branch, RankId};

/// Each level costs a round trip, and each child a message. This gives 4,369 ranks three hops.
const FAN_OUT: usize = 16;

/// Ranks laid out as a heap, so that one joins or leaves without shifting the others.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tree {
    heap: Vec<RankId>,
    slots: BTreeMap<RankId, usize>,
}

impl Tree {
    pub fn root(&self) -> Option<RankId> {
        self.heap.first().copied()
    }

    pub fn branch(&self, rank: RankId) -> Branch {
        let Some(&slot) = self.slots.get(&rank) else { return Branch::Outside };
        Branch::Inside { parent: self.parent(slot), children: self.children(slot).collect() }
    }

    /// Adds a leaf, and notes whose branches changed.
    pub fn insert(&mut self, rank: RankId, changed: &mut BTreeSet<RankId>) {
        let slot = self.heap.len();
        self.heap.push(rank);
        self.slots.insert(rank, slot);
        changed.extend(self.parent(slot).into_iter().chain([rank]));
    }

    /// Puts the last leaf in the place of `rank`, and notes whose branches changed.
    pub fn remove(&mut self, rank: RankId, changed: &mut BTreeSet<RankId>) {
        let Some(slot) = self.slots.remove(&rank) else { return };
        changed.extend(self.parent(self.heap.len() - 1).into_iter().chain([rank]));
        self.heap.swap_remove(slot);
        if let Some(&leaf) = self.heap.get(slot) {
            self.slots.insert(leaf, slot);
            changed.extend(self.children(slot).chain(self.parent(slot)).chain([leaf]));
        }
    }

    /// Exchanges each inner rank that `is_idle` with a leaf that is not, and notes whose branches changed.
    pub fn demote(&mut self, is_idle: impl Fn(RankId) -> bool, changed: &mut BTreeSet<RankId>) {
        let inner = self.heap.len().saturating_sub(1).div_ceil(FAN_OUT);
        let idle = (0..inner).filter(|&slot| is_idle(self.heap[slot]));
        let busy = (inner..self.heap.len()).filter(|&slot| !is_idle(self.heap[slot]));
        for (one, other) in Vec::from_iter(idle.zip(busy)) {
            self.heap.swap(one, other);
            for slot in [one, other] {
                self.slots.insert(self.heap[slot], slot);
                changed
                    .extend(self.children(slot).chain(self.parent(slot)).chain([self.heap[slot]]));
            }
        }
    }

    fn parent(&self, slot: usize) -> Option<RankId> {
        slot.checked_sub(1).map(|before| self.heap[before / FAN_OUT])
    }

    fn children(&self, slot: usize) -> impl Iterator<Item = RankId> {
        self.heap.get(slot * FAN_OUT + 1..).unwrap_or_default().iter().take(FAN_OUT).copied()
    }
}
