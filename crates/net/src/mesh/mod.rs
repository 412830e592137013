//! The worker-to-worker transport, driven by the threads that compute.
//!
//! A [`Link`] carries frames one way, and starts on a connection that it dials. When two meshes
//! have links to each other, one of them uses the other's connection, so that TCP's
//! acknowledgements ride on frames (`connections.rs`). Any thread sends; only the polling one receives.
//!
//! A connection opens with TLS (`opening.rs`), and then carries records that are encrypted in place
//! (`record.rs`). Frames are packed into records in `queue.rs`, and unpacked in `inbound.rs`.

mod allowance;
pub(crate) mod cipher;
mod connection;
mod connections;
pub(crate) mod inbound;
mod link;
mod mesh_state;
mod notices;
pub(crate) mod opening;
mod outbound;
mod poller;
pub(crate) mod queue;
pub(crate) mod record;
mod wire;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stencil_model::Buffer;

pub use self::link::Link;
use self::mesh_state::MeshState;
use self::poller::Poller;
use crate::{Access, Error, Role, socket};

/// The longest frame that a [`Link`] carries.
pub const MESH_FRAME_LIMIT: usize = 1 << 30;

/// How long a [`Link`] waits for a peer that does not respond.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkTimeouts {
    /// A connection is replaced once the peer has taken no data for this long.
    pub silence: Duration,
    /// The link breaks once it has had no connection for this long, in one outage or in several
    /// that follow each other closely.
    pub reconnect: Duration,
}

impl Default for LinkTimeouts {
    fn default() -> Self {
        Self { silence: Duration::from_secs(4), reconnect: Duration::from_secs(12) }
    }
}

/// What [`Mesh::poll`] reports.
#[derive(Debug, PartialEq, Eq)]
pub enum Event<'a> {
    /// A frame from some peer.
    Frame {
        /// The parts that it pushed, joined, but for an attachment. They have no alignment.
        bytes: &'a [u8],
        /// The payload of [`Link::push_buffer`], if that travelled in its own memory. The receiver
        /// may keep it by swapping it for a spare.
        attachment: Option<&'a mut Buffer>,
    },
    /// A link to this address failed, and frames pushed to it may be lost. Reported once a link.
    Broken(SocketAddr),
}

/// One worker's end of the halo network.
///
/// It has no thread of its own. Nothing is accepted or received except in [`Self::poll`], so some
/// thread must poll well within the [`LinkTimeouts`], or peers may take this end for dead.
///
/// ```
/// # fn main() -> Result<(), Box<dyn std::error::Error>> {
/// use stencil_net::{Access, Event, Mesh};
///
/// let mesh = Mesh::bind("127.0.0.1:0".parse()?, &Access::generate()?.0)?;
/// let link = mesh.link(mesh.local_addr());
/// link.push(&[b"stamp", b"halo"]);
/// link.flush();
/// let mut arrived = false;
/// while !arrived {
///     mesh.poll(None, &mut |event| {
///         assert_eq!(event, Event::Frame { bytes: b"stamphalo", attachment: None });
///         arrived = true;
///     });
/// }
/// # Ok(()) }
/// ```
pub struct Mesh {
    local_addr: SocketAddr,
    state: Arc<MeshState>,
    poller: Mutex<Poller>,
}

impl Mesh {
    /// Listens on `addr`. Needs [`Role::Cluster`].
    pub fn bind(addr: SocketAddr, access: &Access) -> Result<Self, Error> {
        if access.role() != Role::Cluster {
            return Err(Error::Forbidden);
        }
        let listener =
            socket::listen(addr).map_err(|cause| Error::Bind { addr: addr.to_string(), cause })?;
        let local_addr = listener.local_addr()?;
        let poll = mio::Poll::new()?;
        let state = Arc::new(MeshState::new(poll.registry(), access.clone())?);
        let poller = Mutex::new(Poller::new(poll, listener, state.clone())?);
        Ok(Self { local_addr, state, poller })
    }

    /// Replaces the default timeouts.
    pub fn set_timeouts(&mut self, timeouts: LinkTimeouts) {
        self.poller.get_mut().connections().timeouts = timeouts;
    }

    /// The address listened on, with the port that the system chose if it was 0.
    pub fn local_addr(&self) -> SocketAddr {
        self.local_addr
    }

    /// The link to the mesh at `addr`. If there is none, or it is broken, this starts to dial a new
    /// one without waiting. It takes a lock, so keep the result rather than asking for each frame.
    pub fn link(&self, addr: SocketAddr) -> Arc<Link> {
        self.state.link(addr)
    }

    /// Drops a link for all who hold it, **abandoning its backlog**. It counts as broken from now
    /// on, but no [`Event::Broken`] follows, even if it had already failed.
    pub fn close(&self, link: &Link) {
        self.state.forget(link.token);
        link.close();
    }

    /// Waits until there is something to do or `timeout` passes, and does a bounded amount of it.
    /// It may return early, and without an event. A timeout other than zero is rounded up to whole
    /// milliseconds. If another thread is polling, this first waits for it.
    ///
    /// `on_event` may use the mesh and its links freely, except to call `poll`.
    pub fn poll(&self, timeout: Option<Duration>, on_event: &mut impl FnMut(Event<'_>)) {
        self.poller.lock().poll(timeout, on_event);
    }

    /// Makes the poll that is waiting return, or the next one if none is.
    pub fn wake(&self) {
        self.state.notices.wake();
    }
}

impl Drop for Mesh {
    fn drop(&mut self) {
        for link in self.state.forget_all() {
            link.close();
        }
    }
}

#[cfg(test)]
mod testing {
    use super::*;

    impl Mesh {
        /// Like [`Self::poll`], but returns false at once if another thread is polling.
        pub(crate) fn try_poll(
            &self,
            timeout: Option<Duration>,
            on_event: &mut impl FnMut(Event<'_>),
        ) -> bool {
            self.poller.try_lock().map(|mut poller| poller.poll(timeout, on_event)).is_some()
        }

        /// Ends every connection. Another thread may be polling.
        pub(crate) fn sever_all(&self) {
            // One thread must wait for the lock while another wakes the poll. If one did both in turn,
            // a poll that shares its CPU could be asleep again before each wait began.
            std::thread::scope(|scope| {
                let severing = scope.spawn(|| self.poller.lock().connections().sever_all());
                while !severing.is_finished() {
                    self.wake();
                    std::thread::sleep(Duration::from_millis(1));
                }
            });
        }
    }
}
