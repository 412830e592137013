//! Chooses for how many launches of each kernel a ghost zone lasts (`journal/ghost-zones.md`).

use std::collections::BTreeMap;

use stencil_model::{FieldId, KernelId};
use stencil_placement::SCATTER_ROUND_TRIP_US_MAX;

use crate::state::Job;

const CHOICES: [u32; 6] = [1, 2, 4, 8, 16, 32];
/// A cell costs this many times as much in a copy, which runs on small parts that are copied out.
const COPIED_CELL_COST: f64 = 2.0;
/// However thin a zone is, its tasks and halos add this share to a launch.
const ZONE_COST_MIN: f64 = 0.5;

/// The kernels whose launches should share an exchange, and how many, if that should change.
/// `launch_us` says how long a launch of each kernel keeps a worker's cores busy.
pub(crate) fn review(job: &Job, launch_us: &[(KernelId, u32)]) -> Option<BTreeMap<KernelId, u32>> {
    let mut chosen = BTreeMap::new();
    if let Some(region) = Region::of(job) {
        for &(kernel, us) in launch_us {
            let present = job.ghost_zones.get(&kernel).map_or(1, |&launches| launches);
            chosen.insert(kernel, region.choose(us.into(), present));
        }
    }
    chosen.retain(|_, launches| *launches > 1);
    (chosen != job.ghost_zones).then_some(chosen)
}

/// A typical worker's cells, taken to be a cube.
struct Region {
    axes: i32,
    /// The depth of a halo, over the side of the cube.
    halo_share: f64,
    /// An exchange waits for the slowest of many messages, which takes about a least round trip.
    wait_us: f64,
}

impl Region {
    fn of(job: &Job) -> Option<Self> {
        if job.round_trip_us <= SCATTER_ROUND_TRIP_US_MAX
            || job.placement.is_scattered()
            || job.spec.ghost_zones.is_some()
            || job.spec.debug_folder.is_some()
        {
            return None;
        }
        let (structure, ranks) = (&job.run.structure, job.placement.ranks().len());
        let mut fields = (0..structure.schema().fields.len() as u32).map(FieldId);
        let (field, grid) = fields.find_map(|field| structure.schema().tiled(field))?;
        let share = structure.partitions().len() as f64 / grid.count() as f64 / ranks as f64;
        let cells = share * field.cells().map(|cells| cells as f64).product::<f64>();
        let axes = grid.tiles.len() as i32;
        let halo_share = f64::from(grid.width) / cells.powf(1.0 / f64::from(axes));
        Some(Self { axes, halo_share, wait_us: job.round_trip_us.into() })
    }

    /// Keeps the `present` choice unless another is clearly better, since each change costs a plan.
    fn choose(&self, launch_us: f64, present: u32) -> u32 {
        let cost = |launches| self.launch_cost_us(launch_us, launches);
        // The zone is at most half as deep as the region is wide, which bounds its memory.
        let allowed = CHOICES.into_iter().filter(|&it| f64::from(it) * self.halo_share <= 0.5);
        let best = allowed.min_by(|&a, &b| cost(a).total_cmp(&cost(b))).unwrap_or(1);
        if cost(best) < 0.8 * cost(present) { best } else { present }
    }

    /// The mean time of a launch, if so many share an exchange.
    fn launch_cost_us(&self, launch_us: f64, launches: u32) -> f64 {
        if launches == 1 {
            // The tiles inside the region are computed while the halos travel.
            return launch_us.max(self.wait_us);
        }
        let rim = |left: u32| (1.0 + 2.0 * f64::from(left) * self.halo_share).powi(self.axes) - 1.0;
        let extra: f64 = (1..launches).map(|it| ZONE_COST_MIN + COPIED_CELL_COST * rim(it)).sum();
        launch_us + (self.wait_us + launch_us * extra) / f64::from(launches)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cheaper_a_launch_is_beside_a_round_trip_the_deeper_its_zone() {
        let region = Region { axes: 2, halo_share: 4.0 / 220.0, wait_us: 1300.0 };
        let chosen = [5.0, 100.0, 300.0, 1000.0, 5000.0].map(|us| region.choose(us, 1));
        assert_eq!(chosen, [16, 16, 8, 1, 1]);
        assert_eq!([100.0, 5000.0].map(|us| region.choose(us, 8)), [8, 1]);
    }
}
