//! The tree that reductions go up and results come down.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Branch, MemberId};

/// Each level costs a round trip, and each child a message. This gives 4,369 members three hops.
const FAN_OUT: usize = 16;

/// Members laid out as a heap, so that one joins or leaves without shifting the others.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tree {
    heap: Vec<MemberId>,
    slots: BTreeMap<MemberId, usize>,
}

impl Tree {
    pub fn root(&self) -> Option<MemberId> {
        self.heap.first().copied()
    }

    pub fn branch(&self, member: MemberId) -> Branch {
        let Some(&slot) = self.slots.get(&member) else { return Branch::Outside };
        Branch::Inside { parent: self.parent(slot), children: self.children(slot).collect() }
    }

    /// Adds a leaf, and notes whose branches changed.
    pub fn insert(&mut self, member: MemberId, changed: &mut BTreeSet<MemberId>) {
        let slot = self.heap.len();
        self.heap.push(member);
        self.slots.insert(member, slot);
        changed.extend(self.parent(slot).into_iter().chain([member]));
    }

    /// Puts the last leaf in the place of `member`, and notes whose branches changed.
    pub fn remove(&mut self, member: MemberId, changed: &mut BTreeSet<MemberId>) {
        let Some(slot) = self.slots.remove(&member) else { return };
        changed.extend(self.parent(self.heap.len() - 1).into_iter().chain([member]));
        self.heap.swap_remove(slot);
        if let Some(&leaf) = self.heap.get(slot) {
            self.slots.insert(leaf, slot);
            changed.extend(self.children(slot).chain(self.parent(slot)).chain([leaf]));
        }
    }

    fn parent(&self, slot: usize) -> Option<MemberId> {
        slot.checked_sub(1).map(|before| self.heap[before / FAN_OUT])
    }

    fn children(&self, slot: usize) -> impl Iterator<Item = MemberId> {
        self.heap.get(slot * FAN_OUT + 1..).unwrap_or_default().iter().take(FAN_OUT).copied()
    }
}
