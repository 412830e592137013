//! Moves a job's record to the machines' stores, and keeps it whole there.

use std::ops::RangeInclusive;

use bytes::Bytes;
use stencil_checkpoint::Inventory;
use stencil_checkpoint::pages::{PageWriter, missing_pages};
use stencil_protocol::client::ToDriver;

use crate::ConnId;
use crate::leader::{Clock, Output, Proposal, Registry};
use crate::state::{Job, JobOp};

/// While fewer than three machines are up, the controllers keep this much of the record themselves.
/// Beyond that, they trust the machines that there are.
const UNDER_REPLICATED_BYTES: u64 = 16 << 20;

/// Looking for every stored page costs O(pages).
const CENSUS_EVERY_MS: u64 = 1000;

/// Stores one job's full pages, and notices when no connected machine has one.
///
/// No new driver could then continue from any of the job's checkpoints. So it stores the running
/// driver's copy of the page, or else logs the loss.
#[derive(Default)]
pub struct RecordKeeper {
    writer: PageWriter,
    /// The latest proposal to say that pages are stored.
    stored: Proposal,
    next_census_ms: u64,
    /// The first page that is missing, and since when it has been.
    missing: Option<(u64, u64)>,
    /// The first and the last that were missing at the last census.
    census: Option<RangeInclusive<u64>>,
    /// The driver's copy of the first, and what stores it.
    copy: Option<Bytes>,
    copy_writer: PageWriter,
    /// The latest proposal to say which pages are lost.
    lost: Proposal,
}

impl RecordKeeper {
    pub fn poll(
        &mut self,
        job: &Job,
        driver: Option<ConnId>,
        inventory: &Inventory,
        registry: &Registry,
        now: Clock,
        out: &mut Output,
    ) {
        self.store_pages(job, inventory, registry, now.ms, out);
        if let (Some((number, _)), Some(copy)) = (self.missing, &self.copy) {
            let page = [(job.manifest.page(number), copy)].into_iter();
            let storing = self.copy_writer.poll(page, inventory, now.ms);
            registry.tell_nodes(out, storing.orders);
            if storing.placed == 0 && !job.manifest.skipped_pages().contains(&number) {
                return;
            }
            (self.copy, self.next_census_ms) = (None, now.ms);
        }
        let is_due = now.ms >= self.next_census_ms && now.has_heard_all();
        if is_due && job.outcome.is_none() && !job.exports.is_importing {
            self.take_census(job, driver, inventory, now, out);
        }
    }

    fn store_pages(
        &mut self,
        job: &Job,
        inventory: &Inventory,
        registry: &Registry,
        now_ms: u64,
        out: &mut Output,
    ) {
        let record = &job.history.record;
        if record.waiting_bytes() == 0 || job.outcome.is_some() {
            return;
        }
        let (first, skipped) = (record.stored_pages(), job.manifest.skipped_pages());
        let end = if skipped.contains(&first) {
            skipped.end
        } else {
            let pages = record.waiting_pages().take_while(|(number, _)| !skipped.contains(number));
            let pages = pages.map(|(number, bytes)| (job.manifest.page(number), bytes));
            let storing = self.writer.poll(pages, inventory, now_ms);
            registry.tell_nodes(out, storing.orders);
            let is_crowded = record.waiting_bytes() > UNDER_REPLICATED_BYTES;
            first + if is_crowded { storing.placed } else { storing.safe }
        };
        if end > first && out.is_applied(self.stored) {
            self.stored = out.propose_for_job(job, JobOp::PagesStored(end));
        }
    }

    /// What to tell the driver if the stores have failed to take a page in time, and not caught up since.
    pub fn why_late(&self) -> Option<&'static str> {
        self.writer.is_late().then_some(
            "the machines' disks do not take the job's record, and the driver will be held back until \
             they do; free some space, or declare the driver's state so that old fetches need not be kept",
        )
    }

    fn take_census(
        &mut self,
        job: &Job,
        driver: Option<ConnId>,
        inventory: &Inventory,
        now: Clock,
        out: &mut Output,
    ) {
        let now_ms = now.ms;
        self.next_census_ms = now_ms + CENSUS_EVERY_MS;
        let missing = missing_pages(&job.manifest, job.history.record.stored_pages(), inventory);
        self.census.clone_from(&missing);
        let first = missing.as_ref().map(|pages| *pages.start());
        self.missing = self.missing.filter(|it| Some(it.0) == first).or(first.zip(Some(now_ms)));
        if let Some((conn, number)) = driver.zip(first) {
            out.tell_driver(conn, ToDriver::WantPage(number));
        }
        // Until then, its machines may only be reconnecting, or the driver's answer on its way.
        let is_certain = self
            .missing
            .is_none_or(|(_, since_ms)| now_ms >= since_ms + 2 * now.timeouts.failure_ms());
        if is_certain && missing != job.lost_pages && out.is_applied(self.lost) {
            self.lost = out.propose_for_job(job, JobOp::PagesLost(missing));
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
