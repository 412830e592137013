//! Moves a job's record to the machines' stores, and keeps it whole there.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use bytes::Bytes;
use stencil_checkpoint::COPIES;
use stencil_checkpoint::pages::{PageWriter, missing_pages};
use stencil_protocol::client::{PAGES_AHEAD_MAX, ToDriver};

use crate::ConnId;
use crate::leader::{Output, Proposal, Turn};
use crate::state::{Job, JobOp};

/// While fewer than three machines take pages, the controllers keep this much of the record themselves.
/// Beyond that, they trust the machines that there are.
const UNDER_REPLICATED_BYTES: u64 = 16 << 20;

/// Withheld answers are stored once the driver has made no other for this long, or once a checkpoint
/// waits for them. Each fetch waits for the log, whose disks may also be the stores'.
const QUIET_MS: u64 = 250;

/// Looking for every stored page costs O(pages).
const CENSUS_EVERY_MS: u64 = 1000;

/// Stores one job's full pages, and notices when no connected machine has one.
///
/// No new driver could then continue from any of the job's checkpoints. So it stores the running
/// driver's copy of the page, or else logs the loss.
#[derive(Default)]
pub struct RecordKeeper {
    /// The pages that the driver has completed with parts of its withheld answers, by number.
    completed: BTreeMap<u64, Bytes>,
    /// Where the newest withheld answer ends, and when it came.
    newest_answer: (u64, u64),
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
    pub fn poll(&mut self, driver: Option<ConnId>, turn: &mut Turn) {
        let Turn { job, now, .. } = *turn;
        self.store_pages(turn);
        if let (Some((number, _)), Some(copy)) = (self.missing, &self.copy) {
            let page = [(job.checkpoints.manifest.page(number), copy)].into_iter();
            let storing = self.copy_writer.poll(page, turn.inventory, now.ms);
            turn.registry.tell_nodes(turn.out, storing.orders);
            if storing.placed == 0 && !job.checkpoints.manifest.skipped_pages().contains(&number) {
                return;
            }
            (self.copy, self.next_census_ms) = (None, now.ms);
        }
        let is_due = now.ms >= self.next_census_ms && now.has_heard_all();
        if is_due && job.outcome().is_none() && !job.exports.is_importing {
            self.take_census(driver, turn);
        }
    }

    fn store_pages(&mut self, turn: &mut Turn) {
        let Turn { job, now, ref inventory, ref mut out, .. } = *turn;
        let record = &job.history.record;
        let (waiting, skipped) = (record.waiting_pages(), job.checkpoints.manifest.skipped_pages());
        let (first, withheld) = (waiting.start, record.first_withheld_page());
        self.completed = self.completed.split_off(&withheld);
        if let Some(answer) =
            record.withheld().back().filter(|it| it.place.end != self.newest_answer.0)
        {
            self.newest_answer = (answer.place.end, now.ms);
        }
        let is_busy = now.ms < self.newest_answer.1 + QUIET_MS && job.checkpoints.pending.is_none();
        if waiting.is_empty() || is_busy || job.outcome().is_some() {
            return;
        }
        let is_crowded = (waiting.end - first) * record.page_bytes() > UNDER_REPLICATED_BYTES;
        let end = if skipped.contains(&first) {
            skipped.end
        } else {
            let pages =
                waiting.take_while(|number| !skipped.contains(number)).map_while(|number| {
                    let page = record.whole_page(number).or(self.completed.get(&number));
                    Some((job.checkpoints.manifest.page(number), page?))
                });
            let storing = self.writer.poll(pages, inventory, now.ms);
            turn.registry.tell_nodes(out, storing.orders);
            first + if is_crowded { storing.placed } else { storing.safe }
        };
        let has_too_few = inventory.sound_disks(now.ms) < COPIES;
        let op = match self.completed.get(&withheld) {
            _ if !out.is_applied(self.stored) => return,
            _ if end > first => JobOp::PagesStored(end),
            Some(page) if has_too_few && !is_crowded => JobOp::PageSupplied(withheld, page.clone()),
            _ => return,
        };
        self.stored = out.propose_for_job(job, op);
    }

    /// What to tell the driver if the stores have failed to take a page in time, and not caught up since.
    pub fn why_late(&self) -> Option<&'static str> {
        self.writer.is_late().then_some(
            "the machines' disks do not take the job's record, and the driver will be held back until \
             they do; free some space, or declare the driver's state so that old fetches need not be kept",
        )
    }

    fn take_census(&mut self, driver: Option<ConnId>, turn: &mut Turn) {
        let Turn { job, now, ref mut out, .. } = *turn;
        let now_ms = now.ms;
        self.next_census_ms = now_ms + CENSUS_EVERY_MS;
        let missing = missing_pages(
            &job.checkpoints.manifest,
            job.history.record.stored_pages(),
            turn.inventory,
        );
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
        if is_certain && missing != job.checkpoints.lost_pages && out.is_applied(self.lost) {
            self.lost = out.propose_for_job(job, JobOp::PagesLost(missing));
        }
    }

    /// Takes what the controllers lack of a page, from the driver.
    pub fn on_copy(&mut self, job: &Job, number: u64, rest: &[u8]) {
        let record = &job.history.record;
        let page = Bytes::from([record.page(number), rest].concat());
        let (first, end) = (record.first_withheld_page(), record.waiting_pages().end);
        if page.len() as u64 != record.page_bytes() {
            return;
        }
        if self.missing.is_some_and(|(missing, _)| missing == number) {
            self.copy = Some(page);
        } else if (first..end.min(first + PAGES_AHEAD_MAX)).contains(&number) {
            self.completed.insert(number, page);
        }
    }

    /// Whether a page is missing and the log does not say so, or the log is about to change what it
    /// says. No checkpoint is acknowledged meanwhile.
    pub fn is_in_doubt(&self, job: &Job, out: &Output) -> bool {
        let is_unlogged = self.census.is_some() && self.census != job.checkpoints.lost_pages;
        is_unlogged || !out.is_applied(self.lost)
    }
}
