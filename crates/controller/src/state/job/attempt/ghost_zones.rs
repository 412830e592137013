//! Tells the ranks how deep their ghost zones are, and who owns the tiles in them.
//!
//! A rank is told only of the tiles within *reach* of its own, and after a patch only of those that
//! have changed hands or come within reach (`journal/leader-at-scale.md`).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use stencil_model::{KernelId, PartitionId};
use stencil_protocol::status::EventKind;
use stencil_protocol::worker::{GhostZones, Order};
use stencil_protocol::{Epoch, RankId};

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
    /// They must be told everything again before the next block.
    Stale,
    /// They have the owners of this epoch, and must drop what their copies hold before the next block.
    Expired(Epoch),
}

impl Announced {
    /// Has the ranks drop what their copies hold, before the next block.
    pub fn expire(&mut self) {
        if let Self::Owners(epoch) = *self {
            *self = Self::Expired(epoch);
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
        if self.run.ghost_zones != Announced::Nothing {
            self.run.ghost_zones = Announced::Stale;
        }
    }

    /// Call this before ordering a block. It orders nothing in a job that has no ghost zones.
    pub(super) fn announce_ghost_zones(&mut self, batch: &mut Batch) {
        self.follow_with_ghost_zones(batch);
        let epoch = self.placement.epoch();
        let is_wanted = self.ghost_launches_max() > 1 && self.placement.ranks().len() > 1;
        let is_wanted = is_wanted && self.run.structure.schema().auto_tiles().is_some();
        let due = if is_wanted { Announced::Owners(epoch) } else { Announced::Nothing };
        let told = std::mem::replace(&mut self.run.ghost_zones, due);
        let has_owners = is_wanted && (told == due || told == Announced::Expired(epoch));
        if told != due && told != Announced::Nothing {
            let zones = GhostZones { tiles: (!has_owners).then(Vec::new), ..GhostZones::default() };
            batch.push_common(epoch, Order::GhostZones(Box::new(zones)));
        }
        if is_wanted && !has_owners {
            let near = |rank| self.within_reach(self.placement.partitions(rank).iter().copied());
            let orders = self.placement.ranks().map(|rank| (rank, self.owners_of(near(rank))));
            batch.push_private(epoch, orders);
        }
    }

    /// Tells the ranks near the batch's new patches what has changed. Call it before the batch is
    /// closed. The other ranks drop what their copies hold when they see the new epoch.
    pub(super) fn follow_with_ghost_zones(&mut self, batch: &mut Batch) {
        let (Announced::Owners(told) | Announced::Expired(told)) = self.run.ghost_zones else {
            return;
        };
        let (epoch, mut news) = (self.placement.epoch(), BTreeMap::<_, Vec<_>>::new());
        let private = batch.private.iter().filter(|_| told < epoch);
        for (&rank, entry) in private.flat_map(|(rank, all)| all.iter().map(move |it| (rank, it))) {
            let (Order::Patch(patch), true) = (&entry.order, entry.epoch > told) else { continue };
            if entry.epoch == told.next() {
                self.run.ghost_zones = Announced::Owners(epoch);
            }
            let arrivals = patch.share.arrivals.iter().map(|arrival| arrival.partition);
            let changed = arrivals.chain(patch.share.departures.iter().map(|it| it.0));
            let runs = merged(changed.clone().map(|tile| tile.0..tile.0 + 1));
            let near = self.within_reach(changed);
            for other in distinct(self.owners_in(&near)) {
                news.entry(other).or_default().extend_from_slice(&runs);
            }
            // A rank that joins with no tiles must still learn the depths.
            news.entry(rank).or_default().extend(near);
        }
        let news = news.into_iter().filter(|it| self.placement.contains(it.0));
        batch.push_private(epoch, news.map(|(rank, runs)| (rank, self.owners_of(merged(runs)))));
    }

    fn ghost_launches_max(&self) -> u32 {
        self.spec.ghost_zones.or(self.ghost_zones.values().copied().max()).unwrap_or(1)
    }

    /// Each launch of a stretch makes a plan depend on one more ring of tiles, and so do the halos
    /// from before the stretch.
    fn within_reach(&self, tiles: impl Iterator<Item = PartitionId>) -> Vec<Range<u32>> {
        let counts = self.run.structure.schema().auto_tiles().expect("ghost zones need them");
        around(counts, tiles.map(|tile| tile.0), self.ghost_launches_max().saturating_add(1))
    }

    fn owners_in(&self, runs: &[Range<u32>]) -> impl Iterator<Item = Option<RankId>> {
        runs.iter().cloned().flatten().map(|tile| self.placement.owner(PartitionId(tile)))
    }

    fn owners_of(&self, runs: Vec<Range<u32>>) -> Order {
        let address = |id| Some((id, self.allocation.get(id)?.info.address));
        let owners = Vec::from_iter(self.owners_in(&runs));
        Order::GhostZones(Box::new(GhostZones {
            fixed: self.spec.ghost_zones,
            by_kernel: self.ghost_zones.clone(),
            addresses: distinct(owners.iter().copied()).into_iter().filter_map(address).collect(),
            owners,
            tiles: Some(runs),
        }))
    }
}

/// Each of these owners once. Neighbouring tiles mostly share one, so most need not be sorted.
fn distinct(owners: impl Iterator<Item = Option<RankId>>) -> BTreeSet<RankId> {
    let mut owners = Vec::from_iter(owners.flatten());
    owners.dedup();
    owners.into_iter().collect()
}

/// Runs of ids that include every tile within so many `links` of `tiles`, on any grid with these
/// `counts`, whether or not it has corners, periodic axes or a fold.
fn around(counts: &[u32], tiles: impl Iterator<Item = u32>, links: u32) -> Vec<Range<u32>> {
    let across_fold = |tile: u32| match *counts {
        [rows, columns] if rows - tile / columns <= links => {
            tile - tile % columns + (columns - 1 - tile % columns)
        }
        _ => tile,
    };
    let mut runs = merged(tiles.flat_map(|it| [it, across_fold(it)]).map(|it| it..it + 1));
    let (total, mut stride) = (counts.iter().product::<u32>(), 1);
    for &count in counts.iter().rev() {
        // An id that runs off the end of an axis lands one further along the axis before it.
        let most = i64::from(links.min(count / 2) + u32::from(stride > 1));
        let shifts = (-most..=most).map(|it| (it * stride).rem_euclid(total.into()) as u32);
        let shifted = shifts.flat_map(|by| runs.iter().map(move |it| it.start + by..it.end + by));
        let laps = |run: Range<u32>| {
            [0, total]
                .map(|lap| run.start.saturating_sub(lap)..run.end.saturating_sub(lap).min(total))
        };
        (runs, stride) = (merged(shifted.flat_map(laps)), stride * i64::from(count));
    }
    runs
}

/// The same numbers, in the fewest runs and in ascending order.
fn merged(runs: impl IntoIterator<Item = Range<u32>>) -> Vec<Range<u32>> {
    let mut runs = Vec::from_iter(runs.into_iter().filter(|run| !run.is_empty()));
    runs.sort_by_key(|run| run.start);
    runs.dedup_by(|next, run| {
        let touches = next.start <= run.end;
        run.end = if touches { run.end.max(next.end) } else { run.end };
        touches
    });
    runs
}

#[cfg(test)]
mod tests {
    use stencil_model::{Fold, Grid};

