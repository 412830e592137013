//! Gets a field from the workers to the driver, no faster than the driver takes it.
//!
//! Workers offer parts, and keep them until they are pulled (`journal/fetches.md`).

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use stencil_model::Slice;
use stencil_protocol::client::{Fetch, RetryKey, ToDriver};
use stencil_protocol::worker::ToWorker;
use stencil_protocol::{Position, RankId};

use super::Ranks;
use crate::ConnId;
use crate::leader::Output;
use crate::state::{AttemptOp, Job};

/// The most that may be pulled and not yet taken by the driver.
const WINDOW_BYTES: u64 = 32 << 20;

/// A fetch that is not answered yet.
pub struct Fetching {
    conn: ConnId,
    fetch: Fetch,
    stage: Stage,
    /// The sizes of the parts that were sent on to the driver, and that it has yet to take.
    untaken: VecDeque<u64>,
}

enum Stage {
    Wanted,
    Proposed,
    Ordered(Gathering),
}

#[derive(Default)]
struct Gathering {
    position: Position,
    /// The ranks that have yet to send their last part.
    owing: BTreeSet<RankId>,
    /// The size of each part that waits to be pulled.
    offered: BTreeMap<RankId, u64>,
    /// And of each that is on its way.
    pulled: BTreeMap<RankId, u64>,
}

impl Fetching {
    pub fn new(conn: ConnId, fetch: Fetch) -> Self {
        Self { conn, fetch, stage: Stage::Wanted, untaken: VecDeque::new() }
    }

    pub fn on_taken(&mut self, parts: u32) {
        self.untaken.drain(..self.untaken.len().min(parts as usize));
    }

    /// Has the fetch ordered, and pulls the parts that there is room for. Returns whether it is answered.
    pub fn poll(&mut self, job: &Job, key: RetryKey, ranks: &mut Ranks, out: &mut Output) -> bool {
        let after = self.fetch.after;
        match &mut self.stage {
            Stage::Wanted if job.is_running() => {
                out.propose_for_attempt(job, AttemptOp::Fetch(key, self.fetch.clone()));
                self.stage = Stage::Proposed;
            }
            Stage::Wanted | Stage::Proposed => {}
            // As in the reference run, a failure before the fetch comes first. So does the
            // comparison of a replay with the record.
            Stage::Ordered(it)
                if it.owing.is_empty() && job.run.committed_mark.statement >= after =>
            {
                let last = ToDriver::Fetched { after, slices: Vec::new(), is_last: true };
                out.tell_driver(self.conn, last);
                return true;
            }
            Stage::Ordered(Gathering { position, offered, pulled, .. }) => {
                let mut held: u64 = pulled.values().chain(&self.untaken).sum();
                while let Some(offer) = offered.first_entry()
                    && (held == 0 || held + offer.get() <= WINDOW_BYTES)
                {
                    let (rank, bytes) = offer.remove_entry();
                    held += bytes;
                    pulled.insert(rank, bytes);
                    ranks.tell(rank, ToWorker::Pull(job.assignment(rank), *position), out);
                }
            }
        }
        false
    }

    /// An earlier session may have had the same fetch ordered. Workers keep only the latest.
    pub fn on_ordered(&mut self, fetch: &Fetch, position: Position, owing: BTreeSet<RankId>) {
        if self.fetch == *fetch && !matches!(self.stage, Stage::Wanted) {
            self.stage = Stage::Ordered(Gathering { position, owing, ..Gathering::default() });
        }
    }

    pub fn on_offer(&mut self, rank: RankId, position: Position, bytes: u64) {
        if let Some(gathering) = self.gathering_at(position) {
            gathering.offered.insert(rank, bytes);
        }
    }

    /// Passes a part on to the driver.
    pub fn on_part(
        &mut self,
        rank: RankId,
        position: Position,
        slices: Vec<Slice>,
        is_last: bool,
        out: &mut Output,
    ) {
        let Some(gathering) = self.gathering_at(position) else { return };
        gathering.pulled.remove(&rank);
        if is_last {
            gathering.owing.remove(&rank);
        }
        if !slices.is_empty() {
            self.untaken.push_back(slices.iter().map(|slice| slice.bytes.len() as u64).sum());
            let part = ToDriver::Fetched { after: self.fetch.after, slices, is_last: false };
            out.tell_driver(self.conn, part);
        }
    }

    /// Orders the fetch again, since a rollback has dropped it.
    pub fn restart(&mut self) {
        self.stage = Stage::Wanted;
    }

    /// Orders the fetch again if this rank's answer may have been lost with its session or assignment.
    pub fn on_lost(&mut self, rank: RankId) {
        if matches!(&self.stage, Stage::Ordered(gathering) if gathering.owing.contains(&rank)) {
            self.restart();
        }
    }

    /// The fetch's position, if it waits for ranks and not for the driver.
    pub fn awaited(&self) -> Option<Position> {
        let Stage::Ordered(Gathering { position, owing, .. }) = &self.stage else { return None };
        (self.untaken.is_empty() && !owing.is_empty()).then_some(*position)
    }

    fn gathering_at(&mut self, position: Position) -> Option<&mut Gathering> {
        let Stage::Ordered(gathering) = &mut self.stage else { return None };
        Some(gathering).filter(|gathering| gathering.position == position)
    }
}
