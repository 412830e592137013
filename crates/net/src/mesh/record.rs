//! Records: what a connection carries once it is open. Nothing here knows of sockets.
//!
//! ```text
//! length | inline part, tag | attachment, tag | attachment, tag | ...
//! ```
//!
//! The length is that of the inline part with its tag, and is the only thing in the clear. The
//! inline part holds some of a link's frames, then the length of each attachment, and then a byte
//! that counts the attachments. Lengths are little-endian and have 32 bits.
//!
//! Small frames thus share one tag, while a large payload is sealed, written, read and opened in a
//! buffer of its own, and is never copied to make a record. An empty record says goodbye.

use std::collections::VecDeque;
use std::io::{IoSlice, IoSliceMut};
use std::ops::Range;

use smallvec::SmallVec;
use stencil_model::Buffer;

use super::cipher::{Opener, Sealer, TAG_BYTES};
use crate::{Error, frame};

/// The most bytes of frames in an inline part. It is small enough to stay in a core's cache.
pub(super) const INLINE_BYTES_MAX: usize = 128 << 10;
/// The most bytes that a record's attachments hold together.
pub(super) const ATTACHED_BYTES_MAX: usize = 1 << 20;
pub(super) const ATTACHMENTS_MAX: usize = 64;

const LENGTH_BYTES: usize = size_of::<u32>();
/// The most that a reader allocates on the word of a length that it has not authenticated.
const SEALED_INLINE_BYTES_MAX: usize =
    INLINE_BYTES_MAX + ATTACHMENTS_MAX * LENGTH_BYTES + 1 + TAG_BYTES;
/// How much is read beyond the pieces whose lengths are known. A record of small frames then takes
/// one read, and only this much of a record's attachments is ever copied.
const READ_AHEAD_BYTES: usize = 8 << 10;

/// The indexes of a record's pieces.
const LENGTH: usize = 0;
const INLINE: usize = 1;
const FIRST_ATTACHMENT: usize = 2;

/// The pieces of one record. It keeps their memory when it is cleared.
pub(crate) struct Record {
    /// The buffers from index `count` on are not in use, and are kept for their memory.
    pieces: Vec<Buffer>,
    count: usize,
}

impl Default for Record {
    fn default() -> Self {
        let pieces = vec![Buffer::zeroed(LENGTH_BYTES), Buffer::default()];
        Self { pieces, count: FIRST_ATTACHMENT }
    }
}

impl Record {
    pub fn inline(&mut self) -> &mut Buffer {
        &mut self.pieces[INLINE]
    }

    /// The inline part and the attachments.
    pub fn contents(&mut self) -> (&[u8], &mut [Buffer]) {
        let (front, attachments) = self.pieces[..self.count].split_at_mut(FIRST_ATTACHMENT);
        (&front[INLINE], attachments)
    }

    /// The bytes in the inline part and the attachments.
    pub fn len(&self) -> usize {
        self.pieces[INLINE..self.count].iter().map(|piece| piece.len()).sum()
    }

    /// Adds an attachment, which has any contents until the caller replaces them.
    pub fn attach(&mut self) -> &mut Buffer {
        self.count += 1;
        self.pieces.resize_with(self.pieces.len().max(self.count), Buffer::default);
        &mut self.pieces[self.count - 1]
    }

    pub fn clear(&mut self) {
        self.pieces[INLINE].clear();
        self.count = FIRST_ATTACHMENT;
    }

    fn seal(&mut self, sealer: &mut Sealer) {
        let (front, attachments) = self.pieces[..self.count].split_at_mut(FIRST_ATTACHMENT);
        for attachment in &*attachments {
            front[INLINE].append(&(attachment.len() as u32).to_le_bytes());
        }
        front[INLINE].append(&[attachments.len() as u8]);
        let length = (front[INLINE].len() + TAG_BYTES) as u32;
        front[LENGTH].assign(&length.to_le_bytes());
        self.pieces[INLINE..self.count].iter_mut().for_each(|piece| sealer.seal(piece));
    }

