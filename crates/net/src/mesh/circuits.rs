//! Every connection of a mesh, and which link uses which (`journal/halo-transport.md`).
//!
//! Each link dials. If the mesh with the greater id then holds both a circuit that it dialled and
//! one that the same peer dialled, its link moves to the peer's. The link says goodbye at the end of
//! a frame, and sends no more until the peer's own goodbye shows that all was read. So frames
//! keep their order, and none is lost without the link breaking.
//!
//! If a circuit fails, its link dials again, and resends what the peer lacks
//! (`journal/reconnecting-links.md`).

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::Token;
use mio::net::TcpStream;

use super::allowance::Allowance;
use super::circuit::{Circuit, Duty};
use super::inbound::Streams;
use super::opening::MeshId;
use super::session::Session;
use super::switchboard::Switchboard;
use super::wire::{Scratch, Wire};
use super::{Link, LinkTimeouts};
use crate::{Error, socket};

/// The rest after a dial that failed.
const REDIAL_DELAY: Duration = Duration::from_millis(200);
/// A link breaks after this many connections in a row have opened and then carried nothing.
const FRUITLESS_MAX: u32 = 5;
/// A peer's link is remembered for this many times as long as it would try to reconnect.
const STREAM_LIFETIMES: u32 = 20;

pub(super) struct Circuits {
    board: Arc<Switchboard>,
    all: BTreeMap<Token, Circuit>,
    /// By the link's token.
    routes: BTreeMap<Token, Route>,
    /// The newest circuits that may pair up, by the peer and by whether we dialled.
    single: BTreeMap<(MeshId, bool), Token>,
    /// When links are to dial, earliest first.
    dials: VecDeque<(Instant, Token)>,
    streams: Streams,
    scratch: Scratch,
    pub timeouts: LinkTimeouts,
    /// Whether our links stay on their own circuits if those are over the loopback.
    pub keeps_loopback_apart: bool,
}

/// How one of our links reaches its peer.
#[derive(Default)]
struct Route {
    dialled: Option<Token>,
    /// The peer's circuit, if the link has moved or is moving there.
    adopted: Option<Token>,
    /// The mesh that first answered. A successor at its address knows nothing of the link.
    peer: Option<MeshId>,
    allowance: Allowance,
    /// What the peer had received at the last opening, and how often in a row that was too little.
    received: u64,
    fruitless: u32,
}

impl Circuits {
    pub fn new(board: Arc<Switchboard>) -> Self {
        let (all, routes, single, dials, streams, scratch, timeouts, keeps_loopback_apart) =
            Default::default();
        Self { board, all, routes, single, dials, streams, scratch, timeouts, keeps_loopback_apart }
    }

    /// Dials for a link. Returns the new circuit, which needs a deadline.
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

