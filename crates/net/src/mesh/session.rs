//! TLS over a non-blocking socket, in buffers that are reused.

use std::io::{self, Read, Write};

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use rustls::client::{ClientConnectionData, UnbufferedClientConnection};
use rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use rustls::unbuffered::{ConnectionState, EncodeError, UnbufferedStatus};

use crate::Error;

/// The most that is encrypted, or read, in one go: small enough to stay in the cache.
pub(super) const CHUNK_BYTES: usize = 128 << 10;
/// The most that one connection sends or receives before the others get their turn.
pub(super) const TURN_BYTES: usize = 1 << 20;
/// Room for the headers and tags of a chunk's records, and for a key update.
const OVERHEAD_BYTES: usize = 512;
const READ_BYTES_MIN: usize = 2 << 10;
const INTEREST: Interest = Interest::READABLE.add(Interest::WRITABLE);

/// The dialer's or the listener's side of TLS, for which rustls has no common trait.
pub(super) trait Side {
    type Data;
    fn process<'c, 'i>(&'c mut self, input: &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Self::Data>;
}

impl Side for UnbufferedClientConnection {
    type Data = ClientConnectionData;
    fn process<'c, 'i>(&'c mut self, input: &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Self::Data> {
        self.process_tls_records(input)
    }
}

impl Side for UnbufferedServerConnection {
    type Data = ServerConnectionData;
    fn process<'c, 'i>(&'c mut self, input: &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Self::Data> {
        self.process_tls_records(input)
    }
}

pub(super) struct Session<S> {
    pub tls: S,
    socket: TcpStream,
    token: Token,
    incoming: Buffer,
    outgoing: Buffer,
    /// Doubles whenever a read fills it, so that quiet connections stay small.
    read_bytes: usize,
}

impl<S: Side> Session<S> {
    pub fn new(
        tls: S,
        mut socket: TcpStream,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        registry.register(&mut socket, token, INTEREST)?;
        let (incoming, outgoing) = Default::default();
        Ok(Self { tls, socket, token, incoming, outgoing, read_bytes: READ_BYTES_MIN })
    }

    /// Has a later poll report the socket again if it is still ready. Events are edge-triggered,
    /// so whoever stops before the socket is exhausted must call this.
    pub fn resume_later(&mut self, registry: &Registry) -> Result<(), Error> {
        Ok(registry.reregister(&mut self.socket, self.token, INTEREST)?)
    }

    /// Reads once. Returns the number of bytes if the socket may hold more.
    ///
    /// A short read shows that no data is left, which saves a system call on nearly every frame.
    /// It says nothing of the stream's end, so after a `hangup` event it is not trusted.
    pub fn read(&mut self, hangup: bool) -> Result<Option<usize>, Error> {
        let wanted = self.read_bytes;
        let room = &mut self.incoming.room(wanted)[..wanted];
        let Some(len) = attempt(|| self.socket.read(room))? else { return Ok(None) };
        self.incoming.end += len;
        if len == wanted {
            self.read_bytes = (2 * wanted).min(CHUNK_BYTES);
        }
        Ok((len == wanted || hangup).then_some(len))
    }

    /// Writes what has been encrypted, and says whether the socket took it all.
    pub fn write(&mut self) -> Result<bool, Error> {
        while !self.outgoing.filled().is_empty() {
            match attempt(|| self.socket.write(self.outgoing.filled()))? {
                Some(len) => self.outgoing.consume(len),
                None => return Ok(false),
            }
        }
        Ok(true)
    }

    /// Processes every whole record that has been read, which moves the handshake on and hands
    /// plaintext to `receive`. Then, if TLS allows it yet, encrypts `send` and returns true.
    pub fn process(
        &mut self,
        send: &[u8],
        mut receive: impl FnMut(&[u8]) -> Result<(), Error>,
    ) -> Result<bool, Error> {
        debug_assert!(send.len() <= CHUNK_BYTES);
        loop {
            let UnbufferedStatus { mut discard, state } = self.tls.process(self.incoming.filled());
            let mut sent = None;
            match state? {
                ConnectionState::ReadTraffic(mut traffic) => {
                    while let Some(record) = traffic.next_record().transpose()? {
                        discard += record.discard;
                        receive(record.payload)?;
                    }
                }
                ConnectionState::EncodeTlsData(mut data) => {
                    let len = match data.encode(&mut []) {
                        Err(EncodeError::InsufficientSize(size)) => size.required_size,
                        _ => 0,
                    };
                    let encoded = data.encode(self.outgoing.room(len));
                    self.outgoing.end += encoded.map_err(io::Error::other)?;
                }
                ConnectionState::TransmitTlsData(data) => data.done(),
                ConnectionState::BlockedHandshake => sent = Some(false),
                ConnectionState::WriteTraffic(mut traffic) => {
                    if !send.is_empty() {
                        let room = self.outgoing.room(send.len() + OVERHEAD_BYTES);
                        self.outgoing.end +=
                            traffic.encrypt(send, room).map_err(io::Error::other)?;
                    }
                    sent = Some(true);
                }
                _ => return Err(Error::Closed),
            }
            self.incoming.consume(discard);
            if let Some(sent) = sent {
                return Ok(sent);
            }
        }
    }
}

/// Runs a read or write. Returns `None` if it would block.
fn attempt(mut call: impl FnMut() -> io::Result<usize>) -> Result<Option<usize>, Error> {
    loop {
        return match call() {
            Ok(0) => Err(Error::Closed),
            Ok(len) => Ok(Some(len)),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(None),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
            Err(error) => Err(error.into()),
        };
    }
}

/// Bytes that are appended at `end` and consumed at `start`.
#[derive(Default)]
struct Buffer {
    bytes: Vec<u8>,
    start: usize,
    end: usize,
}

impl Buffer {
    fn filled(&mut self) -> &mut [u8] {
        &mut self.bytes[self.start..self.end]
    }

    fn consume(&mut self, len: usize) {
        self.start += len;
        if self.start == self.end {
            (self.start, self.end) = (0, 0);
        }
    }

    /// The space after `end`, made at least `len` long.
    fn room(&mut self, len: usize) -> &mut [u8] {
        if self.bytes.len() < self.end + len {
            self.bytes.copy_within(self.start..self.end, 0);
            (self.start, self.end) = (0, self.end - self.start);
            self.bytes.resize(self.bytes.len().max(self.end + len), 0);
        }
        &mut self.bytes[self.end..]
    }
}
