//! The keys that make requests safe to repeat.

use stencil_protocol::client::RetryKey;

/// The key under which a request is applied at most once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Key {
    /// A random one, which [`Error::Unknown`](crate::Error::Unknown) reveals.
    #[default]
    Fresh,
    /// One that the caller chose, and has never used.
    First(RetryKey),
    /// A key that may have been used before. The request then counts as refused only if a leader
    /// refuses it.
    Again(RetryKey),
}

impl Key {
    pub(super) fn resolve(self) -> RetryKey {
        match self {
            Self::Fresh => RetryKey(rand::random()),
            Self::First(key) | Self::Again(key) => key,
        }
    }
}
