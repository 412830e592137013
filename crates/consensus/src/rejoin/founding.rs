//! Which of several logs is the cluster's (`journal/which-log.md`).
//!
//! A recovery, or a start on empty folders, begins another group of logs. The earlier group's folders
//! may still exist, and may be started again at any time. Nodes and controllers therefore remember how
//! their group was founded, and object to one that has no better claim.

use serde::{Deserialize, Serialize};

use crate::GroupId;

/// The claim of a group of logs to be the cluster's. The greater is the better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Standing {
    /// Controllers on empty folders heard of no other log, at this time in milliseconds. Their disks may
    /// just not have been mounted.
    Unattended(u64),
    /// It was founded before format 4, which did not record how.
    #[default]
    Unrecorded,
    /// An operator gave up all earlier logs for it. The number rises from one such order to the next.
    Ordered(u64),
}

impl Standing {
    /// That of an operator's order, which outranks all the `known` ones. The time in milliseconds lets
    /// it outrank earlier orders of which nobody in reach knows.
    pub fn ordered_after(known: impl IntoIterator<Item = Self>, wall_ms: u64) -> Self {
        match known.into_iter().max() {
            Some(Self::Ordered(last)) => Self::Ordered(wall_ms.max(last.saturating_add(1))),
            _ => Self::Ordered(wall_ms),
        }
    }

    /// Of two logs, an operator has given up the one for which this is less.
    pub fn rank(self) -> u64 {
        match self {
            Self::Unattended(_) => 0,
            Self::Unrecorded => 1,
            Self::Ordered(number) => number.max(2),
        }
    }

    pub fn is_ordered(self) -> bool {
        matches!(self, Self::Ordered(_))
    }
}

/// A group of logs, and how it came to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Founding {
    pub group_id: GroupId,
    pub standing: Standing,
}

impl Founding {
    /// Whether this group has the better claim.
    pub fn outranks(self, other: Self) -> bool {
        match (self.standing, other.standing) {
            (Standing::Unrecorded, Standing::Unrecorded) => self.group_id.succeeds(other.group_id),
            (Standing::Unattended(_), Standing::Unattended(_)) => false,
            (ours, theirs) => self.group_id != other.group_id && ours > theirs,
        }
    }

    /// Whether a node that knows this group must object to `other`. Between equal claims only an
    /// operator can choose. Unrecorded ones have long been settled, and idle nodes were never told how.
    pub fn excludes(self, other: Self) -> bool {
        let holds_out = match (self.standing, other.standing) {
            // The later one would not have been begun if a node of the earlier had been up.
            (Standing::Unattended(ours_ms), Standing::Unattended(theirs_ms)) => {
                ours_ms <= theirs_ms
            }
            (ours, theirs) => ours == theirs && ours != Standing::Unrecorded,
        };
        self.outranks(other) || (holds_out && self.group_id != other.group_id)
    }
}
