//! Tells the ranks how deep their ghost zones are, and who owns the tiles in them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use stencil_model::{KernelId, PartitionId};
use stencil_protocol::Epoch;
use stencil_protocol::status::EventKind;
use stencil_protocol::worker::{GhostZones, Order};

use super::Batch;
use crate::state::{Applying, Job};

/// What the ranks of an attempt have been told of ghost zones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Announced {
    /// They keep none.
    #[default]
    Nothing,
    /// They have the owners of this epoch.
    Owners(Epoch),
    /// They must be told again before the next block.
    Stale,
}

impl Announced {
    /// Has the ranks drop what their copies hold, before the next block.
    pub fn expire(&mut self) {
        if *self != Self::Nothing {
            *self = Self::Stale;
        }
    }
}

impl Job {
    pub fn set_ghost_zones(&mut self, launches: BTreeMap<KernelId, u32>, cx: &Applying) {
        if launches == self.ghost_zones {
            return;
        }
        let kernels = &self.run.structure.schema().kernels;
        let named =
            |(id, &count): (&KernelId, _)| Some((kernels.get(id.index())?.name.clone(), count));
        let event = EventKind::GhostZones { launches: launches.iter().filter_map(named).collect() };
        self.events.push(cx.time_ms, self.run.sequenced.iteration, event);
        self.ghost_zones = launches;
        self.run.ghost_zones.expire();
    }

    /// Call this before ordering a block. It orders nothing in a job that has no ghost zones.
    pub(super) fn announce_ghost_zones(&mut self, batch: &mut Batch) {
        let (fixed, epoch) = (self.spec.ghost_zones, self.placement.epoch());
        let is_wanted = fixed.map_or(!self.ghost_zones.is_empty(), |launches| launches > 1);
        let tiles = self.run.structure.schema().auto_tiles();
        let tiles = tiles.filter(|_| is_wanted && self.placement.ranks().len() > 1);
        let due = tiles.map_or(Announced::Nothing, |_| Announced::Owners(epoch));
        if std::mem::replace(&mut self.run.ghost_zones, due) == due {
            return;
        }
        let address = |id| Some((id, self.allocation.get(id)?.info.address));
        let owner = |tile| self.placement.owner(PartitionId(tile));
        let zones = tiles.map(|tiles| GhostZones {
            fixed,
            by_kernel: self.ghost_zones.clone(),
            owners: (0..tiles.iter().product()).map(owner).collect(),
            addresses: self.placement.ranks().filter_map(address).collect(),
        });
        batch.push_common(epoch, Order::GhostZones(Box::new(zones.unwrap_or_default())));
    }
}
