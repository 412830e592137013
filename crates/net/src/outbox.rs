//! Sending without waiting.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use serde::Serialize;
use tokio::sync::mpsc;

use crate::halves::Stream;
use crate::{Error, Frame, Sender};

/// A bounded queue in front of a [`Sender`], emptied by a task of its own that writes frames in
/// batches. It lets one thread serve thousands of peers without waiting for the slowest.
///
/// A peer that falls too far behind is disconnected, so it never sees a gap. Whenever the outbox
/// closes, the connection's [`Receiver`](crate::Receiver) ends too, and that is the one place
/// where a caller needs to handle it. When the last clone is dropped, what is queued is still
/// sent, and then the peer is told that nothing more will come.
#[derive(Clone)]
pub struct Outbox {
    // Bounded by `Shared::backlog`, in bytes.
    frames: mpsc::UnboundedSender<Frame>,
    shared: Arc<Shared>,
}

struct Shared {
    stream: Stream,
    backlog: AtomicUsize,
    backlog_max: usize,
    closed: AtomicBool,
}

impl Shared {
    fn close(&self) {
        self.closed.store(true, Relaxed);
        self.stream.abort();
    }
}

impl Outbox {
    /// Starts the writing task on the current runtime. `backlog_max`, in bytes, should exceed the
    /// largest burst that is pushed at once.
    pub fn spawn(sender: Sender, backlog_max: usize) -> Self {
        let (frames, queue) = mpsc::unbounded_channel();
        let shared = Arc::new(Shared {
            stream: sender.stream.clone(),
            backlog: AtomicUsize::new(0),
            backlog_max,
            closed: AtomicBool::new(false),
        });
        let outbox = Self { frames, shared: shared.clone() };
        tokio::spawn(async move {
            match write(sender, queue, &shared).await {
                Ok(()) => return,
                Err(error @ Error::FrameTooLarge { .. }) => tracing::error!(%error, "cannot send"),
                Err(error) => tracing::debug!(%error, "cannot send"),
            }
            shared.close();
        });
        outbox
    }

    /// Queues a frame, from any thread. Returns false if the connection is closed, or was closed
    /// now because the frame does not fit. An empty queue takes a frame of any size.
    pub fn push(&self, frame: Frame) -> bool {
        if self.is_closed() {
            return false;
        }
        let backlog = self.shared.backlog.fetch_add(frame.wire_len(), Relaxed);
        if backlog > 0 && backlog + frame.wire_len() > self.shared.backlog_max {
            tracing::warn!(backlog, "closing a connection whose peer does not keep up");
            self.close();
            return false;
        }
        self.frames.send(frame).is_ok()
    }

    /// Encodes a message and pushes it. One that cannot be encoded closes the connection.
    pub fn send(&self, message: &(impl Serialize + ?Sized)) -> bool {
        match Frame::encode(message) {
            Ok(frame) => self.push(frame),
            Err(error) => {
                tracing::error!(%error, "cannot send");
                self.close();
                false
            }
        }
    }

    /// Whether the outbox overflowed, failed to write or was closed.
    pub fn is_closed(&self) -> bool {
        self.shared.closed.load(Relaxed)
    }

    /// Ends the connection in both directions now, abandoning what is queued.
    pub fn close(&self) {
        self.shared.close();
    }
}

async fn write(
    mut sender: Sender,
    mut queue: mpsc::UnboundedReceiver<Frame>,
    shared: &Shared,
) -> Result<(), Error> {
    while let Some(first) = queue.recv().await {
        let mut bytes = 0;
        let waiting = queue.len();
        let others = std::iter::from_fn(|| queue.try_recv().ok()).take(waiting);
        for frame in std::iter::once(first).chain(others) {
            bytes += frame.wire_len();
            sender.queue(frame)?;
        }
        sender.flush().await?;
        shared.backlog.fetch_sub(bytes, Relaxed);
    }
    sender.finish().await
}

#[cfg(test)]
mod testing {
    use super::*;

    impl Outbox {
        /// Bytes pushed and not yet handed to the operating system.
        pub(crate) fn backlog(&self) -> usize {
            self.shared.backlog.load(Relaxed)
        }
    }
}
