//! The handle through which any thread sends to one peer.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicUsize};

use mio::Token;
use parking_lot::{Mutex, MutexGuard};
use stencil_model::Buffer;

use super::MESH_FRAME_LIMIT;
use super::notices::{Notice, Notices};
use super::outbound::Outbound;
use super::queue::{ATTACHMENT_BYTES, FRAME_OVERHEAD_BYTES, Queue};
use super::wire::Wire;
use crate::Error;
use crate::frame::{self, SPARE_BYTES_MAX};

/// A link breaks beyond this backlog, to protect the process's memory. Senders pace themselves far
/// below it.
const BACKLOG_BYTES_MAX: usize = 4 * MESH_FRAME_LIMIT;

/// An ordered stream of frames to one peer's [`Mesh`](super::Mesh).
///
/// The peer receives a prefix of the frames pushed, each whole and once: all of them, unless the
/// link breaks. A connection that fails is replaced, and the link breaks only if that cannot be done
/// in time. There is no order between links, so the last frames of a broken one can arrive after
/// the first of its replacement.
#[derive(derive_more::Debug)]
#[debug("Link({addr})")]
pub struct Link {
    pub(super) token: Token,
    addr: SocketAddr,
    notices: Arc<Notices>,
    queue: Mutex<Queue>,
    backlog: AtomicUsize,
    /// Calls of `drive` not yet served. The thread that raises this from zero serves them all.
    requests: AtomicUsize,
    /// This is locked by the thread that serves `drive`, and by the poller when the link changes
    /// its connection.
    outbound: Mutex<Outbound>,
    established: AtomicBool,
    broken: AtomicBool,
}

impl Link {
    pub(super) fn new(token: Token, addr: SocketAddr, notices: Arc<Notices>) -> Self {
        Self {
            token,
            addr,
            notices,
            queue: Mutex::default(),
            backlog: AtomicUsize::new(0),
            requests: AtomicUsize::new(0),
            outbound: Mutex::default(),
            established: AtomicBool::new(false),
            broken: AtomicBool::new(false),
        }
    }

    /// The peer's address.
    pub fn addr(&self) -> SocketAddr {
        self.addr
    }

    /// Queues one frame, made of `parts` joined, for the next [`Self::flush`]. A broken link
    /// discards it. A frame over [`MESH_FRAME_LIMIT`], or a backlog of four times that, breaks
    /// the link.
    pub fn push(&self, parts: &[&[u8]]) {
        self.enqueue(parts, None).unwrap_or_else(|error| self.fail(&error));
    }

    /// Like [`Self::push`], for the frame that is `header` and then `payload`. Where a copy would
    /// cost more, the link takes the payload's memory and leaves it some other, with any contents.
    pub fn push_buffer(&self, header: &[u8], payload: &mut Buffer) {
        if !ATTACHMENT_BYTES.contains(&payload.len()) {
            return self.push(&[header, payload]);
        }
        self.enqueue(&[header], Some(payload)).unwrap_or_else(|error| self.fail(&error));
    }

    /// Encrypts and writes what is queued, waiting for neither the socket nor another thread.
    /// Later polls finish whatever this leaves, as they do before the link is established.
    pub fn flush(&self) {
        self.drive();
    }

    /// Frees the memory of frames that have arrived, which the link would otherwise keep for later
    /// ones. Call it after a burst that will not recur. It may wait for one turn of a flush.
    pub fn trim(&self) {
        self.outbound.lock().recycle_acknowledged(&self.queue);
        self.queue.lock().drop_spares();
    }

    /// Bytes pushed and not yet handed to the operating system. Zero if the link is broken.
    pub fn backlog(&self) -> usize {
        let backlog = self.backlog.load(Acquire);
        if self.is_broken() { 0 } else { backlog }
    }

    /// The backlog, and what the operating system has yet to deliver. It falls while a slow link
    /// carries anything. It may wait for one turn of a flush.
    pub fn undelivered(&self) -> usize {
        self.backlog().saturating_add(self.outbound.lock().unacknowledged_bytes())
    }

