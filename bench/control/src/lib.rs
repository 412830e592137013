//! Measures how fast real controllers can drive workers that finish at once, in [`patch`] what
//! moving partitions costs, and in [`scale`] what the events of a large job cost the leader.

mod codec;
mod cpu;
pub mod patch;
mod peers;
pub mod scale;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use serde::Serialize;
use stencil_controller::{Config, serve_on};
use stencil_fixtures as fixtures;
use stencil_model::{StatementId, ValueId};
use stencil_net::{Access, Connection, Listener, Service, connect};
use stencil_protocol::client::*;
use stencil_protocol::status::Traffic;
use tokio::runtime::Builder;
use tokio::sync::oneshot;

pub use self::peers::peers;

const PARTITIONS_PER_WORKER: u32 = 20;
const WARM_UP: Duration = Duration::from_secs(1);
const TIMEOUT: Duration = Duration::from_secs(120);

/// The failure of a benchmark is only shown.
pub type Result<T> = std::result::Result<T, Box<dyn std::error::Error + Send + Sync>>;

/// What to measure.
#[derive(Clone, Debug)]
pub struct ControlBench {
    /// An empty folder for the controllers' logs.
    pub dir: PathBuf,
    /// 1, 3 or 5.
    pub controllers: u32,
    /// How many workers there are, over all machines.
    pub workers: u32,
    /// How long to measure.
    pub duration: Duration,
    /// The most iterations that the driver issues in a second, to see what that rate costs.
    pub rate: Option<f64>,
    /// Whether the driver waits for each iteration's value before it issues the next.
    pub lockstep: bool,
}

/// What was measured, after a warm-up.
#[derive(Clone, Debug, Serialize)]
pub struct ControlReport {
    /// Committed iterations.
    pub iterations_per_s: f64,
    /// The CPU time of the leader's threads, its log's included, over the wall time.
    pub controller_cores: f64,
    /// To and from workers.
    pub controller_messages_per_iteration: f64,
    /// Their size.
    pub controller_bytes_per_iteration: f64,
}

/// Runs the controllers and a driver in this process, over TLS on the loopback. `start_peers` is
/// given the leader's address, and has [`peers`] run, in this process or in another.
pub fn control(
    bench: &ControlBench,
    access: &Access,
    start_peers: impl FnOnce(&str) -> std::io::Result<()>,
) -> Result<ControlReport> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let (mut addresses, mut starts, mut threads) = (Vec::new(), Vec::new(), Vec::new());
    let (stop, stopped) = tokio::sync::watch::channel(());
    for index in 0..bench.controllers {
        let name = cpu::controller_thread(index as usize);
        let own = Builder::new_current_thread().thread_name(&name).enable_all().build()?;
        let listener = own.block_on(Listener::bind("127.0.0.1:0", access))?;
        addresses.push(listener.local_addr().to_string());
        let ((start, started), mut stopped) = (oneshot::channel(), stopped.clone());
        starts.push(start);
        let serve = async move {
            let Ok(config) = started.await else { return };
            tokio::select! {
                Err(error) = serve_on(listener, config) => tracing::error!(%error),
                _ = stopped.changed() => {}
            }
        };
        threads.push(std::thread::Builder::new().name(name).spawn(move || own.block_on(serve))?);
    }
    for (index, start) in starts.into_iter().enumerate() {
        let config = Config {
            dir: bench.dir.join(index.to_string()),
            machine: fixtures::machine_name(index as u32),
            domain: Default::default(),
            listen: addresses[index].clone(),
            advertise: addresses[index].clone(),
            controllers: addresses.clone(),
            access: access.clone(),
            timeouts: Default::default(),
            trust_disk: false,
            only_joins: false,
            starts_afresh: true,
            has_witnesses: false,
            founding_mark: None,
        };
        start.send(config).ok();
    }
    let limit = TIMEOUT + bench.duration;
    let measure = async {
        let leader = find_leader(&addresses, access).await;
        start_peers(&addresses[leader])?;
        run(bench, connect(&addresses[leader], access, Service::Client).await?, leader).await
    };
    let report = runtime.block_on(async { tokio::time::timeout(limit, measure).await });
    drop(stop);
    threads.into_iter().for_each(|thread| drop(thread.join()));
    report.map_err(|_| "the job made no progress; is the host overloaded?")?
}

