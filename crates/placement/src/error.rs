//! Why a change of placement is refused.

use stencil_model::PartitionId;

use crate::RankId;

/// Why a change of placement is refused. A refusal changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum PlacementError {
    #[error("the job has no partition {0}; on a grid, land tiles are not partitions")]
    UnknownPartition(PartitionId),
    #[error("partition {0} is named twice; name each partition once")]
    MovedTwice(PartitionId),
    #[error("the job has only {partitions} partitions, so {asked} cannot move; ask for fewer")]
    TooMany { asked: u32, partitions: usize },
    #[error("worker {0} is not in the job, or is leaving it; `stencil status` lists its workers")]
    UnknownRank(RankId),
    #[error("worker {0} is in the job already")]
    AlreadyRank(RankId),
    #[error("worker {0} cannot leave while it holds partition {1}; move that too")]
    NotEmpty(RankId, PartitionId),
    #[error("the job has no other worker to take the partitions; add a machine first")]
    NoRanks,
    #[error(
        "that worker would hold {needed} bytes, but has memory for {limit}; move fewer \
         partitions, or pick another worker"
    )]
    OutOfMemory { rank: RankId, needed: u64, limit: u64 },
    #[error("no other worker has the memory for partition {0}; add a machine first")]
    NoRoom(PartitionId),
}
