//! Works out what each of a rank's tiles and copies does in a stretch.
//!
//! The stretch is walked backwards from the halos that the rank's own tiles read. That gives, for
//! each copy and launch, the one rectangle that later steps need. So a kernel is never shown a
//! stale cell. A rank makes the same walk for the ranks near it, to learn what they need of it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use stencil_model::{
    Channel, FieldId, Grid, Launch, Link, PartitionId, Reach, Rectangle, Schema, Side, Topology,
};
use stencil_protocol::RankId;
use stencil_template::Step;

use super::slots::copy_slot;
use super::stretch::Stretch;

/// The plans of a rank's tiles and copies, by slot.
pub type Plan = BTreeMap<PartitionId, Arc<TilePlan>>;

/// The owners of the tiles on which a rank's plans depend. Others may be missing or out of date.
pub type Owners = BTreeMap<PartitionId, Option<RankId>>;

/// One of the exchanges of a stretch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Leg {
    /// Owners send cells of this field to their copies.
    Refresh(FieldId),
    /// Copies get halos that their owners held before the stretch.
    Earlier(Channel),
    /// The template's exchange that is received at this step.
    Step(u32),
}

/// Which links an exchange uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// Those between owners, as outside any stretch.
    Owners,
    /// The same, but the halos are only compared with those that came from copies.
    Check,
    /// Those on which the stretch's plan has a partition send in this leg.
    Sends(Leg),
    /// Those on which it has it receive.
    Receives(Leg),
}

/// What one tile or copy does in a stretch.
#[derive(Default)]
pub struct TilePlan {
    pub sends: BTreeMap<Leg, Links>,
    pub receives: BTreeMap<Leg, Links>,
    /// The cells that a copy computes at each step of the template.
    pub launches: BTreeMap<u32, Rectangle>,
}

/// The links of one tile or copy in one leg. The lists are parallel.
#[derive(Default)]
pub struct Links {
    pub links: Vec<Link>,
    /// The rank and the slot at the other end.
    pub ranks: Vec<RankId>,
    pub slots: Vec<PartitionId>,
    /// What a refresh carries. It is empty in other legs.
    pub cells: Vec<Rectangle>,
}

impl Links {
    fn push(&mut self, (side, neighbour): (Side, PartitionId), rank: RankId, slot: PartitionId) {
        self.links.push(Link { side, neighbour, sends: true, receives: true });
        self.ranks.push(rank);
        self.slots.push(slot);
    }
}

#[derive(Clone, Copy)]
pub struct Planner<'a> {
    pub schema: &'a Schema,
    pub owners: &'a Owners,
    pub steps: &'a [Step],
    pub stretch: &'a Stretch,
}

