//! Fails a job that crashes at one place again and again, instead of looping.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use stencil_model::{Debugging, Failure, Place, StatementId};
use stencil_protocol::Attempt;

use super::{Applying, Job};

/// What has happened this often at one place would go on happening.
const TIMES_MAX: u32 = 3;
/// Kills for memory need not share a place. More are allowed, so that a machine whose memory
/// something else has taken is quarantined first.
const MEMORY_KILLS_MAX: u32 = 6;
const PLACES_MAX: usize = 4096;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Blame {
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

impl Job {
    /// Whether a worker has ended while it ran one of these before.
    pub fn has_crashed_at(&self, places: &[Place]) -> bool {
        places.iter().any(|place| self.blame.crashes.contains_key(place))
    }

    /// Which tasks its workers are to save, if it is being debugged.
    pub fn debugging(&self) -> Option<Debugging> {
        let folder = self.spec.debug_folder.clone()?;
        Some(Debugging { folder, suspects: self.blame.crashes.keys().cloned().collect() })
    }

    pub(super) fn count_crash(&mut self, places: Vec<Place>, how: String, cx: &Applying) {
        // A task that has once run to its end is not to blame.
        let (iteration, crashes) = (self.committed.iteration, &mut self.blame.crashes);
        crashes.retain(|place, _| place.iteration >= iteration);
        let places: BTreeSet<_> = places.into_iter().filter(|p| p.iteration >= iteration).collect();
        let places: Vec<_> = places.into_iter().filter(|p| strike(crashes, p.clone())).collect();
        let failure = match &places[..] {
            [] => return,
            [place] => Failure::Crashes { place: place.clone(), times: TIMES_MAX, how },
            _ => Failure::CrashesAmong { places, times: TIMES_MAX, how },
        };
        self.fail(failure, cx);
    }

    /// Catches a leak, which kills a different task each time, and also in replays. One attempt in
    /// between may end in another way, since the signs of such a kill are sometimes missed.
    pub(super) fn count_memory_kill(&mut self, reason: &str, cx: &Applying) {
        let (checkpoint, latest) = (self.history.base.statement, self.attempt);
        let is_streak = |kills: &MemoryKills| {
            kills.checkpoint == checkpoint && latest <= kills.latest.next().next()
        };
        let streak = self.blame.memory_kills.filter(is_streak);
        let times = streak.map_or(1, |kills| kills.times + u32::from(kills.latest != latest));
        self.blame.memory_kills = Some(MemoryKills { checkpoint, latest, times });
        if times >= MEMORY_KILLS_MAX {
            let why = format!(
                "it ran out of memory {times} times without saving a checkpoint in between. The \
                 last time, {reason}. Look for a leak in its kernels, or use more machines"
            );
            self.fail(Failure::Unrecoverable(why), cx);
        }
    }
}
