//! Every connection of a mesh, and which link uses which (`journal/halo-transport.md`).
//!
//! Each link dials. If the mesh with the greater id then holds both a circuit that it dialled and
//! one that the same peer dialled, its link moves to the peer's. The link says goodbye at the end of
//! a frame, and sends no more until the peer's own goodbye shows that all was read. So frames
//! keep their order, and none is lost without the link breaking.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use mio::Token;
use mio::net::TcpStream;

use super::Link;
use super::circuit::{Circuit, Duty};
use super::opening::MeshId;
use super::session::Session;
use super::switchboard::Switchboard;
use super::wire::{Scratch, Wire};
use crate::{Error, socket};

pub(super) struct Circuits {
    board: Arc<Switchboard>,
    /// One that was dialled has its link's token.
    all: BTreeMap<Token, Circuit>,
    /// For each link that has moved or is moving, its new circuit.
    moved: BTreeMap<Token, Token>,
    /// The newest circuits that may pair up, by the peer and by whether we dialled.
    single: BTreeMap<(MeshId, bool), Token>,
    scratch: Scratch,
    /// Whether our links stay on their own circuits if those are over the loopback.
    pub keeps_loopback_apart: bool,
}

impl Circuits {
    pub fn new(board: Arc<Switchboard>) -> Self {
        let (all, moved, single, scratch) = Default::default();
        Self { board, all, moved, single, scratch, keeps_loopback_apart: false }
    }

    pub fn dial(&mut self, token: Token) {
        let Some(link) = self.board.find(token).filter(|link| !link.is_broken()) else { return };
        let socket = TcpStream::connect(link.addr()).map_err(Error::from);
        if let Err(error) = socket.and_then(|it| self.add(token, it, link.addr(), Some(&link))) {
            link.fail(&error);
        }
    }

    pub fn accept(&mut self, token: Token, socket: TcpStream, addr: SocketAddr) {
        if let Err(error) = self.add(token, socket, addr, None) {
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
        let received = circuit.receive(self.board.id, hangup, &mut self.scratch, deliver);
        let outcome = received.and_then(|()| circuit.resume());
        let opened = circuit.opening.peer().filter(|_| !was_open);
        // The peer hangs up as soon as it has answered a goodbye, which is no failure.
        if circuit.heard_goodbye && self.on_goodbye(token) {
            return None;
        }
        match outcome {
            Ok(()) => self.on_opened(token, opened?),
            Err(error) => {
                self.fail(token, &error);
                None
            }
        }
    }

    pub fn on_link_ended(&mut self, link: Token) {
        for token in self.moved.remove(&link).into_iter().chain([link]) {
            self.retire(token);
        }
    }

    /// A circuit's deadline has passed. Returns whether it needs another.
    pub fn expire(&mut self, token: Token) -> bool {
        let Some(circuit) = self.all.get_mut(&token) else { return false };
        match &mut circuit.duty {
            // Until then a big frame is under way, and the socket has its own timeout.
            Duty::Releases { .. } if !circuit.wire.said_goodbye() => return true,
            Duty::Releases { awaited, .. } => {
                if awaited.get_or_insert_with(Instant::now).elapsed() < self.board.link_timeout {
                    return true;
                }
            }
            _ if circuit.opening.peer().is_none() => {}
            _ => return false,
        }
        self.fail(token, &Error::TimedOut(self.board.link_timeout));
        false
    }

    fn add(
        &mut self,
        token: Token,
        socket: TcpStream,
        addr: SocketAddr,
        link: Option<&Arc<Link>>,
    ) -> Result<(), Error> {
        // It is for a sender to notice a failure soon. A mere receiver only frees its memory.
        let (session, timeout) = match link {
            Some(_) => (Session::dialer(&self.board.access)?, self.board.link_timeout),
            None => (Session::listener(&self.board.access)?, socket::SILENCE_MAX),
        };
        let wire = Wire::new(socket, session, self.board.registry.clone(), token)?;
        wire.set_timeout(timeout)?;
        self.all.insert(token, Circuit::new(wire, addr, link.cloned()));
        Ok(())
    }

    fn on_opened(&mut self, token: Token, peer: MeshId) -> Option<Token> {
        let circuit = self.all.get(&token)?;
        let is_dialer = circuit.opening.is_dialer;
        let stays_apart = self.keeps_loopback_apart && circuit.addr.ip().is_loopback();
        self.attach(token);
        if stays_apart || peer >= self.board.id {
            return None;
        }
        self.single.insert((peer, is_dialer), token);
        let (&ours, &theirs) =
            self.single.get(&(peer, true)).zip(self.single.get(&(peer, false)))?;
        let (Duty::Carries(link), Duty::Spare) = (&self.all[&ours].duty, &self.all[&theirs].duty)
        else {
            return None;
        };
        let link = link.clone();
        self.all[&theirs].wire.set_timeout(self.board.link_timeout).ok()?;
        self.all.get_mut(&theirs)?.duty = Duty::Awaits(link.clone());
        self.moved.insert(ours, theirs);
        link.leave_wire();
        let old = self.all.get_mut(&ours)?;
        old.duty = Duty::Releases { link, awaited: old.wire.said_goodbye().then(Instant::now) };
        Some(ours)
    }

    /// Gives a circuit's wire to the link that it awaits.
    fn attach(&mut self, token: Token) {
        if let Some(circuit) = self.all.get_mut(&token)
            && let Duty::Awaits(link) = &circuit.duty
        {
            link.attach(circuit.wire.clone());
            circuit.duty = Duty::Carries(link.clone());
        }
    }

    /// The peer will send no more on this circuit. Returns whether the circuit is gone.
    fn on_goodbye(&mut self, token: Token) -> bool {
        let circuit = &self.all[&token];
        match circuit.duty {
            Duty::Releases { .. } if circuit.wire.said_goodbye() => {
                self.remove(token);
                self.moved.get(&token).copied().into_iter().for_each(|next| self.attach(next));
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

    fn fail(&mut self, token: Token, error: &Error) {
        let Some(circuit) = self.remove(token) else { return };
        match circuit.link() {
            Some(link) => link.fail(error),
            None => error.log_refusal(circuit.addr),
        }
    }

    fn remove(&mut self, token: Token) -> Option<Circuit> {
        let circuit = self.all.remove(&token)?;
        let key = circuit.opening.peer().map(|peer| (peer, circuit.opening.is_dialer));
        if let Some(key) = key.filter(|key| self.single.get(key) == Some(&token)) {
            self.single.remove(&key);
        }
        Some(circuit)
    }
}