impl Planner<'_> {
    /// Costs O(exchanges * tiles of the ranks nearby).
    pub fn plan(self, here: RankId) -> Plan {
        let Walk { needed, mut tiles, .. } = Walk::through(self, here, true);
        for ((field, tile), cells) in needed {
            let copy = tiles.entry(copy_slot(tile)).or_default();
            let links = copy.receives.entry(Leg::Refresh(field)).or_default();
            links.push((Side(0), tile), self.owner(tile).expect("land is not copied"), tile);
            links.cells.push(cells);
        }
        for rank in self.ranks_near(here) {
            for ((field, tile), cells) in Walk::through(self, rank, false).needed {
                if self.owner(tile) == Some(here) {
                    let owner = tiles.entry(tile).or_default();
                    let links = owner.sends.entry(Leg::Refresh(field)).or_default();
                    links.push((Side(0), tile), rank, copy_slot(tile));
                    links.cells.push(cells);
                }
            }
        }
        self.tiles_of(here).for_each(|tile| _ = tiles.entry(tile).or_default());
        tiles.into_iter().map(|(slot, plan)| (slot, Arc::new(plan))).collect()
    }

    fn owner(self, tile: PartitionId) -> Option<RankId> {
        self.owners.get(&tile).copied().flatten()
    }

    fn tiles_of(self, rank: RankId) -> impl Iterator<Item = PartitionId> {
        self.owners.iter().filter(move |it| *it.1 == Some(rank)).map(|it| *it.0)
    }

    fn grid(&self, channel: Channel) -> &Grid {
        let Topology::Grid(grid) = self.schema.topology(channel.topology) else {
            unreachable!("a stretch has halos only on grids");
        };
        grid
    }

    fn channel_at(self, receive: usize) -> Channel {
        let Step::Receive(halos) = self.steps[receive] else { unreachable!("it is an exchange") };
        halos.channel
    }

    fn links(self, grid: &Grid, tile: PartitionId) -> Vec<Link> {
        grid.links(tile, |neighbour| self.owner(neighbour).is_some())
    }

    /// The other ranks that may copy tiles of `here`. Each exchange reaches one tile further, and
    /// the earlier halos one more.
    fn ranks_near(self, here: RankId) -> BTreeSet<RankId> {
        let Stretch { exchanges, earlier_halos, .. } = self.stretch;
        let channels = exchanges.iter().map(|it| self.channel_at(it[1]));
        let channels = channels.chain(earlier_halos.iter().copied());
        let grids = BTreeMap::from_iter(channels.map(|it| (it.topology, self.grid(it))));
        let mut reached = BTreeSet::from_iter(self.tiles_of(here));
        let mut front = Vec::from_iter(reached.iter().copied());
        for _ in 0..=exchanges.len() {
            let links = |tile| grids.values().flat_map(move |grid| self.links(grid, tile));
            let next = front.into_iter().flat_map(links).map(|link| link.neighbour);
            front = next.filter(|&tile| reached.insert(tile)).collect();
        }
        reached.into_iter().filter_map(|tile| self.owner(tile)).filter(|&it| it != here).collect()
    }
}

/// One rank's walk from the end of a stretch to its start.
struct Walk<'a> {
    planner: Planner<'a>,
    rank: RankId,
    /// Whether to fill in `tiles`.
    is_recording: bool,
    /// The cells of each field that must be valid in each copy at this step.
    needed: BTreeMap<(FieldId, PartitionId), Rectangle>,
    /// The cells of each copy whose later tasks read the halos that are current at this step.
    readers: BTreeMap<Channel, BTreeMap<PartitionId, Rectangle>>,
    tiles: BTreeMap<PartitionId, TilePlan>,
}

impl<'a> Walk<'a> {
    fn through(planner: Planner<'a>, rank: RankId, is_recording: bool) -> Self {
        let (needed, readers, tiles) = Default::default();
        let mut walk = Self { planner, rank, is_recording, needed, readers, tiles };
        let (stretch, own) = (planner.stretch, Vec::from_iter(planner.tiles_of(rank)));
        for index in stretch.steps.clone().rev() {
            if let Step::Launch(launch) = &planner.steps[index] {
                walk.launch(index as u32, launch);
            } else if stretch.exchanges.iter().any(|it| it[1] == index) {
                walk.exchange(Leg::Step(index as u32), planner.channel_at(index), &own);
            }
        }
        stretch.earlier_halos.iter().for_each(|&it| walk.exchange(Leg::Earlier(it), it, &[]));
        walk
    }

    fn slot(&self, tile: PartitionId) -> PartitionId {
        if self.planner.owner(tile) == Some(self.rank) { tile } else { copy_slot(tile) }
    }

    fn need(&mut self, field: FieldId, tile: PartitionId, cells: &Rectangle) {
        if self.slot(tile) != tile {
            include(&mut self.needed, (field, tile), cells);
        }
    }

    fn launch(&mut self, index: u32, launch: &Launch) {
        let mut computed = BTreeMap::new();
        let written = self.needed.extract_if(.., |(field, _), _| launch.writes.contains(field));
        written.for_each(|((_, tile), cells)| include(&mut computed, tile, &cells));
        for (tile, cells) in computed {
            launch.inputs().for_each(|field| self.need(field, tile, &cells));
            for &channel in &launch.halos {
                include(self.readers.entry(channel).or_default(), tile, &cells);
            }
            if self.is_recording {
                self.tiles.entry(copy_slot(tile)).or_default().launches.insert(index, cells);
            }
        }
    }