    use super::*;

    #[test]
    fn the_tiles_around_one_include_all_that_links_lead_to() {
        let shapes: [&[u32]; 8] =
            [&[1], &[13], &[1, 9], &[9, 1], &[2, 2], &[12, 15], &[3, 1, 8], &[7, 8, 6]];
        for (counts, links) in shapes.into_iter().flat_map(|it| [1, 2, 3, 40].map(|n| (it, n))) {
            let periodic = vec![true; counts.len()];
            let torus = Grid { periodic, corners: true, ..Grid::new(counts) };
            let folded =
                Grid { periodic: vec![false, true], fold: Some(Fold::Faces), ..torus.clone() };
            for grid in [Some(torus), (counts.len() == 2).then_some(folded)].iter().flatten() {
                for tile in 0..grid.count() as u32 {
                    let mut reached = BTreeSet::from([tile]);
                    for _ in 0..links.min(8) {
                        for from in reached.clone() {
                            grid.visit_neighbours(PartitionId(from), |_, to| {
                                _ = reached.insert(to.0)
                            });
                        }
                    }
                    let found = around(counts, [tile].into_iter(), links);
                    let found = BTreeSet::from_iter(found.into_iter().flatten());
                    assert!(found.is_superset(&reached), "{links} from {tile} on {grid:?}");
                    assert!(found.last() < Some(&(grid.count() as u32)));
                }
            }
        }
    }

    #[test]
    fn they_do_not_grow_with_the_grid() {
        let count = |side| around(&[side, side], [5].into_iter(), 3).into_iter().flatten().count();
        assert_eq!([count(100), count(1000)], [7 * 9; 2]);
    }
}
