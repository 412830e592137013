//! Keeps shares in step with a job's structure.

use std::collections::BTreeSet;

use stencil_model::{Change, Declaration, Edit, PartitionId, Structure};

use crate::graph::linked;
use crate::{Patches, Placement, lay_out};

impl Placement {
    /// Applies a checked `change` to `structure`, and places any new partitions. The job must have
    /// started, so that it has ranks.
    ///
    /// Costs O(changed × degree × log job). A new topology changes every partition.
    pub fn follow(&mut self, structure: &mut Structure, change: &Change) -> Patches {
        let mut patches = Patches::new();
        let mut relinked = match change {
            Change::Declare(Declaration::Topology(_)) => structure.partitions().clone(),
            Change::Declare(_) | Change::CostHints(_) => BTreeSet::new(),
            Change::Set(set) => set
                .iter()
                .flat_map(|&member| {
                    linked(structure, member, structure.topologies()).chain([member])
                })
                .collect(),
            Change::Edit(edit) => loosened(structure, edit),
        };
        structure.apply(change);
        if let Change::Edit(edit) = change {
            for &partition in &edit.remove {
                let owner = self.unassign(partition).expect("the edit was checked");
                patches.entry(owner).or_default().departures.push((partition, None));
            }
            let added: BTreeSet<_> = edit.add.iter().copied().collect();
            if !self.owners.is_empty() {
                relinked.extend(
                    added.iter().flat_map(|&new| linked(structure, new, structure.topologies())),
                );
            }
            relinked.retain(|partition| !added.contains(partition));
            self.place(structure, &added);
            for partition in added {
                let arrival = self.arrival(structure, partition, None);
                patches.entry(self.owners[partition]).or_default().arrivals.push(arrival);
            }
        }
        for partition in relinked {
            if let Some(owner) = self.owner(partition) {
                let routes = self.routes(structure, partition);
                patches.entry(owner).or_default().relinks.push((partition, routes));
            }
        }
        self.seal(patches)
    }

    /// Finds owners for `orphans`, which are all the partitions of `structure` that have none.
    pub(crate) fn place(&mut self, structure: &Structure, orphans: &BTreeSet<PartitionId>) {
        if orphans.is_empty() {
            return;
        }
        let is_first = self.owners.is_empty();
        let plan = if is_first {
            let ranks = self.ranks().map(|rank| (rank, self.capacity(rank))).collect();
            lay_out(structure, &ranks, self.is_scattered)
        } else {
            self.planner(structure, &|_| 0).house(orphans)
        };
        self.assign_all(&plan.moves);
        if plan.measured {
            Vec::from_iter(self.ranks()).into_iter().for_each(|rank| self.count_as_fair(rank));
        }
        if is_first {
            self.fit_memories(structure);
        }
    }

    /// Corrects shares that no rank has been told of yet, if they were chosen without regard to memory.
    pub(crate) fn fit_memories(&mut self, structure: &Structure) {
        let plan = self.planner(structure, &|_| 0).relieve();
        self.assign_all(&plan.moves);
    }
}

/// The partitions that lose a neighbour to `edit`, or lose or gain an edge.
fn loosened(structure: &Structure, edit: &Edit) -> BTreeSet<PartitionId> {
    let edges = edit.remove_edges.iter().chain(&edit.add_edges);
    let bereft =
        edit.remove.iter().flat_map(|&gone| linked(structure, gone, structure.topologies()));
    edges.flat_map(|edge| [edge.from, edge.to]).chain(bereft).collect()
}
