//! How a benchmark's task passes the time that it declares.

use std::num::NonZero;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use stencil_client::model::KernelError;

/// Makes some workers slower: `machine:factor` or `machine/worker:factor`, with commas between.
const SLOWDOWN: &str = "STENCIL_BENCH_SLOWDOWN";
/// The name that a node gives each of its workers.
const WORKER: &str = "STENCIL_WORKER";

/// What a task does with its time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Burn {
    /// Uses the CPU, by the thread's own CPU clock, so sharing a core gains nothing.
    #[default]
    Spin,
    /// Holds its slot without using the CPU. Figures from it are emulated.
    Wait,
}

/// The time that tasks declare. Their arithmetic comes on top of it, and counts as overhead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Pace {
    /// How it is passed.
    pub burn: Burn,
    /// The mean, in microseconds.
    pub task_us: f64,
}

impl Pace {
    /// This pace as the current process keeps it, which the environment may slow down.
    pub(crate) fn here(self) -> Result<Self, KernelError> {
        let variable = |name| std::env::var(name).unwrap_or_default();
        let factor = slowdown(&variable(SLOWDOWN), &variable(WORKER))
            .ok_or_else(|| format!("{SLOWDOWN} must look like m2:3 or m1/0:1.5,m2/1:3"))?;
        Ok(Self { task_us: self.task_us * factor, ..self })
    }

    /// Passes `cost` times the mean.
    pub(crate) fn pass(self, cost: f64) {
        let duration = Duration::from_secs_f64(self.task_us * cost / 1e6);
        match self.burn {
            _ if duration.is_zero() => {}
            Burn::Spin => spin(duration),
            Burn::Wait => wait(duration),
        }
    }
}

fn spin(duration: Duration) {
    let now = || {
        let time = clock_gettime(ClockId::ThreadCPUTime);
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    };
    let end = now() + duration;
    while now() < end {}
}

fn wait(duration: Duration) {
    thread_local! {
        // Linux adds 50 us to every sleep unless told not to. If it refuses, tasks just run long.
        static IS_PUNCTUAL: bool = rustix::thread::set_current_timer_slack(NonZero::new(1)).is_ok();
    }
    IS_PUNCTUAL.with(|_| std::thread::sleep(duration));
}

/// The factor that `rules` give `worker`, unless they are malformed.
fn slowdown(rules: &str, worker: &str) -> Option<f64> {
    let machine = worker.rsplit_once('/').map_or(worker, |(machine, _)| machine);
    rules.split_terminator(',').try_fold(1.0, |so_far, rule| {
        let (who, factor) = rule.rsplit_once(':')?;
        let factor = factor.parse().ok().filter(|factor| (1.0..=1e6).contains(factor))?;
        Some(if who == worker || who == machine { factor } else { so_far })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slowdown_names_a_machine_or_one_worker() {
        assert_eq!(slowdown("", "m1/0"), Some(1.0));
        assert_eq!(slowdown("m1:3", "m1/1"), Some(3.0));
        assert_eq!(slowdown("m1:3", "m10/1"), Some(1.0));
        assert_eq!(slowdown("m2:2,m1/0:3", "m1/0"), Some(3.0));
        assert_eq!(slowdown("m1/0:3", "m1/1"), Some(1.0));
        assert_eq!(slowdown("m1", "m1/0"), None);
        assert_eq!(slowdown("m1:0.5", "m1/0"), None, "no task may take less than it declares");
    }

    #[test]
    fn a_task_takes_at_least_its_time() {
        for burn in [Burn::Spin, Burn::Wait] {
            let start = std::time::Instant::now();
            Pace { burn, task_us: 2000.0 }.pass(1.5);
            assert!(start.elapsed() >= Duration::from_micros(2990));
        }
    }
}
