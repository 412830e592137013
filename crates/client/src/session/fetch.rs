//! One fetch at a time: asking for it, and gathering its parts.

use std::collections::BTreeMap;

use bytes::Bytes;
use stencil_model::{PartitionId, Pieces, Slice, StatementId};
use stencil_protocol::client::{Fetch, FromDriver};

#[derive(Debug)]
pub(super) struct Fetcher {
    fetch: Fetch,
    is_sent: bool,
    /// By partition and offset, so that a slice which comes again after a rollback counts once.
    slices: BTreeMap<(PartitionId, usize), Bytes>,
    /// How many parts have come that the leader has not heard of.
    taken: u32,
}

impl Fetcher {
    pub fn new(fetch: Fetch) -> Self {
        Self { fetch, is_sent: false, slices: BTreeMap::new(), taken: 0 }
    }

    pub fn after(&self) -> StatementId {
        self.fetch.after
    }

    /// Makes the fetch due to be asked again.
    pub fn restart(&mut self) {
        *self = Self::new(self.fetch.clone());
    }

    pub fn has_news(&self) -> bool {
        self.taken > 0 || !self.is_sent
    }

    pub fn poll(&mut self) -> Option<FromDriver> {
        if !std::mem::replace(&mut self.is_sent, true) {
            return Some(FromDriver::Fetch(self.fetch.clone()));
        }
        (self.taken > 0).then(|| FromDriver::Taken(std::mem::take(&mut self.taken)))
    }

    pub fn on_part(&mut self, slices: Vec<Slice>) {
        self.slices.extend(slices.into_iter().map(|it| ((it.partition, it.offset), it.bytes)));
        self.taken += 1;
    }

    /// What was asked, and the answer. Call it once the last part has come.
    pub fn finish(self) -> (Fetch, Pieces) {
        let slices = self.slices.into_iter().map(|((partition, _), bytes)| (partition, bytes));
        (self.fetch, Slice::join(slices.collect()))
    }
}
