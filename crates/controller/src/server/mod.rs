//! Connects a [`Controller`] to sockets, clocks and the replicated log.
//!
//! Connections are served by the caller's runtime. The log has a thread of its own, and so has the
//! controller, so that none can hold up a heartbeat (`journal/fewer-wake-ups.md`).

mod callers;
mod connections;
mod turn;
mod witness_gate;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use callers::CutOffCallers;
use connections::Connections;
use stencil_consensus::{Log, Update};
use stencil_net::{Access, Connection, Listener, Service};
use stencil_protocol::status::Process;
use stencil_protocol::{FailureDomain, Incarnation, MachineName, Timeouts};
use tokio::runtime::{Handle, Runtime};
use tokio::sync::mpsc;
use turn::Turns;
use witness_gate::WitnessGate;

use crate::state::Op;
use crate::{Command, Controller, Now, TICK_MS};

/// The log's folder, within the controller's.
/// Where a controller keeps its log, within its data folder.
pub const LOG_FOLDER: &str = "log";
/// A log that fails again within this time of being opened is not opened once more.
const REOPEN_GAP: Duration = Duration::from_secs(30);
/// Readers wait while this many inputs do.
const INPUTS_MAX: usize = 4096;

/// What a controller needs to start.
#[derive(Clone)]
pub struct Config {
    /// Its folder.
    pub dir: PathBuf,
    /// The machine that it runs on.
    pub machine: MachineName,
    /// Which machines that may fail with.
    pub domain: FailureDomain,
    /// The address to bind.
    pub listen: String,
    /// Where others reach it: one of `controllers`.
    pub advertise: String,
    /// All 1, 3 or 5 controllers.
    pub controllers: Vec<String>,
    /// The cluster's credentials.
    pub access: Access,
    /// The cluster's failure detection settings.
    pub timeouts: Timeouts,
    /// The operator's word that this disk was never restored from an old copy.
    pub trust_disk: bool,
    /// Whether it is to replace a controller, and so must not found a cluster.
    pub only_joins: bool,
    /// The operator's word that a new log is meant, if every controller's folder is empty.
    pub starts_afresh: bool,
    /// Whether its nodes are witnesses. Those that a benchmark only pretends to run are not.
    pub has_witnesses: bool,
    /// Where to note that the cluster has a log. It should not be on the disk of `dir`.
    pub founding_mark: Option<PathBuf>,
}

