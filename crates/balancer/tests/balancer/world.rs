//! Jobs and machines for the model.

use std::collections::BTreeSet;
use std::f64::consts::TAU;

use stencil_model::*;

pub const STAGES: usize = 4;
/// The percentage of its CPU that each of 32 shared machines lost under the ocean, in each 2 s.
/// Each row begins with the rate of its link.
const RECORDED: &str = include_str!("../../../../bench/board/standins/machines.txt");
/// The same for 250 machines, without the rates.
const RECORDED_MANY: &str = include_str!("stolen-250.txt");

/// The time in milliseconds of a partition's task, given the partition, iteration and stage.
pub type Work = Box<dyn Fn(usize, u64, usize) -> f64>;

/// A job with 20 partitions a worker, whose mean task takes about 2 ms, and the machines that run it.
pub struct World {
    pub workers: u32,
    pub workers_per_machine: u32,
    pub cores: u32,
    pub seed: u64,
    pub structure: Structure,
    pub work: Work,
    /// Every task takes this many times as long as `work` says.
    pub task_scale: f64,
    /// The iterations in a grant while the balancer expects a patch, and at other times.
    pub grants: [u64; 2],
    pub grants_ahead: u64,
    /// Whether each stage is a kernel of its own, and ends with a reduction that all wait for.
    pub has_barriers: bool,
    /// No partition may be more than this many iterations ahead of the last, as with a lagged sum.
    pub lag: u64,
    /// Whether the driver edits the graph all the time, so that some patch is always in flight.
    pub is_edited: bool,
    /// Whether the job could be run again from its start, rather than having come from a checkpoint.
    pub may_start_again: bool,
    pub begins_scattered: bool,
    pub partition_bytes: u64,
    pub memory_bytes: u64,
    pub iterations: u64,
    /// How many times longer tasks take, given the worker and the time in seconds.
    pub slowness: Box<dyn Fn(usize, f64) -> f64>,
    /// How many times longer they take away from their partition's first worker.
    pub slowness_away: f64,
    /// Whether the machines lose CPU time to others.
    pub is_shared: bool,
    /// Whether a slow network joins them, or they are all on one host.
    pub is_remote: bool,
    /// The rate at which a machine sends partitions, and receives them.
    pub transfer_bytes_per_ms: f64,
    /// For how many seconds in each minute a checkpoint is being written.
    pub saving_s: f64,
    /// For how many seconds the job pauses for a checkpoint, after each minute of work.
    pub pause_s: f64,
    /// The share of its time that a worker loses at a given second. Its halos are late too.
    pub sick: Box<dyn Fn(usize, f64) -> f64>,
    /// The share of that which shows while a worker has no partitions, and no checkpoint is written.
    pub idle_sickness_share: f64,
    /// When the job loses a worker that has partitions, and goes back to its last pause.
    pub loss_s: f64,
    /// The workers that seem to lose this share, but do not.
    pub false_sickness: Vec<(usize, f64)>,
    /// What a cut link costs that the round trip does not show, and the size of the halos that a
    /// partition reports, which may or may not explain that.
    pub hidden_link_ms: f64,
    pub exchange_bytes: u64,
}

/// A number in [0, 1) that depends only on `words`.
pub fn chance(words: &[u64]) -> f64 {
    let mix = |state: u64, word: &u64| {
        let z =
            (state ^ word).wrapping_add(0x9E37_79B9_7F4A_7C15).wrapping_mul(0xBF58_476D_1CE4_E5B9);
        let z = (z ^ (z >> 29)).wrapping_mul(0x94D0_49BB_1331_11EB);
        z ^ (z >> 32)
    };
    (words.iter().fold(1, mix) >> 11) as f64 / (1_u64 << 53) as f64
}

pub fn structure(topology: Topology, count: u32, edges: &BTreeSet<(u32, u32)>) -> Structure {
    let edge = |&(a, b)| Edge { topology: TopologyId(0), from: PartitionId(a), to: PartitionId(b) };
    let (add, add_edges) =
        ((0..count).map(PartitionId).collect(), edges.iter().map(edge).collect());
    let mut structure = Structure::default();
    structure.apply(&Change::Declare(Declaration::Topology(topology)));
    structure.apply(&Change::Edit(Edit { add, add_edges, ..Edit::default() }));
    structure
}

