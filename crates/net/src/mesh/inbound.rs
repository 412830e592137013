//! The receiving halves of peers' links. Each outlives the connections that carry it.
//!
//! A direction of a connection starts with a preamble, which names the link and the offset in its
//! stream of the bytes that follow. Bytes that another connection has already brought are skipped.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use mio::Token;

use super::MESH_FRAME_LIMIT;
use super::opening::MeshId;
use crate::Error;
use crate::frame::{self, Deframer};

const PREAMBLE_BYTES: usize = 16;

pub(super) fn preamble(link: Token, offset: u64) -> [u8; PREAMBLE_BYTES] {
    (u128::from(offset) << 64 | link.0 as u128).to_le_bytes()
}

/// Every stream that some connection carries, or carried lately.
#[derive(Default)]
pub(super) struct Streams(BTreeMap<(MeshId, u64), Stream>);

struct Stream {
    deframer: Deframer,
    received: u64,
    connections: usize,
    /// When a connection last stopped carrying it.
    released: Instant,
}

/// How far one connection has come in the stream that it carries.
#[derive(Default)]
pub(super) struct Cursor {
    preamble: [u8; PREAMBLE_BYTES],
    preamble_len: usize,
    stream: Option<(MeshId, u64)>,
    offset: u64,
}

impl Streams {
    /// How many bytes of a peer's link have arrived.
    pub fn received(&self, peer: MeshId, link: u64) -> u64 {
        self.0.get(&(peer, link)).map_or(0, |stream| stream.received)
    }

    /// Takes a connection's next bytes, and delivers the frames that they complete.
    pub fn feed(
        &mut self,
        peer: MeshId,
        cursor: &mut Cursor,
        mut input: &[u8],
        deliver: &mut impl FnMut(&[u8]),
    ) -> Result<(), Error> {
        if cursor.stream.is_none() {
            self.read_preamble(peer, cursor, &mut input);
        }
        let Some(stream) = cursor.stream.and_then(|key| self.0.get_mut(&key)) else {
            return Ok(());
        };
        let Some(repeated) = stream.received.checked_sub(cursor.offset) else {
            return Err(Error::Garbage("a link skipped some of its bytes".into()));
        };
        cursor.offset += input.len() as u64;
        stream.received = stream.received.max(cursor.offset);
        stream.deframer.feed(input.get(repeated as usize..).unwrap_or_default(), deliver)
    }

    /// Frees a frame that a link abandoned halfway. A link that moves does so between frames.
    pub fn on_goodbye(&mut self, cursor: &Cursor) {
        let stream = cursor.stream.and_then(|key| self.0.get_mut(&key));
        if let Some(stream) = stream.filter(|stream| stream.received == cursor.offset) {
            stream.deframer = Deframer::new(MESH_FRAME_LIMIT);
        }
    }

    /// Notes that a connection is gone, and forgets the streams that have had none for `timeout`.
    pub fn release(&mut self, cursor: &Cursor, timeout: Duration) {
        let Some(stream) = cursor.stream.and_then(|key| self.0.get_mut(&key)) else { return };
        let now = Instant::now();
        (stream.connections, stream.released) = (stream.connections - 1, now);
        self.0.retain(|_, stream| stream.connections > 0 || now - stream.released < timeout);
    }

    fn read_preamble(&mut self, peer: MeshId, cursor: &mut Cursor, input: &mut &[u8]) {
        cursor.preamble_len += frame::fill(&mut cursor.preamble[cursor.preamble_len..], input);
        if cursor.preamble_len < PREAMBLE_BYTES {
            return;
        }
        let words = u128::from_le_bytes(cursor.preamble);
        let key = (peer, words as u64);
        (cursor.stream, cursor.offset) = (Some(key), (words >> 64) as u64);
        let stream = self.0.entry(key).or_insert_with(|| Stream {
            deframer: Deframer::new(MESH_FRAME_LIMIT),
            received: 0,
            connections: 0,
            released: Instant::now(),
        });
        stream.connections += 1;
    }
}
