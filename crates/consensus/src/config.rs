//! What a member needs to start.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use stencil_net::Access;

use crate::{Address, OpenError};

/// The settings of one member.
#[derive(Clone)]
pub struct Config {
    /// A folder for the log alone; made if missing.
    pub dir: PathBuf,
    /// Where the others reach this member. The folder is bound to it for good.
    pub address: Address,
    /// The machine that it runs on. A witness there is assumed to share the fate of its disk.
    pub machine: String,
    /// All 1, 3 or 5 controllers, this one included. Once a cluster has formed, its log says who
    /// the members are, and this list only helps to find them.
    pub controllers: Vec<Address>,
    /// Whether it is to replace a member, and so must not found a cluster if it finds none.
    pub only_joins: bool,
    /// Whether to found a cluster, if all members are blank, although nodes may know of another log.
    pub starts_afresh: bool,
    /// Whether it otherwise founds one only once a node is up, which could have known of another log.
    pub awaits_node: bool,
    /// A file outside `dir` that names the cluster's log, so that an empty or outdated `dir` is noticed.
    pub founding_mark: Option<PathBuf>,
    /// The cluster's credentials.
    pub access: Access,
    /// How quickly a silent leader is replaced.
    pub timing: Timing,
    /// When the log is replaced by a snapshot.
    pub compaction: Compaction,
}

impl Config {
    /// Settings with the default timing and compaction.
    pub fn new(dir: PathBuf, address: Address, controllers: Vec<Address>, access: Access) -> Self {
        let (only_joins, timing, compaction) = Default::default();
        Self {
            dir,
            machine: address.clone(),
            address,
            controllers,
            only_joins,
            starts_afresh: false,
            awaits_node: false,
            founding_mark: None,
            access,
            timing,
            compaction,
        }
    }

    pub(crate) fn check(&self) -> Result<(), OpenError> {
        let distinct: BTreeSet<_> = self.controllers.iter().collect();
        if distinct.len() != self.controllers.len() || ![1, 3, 5].contains(&distinct.len()) {
            return Err(OpenError::ControllerCount(self.controllers.clone()));
        }
        if !distinct.contains(&self.address) {
            return Err(OpenError::NotListed(self.address.clone()));
        }
        Ok(())
    }
}

/// Failure detection. The same on all members.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// Followers stay loyal to a silent leader for this long, and campaign after 1.4 to 2 times
    /// this. A leader gives up after 1.5 times this without a quorum. At least 40 ms is used.
    pub lease: Duration,
    /// A witness that is silent for this long is replaced, and no longer waited for.
    pub failure: Duration,
}

impl Default for Timing {
    fn default() -> Self {
        Self { lease: Duration::from_millis(400), failure: Duration::from_secs(3) }
    }
}

impl Timing {
    /// The silence after which a leader and its followers count as out of touch.
    pub(crate) fn lapse(&self) -> Duration {
        self.lease * 3 / 2
    }

    /// How long a commit waits for the last voter before the witnesses record it.
    pub(crate) fn straggler(&self) -> Duration {
        self.lease / 40
    }

    /// The silence after which a voter is taken to be dead, and not merely paused or cut off.
    pub(crate) fn gone(&self) -> Duration {
        10 * self.failure
    }

    /// The silence after which the last witnesses are taken to have left, and not to be down with
    /// the controllers about to follow.
    pub(crate) fn departed(&self) -> Duration {
        100 * self.failure
    }

    pub(crate) fn raft_config(&self) -> openraft::Config {
        let lease_ms = (self.lease.as_millis() as u64).max(40);
        openraft::Config {
            heartbeat_interval: lease_ms / 8,
            election_timeout_min: lease_ms * 3 / 8,
            election_timeout_max: lease_ms,
            enable_pre_vote: Some(true),
            // Turned on once this member has caught up.
            enable_elect: false,
            enable_leader_restore: Some(false),
            // A follower may come back with an old disk; admission makes that safe.
            allow_log_reversion: Some(true),
            backoff: Some(format!("{}ms", lease_ms / 4)),
            max_payload_entries: 4096,
            broadcast_submitted_on_append: Some(true),
            // A slow owner must not stop heartbeats. The buffer holds only ranges of the log.
            enable_unbounded_state_machine_buffer: Some(true),
            // We compact by bytes as well as by entries, so we trigger both steps ourselves.
            snapshot_policy: openraft::SnapshotPolicy::Never,
            max_in_snapshot_log_to_keep: u64::MAX,
            install_snapshot_timeout: 3_600_000,
            ..Default::default()
        }
    }
}

/// A snapshot is taken when the log since the last one passes either limit, or both a fiftieth of
/// the entries and a sixteenth of the bytes. The log back to the
/// snapshot before is kept, in memory too, for followers that lag.
#[derive(Clone, Copy, Debug)]
pub struct Compaction {
    /// The limit in entries.
    pub entries: u64,
    /// The limit in bytes; raised to the size of the last snapshot, which keeps its cost in
    /// proportion.
    pub bytes: u64,
}

impl Compaction {
    /// Whether a log of this size since a snapshot of `snapshot_bytes` should be replaced.
    ///
    /// A job's steady stream of small entries is replaced long before either limit, so that the disk
    /// stays small. A burst of large ones is not, since followers lag by many bytes during it, and
    /// would each need the snapshot.
    pub(crate) fn is_due(&self, entries: u64, bytes: u64, snapshot_bytes: u64) -> bool {
        let is_steady = entries > self.entries / 50;
        let bytes_max = if is_steady { self.bytes / 16 } else { self.bytes };
        entries > self.entries || bytes > bytes_max.max(snapshot_bytes)
    }
}

impl Default for Compaction {
    fn default() -> Self {
        Self { entries: 50_000, bytes: 64 << 20 }
    }
}
