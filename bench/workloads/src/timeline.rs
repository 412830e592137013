//! When a job's commits arrived, which is all that a client sees of its iterations' times.

use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use stencil_client::{Monitor, Progress};

#[derive(Debug, Default)]
pub struct Timeline {
    /// Each rise in the count of committed iterations.
    commits: Vec<(Instant, u64)>,
    /// The most cores that the job held.
    pub cores: u32,
}

/// Iteration times. Those that were committed together share their time equally.
#[derive(Debug, Default, PartialEq)]
pub struct Spread {
    pub median: Duration,
    pub p99: Duration,
    pub worst: Duration,
    /// The longest time without a commit, which no such sharing can hide.
    pub gap: Duration,
}

impl Timeline {
    /// Records on another thread, until the job ends or its driver leaves it.
    pub fn record(monitor: Monitor) -> JoinHandle<Self> {
        std::thread::spawn(move || {
            let (mut timeline, mut seen) = (Self::default(), Progress::default());
            while !seen.ended {
                let progress = monitor.wait_for_change(&seen, Duration::from_secs(1));
                if progress.iterations > seen.iterations {
                    timeline.commits.push((Instant::now(), progress.iterations.0));
                }
                timeline.cores = timeline.cores.max(progress.cores);
                seen = progress;
            }
            timeline
        })
    }

    /// The times of the iterations after `start`, when that many were committed.
    pub fn spread(&self, start: (Instant, u64)) -> Spread {
        let (mut last, mut gap, mut times) = (start, Duration::ZERO, Vec::new());
        for &(when, iterations) in self.commits.iter().filter(|commit| commit.1 > start.1) {
            let (took, count) = (when - last.0, iterations - last.1);
            times.push((took.div_f64(count as f64), count));
            (last, gap) = ((when, iterations), gap.max(took));
        }
        times.sort();
        let percentile = |percent: u64| {
            let (rank, mut counted) = (((last.1 - start.1) * percent).div_ceil(100), 0);
            let reaches_rank = |&&(_, count): &&(Duration, u64)| {
                counted += count;
                counted >= rank
            };
            times.iter().find(reaches_rank).map_or(Duration::ZERO, |&(time, _)| time)
        };
        Spread { median: percentile(50), p99: percentile(99), worst: percentile(100), gap }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn iterations_that_commit_together_share_their_time() {
        let (zero, ms) = (Instant::now(), Duration::from_millis);
        let commits = [(0, 10), (900, 100), (1080, 109), (1580, 110)];
        let timeline =
            Timeline { commits: commits.map(|(t, n)| (zero + ms(t), n)).into(), cores: 1 };
        let expected = Spread { median: ms(10), p99: ms(20), worst: ms(500), gap: ms(900) };
        assert_eq!(timeline.spread((zero, 10)), expected);
    }
}
