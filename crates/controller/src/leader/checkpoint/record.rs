//! Moves a job's record to the machines' stores, keeps it whole there, and serves it to a driver that
//! is run again.

use std::ops::RangeInclusive;

use bytes::Bytes;
use stencil_checkpoint::pages::{PageReader, PageWriter, missing_pages};
use stencil_protocol::PackId;
use stencil_protocol::client::ToDriver;

use crate::ConnId;
use crate::leader::{Output, Proposal, Scene};
use crate::state::{Job, JobOp};

/// While fewer than three machines are up, the controllers keep this much of the record themselves.
/// Beyond that, they trust the machines that there are.
const UNDER_REPLICATED_BYTES: u64 = 16 << 20;

/// Looking for every stored page costs O(pages).
const CENSUS_EVERY_MS: u64 = 1000;

/// The storing of one job's full pages.
#[derive(Default)]
pub struct Archiver {
    writer: PageWriter,
    proposal: Proposal,
}

impl Archiver {
    pub fn poll(&mut self, scene: &mut Scene) {
        let (job, record) = (scene.job, &scene.job.history.record);
        if record.waiting_bytes() == 0 || job.outcome.is_some() {
            return;
        }
        let (first, skipped) = (record.stored_pages(), job.manifest.skipped_pages());
        let end = if skipped.contains(&first) {
            skipped.end
        } else {
            let pages = record.waiting_pages().take_while(|(number, _)| !skipped.contains(number));
            let pages = pages.map(|(number, bytes)| (job.manifest.page(number), bytes));
            let storing = self.writer.poll(pages, scene.inventory, scene.now_ms);
            scene.registry.tell_nodes(scene.out, storing.orders);
            let is_crowded = record.waiting_bytes() > UNDER_REPLICATED_BYTES;
            first + if is_crowded { storing.placed } else { storing.safe }
        };
        if end > first && scene.out.is_applied(self.proposal) {
            self.proposal = scene.out.propose_for_job(job, JobOp::PagesStored(end));
        }
    }

    /// Whether the stores have failed to take a page in time, and have not caught up since.
    pub fn is_late(&self) -> bool {
        self.writer.is_late()
    }
}

/// Notices when no connected machine has some page. No new driver could then continue from any of the
/// job's checkpoints, so it stores the running driver's copy of the page, or else logs the loss.
#[derive(Default)]
pub struct PageRepair {
    next_census_ms: u64,
    /// The first page that is missing, and since when it has been.
    missing: Option<(u64, u64)>,
    /// The first and the last that were missing at the last census.
    census: Option<RangeInclusive<u64>>,
    /// The driver's copy of the first.
    copy: Option<Bytes>,
    writer: PageWriter,
    proposal: Proposal,
}

impl PageRepair {
    pub fn poll(&mut self, scene: &mut Scene, driver: Option<ConnId>) {
        let (job, now_ms) = (scene.job, scene.now_ms);
        if let (Some((number, _)), Some(copy)) = (self.missing, &self.copy) {
            let page = [(job.manifest.page(number), copy)].into_iter();
            let storing = self.writer.poll(page, scene.inventory, now_ms);
            scene.registry.tell_nodes(scene.out, storing.orders);
            if storing.placed == 0 && !job.manifest.skipped_pages().contains(&number) {
                return;
            }
            (self.copy, self.next_census_ms) = (None, now_ms);
        }
        if now_ms < self.next_census_ms || job.outcome.is_some() || job.exports.is_importing {
            return;
        }
        self.next_census_ms = now_ms + CENSUS_EVERY_MS;
        let missing =
            missing_pages(&job.manifest, job.history.record.stored_pages(), scene.inventory);
        self.census.clone_from(&missing);
        let first = missing.as_ref().map(|pages| *pages.start());
        self.missing = self.missing.filter(|it| Some(it.0) == first).or(first.zip(Some(now_ms)));
        if let Some((conn, number)) = driver.zip(first) {
            scene.out.tell_driver(conn, ToDriver::WantPage(number));
        }
        // Until then, its machines may only be reconnecting, or the driver's answer on its way.
        let is_certain = self
            .missing
            .is_none_or(|(_, since_ms)| now_ms >= since_ms + 2 * scene.timeouts.failure_ms());
        if is_certain && missing != job.lost_pages && scene.out.is_applied(self.proposal) {
            self.proposal = scene.out.propose_for_job(job, JobOp::PagesLost(missing));
        }
    }

    /// Takes the driver's copy of a page.
    pub fn on_copy(&mut self, job: &Job, number: u64, bytes: Bytes) {
        let is_whole = bytes.len() as u64 == job.history.record.page_bytes();
        if is_whole && self.missing.is_some_and(|(missing, _)| missing == number) {
            self.copy = Some(bytes);
        }
    }

    /// Whether a page is missing and the log does not say so. No checkpoint is acknowledged meanwhile.
    pub fn is_in_doubt(&self, job: &Job) -> bool {
        self.census.is_some() && self.census != job.lost_pages
    }
}

/// A driver's request for the record from some offset on, until it is answered.
pub struct Reading {
    conn: ConnId,
    offset: u64,
    /// When its page was last known to be somewhere, or not to exist yet.
    reachable_ms: u64,
    reader: PageReader,
}

impl Reading {
    pub fn new(conn: ConnId, offset: u64, now_ms: u64) -> Self {
        Self { conn, offset, reachable_ms: now_ms, reader: PageReader::default() }
    }

    /// Answers it from the controllers' own pages, or else asks a store. Says if it is answered.
    pub fn poll(&mut self, scene: &mut Scene) -> bool {
        let record = &scene.job.history.record;
        if self.offset >= record.len() {
            self.reachable_ms = scene.now_ms;
        } else if let Some(bytes) = record.read(self.offset) {
            scene.out.tell_driver(self.conn, ToDriver::Record(self.offset, bytes));
            return true;
        } else if let Some(order) =
            self.reader.poll(self.page(scene.job), scene.inventory, scene.now_ms)
        {
            self.reachable_ms = scene.now_ms;
            scene.registry.tell_nodes(scene.out, [order]);
        }
        false
    }

    /// Takes a page that a store has read. Says if that answers it.
    pub fn on_page(&self, job: &Job, out: &mut Output, pack: PackId, page: &Bytes) -> bool {
        let start = (self.offset % job.history.record.page_bytes()) as usize;
        let is_answer = pack == self.page(job) && start < page.len();
        if is_answer {
            out.tell_driver(self.conn, ToDriver::Record(self.offset, page.slice(start..)));
        }
        is_answer
    }

    /// Whether its page has been on no connected machine for so long that none is merely reconnecting.
    pub fn is_stuck(&self, scene: &Scene) -> bool {
        scene.now_ms >= self.reachable_ms + 2 * scene.timeouts.failure_ms()
    }

    fn page(&self, job: &Job) -> PackId {
        job.manifest.page(self.offset / job.history.record.page_bytes())
    }
}
