//! What the rig measures.

use serde::Serialize;

/// Thread CPU time, by who spent it.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Cost {
    pub leader_us: u64,
    pub followers_us: u64,
    pub workers_us: u64,
    /// Packing partitions of one word each. It is not part of the total.
    pub transfer_us: u64,
    pub bytes: u64,
    pub messages: u64,
}

impl Cost {
    pub fn total_us(&self) -> u64 {
        self.leader_us + self.followers_us + self.workers_us
    }
}

impl std::fmt::Display for Cost {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [total, leader, followers, workers] =
            [self.total_us(), self.leader_us, self.followers_us, self.workers_us]
                .map(|us| us as f64 / 1e3);
        write!(
            f,
            "{total:.2} ms of CPU (leader {leader:.2}, followers {followers:.2}, workers {workers:.2}), "
        )?;
        write!(f, "{} bytes in {} messages", self.bytes, self.messages)
    }
}
