//! Keeps each launch to the partitions that hold its fields (`journal/coupling.md`).
//!
//! Every grid numbers its tiles from zero, so a partition may hold a tile of several. A grid's
//! *domain* is the partitions that hold one of its own. Nothing writes its fields anywhere else, so
//! a tile of land that is in the job for another grid's sake still reads as zeros.

use std::collections::{BTreeMap, BTreeSet};

use stencil_model::{FieldId, Launch, ModelError, PartitionId, Schema, SetId, TopologyId};
use stencil_protocol::export::foreign_note;

use crate::{Job, Misuse, Result, TopologyRef};

#[derive(PartialEq, Eq)]
struct Domain {
    /// Its partitions' ids are less than this.
    count: u32,
    /// Those ids that belong to other topologies alone.
    foreign: BTreeSet<PartitionId>,
}

impl Domain {
    fn contains(&self, partition: &PartitionId) -> bool {
        partition.0 < self.count && !self.foreign.contains(partition)
    }
}

#[derive(Default)]
pub(super) struct Domains {
    by_topology: BTreeMap<TopologyId, Domain>,
    /// The declared subset that is a domain's part of the job, or of another subset.
    narrowed: BTreeMap<(TopologyId, Option<SetId>), SetId>,
}

impl Domains {
    fn of(&self, schema: &Schema, field: FieldId) -> Option<(TopologyId, &Domain)> {
        let grid = schema.tiled(field).map(|(tiled, _)| tiled.grid);
        let topology = grid.or_else(|| Some(schema.meshed(field)?.0.lists))?;
        Some((topology, self.by_topology.get(&topology)?))
    }

    /// Whether `field` has contents in only some partitions, so that a launch over those covers it.
    pub fn confines(&self, schema: &Schema, field: FieldId) -> bool {
        self.of(schema, field).is_some()
    }

    /// Whether `field` has contents in `partition`, if that is in the job.
    pub fn holds(&self, schema: &Schema, field: FieldId, partition: &PartitionId) -> bool {
        self.of(schema, field).is_none_or(|(_, domain)| domain.contains(partition))
    }
}

impl Job {
    /// From now on, a launch that reads or writes a field of `topology` runs only in the partitions
    /// below `count` that are not `foreign`. No field of it may have been written in those.
    pub fn confine(
        &mut self,
        topology: TopologyRef,
        count: u32,
        foreign: impl IntoIterator<Item = PartitionId>,
    ) -> Result<()> {
        let domain = Domain { count, foreign: foreign.into_iter().collect() };
        let id = topology.id_in(self.owner)?;
        self.note_topology(foreign_note(id, domain.foreign.iter().copied()))?;
        self.domains.by_topology.insert(id, domain);
        self.domains.narrowed.clear();
        Ok(())
    }

    /// The subset over which a checked launch runs: its own, within the domain of its fields.
    pub(super) fn narrow(&mut self, launch: &Launch) -> Result<Option<SetId>> {
        let (schema, domains) = (self.structure.schema(), &self.domains);
        let kernel = || schema.kernel(launch.kernel).name.clone();
        let name = |field| schema.field(field).name.clone();
        if launch.over.is_some() && schema.auto_tiles().is_some() && !launch.whole_tiles {
            let why = format!("`{}` runs over a subset of partitions", kernel());
            return Err(ModelError::NeedsFixedTiles(why).into());
        }
        for channel in launch.halos.iter().filter(|it| !domains.confines(schema, it.field)) {
            if domains.by_topology.get(&channel.topology).is_some_and(|it| !it.foreign.is_empty()) {
                return Err(Misuse::NeighboursOnLand(name(channel.field)).into());
            }
        }
        let fields = launch.writes.iter().chain(&launch.reads);
        let mut confined = fields.filter_map(|&field| Some((field, domains.of(schema, field)?)));
        let Some((first, (topology, domain))) = confined.next() else { return Ok(launch.over) };
        if let Some((second, _)) = confined.find(|(_, it)| it.0 != topology && it.1 != domain) {
            let (kernel, first, second) = (kernel(), name(first), name(second));
            return Err(Misuse::UnlikeDomains { kernel, first, second }.into());
        }
        let last = self.structure.partitions().last();
        if domain.foreign.is_empty() && last.is_none_or(|last| domain.contains(last)) {
            return Ok(launch.over);
        } else if let Some(&known) = domains.narrowed.get(&(topology, launch.over)) {
            return Ok(Some(known));
        }
        let chosen = launch.over.map(|set| &self.structure.sets()[set.index()]);
        let runs = |id: &_| domain.contains(id) && chosen.is_none_or(|set| set.contains(id));
        let set = self.declare_set((0..domain.count).map(PartitionId).filter(runs).collect())?;
        self.domains.narrowed.insert((topology, launch.over), set);
        Ok(Some(set))
    }
}
