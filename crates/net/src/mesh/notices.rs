//! How other threads reach the polling thread.

use mio::{Token, Waker};
use parking_lot::Mutex;

/// What other threads tell the polling thread about a link. A link sends each notice at most once.
pub(super) enum Notice {
    /// The link is new, and needs a connection.
    Made(Token),
    /// The link has failed or been closed, and no longer needs a connection.
    Ended(Token),
    Failed(Token),
}

pub(super) struct Notices {
    waker: Waker,
    unread: Mutex<Vec<Notice>>,
}

impl Notices {
    pub fn new(waker: Waker) -> Self {
        Self { waker, unread: Mutex::default() }
    }

    pub fn post(&self, notice: Notice) {
        self.unread.lock().push(notice);
        self.wake();
    }

    pub fn take(&self) -> Vec<Notice> {
        std::mem::take(&mut self.unread.lock())
    }

    pub fn wake(&self) {
        self.waker.wake().expect("writing to our own eventfd cannot fail");
    }
}
