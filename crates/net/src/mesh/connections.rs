//! Every connection of a mesh, and which link uses which (`journal/halo-transport.md`).
//!
//! Each link dials. If the mesh with the greater id then holds both a connection that it dialled and
//! one that the same peer dialled, its link moves to the peer's. The link says goodbye at the end of
//! a frame, and sends no more until the peer's own goodbye shows that all was read. So frames
//! keep their order, and none is lost without the link breaking.
//!
//! If a connection fails, its link dials again, and resends what the peer lacks
//! (`journal/reconnecting-links.md`).

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::Token;
use mio::net::TcpStream;

use super::allowance::Allowance;
use super::connection::{MeshConnection, Purpose};
use super::inbound::Streams;
use super::mesh_state::MeshState;
use super::opening::{MeshId, Opening};
use super::wire::Wire;
use super::{Event, Link, LinkTimeouts};
use crate::{Error, socket};

/// The rest after a dial that failed.
const REDIAL_DELAY: Duration = Duration::from_millis(200);
/// A link breaks after this many connections in a row have opened and then carried nothing.
const FRUITLESS_MAX: u32 = 5;
/// A peer's link is remembered for this many times as long as it would try to reconnect.
const STREAM_LIFETIMES: u32 = 20;

pub(super) struct MeshConnections {
    board: Arc<MeshState>,
    all: BTreeMap<Token, MeshConnection>,
    /// By the link's token.
    routes: BTreeMap<Token, Route>,
    /// The newest connections that may pair up, by the peer and by whether we dialled.
    single: BTreeMap<(MeshId, bool), Token>,
    /// When links are to dial, earliest first.
    dials: VecDeque<(Instant, Token)>,
    streams: Streams,
    pub timeouts: LinkTimeouts,
}

/// How one of our links reaches its peer.
#[derive(Default)]
struct Route {
    dialled: Option<Token>,
    /// The peer's connection, if the link has moved or is moving there.
    adopted: Option<Token>,
    /// The mesh that first answered. A successor at its address knows nothing of the link.
    peer: Option<MeshId>,
    allowance: Allowance,
    /// What the peer had received at the last opening, and how often in a row that was too little.
    received: u64,
    fruitless: u32,
}

impl MeshConnections {
    pub fn new(board: Arc<MeshState>) -> Self {
        let (all, routes, single, dials, streams, timeouts) = Default::default();
        Self { board, all, routes, single, dials, streams, timeouts }
    }

    /// Dials for a link. Returns the new connection, which needs a deadline.
    pub fn dial(&mut self, link: Token) -> Option<Token> {
        let link = self.board.find(link).filter(|link| !link.is_broken())?;
        let (token, route) = (self.board.new_token(), self.routes.entry(link.token).or_default());
        let deadline = route.allowance.on_dial(Instant::now(), self.timeouts);
        route.dialled = Some(token);
        let socket = TcpStream::connect(link.addr()).map_err(Error::from);
        let added = socket.and_then(|it| self.add(token, it, link.addr(), Some(&link), deadline));
        added.inspect_err(|error| self.reconnect(&link, error)).ok().map(|()| token)
    }

    /// When the next link is to dial again.
    pub fn next_dial(&self) -> Option<Instant> {
        self.dials.front().map(|&(at, _)| at)
    }

    /// A link whose time to dial again has come.
    pub fn take_due_link(&mut self, now: Instant) -> Option<Token> {
        self.dials.pop_front_if(|(at, _)| *at <= now).map(|(_, link)| link)
    }

    pub fn accept(&mut self, token: Token, socket: TcpStream, addr: SocketAddr) {
        let open_by = Instant::now() + self.timeouts.reconnect;
        if let Err(error) = self.add(token, socket, addr, None, open_by) {
            error.log_refusal(addr);
        }
    }