/// The columns and rows of a grid that divides evenly among the workers.
fn shape(workers: u32) -> (u32, u32) {
    let down = (1..=workers.isqrt()).rev().find(|&n| workers.is_multiple_of(n)).unwrap();
    (5 * workers / down, 4 * down)
}

/// The distance between two points of the unit torus.
fn distance(a: (f64, f64), b: (f64, f64)) -> f64 {
    let around = |d: f64| d - d.round();
    around(a.0 - b.0).hypot(around(a.1 - b.1))
}

impl World {
    /// The world that a name such as `ocean+shared+large` describes.
    pub fn named(name: &str, workers: u32, seed: u64) -> Self {
        let (x, y) = shape(workers);
        let grid = Grid { periodic: vec![true, true], ..Grid::new(&[y, x]) };
        let mut world = Self {
            workers,
            workers_per_machine: 1,
            cores: 8,
            seed,
            task_scale: 1.0,
            grants: [2, 8],
            grants_ahead: 3,
            is_remote: false,
            transfer_bytes_per_ms: 150e3,
            structure: structure(Topology::Grid(grid), x * y, &BTreeSet::new()),
            work: Box::new(|_, _, _| 2.0),
            has_barriers: false,
            lag: u64::MAX,
            is_edited: false,
            begins_scattered: false,
            may_start_again: false,
            partition_bytes: 1 << 20,
            memory_bytes: 32 << 30,
            iterations: 2000,
            slowness: Box::new(|_, _| 1.0),
            slowness_away: 1.0,
            is_shared: false,
            saving_s: 0.0,
            pause_s: 0.0,
            sick: Box::new(|_, _| 0.0),
            idle_sickness_share: 1.0,
            loss_s: f64::MAX,
            false_sickness: Vec::new(),
            hidden_link_ms: 0.0,
            exchange_bytes: 0,
        };
        name.split('+').for_each(|word| world.change(word));
        world
    }

    fn change(&mut self, word: &str) {
        let seed = self.seed;
        let count = self.structure.partitions().len();
        match word {
            "ring" => {}
            "ocean" => self.ocean(0.0),
            "globe" => self.globe(),
            "drift" => self.ocean(1.0 / 4000.0),
            "storms" => self.storms(),
            "hubs" => self.hubs(),
            "coupled" => self.coupled(),
            "front" => {
                // A band of costly tiles, like a terminator, that circles the world in 300 steps.
                let at = self.positions();
                let phase = move |p: usize, i: u64| TAU * (at[p].0 + at[p].1 - i as f64 / 300.0);
                self.work = Box::new(move |p, i, _| 2.0 + 1.2 * phase(p, i).sin());
            }
            "refine" => {
                // Every 500 steps another region is refined, and stays so.
                let at = self.positions();
                let centre = move |n| (chance(&[seed, 7, n]), chance(&[seed, 8, n]));
                let is_fine = move |p: usize, i: u64| {
                    (0..=i / 500).any(|n| distance(at[p], centre(n)) < 0.17)
                };
                self.work = Box::new(move |p, i, _| if is_fine(p, i) { 3.4 } else { 1.5 });
            }
            "phases" => {
                // Two kernels take turns everywhere, and each is costly where the other is cheap.
                let at = self.positions();
                let sign = |stage: usize| if stage < 2 { 1.0 } else { -1.0 };
                self.has_barriers = true;
                self.work = Box::new(move |p, _, s| 2.0 + 1.5 * sign(s) * (TAU * at[p].0).sin());
            }
            "jumps" => {
                // One hot region, which reappears somewhere else every 30 steps.
                let at = self.positions();
                let centre =
                    move |i: u64| (chance(&[seed, 14, i / 30]), chance(&[seed, 15, i / 30]));
                self.work = Box::new(
                    move |p, i, _| if distance(at[p], centre(i)) < 0.25 { 3.8 } else { 1.55 },
                );
            }
            "coast" => {
                // Costly tiles along a wavy line, as where a model resolves a coast.
                let at = self.positions();
                let offset =
                    move |p: usize| at[p].1 - 0.5 - 0.2 * (TAU * (at[p].0 + chance(&[seed]))).sin();
                self.work = Box::new(move |p, _, _| if offset(p).abs() < 0.12 { 3.9 } else { 1.4 });
            }
            "blast" => {
                // A ring of costly tiles that spreads from a point, and starts again every 700 steps.
                let (at, centre) = (self.positions(), (chance(&[seed, 16]), chance(&[seed, 17])));
                let offset = move |p: usize, i: u64| {
                    distance(at[p], centre) - 0.1 - (i % 700) as f64 / 1750.0
                };
                self.work =
                    Box::new(move |p, i, _| 1.4 + 2.4 * (-(offset(p, i) / 0.08).powi(2)).exp());
            }
            "tail" => {
                // Costs with a long tail and no pattern, as with particles.
                self.work =
                    Box::new(move |p, _, _| 1.0 + 3.0 * chance(&[seed, 18, p as u64]).powi(2));
            }
            "jitter" => {
                self.work = Box::new(move |p, i, _| 1.0 + 2.0 * chance(&[seed, p as u64, i / 3]))
            }
            "ramp" => self.work = Box::new(move |p, _, _| 0.8 + 2.4 * p as f64 / count as f64),
            _ => self.change_setting(word),
        }
    }

