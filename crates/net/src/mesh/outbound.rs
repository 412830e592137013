//! A connection that this mesh dialled, and sends frames on.

use std::net::SocketAddr;

use mio::Token;
use mio::net::TcpStream;
use rustls::client::UnbufferedClientConnection;

use super::LINK_TIMEOUT;
use super::session::{CHUNK_BYTES, Session, TURN_BYTES};
use super::switchboard::Switchboard;
use crate::greeting::{self, PartialGreeting};
use crate::{Error, Service, frame, socket, tls};

pub(super) struct Outbound {
    session: Session<UnbufferedClientConnection>,
    greeted: bool,
    answer: PartialGreeting,
    /// Frames taken from the link's queue. Those before `batch_done` have been encrypted.
    batch: Vec<u8>,
    batch_done: usize,
    /// How many of the frames' bytes are encrypted but perhaps not written.
    unwritten: usize,
}

impl Outbound {
    pub fn dial(addr: SocketAddr, board: &Switchboard, token: Token) -> Result<Self, Error> {
        let socket = TcpStream::connect(addr)?;
        socket::tune(&socket, LINK_TIMEOUT)?;
        let config = board.access.tls.dialer.clone();
        let tls = UnbufferedClientConnection::new(config, tls::cluster_name())?;
        Ok(Self {
            session: Session::new(tls, socket, &board.registry, token)?,
            greeted: false,
            answer: PartialGreeting::default(),
            batch: Vec::new(),
            batch_done: 0,
            unwritten: 0,
        })
    }

    /// Whether the listener has accepted our greeting.
    pub fn is_established(&self) -> bool {
        self.answer.is_complete()
    }

    /// Moves the handshake on. After that, the only thing to read is the connection's end.
    pub fn converse(&mut self) -> Result<(), Error> {
        let request = greeting::request(Service::Peer);
        loop {
            let more = self.session.read(true)?.is_some();
            let send = if self.greeted { &[][..] } else { &request };
            self.greeted |= self.session.process(send, |mut input| {
                if let Some(answer) = self.answer.absorb(&mut input) {
                    greeting::check_answer(answer, Service::Peer)?;
                }
                match input {
                    [] => Ok(()),
                    _ => Err(Error::Garbage("data against the direction of a link".into())),
                }
            })?;
            if !more {
                return Ok(());
            }
        }
    }

    /// Sends until nothing is left, the socket is full or the turn is over; in the last two cases
    /// a poll event follows. `refill` swaps an empty buffer for the oldest frames that are
    /// queued. Returns how many of the frames' bytes were written.
    pub fn send(
        &mut self,
        board: &Switchboard,
        mut refill: impl FnMut(&mut Vec<u8>),
    ) -> Result<usize, Error> {
        let mut written = 0;
        while self.session.write()? && self.is_established() {
            written += std::mem::take(&mut self.unwritten);
            if self.batch_done == self.batch.len() {
                self.batch_done = 0;
                frame::recycle(&mut self.batch);
                refill(&mut self.batch);
            }
            let rest = &self.batch[self.batch_done..];
            if rest.is_empty() {
                break;
            }
            if written >= TURN_BYTES {
                self.session.resume_later(&board.registry)?;
                break;
            }
            let chunk = &rest[..rest.len().min(CHUNK_BYTES)];
            let encrypted = self.session.process(chunk, |_| Ok(()))?;
            assert!(encrypted, "an established session always takes data");
            self.batch_done += chunk.len();
            self.unwritten = chunk.len();
        }
        Ok(written)
    }
}
