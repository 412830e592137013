//! The thread that keeps a worker in order while every core is inside a long kernel.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::process::{Signal, getpid, kill_process};
use stencil_protocol::Timeouts;
use stencil_protocol::account::SampleSlot;
use stencil_protocol::worker::FromWorker;

use super::sampler::Sampler;
use super::shared::Shared;
use crate::StallMeter;

const INTERVAL: Duration = Duration::from_millis(25);

/// Takes the steps that need no task, polls the network, samples the cores, reports links that keep stalling and the times for
/// which the process was stopped, and frees cores from kernels that go on after the worker has left
/// their job. A thread cannot be stopped, so for that the process ends, and the node starts another.
pub fn run(shared: &Arc<Shared>, timeouts: Timeouts, sample: SampleSlot) -> ! {
    let mut sampler = Sampler::new(sample);
    let (meter, mut overstay_began) = (PauseMeter::for_this_thread(), None);
    let (mut stalls, began) = (StallMeter::new(timeouts), Instant::now());
    loop {
        let paused = meter.sleep(INTERVAL);
        sampler.sample(shared, paused);
        // Shorter pauses make a machine slow rather than absent, which is for the balancer.
        let ms = paused.as_millis() as u64;
        if ms >= timeouts.heartbeat_ms() {
            shared.tell_leader(FromWorker::Paused { ms });
        }
        shared.poll_network();
        shared.with(|state| state.engine.catch_up());
        let reports = stalls.sample(began.elapsed().as_millis() as u64, || shared.stalled_links());
        reports.into_iter().for_each(|report| shared.tell_leader(report));
        let assigned = shared.job();
        let job = shared.activity.jobs().find(|&job| Some(job) != assigned);
        overstay_began = job.map(|_| overstay_began.unwrap_or_else(Instant::now));
        if overstay_began.is_some_and(|at| at.elapsed().as_millis() > timeouts.failure_ms().into())
        {
            tracing::warn!(?job, "a kernel of a job that this worker has left is still running");
            // Unlike `exit`, this waits for no lock that the kernel may hold, and blames no task.
            _ = kill_process(getpid(), Signal::KILL);
        }
    }
}

/// Puts the thread that made it to sleep, and notices when it oversleeps because of a signal, a
/// freezer or a hypervisor.
struct PauseMeter {
    /// Linux's count of the time for which the thread has waited for a CPU.
    schedstat: Option<File>,
}

impl PauseMeter {
    fn for_this_thread() -> Self {
        Self { schedstat: File::open("/proc/thread-self/schedstat").ok() }
    }

    /// Sleeps, and returns how much longer that took than it should. Time spent waiting for a CPU
    /// is left out, so that a crowded machine does not seem to pause.
    fn sleep(&self, duration: Duration) -> Duration {
        let (queued_before, began) = (self.queued(), Instant::now());
        std::thread::sleep(duration);
        let overslept = began.elapsed().saturating_sub(duration);
        if overslept < duration {
            return Duration::ZERO;
        }
        overslept.saturating_sub(self.queued().saturating_sub(queued_before))
    }

    fn queued(&self) -> Duration {
        let mut text = [0; 80];
        let nanos = self.schedstat.as_ref().and_then(|file| {
            let len = file.read_at(&mut text, 0).ok()?;
            str::from_utf8(&text[..len]).ok()?.split(' ').nth(1)?.parse().ok()
        });
        Duration::from_nanos(nanos.unwrap_or(0))
    }
}
