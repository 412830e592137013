//! Which of a worker's partitions are in each [`Audience`], as of the end of the tape.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use stencil_model::PartitionId;
use stencil_placement::Routes;

use crate::engine::tape::Audience;

#[derive(Default)]
pub struct Audiences {
    partitions: FxHashMap<Audience, BTreeSet<PartitionId>>,
    /// The audiences that each partition is in.
    joined: FxHashMap<PartitionId, Vec<Audience>>,
}

impl Audiences {
    pub fn partitions(&self, audience: Audience) -> &BTreeSet<PartitionId> {
        static NONE: BTreeSet<PartitionId> = BTreeSet::new();
        self.partitions.get(&audience).unwrap_or(&NONE)
    }

    /// Notes a partition that has arrived or has new routes.
    pub fn set(&mut self, id: PartitionId, routes: &Routes) {
        self.remove(id);
        let near = routes.members.chunk_by(|a, b| a.0 == b.0).map(|some| Audience::Near(some[0].0));
        let audiences: Vec<_> = near.chain([Audience::Patched, Audience::Everybody]).collect();
        for &audience in &audiences {
            self.partitions.entry(audience).or_default().insert(id);
        }
        self.joined.insert(id, audiences);
    }

    /// Begins the audience of a patch with those of the `amended` that are here. Arrivals follow.
    pub fn begin_patch(&mut self, amended: impl Iterator<Item = PartitionId>) {
        let amended = amended.filter(|id| self.joined.contains_key(id)).collect();
        self.partitions.insert(Audience::Patched, amended);
    }

    pub fn remove(&mut self, id: PartitionId) {
        for audience in self.joined.remove(&id).unwrap_or_default() {
            self.partitions.entry(audience).or_default().remove(&id);
        }
    }
}
