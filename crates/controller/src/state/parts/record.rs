//! The end of a job's [record](stencil_protocol::record), until it has moved to the stores.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stencil_protocol::client::{Fetch, WithheldAnswer};
use stencil_protocol::record::{Entry, padded_end};

/// The pages of a record that the controllers hold. All earlier ones are in the machines' stores, or
/// are skipped.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Record {
    page_bytes: u64,
    /// The number of the first page that is not in the stores, and of the one that is being filled.
    first: u64,
    last: u64,
    /// The pages between, by number. One is short or absent where a withheld answer covers it.
    full: BTreeMap<u64, Bytes>,
    open: Vec<u8>,
    /// The answers of which some page is neither here nor in the stores, the oldest first.
    withheld: VecDeque<WithheldAnswer>,
}

impl Record {
    /// A record whose first `stored` pages are in the stores, and are followed by `tail`.
    pub fn new(page_bytes: u32, stored: u64, tail: &[u8]) -> Self {
        let page_bytes = page_bytes.max(1).into();
        let mut record = Self { page_bytes, first: stored, last: stored, ..Self::default() };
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

    /// Leaves room for an answer of this size. Returns false if pages could not be numbered that far.
    pub fn withhold(&mut self, fetch: Fetch, bytes: u64, digest: u64) -> bool {
        let start = self.len();
        if start.saturating_add(bytes) / self.page_bytes >= u64::from(u32::MAX / 2) {
            return false;
        }
        let place = start..padded_end(start + bytes, self.page_bytes);
        self.close_page();
        self.last = place.end / self.page_bytes;
        self.withheld.push_back(WithheldAnswer { fetch, place, digest });
        true
    }

    pub fn withheld(&self) -> &VecDeque<WithheldAnswer> {
        &self.withheld
    }

    /// The length of the whole record.
    pub fn len(&self) -> u64 {
        self.last * self.page_bytes + self.open.len() as u64
    }

    /// How many pages the controllers no longer hold.
    pub fn stored_pages(&self) -> u64 {
        self.first
    }

    /// How much the controllers hold of the full pages that wait to be stored.
    pub fn waiting_bytes(&self) -> u64 {
        self.full.values().map(|page| page.len() as u64).sum()
    }

    /// The numbers of those pages.
    pub fn waiting_pages(&self) -> Range<u64> {
        self.first..self.last
    }

    /// What the controllers hold from `offset` to the end of its page, if they hold any of that.
    pub fn read(&self, offset: u64) -> Option<Bytes> {
        let (number, start) = (offset / self.page_bytes(), (offset % self.page_bytes()) as usize);
        if number == self.last {
            return self.open.get(start..).map(Bytes::copy_from_slice);
        }
        self.full.get(&number).filter(|page| start < page.len()).map(|page| page.slice(start..))
    }

    /// Drops the full pages below number `end`.
    pub fn drop_pages(&mut self, end: u64) {
        self.first = end.clamp(self.first, self.last);
        self.full = self.full.split_off(&self.first);
        self.forget_supplied_answers();
    }

    /// The first page that only a driver has, or else the one that is being filled.
    pub fn first_withheld_page(&self) -> u64 {
        let Some(answer) = self.withheld.front() else { return self.last };
        let pages = self.first.max(answer.place.start / self.page_bytes)..self.last;
        pages.into_iter().find(|&number| self.whole_page(number).is_none()).unwrap_or(self.last)
    }

    /// What the controllers hold of a full page.
    pub fn page(&self, number: u64) -> &[u8] {
        self.full.get(&number).map_or(&[], |page| page)
    }

    /// A full page, if the controllers hold all of it.
    pub fn whole_page(&self, number: u64) -> Option<&Bytes> {
        self.full.get(&number).filter(|page| page.len() as u64 == self.page_bytes)
    }

    /// Takes a whole page of a withheld answer.
    pub fn supply(&mut self, number: u64, page: Bytes) {
        if (self.first..self.last).contains(&number) {
            self.full.insert(number, page);
            self.forget_supplied_answers();
        }
    }

    fn forget_supplied_answers(&mut self) {
        let end = self.first_withheld_page() * self.page_bytes;
        while self.withheld.pop_front_if(|answer| answer.place.end <= end).is_some() {}
    }

    /// Adds entries that are encoded already.
    pub fn extend(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let room = self.page_bytes() as usize - self.open.len();
            let (now, later) = bytes.split_at(room.min(bytes.len()));
            self.open.extend_from_slice(now);
            if now.len() == room {
                self.close_page();
            }
            bytes = later;
        }
    }

    fn close_page(&mut self) {
        self.full.insert(self.last, std::mem::take(&mut self.open).into_boxed_slice().into());
        self.last += 1;
    }
}
