//! A node's checkpoint store, on the network.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use rustix::process::{Resource, getrlimit};
use stencil_net::{Access, Listener, Service};
use stencil_protocol::PackId;
use stencil_protocol::node::{FromNode, StoreOrder};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;

use super::session;
use super::session::{WRITES_MAX, Writes};
use crate::{Folder, Store, StoreError};

/// How many transfers and orders run at once. More wait to be accepted. Writes, which may take
/// minutes, get only half of the places.
const SESSIONS_MAX: usize = 2 * WRITES_MAX;
/// A write has up to ten files open, and any other session six. With these shares of the process's limit,
/// they take under two thirds of it, and leave the rest to the node and to callers that wait.
const LIMIT_PER_WRITE: usize = 32;
const LIMIT_PER_SESSION: usize = 12;
/// An idle thread stays for the next save, since starting one changes the address space four times.
const THREAD_IDLE_MAX: Duration = Duration::from_secs(3600);
const ORDERS_MAX: usize = 4096;
const EVENTS_MAX: usize = 65_536;

/// Serves a [`Store`] from threads of its own, and scrubs it. Dropping it stops them.
///
/// None of its methods waits for the disk.
pub struct StoreServer {
    store: Arc<Store<Folder>>,
    local_addr: SocketAddr,
    orders: mpsc::Sender<StoreOrder>,
}

impl StoreServer {
    /// Opens the store in `folder`, which is made if need be, and listens. The caller must see to
    /// it that no other store uses the folder.
    pub async fn start(
        folder: &Path,
        listen: SocketAddr,
        access: &Access,
    ) -> Result<Self, StoreError> {
        let (folder, access) = (folder.to_owned(), access.clone());
        let (started, outcome) = oneshot::channel();
        std::thread::Builder::new().name("store".into()).spawn(move || {
            let mut builder = Builder::new_current_thread();
            builder.enable_all().thread_name("store");
            builder.max_blocking_threads(SESSIONS_MAX).thread_keep_alive(THREAD_IDLE_MAX);
            match builder.build() {
                Ok(runtime) => runtime.block_on(run(folder, listen, access, started)),
                Err(error) => drop(started.send(Err(error.into()))),
            }
        })?;
        outcome.await.map_err(std::io::Error::other)?
    }

    /// Where it listens.
    pub fn local_addr(&self) -> SocketAddr {
        self.local_addr
    }

    /// Every pack that is synced to its disk, with its size.
    pub fn packs(&self) -> Vec<(PackId, u64)> {
        self.store.packs()
    }

    /// Every pack, and then each `Stored`, `Lost` and `NotStored` from that instant on. The stream
    /// ends at the next call, or if its reader falls far behind; it never skips an event.
    pub fn subscribe(&self) -> (Vec<(PackId, u64)>, mpsc::Receiver<FromNode>) {
        let (sender, events) = mpsc::channel(EVENTS_MAX);
        let mut sender = Some(sender);
        let forward = move |event| drop(sender.take_if(|sender| sender.try_send(event).is_err()));
        (self.store.watch(forward), events)
    }

    /// Starts to carry out the leader's order.
    pub fn obey(&self, order: StoreOrder) {
        // The leader repeats a copy after a while, and a deletion in the node's next session.
        if self.orders.try_send(order).is_err() {
            tracing::error!("the store is too far behind to take an order; check its disk");
        }
    }
}

async fn run(
    folder: PathBuf,
    listen: SocketAddr,
    access: Access,
    started: oneshot::Sender<Result<StoreServer, StoreError>>,
) {
    let (mut listener, store) = match open(folder, listen, &access).await {
        Ok(opened) => opened,
        Err(error) => return drop(started.send(Err(error))),
    };
    let (orders, mut inbox) = mpsc::channel(ORDERS_MAX);
    let server = StoreServer { store: store.clone(), local_addr: listener.local_addr(), orders };
    drop(started.send(Ok(server)));
    let mut sessions = Sessions { store, threads: JoinSet::new(), alive: watch::Sender::new(()) };
    sessions.spawn(async |store| session::scrub(store).await);
    let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |it| it as usize);
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let writes = Arc::new(Writes::new(cores, WRITES_MAX.min(files / LIMIT_PER_WRITE)));
    loop {
        let has_room = sessions.threads.len() < SESSIONS_MAX.min(files / LIMIT_PER_SESSION);
        tokio::select! {
            Some(_) = sessions.threads.join_next() => {}
            connection = listener.accept(), if has_room => {
                if connection.service() == Service::Store {
                    let (writes, access) = (writes.clone(), access.clone());
                    sessions.spawn_transfer(async move |store| session::serve(store, &access, &writes, connection).await);
                }
            }
            order = inbox.recv(), if has_room => {
                let (Some(order), access) = (order, access.clone()) else { break };
                sessions.spawn(async move |store| match order {
                    StoreOrder::Copy(pack, from) => session::copy(store, &access, pack, &from).await,
                    StoreOrder::Verify(checkpoint, packs) => store.verify(checkpoint, &packs),
                    StoreOrder::Renew(job, checkpoint) => store.renew(job, checkpoint),
                    StoreOrder::Confirm(id) => store.confirm(id),
                    StoreOrder::Delete(packs) => store.delete(&packs),
                    StoreOrder::Request(id, request) => store.run_store_request(id, &request),
                });
            }
        }
    }
    // The sessions need this thread to drive their sockets and timers until they have ended.
    drop((listener, sessions.alive));
    while sessions.threads.join_next().await.is_some() {}
}

async fn open(
    folder: PathBuf,
    listen: SocketAddr,
    access: &Access,
) -> Result<(Listener, Arc<Store<Folder>>), StoreError> {
    let listener = Listener::bind(listen, access).await?;
    let store = Store::open(Folder::new(&folder), access.cluster_id());
    Ok((listener, Arc::new(store.map_err(|why| StoreError::Folder(folder, Box::new(why)))?)))
}

struct Sessions {
    store: Arc<Store<Folder>>,
    threads: JoinSet<()>,
    /// Dropping it ends them.
    alive: watch::Sender<()>,
}

impl Sessions {
    fn spawn(&mut self, work: impl AsyncFnOnce(&Store<Folder>) + Send + 'static) {
        let session = self.session(work);
        self.threads.spawn_blocking(move || Handle::current().block_on(session()));
    }

    /// The same with a runtime of its own, so that this thread need not pass on each wake-up.
    fn spawn_transfer(&mut self, work: impl AsyncFnOnce(&Store<Folder>) + Send + 'static) {
        let session = self.session(work);
        self.threads.spawn_blocking(move || {
            match Builder::new_current_thread().enable_all().build() {
                Ok(runtime) => runtime.block_on(session()),
                Err(error) => tracing::warn!(%error, "cannot serve a transfer; raise `ulimit -Hn`"),
            }
        });
    }

    fn session<W: AsyncFnOnce(&Store<Folder>) + Send>(
        &self,
        work: W,
    ) -> impl AsyncFnOnce() + Send + use<W> {
        let (store, mut alive) = (self.store.clone(), self.alive.subscribe());
        async move || {
            tokio::select! {
                () = work(&store) => {}
                _ = alive.changed() => {}
            }
        }
    }
}
