//! Finds tasks that run far beyond their kernel's history (`journal/stragglers.md`).
//!
//! A task that is stuck cannot be told from one that is long for the first time. So a task is given
//! much longer whenever there is a sign that it is just long, and above all after each restart.
//! Every task that ends therefore gets the time to do so.

use std::collections::{BTreeMap, BTreeSet};

use stencil_model::{Iteration, KernelId, Place};
use stencil_protocol::worker::{KernelHistory, ProbeReply};
use stencil_protocol::{Attempt, RankId, Tick};

use crate::leader::tolerances::Tolerances;
use crate::state::TaskTimes;

/// A task may run this many times as long as the longest task of its kernel so far.
const LONGEST_FACTOR: u64 = 4;
/// Its limit is multiplied by this for each sign that it may simply be long.
const LENIENCY: u64 = 20;
/// A task in its kernel's first two launches gets this many times the least limit.
const FIRST_LAUNCH_FACTOR: u64 = 40;
/// The user hears of such a task after this many times the least limit.
const NOTICE_FACTOR: u64 = 2;

/// What probes and checkpoints have shown of one job's tasks. It outlasts rollbacks.
#[derive(Default)]
pub struct Overruns {
    /// The longest finished task of each kernel, in milliseconds.
    longest_ms: BTreeMap<KernelId, u64>,
    /// The iteration by which each kernel had been launched twice. Until then it has no history.
    known_after: BTreeMap<KernelId, Iteration>,
    /// The longest task of any kernel. The time to start a process and load the job's code was paid
    /// by whichever kernel came first, so it is no more than this.
    loading_ms: u64,
    /// The attempts in which a task of a kernel has been restarted in an iteration.
    restarts: BTreeMap<(KernelId, Iteration), BTreeSet<Attempt>>,
    running: BTreeMap<RankId, Vec<Running>>,
    /// For each kernel that is found running, the latest launch of which each rank has ended a task.
    latest: BTreeMap<KernelId, BTreeMap<RankId, (Attempt, Tick)>>,
    /// Whether the user has been told of a long first launch.
    has_told: bool,
}

/// A task that one or more probes in a row have found running.
struct Running {
    place: Place,
    kernel: KernelId,
    launch: (Attempt, Tick),
    first_seen_ms: u64,
    last_seen_ms: u64,
    /// Whether its kernel is new to its worker, which may have to load or compile it.
    is_cold: bool,
}

impl Overruns {
    /// The job has advanced or rolled back, so the tasks that were found have ended.
    pub fn on_progress(&mut self) {
        self.running.clear();
        self.latest.clear();
    }

    pub fn has_long_task(&self) -> bool {
        !self.latest.is_empty()
    }

    /// Takes up what the saved checkpoint has logged.
    pub fn recall(&mut self, times: &TaskTimes) {
        self.loading_ms = times.loading_ms.max(self.loading_ms);
        for (&kernel, &(second_launch, longest_ms)) in &times.kernels {
            self.learn(kernel, Some(second_launch), longest_ms);
        }
    }

    /// What the next is to log.
    pub fn task_times(&self) -> TaskTimes {
        let kernels = self.known_after.iter().map(|(id, &at)| (*id, (at, self.longest_ms[id])));
        TaskTimes { kernels: kernels.collect(), loading_ms: self.loading_ms }
    }

    pub fn on_histories(&mut self, kernels: &[KernelHistory]) {
        kernels.iter().for_each(|it| self.learn(it.id, it.second_launch, it.longest_ms));
    }

    fn learn(&mut self, kernel: KernelId, second_launch: Option<Iteration>, task_ms: u64) {
        let longest_ms = self.longest_ms.entry(kernel).or_default();
        *longest_ms = task_ms.max(*longest_ms);
        self.loading_ms = task_ms.max(self.loading_ms);
        if let Some(iteration) = second_launch {
            let known_after = self.known_after.entry(kernel).or_insert(iteration);
            *known_after = iteration.min(*known_after);
        }
    }

