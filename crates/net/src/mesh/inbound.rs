//! The receiving halves of peers' links. Each outlives the connections that carry it.
//!
//! A direction of a connection starts with a preamble, which names the link and gives the number of
//! the record that follows. Records that another connection has already brought are skipped.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use mio::Token;

use super::opening::MeshId;
use super::record::Record;
use super::{Event, MESH_FRAME_LIMIT};
use crate::Error;
use crate::frame::Deframer;

pub(crate) fn preamble(link: Token, first_record: u64) -> Record {
    let mut record = Record::default();
    record.inline().append(&(u128::from(first_record) << 64 | link.0 as u128).to_le_bytes());
    record
}

/// Names a link: the mesh that sends on it, and its number there.
type LinkId = (MeshId, u64);

/// What a listener says that it has received of a link that it has closed. No sender has sent that
/// much, so the link breaks.
const CLOSED: u64 = u64::MAX;

#[derive(Default)]
pub(crate) struct Streams {
    /// The streams that some connection carries, or carried lately.
    open: BTreeMap<LinkId, Stream>,
    /// Those that said goodbye or had no connection for too long. They are remembered for good, at
    /// 24 bytes each, since an old connection or a paused sender may bring their records at any time.
    closed: BTreeSet<LinkId>,
}

struct Stream {
    deframer: Deframer,
    /// How many records have arrived.
    received: u64,
    connections: usize,
    /// When a connection last stopped carrying it.
    released: Instant,
}

/// How far one connection has come in the stream that it carries.
#[derive(Default)]
pub(crate) struct Cursor {
    stream: Option<LinkId>,
    next_record: u64,
    pub heard_goodbye: bool,
}

impl Streams {
    /// How many records of a peer's link have arrived, or [`CLOSED`].
    pub fn received(&self, peer: MeshId, link: u64) -> u64 {
        if self.closed.contains(&(peer, link)) {
            return CLOSED;
        }
        self.open.get(&(peer, link)).map_or(0, |stream| stream.received)
    }

    /// Takes a connection's next record, and delivers the frames that it completes.
    pub fn on_record(
        &mut self,
        peer: MeshId,
        cursor: &mut Cursor,
        record: &mut Record,
        deliver: &mut impl FnMut(Event<'_>),
    ) -> Result<(), Error> {
        if std::mem::replace(&mut cursor.heard_goodbye, record.len() == 0) {
            return Err(garbage("data after a goodbye"));
        }
        match cursor.stream {
            None if cursor.heard_goodbye => {}
            None => self.on_preamble(peer, cursor, record)?,
            // This also frees any frame that the link abandoned halfway.
            Some(link) if cursor.heard_goodbye => {
                self.open.remove(&link);
                self.closed.insert(link);
            }
            Some(link) => {
                let stream = self.open.get_mut(&link).ok_or(Error::Closed)?;
                if cursor.next_record == stream.received {
                    stream.deliver(record, deliver)?;
                }
                cursor.next_record += 1;
            }
        }
        Ok(())
    }

    /// Notes that a connection is gone, and closes the streams that have had none for `lifetime`.
    pub fn release(&mut self, cursor: &Cursor, lifetime: Duration) {
        let now = Instant::now();
        if let Some(stream) = cursor.stream.and_then(|link| self.open.get_mut(&link)) {
            (stream.connections, stream.released) = (stream.connections - 1, now);
        }
        let is_expired = |it: &Stream| it.connections == 0 && now - it.released >= lifetime;
        self.closed.extend(self.open.extract_if(.., |_, it| is_expired(it)).map(|(link, _)| link));
    }

    fn on_preamble(
        &mut self,
        peer: MeshId,
        cursor: &mut Cursor,
        record: &mut Record,
    ) -> Result<(), Error> {
        let words = record.contents().0.try_into().map_err(|_| garbage("no preamble"))?;
        let words = u128::from_le_bytes(words);
        let (link, first_record) = (words as u64, (words >> 64) as u64);
        match self.received(peer, link) {
            CLOSED => return Err(Error::Closed),
            received if first_record > received => return Err(garbage("a link skipped records")),
            _ => {}
        }
        (cursor.stream, cursor.next_record) = (Some((peer, link)), first_record);
        let (deframer, released) = (Deframer::new(1 + MESH_FRAME_LIMIT), Instant::now());
        let new = Stream { deframer, received: 0, connections: 0, released };
        self.open.entry((peer, link)).or_insert(new).connections += 1;
        Ok(())
    }
}

impl Stream {
    fn deliver(
        &mut self,
        record: &mut Record,
        deliver: &mut impl FnMut(Event<'_>),
    ) -> Result<(), Error> {
        let (inline, attachments) = record.contents();
        let mut attachments = attachments.iter_mut();
        // Counted first, so that no frame is delivered twice even if the record is malformed.
        self.received += 1;
        self.deframer.feed(inline, &mut |frame| {
            let (bytes, attachment) = match frame {
                [0, bytes @ ..] => (bytes, None),
                [1, bytes @ ..] if attachments.len() > 0 => (bytes, attachments.next()),
                _ => return Err(garbage("a frame is malformed")),
            };
            deliver(Event::Frame { bytes, attachment });
            Ok(())
        })
    }
}

fn garbage(what: &str) -> Error {
    Error::Garbage(what.into())
}
