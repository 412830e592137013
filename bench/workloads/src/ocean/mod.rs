//! The ocean benchmark: a job with the shape of a real ocean model, and hashes for its physics.

mod cells;
mod coast;
mod compact;
mod cost;
mod kernels;

use std::collections::VecDeque;

use stencil_client::model::{Arithmetic, Dtype, Grid, Reduce, Registry};
use stencil_client::{FieldRef, Job, Launch, Param, Result, Value};

use self::cells::World;
use self::cost::HotSpots;
use self::kernels::{COLUMNS, Config, LEVELS, WIND_WORDS};
use crate::deep::{STAGES, words_in};
use crate::mix::{digest, encode, hash};
use crate::{Pace, Size, Workload};

const FORCING_EVERY: u64 = 60;
const DIAGNOSTICS_EVERY: u64 = 180;
/// Drifting hot spots move in jumps this many steps apart.
const DRIFT_EVERY: u64 = 20;

/// How each step's reduction reaches the step that it steers. Both ways give the same digest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Steering {
    /// From worker to worker, so the driver runs far ahead.
    #[default]
    Unread,
    /// Through the driver, which can then be no more than the lag ahead.
    Read,
}

/// How the ocean is cut into tiles.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Tiles {
    /// One for each tile of its size, with kernels that take whole tiles. This is the headline job.
    #[default]
    Fixed,
    /// As Stencil chooses, with kernels that work on any rectangle. The digest is not the fixed
    /// job's, but is the same for every choice.
    Auto,
    /// The same job as [`Self::Auto`] on this many tiles, to compare other choices with Stencil's.
    Forced(Size),
}

impl std::str::FromStr for Tiles {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "fixed" => Ok(Self::Fixed),
            "auto" => Ok(Self::Auto),
            _ => text.parse().map(Self::Forced).map_err(|_| "write `fixed`, `auto`, or like 16x10"),
        }
    }
}

/// The ocean benchmark.
#[derive(Clone, Debug)]
pub struct Ocean {
    /// The size of each partition's deep state.
    pub state_mib: f64,
    /// How many steps later a reduction steers. At least one.
    pub lag: u64,
    /// How it gets there.
    pub steering: Steering,
    /// How many tiles east the hot spots move in 1,000 steps.
    pub drift: f64,
    /// The share of each stage that is a second launch, which runs while the halos travel.
    /// It applies to fixed tiles only.
    pub interior: f64,
    /// How it is cut into tiles.
    pub tiles: Tiles,
    /// Whether to hold 32 bytes a step in place of each partition's deep state, and compute that
    /// when it is read. The digest is the same, so one host can check a job that it could not
    /// hold. It applies to fixed tiles only.
    pub is_compact: bool,
    size: Size,
    seed: u64,
    sea: Vec<bool>,
}

/// The launches that make up the job, still without their parameters.
struct Model {
    stage: Launch,
    interior: Option<Launch>,
    force: Launch,
    diagnose: Launch,
    summarise: Launch,
    summary: Summary,
}

/// Where the last launch leaves its hashes of the state.
enum Summary {
    /// In each partition's piece of this field.
    Field(FieldRef),
    /// In reductions over all columns.
    Sums,
}

pub(crate) fn register(registry: &mut Registry) {
    kernels::register(registry);
    cells::register(registry);
    compact::register(registry);
}

impl Ocean {
    /// A world of this size, whose coasts, costs and data follow from `seed`.
    pub fn new(size: Size, seed: u64) -> Self {
        let sea = coast::sea(size, seed);
        Self {
            state_mib: 1.0,
            lag: 4,
            steering: Steering::Unread,
            drift: 0.0,
            interior: 0.0,
            tiles: Tiles::Fixed,
            is_compact: false,
            size,
            seed,
            sea,
        }
    }

    /// Declares the job, and fills its fields.
    fn start(&self, job: &mut Job, config: &Config, steps: u64) -> Result<Model> {
        let Config { pace, seed, hot, .. } = config.clone();
        let world = World { pace, seed, hot, size: self.size, sea: self.sea.clone() };
        match self.tiles {
            Tiles::Fixed => self.start_on_fixed_tiles(job, config, steps),
            Tiles::Auto => world.start(job, None, self.state_mib),
            Tiles::Forced(tiles) => world.start(job, Some(tiles), self.state_mib),
        }
    }