    /// Accounts for an exchange that serves the later tasks of copies, and all of the `own` tiles.
    fn exchange(&mut self, leg: Leg, channel: Channel, own: &[PartitionId]) {
        let planner = self.planner;
        let grid = planner.grid(channel);
        let (field, _) = planner.schema.tiled(channel.field).expect("a stretch has tiled fields");
        let copies = self.readers.remove(&channel).unwrap_or_default();
        let own = own.iter().filter(|&&tile| grid.contains(tile));
        for (reader, cells) in own.map(|&tile| (tile, field.cells_of(grid, tile))).chain(copies) {
            let (reach, to) = (Reach { field, grid, reader, cells: &cells }, self.slot(reader));
            self.need(channel.field, reader, &reach.in_own_tile());
            for link in planner.links(grid, reader) {
                let from = self.slot(link.neighbour);
                let matters = self.is_recording || from != link.neighbour;
                let seen = matters.then(|| reach.over(&link)).flatten();
                seen.iter().for_each(|cells| self.need(channel.field, link.neighbour, cells));
                // An own tile holds a halo for every link, even an empty one.
                if self.is_recording && (seen.is_some() || to == reader) {
                    let receives = &mut self.tiles.entry(to).or_default().receives;
                    receives.entry(leg).or_default().push(link.key(), self.rank, from);
                    let back = (grid.opposite(reader, link.side), reader);
                    let sends = &mut self.tiles.entry(from).or_default().sends;
                    sends.entry(leg).or_default().push(back, self.rank, to);
                }
            }
        }
    }
}

fn include<K: Ord>(all: &mut BTreeMap<K, Rectangle>, key: K, cells: &Rectangle) {
    all.entry(key).and_modify(|it| it.include(cells)).or_insert_with(|| cells.clone());
}

#[cfg(test)]
mod tests {
    use stencil_model::{Body, Dtype, Field, Fold, Layout, Op, Tiled, TopologyId};
    use stencil_protocol::worker::GhostZones;
    use stencil_template::Template;
    use xxhash_rust::xxh3::xxh3_64_with_seed;

    use super::super::stretch::find;
    use super::*;

    #[test]
    fn owners_send_exactly_what_copies_await_however_ragged_the_regions() {
        let (periodic, fold) = (vec![false, true], Some(Fold::Faces));
        let grid = Grid { periodic, fold, width: 4, corners: true, ..Grid::new(&[28, 15]) };
        let tiled = Tiled::new(Dtype::F64, (TopologyId(0), &grid), &[700, 1440]);
        let fields = vec![Field::new("field", Layout::Tiled(tiled))];
        let schema =
            &Schema { fields, topologies: vec![Topology::Grid(grid)], ..Schema::default() };
        let halos = vec![Channel { field: FieldId(0), topology: TopologyId(0) }];
        let launch = Op::Launch(Launch { halos, writes: vec![FieldId(0)], ..Launch::default() });
        let steps = &Template::compile(&Body { ops: vec![launch; 8], registers: 0 }).steps;
        let stretch = &find(steps, &GhostZones { fixed: Some(8), ..Default::default() }, schema)[0];
        for seed in 0..24 {
            // Each rank has the tiles that are nearest to its own random tile.
            let distance = |tile: u64, rank: &RankId| {
                let centre = xxh3_64_with_seed(&rank.0.to_le_bytes(), seed) % 420;
                (tile / 15).abs_diff(centre / 15) + 2 * (tile % 15).abs_diff(centre % 15)
            };
            let ranks = || (0..16).map(RankId);
            let owner = |tile| ranks().min_by_key(|rank| distance(tile, rank));
            let owners = &Owners::from_iter((0..420).map(|it| (PartitionId(it), owner(it.into()))));
            let (mut sent, mut awaited) = (BTreeMap::new(), BTreeMap::new());
            for here in ranks() {
                for (slot, plan) in (Planner { schema, owners, steps, stretch }).plan(here) {
                    let each = |legs: &BTreeMap<Leg, Links>| {
                        let links = legs.get(&Leg::Refresh(FieldId(0))).into_iter();
                        Vec::from_iter(
                            links.flat_map(|it| it.ranks.iter().copied().zip(it.cells.clone())),
                        )
                    };
                    sent.extend(
                        each(&plan.sends).into_iter().map(|it| ((it.0, copy_slot(slot)), it.1)),
                    );
                    awaited.extend(each(&plan.receives).into_iter().map(|it| ((here, slot), it.1)));
                }
            }
            assert!(sent == awaited, "seed {seed}: {} sent, {} awaited", sent.len(), awaited.len());
        }
    }

