//! Starts an attempt: a job's first, or one after a rollback.

use std::collections::BTreeSet;

use stencil_model::Structure;

use crate::{Move, Patches, Placement, PlacementError, RankId, Ranks};

impl Placement {
    /// Goes back to `structure`, without the `lost` ranks and with the `fresh` ones, and returns
    /// every rank's whole share. A job starts by restarting the default placement.
    ///
    /// Fresh ranks take over the partitions of lost ones whole, in order. Those of the other
    /// lost ranks are spread evenly, and the other fresh ranks get a fair share. Everything
    /// else stays where it is, near its own checkpoint, if its rank has the memory. Costs O(job), as
    /// the rollback does.
    pub fn restart(
        &mut self,
        structure: &Structure,
        lost: &BTreeSet<RankId>,
        fresh: &Ranks,
    ) -> Result<Patches, PlacementError> {
        self.check_ranks(lost, fresh)?;
        let undone = self
            .ranks
            .values()
            .flat_map(|rank| &rank.partitions)
            .copied()
            .filter(|p| !structure.partitions().contains(p));
        for partition in undone.collect::<Vec<_>>() {
            self.unassign(partition);
        }
        let (mut newcomers, mut branches) = (fresh.clone(), BTreeSet::new());
        for &rank in lost {
            let (partitions, fill) = (self.partitions(rank).clone(), self.ranks[&rank].fill);
            for &partition in &partitions {
                self.unassign(partition);
            }
            self.dismiss(rank, &mut branches);
            let Some((replacement, capacity)) = newcomers.pop_first() else { continue };
            self.admit(replacement, capacity, &mut branches);
            self.assign_all(&Vec::from_iter(
                partitions.into_iter().map(|partition| Move { partition, to: replacement }),
            ));
            self.update(replacement, |replacement| replacement.fill = fill);
        }
        let growth = match self.owners.len() == structure.partitions().len() {
            true => self.planner(structure, &|_| 0).grow(&newcomers).unwrap_or_default().moves,
            false => Vec::new(),
        };
        newcomers.into_iter().for_each(|(id, capacity)| self.admit(id, capacity, &mut branches));
        self.assign_all(&growth);
        let orphans = structure.partitions().iter().filter(|p| self.owner(**p).is_none());
        self.place(structure, &orphans.copied().collect());
        self.fit_memories(structure);
        self.demote_emptied(&mut branches);
        Ok(self.seal(self.shares(structure)))
    }
}