async fn run(bench: &ControlBench, connection: Connection, leader: usize) -> Result<ControlReport> {
    let mut driver = Driver::open(bench, connection).await?;
    while driver.committed == 0 {
        driver.step().await?;
    }
    let before = driver.run_for(WARM_UP, leader).await?;
    let after = driver.run_for(bench.duration, leader).await?;
    let seconds = (after.at - before.at).as_secs_f64();
    let iterations = (after.iterations - before.iterations) as f64;
    let blocks = (after.traffic.blocks_replayed - before.traffic.blocks_replayed).max(1) as f64;
    Ok(ControlReport {
        iterations_per_s: iterations / seconds,
        controller_cores: after.cpu.saturating_sub(before.cpu).as_secs_f64() / seconds,
        controller_messages_per_iteration: (after.traffic.messages - before.traffic.messages)
            as f64
            / blocks,
        controller_bytes_per_iteration: (after.traffic.bytes - before.traffic.bytes) as f64
            / blocks,
    })
}

async fn find_leader(addresses: &[String], access: &Access) -> usize {
    for (index, address) in addresses.iter().enumerate().cycle() {
        if let Ok(mut connection) = connect(address, access, Service::Client).await
            && connection.send(&Request::Status).await.is_ok()
            && matches!(connection.recv().await, Ok(Reply::Status(status)) if status.controller.leader)
        {
            return index;
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    0
}

/// The counters as an iteration was committed.
struct Reading {
    at: Instant,
    iterations: u64,
    cpu: Duration,
    traffic: Traffic,
}

struct Driver {
    connection: Connection,
    rate: Option<f64>,
    lockstep: bool,
    /// When the first iteration was committed.
    started: Option<Instant>,
    /// How many statements come before the iterations.
    preamble: u64,
    issued: u64,
    committed: u64,
    traffic: Option<Traffic>,
}

impl Driver {
    async fn open(bench: &ControlBench, mut connection: Connection) -> Result<Self> {
        let spec = JobSpec { workers: Some(bench.workers), ..fixtures::spec("control") };
        connection.send(&Request::Open(RetryKey(1), spec)).await?;
        let Reply::Opened(_) = connection.recv().await? else {
            return Err("the leader changed; is the host overloaded?".into());
        };
        let tiles = bench.workers * PARTITIONS_PER_WORKER;
        let rows = (1..=tiles.isqrt()).rev().find(|rows| tiles.is_multiple_of(*rows)).unwrap_or(1);
        let statements = fixtures::preamble(rows, tiles / rows);
        let (preamble, rate) = (statements.len() as u64, bench.rate);
        connection.send(&FromDriver::Watch(ValueId(0))).await?;
        connection.send(&FromDriver::Issue(StatementId(0), statements)).await?;
        Ok(Self {
            connection,
            rate,
            lockstep: bench.lockstep,
            started: None,
            preamble,
            issued: 0,
            committed: 0,
            traffic: None,
        })
    }

    /// Issues what it may, and takes one message. Returns whether more was committed.
    async fn step(&mut self) -> Result<bool> {
        let elapsed = self.started.map_or(0.0, |started| started.elapsed().as_secs_f64());
        let by_rate = self.rate.map_or(u64::MAX, |rate| 1 + (rate * elapsed) as u64);
        let until = by_rate.min(self.committed + RUN_AHEAD_MAX / 2);
        // At a fixed rate it issues in bursts, so that grants are as full as when it runs ahead.
        let until = if self.started.is_some() { until - until % 64 } else { until };
        let until = if self.lockstep { self.committed + 1 } else { until };
        if until > self.issued {
            let first = StatementId(self.preamble + self.issued);
            let blocks = (self.issued..until).map(fixtures::iteration).collect();
            self.connection.send(&FromDriver::Issue(first, blocks)).await?;
            if self.lockstep {
                self.connection.send(&FromDriver::Await { value: ValueId(until - 1) }).await?;
            }
            self.issued = until;
        }
        match self.connection.recv().await? {
            ToDriver::Progress(progress) if progress.iterations.0 > self.committed => {
                self.committed = progress.iterations.0;
                self.started.get_or_insert_with(Instant::now);
                return Ok(true);
            }
            ToDriver::Traffic(traffic) => self.traffic = Some(traffic),
            message @ (ToDriver::Ended(_) | ToDriver::Refused(_)) => {
                return Err(format!("the job stopped: {message:?}").into());
            }
            _ => {}
        }
        Ok(false)
    }

    async fn run_for(&mut self, duration: Duration, leader: usize) -> Result<Reading> {
        let end = Instant::now() + duration;
        while !(self.step().await? && Instant::now() >= end) {}
        let (at, iterations, cpu) = (Instant::now(), self.committed, cpu::of_controller(leader));
        self.connection.send(&FromDriver::AskTraffic).await?;
        loop {
            self.step().await?;
            if let Some(traffic) = self.traffic.take() {
                return Ok(Reading { at, iterations, cpu, traffic });
            }
        }
    }
}
