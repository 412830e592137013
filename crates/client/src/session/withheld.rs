//! Large answers, on their way from the driver to the machines' stores (`journal/fetches.md`).
//!
//! The log has only the size of such an answer. The driver keeps its bytes, and sends them to the
//! leader a page at a time while the job runs on. If the driver dies first, its successor fetches the
//! answer again.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use stencil_model::Pieces;
use stencil_protocol::client::{PAGES_AHEAD_MAX, WithheldAnswer};
use stencil_protocol::record::{answer_parts, padding};
use xxhash_rust::xxh3::Xxh3Default;

#[derive(Debug, Default)]
pub(super) struct WithheldPages {
    page_bytes: u64,
    /// The entries of answers whose place in the record is not known yet, since they are not committed.
    unplaced: VecDeque<Vec<Bytes>>,
    /// By page: the parts that the controllers lack, which run to the page's end.
    pages: BTreeMap<u64, Vec<Bytes>>,
    /// The cluster has all pages before this one.
    stored: u64,
    /// The first page that may still have to be sent on this connection.
    unsent: u64,
    /// The answers that an earlier driver took with it, the oldest first.
    lost: VecDeque<WithheldAnswer>,
}

impl WithheldPages {
    pub fn new(page_bytes: u64, lost: &[WithheldAnswer]) -> Self {
        Self { page_bytes, lost: lost.iter().cloned().collect(), ..Self::default() }
    }

    /// About how much memory it holds.
    pub fn bytes(&self) -> u64 {
        self.pages.len() as u64 * self.page_bytes
    }

    /// How many pages it holds, and answers that are not divided into those yet.
    pub fn count(&self) -> usize {
        self.pages.len() + self.unplaced.len()
    }

    /// Keeps the entries of the answer that the driver is about to withhold, and returns their digest.
    pub fn push(&mut self, parts: Vec<Bytes>) -> u64 {
        digest_of(self.unplaced.push_back_mut(parts))
    }

    /// The oldest such answer is committed, and begins at `offset` in the record.
    pub fn on_committed(&mut self, offset: u64) {
        let parts = self.unplaced.pop_front().expect("the driver has withheld one");
        self.place(offset, parts);
    }

    /// Divides an answer's entries among pages.
    fn place(&mut self, mut offset: u64, mut parts: Vec<Bytes>) {
        let end = offset + parts.iter().map(|part| part.len() as u64).sum::<u64>();
        parts.push(padding(end, self.page_bytes));
        for mut part in parts {
            while !part.is_empty() {
                let room = self.page_bytes - offset % self.page_bytes;
                let head = part.split_to(part.len().min(room as usize));
                let number = offset / self.page_bytes;
                offset += head.len() as u64;
                self.pages.entry(number).or_default().push(head);
            }
        }
    }

    /// The answer to fetch again next.
    pub fn next_lost(&self) -> Option<&WithheldAnswer> {
        self.lost.front()
    }

    /// Keeps that answer, if it is the same as the first time. Says whether it is.
    pub fn on_fetched_again(&mut self, pieces: &Pieces) -> bool {
        let WithheldAnswer { fetch, place, digest } =
            self.lost.pop_front().expect("it was asked for");
        let parts = answer_parts(&fetch.selection, pieces);
        (digest_of(&parts) == digest).then(|| self.place(place.start, parts)).is_some()
    }

    /// Forgets what lies in the pages below `end`.
    pub fn on_stored(&mut self, end: u64) {
        self.stored = self.stored.max(end);
        self.pages = self.pages.split_off(&self.stored);
        self.lost.retain(|answer| answer.place.end / self.page_bytes > self.stored);
    }

    /// Whether the cluster has said that it has this page.
    pub fn has_forgotten(&self, page: u64) -> bool {
        page < self.stored
    }

    /// Makes every page due to be sent again.
    pub fn rewind(&mut self) {
        self.unsent = 0;
    }

    /// The number of the next page to send, if the leader has room for it.
    pub fn due(&self) -> Option<u64> {
        let (&number, _) = self.pages.range(self.unsent..).next()?;
        (number < self.stored.saturating_add(PAGES_AHEAD_MAX)).then_some(number)
    }

    /// That page's number and bytes, which count as sent from now on.
    pub fn take_due(&mut self) -> Option<(u64, Bytes)> {
        let number = self.due()?;
        self.unsent = number + 1;
        Some((number, self.pages[&number].concat().into()))
    }
}

pub(super) fn digest_of(parts: &[Bytes]) -> u64 {
    let mut hasher = Xxh3Default::new();
    parts.iter().for_each(|part| hasher.update(part));
    hasher.digest()
}
