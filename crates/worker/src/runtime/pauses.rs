//! Measures the times for which this process is stopped: by a signal, a freezer or a hypervisor.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

/// Puts the thread that made it to sleep, and notices when it oversleeps.
pub struct PauseMeter {
    /// Linux's count of the time for which the thread has waited for a CPU.
    schedstat: Option<File>,
}

impl PauseMeter {
    pub fn for_this_thread() -> Self {
        Self { schedstat: File::open("/proc/thread-self/schedstat").ok() }
    }

    /// Sleeps, and returns how much longer that took than it should. Time spent waiting for a CPU
    /// is left out, so that a crowded machine does not seem to pause.
    pub fn sleep(&self, duration: Duration) -> Duration {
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
