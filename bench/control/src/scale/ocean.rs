//! The job: a grid of tiles, what each costs, and the statements that declare and step it.

use std::f64::consts::TAU;

use stencil_fixtures as fixtures;
use stencil_model::*;
use stencil_protocol::client::{JobSpec, PlacementStyle};

use super::Args;

pub const JOB: &str = "scale";
pub const KERNEL: &str = "step";
/// A worker's task time in one step, if all have the same: 20 ms on each of its eight cores.
const EVEN_STEP_US: f64 = 160e3;
const TILE_SIDE: u64 = 16;

pub struct Ocean {
    args: Args,
    rows: u32,
    columns: u32,
    /// The tiles that are not land.
    sea: Vec<u32>,
    costs_us: Vec<f64>,
}

impl Ocean {
    pub fn new(args: Args) -> Self {
        let partitions = args.workers() * args.per_worker;
        let tiles = f64::from(partitions) / if args.uneven { 0.7 } else { 1.0 };
        let rows = (tiles * 0.6).sqrt().round().max(1.0) as u32;
        let columns = (tiles / f64::from(rows)).ceil() as u32;
        let mut ocean = Self { args, rows, columns, sea: Vec::new(), costs_us: Vec::new() };
        let mut sea = Vec::from_iter(0..rows * columns);
        if ocean.args.uneven {
            sea.sort_by(|&a, &b| ocean.height(a).total_cmp(&ocean.height(b)));
        }
        sea.truncate(partitions as usize);
        sea.sort_unstable();
        ocean.sea = sea;
        ocean.drift_to(0);
        ocean
    }

    /// Where a tile lies, as shares of the grid's width and height.
    fn place(&self, tile: u32) -> (f64, f64) {
        let (x, y) = (tile % self.columns, tile / self.columns);
        (f64::from(x) / f64::from(self.columns), f64::from(y) / f64::from(self.rows))
    }

    fn height(&self, tile: u32) -> f64 {
        let (x, y) = self.place(tile);
        let (x, y) = (TAU * x, TAU * y);
        let roughness = 0.15 * (17.0 * x).sin() * (13.0 * y).cos();
        (2.0 * x).sin() * y.cos() + 0.5 * (3.0 * x + y).sin() + roughness
    }

    /// Gives each tile the cost that it has at this step.
    pub fn drift_to(&mut self, step: u64) {
        let shift = f64::from(self.args.drift) * step as f64 / 1000.0 / f64::from(self.columns);
        let cost = |tile| {
            let (x, y) = self.place(tile);
            let heat = |(hot_x, hot_y): (f64, f64)| {
                let (dx, dy) = (x - shift - hot_x, y - hot_y);
                (1.0 + ((dx - dx.round()).powi(2) + dy * dy) / 0.0225).powi(-2)
            };
            let heat: f64 = [(0.2, 0.3), (0.55, 0.7), (0.8, 0.4)].map(heat).iter().sum();
            if self.args.uneven { 0.5 + 1.5 * (1.3 * heat).min(1.0) } else { 1.0 }
        };
        let costs = Vec::from_iter((0..self.rows * self.columns).map(cost));
        let total: f64 = self.sea.iter().map(|&tile| costs[tile as usize]).sum();
        let scale = EVEN_STEP_US * f64::from(self.args.workers()) / total;
        self.costs_us = costs.iter().map(|cost| cost * scale).collect();
    }

    pub fn cost_us(&self, tile: PartitionId) -> f64 {
        self.costs_us[tile.index()]
    }

    pub fn spec(&self) -> JobSpec {
        let Args { every, no_balance, ghost_zones, scattered, .. } = self.args;
        JobSpec {
            checkpoint_every_ms: every.map(|seconds| seconds * 1000),
            work_lost_max_ms: every.map(|_| 3_600_000),
            balance: !no_balance,
            ghost_zones,
            placement: if scattered { PlacementStyle::Scattered } else { PlacementStyle::Auto },
            ..fixtures::spec(JOB)
        }
    }

    pub fn declarations(&self) -> Vec<Statement> {
        let (periodic, auto) = (vec![false, true], self.args.ghost_zones.is_some());
        let grid = Grid { periodic, auto, ..Grid::new(&[self.rows, self.columns]) };
        let shape = [self.rows, self.columns].map(|tiles| u64::from(tiles) * TILE_SIDE);
        let layout = Layout::Tiled(Tiled::new(Dtype::F64, (TopologyId(0), &grid), &shape));
        let add = self.sea.iter().copied().map(PartitionId).collect();
        let (name, config) = (KERNEL.into(), Default::default());
        let kernel = KernelSpec { name, source: KernelSource::Builtin, config };
        let mut changes = vec![
            Change::Declare(Declaration::Topology(Topology::Grid(grid))),
            Change::Edit(Edit { add, ..Edit::default() }),
            Change::Declare(Declaration::Kernel(kernel)),
        ];
        let field = |n| Declaration::Field(Field::new(format!("u{n}"), layout.clone()));
        changes.extend((0..self.args.fields).map(field).map(Change::Declare));
        changes.into_iter().map(Statement::Change).collect()
    }

    pub fn step(&self, number: u64) -> Statement {
        let Statement::Block(mut block) = fixtures::iteration(number) else { unreachable!() };
        let (first, numbers) = (block.args.len() as u32, self.args.numbers);
        block.args.extend((0..numbers).map(|_| Arg::Literal((number as f64 * 0.5).into())));
        for (index, op) in block.body.ops.iter_mut().enumerate() {
            let Op::Launch(launch) = op else { continue };
            launch.writes = (0..self.args.fields).map(FieldId).collect();
            launch.params.extend((first..first + numbers).map(Operand::Arg).filter(|_| index == 0));
        }
        Statement::Block(block)
    }

    /// Overwrites one field of one tile.
    pub fn upload(&self) -> Statement {
        let zeros = vec![0; (TILE_SIDE * TILE_SIDE) as usize * size_of::<f64>()];
        let slices = Slice::split((PartitionId(self.sea[0]), zeros.into())).collect();
        Statement::Upload(FieldId(0), slices)
    }
}
