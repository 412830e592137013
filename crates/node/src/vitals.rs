//! Samples a worker and its kernels' processes, for two things that the worker cannot report:
//! a process that is frozen, and memory use that explains a kill (`journal/stragglers.md`).

use std::collections::{BTreeMap, VecDeque};

use stencil_forensics::{family, oom};

/// Listing the processes takes a file for each thread, so it is done only this often.
const SAMPLES_PER_LISTING: u64 = 3;
/// A kill is judged by this many samples, which span about two seconds.
const RECENT_SAMPLES: usize = 5;
/// Memory is swelling if tasks have added this much in all, and that much in the recent samples.
const SWELLING_BYTES_MIN: u64 = 128 << 20;
const RECENT_SWELLING_BYTES_MIN: u64 = 16 << 20;
/// A machine is short of memory with less than an eighth available; `earlyoom` acts at a tenth. A
/// worker shares the blame if it holds a twentieth.
const SHORT_DIVISOR: u64 = 8;
const HOLDER_DIVISOR: u64 = 20;

/// The samples of one run of one worker.
pub(crate) struct Vitals {
    worker: u32,
    family: Vec<u32>,
    samples: u64,
    /// Each stopped descendant's CPU time, and in how many samples it has had that.
    stopped: BTreeMap<u32, (u64, u64)>,
    memory: MemoryTrend,
}

impl Vitals {
    pub fn new(worker: u32) -> Self {
        let (family, samples, stopped, memory) = Default::default();
        Self { worker, family, samples, stopped, memory }
    }

    /// Takes a sample. Returns the descendant that has been stopped for longest, and for how many
    /// samples. A worker also waits for its descendants outside any task, as when it saves them.
    pub fn sample(&mut self, runs_tasks: bool) -> Option<(u32, u64)> {
        if self.samples.is_multiple_of(SAMPLES_PER_LISTING) {
            self.family = family::members(self.worker);
        }
        self.samples += 1;
        let bytes: u64 = self.family.iter().filter_map(|&pid| family::private_bytes(pid)).sum();
        let is_short = oom::available_and_total().is_some_and(|(available, total)| {
            available < total / SHORT_DIVISOR && bytes > total / HOLDER_DIVISOR
        });
        self.memory.add(bytes, runs_tasks, is_short);

        let before = std::mem::take(&mut self.stopped);
        for &pid in self.family.iter().skip(1) {
            let Some(cpu) = family::stopped_at(pid) else { continue };
            let same = before.get(&pid).filter(|(earlier, _)| *earlier == cpu);
            self.stopped.insert(pid, (cpu, same.map_or(0, |(_, samples)| samples + 1)));
        }
        self.stopped.iter().map(|(&pid, &(_, samples))| (pid, samples)).max_by_key(|it| it.1)
    }

    /// What the latest samples say for memory as the reason for a kill, if anything.
    pub fn memory_evidence(&self) -> Option<String> {
        self.memory.evidence()
    }
}

#[derive(Default)]
struct MemoryTrend {
    /// The sizes since the last sample with no task running, or the latest few of them.
    recent: VecDeque<u64>,
    /// The least size since that sample. So reading a checkpoint is no swelling.
    least: u64,
    /// How many more samples a shortage of the machine's memory stays recent.
    shortage: usize,
}

impl MemoryTrend {
    fn add(&mut self, bytes: u64, runs_tasks: bool, is_short: bool) {
        if !runs_tasks || self.recent.is_empty() {
            (self.recent, self.least) = (VecDeque::new(), bytes);
        }
        if self.recent.len() == RECENT_SAMPLES {
            self.recent.pop_front();
        }
        self.recent.push_back(bytes);
        self.least = self.least.min(bytes);
        self.shortage = if is_short { RECENT_SAMPLES } else { self.shortage.saturating_sub(1) };
    }

    fn evidence(&self) -> Option<String> {
        let (&oldest, &most) = (self.recent.front()?, self.recent.iter().max()?);
        let is_swelling =
            most >= self.least + SWELLING_BYTES_MIN && most >= oldest + RECENT_SWELLING_BYTES_MIN;
        match (self.shortage > 0, is_swelling) {
            (true, _) => {
                Some(format!("it held {} MiB, and its machine had little left", most >> 20))
            }
            (_, true) => Some(format!("it held {} MiB, and was still growing", most >> 20)),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sizes in MiB. No task runs at the negative ones.
    fn is_evidence(sizes: &[i64]) -> bool {
        let mut trend = MemoryTrend::default();
        sizes.iter().for_each(|&mib| trend.add(mib.unsigned_abs() << 20, mib > 0, false));
        trend.evidence().is_some()
    }

    #[test]
    fn only_memory_that_tasks_were_still_adding_explains_a_kill() {
        assert!(is_evidence(&[-30, 400]));
        assert!(is_evidence(&[-30, 60, 90, 120, 150, 180, 210]), "a leak");
        assert!(is_evidence(&[-30, 400, 800, 30]), "a Python process has been killed");
        assert!(!is_evidence(&[-30, -900, -2500, 2520, 2520]), "a checkpoint was read");
        assert!(!is_evidence(&[-30, 900, 900, 900, 900, 900]), "it grew long ago");
    }
}
