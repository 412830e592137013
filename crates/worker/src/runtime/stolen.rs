//! Measures the share of the cores' time that goes to other programs or virtual machines.
//!
//! A task's measured time includes it, and the balancer must not take it for the task's cost.

use std::time::{Duration, Instant};

use rustix::process::Pid;

use super::pin::system;

/// The system's counters are read at most this often.
const INTERVAL: Duration = Duration::from_millis(150);

/// Samples the system's counters when the worker reports, so the share describes recent tasks.
#[derive(Default)]
pub struct Stolen {
    cores: Vec<Pid>,
    last: Option<Counters>,
    share: f64,
}

struct Counters {
    at: Instant,
    tasks: Duration,
    /// How long the cores' threads have run, and have waited for a CPU.
    ran: Duration,
    waited: Duration,
    /// The ticks in which the machine's CPUs were in use, and those that a hypervisor withheld.
    ticks: [u64; 2],
}

impl Stolen {
    /// Includes the calling thread, and the processes that run its kernels.
    pub fn add_this_thread(&mut self) {
        self.cores.push(rustix::thread::gettid());
    }

    /// Takes the task time that the worker has reported so far.
    pub fn on_report(&mut self, tasks: Duration) {
        if self.last.as_ref().is_some_and(|last| last.at.elapsed() < INTERVAL) {
            return;
        }
        let times = self.cores.iter().flat_map(|&core| system::ran_and_waited(core));
        let (ran, waited) =
            times.fold(<(Duration, Duration)>::default(), |a, b| (a.0 + b.0, a.1 + b.1));
        let ticks = machine_ticks(&std::fs::read_to_string("/proc/stat").unwrap_or_default());
        let now = Counters { at: Instant::now(), tasks, ran, waited, ticks };
        self.share = self.last.as_ref().map_or(0.0, |last| now.share_since(last));
        self.last = Some(now);
    }

    /// The share in the last interval, in thousandths.
    pub fn per_mille(&self) -> u16 {
        (self.share * 1e3) as u16
    }
}

impl Counters {
    fn share_since(&self, earlier: &Self) -> f64 {
        let since =
            |time: fn(&Self) -> Duration| time(self).saturating_sub(time(earlier)).as_secs_f64();
        let (tasks, ran, waited) = (since(|c| c.tasks), since(|c| c.ran), since(|c| c.waited));
        let [used, withheld] =
            [0, 1].map(|i| self.ticks[i].saturating_sub(earlier.ticks[i]) as f64);
        let lost = waited + ran * withheld / (used + withheld).max(1.0);
        // Tasks that sleep take longer than their threads run or wait, and lose a smaller share.
        lost / tasks.max(ran + waited).max(f64::MIN_POSITIVE)
    }
}

/// Reads the first line of `/proc/stat`: user, nice, system, idle, iowait, irq, softirq, steal.
fn machine_ticks(stat: &str) -> [u64; 2] {
    let fields = stat.split_whitespace().skip(1).take(8).map(|field| field.parse().unwrap_or(0));
    match fields.collect::<Vec<u64>>()[..] {
        [user, nice, system, _, _, irq, softirq, steal] => {
            [user + nice + system + irq + softirq, steal]
        }
        _ => [0, 0],
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn counters([tasks, ran, waited]: [u64; 3], stat: &str) -> Counters {
        let [tasks, ran, waited] = [tasks, ran, waited].map(Duration::from_secs);
        Counters { at: Instant::now(), tasks, ran, waited, ticks: machine_ticks(stat) }
    }

    #[test]
    fn waiting_for_a_cpu_and_a_hypervisors_steal_both_count() {
        let share = |times, stat| counters(times, stat).share_since(&counters([0; 3], ""));
        assert_eq!(share([8, 6, 2], "cpu  9 0 0 5 0 0 0 0 0 0"), 0.25);
        assert_eq!(share([8, 8, 0], "cpu  50 20 5 900 9 0 0 25 0 0"), 0.25);
        assert_eq!(share([100, 1, 1], ""), 0.01, "tasks that sleep lose little");
    }
}
