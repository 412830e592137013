//! Estimates the share of the time that a machine will lose under load
//! (`journal/leaving-sick-machines.md`).

/// The recent mean forgets over this many seconds. It has this weight, and the whole run has the rest.
const RECENT_SECONDS: f64 = 15.0;
const RECENT_WEIGHT: f64 = 0.6;
/// Nothing is concluded from fewer seconds.
const SECONDS_MIN: f64 = 3.0;
/// Little is stolen from a machine that has nothing to do, so such a second counts for this much.
const IDLE_WEIGHT: f64 = 0.125;
/// A sound machine causes waits too, if it has the longest tasks. So they count only up to this many
/// times its stolen time, unless its network is slow.
const CAUSED_PER_STOLEN_MAX: f64 = 2.0;
const SICKNESS_MAX: f64 = 0.9;

#[derive(Default)]
pub struct Sickness {
    stolen: Mean,
    caused: Mean,
}

/// A mean over seconds that favours the recent ones.
#[derive(Default)]
struct Mean {
    seconds: f64,
    recent: f64,
    whole: f64,
}

impl Mean {
    fn add(&mut self, value: f64, seconds: f64) {
        self.seconds += seconds;
        self.recent += (value - self.recent) * seconds / self.seconds.min(RECENT_SECONDS);
        self.whole += (value - self.whole) * seconds / self.seconds;
    }

    fn get(&self) -> f64 {
        let mean = RECENT_WEIGHT * self.recent + (1.0 - RECENT_WEIGHT) * self.whole;
        if self.seconds < SECONDS_MIN { 0.0 } else { mean }
    }
}

impl Sickness {
    /// Takes one second: the share of it that was `stolen`, and, if the machine had a part in the
    /// job's steps, the share of the job's time that it `caused` to be spent waiting.
    pub fn add(&mut self, stolen: f64, is_loaded: bool, caused: Option<f64>) {
        self.stolen.add(stolen, if is_loaded { 1.0 } else { IDLE_WEIGHT });
        caused.into_iter().for_each(|caused| self.caused.add(caused, 1.0));
    }

    pub fn estimate(&self, is_late: bool) -> f64 {
        let stolen = self.stolen.get();
        let credible = if is_late { 1.0 } else { CAUSED_PER_STOLEN_MAX * stolen };
        stolen.max(self.caused.get().min(credible)).min(SICKNESS_MAX)
    }
}
