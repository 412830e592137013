//! The receiving halves of peers' links. Each outlives the connections that carry it.
//!
//! A direction of a connection starts with a preamble, which names the link and gives the number of
//! the record that follows. Records that another connection has already brought are skipped.

use std::collections::BTreeMap;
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

/// Every stream that some connection carries, or carried lately.
#[derive(Default)]
pub(crate) struct Streams(BTreeMap<(MeshId, u64), Stream>);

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
    stream: Option<(MeshId, u64)>,
    next_record: u64,
    pub heard_goodbye: bool,
}

impl Streams {
    /// How many records of a peer's link have arrived.
    pub fn received(&self, peer: MeshId, link: u64) -> u64 {
        self.0.get(&(peer, link)).map_or(0, |stream| stream.received)
    }

    /// Takes a connection's next record, and delivers the frames that it completes.
    pub fn on_record(
        &mut self,
        peer: MeshId,
        cursor: &mut Cursor,
        record: &mut Record,
        deliver: &mut impl FnMut(Event<'_>),
    ) -> Result<(), Error> {
        let stream = cursor.stream.and_then(|key| self.0.get_mut(&key));
        if std::mem::replace(&mut cursor.heard_goodbye, record.len() == 0) {
            return Err(garbage("data after a goodbye"));
        }
        match stream {
            None if cursor.heard_goodbye => {}
            None => self.on_preamble(peer, cursor, record)?,
            // The link has been closed, so this frees any frame that it abandoned halfway.
            Some(stream) if cursor.heard_goodbye => stream.deframer = deframer(),
            Some(stream) => {
                if cursor.next_record == stream.received {
                    stream.deliver(record, deliver)?;
                }
                cursor.next_record += 1;
            }
        }
        Ok(())
    }

    /// Notes that a connection is gone, and forgets the streams that have had none for `lifetime`.
    pub fn release(&mut self, cursor: &Cursor, lifetime: Duration) {
        let Some(stream) = cursor.stream.and_then(|key| self.0.get_mut(&key)) else { return };
        let now = Instant::now();
        (stream.connections, stream.released) = (stream.connections - 1, now);
        self.0.retain(|_, stream| stream.connections > 0 || now - stream.released < lifetime);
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
        if first_record > self.received(peer, link) {
            return Err(garbage("a link skipped some of its records"));
        }
        (cursor.stream, cursor.next_record) = (Some((peer, link)), first_record);
        let released = Instant::now();
        let new = || Stream { deframer: deframer(), received: 0, connections: 0, released };
        self.0.entry((peer, link)).or_insert_with(new).connections += 1;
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

fn deframer() -> Deframer {
    Deframer::new(1 + MESH_FRAME_LIMIT)
}

fn garbage(what: &str) -> Error {
    Error::Garbage(what.into())
}
