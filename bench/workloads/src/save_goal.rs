//! Ends a benchmark after a number of saves, where the length of a step cannot be foreseen.

use std::thread::{self, JoinHandle};
use std::time::Duration;

use stencil_client::protocol::status::EventKind;
use stencil_client::{Cluster, Job};

/// The driver stays at most this many steps ahead of the commits, since it cannot take steps back.
const LEAD_MAX: u64 = 64;

/// A thread that ends when the job has saved often enough, or has ended.
pub struct SaveGoal(JoinHandle<()>);

impl SaveGoal {
    pub fn follow(cluster: &Cluster, name: &str, count: usize) -> Self {
        let events = cluster.events(name, true).flatten();
        let saves = events.filter(|it| matches!(it.kind, EventKind::CheckpointSaved { .. }));
        Self(thread::spawn(move || saves.take(count).for_each(drop)))
    }

    /// It first waits for the commits to come near.
    pub fn is_met(&self, job: &Job) -> bool {
        let monitor = job.monitor();
        let mut seen = monitor.progress();
        while !seen.ended && seen.iterations.0 + LEAD_MAX < job.iteration().0 {
            seen = monitor.wait_for_change(&seen, Duration::MAX);
        }
        self.0.is_finished()
    }
}
