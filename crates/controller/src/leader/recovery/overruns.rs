//! Finds tasks that run far beyond their kernel's history (`journal/stragglers.md`).
//!
//! A task that is stuck cannot be told from one that is long for the first time. So a task is given
//! much longer whenever there is a sign that it is just long, and above all after each restart.
//! Every task that ends therefore gets the time to do so.

use std::collections::BTreeMap;

use stencil_model::{Iteration, KernelId, Place};
use stencil_protocol::worker::ProbeReply;
use stencil_protocol::{RankId, Tick};

use crate::leader::tolerances::Tolerances;

/// A task may run this many times as long as the longest task of its kernel so far.
const LONGEST_FACTOR: u64 = 4;
/// Its limit is multiplied by this for each sign that it may simply be long.
const LENIENCY: u64 = 20;

/// What the probes of one job have found. It outlasts rollbacks.
#[derive(Default)]
pub struct Overruns {
    /// The longest finished task of each kernel, in milliseconds.
    longest_ms: BTreeMap<KernelId, u64>,
    /// The iteration by which each kernel had been launched twice. Until then it has no history.
    known_after: BTreeMap<KernelId, Iteration>,
    /// How often a task of a kernel has been restarted in an iteration.
    restarts: BTreeMap<(KernelId, Iteration), u32>,
    running: BTreeMap<RankId, Vec<Running>>,
}

/// A task that one or more probes in a row have found running.
struct Running {
    place: Place,
    kernel: KernelId,
    tick: Tick,
    first_seen_ms: u64,
    last_seen_ms: u64,
    /// Whether its kernel is new to its worker, which may have to load or compile it.
    is_cold: bool,
}

impl Overruns {
    /// The job has advanced or rolled back, so the tasks that were found have ended.
    pub fn on_progress(&mut self) {
        self.running.clear();
    }

    pub fn on_probe_reply(&mut self, rank: RankId, probe_reply: &ProbeReply, now_ms: u64) {
        for kernel in &probe_reply.kernels {
            let longest_ms = self.longest_ms.entry(kernel.id).or_default();
            *longest_ms = kernel.longest_ms.max(*longest_ms);
            if let Some(iteration) = kernel.second_launch {
                let known_after = self.known_after.entry(kernel.id).or_insert(iteration);
                *known_after = iteration.min(*known_after);
            }
        }
        let before = self.running.remove(&rank).unwrap_or_default();
        // A task also waits for room on a slow link, and a restart would not help with that.
        let tasks =
            probe_reply.running.iter().filter(|_| probe_reply.unsent_bytes == 0).map(|task| {
                let same = before.iter().find(|it| it.place == task.place && it.tick == task.tick);
                Running {
                    place: task.place.clone(),
                    kernel: task.kernel,
                    tick: task.tick,
                    first_seen_ms: same.map_or(now_ms, |same| same.first_seen_ms),
                    last_seen_ms: now_ms,
                    is_cold: !task.has_history,
                }
            });
        self.running.insert(rank, tasks.collect());
    }

    /// A reason to restart this rank's worker, if one of its tasks has passed its limit and
    /// `may_restart` agrees.
    pub fn judge(
        &mut self,
        rank: RankId,
        tolerances: Tolerances,
        may_restart: impl FnOnce() -> bool,
    ) -> Option<String> {
        let is_overdue = |task: &&Running| {
            // Probes are answered after varying delays, which must not cost a whole round.
            let age_ms = task.age_ms() + tolerances.probe_every_ms / 2;
            self.limit_ms(task, age_ms, tolerances).is_some_and(|limit| age_ms >= limit)
        };
        let task = self.running.get(&rank)?.iter().find(is_overdue).filter(|_| may_restart())?;
        let (place, kernel, seconds) = (task.place.clone(), task.kernel, task.age_ms() / 1000);
        let longest_ms = self.longest_ms[&kernel];
        self.running.remove(&rank);
        *self.restarts.entry((kernel, place.iteration)).or_default() += 1;
        Some(format!(
            "restarted, since {place} had run for over {seconds} s, and the longest such task \
             before it took {longest_ms} ms"
        ))
    }

    /// `None` if the kernel has no history, or the task is too young for the limit to matter.
    fn limit_ms(&self, task: &Running, age_ms: u64, tolerances: Tolerances) -> Option<u64> {
        let (kernel, iteration) = (&task.kernel, &task.place.iteration);
        if task.is_cold && iteration <= self.known_after.get(kernel)? {
            return None;
        }
        // A kernel that was restarted and then proved to be long shows that this job has long tasks.
        let restarted = self.restarts.keys().filter_map(|(other, _)| self.longest_ms.get(other));
        let longest_ms = restarted.fold(self.longest_ms.get(kernel)?, Ord::max);
        let usual = longest_ms.saturating_mul(LONGEST_FACTOR);
        let limit = Some(usual.max(tolerances.task_min_ms)).filter(|&limit| age_ms >= limit)?;
        let has_company = self.running.values().flatten().any(|other| {
            other.kernel == *kernel
                && other.place.partition != task.place.partition
                && other.age_ms() > 0
        });
        let restarts = self.restarts.get(&(*kernel, *iteration)).copied().unwrap_or(0);
        let signs = restarts + u32::from(has_company || task.is_cold);
        Some(limit.saturating_mul(LENIENCY.saturating_pow(signs)))
    }
}

impl Running {
    fn age_ms(&self) -> u64 {
        self.last_seen_ms - self.first_seen_ms
    }
}
