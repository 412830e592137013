//! Computes the edges of a tile before the tile, so that its halos travel while it runs.
//!
//! On automatic tiles, a launch that is followed by a send can become two tasks. The first runs the
//! kernel on copies of the strips that other workers read, and sends the results as halos. The
//! second is the usual task over the whole tile. It sends those halos no more, but fails the job if
//! they came out differently. So the choice changes no result and appears in no log, and a worker
//! makes it anew for every task, from what it has measured (`journal/automatic-tiles.md`).

use std::time::Duration;

use stencil_model::{
    Halo, Kernel, KernelError, KernelId, Launch, Link, Part, Schema, Side, Task, Topology,
    depends_on_tiles,
};
use stencil_protocol::{GrainTuning, Tick};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::load::Burden;
use super::partition::Partition;
use super::tape::{Exchange, Stamp, Tape, Work};

const TUNING: GrainTuning = GrainTuning::DEFAULT;

/// Whether a worker's cores wait for halos so much that computing edges twice is worth it.
#[derive(Default)]
pub struct HaloLateness {
    /// Moving sums over recent tasks, in seconds.
    waited: f32,
    worked: f32,
    is_high: bool,
}

impl HaloLateness {
    /// One long pause, such as for the driver, counts for no more than this many tasks.
    const WAIT_TASKS_MAX: f32 = 8.0;

    /// Notes a task that took `elapsed`, whose core had first `waited` for its halos.
    pub fn add(&mut self, waited: Duration, elapsed: Duration) {
        let (kept, elapsed) = (1.0 - 1.0 / TUNING.tasks_remembered, elapsed.as_secs_f32());
        self.worked = self.worked * kept + elapsed;
        let typical = elapsed.max(self.worked / TUNING.tasks_remembered);
        self.waited = self.waited * kept + waited.as_secs_f32().min(typical * Self::WAIT_TASKS_MAX);
        let limit = if self.is_high { TUNING.waiting_to_stop } else { TUNING.waiting_to_begin };
        self.is_high = self.waited > limit * (self.waited + self.worked);
    }

    pub fn is_high(&self) -> bool {
        self.is_high
    }
}

/// Where one partition stands with the edges of the launch at its cursor, and what edges have cost.
#[derive(Default)]
pub struct Edges {
    progress: Progress,
    /// By [`KernelId`]; zero until measured.
    costs: Vec<Duration>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Progress {
    /// The next task is the whole launch.
    #[default]
    Unplanned,
    /// The next task is its edges.
    Planned,
    /// The edges have left, for the sends up to this step. Their halos have this hash.
    Sent { until: Tick, hash: u64 },
}

impl Edges {
    /// Plans to compute the edges first, if that is cheap beside the `whole` task.
    fn plan(&mut self, kernel: KernelId, whole: Duration) {
        let cost = self.cost_mut(kernel);
        if *cost > whole.mul_f32(TUNING.edge_cost_max) {
            // A refusal fades, so that the cost is measured again now and then.
            *cost -= *cost / 256;
        } else {
            self.progress = Progress::Planned;
        }
    }

    pub fn are_planned(&self) -> bool {
        self.progress == Progress::Planned
    }

    /// The step of the last send that has been made from the edges, if any has.
    pub fn sent_until(&self) -> Option<Tick> {
        let Progress::Sent { until, .. } = self.progress else { return None };
        Some(until)
    }

    /// How long the edges of `kernel` should take.
    pub fn cost(&self, kernel: KernelId) -> Duration {
        self.costs.get(kernel.index()).copied().unwrap_or_default()
    }

    pub fn on_measured(&mut self, kernel: KernelId, elapsed: Duration) {
        let cost = self.cost_mut(kernel);
        // One stall must not rule edges out for long.
        *cost = if cost.is_zero() { elapsed } else { elapsed.min(*cost * 2) };
    }

    /// Notes the hash of the halos that the edges gave.
    pub fn on_sent(&mut self, until: Tick, hash: HaloHash) {
        self.progress = Progress::Sent { until, hash: hash.0 };
    }

    /// Ends the launch, given the hash of the same halos as cut from the whole tile.
    pub fn confirm(&mut self, whole: HaloHash) -> Result<(), KernelError> {
        match std::mem::take(&mut self.progress) {
            Progress::Sent { hash, .. } if hash != whole.0 => {
                Err(depends_on_tiles("its tile's edges came out differently when done alone"))
            }
            _ => Ok(()),
        }
    }