    /// The controllers rely on this when they choose which owners to tell a rank.
    #[test]
    fn a_plan_depends_only_on_tiles_within_one_link_more_than_its_launches() {
        let grid =
            Grid { periodic: vec![true; 2], width: 2, corners: true, ..Grid::new(&[20, 20]) };
        let tiled = Tiled::new(Dtype::F64, (TopologyId(0), &grid), &[40, 60]);
        let fields = ["u", "v"].map(|name| Field::new(name, Layout::Tiled(tiled.clone()))).into();
        let topologies = vec![Topology::Grid(grid.clone())];
        let schema = &Schema { fields, topologies, ..Schema::default() };
        let halos = [0, 1].map(|it| Channel { field: FieldId(it), topology: TopologyId(0) });
        let launch = |it: u32| {
            Op::Launch(Launch {
                halos: halos.into(),
                writes: vec![FieldId(it % 2)],
                ..Launch::default()
            })
        };
        let steps =
            &Template::compile(&Body { ops: (0..9).map(launch).collect(), registers: 0 }).steps;
        let stretches = find(steps, &GhostZones { fixed: Some(3), ..Default::default() }, schema);
        assert!(stretches.len() > 1);
        for (stretch, seed) in stretches.iter().flat_map(|it| (0..8).map(move |seed| (it, seed))) {
            let random = |of: u32, seed| xxh3_64_with_seed(&of.to_le_bytes(), seed) as u32;
            let patch = |tile: u32| tile / 60 * 7 + tile % 20 / 3;
            let owner =
                |tile, seed| Some(random(patch(tile), seed) % 24).filter(|&it| it > 0).map(RankId);
            let all = Owners::from_iter((0..400).map(|it| (PartitionId(it), owner(it, seed))));
            let here = RankId(1);
            let mut near =
                BTreeSet::from_iter(all.keys().copied().filter(|it| all[it] == Some(here)));
            for _ in 0..4 {
                for tile in near.clone() {
                    grid.visit_neighbours(tile, |_, other| _ = near.insert(other));
                }
            }
            let stale = |tile: PartitionId| owner(tile.0, seed + 100).filter(|&it| it != here);
            let known = all
                .iter()
                .map(|(&it, &own)| (it, if near.contains(&it) { own } else { stale(it) }));
            let summary = |owners| {
                let plan = Planner { schema, owners, steps, stretch }.plan(here);
                let legs = |legs: &BTreeMap<Leg, Links>| {
                    let each = legs.iter().map(|(leg, it)| {
                        (*leg, it.ranks.clone(), it.slots.clone(), it.cells.clone())
                    });
                    Vec::from_iter(each)
                };
                let tiles = plan.iter().map(|(&slot, it)| {
                    (slot, legs(&it.sends), legs(&it.receives), it.launches.clone())
                });
                Vec::from_iter(tiles)
            };
            let known = known.collect();
            assert!(summary(&all) == summary(&known), "seed {seed}");
        }
    }
}
