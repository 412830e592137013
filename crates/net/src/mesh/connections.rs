//! Every connection of a mesh, and which link uses which (`journal/halo-transport.md`).
//!
//! Each link dials. If, when that connection opens, there is already one that the same peer dialled,
//! the link uses the peer's and gives up its own. TCP's acknowledgements then ride on frames. When
//! both dial at once, each finds the other's connection, and only the mesh with the greater id does so.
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
use super::opening::{Introduction, MeshId, Opening};
use super::wire::Wire;
use super::{Event, Link, LinkTimeouts};
use crate::{Error, socket};

/// The pause after a dial that failed.
const REDIAL_DELAY: Duration = Duration::from_millis(200);
/// A link breaks after this many connections in a row have opened and then carried nothing.
const FRUITLESS_MAX: u32 = 5;
/// A peer's link stays open for this many times as long as it would try to reconnect.
const STREAM_LIFETIMES: u32 = 20;

pub(super) struct MeshConnections {
    state: Arc<MeshState>,
    all: BTreeMap<Token, MeshConnection>,
    /// By the link's token.
    routes: BTreeMap<Token, Route>,
    /// When links are to dial, earliest first.
    dials: VecDeque<(Instant, Token)>,
    streams: Streams,
    pub timeouts: LinkTimeouts,
}

/// How one of our links reaches its peer.
#[derive(Default)]
struct Route {
    connection: Option<Token>,
    /// The mesh that first answered. If another later answers at that address, the link breaks,
    /// since that one lacks the earlier records.
    peer: Option<MeshId>,
    allowance: Allowance,
    /// How many records the peer had at the last opening, and how many openings in a row have shown
    /// no progress although records were outstanding.
    received: u64,
    fruitless: u32,
}

impl Route {
    fn is_connected_to(&self, peer: MeshId) -> bool {
        self.peer == Some(peer) && self.allowance.deadline.is_none()
    }
}

impl MeshConnections {
    pub fn new(state: Arc<MeshState>) -> Self {
        let (all, routes, dials, streams, timeouts) = Default::default();
        Self { state, all, routes, dials, streams, timeouts }
    }