/// Why a controller stopped.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ServeError {
    #[error("cannot listen on {0}: {1}")]
    Listen(String, stencil_net::Error),
    #[error(transparent)]
    Open(#[from] stencil_consensus::OpenError),
    #[error("cannot start a thread: {0}")]
    Threads(#[from] std::io::Error),
    #[error("this controller's log has stopped: {0}")]
    Log(String),
    #[error(
        "the log was written by another version of Stencil ({0}); run the same on all machines"
    )]
    Decode(#[from] stencil_formats::DecodeError),
    #[error("the controller met a fault of its own, which is a bug: {0}")]
    Bug(#[from] tokio::task::JoinError),
}

/// Runs a controller until it fails, or until the future is dropped.
pub async fn serve(config: Config) -> Result<(), ServeError> {
    let listener = Listener::bind(&config.listen, &config.access).await;
    let listener = listener.map_err(|error| ServeError::Listen(config.listen.clone(), error))?;
    serve_on(listener, config).await
}

/// Marks the stopped controller in `dir` as the one from whose log the cluster is founded anew,
/// and returns its address. Unless it `accepts_loss`, the nodes must show that the log is whole.
pub async fn recover(
    dir: &Path,
    access: &Access,
    accepts_loss: bool,
) -> Result<String, ServeError> {
    let (time_ms, incarnation) = (now(Instant::now()).wall_ms, Incarnation(rand::random()));
    let command = Command { time_ms, incarnation, op: Op::Recovered };
    let (log, command) = (dir.join(LOG_FOLDER), stencil_formats::encode(&command));
    Ok(stencil_consensus::recover(&log, access, &command, accepts_loss).await?)
}

/// The same as [`serve`], on a listener that is bound already.
pub async fn serve_on(mut listener: Listener, config: Config) -> Result<(), ServeError> {
    let Config { dir, machine, advertise, timeouts, trust_disk, has_witnesses, .. } = config;
    let process = Process {
        machine: machine.clone(),
        pid: std::process::id(),
        account: dir.metadata().ok().as_ref().map(std::os::unix::fs::MetadataExt::uid),
        data_dir: dir.display().to_string(),
        address: advertise.clone(),
        domain: config.domain,
        ..Process::default()
    };
    let thread = LogThread::start()?;
    let (folder, controllers) = (dir.join(LOG_FOLDER), config.controllers);
    let mut config = stencil_consensus::Config {
        machine: machine.0,
        only_joins: config.only_joins,
        starts_afresh: config.starts_afresh,
        awaits_node: has_witnesses,
        founding_mark: config.founding_mark,
        ..stencil_consensus::Config::new(folder, advertise, controllers, config.access)
    };
    config.timing.lease = Duration::from_millis(timeouts.leader_lease_ms());
    config.timing.failure = Duration::from_millis(timeouts.failure_ms());
    let mut reopened: Option<Instant> = None;
    loop {
        let (log, updates) = thread.handle.spawn(Log::open(config.clone())).await??;
        if trust_disk && reopened.is_none() {
            log.trust_disk();
        }
        let controller = Controller::new(process.clone()).with_timeouts(timeouts);
        let (cut_off, gate) = (CutOffCallers::new(timeouts), WitnessGate::new(has_witnesses));
        match run(controller, cut_off, gate, &mut listener, &log, updates).await {
            // The log's file may have been damaged while in use, which opening it finds and fixes.
            Err(ServeError::Log(_)) if reopened.is_none_or(|at| at.elapsed() > REOPEN_GAP) => {
                log.shutdown().await;
                reopened = Some(Instant::now());
            }
            outcome => return outcome,
        }
    }
}

async fn run(
    controller: Controller,
    cut_off: CutOffCallers,
    gate: WitnessGate,
    listener: &mut Listener,
    log: &Log,
    updates: mpsc::Receiver<Update>,
) -> Result<(), ServeError> {
    let (sender, inputs) = mpsc::channel(INPUTS_MAX);
    let ((ticker, ticks), (outputs, mut todos)) = (mpsc::channel(1), mpsc::channel(1));
    let mut connections = Connections::new(sender.clone());
    let turns =
        Turns { controller, cut_off, gate, log: log.clone(), inputs: sender, next_look_ms: 0 };
    let turns = turns.run(updates, inputs, ticks, outputs);
    let mut ended = tokio::task::spawn_blocking(|| Handle::current().block_on(turns));
    let mut timer = tokio::time::interval(Duration::from_millis(TICK_MS));
    timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            first = listener.accept() => {
                // After a failover every worker dials at once, and each has 3 s to be heard.
                let all = std::iter::successors(Some(first), |_| listener.try_accept());
                all.for_each(|connection| admit(connection, log, &mut connections));
            }
            Some(todo) = todos.recv() => {
                todo.into_iter().for_each(|(conn, it)| connections.carry_out(conn, it));
            }
            _ = timer.tick() => ticker.try_send(()).unwrap_or_default(),
            outcome = &mut ended => return outcome?,
        }
    }
}

fn admit(connection: Connection, log: &Log, connections: &mut Connections) {
    match connection.service() {
        Service::Raft | Service::Witness => log.serve(connection),
        _ => connections.add(connection),
    }
}

fn now(started: Instant) -> Now {
    let wall = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    Now { monotonic_us: started.elapsed().as_micros() as u64, wall_ms: wall.as_millis() as u64 }
}

/// A runtime that may be dropped from within another.
struct LogThread {
    handle: Handle,
    runtime: Option<Runtime>,
}

impl LogThread {
    fn start() -> std::io::Result<Self> {
        let name = format!("{}-log", std::thread::current().name().unwrap_or("stencil"));
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        // A commit passes through many short tasks, and each would wake a second thread in vain.
        let runtime = builder.worker_threads(1).thread_name(name).enable_all().build()?;
        Ok(Self { handle: runtime.handle().clone(), runtime: Some(runtime) })
    }
}

impl Drop for LogThread {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
