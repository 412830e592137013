//! Authenticated connections between Stencil's processes.
//!
//! Every connection is mutual TLS 1.3 under an [`Access`] file, opens with a versioned greeting
//! that names a [`Service`], and then carries length-prefixed frames. [`Listener`], [`connect`]
//! and [`Connection`] run on tokio and serve everything except halos, which go through a [`Mesh`].
//! Checkpoints travel on a connection as [`BulkFrame`]s.
//!
//! ```
//! # #[tokio::main] async fn main() -> Result<(), Box<dyn std::error::Error>> {
//! use stencil_net::{Access, Listener, Service, connect};
//!
//! let (cluster, client) = Access::generate()?;
//! let mut listener = Listener::bind("127.0.0.1:0", &cluster).await?;
//! let mut driver = connect(&listener.local_addr().to_string(), &client, Service::Client).await?;
//! driver.send(&42_u32).await?;
//! assert_eq!(listener.accept().await.recv::<u32>().await?, 42);
//! # Ok(()) }
//! ```

mod access;
mod bulk;
mod connection;
mod error;
mod frame;
#[cfg(any(test, fuzzing))]
#[path = "tests/fuzzing.rs"]
pub mod fuzzing;
mod greeting;
mod halves;
mod handshake;
mod listener;
mod log_key;
mod mesh;
mod outbox;
mod read_ahead;
mod service;
mod socket;
#[cfg(test)]
mod tests;
mod tls;

pub use access::{Access, AccessError};
pub use bulk::{BULK_FRAME_BYTES, BulkFrame, BulkKey, BulkReceiver, BulkSender};
pub use connection::Connection;
pub use error::Error;
pub use frame::{DEFAULT_FRAME_LIMIT, Frame};
pub use greeting::PROTOCOL_VERSION;
pub use halves::{Receiver, Sender};
pub use handshake::{CONNECT_TIMEOUT, connect, connect_within, test_link};
pub use listener::Listener;
pub use log_key::LogKey;
pub use mesh::{Event, Link, LinkTimeouts, MESH_FRAME_LIMIT, Mesh};
pub use outbox::Outbox;
pub use service::Service;
pub use socket::raise_file_limit;
pub use tls::Role;
