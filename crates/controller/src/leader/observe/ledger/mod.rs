//! Accounts for the core-time that a job holds.
//!
//! Time is cut into windows of about a second. Each ends at a position, not at a moment, so that
//! ranks are compared over the same work however far apart they run. A report costs one look-up,
//! and a window one pass over the ranks.

mod split;

use std::collections::BTreeMap;

use split::{Baseline, Effort, Window};
use stencil_protocol::worker::Report;
use stencil_protocol::{Attempt, CoreTime, Position, RankId};

use crate::leader::Turn;
use crate::leader::job::Ranks;
use crate::state::JobOp;

const WINDOW_US: u64 = 1_000_000;
/// A window that is open for this long has had most of its task time reported.
const OVERDUE_US: u64 = 6 * WINDOW_US;
/// A failover forgets at most about this much, which is then estimated.
const LOG_EVERY_MS: u64 = 5000;

#[derive(Default)]
pub struct Ledger {
    /// Of the windows that are over.
    closed: CoreTime,
    /// The latest of them.
    recent: CoreTime,
    baseline: Baseline,
    open: Window,
    /// Where the open window ends, once it is long enough, and how many blocks come before that.
    end: Option<(Position, u64)>,
    /// What ranks have held since the last commit. A rollback makes it a stall.
    uncommitted: u64,
    /// Under an earlier leader, and not logged. It is taken to be like the next window.
    unseen: u64,
    accounts: BTreeMap<RankId, Account>,
    /// The attempt that the accounts belong to.
    attempt: Option<Attempt>,
    /// Whether this is a new leader's first window, whose ranks report task time from before.
    is_inherited: bool,
    /// As of the last look.
    seen: Option<Seen>,
    logged_ms: u64,
}

#[derive(Default)]
struct Account {
    cores: u32,
    busy_reported_us: u64,
    within: Effort,
    /// Reported from beyond the end of the open window.
    beyond: Effort,
    /// The share of its cores' time that it spent in tasks, in the last window.
    busy: f32,
}

#[derive(Clone, Copy)]
struct Seen {
    at_us: u64,
    cores: u64,
    spare_cores: u64,
    is_owed: bool,
    committed: Position,
    blocks: u64,
    /// The most that any attempt had committed.
    blocks_max: u64,
}

impl Ledger {
    /// The ledger of a job that began under another leader.
    pub fn inherited() -> Self {
        Self { is_inherited: true, ..Self::default() }
    }

    /// The latest window that is over.
    pub fn recent(&self) -> CoreTime {
        self.recent
    }

    /// Everything so far, with an estimate for the open window.
    pub fn total(&self) -> CoreTime {
        let unseen = self.closed.scaled(self.unseen as f64 / self.closed.total().max(1) as f64);
        self.closed + unseen + self.open.split(&self.efforts(), &mut { self.baseline })
    }

    /// The largest share of its time that any rank has spent in tasks lately.
    ///
    /// A window lasts until its grants are done, which takes minutes if blocks slow down. The one
    /// before then says nothing, so a replay, whose commits end no stall, goes by the open one.
    pub fn busiest(&self) -> f32 {
        let is_behind = self.seen.is_some_and(|it| it.blocks < it.blocks_max);
        let share = |it: &Account| match is_behind && self.open.wall_us >= OVERDUE_US {
            true => {
                let busy_us = it.within.busy_us.saturating_add(it.beyond.busy_us);
                it.busy.min(busy_us as f32 / it.cores as f32 / self.open.wall_us as f32)
            }
            false => it.busy,
        };
        self.accounts.values().map(share).fold(0.0, f32::max)
    }

    pub fn on_report(&mut self, report: &Report, cores: u32) {
        let account = self.accounts.entry(report.assignment.rank).or_insert_with(|| Account {
            cores,
            busy_reported_us: if self.is_inherited { report.busy_us } else { 0 },
            ..Account::default()
        });
        // A count that falls is a replacement's, in the same assignment.
        let before = std::mem::replace(&mut account.busy_reported_us, report.busy_us);
        let is_beyond = self.end.is_some_and(|(end, _)| report.done > end);
        let effort = if is_beyond { &mut account.beyond } else { &mut account.within };
        effort.busy_us = effort.busy_us.saturating_add(report.busy_us.saturating_sub(before));
        effort.ungranted_us = effort.ungranted_us.saturating_add(report.ungranted_us);
    }

    fn efforts(&self) -> Vec<(u32, Effort)> {
        self.accounts.values().map(|account| (account.cores, account.within)).collect()
    }