    /// Undoes [`Self::seal`].
    fn unseal(&mut self, mut opener: Opener) {
        for piece in &mut self.pieces[INLINE..self.count] {
            opener.open(piece).expect("a record that this process sealed is intact");
        }
        let len = self.pieces[INLINE].len() - 1 - (self.count - FIRST_ATTACHMENT) * LENGTH_BYTES;
        self.pieces[INLINE].resize(len);
    }

    /// Takes the lengths off an inline part that has been opened, and makes room for the
    /// attachments. Returns `None` if they are malformed or over the limits.
    fn expect_attachments(&mut self) -> Option<()> {
        let (&count, rest) = self.pieces[INLINE].split_last()?;
        let count = Some(usize::from(count)).filter(|&count| count <= ATTACHMENTS_MAX)?;
        let (start, mut room) = (rest.len().checked_sub(count * LENGTH_BYTES)?, ATTACHED_BYTES_MAX);
        for index in 0..count {
            let len = decode_length(&self.pieces[INLINE][start + index * LENGTH_BYTES..]);
            room = room.checked_sub(len)?;
            self.attach().resize(len + TAG_BYTES);
        }
        self.pieces[INLINE].resize(start);
        Some(())
    }
}

fn decode_length(bytes: &[u8]) -> usize {
    u32::from_le_bytes(*bytes.first_chunk().expect("a whole length is there")) as usize
}

/// Seals records, and keeps each until the peer's system has acknowledged it.
pub(crate) struct RecordWriter {
    sealer: Sealer,
    /// The records, oldest first. One that has an opener can be decrypted again and sent on another
    /// connection.
    records: VecDeque<(Record, Option<Opener>)>,
    /// How many of `records` have been written whole, and how many bytes of the next.
    written_records: usize,
    written_bytes: usize,
    /// How many bytes of `records` have been written.
    kept_bytes: usize,
    said_goodbye: bool,
}

impl RecordWriter {
    pub fn new(sealer: Sealer) -> Self {
        let (records, written_records, written_bytes, kept_bytes, said_goodbye) =
            Default::default();
        Self { sealer, records, written_records, written_bytes, kept_bytes, said_goodbye }
    }

    /// Seals a record for [`Self::write`]. After a goodbye it drops the record instead.
    pub fn push(&mut self, mut record: Record, is_reclaimable: bool) {
        if !self.said_goodbye {
            self.said_goodbye = record.len() == 0;
            let opener = is_reclaimable.then(|| self.sealer.opener());
            record.seal(&mut self.sealer);
            self.records.push_back((record, opener));
        }
    }

    pub fn say_goodbye(&mut self) {
        self.push(Record::default(), false);
    }

