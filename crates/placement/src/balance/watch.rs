//! Tells from reports alone whether the load is uneven.

use std::collections::BTreeMap;

use super::quantile;
use crate::{MemberId, Placement};

/// Windows start short, to act soon, and grow while the placement lasts, to see through noise.
const WINDOW_FIRST_MS: u64 = 120;
const WINDOW_MAX_MS: u64 = 2_000;
const WINDOW_GROWTH: u64 = 6;
const WINDOW_ITERATIONS_MIN: u64 = 4;
/// How far above the mean the busiest member may be, beyond noise.
const EXCESS_ALLOWED: f64 = 0.025;
/// If even the busiest member idles more than this, the job waits for something other than cores.
const IDLE_MAX: f64 = 0.5;

/// Compares members' task time over windows of time.
#[derive(Default)]
pub(super) struct Watch {
    latest: BTreeMap<MemberId, Mark>,
    window: Option<Window>,
    /// The loads in the window before.
    previous: BTreeMap<MemberId, f64>,
    /// When that window opened, and at which iteration.
    previous_opened: (u64, u64),
    /// A moving average, since a few members give a poor estimate.
    noise: Option<f64>,
}

#[derive(Clone, Copy)]
struct Mark {
    at_ms: u64,
    busy_us: u64,
}

struct Window {
    opened_ms: u64,
    iterations: u64,
    length_ms: u64,
    marks: BTreeMap<MemberId, Mark>,
}

/// What two windows in a row showed. A *load* is a member's task time a core, over the mean.
pub(super) struct Reading {
    /// Each member's load in the later window.
    pub loads: BTreeMap<MemberId, f64>,
    /// The highest load that one member had in both.
    pub peak: f64,
    /// How much a typical member's load differed between them.
    pub noise: f64,
    /// The share of the time that an average core was busy.
    pub utilisation: f64,
    /// How long an iteration took.
    pub iteration_ms: f64,
    /// How many iterations the later window covered.
    pub iterations: u64,
    /// When the earlier window opened.
    pub since_ms: u64,
}

impl Reading {
    /// How far above the mean a load must be to stand out.
    pub fn excess_min(&self) -> f64 {
        EXCESS_ALLOWED + 2.0 * self.noise
    }

    pub fn is_uneven(&self) -> bool {
        self.peak > 1.0 + self.excess_min() && self.peak * self.utilisation > 1.0 - IDLE_MAX
    }
}

impl Watch {
    pub fn on_report(&mut self, at_ms: u64, member: MemberId, busy_us: u64) {
        self.latest.insert(member, Mark { at_ms, busy_us });
    }

    /// Starts afresh, since the placement has changed.
    pub fn forget(&mut self) {
        self.window = None;
        self.previous.clear();
    }

    /// Closes the window if it is due, and opens the next.
    pub fn read(&mut self, now_ms: u64, iterations: u64, placement: &Placement) -> Option<Reading> {
        let Some(window) = &self.window else {
            self.open(now_ms, iterations, WINDOW_FIRST_MS, placement);
            return None;
        };
        let elapsed_ms = now_ms.saturating_sub(window.opened_ms);
        let done = iterations.saturating_sub(window.iterations);
        if elapsed_ms < window.length_ms || done < WINDOW_ITERATIONS_MIN {
            return None;
        }
        let (since_ms, since_iterations) =
            std::mem::replace(&mut self.previous_opened, (window.opened_ms, window.iterations));
        let closed = self.loads(window, placement);
        self.open(
            now_ms,
            iterations,
            (window.length_ms + elapsed_ms / WINDOW_GROWTH).min(WINDOW_MAX_MS),
            placement,
        );
        let (loads, utilisation) = closed?;
        let previous = std::mem::replace(&mut self.previous, loads.clone());
        let pairs = || previous.values().zip(loads.values());
        let noise = quantile(pairs().map(|(a, b)| (a - b).abs()).collect(), 0.5)?;
        let noise = *self.noise.insert(self.noise.map_or(noise, |old| 0.75 * old + 0.25 * noise));
        let peak = pairs().map(|(a, b)| a.min(*b)).fold(1.0, f64::max);
        let iteration_ms = now_ms.saturating_sub(since_ms) as f64
            / iterations.saturating_sub(since_iterations) as f64;
        Some(Reading { loads, peak, noise, utilisation, iteration_ms, iterations: done, since_ms })
    }

    fn open(&mut self, opened_ms: u64, iterations: u64, length_ms: u64, placement: &Placement) {
        // Until a first iteration is committed, members are starting up rather than working.
        if iterations > 0 {
            self.latest.retain(|&member, _| placement.contains(member));
            self.window =
                Some(Window { opened_ms, iterations, length_ms, marks: self.latest.clone() });
        }
    }

    /// Each member's load and the mean utilisation, if all have reported since `window` opened.
    fn loads(
        &self,
        window: &Window,
        placement: &Placement,
    ) -> Option<(BTreeMap<MemberId, f64>, f64)> {
        let (mut loads, mut mean) = (BTreeMap::new(), 0.0);
        for (&id, member) in &placement.members {
            let (first, last) = (window.marks.get(&id)?, self.latest.get(&id)?);
            let elapsed_ms = last.at_ms.checked_sub(first.at_ms).filter(|&ms| ms > 0)?;
            let busy_cores =
                last.busy_us.checked_sub(first.busy_us)? as f64 / (elapsed_ms as f64 * 1e3);
            loads.insert(id, busy_cores / member.capacity.weight() as f64);
            mean += busy_cores / placement.cores as f64;
        }
        loads.values_mut().for_each(|load| *load /= mean);
        (mean > 0.0).then_some((loads, mean))
    }
}
