//! The engine behind its lock, and how threads wake each other.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use stencil_net::{Event, Link, Mesh};
use stencil_protocol::Seat;
use stencil_protocol::worker::FromWorker;
use tokio::sync::mpsc::UnboundedSender;

use super::coalesce::Coalescer;
use super::links::{Links, Unflushed};
use super::transfers::Transfers;
use crate::{Action, Engine};

/// The lock is held for about a microsecond, and sleeping on it costs fifty.
const LOCK_SPINS: u32 = 2_000;

pub struct Shared {
    state: Mutex<State>,
    /// Where idle cores sleep, all but the one that waits on the network.
    idle: Condvar,
    /// A copy of [`Engine::ready`], for idle cores to watch without the lock.
    ready: AtomicUsize,
    pub mesh: Mesh,
}

pub struct State {
    pub engine: Engine,
    /// The current session. It needs no bound, since the worker only ever answers the leader.
    pub to_leader: Option<UnboundedSender<FromWorker>>,
    /// Idle cores that are awake, and will see a ready task by themselves.
    pub spinning: usize,
    /// Whether an idle core is asleep on the network.
    pub listening: bool,
    pub coalescer: Coalescer,
    links: Links,
    transfers: Transfers,
}

impl State {
    /// Adds the links whose halos should wait no longer.
    pub fn release_halos(&mut self, now: Instant, unflushed: &mut Unflushed) {
        let links = self.coalescer.release(now).filter_map(|address| self.links.existing(address));
        links.for_each(|link| unflushed.add(link));
    }
}

impl Shared {
    pub fn new(engine: Engine, cores: usize, mesh: Mesh, transfers: Transfers) -> Arc<Self> {
        let (links, coalescer) = (Links::default(), Coalescer::new(cores));
        let state = State {
            engine,
            to_leader: None,
            spinning: 0,
            listening: false,
            coalescer,
            links,
            transfers,
        };
        Arc::new(Self {
            state: Mutex::new(state),
            idle: Condvar::new(),
            ready: AtomicUsize::new(0),
            mesh,
        })
    }

    pub fn lock(&self) -> MutexGuard<'_, State> {
        for _ in 0..LOCK_SPINS {
            if let Some(state) = self.state.try_lock() {
                return state;
            }
            std::hint::spin_loop();
        }
        self.state.lock()
    }

    /// Gives the engine an event from a thread that runs no tasks, and does all that follows.
    pub fn with<T>(self: &Arc<Self>, event: impl FnOnce(&mut State) -> T) -> T {
        let (mut state, mut unflushed) = (self.lock(), Unflushed::default());
        let result = event(&mut state);
        self.dispatch(&mut state, &mut unflushed);
        self.unlock_and_wake(state);
        unflushed.flush();
        result
    }

    /// Starts the engine's actions. That happens under the lock, which keeps them in order.
    pub fn dispatch(self: &Arc<Self>, state: &mut State, unflushed: &mut Unflushed) {
        while let Some(action) = state.engine.poll() {
            match action {
                Action::Tell(message) => drop(state.to_leader.as_ref().map(|to| to.send(message))),
                Action::HangUp => state.to_leader = None,
                Action::Send(address, frame) => {
                    unflushed.push(state.links.get(&self.mesh, address), &[&frame])
                }
                Action::Redial(address) => state.links.close(&self.mesh, address),
                Action::Save(seat, write, data) => state.transfers.save(self, seat, write, data),
                Action::Restore(seat, reads) => state.transfers.restore(self, seat, reads),
                Action::Vacate { keep_saving } => {
                    state.links.close_all(&self.mesh);
                    state.transfers.cancel(keep_saving);
                }
            }
        }
        let ready = state.engine.ready();
        if self.ready.load(Ordering::Relaxed) != ready {
            self.ready.store(ready, Ordering::Relaxed);
        }
    }

    /// Unlocks, and wakes one core if there is a task for it or no idle core watches the network.
    /// That core does the same in its turn.
    pub fn unlock_and_wake(&self, state: MutexGuard<'_, State>) {
        let (has_work, listening) = (state.engine.ready() > state.spinning, state.listening);
        let unwatched = state.spinning == 0 && !listening;
        drop(state);
        if (has_work || unwatched) && !self.idle.notify_one() && listening {
            self.mesh.wake();
        }
    }

    pub fn sleep(&self, state: &mut MutexGuard<'_, State>) {
        self.idle.wait(state);
    }

    pub fn has_ready_task(&self) -> bool {
        self.ready.load(Ordering::Relaxed) > 0
    }

    /// The link to `address`, unless `seat` has been given up.
    pub fn link(&self, seat: Option<Seat>, address: SocketAddr) -> Option<Arc<Link>> {
        let mut state = self.lock();
        (state.engine.seat() == seat).then(|| state.links.get(&self.mesh, address).clone())
    }

    /// Gives the engine what the network has brought, unless another thread is doing that.
    /// The caller must wake cores for the tasks that this makes ready.
    pub fn poll(self: &Arc<Self>, unflushed: &mut Unflushed) {
        self.mesh.try_poll(Some(Duration::ZERO), &mut |event| self.on_event(event, unflushed));
    }

    /// Like [`Self::poll`], but first waits for the network or for a wake-up.
    pub fn listen(self: &Arc<Self>, unflushed: &mut Unflushed) {
        self.mesh.poll(None, &mut |event| self.on_event(event, unflushed));
    }

    /// Does what the cores do between tasks, in case they are all inside long ones.
    pub fn tend_network(self: &Arc<Self>) {
        let mut unflushed = Unflushed::default();
        self.poll(&mut unflushed);
        unflushed.flush();
        self.with(|state| state.links.backlogged()).iter().for_each(|link| link.flush());
    }

    fn on_event(self: &Arc<Self>, event: Event<'_>, unflushed: &mut Unflushed) {
        let mut state = self.lock();
        match event {
            Event::Frame(frame) => state.engine.on_peer(frame),
            Event::Broken(address) => state.engine.on_link_broken(address),
        }
        self.dispatch(&mut state, unflushed);
    }
}
