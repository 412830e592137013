//! TLS in buffers that are reused. It does no I/O.

use std::io;

use rustls::client::{ClientConnectionData, UnbufferedClientConnection};
use rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use rustls::unbuffered::{ConnectionState, EncodeError, UnbufferedStatus};

use super::buffer::Buffer;
use crate::{Access, Error, Role, tls};

/// The most that is encrypted, or read, in one go: small enough to stay in the cache.
pub(super) const CHUNK_BYTES: usize = 128 << 10;
/// Room for the headers and tags of a chunk's records, and for a key update.
const OVERHEAD_BYTES: usize = 512;

/// What to say once the records that have arrived are processed.
#[derive(Clone, Copy)]
pub(super) enum Say<'a> {
    Nothing,
    Data(&'a [u8]),
    /// That nothing more will be said. The other direction stays open.
    Goodbye,
}

pub(super) struct Session {
    side: Side,
    pub streams: Streams,
}

enum Side {
    Dialer(UnbufferedClientConnection),
    Listener(UnbufferedServerConnection),
}

#[derive(Default)]
pub(super) struct Streams {
    /// Records that have been read.
    pub incoming: Buffer,
    /// Records that are yet to be written.
    pub outgoing: Buffer,
    pub said_goodbye: bool,
    pub heard_goodbye: bool,
}

impl Session {
    pub fn dialer(access: &Access) -> Result<Self, Error> {
        let tls = UnbufferedClientConnection::new(access.tls.dialer.clone(), tls::cluster_name())?;
        Ok(Self { side: Side::Dialer(tls), streams: Streams::default() })
    }

    pub fn listener(access: &Access) -> Result<Self, Error> {
        let tls = UnbufferedServerConnection::new(access.tls.acceptor.clone())?;
        Ok(Self { side: Side::Listener(tls), streams: Streams::default() })
    }

    pub fn peer_role(&self) -> Role {
        match &self.side {
            Side::Dialer(tls) => tls::peer_role(tls),
            Side::Listener(tls) => tls::peer_role(tls),
        }
    }

    /// Processes every whole record that has been read, which moves the handshake on and adds to
    /// `plaintext`. Then, if TLS allows it, encrypts `say` and returns true.
    pub fn process(&mut self, say: Say<'_>, plaintext: &mut Vec<u8>) -> Result<bool, Error> {
        match &mut self.side {
            Side::Dialer(tls) => self.streams.process(tls, say, plaintext),
            Side::Listener(tls) => self.streams.process(tls, say, plaintext),
        }
    }
}

impl Streams {
    fn process(
        &mut self,
        tls: &mut impl Unbuffered,
        say: Say<'_>,
        plaintext: &mut Vec<u8>,
    ) -> Result<bool, Error> {
        loop {
            let UnbufferedStatus { mut discard, state } = tls.process(self.incoming.filled());
            let mut said = None;
            match state? {
                ConnectionState::ReadTraffic(mut traffic) => {
                    while let Some(record) = traffic.next_record().transpose()? {
                        discard += record.discard;
                        plaintext.extend_from_slice(record.payload);
                    }
                }
                ConnectionState::EncodeTlsData(mut data) => {
                    let len = match data.encode(&mut []) {
                        Err(EncodeError::InsufficientSize(size)) => size.required_size,
                        _ => 0,
                    };
                    self.outgoing.fill(len, |room| data.encode(room)).map_err(io::Error::other)?;
                }
                ConnectionState::TransmitTlsData(data) => data.done(),
                ConnectionState::PeerClosed => self.heard_goodbye = true,
                ConnectionState::WriteTraffic(mut traffic) if !self.said_goodbye => {
                    self.said_goodbye = matches!(say, Say::Goodbye);
                    match say {
                        Say::Nothing => Ok(()),
                        Say::Data(data) => self
                            .outgoing
                            .fill(data.len() + OVERHEAD_BYTES, |room| traffic.encrypt(data, room)),
                        Say::Goodbye => self
                            .outgoing
                            .fill(OVERHEAD_BYTES, |room| traffic.queue_close_notify(room)),
                    }
                    .map_err(io::Error::other)?;
                    said = Some(true);
                }
                _ => said = Some(false),
            }
            self.incoming.consume(discard);
            if let Some(said) = said {
                return Ok(said);
            }
        }
    }
}

/// Either side of TLS, for which rustls has no common trait.
trait Unbuffered {
    type Data;
    fn process<'c, 'i>(&'c mut self, input: &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Self::Data>;
}

impl Unbuffered for UnbufferedClientConnection {
    type Data = ClientConnectionData;
    fn process<'c, 'i>(&'c mut self, input: &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Self::Data> {
        self.process_tls_records(input)
    }
}

impl Unbuffered for UnbufferedServerConnection {
    type Data = ServerConnectionData;
    fn process<'c, 'i>(&'c mut self, input: &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Self::Data> {
        self.process_tls_records(input)
    }
}
