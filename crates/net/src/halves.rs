//! The two directions of a connection.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::IoSlice;
use std::net::Shutdown;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::SockRef;
use tokio::io::{AsyncBufRead, AsyncWrite};
use tokio_rustls::TlsStream;

use crate::frame::{self, DEFAULT_FRAME_LIMIT, Deframer};
use crate::read_ahead::Socket;
use crate::{Error, Frame, socket};

/// How many queued frames are offered to TLS at once.
const GATHER_MAX: usize = 256;

/// The TLS session that both halves share. Its lock is never held across an await.
#[derive(Clone)]
pub(crate) struct Stream(Arc<Mutex<TlsStream<Socket>>>);

impl Stream {
    /// Ends both directions now, waking any task that waits on either.
    pub fn abort(&self) {
        // This fails only if the connection has already ended.
        let _ = SockRef::from(self.0.lock().get_ref().0.writer().as_ref()).shutdown(Shutdown::Both);
    }

    pub fn least_round_trip(&self) -> Option<Duration> {
        socket::least_round_trip(self.0.lock().get_ref().0.writer().as_ref())
    }

    /// Uses the socket beneath TLS.
    pub fn with_socket<T>(&self, call: impl FnOnce(&mut Socket) -> T) -> T {
        call(self.0.lock().get_mut().0)
    }

    /// Polls the socket beneath TLS.
    pub async fn on_socket<T>(
        &self,
        mut poll: impl FnMut(&mut Socket, &mut Context<'_>) -> Poll<T>,
    ) -> T {
        poll_fn(|cx| self.with_socket(|socket| poll(socket, cx))).await
    }

    async fn write(&self, slices: &[IoSlice<'_>]) -> Result<usize, Error> {
        match poll_fn(|cx| Pin::new(&mut *self.0.lock()).poll_write_vectored(cx, slices)).await? {
            0 => Err(Error::Closed),
            written => Ok(written),
        }
    }
}

pub(crate) fn split(tls: TlsStream<Socket>) -> (Sender, Receiver) {
    let stream = Stream(Arc::new(Mutex::new(tls)));
    let receiver =
        Receiver { stream: stream.clone(), deframer: Deframer::new(DEFAULT_FRAME_LIMIT) };
    (Sender { stream, queue: VecDeque::new(), limit: DEFAULT_FRAME_LIMIT }, receiver)
}

/// The sending half of a [`Connection`](crate::Connection).
pub struct Sender {
    pub(crate) stream: Stream,
    pub(crate) limit: usize,
    queue: VecDeque<Bytes>,
}

impl Sender {
    /// Sends a message. If this is cancelled, the rest of it goes out with the next send or flush.
    pub async fn send(&mut self, message: &(impl Serialize + ?Sized)) -> Result<(), Error> {
        self.queue(Frame::encode(message)?)?;
        self.flush().await
    }

    /// Sends one frame of raw bytes without first copying them. Cancelling this part way ends the
    /// connection, because the rest of the frame can no longer be sent.
    pub async fn send_bytes(&mut self, payload: &[u8]) -> Result<(), Error> {
        let header = frame::header(payload.len(), self.limit)?;
        self.write_queue().await?;
        let mut slices = &mut [IoSlice::new(&header), IoSlice::new(payload)][..];
        let mut torn = AbortOnDrop(Some(&self.stream));
        while !slices.is_empty() {
            let written = self.stream.write(slices).await?;
            IoSlice::advance_slices(&mut slices, written);
        }
        torn.0 = None;
        drop(torn);
        self.flush().await
    }

    /// Adds a frame to those that the next [`Self::flush`] sends together.
    pub fn queue(&mut self, frame: Frame) -> Result<(), Error> {
        frame::check_len(frame.payload().len(), self.limit)?;
        self.queue.push_back(frame.0);
        Ok(())
    }

    /// Hands everything queued to the operating system. Cancel-safe.
    pub async fn flush(&mut self) -> Result<(), Error> {
        self.write_queue().await?;
        Ok(poll_fn(|cx| Pin::new(&mut *self.stream.0.lock()).poll_flush(cx)).await?)
    }

    /// Flushes, then tells the peer that nothing more will come. Receiving still works.
    pub async fn finish(&mut self) -> Result<(), Error> {
        self.flush().await?;
        Ok(poll_fn(|cx| Pin::new(&mut *self.stream.0.lock()).poll_shutdown(cx)).await?)
    }

    async fn write_queue(&mut self) -> Result<(), Error> {
        while !self.queue.is_empty() {
            let slices: Vec<_> =
                self.queue.iter().take(GATHER_MAX).map(|bytes| IoSlice::new(bytes)).collect();
            let mut written = self.stream.write(&slices).await?;
            while let Some(sent) = self.queue.pop_front_if(|bytes| bytes.len() <= written) {
                written -= sent.len();
            }
            if let Some(partly_sent) = self.queue.front_mut() {
                partly_sent.advance(written);
            }
        }
        self.queue.shrink_to(16);
        Ok(())
    }
}

struct AbortOnDrop<'a>(Option<&'a Stream>);

impl Drop for AbortOnDrop<'_> {
    fn drop(&mut self) {
        if let Some(stream) = self.0 {
            stream.abort();
        }
    }
}

/// The receiving half of a [`Connection`](crate::Connection).
pub struct Receiver {
    stream: Stream,
    pub(crate) deframer: Deframer,
}

impl Receiver {
    /// Waits for the next message; [`Error::Closed`] if there will be none. Cancel-safe.
    pub async fn recv<T: DeserializeOwned>(&mut self) -> Result<T, Error> {
        Frame::decode(&self.recv_bytes().await?)
    }

    /// Waits for the next frame, and returns its payload. Cancel-safe.
    pub async fn recv_bytes(&mut self) -> Result<Vec<u8>, Error> {
        while !poll_fn(|cx| self.poll_piece(cx)).await? {}
        Ok(self.deframer.take())
    }

    /// Absorbs at most one TLS record, so that the sender never waits long for the lock.
    fn poll_piece(&mut self, cx: &mut Context<'_>) -> Poll<Result<bool, Error>> {
        let mut tls = self.stream.0.lock();
        let mut input = ready!(Pin::new(&mut *tls).poll_fill_buf(cx))?;
        let available = input.len();
        if available == 0 {
            return Poll::Ready(Err(Error::Closed));
        }
        let complete = self.deframer.absorb(&mut input);
        let consumed = available - input.len();
        Pin::new(&mut *tls).consume(consumed);
        Poll::Ready(complete)
    }
}