    /// Dials for a link. Returns the new connection, which needs a deadline.
    pub fn dial(&mut self, link: Token) -> Option<Token> {
        let link = self.state.find(link).filter(|link| !link.is_broken())?;
        let (token, route) = (self.state.new_token(), self.routes.entry(link.token).or_default());
        let deadline = route.allowance.on_dial(Instant::now(), self.timeouts);
        route.connection = Some(token);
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

    /// Handles a socket's event.
    pub fn serve(&mut self, token: Token, hangup: bool, deliver: &mut impl FnMut(Event<'_>)) {
        if let Err(error) = self.try_serve(token, hangup, deliver) {
            self.fail(token, &error, deliver);
        }
    }

    pub fn on_link_ended(&mut self, link: Token) {
        if let Some(token) = self.routes.remove(&link).and_then(|route| route.connection) {
            self.retire(token);
        }
    }

    /// Checks a connection whose deadline has passed, or that must make way for newer ones. Returns
    /// whether it needs another deadline.
    pub fn expire(
        &mut self,
        token: Token,
        is_crowded: bool,
        deliver: &mut impl FnMut(Event<'_>),
    ) -> bool {
        let opening = self.all.get(&token).filter(|connection| connection.peer().is_none());
        let Some(connection) = opening else { return false };
        let is_dialled = !matches!(connection.purpose, Purpose::Spare);
        if Instant::now() < connection.open_by && (is_dialled || !is_crowded) {
            return true;
        }
        self.fail(token, &Error::TimedOut(self.timeouts.reconnect), deliver);
        false
    }

    fn add(
        &mut self,
        token: Token,
        socket: TcpStream,
        addr: SocketAddr,
        link: Option<&Arc<Link>>,
        open_by: Instant,
    ) -> Result<(), Error> {
        // A sender must notice a failure quickly. A connection that only receives needs a timeout
        // just to free its memory.
        let timeout = if link.is_some() { self.timeouts.silence } else { socket::SILENCE_MAX };
        let ours = link.map(|link| Introduction {
            mesh: self.state.id,
            number: link.token.0 as u64,
            has_link: false,
        });
        let opening = Opening::new(&self.state.access, ours)?;
        let wire = Wire::new(socket, self.state.registry.clone(), token)?;
        wire.set_timeout(timeout)?;
        self.all.insert(token, MeshConnection::new(wire, addr, link.cloned(), opening, open_by));
        Ok(())
    }

    fn try_serve(
        &mut self,
        token: Token,
        hangup: bool,
        deliver: &mut impl FnMut(Event<'_>),
    ) -> Result<(), Error> {
        let Some(connection) = self.all.get_mut(&token) else { return Ok(()) };
        let answer = |theirs: Introduction| Introduction {
            mesh: self.state.id,
            number: self.streams.received(theirs.mesh, theirs.number),
            has_link: self.routes.values().any(|route| route.is_connected_to(theirs.mesh)),
        };
        let opened = connection.open(answer)?;
        connection.receive(hangup, &mut self.streams, deliver)?;
        connection.resume()?;
        match (connection.link().cloned(), opened) {
            (Some(link), Some(theirs)) => self.on_dial_opened(token, link, theirs)?,
            (None, Some(_)) if matches!(connection.purpose, Purpose::Spent) => self.retire(token),
            (None, _) if connection.cursor.heard_goodbye => self.retire(token),
            _ => {}
        }
        Ok(())
    }

    /// Continues a link from what its peer has received, on the connection that it has `dialled`
    /// or on the peer's.
    fn on_dial_opened(
        &mut self,
        dialled: Token,
        link: Arc<Link>,
        Introduction { mesh: peer, number: received, has_link }: Introduction,
    ) -> Result<(), Error> {
        let Some(route) = self.routes.get_mut(&link.token) else { return Ok(()) };
        let is_forgotten = *route.peer.get_or_insert(peer) != peer || received > link.sent();
        if is_forgotten || route.fruitless >= FRUITLESS_MAX {
            link.fail(&Error::Closed);
            return Err(Error::Closed);
        }
        let is_fruitless = received == route.received && received < link.sent();
        route.fruitless = if is_fruitless { route.fruitless + 1 } else { 0 };
        route.received = received;
        // The peer's connection may have died unnoticed. So a link whose last connections delivered
        // nothing uses the one that it has dialled.
        let may_share = route.fruitless <= 1 && (has_link || peer < self.state.id);
        let shared = self.all.iter().rev().filter(|_| may_share).find(|(_, other)| {
            other.peer() == Some(peer) && matches!(other.purpose, Purpose::Spare)
        });
        let token = shared.map_or(dialled, |(&token, _)| token);
        let connection = self.all.get_mut(&token).expect("the connection was just seen");
        connection.wire.set_timeout(self.timeouts.silence)?;
        link.attach(connection.wire.clone(), received)?;
        (connection.purpose, route.connection) = (Purpose::Carries(link), Some(token));
        route.allowance.on_connected(Instant::now());
        if token != dialled {
            self.retire(dialled);
        }
        Ok(())
    }

    fn retire(&mut self, token: Token) {
        match self.all.get_mut(&token).map(MeshConnection::retire) {
            Some(Ok(true)) => drop(self.remove(token)),
            // The shutdown causes an event, whose handler reads what is left and then removes the
            // connection.
            Some(Err(_)) => self.all[&token].wire.shut_down(),
            Some(Ok(false)) | None => {}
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
        let deadline = route.allowance.deadline;
        if !is_transient(error) || deadline.is_some_and(|deadline| now >= deadline) {
            return link.fail(error);
        }
        link.detach();
        if deadline.is_some() {
            return self.dials.push_back((now + REDIAL_DELAY, link.token));
        }
        tracing::info!(peer = %link.addr(), %error, "a link lost its connection, and dials again");
        self.dials.push_front((now, link.token));
    }

    fn remove(&mut self, token: Token) -> Option<MeshConnection> {
        let connection = self.all.remove(&token)?;
        self.streams.release(&connection.cursor, STREAM_LIFETIMES * self.timeouts.reconnect);
        Some(connection)
    }
}

/// Whether another connection may do better. A peer that talks nonsense or refuses us would not.
fn is_transient(error: &Error) -> bool {
    matches!(error, Error::Closed | Error::Io(_) | Error::TimedOut(_))
}

#[cfg(test)]
mod testing {
    use super::*;

    impl MeshConnections {
        /// Ends every connection, as a reset from the network would.
        pub fn sever_all(&self) {
            self.all.values().for_each(|connection| connection.wire.shut_down());
        }
    }
}
