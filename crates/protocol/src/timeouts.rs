//! How long each part of a cluster waits before it concludes that another part has failed.

use serde::{Deserialize, Serialize};

/// The cluster's failure detection settings: two that operators choose, and those that follow.
///
/// The time that failover takes scales with the heartbeat. The time for which a machine may be
/// silent before its work is moved scales with the failure timeout. All values are in milliseconds.
///
/// ```
/// use stencil_protocol::Timeouts;
///
/// let patient = Timeouts::new(500, 30_000)?;
/// assert_eq!(patient.leader_lease_ms(), 1_000);
/// assert_eq!(patient.link_ms(), 40_000);
/// assert!(Timeouts::new(500, 1_000).is_err());
/// # Ok::<(), stencil_protocol::InvalidTimeouts>(())
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Unchecked")]
pub struct Timeouts {
    heartbeat_ms: u64,
    failure_timeout_ms: u64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Unchecked {
    heartbeat_ms: u64,
    failure_timeout_ms: u64,
}

/// Why a heartbeat and a failure timeout cannot be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidTimeouts {
    /// The heartbeat is out of range.
    #[error("the heartbeat must be between {HEARTBEAT_MIN_MS} ms and {HEARTBEAT_MAX_MS} ms")]
    Heartbeat,
    /// The failure timeout is out of range for the heartbeat.
    #[error(
        "the failure timeout must be at least {HEARTBEATS_PER_FAILURE_MIN} heartbeats ({least_ms} \
         ms), so that it outlasts a failover, and at most an hour"
    )]
    FailureTimeout {
        /// The shortest that this heartbeat allows.
        least_ms: u64,
    },
}

const HEARTBEAT_MIN_MS: u64 = 50;
const HEARTBEAT_MAX_MS: u64 = 5_000;
const HEARTBEATS_PER_FAILURE_MIN: u64 = 10;
const FAILURE_MAX_MS: u64 = 3_600_000;

impl Default for Timeouts {
    /// The failure timeout outlasts a pause of one second together with a failover.
    fn default() -> Self {
        Self { heartbeat_ms: 200, failure_timeout_ms: 3_000 }
    }
}

impl TryFrom<Unchecked> for Timeouts {
    type Error = InvalidTimeouts;

    fn try_from(given: Unchecked) -> Result<Self, InvalidTimeouts> {
        Self::new(given.heartbeat_ms, given.failure_timeout_ms)
    }
}

impl Timeouts {
    /// Checks that the two settings are usable together.
    pub fn new(heartbeat_ms: u64, failure_timeout_ms: u64) -> Result<Self, InvalidTimeouts> {
        if !(HEARTBEAT_MIN_MS..=HEARTBEAT_MAX_MS).contains(&heartbeat_ms) {
            return Err(InvalidTimeouts::Heartbeat);
        }
        let least_ms = HEARTBEATS_PER_FAILURE_MIN * heartbeat_ms;
        if !(least_ms..=FAILURE_MAX_MS).contains(&failure_timeout_ms) {
            return Err(InvalidTimeouts::FailureTimeout { least_ms });
        }
        Ok(Self { heartbeat_ms, failure_timeout_ms })
    }

    /// How often the leader and each node, and the leader and each driver, show that they are alive.
    pub fn heartbeat_ms(self) -> u64 {
        self.heartbeat_ms
    }

    /// What the leader of so many machines adds to the time between its own heartbeats, so that it
    /// sends about 2,000 in each usual one. Nodes still find its successor within the failure timeout.
    pub fn heartbeat_extra_ms(self, machines: usize) -> u32 {
        ((machines as u64 / 2_000).min(4) * self.heartbeat_ms) as u32
    }

    /// The silence after which a machine or a worker is declared failed. A new leader also gives
    /// everyone this long to reconnect.
    pub fn failure_ms(self) -> u64 {
        self.failure_timeout_ms
    }

    /// How long the other controllers stay loyal to a silent leader.
    pub fn leader_lease_ms(self) -> u64 {
        2 * self.heartbeat_ms
    }

    /// Three missed heartbeats. A node then dials the other controllers, and the leader lets another
    /// node take a silent node's name.
    pub fn suspicion_ms(self) -> u64 {
        3 * self.heartbeat_ms
    }

    /// Three missed heartbeats and a margin for delay. A driver then looks for another leader, and a
    /// recovery waits to see whether so quiet a machine has failed too.
    pub fn overdue_ms(self) -> u64 {
        7 * self.heartbeat_ms / 2
    }

    /// The time by which an election should be over, counted from the old leader's last message.
    pub fn election_ms(self) -> u64 {
        5 * self.heartbeat_ms
    }

    /// Failures this close together share one recovery.
    pub fn recovery_batch_ms(self) -> u64 {
        3 * self.heartbeat_ms / 4
    }

    /// How often a node pings its workers.
    pub fn worker_ping_ms(self) -> u64 {
        2 * self.heartbeat_ms
    }

    /// The silence after which a node asks the operating system whether a worker only lacks a core.
    pub fn worker_inspection_ms(self) -> u64 {
        self.failure_timeout_ms / 2
    }

    /// How long a dial or a request to a controller may take at first.
    pub fn request_ms(self) -> u64 {
        2 * self.failure_timeout_ms / 3
    }

    /// How long a connection between workers may carry nothing before it is replaced.
    pub fn link_ms(self) -> u64 {
        4 * self.failure_timeout_ms / 3
    }

    /// How long a link between workers tries to replace its connection, before the job rolls back.
    /// It exceeds the failure timeout, so that a failed machine is blamed before its links are.
    pub fn link_reconnect_ms(self) -> u64 {
        4 * self.failure_timeout_ms
    }

    /// How long a missing copy of a checkpoint may take to turn up before another is made. It covers
    /// a node's restart, and the nodes' search for a new leader.
    pub fn repair_grace_ms(self) -> u64 {
        5 * self.failure_timeout_ms / 3
    }

    /// How long one holder of a checkpoint may keep a worker from writing to the others.
    pub fn store_stall_ms(self) -> u64 {
        8 * self.failure_timeout_ms / 3
    }

    /// How long a holder may be silent during a read: briefly while others are untried, and then
    /// for longer.
    pub fn store_read_ms(self) -> [u64; 2] {
        [self.request_ms(), 5 * self.failure_timeout_ms]
    }

    /// How long a leader must go on welcoming a node before the node overlooks that its term is low.
    /// One that is deposed gives up within three heartbeats.
    pub fn low_term_ms(self) -> u64 {
        5 * self.failure_timeout_ms
    }

    /// The silence after which a node suspects its connection to the leader, and makes a new one.
    pub fn reconnect_ms(self) -> u64 {
        5 * self.failure_timeout_ms / 3
    }
}