    /// Whether the peer has accepted the link. It stays true if the link then breaks.
    pub fn is_established(&self) -> bool {
        self.established.load(Acquire)
    }

    /// Whether the link has failed or been closed. It never recovers.
    pub fn is_broken(&self) -> bool {
        self.broken.load(Acquire)
    }

    /// Whether it has worked, and now waits for the network to deliver something or to let it
    /// reconnect. One that a thread is writing to does not.
    pub fn is_stalled(&self) -> bool {
        self.is_established()
            && !self.is_broken()
            && self.outbound.try_lock().is_some_and(|outbound| outbound.is_stalled())
    }

    /// How many records it has sent so far.
    pub(super) fn sent(&self) -> u64 {
        self.outbound.lock().sent
    }

    /// Sends on `wire` from now on, after the `received` records that the peer has. The link has no
    /// wire: it is new, or has lost its last.
    pub(super) fn attach(&self, wire: Arc<Wire>, received: u64) -> Result<(), Error> {
        {
            let mut outbound = self.outbound.lock();
            if self.is_broken() {
                return Ok(());
            }
            outbound.attach(wire, self.token, received)?;
        }
        self.established.store(true, Release);
        self.drive();
        Ok(())
    }

    /// Lets go of a wire that has failed.
    pub(super) fn detach(&self) {
        self.outbound.lock().detach();
    }

    pub(super) fn fail(&self, error: &Error) {
        if !self.close() {
            return;
        }
        match error {
            // A peer that has gone is normal here. The owner of the mesh decides whether that
            // matters.
            Error::Closed | Error::Io(_) => {
                tracing::debug!(peer = %self.addr, %error, "link broke")
            }
            _ => tracing::warn!(peer = %self.addr, %error, "link broke"),
        }
        self.notices.post(Notice::Failed(self.token));
    }

    /// Returns whether the link was still unbroken.
    pub(super) fn close(&self) -> bool {
        let was_broken = self.broken.swap(true, AcqRel);
        *self.queue.lock() = Queue::default();
        self.drive();
        if !was_broken {
            self.notices.post(Notice::Ended(self.token));
        }
        !was_broken
    }

    fn enqueue(&self, parts: &[&[u8]], attachment: Option<&mut Buffer>) -> Result<(), Error> {
        let attached = attachment.as_ref().map_or(0, |attachment| attachment.len());
        let len = parts.iter().map(|part| part.len()).sum::<usize>() + attached;
        let len = FRAME_OVERHEAD_BYTES + frame::check_len(len, MESH_FRAME_LIMIT)?;
        let backlog = self.backlog.fetch_add(len, Relaxed);
        if backlog + len > BACKLOG_BYTES_MAX {
            return Err(Error::Backlog(backlog));
        }
        if len > SPARE_BYTES_MAX {
            // The poller takes the queue's lock too, so a long copy must happen outside it.
            let mut own = Queue::default();
            own.push(parts, attachment);
            self.open_queue()?.append(own);
        } else {
            self.open_queue()?.push(parts, attachment);
        }
        Ok(())
    }

    fn open_queue(&self) -> Result<MutexGuard<'_, Queue>, Error> {
        Some(self.queue.lock()).filter(|_| !self.is_broken()).ok_or(Error::Closed)
    }

    /// Makes sure that some thread runs `serve` after this call began. A plain `try_lock` would
    /// strand a frame that was pushed just as the lock's holder was leaving.
    fn drive(&self) {
        if self.requests.fetch_add(1, AcqRel) > 0 {
            return;
        }
        let mut pending = 1;
        while pending > 0 {
            self.serve();
            pending = self.requests.fetch_sub(pending, AcqRel) - pending;
        }
    }

    fn serve(&self) {
        let mut outbound = self.outbound.lock();
        if self.is_broken() {
            return *outbound = Outbound::default();
        }
        // After an error the poller sees the connection end, and dials another.
        if outbound.send(&self.queue).is_err() {
            outbound.detach();
        }
        self.backlog.fetch_sub(outbound.take_written(), Release);
    }
}
