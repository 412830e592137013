//! A connection's socket, which the polling thread reads while any thread writes.

use std::io;
use std::os::fd::AsRawFd;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Release};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use mio::net::TcpStream;
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use parking_lot::{Mutex, MutexGuard};
use socket2::SockRef;

use super::cipher::Sealer;
use super::record::RecordWriter;
use crate::{Error, socket};

/// The most that one connection sends or receives before the others get their turn.
pub(super) const TURN_BYTES: usize = 1 << 20;
const INTEREST: Interest = Interest::READABLE.add(Interest::WRITABLE);

pub(super) struct Wire {
    pub socket: TcpStream,
    token: Token,
    registry: Arc<Registry>,
    /// This is set once the opening is over. The thread that reads never locks it.
    writer: OnceLock<Mutex<RecordWriter>>,
    /// Whether there is more to write, which the handler of the next event must do.
    stalled: AtomicBool,
}

impl Wire {
    pub fn new(
        mut socket: TcpStream,
        registry: Arc<Registry>,
        token: Token,
    ) -> io::Result<Arc<Self>> {
        registry.register(&mut socket, token, INTEREST)?;
        let (writer, stalled) = Default::default();
        Ok(Arc::new(Self { socket, token, registry, writer, stalled }))
    }

    pub fn on_opened(&self, sealer: Sealer) {
        self.writer.get_or_init(|| Mutex::new(RecordWriter::new(sealer)));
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

    pub fn writer(&self) -> MutexGuard<'_, RecordWriter> {
        self.writer.get().expect("records are written only to an open connection").lock()
    }

    /// Writes what has been sealed. Unless the socket takes it all, this stalls the wire and
    /// returns false.
    pub fn write(&self, writer: &mut RecordWriter) -> Result<bool, Error> {
        let socket = SockRef::from(&self.socket);
        let is_done = writer.write(|slices| {
            attempt(|| socket.send_vectored_with_flags(slices, libc::MSG_NOSIGNAL))
        })?;
        if is_done { Ok(true) } else { self.stall().map(|()| false) }
    }

    /// Leaves the rest of the writing to a later poll.
    pub fn stall(&self) -> Result<(), Error> {
        self.stalled.store(true, Release);
        // The socket may have become writable before the flag was set, so another event is
        // requested.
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

/// Runs a read or write. Returns `None` if it would block.
pub(super) fn attempt(mut call: impl FnMut() -> io::Result<usize>) -> Result<Option<usize>, Error> {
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
