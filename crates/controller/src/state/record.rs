//! The end of a job's [record](stencil_protocol::record), until it has moved to the stores.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stencil_protocol::record::Entry;

/// The pages of a record that the controllers hold. All earlier ones are in the machines' stores, or
/// are skipped.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Record {
    page_bytes: u64,
    /// The number of the first page that is held here.
    first: u64,
    full: VecDeque<Bytes>,
    /// The page that is being filled.
    open: Vec<u8>,
}

impl Record {
    /// A record whose first `stored` pages are in the stores, and are followed by `tail`.
    pub fn new(page_bytes: u32, stored: u64, tail: &[u8]) -> Self {
        let mut record =
            Self { page_bytes: page_bytes.max(1).into(), first: stored, ..Self::default() };
        record.extend(tail);
        record
    }

    pub fn page_bytes(&self) -> u64 {
        self.page_bytes.max(1)
    }

    pub fn push(&mut self, entry: &Entry) {
        self.extend(&entry.header());
        self.extend(&entry.bytes);
    }

    /// The length of the whole record.
    pub fn len(&self) -> u64 {
        (self.first + self.full.len() as u64) * self.page_bytes + self.open.len() as u64
    }

    /// How many pages the controllers no longer hold.
    pub fn stored_pages(&self) -> u64 {
        self.first
    }

    /// The size of the full pages that wait to be stored.
    pub fn waiting_bytes(&self) -> u64 {
        self.full.len() as u64 * self.page_bytes
    }

    /// The full pages that wait to be stored, with their numbers.
    pub fn waiting_pages(&self) -> impl Iterator<Item = (u64, &Bytes)> {
        (self.first..).zip(&self.full)
    }

    /// The bytes from `offset` to the end of their page, unless that page has moved to the stores.
    pub fn read(&self, offset: u64) -> Option<Bytes> {
        let index = (offset / self.page_bytes()).checked_sub(self.first)? as usize;
        let start = (offset % self.page_bytes()) as usize;
        match self.full.get(index) {
            Some(page) => Some(page.slice(start..)),
            None if index == self.full.len() => self.open.get(start..).map(Bytes::copy_from_slice),
            None => None,
        }
    }

    /// Drops the full pages below number `end`.
    pub fn drop_pages(&mut self, end: u64) {
        while self.first < end && self.full.pop_front().is_some() {
            self.first += 1;
        }
    }

    fn extend(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let room = self.page_bytes() as usize - self.open.len();
            let (now, later) = bytes.split_at(room.min(bytes.len()));
            self.open.extend_from_slice(now);
            if now.len() == room {
                self.full.push_back(std::mem::take(&mut self.open).into_boxed_slice().into());
            }
            bytes = later;
        }
    }
}
