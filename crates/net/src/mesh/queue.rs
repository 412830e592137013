//! The frames that wait in a link, packed into the records that will carry them.
//!
//! In the inline parts of a link's records, a frame is a length, a byte that says whether it has
//! an attachment, and its contents. An attachment is in the record that holds its frame's last byte.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use stencil_model::Buffer;

use super::record::{ATTACHED_BYTES_MAX, ATTACHMENTS_MAX, INLINE_BYTES_MAX, Record};
use crate::frame::HEADER_BYTES;

/// The sizes of payload that become attachments. A smaller one costs less to copy than to seal and
/// read apart. A larger one is copied into many records, so that no turn takes long.
pub(super) const ATTACHMENT_BYTES: RangeInclusive<usize> = 4 << 10..=ATTACHED_BYTES_MAX;
/// What a frame takes beside its contents.
pub(super) const FRAME_OVERHEAD_BYTES: usize = HEADER_BYTES + 1;
/// A frame begins a new record rather than take one beyond this, which fits in a core's cache.
const RECORD_BYTES_TARGET: usize = 256 << 10;
const SPARES_MAX: usize = 32;

#[derive(Default)]
pub(crate) struct Queue {
    /// The records that wait to be sent, oldest first. None is empty.
    records: VecDeque<Record>,
    /// Records that have been delivered, whose memory is used again.
    spares: Vec<Record>,
}

impl Queue {
    /// Adds the frame that is `parts` joined and then `attachment`, which is swapped for a spare.
    pub fn push(&mut self, parts: &[&[u8]], attachment: Option<&mut Buffer>) {
        let len = 1 + parts.iter().map(|part| part.len()).sum::<usize>();
        let attached = attachment.as_ref().map_or(0, |attachment| attachment.len());
        let fits = self.records.back_mut().is_some_and(|record| {
            record.inline().len() + HEADER_BYTES + len <= INLINE_BYTES_MAX
                && record.len() + attached <= RECORD_BYTES_TARGET
                && record.contents().1.len() < ATTACHMENTS_MAX
        });
        if !fits {
            self.begin_record();
        }
        self.write(&(len as u32).to_le_bytes());
        self.write(&[u8::from(attachment.is_some())]);
        parts.iter().for_each(|part| self.write(part));
        if let Some(attachment) = attachment {
            std::mem::swap(self.newest().attach(), attachment);
        }
    }

    /// Adds the frames of another queue.
    pub fn append(&mut self, mut other: Self) {
        self.records.append(&mut other.records);
    }

    /// Takes the oldest record.
    pub fn pop(&mut self) -> Option<Record> {
        self.records.pop_front()
    }

    pub fn recycle(&mut self, mut record: Record) {
        if self.spares.len() < SPARES_MAX {
            record.clear();
            self.spares.push(record);
        }
    }

    pub fn drop_spares(&mut self) {
        self.spares.clear();
    }

    fn write(&mut self, mut bytes: &[u8]) {
        while let inline = self.newest().inline()
            && let Some((front, rest)) = bytes.split_at_checked(INLINE_BYTES_MAX - inline.len())
            && !rest.is_empty()
        {
            inline.append(front);
            bytes = rest;
            self.begin_record();
        }
        self.newest().inline().append(bytes);
    }

    fn begin_record(&mut self) {
        self.records.push_back(self.spares.pop().unwrap_or_default());
    }

    fn newest(&mut self) -> &mut Record {
        self.records.back_mut().expect("a record is begun before it is written to")
    }
}
