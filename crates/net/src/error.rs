//! What can go wrong with a connection.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use crate::Service;

/// Why a connection could not be made or used.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The listening socket could not be opened.
    #[error("cannot listen on {addr}: {cause}; choose a free port on one of this host's addresses")]
    Bind {
        /// The address asked for.
        addr: String,
        /// What the system said.
        cause: io::Error,
    },
    /// The name did not resolve, or nothing accepted the connection.
    #[error("cannot reach {addr}: {cause}; check the address, and that the process is running")]
    Unreachable {
        /// The address dialled.
        addr: String,
        /// What the system said.
        cause: io::Error,
    },
    /// Connecting and greeting took too long.
    #[error("the peer did not finish connecting in {0:?}; it may be down, paused or cut off")]
    TimedOut(Duration),
    /// One side did not accept the other's certificate.
    #[error("authentication failed ({0}); both sides need access files of the same cluster")]
    Unauthenticated(rustls::Error),
    /// The two sides run releases that cannot talk to each other.
    #[error("the peer speaks protocol {theirs} and we speak {ours}; run one release on both")]
    Version {
        /// Our [`PROTOCOL_VERSION`](crate::PROTOCOL_VERSION).
        ours: u32,
        /// The peer's.
        theirs: u32,
    },
    /// A client's access file was used for something that only the cluster may do.
    #[error("client.access only lets you drive jobs; the cluster's processes need cluster.access")]
    Forbidden,
    /// The listener is of another kind than the dialer expected.
    #[error("the listener does not offer the {0:?} service; check the address")]
    NotOffered(Service),
    /// The peer sent something that is not this protocol.
    #[error("the peer does not speak Stencil's protocol ({0}); check the address")]
    Garbage(String),
    /// A frame was longer than the connection allows.
    #[error("a frame of {len} bytes is over the limit of {limit}; send it in pieces")]
    FrameTooLarge {
        /// The payload's length.
        len: usize,
        /// The most that is allowed.
        limit: usize,
    },
    /// More was pushed to a link than it may hold.
    #[error("{0} bytes are waiting to be sent; pace pushes by the link's backlog")]
    Backlog(usize),
    /// A value's `Serialize` implementation failed.
    #[error("cannot encode a message: {0}")]
    Encode(postcard::Error),
    /// A frame did not hold the expected message.
    #[error("cannot decode a message ({0}); run one release on both sides")]
    Decode(postcard::Error),
    /// One side ended the connection.
    #[error("the connection is closed")]
    Closed,
    /// The connection failed.
    #[error("the connection failed: {0}")]
    Io(io::Error),
}

impl Error {
    /// Whether the cause is a wrong file, release or address, so that trying again will not help.
    pub fn is_misconfiguration(&self) -> bool {
        matches!(
            self,
            Self::Unauthenticated(_) | Self::Version { .. } | Self::Forbidden | Self::NotOffered(_)
        )
    }

    /// Logs why a dialer was dropped. One that only disconnected, as a port scan does, is logged at
    /// debug level.
    pub(crate) fn log_refusal(&self, peer: SocketAddr) {
        match self {
            Self::Closed | Self::Io(_) => tracing::debug!(%peer, error = %self, "a dialer left"),
            _ => tracing::warn!(%peer, error = %self, "dropped a dialer"),
        }
    }
}

impl From<rustls::Error> for Error {
    fn from(error: rustls::Error) -> Self {
        use rustls::Error::{AlertReceived, InvalidCertificate, NoCertificatesPresented};
        match error {
            InvalidCertificate(_) | NoCertificatesPresented => Self::Unauthenticated(error),
            AlertReceived(alert) if crate::tls::refuses_certificate(alert) => {
                Self::Unauthenticated(error)
            }
            _ => Self::Garbage(error.to_string()),
        }
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.downcast::<rustls::Error>() {
            Ok(error) => error.into(),
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Self::Closed,
            Err(error) => Self::Io(error),
        }
    }
}
