//! The list of injected faults: lines of `SECONDS_SINCE_1970 WORDS`.
//!
//! Four kinds of line mean something. `damage MACHINE ...` goes just before that machine's copies
//! are wiped, corrupted, replaced or destroyed. `leaderless` and `led` go inside the two ends of a
//! time in which no controller can commit. `calm` says that faults have stopped, or have settled
//! into a state that promise 9 covers, until the next line. Other lines are only counted.

use std::path::Path;

use anyhow::{Context, Result};
use stencil_checker::{Fact, JobFact};

use super::calendar::Calendar;

/// How long after its line a damage may take place.
const DAMAGE_LASTS_US: u64 = 10_000_000;

/// The bound of promise 9.
const STALL_MAX_US: u64 = 60_000_000;

#[derive(Default)]
pub(super) struct Faults(Vec<(u64, String)>);

impl Faults {
    pub fn add_file(&mut self, path: &Path, calendar: Calendar) -> Result<()> {
        for line in std::fs::read_to_string(path)?.lines().filter(|line| !line.trim().is_empty()) {
            let parsed = line.split_once(' ').and_then(|(at, words)| {
                Some((
                    calendar.correct((at.parse::<f64>().ok()? * 1e6) as u64),
                    words.trim().to_owned(),
                ))
            });
            self.0.push(parsed.with_context(|| format!("`{line}` is not `SECONDS WORDS`"))?);
        }
        Ok(())
    }

    pub fn facts(&self) -> impl Iterator<Item = (u64, Fact)> {
        self.0.iter().map(|(at, words)| match words.as_str() {
            "leaderless" => (*at, Fact::Leaderless(true)),
            "led" => (*at, Fact::Leaderless(false)),
            _ => (*at, Fact::Fault(words.clone())),
        })
    }

    /// When a job that always has work and workers is due to get further.
    pub fn obligations(&self, job: &str) -> impl Iterator<Item = (u64, Fact)> {
        self.0.iter().map(move |(at, words)| {
            let due = JobFact::Due { within_us: STALL_MAX_US };
            (*at, Fact::Job(job.into(), if words == "calm" { due } else { JobFact::Excused }))
        })
    }

    /// Whether the test may have damaged this machine's disk between these times.
    pub fn damaged(&self, machine: &str, from_us: u64, until_us: u64) -> bool {
        self.0.iter().any(|(at, words)| {
            words.split(' ').take(2).eq(["damage", machine])
                && *at <= until_us
                && at + DAMAGE_LASTS_US >= from_us
        })
    }
}
