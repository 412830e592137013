//! Gets a field from the workers to the driver.

use std::collections::BTreeSet;

use stencil_model::{Pieces, StatementId};
use stencil_protocol::client::{Refusal, ToDriver};
use stencil_protocol::{MemberId, Position};

use super::{Conductor, Output, Scene};
use crate::ConnId;
use crate::state::{AttemptOp, Fetch};

/// Small enough that heartbeats get through between parts.
const PART_BYTES: usize = 4 << 20;

/// A fetch that is not answered yet.
pub(super) struct Fetching {
    fetch: Fetch,
    stage: Stage,
}

enum Stage {
    Wanted,
    Proposed,
    /// It has this position, and these members have yet to answer.
    Ordered(Position, BTreeSet<MemberId>),
}

impl Fetching {
    pub fn new(fetch: Fetch) -> Self {
        Self { fetch, stage: Stage::Wanted }
    }
}

impl Conductor {
    pub fn serve_fetch(&mut self, scene: &mut Scene) {
        let (job, history) = (scene.job, &scene.job.history);
        let (Some(session), Some(driver)) = (&mut self.driver, job.driver) else { return };
        let Some(Fetching { fetch, stage }) = &mut session.fetch else { return };
        let refusal = match stage {
            // As in the reference run, a failure before the fetch comes first.
            Stage::Ordered(_, owing)
                if owing.is_empty() && job.committed.statement >= fetch.after =>
            {
                scene
                    .out
                    .tell_driver(session.conn, ToDriver::Fetched(fetch.after, Vec::new(), true));
                return session.fetch = None;
            }
            Stage::Proposed | Stage::Ordered(..) => return,
            Stage::Wanted if !job.is_running() => return,
            Stage::Wanted if fetch.after >= history.unchanged_from => {
                scene.out.propose_for_attempt(job, AttemptOp::Fetch(session.key, fetch.clone()));
                return *stage = Stage::Proposed;
            }
            Stage::Wanted if driver.accepted < fetch.after => return,
            // The job's last fetch has no record. The driver will hear that the job has ended.
            Stage::Wanted if history.finished && fetch.after.next() == history.head.statement => {
                return;
            }
            Stage::Wanted => match history.fetched(fetch.after) {
                Some((field, pieces)) if *field == fetch.field && names(fetch, pieces) => {
                    send_parts(scene.out, session.conn, fetch.after, pieces);
                    return session.fetch = None;
                }
                None if history.is_fetch(fetch.after, fetch.field) => format!(
                    "what the driver fetched in iteration {} was too large to record, so it cannot \
                     be run again; cancel the job `{}`, and start it anew",
                    driver.iteration, job.spec.name
                ),
                _ => job.divergence(fetch.after, driver.iteration),
            },
        };
        self.dismiss_driver(scene, ToDriver::Refused(Refusal::Invalid(refusal)));
    }

    pub fn on_fetching(&mut self, fetch: &Fetch, position: Position, members: BTreeSet<MemberId>) {
        if let Some(fetching) = self.fetching()
            && fetching.fetch == *fetch
            && matches!(fetching.stage, Stage::Proposed)
        {
            fetching.stage = Stage::Ordered(position, members);
        }
    }

    pub fn on_fetched(
        &mut self,
        scene: &mut Scene,
        member: MemberId,
        position: Position,
        pieces: Pieces,
        last: bool,
    ) {
        let Some(session) = &mut self.driver else { return };
        if let Some(Fetching { fetch, stage: Stage::Ordered(at, owing) }) = &mut session.fetch
            && *at == position
        {
            if last {
                owing.remove(&member);
            }
            if !pieces.is_empty() {
                scene.out.tell_driver(session.conn, ToDriver::Fetched(fetch.after, pieces, false));
            }
        }
    }

    /// Orders the fetch again, since a rollback has dropped it.
    pub fn refetch(&mut self) {
        self.fetching().into_iter().for_each(|fetching| fetching.stage = Stage::Wanted);
    }

    /// Orders the fetch again if this member's answer may have been lost with its session.
    pub fn refetch_from(&mut self, member: MemberId) {
        let stage = self.fetching().map(|fetching| &fetching.stage);
        if matches!(stage, Some(Stage::Ordered(_, owing)) if owing.contains(&member)) {
            self.refetch();
        }
    }

    fn fetching(&mut self) -> Option<&mut Fetching> {
        self.driver.as_mut()?.fetch.as_mut()
    }
}

/// Whether the fetch could have had these pieces as its answer.
fn names(fetch: &Fetch, pieces: &Pieces) -> bool {
    fetch.partitions.as_ref().is_none_or(|named| named.iter().eq(pieces.iter().map(|p| &p.0)))
}

fn send_parts(out: &mut Output, conn: ConnId, after: StatementId, pieces: &Pieces) {
    let (mut part, mut bytes) = (Vec::new(), 0);
    for piece in pieces {
        if bytes >= PART_BYTES {
            out.tell_driver(conn, ToDriver::Fetched(after, std::mem::take(&mut part), false));
            bytes = 0;
        }
        bytes += piece.1.len();
        part.push(piece.clone());
    }
    out.tell_driver(conn, ToDriver::Fetched(after, part, true));
}
