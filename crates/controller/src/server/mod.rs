//! Connects a [`Controller`] to sockets, clocks and the replicated log.
//!
//! Connections are served by the caller's runtime. The log has threads of its own, and the
//! controller runs beside them a batch of inputs at a time, so that none can hold up a heartbeat.

mod callers;
mod connections;
mod turn;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use callers::CutOffCallers;
use connections::{Connections, Input};
use stencil_consensus::{Log, Update};
use stencil_net::{Access, Connection, Listener, Service};
use stencil_protocol::status::Process;
use stencil_protocol::{FailureDomain, Incarnation, MachineName, Timeouts};
use tokio::runtime::Runtime;
use tokio::sync::mpsc;
use turn::Turns;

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
/// and returns its address.
pub async fn recover(dir: &Path, access: &Access) -> Result<String, ServeError> {
    let (time_ms, incarnation) = (now(Instant::now()).wall_ms, Incarnation(rand::random()));
    let command = Command { time_ms, incarnation, op: Op::Recovered };
    let (log, command) = (dir.join(LOG_FOLDER), stencil_formats::encode(&command));
    Ok(stencil_consensus::recover(&log, access.cluster_id(), &command).await?)
}

/// The same as [`serve`], on a listener that is bound already.
pub async fn serve_on(mut listener: Listener, config: Config) -> Result<(), ServeError> {
    let Config {
        dir,
        machine,
        domain,
        advertise,
        controllers,
        access,
        timeouts,
        trust_disk,
        only_joins,
        ..
    } = config;
    let process = Process {
        machine: machine.clone(),
        pid: std::process::id(),
        data_dir: dir.display().to_string(),
        address: advertise.clone(),
        domain,
        ..Process::default()
    };
    let threads = LogThreads::start()?;
    let mut config =
        stencil_consensus::Config::new(dir.join(LOG_FOLDER), advertise, controllers, access);
    config.only_joins = only_joins;
    config.timing.lease = Duration::from_millis(timeouts.leader_lease_ms());
    config.timing.failure = Duration::from_millis(timeouts.failure_ms());
    config.machine = machine.0;
    let mut reopened: Option<Instant> = None;
    loop {
        let (log, updates) = threads.handle.spawn(Log::open(config.clone())).await??;
        if trust_disk && reopened.is_none() {
            log.trust_disk();
        }
        let controller = Controller::new(process.clone()).with_timeouts(timeouts);
        match run(controller, CutOffCallers::new(timeouts), &mut listener, &log, updates).await {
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
    listener: &mut Listener,
    log: &Log,
    mut updates: mpsc::Receiver<Update>,
) -> Result<(), ServeError> {
    let (sender, mut inputs) = mpsc::channel(INPUTS_MAX);
    let mut connections = Connections::new(sender.clone());
    let mut turns =
        Turns { controller, cut_off, log: log.clone(), inputs: sender, next_look_ms: 0 };
    let mut ticks = tokio::time::interval(Duration::from_millis(TICK_MS));
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    let started = Instant::now();
    loop {
        let mut batch = Vec::new();
        tokio::select! {
            connection = listener.accept() => {
                admit(connection, log, &mut connections);
                continue;
            }
            update = updates.recv() => {
                batch.push(Input::Log(update.ok_or_else(|| ServeError::Log("it ended".into()))?));
            }
            input = inputs.recv() => batch.extend(input),
            _ = ticks.tick() => {}
        }
        // All of them: after a failover every worker dials at once, and each has 3 s to be heard.
        while let Some(connection) = listener.try_accept() {
            admit(connection, log, &mut connections);
        }
        batch.extend(
            std::iter::from_fn(|| updates.try_recv().ok()).map(Input::Log).take(INPUTS_MAX),
        );
        batch.extend(std::iter::from_fn(|| inputs.try_recv().ok()).take(INPUTS_MAX));
        connections.note_closed(&batch);

        let now = now(started);
        let turn = tokio::task::spawn_blocking(move || (turns.take(now, batch), turns));
        let todo;
        (todo, turns) = turn.await?;
        todo?.into_iter().for_each(|(conn, instruction)| connections.carry_out(conn, instruction));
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
struct LogThreads {
    handle: tokio::runtime::Handle,
    runtime: Option<Runtime>,
}

impl LogThreads {
    fn start() -> std::io::Result<Self> {
        let name = format!("{}-log", std::thread::current().name().unwrap_or("stencil"));
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(2).thread_name(name).enable_all().build()?;
        Ok(Self { handle: runtime.handle().clone(), runtime: Some(runtime) })
    }
}

impl Drop for LogThreads {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