    pub fn on_probe_reply(&mut self, rank: RankId, probe_reply: &ProbeReply, now_ms: u64) {
        for task in &probe_reply.running {
            self.latest.entry(task.kernel).or_default();
        }
        for kernel in &probe_reply.kernels {
            if let Some(ranks) = self.latest.get_mut(&kernel.id) {
                let latest = ranks.entry(rank).or_insert(kernel.latest);
                *latest = kernel.latest.max(*latest);
            }
        }
        self.on_histories(&probe_reply.kernels);
        let before = self.running.remove(&rank).unwrap_or_default();
        // A task also waits for room on a slow link, and a restart would not help with that.
        let tasks =
            probe_reply.running.iter().filter(|_| probe_reply.unsent_bytes == 0).map(|task| {
                let launch = (task.attempt, task.tick);
                let same = before.iter().find(|it| it.place == task.place && it.launch == launch);
                Running {
                    place: task.place.clone(),
                    kernel: task.kernel,
                    launch,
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
        let history = match self.longest_ms.get(&kernel) {
            Some(longest_ms) => format!("the longest such task before it took {longest_ms} ms"),
            None => "no such task had ended before it".into(),
        };
        self.restarts.entry((kernel, place.iteration)).or_default().insert(task.launch.0);
        self.running.remove(&rank);
        Some(format!("restarted, since {place} had run for over {seconds} s, and {history}"))
    }

    /// What to tell the user of a long task on this rank that is too new to be judged soon. It is
    /// said once, since a job may have many.
    pub fn take_notice(&mut self, rank: RankId, tolerances: Tolerances) -> Option<String> {
        let is_long = |task: &&Running| {
            task.age_ms() >= NOTICE_FACTOR * tolerances.task_min_ms && self.is_new(task)
        };
        let task = self.running.get(&rank).filter(|_| !self.has_told)?.iter().find(is_long)?;
        self.has_told = true;
        Some(format!(
            "{} has run for over {} s. Its kernel has no history to judge that by, so it is given \
             at least {} s. If it is stuck, kill the worker that `stencil why` names",
            task.place,
            task.age_ms() / 1000,
            FIRST_LAUNCH_FACTOR * tolerances.task_min_ms / 1000
        ))
    }

    /// Whether the task is in one of its kernel's first two launches, as far as anyone remembers.
    fn is_new(&self, task: &Running) -> bool {
        let known_after = self.known_after.get(&task.kernel);
        task.is_cold && known_after.is_none_or(|&known| task.place.iteration <= known)
    }

    /// `None` if the task is too young for the limit to matter.
    fn limit_ms(&self, task: &Running, age_ms: u64, tolerances: Tolerances) -> Option<u64> {
        let usual = |longest_ms: Option<&u64>| {
            longest_ms.unwrap_or(&0).saturating_mul(LONGEST_FACTOR).max(tolerances.task_min_ms)
        };
        // A kernel that was restarted and then proved to be long shows that this job has long tasks.
        let kernels = self.restarts.keys().map(|(other, _)| other).chain([&task.kernel]);
        let mut limit = usual(kernels.filter_map(|kernel| self.longest_ms.get(kernel)).max());
        if self.is_new(task) {
            limit = limit.max(FIRST_LAUNCH_FACTOR * tolerances.task_min_ms);
        } else if task.is_cold && age_ms >= limit {
            limit = usual(Some(&self.loading_ms)).min(limit.saturating_mul(LENIENCY));
        }
        if age_ms < limit {
            return None;
        }
        // Only a task that began after a restart shows that the restart did not help.
        let restarts = self.restarts.get(&(task.kernel, task.place.iteration));
        let restarts = restarts.map_or(0, |attempts| attempts.range(..task.launch.0).count());
        let signs = restarts as u32 + u32::from(self.has_company(task));
        Some(limit.saturating_mul(LENIENCY.saturating_pow(signs)))
    }

    /// Whether the kernel is long in other partitions too, and on most of the workers that have
    /// begun the task's launch.
    fn has_company(&self, task: &Running) -> bool {
        let is_long = |other: &Running| other.kernel == task.kernel && other.age_ms() > 0;
        let is_another =
            |other: &Running| is_long(other) && other.place.partition != task.place.partition;
        let has_long = |tasks: &Vec<Running>| tasks.iter().any(is_long);
        let latest = self.latest.get(&task.kernel).into_iter().flatten();
        let quick = latest.filter(|&(rank, &latest)| {
            latest >= task.launch && !self.running.get(rank).is_some_and(has_long)
        });
        self.running.values().flatten().any(is_another)
            && self.running.values().filter(|tasks| has_long(tasks)).nth(quick.count()).is_some()
    }
}

impl Running {
    fn age_ms(&self) -> u64 {
        self.last_seen_ms - self.first_seen_ms
    }
}