    fn cost_mut(&mut self, kernel: KernelId) -> &mut Duration {
        self.costs.resize(self.costs.len().max(kernel.index() + 1), Duration::ZERO);
        &mut self.costs[kernel.index()]
    }
}

/// The hash of some halos, in order.
#[derive(Clone, Copy, Default)]
pub struct HaloHash(u64);

impl HaloHash {
    pub fn add(&mut self, halo: &Halo) {
        self.0 = xxh3_64_with_seed(&halo.data, self.0);
    }
}

/// Plans to compute edges first in a partition that is ready to run, if its halos for other
/// workers would then leave much earlier.
pub fn consider(partition: &mut Partition, tape: &Tape, schema: &Schema, burden: &Burden) {
    let mut steps = tape.from(partition.cursor).map(|step| &step.work);
    let Some(Work::Launch(launch, _)) = steps.next() else { return };
    let stage_share = 1.0 / (1.0 + burden.slack(&partition.luggage.load));
    let mut sends = steps
        .filter(|work| !matches!(work, Work::Mark(_)))
        .map_while(|work| if let Work::Send(exchange) = work { Some(*exchange) } else { None });
    if partition.edges.progress == Progress::Unplanned
        && !partition.peers().is_empty()
        && stage_share >= TUNING.stage_share_min
        && sends.any(|send| can_supply(schema, launch, send))
        && let Some(whole) = partition.luggage.load.latest(launch.kernel)
    {
        partition.edges.plan(launch.kernel, whole);
    }
}

/// Whether the edges of `launch` can supply the halos of `exchange`. Those that it can all go
/// through the grid of the first field that it writes, so that one set of strips serves them.
pub fn can_supply(schema: &Schema, launch: &Launch, exchange: Exchange) -> bool {
    let Exchange { channel, new_links_only } = exchange;
    !new_links_only
        && launch.writes.contains(&channel.field)
        && schema.auto_grid(launch.writes[0]).is_some_and(|(id, grid)| {
            id == channel.topology && grid.width > 0 && !launch.whole_tiles
        })
}

/// Runs the kernel on the strips that face the `links` for which `is_remote` holds, and cuts their
/// halos into `outgoing`, which has a place for each link of each of `sends`.
pub fn compute(
    (task, kernel): (&Task<'_>, &dyn Kernel),
    part: &mut Part,
    sends: &[(Exchange, Stamp)],
    is_remote: impl Fn(usize) -> bool,
    outgoing: &mut [Halo],
) -> Result<(), KernelError> {
    let channel = sends[0].0.channel;
    let (Topology::Grid(grid), Some(tile)) =
        (task.schema.topology(channel.topology), task.tile(channel.field))
    else {
        unreachable!("edges are planned only for tiled fields");
    };
    let links: &[Link] = &task.links[channel.topology.index()];
    let remote = || links.iter().enumerate().filter(|&(index, _)| is_remote(index));
    // A corner is cut from a larger strip that holds it, if one is computed anyway.
    let source = |side: Side| {
        let wanted = grid.offsets(side);
        let candidates = remote().map(|(_, link)| (grid.offsets(link.side), link.side));
        let holders = candidates
            .filter(|(offsets, _)| offsets.iter().zip(wanted).all(|(&o, w)| o == 0 || o == w));
        holders.min_by_key(|(offsets, _)| offsets.iter().filter(|&&o| o != 0).count()).map(|h| h.1)
    };
    for (_, &Link { side, .. }) in remote().filter(|(_, l)| source(l.side) == Some(l.side)) {
        let cells = tile.strip(grid, side);
        part.run(task, kernel, &cells)?;
        for (index, link) in remote().filter(|(_, link)| source(link.side) == Some(side)) {
            for ((exchange, _), halos) in sends.iter().zip(outgoing.chunks_mut(links.len())) {
                let (field, halo) = (exchange.channel.field, &mut halos[index]);
                let written = task.launch.writes.iter().position(|&other| other == field);
                let stored = part.written(written.expect("edges supply only written fields"));
                (halo.side, halo.from) = (grid.opposite(link.side), task.partition);
                halo.data.clear();
                let strip = task.tile(field).expect("it is tiled").narrowed(&cells);
                strip.read_strip(grid, link.side, stored, &mut halo.data);
            }
        }
    }
    Ok(())
}
