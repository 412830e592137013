//! What two meshes say inside TLS before any record: each gives its greeting and its introduction.
//! The TLS session then yields a secret for each direction, and is dropped.

use std::io::{self, Read, Write};

use mio::net::TcpStream;
use rustix::rand::{GetRandomFlags, getrandom};
use rustls::{ClientConnection, Connection, ServerConnection};

use super::cipher::{Opener, Sealer};
use super::wire::attempt;
use crate::greeting::{self, Greeting};
use crate::tls::{self, Settings};
use crate::{Access, Error, Service};

/// The label for TLS's exporter. RFC 5705 reserves this prefix for private use.
const EXPORTER_LABEL: &[u8] = b"EXPERIMENTAL stencil mesh records";
/// All that each end says: a greeting, and then an id, a number and a flag.
const OPENING_BYTES: usize = size_of::<Greeting>() + 16 + 8 + 1;

/// Tells one mesh from all others, including those that listen at its address before or after it.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct MeshId([u8; 16]);

impl MeshId {
    pub fn random() -> io::Result<Self> {
        let mut id = Self::default();
        getrandom(&mut id.0, GetRandomFlags::empty())?;
        Ok(id)
    }
}

/// What a mesh says after its greeting.
#[derive(Clone, Copy)]
pub(super) struct Introduction {
    pub mesh: MeshId,
    /// From a dialer, which of its links it dials for. From a listener, how many records of that
    /// link it already has.
    pub number: u64,
    /// From a listener, whether its own link to the dialer already has a connection.
    pub has_link: bool,
}

impl Introduction {
    fn encode(self) -> Vec<u8> {
        [&self.mesh.0[..], &self.number.to_le_bytes(), &[self.has_link.into()]].concat()
    }

    /// Returns `None` while some of it is missing.
    fn decode(bytes: &[u8]) -> Option<Self> {
        let (&mesh, rest) = bytes.split_first_chunk()?;
        let (&number, rest) = rest.split_first_chunk()?;
        let has_link = *rest.first()? != 0;
        Some(Self { mesh: MeshId(mesh), number: u64::from_le_bytes(number), has_link })
    }
}

pub(super) struct Opening {
    tls: Connection,
    /// What each end has said so far.
    said: Vec<u8>,
    heard: Vec<u8>,
}

impl Opening {
    /// For a connection that was dialled, with `ours` as the introduction, or else accepted.
    pub fn new(access: &Access, ours: Option<Introduction>) -> Result<Self, Error> {
        let Settings { dialer, acceptor, .. } = &*access.tls;
        let tls = match ours {
            Some(_) => ClientConnection::new(dialer.clone(), tls::cluster_name())?.into(),
            None => ServerConnection::new(acceptor.clone())?.into(),
        };
        let mut opening = Self { tls, said: Vec::new(), heard: Vec::new() };
        if let Some(ours) = ours {
            opening.say(&[&greeting::request(Service::Peer)[..], &ours.encode()].concat())?;
        }
        Ok(opening)
    }

    /// Reads and writes until the socket would block, or until the opening is over and the peer's
    /// introduction can be returned. It reads nothing beyond the opening.
    pub fn advance(
        &mut self,
        mut socket: &TcpStream,
        answer: impl Fn(Introduction) -> Introduction,
    ) -> Result<Option<Introduction>, Error> {
        while self.flush(socket)? {
            if let Some(theirs) = self.introduction() {
                return Ok(Some(theirs));
            }
            // Records may follow the listener's last words at once, and are not for TLS to read.
            let limit = if self.is_dialer() && !self.tls.is_handshaking() { 1 } else { u64::MAX };
            if attempt(|| self.tls.read_tls(&mut (&mut socket).take(limit)))?.is_none() {
                break;
            }
            // A refusal or an alert is written before the error is returned.
            self.hear(&answer).inspect_err(|_| drop(self.flush(socket)))?;
        }
        Ok(None)
    }

    /// The ciphers, once the opening is over. They must be taken only once.
    pub fn ciphers(&self) -> Result<(Sealer, Opener), Error> {
        ciphers(&self.tls, &self.said, &self.heard)
    }

    /// Takes in what has been read, and says what is due.
    fn hear(&mut self, answer: impl Fn(Introduction) -> Introduction) -> Result<(), Error> {
        let available = self.tls.process_new_packets()?.plaintext_bytes_to_read();
        let was_greeted = self.heard.len() >= size_of::<Greeting>();
        self.tls.reader().take(available as u64).read_to_end(&mut self.heard)?;
        if let Some(theirs) = self.heard.first_chunk().filter(|_| !was_greeted) {
            if self.is_dialer() {
                greeting::check_answer(theirs, Service::Peer)?;
            } else {
                let verdict = greeting::judge(theirs, tls::peer_role(&self.tls), &[Service::Peer]);
                self.say(&greeting::answer(&verdict))?;
                verdict?;
            }
        }
        if self.heard.len() > greeting::LINK_TEST_BYTES && !self.is_dialer() {
            self.tls.writer().write_all(&self.heard[size_of::<Greeting>()..])?;
            return Err(Error::Closed);
        }
        if self.heard.len() > OPENING_BYTES {
            return Err(Error::Garbage("data after an introduction".into()));
        }
        if let Some(theirs) = self.introduction().filter(|_| !self.is_dialer()) {
            self.say(&answer(theirs).encode())?;
        }
        Ok(())
    }

    fn introduction(&self) -> Option<Introduction> {
        Introduction::decode(self.heard.get(size_of::<Greeting>()..)?)
    }

    fn is_dialer(&self) -> bool {
        matches!(self.tls, Connection::Client(_))
    }

    fn say(&mut self, words: &[u8]) -> io::Result<()> {
        self.said.extend(words);
        self.tls.writer().write_all(words)
    }

    /// Returns whether the socket took all that TLS has to write.
    fn flush(&mut self, mut socket: &TcpStream) -> Result<bool, Error> {
        while self.tls.wants_write() && attempt(|| self.tls.write_tls(&mut socket))?.is_some() {}
        Ok(!self.tls.wants_write())
    }
}

/// The ciphers for one end of a connection, which has `said` and `heard` this in its opening. Each
/// direction's secret depends on the TLS session, on who sends, and on both introductions.
pub(crate) fn ciphers(
    tls: &Connection,
    said: &[u8],
    heard: &[u8],
) -> Result<(Sealer, Opener), Error> {
    let export = |dialer_sends: bool, senders: &[u8], receivers: &[u8]| {
        let context = [&[u8::from(dialer_sends)], senders, receivers].concat();
        tls.export_keying_material([0; 32], EXPORTER_LABEL, Some(&context))
    };
    let is_dialer = matches!(tls, Connection::Client(_));
    let (ours, theirs) = (export(is_dialer, said, heard)?, export(!is_dialer, heard, said)?);
    Ok((Sealer::new(&ours), Opener::new(&theirs)))
}
