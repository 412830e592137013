//! What two meshes say inside TLS, before any record: the greetings, and then who they are. The
//! dialer adds which of its links it dials for, and the listener how many records of that link it
//! already has. The TLS session then yields a secret for each direction, and is dropped.

use std::io::{self, Read, Write};

use mio::Token;
use mio::net::TcpStream;
use rustix::rand::{GetRandomFlags, getrandom};
use rustls::{ClientConnection, Connection, ServerConnection};

use super::cipher::{Opener, Sealer};
use super::inbound::Streams;
use super::wire::attempt;
use crate::greeting::{self, Greeting};
use crate::{Access, Error, Service, tls};

/// The label for TLS's exporter. RFC 5705 reserves this prefix for private use.
const EXPORTER_LABEL: &[u8] = b"EXPERIMENTAL stencil mesh records";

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

pub(super) struct Opening {
    tls: Connection,
    ours: MeshId,
    /// What each end has said so far. In all, that is a greeting, an id and a number.
    said: Vec<u8>,
    heard: Vec<u8>,
}

/// The outcome of an opening.
pub(super) struct Opened {
    pub peer: MeshId,
    /// For a dialer, how many records of its link the peer has.
    pub received: u64,
    pub sealer: Sealer,
    pub opener: Opener,
}

impl Opening {
    /// For a connection that was dialled for `link`, or else accepted.
    pub fn new(access: &Access, ours: MeshId, link: Option<Token>) -> Result<Self, Error> {
        let tls = match link {
            Some(_) => {
                ClientConnection::new(access.tls.dialer.clone(), tls::cluster_name())?.into()
            }
            None => ServerConnection::new(access.tls.acceptor.clone())?.into(),
        };
        let mut opening = Self { tls, ours, said: Vec::new(), heard: Vec::new() };
        if let Some(link) = link {
            let request = greeting::request(Service::Peer);
            opening.say(&[&request, &ours.0, &(link.0 as u64).to_le_bytes()])?;
        }
        Ok(opening)
    }

    /// Reads and writes until the socket would block or the opening is over. It reads nothing
    /// beyond the opening. It must not be called again once it has returned an outcome.
    pub fn advance(
        &mut self,
        mut socket: &TcpStream,
        streams: &Streams,
    ) -> Result<Option<Opened>, Error> {
        while self.flush(socket)? {
            if let Some((peer, received)) = self.introduction() {
                let (sealer, opener) = ciphers(&self.tls, &self.said, &self.heard)?;
                return Ok(Some(Opened { peer, received, sealer, opener }));
            }
            // Records may follow the listener's last words at once, and are not for TLS to read.
            let limit = if self.is_dialer() && !self.tls.is_handshaking() { 1 } else { u64::MAX };
            if attempt(|| self.tls.read_tls(&mut (&mut socket).take(limit)))?.is_none() {
                break;
            }
            // A refusal or an alert is written before the error is returned.
            self.answer(streams).inspect_err(|_| drop(self.flush(socket)))?;
        }
        Ok(None)
    }

    /// Takes in what has been read, and says what is due.
    fn answer(&mut self, streams: &Streams) -> Result<(), Error> {
        let available = self.tls.process_new_packets()?.plaintext_bytes_to_read();
        let was_greeted = self.heard.len() >= size_of::<Greeting>();
        self.tls.reader().take(available as u64).read_to_end(&mut self.heard)?;
        if let Some(theirs) = self.heard.first_chunk().filter(|_| !was_greeted) {
            if self.is_dialer() {
                greeting::check_answer(theirs, Service::Peer)?;
            } else {
                let verdict = greeting::judge(theirs, tls::peer_role(&self.tls), &[Service::Peer]);
                self.say(&[&greeting::answer(&verdict)])?;
                verdict?;
            }
        }
        if self.heard.len() > size_of::<Greeting>() + size_of::<MeshId>() + size_of::<u64>() {
            return Err(Error::Garbage("data after an introduction".into()));
        }
        if let Some((peer, link)) = self.introduction().filter(|_| !self.is_dialer()) {
            self.say(&[&{ self.ours }.0, &streams.received(peer, link).to_le_bytes()])?;
        }
        Ok(())
    }

    /// The peer's id and its number, once they have arrived.
    fn introduction(&self) -> Option<(MeshId, u64)> {
        let (id, rest) = self.heard.get(size_of::<Greeting>()..)?.split_first_chunk()?;
        Some((MeshId(*id), u64::from_le_bytes(*rest.first_chunk()?)))
    }

    fn is_dialer(&self) -> bool {
        matches!(self.tls, Connection::Client(_))
    }

    fn say(&mut self, words: &[&[u8]]) -> io::Result<()> {
        let words = words.concat();
        self.said.extend(&words);
        self.tls.writer().write_all(&words)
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
