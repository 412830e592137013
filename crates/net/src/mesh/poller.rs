//! The polling thread's work: accepting, receiving, finishing writes and timing out handshakes.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::net::TcpListener;
use mio::{Events, Interest, Poll, Token};

use super::Event;
use super::connections::MeshConnections;
use super::mesh_state::{LISTENER, MeshState, WAKER};
use super::notices::Notice;

/// The most sockets served, and the most accepted, in one poll.
const BATCH_MAX: usize = 64;
/// The pause after a failed accept, which usually means that the process is out of files.
const RETRY_DELAY: Duration = Duration::from_millis(5);

pub(super) struct Poller {
    poll: Poll,
    events: Events,
    sockets: Sockets,
}

struct Sockets {
    state: Arc<MeshState>,
    listener: TcpListener,
    /// When to accept again, if dialers may be waiting that no event will announce.
    accept_at: Option<Instant>,
    connections: MeshConnections,
    /// When each recent connection, in or out, is next checked for being open.
    /// Earliest first.
    deadlines: VecDeque<(Instant, Token)>,
}

impl Poller {
    pub fn new(
        poll: Poll,
        listener: std::net::TcpListener,
        state: Arc<MeshState>,
    ) -> io::Result<Self> {
        let mut listener = TcpListener::from_std(listener);
        poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
        let (connections, deadlines) = (MeshConnections::new(state.clone()), VecDeque::new());
        let sockets = Sockets { state, listener, accept_at: None, connections, deadlines };
        Ok(Self { poll, events: Events::with_capacity(BATCH_MAX), sockets })
    }

    pub fn connections(&mut self) -> &mut MeshConnections {
        &mut self.sockets.connections
    }

    pub fn poll(&mut self, timeout: Option<Duration>, on_event: &mut impl FnMut(Event<'_>)) {
        let timer = self.sockets.next_timer();
        let until_timer = timer.map(|at| at.saturating_duration_since(Instant::now()));
        match self.poll.poll(&mut self.events, timeout.into_iter().chain(until_timer).min()) {
            Err(error) if error.kind() == ErrorKind::Interrupted => return,
            outcome => outcome.expect("waiting on our own epoll cannot fail"),
        }
        for event in &self.events {
            match event.token() {
                WAKER => self.sockets.read_notices(on_event),
                LISTENER => self.sockets.accept(on_event),
                token => {
                    let hangup = event.is_read_closed() || event.is_error();
                    self.sockets.connections.serve(token, hangup, on_event);
                }
            }
        }
        if until_timer == Some(Duration::ZERO) {
            self.sockets.run_timers(on_event);
        }
    }
}

impl Sockets {
    fn read_notices(&mut self, on_event: &mut impl FnMut(Event<'_>)) {
        for notice in self.state.notices.take() {
            match notice {
                Notice::Made(token) => self.dial(token),
                Notice::Ended(token) => self.connections.on_link_ended(token),
                Notice::Failed(token) => {
                    if let Some(link) = self.state.forget(token) {
                        on_event(Event::Broken(link.addr()));
                    }
                }
            }
        }
    }

    fn dial(&mut self, link: Token) {
        if let Some(connection) = self.connections.dial(link) {
            self.start_deadline(connection);
        }
    }

    fn accept(&mut self, on_event: &mut impl FnMut(Event<'_>)) {
        let was_retrying = self.accept_at.take().is_some();
        for _ in 0..BATCH_MAX {
            match self.listener.accept() {
                Ok((socket, peer)) => {
                    self.make_room(on_event);
                    let token = self.state.new_token();
                    self.connections.accept(token, socket, peer);
                    self.start_deadline(token);
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                Err(error) => {
                    if !was_retrying {
                        tracing::warn!(%error, "cannot accept links; raise `ulimit -n`");
                    }
                    self.accept_at = Some(Instant::now() + RETRY_DELAY);
                    return;
                }
            }
        }
        self.accept_at = Some(Instant::now());
    }

    /// Drops the oldest handshake if there are too many. Our own dials are passed over.
    fn make_room(&mut self, on_event: &mut impl FnMut(Event<'_>)) {
        let count = self.deadlines.len();
        if count < crate::socket::handshakes_max() {
            return;
        }
        for _ in 0..count {
            self.expire_oldest(true, on_event);
            if self.deadlines.len() < count {
                return;
            }
        }
    }

    fn start_deadline(&mut self, token: Token) {
        self.deadlines.push_back((Instant::now() + self.connections.timeouts.silence, token));
    }

    fn next_timer(&self) -> Option<Instant> {
        let deadline = self.deadlines.front().map(|&(at, _)| at);
        [deadline, self.accept_at, self.connections.next_dial()].into_iter().flatten().min()
    }

    fn run_timers(&mut self, on_event: &mut impl FnMut(Event<'_>)) {
        let now = Instant::now();
        while self.deadlines.front().is_some_and(|&(at, _)| at <= now) {
            self.expire_oldest(false, on_event);
        }
        while let Some(link) = self.connections.take_due_link(now) {
            self.dial(link);
        }
        if self.accept_at.is_some_and(|at| at <= now) {
            self.accept(on_event);
        }
    }

    fn expire_oldest(&mut self, is_crowded: bool, on_event: &mut impl FnMut(Event<'_>)) {
        let Some((_, token)) = self.deadlines.pop_front() else { return };
        if self.connections.expire(token, is_crowded, on_event) {
            self.start_deadline(token);
        }
    }
}