    /// Handles a socket's event. Returns a connection that a link has begun to leave, which needs a
    /// deadline.
    pub fn serve(
        &mut self,
        token: Token,
        hangup: bool,
        deliver: &mut impl FnMut(Event<'_>),
    ) -> Option<Token> {
        let connection = self.all.get_mut(&token)?;
        let was_open = connection.peer().is_some();
        let received = connection.receive(hangup, &mut self.streams, deliver);
        let outcome = received.and_then(|_| connection.resume());
        let opened = connection.peer().filter(|_| !was_open);
        // The peer hangs up as soon as it has answered a goodbye, which is no failure.
        if connection.cursor.heard_goodbye && self.on_goodbye(token) {
            return None;
        }
        match outcome.and_then(|()| opened.map_or(Ok(()), |peer| self.on_opened(token, peer))) {
            Ok(()) => self.pair_up(token, opened?),
            Err(error) => {
                self.fail(token, &error, deliver);
                None
            }
        }
    }

    pub fn on_link_ended(&mut self, link: Token) {
        let Some(route) = self.routes.remove(&link) else { return };
        route.adopted.into_iter().chain(route.dialled).for_each(|token| self.retire(token));
    }

    /// Checks a connection whose deadline has passed, or that must make way for newer ones. Returns
    /// whether it needs another deadline.
    pub fn expire(
        &mut self,
        token: Token,
        is_crowded: bool,
        deliver: &mut impl FnMut(Event<'_>),
    ) -> bool {
        let Some(connection) = self.all.get_mut(&token) else { return false };
        let (is_open, said_goodbye) = (connection.peer().is_some(), connection.said_goodbye());
        let waited = match &mut connection.purpose {
            // Until then a big frame is under way, and the socket has its own timeout.
            Purpose::Releases { .. } if !said_goodbye => return true,
            Purpose::Releases { awaited, .. } => {
                if awaited.get_or_insert_with(Instant::now).elapsed() < self.timeouts.silence {
                    return true;
                }
                self.timeouts.silence
            }
            _ if is_open => return false,
            Purpose::Spare if is_crowded => self.timeouts.silence,
            _ if Instant::now() < connection.open_by => return true,
            _ => self.timeouts.reconnect,
        };
        self.fail(token, &Error::TimedOut(waited), deliver);
        false
    }

    /// Ends every connection, as a reset from the network would.
    #[cfg(test)]
    pub fn sever_all(&self) {
        self.all.values().for_each(|connection| connection.wire.shut_down());
    }

    fn add(
        &mut self,
        token: Token,
        socket: TcpStream,
        addr: SocketAddr,
        link: Option<&Arc<Link>>,
        open_by: Instant,
    ) -> Result<(), Error> {
        // It is for a sender to notice a failure soon. A mere receiver only frees its memory.
        let timeout = if link.is_some() { self.timeouts.silence } else { socket::SILENCE_MAX };
        let opening = Opening::new(&self.board.access, self.board.id, link.map(|link| link.token))?;
        let wire = Wire::new(socket, self.board.registry.clone(), token)?;
        wire.set_timeout(timeout)?;
        self.all.insert(token, MeshConnection::new(wire, addr, link.cloned(), opening, open_by));
        Ok(())
    }

    /// Continues the link that a connection was dialled for, from what its peer has received.
    fn on_opened(&mut self, token: Token, peer: MeshId) -> Result<(), Error> {
        let Some(connection) = self.all.get(&token) else { return Ok(()) };
        let (link, received) = (connection.link().cloned(), connection.received_by_peer());
        let Some((route, link)) = link.and_then(|l| self.routes.get_mut(&l.token).zip(Some(l)))
        else {
            return Ok(());
        };
        if *route.peer.get_or_insert(peer) != peer || route.fruitless >= FRUITLESS_MAX {
            link.fail(&Error::Closed);
            return Err(Error::Closed);
        }
        let is_fruitless = received == route.received && received < link.sent();
        route.fruitless = if is_fruitless { route.fruitless + 1 } else { 0 };
        route.received = received;
        self.attach(token, Some(received))?;
        self.routes.entry(link.token).and_modify(|it| it.allowance.on_connected(Instant::now()));
        Ok(())
    }

    /// Begins to move our link, if this connection makes one each way. Returns the one that it leaves.
    fn pair_up(&mut self, token: Token, peer: MeshId) -> Option<Token> {
        let connection = self.all.get(&token)?;
        if peer >= self.board.id {
            return None;
        }
        self.single.insert((peer, connection.is_dialled), token);
        let (&ours, &theirs) =
            self.single.get(&(peer, true)).zip(self.single.get(&(peer, false)))?;
        let (Purpose::Carries(link), Purpose::Spare) =
            (&self.all[&ours].purpose, &self.all[&theirs].purpose)
        else {
            return None;
        };
        let link = link.clone();
        self.all[&theirs].wire.set_timeout(self.timeouts.silence).ok()?;
        self.routes.get_mut(&link.token)?.adopted = Some(theirs);
        self.all.get_mut(&theirs)?.purpose = Purpose::Awaits(link.clone());
        link.leave_wire();
        let old = self.all.get_mut(&ours)?;
        old.purpose = Purpose::Releases { link, awaited: old.said_goodbye().then(Instant::now) };
        Some(ours)
    }

    /// Gives a connection's wire to the link that it awaits. The peer has `received` records of the
    /// link, or else all.
    fn attach(&mut self, token: Token, received: Option<u64>) -> Result<(), Error> {
        if let Some(connection) = self.all.get_mut(&token)
            && let Purpose::Awaits(link) = &connection.purpose
        {
            link.attach(connection.wire.clone(), received.unwrap_or_else(|| link.sent()))?;
            connection.purpose = Purpose::Carries(link.clone());
        }
        Ok(())
    }

    /// The peer will send no more on this connection. Returns whether the connection is gone.
    fn on_goodbye(&mut self, token: Token) -> bool {
        let connection = &self.all[&token];
        match &connection.purpose {
            Purpose::Releases { link, .. } if connection.said_goodbye() => {
                let next = self.routes.get(&link.token).and_then(|route| route.adopted);
                self.remove(token);
                if let Some(next) = next.filter(|&next| self.attach(next, None).is_err()) {
                    self.all[&next].wire.shut_down();
                }
            }
            Purpose::Spare | Purpose::Spent => self.retire(token),
            _ => {}
        }
        !self.all.contains_key(&token)
    }

    fn retire(&mut self, token: Token) {
        if self.all.get_mut(&token).is_some_and(|connection| connection.retire().unwrap_or(true)) {
            self.remove(token);
        }
    }

    fn fail(&mut self, token: Token, error: &Error, deliver: &mut impl FnMut(Event<'_>)) {
        let Some(connection) = self.all.get_mut(&token) else { return };
        if connection.peer().is_some() && is_transient(error) {
            // The peer has kept no copy of what our system acknowledged, so that must be read.
            connection.wire.shut_down();
            while let Ok(true) = connection.receive(true, &mut self.streams, deliver) {}
        }
        let Some(connection) = self.remove(token) else { return };
        match connection.link() {
            Some(link) => self.reconnect(link, error),
            None => error.log_refusal(connection.addr),
        }
    }

    /// Has a link that lost a connection dial again, or breaks it.
    fn reconnect(&mut self, link: &Link, error: &Error) {
        let (Some(route), now) = (self.routes.get_mut(&link.token), Instant::now()) else { return };
        let deadline = route.allowance.deadline();
        if !is_transient(error) || deadline.is_some_and(|deadline| now >= deadline) {
            return link.fail(error);
        }
        link.detach();
        // A link that was moving has a second connection.
        for token in route.dialled.take().into_iter().chain(route.adopted.take()) {
            if let Some(other) = self.all.get_mut(&token) {
                other.purpose = Purpose::Spent;
                other.wire.shut_down();
            }
        }
        if deadline.is_some() {
            return self.dials.push_back((now + REDIAL_DELAY, link.token));
        }
        tracing::info!(peer = %link.addr(), %error, "a link lost its connection, and dials again");
        self.dials.push_front((now, link.token));
    }

    fn remove(&mut self, token: Token) -> Option<MeshConnection> {
        let connection = self.all.remove(&token)?;
        self.streams.release(&connection.cursor, STREAM_LIFETIMES * self.timeouts.reconnect);
        let key = connection.peer().map(|peer| (peer, connection.is_dialled));
        if let Some(key) = key.filter(|key| self.single.get(key) == Some(&token)) {
            self.single.remove(&key);
        }
        Some(connection)
    }
}

/// Whether another connection may do better. A peer that talks nonsense or refuses us would not.
fn is_transient(error: &Error) -> bool {
    matches!(error, Error::Closed | Error::Io(_) | Error::TimedOut(_))
}