    fn start_on_fixed_tiles(&self, job: &mut Job, config: &Config, steps: u64) -> Result<Model> {
        let Size { x, y } = self.size;
        let grid = Grid { periodic: vec![false, true], ..Grid::new(&[y, x]) };
        let globe = job.masked_grid(grid, &self.sea)?;
        let shape = [u64::from(y) * COLUMNS, u64::from(x) * COLUMNS, LEVELS];
        let water = job.tiled("water", Dtype::U64, globe, &shape)?;
        let deep_words = words_in(self.state_mib);
        let held_words = if self.is_compact { steps * STAGES } else { deep_words };
        let deep = job.array("deep", Dtype::U64, &[held_words])?;
        let wind = job.array("wind", Dtype::U64, &[WIND_WORDS])?;
        let summary = job.array("summary", Dtype::U64, &[2])?;
        let mut launch = |name| {
            let (name, config) = match compact::replacement(name).filter(|_| self.is_compact) {
                Some(name) => (name, encode(&(config, deep_words))),
                None => (name, encode(config)),
            };
            job.builtin_with(name, config).map(Launch::new)
        };
        let start = launch("ocean.start")?.writes(water).writes(deep);
        let model = Model {
            stage: launch("ocean")?.writes(water).writes(deep).reads(wind).halos(water, globe),
            interior: Some(launch("ocean.interior")?.reads(deep)),
            force: launch("ocean.force")?.writes(wind),
            diagnose: launch("ocean.diagnose")?.reads(water).halos(water, globe),
            summarise: launch("ocean.summarise")?.reads(water).reads(deep).writes(summary),
            summary: Summary::Field(summary),
        };
        job.launch(&start)?;
        Ok(model)
    }

    fn launch_interior(&self, job: &mut Job, launch: Option<Launch>) -> Result<()> {
        match launch {
            Some(launch) if self.interior > 0.0 => job.launch(&launch).map(drop),
            _ => Ok(()),
        }
    }

    /// What a step takes from the `energy` of an earlier one.
    fn steer(&self, job: &mut Job, energy: Param) -> Result<Param> {
        Ok(match (self.steering, energy) {
            (Steering::Unread, _) => job.compute(Arithmetic::Sqrt, energy, energy)?.into(),
            (Steering::Read, Param::Value(energy)) => job.read(energy)?.f64().sqrt().into(),
            (Steering::Read, Param::Literal(energy)) => energy.f64().sqrt().into(),
        })
    }
}

impl Workload for Ocean {
    fn name(&self) -> &'static str {
        "ocean"
    }

    fn partitions(&self) -> u64 {
        self.sea.iter().filter(|&&is_sea| is_sea).count() as u64
    }

    fn state_mib(&self) -> f64 {
        self.state_mib
    }

    fn launches(&self, steps: u64) -> u64 {
        STAGES * steps + steps.div_ceil(FORCING_EVERY) + steps / DIAGNOSTICS_EVERY
    }

    fn drive(
        &self,
        job: &mut Job,
        pace: Pace,
        steps: u64,
        reached: &mut dyn FnMut(&mut Job) -> Result<bool>,
    ) -> Result<String> {
        let hot = HotSpots::new(self.size, self.seed);
        let config = Config { pace, seed: self.seed, hot, interior: self.interior };
        let model = self.start(job, &config, steps)?;
        reached(job)?;
        let mut weather = config.hot.weather(0.0, &self.sea);
        let mut energies = VecDeque::new();
        let (mut unread, mut diagnostics) = (Vec::new(), Vec::new());
        let mut last_interior = None;
        for step in 0..steps {
            if self.drift != 0.0 && step % DRIFT_EVERY == 0 {
                weather = config.hot.weather(self.drift * step as f64 / 1000.0, &self.sea);
            }
            let timed = |launch: &Launch| launch.clone().param(weather.shift).param(weather.gain);
            let energy = if step < self.lag { None } else { energies.pop_front() };
            let steer = self.steer(job, energy.unwrap_or(Param::from(1.0)))?;
            // A block sends halos only for its own launches, so the interior of a step's last
            // stage opens the next step, where it covers that one's first exchange.
            self.launch_interior(job, last_interior.take())?;
            if step % FORCING_EVERY == 0 {
                job.launch(&timed(&model.force).param(hash(&[self.seed, step])))?;
            }
            let stage = |stage: u64| timed(&model.stage).param(stage).param(steer);
            for early in 0..STAGES - 1 {
                job.launch(&stage(early))?;
                self.launch_interior(job, model.interior.as_ref().map(timed))?;
            }
            last_interior = model.interior.as_ref().map(timed);
            energies.push_back(job.launch(&stage(STAGES - 1).reduce(Reduce::Sum))?[0].into());
            if (step + 1) % DIAGNOSTICS_EVERY == 0 {
                // Reading the last period's, not this one's, keeps the workers supplied.
                read_into(job, &unread, &mut diagnostics)?;
                let all = timed(&model.diagnose).reduce(Reduce::Sum);
                unread = job.launch(&all.reduce(Reduce::Min).reduce(Reduce::Max))?;
            }
            job.end_iteration()?;
            if !reached(job)? {
                break;
            }
        }
        self.launch_interior(job, last_interior)?;
        let summaries = match model.summary {
            Summary::Field(summary) => {
                job.launch(&model.summarise)?;
                job.fetch(summary)?
            }
            Summary::Sums => {
                let sums = Launch { reductions: vec![Reduce::Sum; 4], ..model.summarise };
                unread.extend(job.launch(&sums)?);
                Vec::new()
            }
        };
        read_into(job, &unread, &mut diagnostics)?;
        let summaries = summaries.iter().map(|(_, summary)| &summary[..]);
        Ok(digest(summaries.chain([&diagnostics[..]])))
    }
}

fn read_into(job: &mut Job, values: &[Value], bytes: &mut Vec<u8>) -> Result<()> {
    for &value in values {
        bytes.extend(job.read(value)?.u64().to_le_bytes());
    }
    Ok(())
}
