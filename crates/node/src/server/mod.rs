//! The real node: sockets, processes and a timer around [`Node`].
//!
//! The loop's thread never touches the disk or starts a process, so heartbeats wait for neither.

mod call;
mod config;
mod driver;
mod launcher;
mod output;
mod refusals;
mod spool;
mod worker;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use stencil_checkpoint::{Folder, StoreError, StoreServer, mark_folder};
use stencil_protocol::node::Hello;
use stencil_protocol::{Incarnation, JobId};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio::time::MissedTickBehavior;

use crate::{Action, CallId, Node, TICK_MS};
pub use config::Config;
use launcher::Launcher;

const EVENTS_MAX: usize = 1024;

/// Why a node could not start.
#[derive(Debug, thiserror::Error)]
pub enum ServeError {
    /// Its store could not open its folder or its port.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The system refused it a thread.
    #[error("cannot start a thread: {0}; raise `ulimit -u`")]
    Thread(std::io::Error),
}

/// What a task around the loop has the loop do.
type Event = Box<dyn FnOnce(&mut Server) + Send>;

/// What those tasks share.
struct Shared {
    config: Config,
    launcher: Launcher,
    /// Held while a driver's folder is written, even once nobody waits for that any more.
    preparing: Arc<tokio::sync::Mutex<()>>,
    events: mpsc::Sender<Event>,
}

impl Shared {
    async fn tell(&self, event: impl FnOnce(&mut Server) + Send + 'static) {
        let _ = self.events.send(Box::new(event)).await;
    }
}

/// A task that ends when this is dropped.
struct Task(JoinHandle<()>);

impl Task {
    fn spawn(work: impl Future<Output = ()> + Send + 'static) -> Self {
        Self(tokio::spawn(work))
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}

struct Server {
    node: Node,
    shared: Arc<Shared>,
    store: StoreServer,
    calls: BTreeMap<CallId, call::Call>,
    workers: BTreeMap<u32, worker::Handle>,
    drivers: BTreeMap<JobId, Task>,
    has_stopped: bool,
}

/// Runs a node. Once `notice` completes, it has its machine drained, and returns.
pub async fn serve(
    config: Config,
    notice: impl Future<Output = ()> + Send + 'static,
) -> Result<(), ServeError> {
    let folder = config.data_dir.join("checkpoints");
    let store = StoreServer::start(&folder, config.store_listen(), &config.access).await?;
    let incarnation = Incarnation(rand::random());
    let marks = mark_folder(&Folder::new(&folder), &config.machine, incarnation)
        .map_err(|why| StoreError::Folder(folder, Box::new(why.into())))?;
    let hello = Hello {
        machine: config.machine.clone(),
        incarnation,
        store: SocketAddr::new(config.advertise, store.local_addr().port()),
        pid: std::process::id(),
        account: Some(rustix::process::geteuid().as_raw()),
        data_dir: config.data_dir.display().to_string(),
        marks,
        workers: Vec::new(),
        packs: Vec::new(),
        drivers: Vec::new(),
        domain: config.domain.clone(),
        is_leaving: false,
    };
    tracing::info!(machine = %hello.machine, store = %hello.store, "the node started");
    let (events, inbox) = mpsc::channel(EVENTS_MAX);
    let launcher = Launcher::start().map_err(ServeError::Thread)?;
    let server = Server {
        node: Node::new(hello, &config.controllers, config.workers),
        shared: Arc::new(Shared { config, launcher, events, preparing: Arc::default() }),
        store,
        calls: BTreeMap::new(),
        workers: BTreeMap::new(),
        drivers: BTreeMap::new(),
        has_stopped: false,
    };
    let shared = server.shared.clone();
    let _notice = Task::spawn(async move {
        notice.await;
        tracing::info!("the node has been told to stop, and has its machine drained first");
        shared.tell(|server| server.node.on_notice()).await;
    });
    server.run(inbox).await;
    tracing::info!("the node stopped");
    Ok(())
}

impl Server {
    async fn run(mut self, mut inbox: mpsc::Receiver<Event>) {
        let start = Instant::now();
        let mut ticks = tokio::time::interval(Duration::from_millis(TICK_MS));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (_, mut store_news) = self.store.subscribe();
        while !self.has_stopped {
            tokio::select! {
                biased;
                _ = ticks.tick() => self.node.on_tick(start.elapsed().as_millis() as u64),
                // Before the leader's orders, so that old news of a pack never follows its deletion.
                news = store_news.recv() => match news {
                    Some(news) => self.node.on_store(&news),
                    None => {
                        (_, store_news) = self.store.subscribe();
                        self.node.on_store_overflow();
                    }
                },
                Some(event) = inbox.recv() => event(&mut self),
            }
            while let Some(action) = self.node.poll() {
                self.perform(action);
            }
        }
    }

    fn perform(&mut self, action: Action) {
        let shared = || self.shared.clone();
        match action {
            Action::Dial(id, address) => {
                drop(self.calls.insert(id, call::dial(shared(), id, address)))
            }
            Action::Greet(id) => {
                let hello = self.node.hello(self.store.packs());
                self.perform(Action::Send(id, hello));
            }
            Action::Send(id, message) => {
                self.calls.get(&id).into_iter().for_each(|it| it.send(&message))
            }
            Action::HangUp(id) => drop(self.calls.remove(&id)),
            Action::StartWorker(index, incarnation) => {
                self.workers.insert(index, worker::start(shared(), index, incarnation));
            }
            Action::TellWorker(index, directive) => self.workers[&index].tell(directive),
            Action::InspectWorker(index) => self.workers[&index].inspect(),
            Action::KillWorker(index) => self.workers[&index].kill(),
            Action::Store(order) => self.store.obey(order),
            Action::StartDriver(start) => {
                let (job, run) = (start.job, driver::run(shared(), start, self.node.controllers()));
                self.drivers.insert(job, Task::spawn(run));
            }
            Action::StopDriver(job) => drop(self.drivers.remove(&job)),
            Action::Stop => self.has_stopped = true,
        }
    }
}
