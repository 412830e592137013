//! Keeps the pages of a job's [record](stencil_protocol::record) in the machines' stores.
//!
//! A page is an ordinary pack of one partition, so it is checksummed, scrubbed and repaired like a
//! checkpoint. Its bytes follow from the log, so any leader may store it again.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use stencil_model::{Buffer, PartitionId};
use stencil_protocol::node::{
    StoreOrder, StoreRequest, StoreRequestId, StoreRequestTarget, ToNode,
};
use stencil_protocol::{MachineName, PackId};

use crate::{COPIES, Disk, Inventory, Manifest, Store, StoreError, pack};

/// How many pages may be on their way to the stores. They share connections with heartbeats.
const IN_FLIGHT_MAX: usize = 8;
/// How long a store may take to sync a page, before another is asked.
const STORE_TIMEOUT_MS: u64 = 5_000;
/// How long a store may take to return a page, before the next holder is asked.
const READ_TIMEOUT_MS: u64 = 1_000;

/// The leader's side of storing one job's pages.
#[derive(Debug, Default)]
pub struct PageWriter {
    /// When to give up on the last orders for each page.
    deadlines_ms: BTreeMap<PackId, u64>,
    is_late: bool,
}

/// What [`PageWriter::poll`] found.
#[derive(Debug, Default)]
pub struct Storing {
    /// How many of the leading pages are on three machines, which no avoidable loss would all take.
    pub safe: u64,
    /// How many are on three machines, or else on all but one whose disk fails. Repairs add the rest.
    pub placed: u64,
    /// What to tell nodes.
    pub orders: Vec<(MachineName, ToNode)>,
}

impl PageWriter {
    /// Has `pages` stored, in order. Call it whenever they or the inventory change.
    pub fn poll<'a>(
        &mut self,
        pages: impl Iterator<Item = (PackId, &'a Bytes)>,
        inventory: &Inventory,
        now_ms: u64,
    ) -> Storing {
        // One disk that fails is no worse than its machine's absence. More may only be slow together.
        let machines = inventory.connected().take(COPIES).count();
        let wanted = inventory.sound_disks(now_ms).max(machines.saturating_sub(1)).max(1);
        let (mut storing, mut in_flight) = (Storing::default(), BTreeMap::new());
        for (pack, bytes) in pages {
            let copies = inventory.holders(pack).count();
            if copies >= wanted {
                if in_flight.is_empty() {
                    let is_safe = copies >= COPIES && !inventory.is_exposed(pack);
                    storing.safe += u64::from(storing.safe == storing.placed && is_safe);
                    storing.placed += 1;
                }
                continue;
            }
            let deadline_ms = match self.deadlines_ms.get(&pack) {
                Some(&deadline_ms) if now_ms < deadline_ms => deadline_ms,
                earlier => {
                    self.is_late |= earlier.is_some();
                    let targets = targets(pack, wanted - copies, inventory, now_ms).into_iter();
                    let order = store_request(pack, StoreRequest::StorePage(pack, bytes.clone()));
                    let before = storing.orders.len();
                    storing.orders.extend(targets.map(|name| (name.clone(), order.clone())));
                    if storing.orders.len() == before {
                        break;
                    }
                    now_ms + STORE_TIMEOUT_MS
                }
            };
            in_flight.insert(pack, deadline_ms);
            if in_flight.len() == IN_FLIGHT_MAX {
                break;
            }
        }
        self.is_late &= !in_flight.is_empty();
        self.deadlines_ms = in_flight;
        storing
    }

    /// Whether the stores have failed to take a page in time, and have not caught up since.
    pub fn is_late(&self) -> bool {
        self.is_late
    }
}

/// The first and the last of the pages below `end` that are needed, and that no connected machine has.
pub fn missing_pages(
    manifest: &Manifest,
    end: u64,
    inventory: &Inventory,
) -> Option<RangeInclusive<u64>> {
    let skipped = manifest.skipped_pages();
    let needed = (0..skipped.start.min(end)).chain(skipped.end..end);
    let mut missing = needed.filter(|&it| inventory.holders(manifest.page(it)).next().is_none());
    let first = missing.next()?;
    Some(first..=missing.next_back().unwrap_or(first))
}

/// The best `count` machines that lack this page. Consecutive pages start at different machines.
fn targets(pack: PackId, count: usize, inventory: &Inventory, now_ms: u64) -> Vec<&MachineName> {
    let lacks = |name: &&MachineName| inventory.holders(pack).all(|holder| holder != *name);
    let mut names: Vec<_> = inventory.connected().filter(lacks).collect();
    let first = (pack.field.index() * COPIES) % names.len().max(1);
    names.rotate_left(first);
    names.sort_by_key(|name| inventory.page_rank(name, now_ms));
    let mut chosen = Vec::new();
    while chosen.len() < count && !names.is_empty() {
        let threat = inventory.threat(inventory.holders(pack).chain(chosen.iter().copied()));
        let best = names.iter().position(|name| inventory.answers(&threat, name));
        chosen.push(names.remove(best.unwrap_or(0)));
    }
    chosen
}

/// The leader's side of reading one driver's pages back. It asks each holder in turn, and those that
/// have left a page unanswered last.
#[derive(Debug, Default)]
pub struct PageReader {
    /// Who has been asked for the present page, and until when it may answer.
    asked: Option<(MachineName, u64)>,
    misses: BTreeMap<MachineName, u32>,
}

impl PageReader {
    /// Call it when another page is wanted.
    pub fn begin_page(&mut self) {
        self.asked = None;
    }

    /// The next order, if one is due and some connected machine holds the page.
    pub fn poll(
        &mut self,
        pack: PackId,
        inventory: &Inventory,
        now_ms: u64,
    ) -> Option<(MachineName, ToNode)> {
        if let Some((late, _)) = self.asked.take_if(|(_, until_ms)| *until_ms <= now_ms) {
            *self.misses.entry(late).or_default() += 1;
        }
        let holders = inventory.holders(pack).filter(|_| self.asked.is_none());
        let holder = holders.min_by_key(|&name| self.misses.get(name))?;
        self.asked = Some((holder.clone(), now_ms + READ_TIMEOUT_MS));
        Some((holder.clone(), store_request(pack, StoreRequest::ReadPage(pack))))
    }
}

fn store_request(pack: PackId, store_request: StoreRequest) -> ToNode {
    let id = StoreRequestId {
        job: pack.job,
        folder: String::new(),
        target: StoreRequestTarget::Pack(pack),
    };
    ToNode::Store(StoreOrder::Request(id, store_request))
}

/// Stores a page.
pub(crate) fn put<D: Disk>(store: &Store<D>, pack: PackId, page: &[u8]) -> Result<(), StoreError> {
    store.put(pack, &pack::encode(pack, vec![(PartitionId(0), Arc::new(Buffer::from(page)))]))
}

/// Reads a page.
pub(crate) fn get<D: Disk>(store: &Store<D>, pack: PackId) -> Result<Buffer, StoreError> {
    let partition = PartitionId(0);
    let pieces = pack::decode(pack, &store.get(pack, Some(&[partition]))?)?;
    pieces.into_iter().next().map(|(_, data)| data).ok_or(StoreError::NoPartition(partition))
}