    /// Changes anything but the work.
    fn change_setting(&mut self, word: &str) {
        let (seed, victim) = (self.seed, (self.seed % u64::from(self.workers)) as usize);
        let slow_during = move |from: f64, to: f64, factor: f64| {
            Box::new(
                move |worker, s| {
                    if worker == victim && (from..to).contains(&s) { factor } else { 1.0 }
                },
            )
        };
        match word {
            "edited" => self.is_edited = true,
            "fresh" => self.may_start_again = true,
            "slowed" => self.slowness = slow_during(10.0, 20.0, 3.0),
            "rooted" => self.slowness_away = 12.0,
            "slow" => self.slowness = slow_during(0.0, f64::MAX, 3.0),
            "crawling" => self.slowness = slow_during(0.0, f64::MAX, 10.0),
            "unlike" => {
                self.slowness = Box::new(move |w, _| 1.0 + chance(&[seed, 9, w as u64]).round())
            }
            "shared" => {
                (self.is_shared, self.is_remote) = (true, true);
                (self.partition_bytes, self.saving_s) = (16 << 20, 5.0);
            }
            "pausing" => {
                (self.partition_bytes, self.pause_s, self.is_remote) = (119 << 20, 27.0, true);
                (self.transfer_bytes_per_ms, self.exchange_bytes) = (245e3, 28 << 10);
            }
            "recorded" => {
                let (text, skipped) =
                    if self.workers > 32 { (RECORDED_MANY, 0) } else { (RECORDED, 1) };
                let share = |word: &str| word.parse::<f64>().unwrap() / 100.0;
                let row = |row: &str| Vec::from_iter(row.split(' ').skip(skipped).map(share));
                let rows = Vec::from_iter(text.lines().filter(|it| !it.starts_with('#')).map(row));
                self.sick = Box::new(move |worker, seconds| {
                    let row = &rows[(worker + 5 * seed as usize) % rows.len()];
                    row[(seconds as usize / 2 + 40 * (seed as usize + worker / rows.len()))
                        % row.len()]
                });
                self.idle_sickness_share = 0.1;
            }
            "cold" => {
                // Some machines are slow to give a job memory that they have never used.
                let is_cold = move |worker: usize| chance(&[seed, 27, worker as u64]) < 0.15;
                self.slowness =
                    Box::new(move |it, s| if is_cold(it) && s < 2.5 { 6.0 } else { 1.0 });
            }
            "calm" => {
                let sick = std::mem::replace(&mut self.sick, Box::new(|_, _| 0.0));
                self.sick = Box::new(move |worker, seconds| 0.5 * sick(worker, seconds));
            }
            "lagged" => self.lag = 4,
            "main" => {
                ["globe", "pausing", "recorded", "fresh", "cold", "failing", "lagged"]
                    .into_iter()
                    .for_each(|it| self.change(it));
            }
            "failing" => self.loss_s = 95.0 + 30.0 * chance(&[seed, 28]),
            "tight" => self.memory_bytes = 25 * self.partition_bytes,
            "remote" => self.is_remote = true,
            "small" => self.cores = 4,
            "packed" => self.workers_per_machine = 4,
            "long" => (self.task_scale, self.grants, self.grants_ahead) = (50.0, [1, 1], 2),
            "large" => (self.partition_bytes, self.saving_s) = (119 << 20, 35.0),
            "saving" => self.saving_s = 60.0,
            "bulky" => (self.hidden_link_ms, self.exchange_bytes) = (0.6, 4 * 400_000),
            "wide" => self.hidden_link_ms = 0.6,
            _ => panic!("no world is called {word}"),
        }
    }

