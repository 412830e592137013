//! What a checkpoint costs a job, which is far less than the time it takes in the background.

use stencil_model::Iteration;

/// Compares a job's speed during checkpoints with its speed between them.
#[derive(Clone, Debug, Default)]
pub struct CostMeter {
    /// The latest commit, and its time if that was seen. The wait for the first may be a restore's.
    last: Option<(Option<u64>, Iteration)>,
    /// Whether a checkpoint has run since then.
    disturbed: bool,
    quiet: Window,
    saving: Window,
    /// The latest quiet window with any progress. Saves that run back to back have none between them.
    usual: Window,
}

#[derive(Clone, Copy, Debug, Default)]
struct Window {
    ms: u64,
    iterations: u64,
}

impl CostMeter {
    pub fn observe(&mut self, now_ms: u64, iterations: Iteration, is_saving: bool) {
        self.disturbed |= is_saving;
        let (then_ms, before) = *self.last.get_or_insert((None, iterations));
        if iterations > before {
            if let Some(then_ms) = then_ms {
                let window = if self.disturbed { &mut self.saving } else { &mut self.quiet };
                window.ms += now_ms.saturating_sub(then_ms);
                window.iterations += iterations.0 - before.0;
            }
            (self.last, self.disturbed) = (Some((Some(now_ms), iterations)), is_saving);
        }
    }

    /// Leaves the time since the latest commit out of the comparison, since the job is held back.
    pub fn skip(&mut self) {
        self.last = None;
    }

    /// The progress lost to the checkpoint that was just saved after `duration_ms`, if that can be told.
    pub fn sample(&mut self, duration_ms: u64) -> Option<i64> {
        let saving = self.saving;
        self.restart();
        let quiet = self.usual;
        (quiet.iterations > 0 && saving.iterations > 0).then(|| {
            let usual_ms = saving.iterations as f64 * quiet.ms as f64 / quiet.iterations as f64;
            let (limit_ms, seen_ms) = (duration_ms as f64, saving.ms.max(1) as f64);
            // Any part of the save that was left out would have slowed the job as much as the rest.
            let whole = (limit_ms / seen_ms).max(1.0);
            ((seen_ms - usual_ms) * whole).clamp(-limit_ms, limit_ms) as i64
        })
    }

    /// Drops the unfinished sample.
    pub fn restart(&mut self) {
        let usual = if self.quiet.iterations > 0 { self.quiet } else { self.usual };
        *self = Self { usual, ..Self::default() };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn saves_are_measured_after_a_long_restore_and_when_they_run_back_to_back() {
        let (mut meter, mut now_ms, mut iterations) = (CostMeter::default(), 0, Iteration(0));
        let mut run_for_20_s = |meter: &mut CostMeter, pace, is_saving| {
            for _ in 0..20 {
                (now_ms, iterations.0) = (now_ms + 1_000, iterations.0 + pace);
                meter.observe(now_ms, iterations, is_saving);
            }
        };
        run_for_20_s(&mut meter, 0, false);
        run_for_20_s(&mut meter, 4, false);
        // After a rollback, saves may begin at once.
        meter.restart();
        meter.observe(39_000, Iteration(76), false);
        meter.observe(40_000, Iteration(80), true);
        let costs_ms = [2, 1].map(|pace| {
            run_for_20_s(&mut meter, pace, true);
            meter.sample(20_000)
        });
        assert_eq!(costs_ms, [Some(10_000), Some(15_000)]);
    }
}