    /// Handles a socket's event. Returns a circuit that a link has begun to leave, which needs a
    /// deadline.
    pub fn serve(
        &mut self,
        token: Token,
        hangup: bool,
        deliver: &mut impl FnMut(&[u8]),
    ) -> Option<Token> {
        let circuit = self.all.get_mut(&token)?;
        let was_open = circuit.opening.peer().is_some();
        let (scratch, streams) = (&mut self.scratch, &mut self.streams);
        let received = circuit.receive(self.board.id, hangup, scratch, streams, deliver);
        let outcome = received.and_then(|_| circuit.resume());
        let opened = circuit.opening.peer().filter(|_| !was_open);
        // The peer hangs up as soon as it has answered a goodbye, which is no failure.
        if circuit.heard_goodbye && self.on_goodbye(token) {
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

    /// Checks a circuit whose deadline has passed, or that must make way for newer ones. Returns
    /// whether it needs another deadline.
    pub fn expire(
        &mut self,
        token: Token,
        is_crowded: bool,
        deliver: &mut impl FnMut(&[u8]),
    ) -> bool {
        let Some(circuit) = self.all.get_mut(&token) else { return false };
        let waited = match &mut circuit.duty {
            // Until then a big frame is under way, and the socket has its own timeout.
            Duty::Releases { .. } if !circuit.wire.said_goodbye() => return true,
            Duty::Releases { awaited, .. } => {
                if awaited.get_or_insert_with(Instant::now).elapsed() < self.timeouts.silence {
                    return true;
                }
                self.timeouts.silence
            }
            _ if circuit.opening.peer().is_some() => return false,
            Duty::Spare if is_crowded => self.timeouts.silence,
            _ if Instant::now() < circuit.open_by => return true,
            _ => self.timeouts.reconnect,
        };
        self.fail(token, &Error::TimedOut(waited), deliver);
        false
    }

    /// Ends every connection, as a reset from the network would.
    #[cfg(test)]
    pub fn sever_all(&self) {
        self.all.values().for_each(|circuit| circuit.wire.shut_down());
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
        let (session, timeout) = match link {
            Some(_) => (Session::dialer(&self.board.access)?, self.timeouts.silence),
            None => (Session::listener(&self.board.access)?, socket::SILENCE_MAX),
        };
        let wire = Wire::new(socket, session, self.board.registry.clone(), token)?;
        wire.set_timeout(timeout)?;
        self.all.insert(token, Circuit::new(wire, addr, link.cloned(), open_by));
        Ok(())
    }

    /// Continues the link that a circuit was dialled for, from what its peer has received.
    fn on_opened(&mut self, token: Token, peer: MeshId) -> Result<(), Error> {
        let Some(circuit) = self.all.get(&token) else { return Ok(()) };
        let (link, received) = (circuit.link().cloned(), circuit.opening.number());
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

    /// Begins to move our link, if this circuit makes one each way. Returns the one that it leaves.
    fn pair_up(&mut self, token: Token, peer: MeshId) -> Option<Token> {
        let circuit = self.all.get(&token)?;
        let stays_apart = self.keeps_loopback_apart && circuit.addr.ip().is_loopback();
        if stays_apart || peer >= self.board.id {
            return None;
        }
        self.single.insert((peer, circuit.opening.is_dialer()), token);
        let (&ours, &theirs) =
            self.single.get(&(peer, true)).zip(self.single.get(&(peer, false)))?;
        let (Duty::Carries(link), Duty::Spare) = (&self.all[&ours].duty, &self.all[&theirs].duty)
        else {
            return None;
        };
        let link = link.clone();
        self.all[&theirs].wire.set_timeout(self.timeouts.silence).ok()?;
        self.routes.get_mut(&link.token)?.adopted = Some(theirs);
        self.all.get_mut(&theirs)?.duty = Duty::Awaits(link.clone());
        link.leave_wire();
        let old = self.all.get_mut(&ours)?;
        old.duty = Duty::Releases { link, awaited: old.wire.said_goodbye().then(Instant::now) };
        Some(ours)
    }

    /// Gives a circuit's wire to the link that it awaits. The peer has `received` bytes of the
    /// link, or else all.
    fn attach(&mut self, token: Token, received: Option<u64>) -> Result<(), Error> {
        if let Some(circuit) = self.all.get_mut(&token)
            && let Duty::Awaits(link) = &circuit.duty
        {
            link.attach(circuit.wire.clone(), received.unwrap_or_else(|| link.sent()))?;
            circuit.duty = Duty::Carries(link.clone());
        }
        Ok(())
    }

    /// The peer will send no more on this circuit. Returns whether the circuit is gone.
    fn on_goodbye(&mut self, token: Token) -> bool {
        let circuit = &self.all[&token];
        self.streams.on_goodbye(&circuit.cursor);
        match &circuit.duty {
            Duty::Releases { link, .. } if circuit.wire.said_goodbye() => {
                let next = self.routes.get(&link.token).and_then(|route| route.adopted);
                self.remove(token);
                if let Some(next) = next.filter(|&next| self.attach(next, None).is_err()) {
                    self.all[&next].wire.shut_down();
                }
            }
            Duty::Spare | Duty::Spent => self.retire(token),
            _ => {}
        }
        !self.all.contains_key(&token)
    }

    fn retire(&mut self, token: Token) {
        if self.all.get_mut(&token).is_some_and(|circuit| circuit.retire().unwrap_or(true)) {
            self.remove(token);
        }
    }

    fn fail(&mut self, token: Token, error: &Error, deliver: &mut impl FnMut(&[u8])) {
        let Some(circuit) = self.all.get_mut(&token) else { return };
        if circuit.opening.peer().is_some() && is_transient(error) {
            // The peer has kept no copy of what our system acknowledged, so that must be read.
            circuit.wire.shut_down();
            let (id, scratch, streams) = (self.board.id, &mut self.scratch, &mut self.streams);
            while let Ok(true) = circuit.receive(id, true, scratch, streams, deliver) {}
        }
        let Some(circuit) = self.remove(token) else { return };
        match circuit.link() {
            Some(link) => self.reconnect(link, error),
            None => error.log_refusal(circuit.addr),
        }
    }

    /// Has a link that lost a circuit dial again, or breaks it.
    fn reconnect(&mut self, link: &Link, error: &Error) {
        let (Some(route), now) = (self.routes.get_mut(&link.token), Instant::now()) else { return };
        let deadline = route.allowance.deadline();
        if !is_transient(error) || deadline.is_some_and(|deadline| now >= deadline) {
            return link.fail(error);
        }
        link.detach();
        // A link that was moving has a second circuit.
        for token in route.dialled.take().into_iter().chain(route.adopted.take()) {
            if let Some(other) = self.all.get_mut(&token) {
                other.duty = Duty::Spent;
                other.wire.shut_down();
            }
        }
        if deadline.is_some() {
            return self.dials.push_back((now + REDIAL_DELAY, link.token));
        }
        tracing::info!(peer = %link.addr(), %error, "a link lost its connection, and dials again");
        self.dials.push_front((now, link.token));
    }

    fn remove(&mut self, token: Token) -> Option<Circuit> {
        let circuit = self.all.remove(&token)?;
        self.streams.release(&circuit.cursor, STREAM_LIFETIMES * self.timeouts.reconnect);
        let key = circuit.opening.peer().map(|peer| (peer, circuit.opening.is_dialer()));
        if let Some(key) = key.filter(|key| self.single.get(key) == Some(&token)) {
            self.single.remove(&key);
        }
        Some(circuit)
    }
}

/// Whether another connection may do better. A peer that talks nonsense or refuses us would not.
fn is_transient(error: &Error) -> bool {
    matches!(error, Error::Closed | Error::Io(_) | Error::TimedOut(_))
}