    fn positions(&self) -> Vec<(f64, f64)> {
        let Topology::Grid(grid) = self.structure.schema().topology(TopologyId(0)) else {
            panic!("only the tiles of a grid have positions")
        };
        let (x, y) = (grid.tiles[1], grid.tiles[0]);
        (0..x * y)
            .map(|p| (f64::from(p % x) / f64::from(x), f64::from(p / x) / f64::from(y)))
            .collect()
    }

    /// The costs of `stencil bench ocean`, whose hot spots go this far round the world in a step.
    fn ocean(&mut self, speed: f64) {
        let (seed, at) = (self.seed, self.positions());
        let centres = [0, 1, 2].map(|n| (chance(&[seed, 1, n]), chance(&[seed, 2, n])));
        let cost = move |(x, y): (f64, f64), gain: f64| {
            let heat =
                centres.map(|centre| (1.0 + (distance((x, y), centre) / 0.15).powi(2)).powi(-2));
            1.0 + 3.0 * (gain * heat.iter().sum::<f64>()).min(1.0)
        };
        let sea = self.structure.partitions();
        let mean =
            |gain| sea.iter().map(|p| cost(at[p.index()], gain)).sum::<f64>() / sea.len() as f64;
        let gain = (1..).map(|n| f64::from(n) / 50.0).find(|&gain| mean(gain) >= 2.0).unwrap();
        self.work = Box::new(move |p, i, _| cost((at[p].0 - speed * i as f64, at[p].1), gain));
    }

    /// The ocean with five ragged continents, which leave five tiles for every two cores. On 1,200
    /// workers of eight cores, its grid is 222 by 154.
    fn globe(&mut self) {
        let count = 5 * self.workers * self.cores / 2;
        let y = (f64::from(count) / 0.7 / 1.44).sqrt().round() as u32;
        let x = count * 10 / 7 / y;
        let grid = Grid { periodic: vec![false, true], ..Grid::new(&[y, x]) };
        self.structure = structure(Topology::Grid(grid), x * y, &BTreeSet::new());
        let (seed, at) = (self.seed, self.positions());
        let origins = [0, 1, 2, 3, 4].map(|n| (chance(&[seed, 23, n]), chance(&[seed, 24, n])));
        let mut tiles = Vec::from_iter((0..x * y).map(PartitionId));
        tiles.sort_by_cached_key(|tile| {
            let nearest =
                origins.map(|it| distance(at[tile.index()], it)).into_iter().fold(1.0, f64::min);
            (1e6 * nearest * (1.0 + 0.1 * chance(&[seed, 25, tile.0.into()]))) as u64
        });
        let remove = tiles[..(x * y - count) as usize].to_vec();
        self.structure.apply(&Change::Edit(Edit { remove, ..Edit::default() }));
        self.ocean(0.0);
    }

    /// Two hot regions, each of which moves by its own width in about 40 steps.
    fn storms(&mut self) {
        let (seed, at) = (self.seed, self.positions());
        self.work = Box::new(move |p, i, _| {
            let heat = [0, 1].map(|n| {
                let (heading, way) = (TAU * chance(&[seed, 3, n]), i as f64 / 130.0);
                let centre = (chance(&[seed, 4, n]) + way * heading.cos(), way * heading.sin());
                (-(distance(at[p], centre) / 0.17).powi(2)).exp()
            });
            1.5 + 2.7 * heat[0].max(heat[1])
        });
    }

