//! Gives the engine threads and sockets.
//!
//! One lock guards the engine, and tasks do not need it. The threads that compute also drive the network between their
//! tasks, as MPI ranks do, so a halo never waits for another thread to be scheduled.

mod activity;
mod attempts;
mod backstop;
mod coalesce;
mod compute;
mod links;
mod mail;
mod pin;
mod report_pace;
mod sampler;
mod session;
mod shared;
mod spin_policy;
mod tracer;
mod transfers;

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use stencil_model::{Iteration, KernelLoader, PartitionId};
use stencil_net::{Access, LinkTimeouts, Mesh};
use stencil_protocol::account::SampleSlot;
use stencil_protocol::worker::WorkerInfo;
use stencil_protocol::{Incarnation, JobId, WorkerName};
use tokio::sync::watch;

use self::shared::Shared;
use self::transfers::Transfers;
use crate::Engine;

/// How to run a worker.
pub struct Config {
    /// Its name.
    pub name: WorkerName,
    /// Which run of it this is.
    pub incarnation: Incarnation,
    /// How many tasks it runs at once.
    pub cores: u32,
    /// The CPU for each core, or none to leave that to the system.
    pub cpus: Vec<usize>,
    /// How much it may hold.
    pub memory_bytes: u64,
    /// Where it listens for other workers, with port 0 for any.
    pub listen: SocketAddr,
    /// Where they reach it.
    pub advertise: IpAddr,
    /// The cluster's credentials.
    pub access: Access,
    /// The cluster's failure detection settings.
    pub timeouts: stencil_protocol::Timeouts,
    /// Loads the kernels that jobs declare.
    pub loader: Arc<dyn KernelLoader>,
    /// The leader's address, as the node knows it. The worker reconnects at each change.
    pub leader: watch::Receiver<Option<String>>,
    /// Where it gathers a sample of its cores' time, for its node.
    pub sample: SampleSlot,
    /// Told of each task, so that a crash can be pinned on one.
    pub observer: Arc<dyn TaskObserver>,
}

/// Watches kernels run. It is called on the core's own thread, and must be quick.
pub trait TaskObserver: Send + Sync {
    /// This core is about to run a kernel. A fused task says so again for each band.
    fn begin(
        &self,
        core: usize,
        job: JobId,
        kernel: &str,
        partition: PartitionId,
        iteration: Iteration,
    );
    /// It has returned.
    fn end(&self, core: usize);
}

/// Why a worker could not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// It could not listen.
    #[error(transparent)]
    Net(#[from] stencil_net::Error),
    /// It could not make its threads.
    #[error("cannot start a thread: {0}; raise the limit on processes (`ulimit -u`)")]
    Thread(#[from] std::io::Error),
}

/// Runs a worker for as long as the process lives, or until `config.leader` is closed.
pub async fn serve(config: Config) -> Result<(), StartError> {
    let Config { name, incarnation, cores, memory_bytes, access, timeouts, .. } = config;
    let mut mesh = Mesh::bind(config.listen, &access)?;
    mesh.set_timeouts(LinkTimeouts {
        silence: Duration::from_millis(timeouts.link_ms()),
        reconnect: Duration::from_millis(timeouts.link_reconnect_ms()),
    });
    let address = SocketAddr::new(config.advertise, mesh.local_addr().port());
    let info = WorkerInfo { name, incarnation, address, cores, memory_bytes };
    let transfers = Transfers::new(access.clone(), timeouts, cores as usize)?;
    let shared = Shared::new(Engine::new(info, config.loader), cores as usize, mesh, transfers);
    let pins = pin::Pins::new();
    if !config.cpus.is_empty() {
        let (pins, shared) = (pins.clone(), shared.clone());
        spawn("pins".to_owned(), move || {
            pins.watch(|| shared.is_assigned(), |rests| shared.set_resting(rests))
        })?;
    }
    let attempt_check = attempts::start(access.clone(), config.leader.clone());
    for index in 0..cores as usize {
        let (shared, observer, pins) = (shared.clone(), config.observer.clone(), pins.clone());
        let (cpu, attempt_check) = (config.cpus.get(index).copied(), attempt_check.clone());
        spawn(format!("core-{index}"), move || {
            cpu.into_iter().for_each(|cpu| pins.pin(cpu));
            stencil_kernels::check_attempts_with(attempt_check);
            compute::run(&shared, index, cpu.is_some(), &*observer)
        })?;
    }
    let watched = shared.clone();
    spawn("backstop".to_owned(), move || backstop::run(&watched, timeouts, config.sample))?;
    session::follow_leader(&shared, &access, config.leader).await;
    Ok(())
}

/// Starts a thread whose panic ends the process: the node then restarts the worker, where a
/// missing thread would hang the job.
fn spawn(name: String, body: impl FnOnce() + Send + 'static) -> std::io::Result<()> {
    let guarded = move || {
        if std::panic::catch_unwind(std::panic::AssertUnwindSafe(body)).is_err() {
            std::process::abort();
        }
    };
    let stack_bytes = stencil_forensics::faults::stack_bytes();
    std::thread::Builder::new().name(name).stack_size(stack_bytes).spawn(guarded).map(drop)
}