    fn pass_time(&mut self, from: Seen, to: Seen) {
        let (open, wall_us) = (&mut self.open, to.at_us - from.at_us);
        let held = wall_us.saturating_mul(from.cores);
        open.wall_us += wall_us;
        open.held = open.held.saturating_add(held);
        open.spares = open.spares.saturating_add(wall_us.saturating_mul(from.spare_cores));
        if from.is_owed {
            self.uncommitted = self.uncommitted.saturating_add(held);
        } else {
            open.unowed = open.unowed.saturating_add(held);
        }
        if to.committed > from.committed {
            self.uncommitted = 0;
            open.blocks += to.blocks.saturating_sub(from.blocks);
            open.blocks_again += to.blocks.min(from.blocks_max).saturating_sub(from.blocks);
        }
    }

    fn close(&mut self) {
        if std::mem::take(&mut self.is_inherited) {
            // Each rank's first report only set its count, so just the stall is known.
            let Window { wall_us, held, spares, unowed, .. } = self.open;
            self.unseen = self.unseen.saturating_add(held.saturating_sub(unowed));
            self.open = Window { wall_us, held: unowed, unowed, spares, ..Window::default() };
            self.accounts.values_mut().for_each(|account| account.within = Effort::default());
        }
        let time = self.open.split(&self.efforts(), &mut self.baseline);
        (self.closed, self.recent, self.end) = (self.closed + time, time, None);
        if self.open.blocks > 0 {
            let unseen = std::mem::take(&mut self.unseen) as f64;
            self.closed = self.closed + time.scaled(unseen / time.total().max(1) as f64);
        }
        let wall_us = std::mem::take(&mut self.open).wall_us.max(1) as f32;
        for account in self.accounts.values_mut() {
            account.busy = account.within.busy_us as f32 / account.cores as f32 / wall_us;
            account.within = std::mem::take(&mut account.beyond);
        }
    }

    /// Closes the books of an attempt.
    fn end_attempt(&mut self, is_rollback: bool) {
        if is_rollback {
            let stall = std::mem::take(&mut self.uncommitted).min(self.open.held);
            self.open.held -= stall;
            let recovery = stall.saturating_add(std::mem::take(&mut self.unseen));
            self.closed = self.closed + CoreTime { recovery, ..CoreTime::default() };
        }
        self.close();
        self.accounts.clear();
        self.open.has_fault = is_rollback;
    }

    /// Call it whenever the job has had news. `has_advanced` says whether the attempt has committed a
    /// statement, and `is_held` whether it waits for a checkpoint.
    pub fn update(&mut self, ranks: &Ranks, has_advanced: bool, is_held: bool, turn: &mut Turn) {
        let Turn { job, now, .. } = *turn;
        let (run, attempt) = (&job.run, ranks.attempt());
        let spare_cores = job.allocation.spare_cores();
        let seen = Seen {
            at_us: now.us,
            cores: job.allocation.cores.saturating_sub(spare_cores).into(),
            spare_cores: spare_cores.into(),
            is_owed: ranks.watermark().is_some(),
            committed: run.committed,
            blocks: run.committed_mark.blocks,
            blocks_max: job.committed.blocks,
        };
        match std::mem::replace(&mut self.seen, attempt.map(|_| seen)) {
            Some(before) => self.pass_time(before, seen),
            None if attempt.is_some() => {
                let since_ms = job.accounted_ms.max(job.started_ms);
                let unseen_us = now.wall_ms.saturating_sub(since_ms).saturating_mul(1000);
                self.unseen = unseen_us.saturating_mul(job.allocation.cores.into());
                self.closed = job.traffic.core_time;
            }
            None => return,
        }
        if std::mem::replace(&mut self.attempt, attempt).is_some_and(|a| Some(a) != attempt) {
            return self.end_attempt(attempt.is_some() && !run.is_for_patch);
        }
        self.open.is_for_patch = run.is_for_patch;
        let is_missing = now.has_heard_all() && run.placed && !ranks.absent().is_empty();
        self.open.has_fault |= is_missing || ranks.are_held_back();
        // The first patch only hands out the shares.
        let is_moving = run.patched > run.committed && has_advanced;
        self.open.is_disturbed |= is_moving || job.checkpoints.pending.is_some();
        self.open.is_saving |= job.checkpoints.pending.is_some();
        self.open.is_held |= is_held;

        if self.open.wall_us >= WINDOW_US && self.open.blocks > 0 {
            let (end, blocks) = *self.end.get_or_insert((run.next, run.sequenced.blocks));
            if run.committed < end {
                return;
            }
            let beyond = seen.blocks.saturating_sub(blocks).min(self.open.blocks);
            self.open.blocks -= beyond;
            self.close();
            self.open.blocks = beyond;
            self.accounts.retain(|&rank, _| job.allocation.get(rank).is_some());
            // A successor estimates only what came after the last entry.
            if self.unseen == 0 && now.ms >= self.logged_ms + LOG_EVERY_MS {
                self.logged_ms = now.ms;
                turn.out.propose_for_job(job, JobOp::Account(Box::new(self.closed)));
            }
        }
    }
}
