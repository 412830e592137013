//! Runs many seeds, on several threads.

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::catch_unwind;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

use crate::{Counts, Micros, Report, SECOND, Setup, run};

const PROBLEMS_MAX: usize = 6;

/// How some seeds went.
#[derive(Debug, Default)]
pub struct Sweep {
    /// How many ran.
    pub seeds: u64,
    /// Their simulated time.
    pub duration: Micros,
    /// What they reached.
    pub counts: Counts,
    /// The sum of their fingerprints. A change that only rearranges code leaves it as it was.
    pub fingerprint: u64,
    /// The first problems of each seed that had one.
    pub failures: BTreeMap<u64, String>,
}

/// Runs `seeds`, or stops early once `failures_max` have failed.
pub fn sweep(seeds: Range<u64>, threads: usize, failures_max: usize) -> Sweep {
    let (seeds, total, stop) =
        (Mutex::new(seeds), Mutex::new(Sweep::default()), AtomicBool::new(false));
    let next = || seeds.lock().next().filter(|_| !stop.load(Ordering::Relaxed));
    let work = || {
        while let Some(seed) = next() {
            let report = catch_unwind(|| run(Setup::new(seed))).unwrap_or_else(|panic| {
                let text = panic.downcast_ref::<String>().map(String::as_str);
                let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
                Report { problems: vec![format!("a panic: {text}")], ..Report::default() }
            });
            let mut total = total.lock();
            total.add(seed, report);
            stop.store(total.failures.len() >= failures_max, Ordering::Relaxed);
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    total.into_inner()
}

/// Problems that differ only in their numbers are one problem.
fn words(problem: &str) -> impl Iterator<Item = char> {
    problem.chars().filter(|c| c.is_alphabetic())
}

impl Sweep {
    fn add(&mut self, seed: u64, report: Report) {
        self.seeds += 1;
        self.fingerprint = self.fingerprint.wrapping_add(report.fingerprint);
        self.duration += report.duration;
        report.counts.into_iter().for_each(|(path, n)| *self.counts.entry(path).or_default() += n);
        let mut problems = report.problems;
        problems.dedup_by(|a, b| words(a).eq(words(b)));
        problems.truncate(PROBLEMS_MAX);
        if !problems.is_empty() {
            // At once, since a long sweep may be interrupted.
            eprintln!("seed {seed} failed");
            self.failures.insert(seed, problems.join("\n    "));
        }
    }
}

impl std::fmt::Display for Sweep {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.counts.iter().try_for_each(|(path, count)| writeln!(f, "{count:>12}  {path}"))?;
        self.failures
            .iter()
            .try_for_each(|(seed, problem)| writeln!(f, "seed {seed}: {problem}"))?;
        let hours = (self.duration / SECOND) as f64 / 3600.0;
        write!(
            f,
            "{} seeds, {hours:.1} simulated hours, fingerprint {:016x}, {} failed",
            self.seeds,
            self.fingerprint,
            self.failures.len()
        )
    }
}
