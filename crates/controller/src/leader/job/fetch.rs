//! Gets a field from the workers to the driver, no faster than the driver takes it.
//!
//! Workers offer parts, and keep them until they are pulled (`journal/fetches.md`).

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use stencil_model::Pieces;
use stencil_protocol::client::ToDriver;
use stencil_protocol::worker::ToWorker;
use stencil_protocol::{Position, RankId};

use crate::leader::{JobCoordinator, Scene};
use crate::state::{AttemptOp, Fetch};

/// The most that may be pulled and not yet taken by the driver. A larger part travels alone.
const WINDOW_BYTES: u64 = 32 << 20;

/// A fetch that is not answered yet.
pub struct Fetching {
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
    pub fn new(fetch: Fetch) -> Self {
        Self { fetch, stage: Stage::Wanted, untaken: VecDeque::new() }
    }

    pub fn on_taken(&mut self, parts: u32) {
        self.untaken.drain(..self.untaken.len().min(parts as usize));
    }

    /// The offers that there is room for, which count as pulled from now on.
    fn accept_offers(&mut self) -> Vec<(RankId, Position)> {
        let Stage::Ordered(Gathering { position, offered, pulled, .. }) = &mut self.stage else {
            return Vec::new();
        };
        let mut held: u64 = pulled.values().chain(&self.untaken).sum();
        let mut accepted = Vec::new();
        while let Some(offer) = offered.first_entry()
            && (held == 0 || held + offer.get() <= WINDOW_BYTES)
        {
            let (rank, bytes) = offer.remove_entry();
            held += bytes;
            pulled.insert(rank, bytes);
            accepted.push((rank, *position));
        }
        accepted
    }
}

impl JobCoordinator {
    pub fn serve_fetch(&mut self, scene: &mut Scene) {
        let (job, Some(session)) = (scene.job, &mut self.driver) else { return };
        let Some(Fetching { fetch, stage, .. }) = &mut session.fetch else { return };
        match stage {
            // As in the reference run, a failure before the fetch comes first.
            Stage::Ordered(Gathering { owing, .. })
                if owing.is_empty() && job.committed.statement >= fetch.after =>
            {
                let last =
                    ToDriver::Fetched { after: fetch.after, pieces: Vec::new(), is_last: true };
                scene.out.tell_driver(session.conn, last);
                session.fetch = None;
            }
            Stage::Wanted if job.is_running() => {
                scene.out.propose_for_attempt(job, AttemptOp::Fetch(session.key, fetch.clone()));
                *stage = Stage::Proposed;
            }
            Stage::Wanted | Stage::Proposed | Stage::Ordered(..) => {}
        }
    }

    pub fn pull_parts(&mut self, scene: &mut Scene) {
        for (rank, position) in self.fetching().map(Fetching::accept_offers).unwrap_or_default() {
            self.tell_rank(scene, rank, ToWorker::Pull(scene.job.assignment(rank), position));
        }
    }

    /// An earlier session may have had the same fetch ordered. Workers keep only the latest.
    pub fn on_fetching(&mut self, fetch: &Fetch, position: Position, owing: BTreeSet<RankId>) {
        if let Some(fetching) = self.fetching()
            && fetching.fetch == *fetch
            && !matches!(fetching.stage, Stage::Wanted)
        {
            fetching.stage = Stage::Ordered(Gathering { position, owing, ..Gathering::default() });
        }
    }

    pub fn on_offer(&mut self, rank: RankId, position: Position, bytes: u64) {
        if let Some(Fetching { stage: Stage::Ordered(gathering), .. }) = self.fetching()
            && gathering.position == position
        {
            gathering.offered.insert(rank, bytes);
        }
    }

    pub fn on_fetched(
        &mut self,
        scene: &mut Scene,
        rank: RankId,
        position: Position,
        pieces: Pieces,
        last: bool,
    ) {
        self.view.watchdog = Default::default();
        let Some(session) = &mut self.driver else { return };
        if let Some(Fetching { fetch, stage: Stage::Ordered(gathering), untaken }) =
            &mut session.fetch
            && gathering.position == position
        {
            gathering.pulled.remove(&rank);
            if last {
                gathering.owing.remove(&rank);
            }
            if !pieces.is_empty() {
                untaken.push_back(pieces.iter().map(|piece| piece.1.len() as u64).sum());
                scene.out.tell_driver(
                    session.conn,
                    ToDriver::Fetched { after: fetch.after, pieces, is_last: false },
                );
            }
        }
    }

    /// Orders the fetch again, since a rollback has dropped it.
    pub fn refetch(&mut self) {
        self.fetching().into_iter().for_each(|fetching| fetching.stage = Stage::Wanted);
    }

    /// Orders the fetch again if this rank's answer may have been lost with its session or assignment.
    pub fn refetch_from(&mut self, rank: RankId) {
        let stage = self.fetching().map(|fetching| &fetching.stage);
        if matches!(stage, Some(Stage::Ordered(gathering)) if gathering.owing.contains(&rank)) {
            self.refetch();
        }
    }

    /// The position of a fetch that waits for ranks, and not for the driver.
    pub fn awaited_fetch(&self) -> Option<Position> {
        let Fetching { stage, untaken, .. } = self.driver.as_ref()?.fetch.as_ref()?;
        let Stage::Ordered(Gathering { position, owing, .. }) = stage else { return None };
        (untaken.is_empty() && !owing.is_empty()).then_some(*position)
    }

    fn fetching(&mut self) -> Option<&mut Fetching> {
        self.driver.as_mut()?.fetch.as_mut()
    }
}
