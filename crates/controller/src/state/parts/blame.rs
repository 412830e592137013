//! Fails a job that crashes at one place again and again, instead of looping.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stencil_model::{Failure, Iteration, Place, StatementId};
use stencil_protocol::Attempt;

/// What has happened this often at one place would go on happening.
const TIMES_MAX: u32 = 3;
/// Kills for memory need not share a place. More are allowed, so that a machine whose memory
/// something else has taken is quarantined first.
const MEMORY_KILLS_MAX: u32 = 6;
const PLACES_MAX: usize = 4096;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Blame {
    crashes: BTreeMap<Place, u32>,
    memory_kills: Option<MemoryKills>,
}

/// Attempts in a row that began from one checkpoint, and lost a worker for lack of memory.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct MemoryKills {
    checkpoint: StatementId,
    latest: Attempt,
    times: u32,
}

/// Counts one more time at `place`, and says whether that is too many.
fn strike(counts: &mut BTreeMap<Place, u32>, place: Place) -> bool {
    if counts.len() >= PLACES_MAX && !counts.contains_key(&place) {
        counts.pop_last();
    }
    let times = counts.entry(place).or_default();
    *times += 1;
    *times >= TIMES_MAX
}

impl Blame {
    /// Whether a worker has ended while it ran one of these before.
    pub fn has_crashed_at(&self, places: &[Place]) -> bool {
        places.iter().any(|place| self.crashes.contains_key(place))
    }

    /// Whether this attempt, or one of the two before it, lost a worker for lack of memory.
    pub fn lacked_memory(&self, attempt: Attempt) -> bool {
        self.memory_kills.is_some_and(|kills| attempt <= kills.latest.next().next())
    }

    /// The tasks in which workers have ended.
    pub fn suspects(&self) -> impl Iterator<Item = &Place> {
        self.crashes.keys()
    }

    /// Returns the failure, if the job should now fail. `iteration` is the committed one.
    pub fn on_crash(
        &mut self,
        places: Vec<Place>,
        how: String,
        iteration: Iteration,
    ) -> Option<Failure> {
        // A task that has once run to its end is not to blame.
        let crashes = &mut self.crashes;
        crashes.retain(|place, _| place.iteration >= iteration);
        let places: BTreeSet<_> = places.into_iter().filter(|p| p.iteration >= iteration).collect();
        let places: Vec<_> = places.into_iter().filter(|p| strike(crashes, p.clone())).collect();
        Some(match &places[..] {
            [] => return None,
            [place] => Failure::Crashes { place: place.clone(), times: TIMES_MAX, how },
            _ => Failure::CrashesAmong { places, times: TIMES_MAX, how },
        })
    }

    /// Catches a leak, which kills a different task each time, and also in replays. One attempt in
    /// between may end in another way, since the signs of such a kill are sometimes missed.
    pub fn on_memory_kill(
        &mut self,
        checkpoint: StatementId,
        latest: Attempt,
        reason: &str,
    ) -> Option<Failure> {
        let is_streak = |kills: &MemoryKills| {
            kills.checkpoint == checkpoint && latest <= kills.latest.next().next()
        };
        let streak = self.memory_kills.filter(is_streak);
        let times = streak.map_or(1, |kills| kills.times + u32::from(kills.latest != latest));
        self.memory_kills = Some(MemoryKills { checkpoint, latest, times });
        (times >= MEMORY_KILLS_MAX).then(|| {
            Failure::Unrecoverable(format!(
                "it ran out of memory {times} times without saving a checkpoint in between. The \
                 last time, {reason}. Look for a leak in its kernels, or use more machines"
            ))
        })
    }
}
