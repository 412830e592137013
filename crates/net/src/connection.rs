//! An authenticated connection.

use std::net::SocketAddr;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::SockRef;
use tokio_rustls::TlsStream;

use crate::frame::CONTROLLER_FRAME_LIMIT;
use crate::read_ahead::{ReadAhead, Socket};
use crate::{Error, Receiver, Role, Sender, Service, halves, socket, tls};

/// How much is encrypted before it is handed to the system, so that bulk data takes few calls.
const SEND_BUFFER_BYTES: usize = 1 << 20;

/// An ordered, two-way stream of frames to an authenticated peer. Dropping it closes it.
#[derive(derive_more::Debug)]
#[debug("Connection({service:?} with {peer_addr})")]
pub struct Connection {
    sender: Sender,
    receiver: Receiver,
    service: Service,
    role: Role,
    peer_addr: SocketAddr,
    local_addr: SocketAddr,
    /// The size of the send buffer, once queueing has been limited.
    window_bytes: usize,
}

impl Connection {
    pub(crate) fn new(mut stream: TlsStream<Socket>, service: Service) -> Result<Self, Error> {
        match &mut stream {
            TlsStream::Client(tls) => tls.get_mut().1.set_buffer_limit(Some(SEND_BUFFER_BYTES)),
            TlsStream::Server(tls) => tls.get_mut().1.set_buffer_limit(Some(SEND_BUFFER_BYTES)),
        }
        let (socket, session) = (stream.get_ref().0.writer().as_ref(), stream.get_ref().1);
        let (peer_addr, local_addr) = (socket.peer_addr()?, socket.local_addr()?);
        let role = tls::peer_role(session);
        let is_dialer = matches!(stream, TlsStream::Client(_));
        let (mut sender, mut receiver) = halves::split(stream);
        if matches!(service, Service::Client | Service::Worker) {
            let limit = if is_dialer { &mut receiver.deframer.limit } else { &mut sender.limit };
            *limit = CONTROLLER_FRAME_LIMIT;
        }
        Ok(Self { sender, receiver, service, role, peer_addr, local_addr, window_bytes: 0 })
    }

    /// The service that the dialer named.
    pub fn service(&self) -> Service {
        self.service
    }

    /// The role in the peer's certificate.
    pub fn role(&self) -> Role {
        self.role
    }

    /// The other end's address.
    pub fn peer_addr(&self) -> SocketAddr {
        self.peer_addr
    }

    /// This end's address, which shows by which interface the peer is reached.
    pub fn local_addr(&self) -> SocketAddr {
        self.local_addr
    }

    /// The shortest round trip so far, or zero if the system does not tell.
    pub fn least_round_trip(&self) -> Duration {
        self.sender.stream.least_round_trip().unwrap_or_default()
    }

    /// See [`Sender::send`].
    pub async fn send(&mut self, message: &(impl Serialize + ?Sized)) -> Result<(), Error> {
        self.sender.send(message).await
    }

    /// See [`Sender::send_bytes`].
    pub async fn send_bytes(&mut self, payload: &[u8]) -> Result<(), Error> {
        self.sender.send_bytes(payload).await
    }

    /// See [`Receiver::recv`].
    pub async fn recv<T: DeserializeOwned>(&mut self) -> Result<T, Error> {
        self.receiver.recv().await
    }

    /// See [`Receiver::recv_bytes`].
    pub async fn recv_bytes(&mut self) -> Result<Vec<u8>, Error> {
        self.receiver.recv_bytes().await
    }

    /// Has the current runtime watch the connection from now on. A thread with a runtime of its own
    /// is then woken by the system, and not by way of the listener's thread.
    pub fn move_here(&mut self) -> Result<(), Error> {
        Ok(self.stream().with_socket(ReadAhead::move_here)?)
    }

    /// Has dropping it discard what is unsent, and tell the other end at once that it [was reset](Self::is_reset).
    pub fn reset_when_dropped(&self) {
        // A failure costs only time.
        self.stream().with_socket(|it| {
            _ = SockRef::from(it.writer().as_ref()).set_linger(Some(Duration::ZERO))
        });
    }

    /// Keeps so few bytes in flight that other traffic waits about `queueing_ms` behind them, unless that
    /// is zero. Call it before each bulk frame. `journal/pausing.md` has the measurements.
    pub fn limit_queueing(&mut self, queueing_ms: u32) {
        let limit = |it: &mut Socket| {
            socket::limit_queueing(it.writer().as_ref(), self.window_bytes, queueing_ms)
        };
        if queueing_ms > 0 {
            self.window_bytes = self.stream().with_socket(limit).unwrap_or(0);
        }
    }

    /// Whether the connection has failed, although some of what came may still be unread. It says so once.
    pub fn is_reset(&self) -> bool {
        self.stream().with_socket(|it| {
            matches!(SockRef::from(it.writer().as_ref()).take_error(), Ok(Some(_)))
        })
    }

    pub(crate) fn stream(&self) -> &halves::Stream {
        &self.sender.stream
    }

    /// Separates the directions, for use by different tasks. The socket closes when both are gone.
    pub fn split(self) -> (Sender, Receiver) {
        (self.sender, self.receiver)
    }
}

#[cfg(test)]
mod testing {
    use super::*;

    impl Connection {
        /// Sets the longest payload that this end sends or receives.
        pub(crate) fn set_frame_limit(&mut self, bytes: usize) {
            self.sender.limit = bytes;
            self.receiver.deframer.limit = bytes;
        }

        /// See [`Sender::queue`].
        pub(crate) fn queue(&mut self, frame: crate::Frame) -> Result<(), Error> {
            self.sender.queue(frame)
        }

        /// See [`Sender::flush`].
        pub(crate) async fn flush(&mut self) -> Result<(), Error> {
            self.sender.flush().await
        }
    }
}
