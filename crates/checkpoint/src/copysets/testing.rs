//! A view of the copysets that only tests need.

use stencil_protocol::MachineName;

use super::{Copysets, Holder};

impl Copysets {
    /// The sets that may hold `owner`'s data. The first begins with `owner` itself, if it is on the ring.
    pub fn of(&self, owner: &MachineName) -> Vec<Vec<&Holder>> {
        let holders = |set: Vec<u32>| set.into_iter().map(|it| &self.ring[it as usize]).collect();
        self.sets_at(self.position(owner)).into_iter().map(holders).collect()
    }
}