    /// Offers what is unwritten to `sink`, which returns how many bytes it took, or `None` if it is
    /// full. Returns whether everything has been written.
    pub fn write(
        &mut self,
        mut sink: impl FnMut(&[IoSlice<'_>]) -> Result<Option<usize>, Error>,
    ) -> Result<bool, Error> {
        while let Some((record, _)) = self.records.get(self.written_records) {
            let pieces = record.pieces[..record.count].iter().map(|piece| IoSlice::new(piece));
            let mut slices = &mut pieces.collect::<SmallVec<[_; 16]>>()[..];
            IoSlice::advance_slices(&mut slices, self.written_bytes);
            let Some(len) = sink(slices)? else { return Ok(false) };
            (self.written_bytes, self.kept_bytes) =
                (self.written_bytes + len, self.kept_bytes + len);
            if self.written_bytes == LENGTH_BYTES + record.len() {
                (self.written_records, self.written_bytes) = (self.written_records + 1, 0);
            }
        }
        Ok(true)
    }

    /// Gives up the oldest record, if it has no part in the last `unacknowledged` bytes written.
    pub fn pop_acknowledged(&mut self, unacknowledged: usize) -> Option<Record> {
        let len = LENGTH_BYTES + self.records.front()?.0.len();
        self.kept_bytes =
            self.kept_bytes.checked_sub(len).filter(|&left| left >= unacknowledged)?;
        self.written_records -= 1;
        self.records.pop_front().map(|(record, _)| record)
    }

    /// Gives back the reclaimable records that are still kept, as they were before they were sealed.
    /// The connection must have ended, since one of them may have been written in part.
    pub fn reclaim(&mut self) -> impl DoubleEndedIterator<Item = Record> {
        (self.written_records, self.written_bytes, self.kept_bytes) = (0, 0, 0);
        self.records.drain(..).filter_map(|(mut record, opener)| {
            record.unseal(opener?);
            Some(record)
        })
    }
}

/// Finds and opens the records in a stream that arrives in arbitrary pieces.
pub(crate) struct RecordReader {
    opener: Opener,
    record: Record,
    /// The piece that is being filled, and how many bytes have arrived from its start on.
    piece: usize,
    filled: usize,
    read_ahead: Box<[u8]>,
    /// The part of `read_ahead` that has yet to be moved to a piece.
    unread: Range<usize>,
    /// Whether a record was refused, which leaves the fields above in the middle of a step.
    has_failed: bool,
}

/// What one read brought.
pub(crate) struct Reading {
    pub bytes: usize,
    /// Whether there was room for more, which shows that the source had no more.
    pub was_short: bool,
}

impl RecordReader {
    pub fn new(opener: Opener) -> Self {
        let (record, read_ahead) = (Record::default(), vec![0; READ_AHEAD_BYTES].into());
        Self {
            opener,
            record,
            piece: LENGTH,
            filled: 0,
            read_ahead,
            unread: 0..0,
            has_failed: false,
        }
    }

    /// Has `source` fill some buffers, and gives `deliver` each record that this completes. No
    /// part of a record is delivered until all of it has been authenticated. After any error but the
    /// source's, nothing more is read.
    pub fn read(
        &mut self,
        source: impl FnOnce(&mut [IoSliceMut<'_>]) -> Result<usize, Error>,
        deliver: impl FnMut(&mut Record) -> Result<(), Error>,
    ) -> Result<Reading, Error> {
        if self.has_failed {
            return Err(Error::Closed);
        }
        // Only attachments have lengths that are known before the piece ahead of them is whole.
        let end = if self.piece == LENGTH { INLINE } else { self.record.count };
        let known = &mut self.record.pieces[self.piece..end];
        let missing = known.iter().map(|piece| piece.len()).sum::<usize>() - self.filled;
        let buffers = known.iter_mut().map(|piece| &mut piece[..]).chain([&mut *self.read_ahead]);
        let bytes = {
            let mut slices = &mut buffers.map(IoSliceMut::new).collect::<SmallVec<[_; 16]>>()[..];
            IoSliceMut::advance_slices(&mut slices, self.filled);
            source(slices)?
        };
        self.filled += bytes.min(missing);
        self.unread = 0..bytes.saturating_sub(missing);
        self.deliver_whole_records(deliver).inspect_err(|_| self.has_failed = true)?;
        Ok(Reading { bytes, was_short: bytes < missing + READ_AHEAD_BYTES })
    }

    fn deliver_whole_records(
        &mut self,
        mut deliver: impl FnMut(&mut Record) -> Result<(), Error>,
    ) -> Result<(), Error> {
        while self.fill_piece() {
            self.on_piece_filled()?;
            self.piece += 1;
            if self.piece == self.record.count {
                deliver(&mut self.record)?;
                (self.piece, self.record.count) = (LENGTH, FIRST_ATTACHMENT);
            }
        }
        Ok(())
    }

    /// Moves what was read ahead to the current piece. Returns whether that piece is whole.
    fn fill_piece(&mut self) -> bool {
        let piece = &mut self.record.pieces[self.piece];
        if let Some(room) = piece.get_mut(self.filled..) {
            let moved = frame::fill(room, &mut &self.read_ahead[self.unread.clone()]);
            (self.filled, self.unread.start) = (self.filled + moved, self.unread.start + moved);
        }
        self.filled.checked_sub(piece.len()).inspect(|&beyond| self.filled = beyond).is_some()
    }

    fn on_piece_filled(&mut self) -> Result<(), Error> {
        let piece = &mut self.record.pieces[self.piece];
        if self.piece == LENGTH {
            let len = frame::check_len(decode_length(piece), SEALED_INLINE_BYTES_MAX)?;
            self.record.inline().resize(len);
            return Ok(());
        }
        self.opener.open(piece)?;
        if self.piece == INLINE && self.record.expect_attachments().is_none() {
            return Err(Error::Garbage("a record's attachments are malformed".into()));
        }
        Ok(())
    }
}
