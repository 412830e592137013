//! `stencil bench scale`: what the events in the life of a large job cost the leader.
//!
//! A production leader and follower run in virtual time, among stand-in nodes, workers and a driver.
//! The job goes at the pace of its busiest worker. Left out are sockets, TLS, the log's disk, and
//! the time that moves take, so every figure is emulated.

mod cost;
mod driver;
mod events;
mod ocean;
mod rig;
mod stores;
mod workers;

use serde::Serialize;

pub use self::cost::{Cost, Meter};
pub use self::events::Event;
use self::rig::Rig;
use crate::Result;

/// What to measure.
#[derive(clap::Args, Clone)]
pub struct Args {
    /// What happens after the start, in order: run:SECONDS, save, move:PARTITIONS, upload, crash
    /// (of a worker), kill:MACHINES, zone (the loss of one), join:MACHINES, drain:MACHINES,
    /// failover, snapshot or status.
    #[arg(
        value_delimiter = ',',
        default_value = "run:5,save,move:300,kill:1,join:12,drain:12,failover"
    )]
    events: Vec<Event>,
    /// How many machines there are at first.
    #[arg(long, default_value_t = 1_200, value_parser = clap::value_parser!(u32).range(4..=100_000))]
    machines: u32,
    /// How many workers each machine has.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=256))]
    per_machine: u32,
    /// How many partitions each worker has at first.
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    per_worker: u32,
    /// The size of a partition.
    #[arg(long, default_value_t = 119, value_parser = clap::value_parser!(u64).range(1..=10_000))]
    mib: u64,
    /// How many fields each step writes.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..=1_000))]
    fields: u32,
    /// How many more numbers each step passes to its first launch.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=10_000))]
    numbers: u32,
    /// Use automatic tiles, with ghost zones that last for this many launches.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=32))]
    ghost_zones: Option<u32>,
    /// Over how many zones the machines are spread.
    #[arg(long, default_value_t = 0)]
    zones: u32,
    /// One machine in this many is durable.
    #[arg(long, default_value_t = 0)]
    durable: u32,
    /// Seconds between checkpoints. Without it, the job's schedule decides.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=1_000_000))]
    every: Option<u64>,
    /// How long a save takes, at most.
    #[arg(long, default_value_t = 8_000, value_parser = clap::value_parser!(u64).range(..=100_000))]
    save_ms: u64,
    /// Make tiles cost from half to twice the mean, and make 30% of the grid land.
    #[arg(long)]
    uneven: bool,
    /// How many tiles the costly regions move in 1,000 steps.
    #[arg(long, default_value_t = 0)]
    drift: u32,
    /// Turn the balancer off.
    #[arg(long)]
    no_balance: bool,
    /// Scatter each worker's partitions over the grid.
    #[arg(long)]
    scattered: bool,
    /// How long the balancer's planner takes to answer.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u64).range(..=1_000_000))]
    plan_ms: u64,
    /// Print the job's own events to standard error.
    #[arg(long)]
    trace: bool,
}

impl Args {
    fn workers(&self) -> u32 {
        self.machines * self.per_machine
    }
}

/// What was measured.
#[derive(Serialize)]
pub struct Report {
    bench: &'static str,
    machines: u32,
    partitions: u32,
    fields: u32,
    /// The first two are the machines' connection and the job's start.
    pub events: Vec<Cost>,
}

/// Runs the benchmark on the calling thread, and measures that thread's CPU time in microseconds.
pub fn run(args: Args) -> Result<Report> {
    run_with(args, crate::cpu::thread_us)
}

/// The same, with another measure of work in place of the time.
pub fn run_with(args: Args, meter: Meter) -> Result<Report> {
    let partitions = args.workers().checked_mul(args.per_worker).filter(|&it| it <= 1 << 20);
    let partitions = partitions.ok_or("a job can have at most 1,048,576 partitions")?;
    let mut rig = Rig::new(args.clone(), meter);
    let events = [Event::Connect, Event::Start].into_iter().chain(args.events);
    let events = events.map(|event| rig.go_through(event)).collect::<Result<_>>()?;
    Ok(Report { bench: "scale", machines: args.machines, partitions, fields: args.fields, events })
}

impl std::fmt::Display for Report {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { machines, partitions, fields, events, .. } = self;
        writeln!(f, "{machines} emulated machines, {partitions} partitions, {fields} fields")?;
        write!(f, "{}", Cost::HEADINGS)?;
        events.iter().try_for_each(|cost| write!(f, "\n{cost}"))
    }
}