    /// A graph grown by preferential attachment, in which a partition's cost rises with its degree.
    fn hubs(&mut self) {
        let (count, mut ends, mut edges) = (20 * self.workers, vec![0], BTreeSet::new());
        for (new, n) in (1..count).flat_map(|new| [(new, 0), (new, 1)]) {
            let old = ends[(chance(&[self.seed, 5, new.into(), n]) * ends.len() as f64) as usize];
            if old != new && edges.insert((old, new)) {
                ends.extend([old, new]);
            }
        }
        self.structure = structure(Topology::Graph, count, &edges);
        let degree = |p| ends.iter().filter(|&&end| end == p).count() as f64;
        let costs: Vec<_> = (0..count).map(|p| (0.55 * degree(p)).min(4.2)).collect();
        self.work = Box::new(move |p, _, _| costs[p]);
    }

    /// Two halves of the grid that take turns. One runs in three stages of every step, and the
    /// other, with longer tasks, in one stage of every third step.
    fn coupled(&mut self) {
        let half = self.structure.partitions().len() / 2;
        self.has_barriers = true;
        self.work = Box::new(move |p, i, stage| match (p < half, stage) {
            (true, 0..3) => 2.0,
            (false, 3) if i % 3 == 0 => 9.0,
            _ => 0.0,
        });
    }

    pub fn machine_of(&self, worker: usize) -> usize {
        worker / self.workers_per_machine as usize
    }

    /// The share of its CPU time that a worker loses, and the part of that which it can measure.
    pub fn stolen(&self, worker: usize, seconds: f64) -> (f64, f64) {
        let draw = |what, period: f64| {
            let turn = seconds / period + chance(&[self.seed, what, worker as u64]);
            chance(&[self.seed, what, worker as u64, turn as u64])
        };
        let is_in_episode = draw(10, 25.0) < 0.05;
        let steal = if is_in_episode { 0.1 + 0.35 * draw(11, 25.0) } else { 0.02 };
        let steal = if self.is_shared { steal } else { 0.0 };
        let saving = if self.is_saving(seconds) { 0.05 + 0.25 * draw(12, 60.0) } else { 0.0 };
        (
            steal + saving + self.sickness(worker, seconds),
            steal * (0.8 + 0.4 * draw(13, 0.3)) + saving / 2.0,
        )
    }

    pub fn sickness(&self, worker: usize, seconds: f64) -> f64 {
        (self.sick)(worker, seconds)
    }

    /// What the leader is told of that, and of stolen time.
    pub fn reported_sickness(&self, worker: usize, seconds: f64) -> f64 {
        let wrong = self.false_sickness.iter().find(|it| it.0 == worker);
        wrong.map_or(self.stolen(worker, seconds).0, |it| it.1)
    }

    pub fn is_saving(&self, seconds: f64) -> bool {
        self.saving_s >= 60.0 || (seconds + 50.0) % 60.0 < self.saving_s && seconds > 10.0
    }

    /// A halo's delay, for a draw from 0 to 1. The slow network's are from a trace of eight virtual
    /// machines (`journal/projection.md`).
    pub fn delay_ms(&self, draw: f64) -> f64 {
        const SHARES: [f64; 9] = [0.0, 0.1, 0.25, 0.5, 0.75, 0.9, 0.97, 0.99, 1.0];
        const DELAYS_MS: [f64; 9] = [0.38, 0.69, 0.82, 1.15, 2.04, 3.35, 7.48, 10.52, 14.08];
        if !self.is_remote {
            return 0.07 * (1.0 + draw);
        }
        let at = SHARES.partition_point(|&share| share <= draw) - 1;
        let part = (draw - SHARES[at]) / (SHARES[at + 1] - SHARES[at]);
        DELAYS_MS[at] + part * (DELAYS_MS[at + 1] - DELAYS_MS[at])
    }
}
