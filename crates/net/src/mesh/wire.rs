//! An encrypted socket, which the polling thread reads while any thread writes.

use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Release};
use std::time::Duration;

use mio::net::TcpStream;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use parking_lot::Mutex;

use super::buffer::Buffer;
use super::session::{CHUNK_BYTES, Say, Session};
use crate::{Error, Role, socket};

/// The most that one connection sends or receives before the others get their turn.
pub(super) const TURN_BYTES: usize = 1 << 20;
const INTEREST: Interest = Interest::READABLE.add(Interest::WRITABLE);

pub(super) struct Wire {
    socket: TcpStream,
    token: Token,
    registry: Arc<Registry>,
    /// Never held across a system call, which is where a thread is apt to lose its CPU.
    session: Mutex<Session>,
    /// Records taken from the session, that the socket is yet to take.
    writing: Mutex<Buffer>,
    /// There is more to write, and the next event is to see to it.
    stalled: AtomicBool,
}

/// The polling thread's buffers, which serve every wire.
pub(super) struct Scratch {
    records: Box<[u8]>,
    pub plaintext: Vec<u8>,
}

impl Default for Scratch {
    fn default() -> Self {
        Self { records: vec![0; CHUNK_BYTES].into(), plaintext: Vec::new() }
    }
}

impl Wire {
    pub fn new(
        mut socket: TcpStream,
        session: Session,
        registry: Arc<Registry>,
        token: Token,
    ) -> io::Result<Arc<Self>> {
        registry.register(&mut socket, token, INTEREST)?;
        let (session, writing, stalled) = (Mutex::new(session), Mutex::default(), false.into());
        Ok(Arc::new(Self { socket, token, registry, session, writing, stalled }))
    }

    /// Makes the socket fail once the peer has taken nothing for this long.
    pub fn set_timeout(&self, silence_max: Duration) -> io::Result<()> {
        socket::tune(&self.socket, silence_max)
    }

    /// Ends the connection. What has arrived can still be read, and the poller gets an event.
    pub fn shut_down(&self) {
        _ = self.socket.shutdown(std::net::Shutdown::Both);
    }

    /// How much of what was written the peer's system may not have.
    pub fn unacknowledged_bytes(&self) -> usize {
        socket::unacknowledged_bytes(&self.socket)
    }

    pub fn peer_role(&self) -> Role {
        self.session.lock().peer_role()
    }

    pub fn said_goodbye(&self) -> bool {
        self.session.lock().streams.said_goodbye
    }

    /// Reads once, and replaces `scratch.plaintext` with what that completes.
    ///
    /// A short read shows that no data is left, which saves a system call on nearly every frame.
    /// It says nothing of the stream's end, so after a `hangup` event it is not trusted.
    pub fn read(&self, hangup: bool, scratch: &mut Scratch) -> Result<Reading, Error> {
        scratch.plaintext.clear();
        let len = attempt(|| (&self.socket).read(&mut scratch.records))?.unwrap_or(0);
        let mut session = self.session.lock();
        if session.streams.heard_goodbye && len > 0 {
            return Err(Error::Garbage("data after a goodbye".into()));
        }
        session.streams.incoming.append(&scratch.records[..len]);
        session.process(Say::Nothing, &mut scratch.plaintext)?;
        let more = len == scratch.records.len() || (hangup && len > 0);
        Ok(Reading { more: more.then_some(len), goodbye: session.streams.heard_goodbye })
    }

    /// Encrypts `say` for the next write. Returns false before the handshake or after a goodbye.
    pub fn say(&self, say: Say<'_>) -> Result<bool, Error> {
        // `read` leaves no whole record behind, so there is no plaintext to lose.
        self.session.lock().process(say, &mut Vec::new())
    }

    /// Writes what has been encrypted. Unless the socket takes it all, this stalls the wire and
    /// returns false.
    pub fn write(&self) -> Result<bool, Error> {
        let mut writing = self.writing.lock();
        loop {
            if writing.is_empty() {
                let outgoing = &mut self.session.lock().streams.outgoing;
                if outgoing.is_empty() {
                    return Ok(true);
                }
                std::mem::swap(&mut *writing, outgoing);
            }
            match attempt(|| (&self.socket).write(writing.filled()))? {
                Some(len) => writing.consume(len),
                None => return self.stall().map(|()| false),
            }
        }
    }

    /// Leaves the rest of the writing to a later poll.
    pub fn stall(&self) -> Result<(), Error> {
        self.stalled.store(true, Release);
        // The event that said that there is room again may have come just before that.
        self.resume_later()
    }

    /// Whether the wire has stalled since this was last asked.
    pub fn take_stall(&self) -> bool {
        self.stalled.load(Acquire) && self.stalled.swap(false, AcqRel)
    }

    /// Has a later poll report the socket again if it is still ready. Events are edge-triggered,
    /// so whoever stops before the socket is exhausted must call this.
    pub fn resume_later(&self) -> Result<(), Error> {
        let socket = &mut SourceFd(&self.socket.as_raw_fd());
        Ok(self.registry.reregister(socket, self.token, INTEREST)?)
    }
}

/// What a read found, beside plaintext.
pub(super) struct Reading {
    /// The number of bytes, if the socket may hold more.
    pub more: Option<usize>,
    /// Whether the peer has said goodbye, now or earlier.
    pub goodbye: bool,
}

/// Runs a read or write. Returns `None` if it would block.
fn attempt(mut call: impl FnMut() -> io::Result<usize>) -> Result<Option<usize>, Error> {
    loop {
        return match call() {
            Ok(0) => Err(Error::Closed),
            Ok(len) => Ok(Some(len)),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(None),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
            Err(error) => Err(error.into()),
        };
    }
}
