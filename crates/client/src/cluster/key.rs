//! The keys that make requests safe to repeat.

use rand::RngExt;
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;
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
            // The thread's generator would give the same keys in every child that this process forks.
            Self::Fresh => RetryKey(UnwrapErr(SysRng).random()),
            Self::First(key) | Self::Again(key) => key,
        }
    }
}
