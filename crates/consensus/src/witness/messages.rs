//! What a controller and a witness say to each other.

use serde::{Deserialize, Serialize};

use crate::rejoin::{CatchUpPoint, Founding, History, Position};
use crate::{Address, GroupId, WitnessId};

/// A node's first message to a controller. It is sent together with its machine's failure domain.
#[derive(Serialize, Deserialize)]
pub(crate) struct WitnessHello {
    pub id: WitnessId,
    pub machine: String,
    /// The committed entry of each of its records. A node that is not listed may never be asked.
    pub committed: Vec<(GroupId, Position)>,
    /// The group that it takes to be the cluster's.
    pub present: Option<Founding>,
}

/// What a witness remembers of one cluster.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WitnessRecord {
    /// It bounds the promises that were recorded here.
    pub mark: CatchUpPoint,
    /// An entry that no later leader may lack. Old logs soon pass the mark with terms of their own,
    /// so only this exposes them to a witness that was away when they restarted.
    pub committed: Option<Position>,
}

impl WitnessRecord {
    /// The least record that includes both.
    pub fn merge(self, other: Self) -> Self {
        Self { mark: self.mark.merge(other.mark), committed: self.committed.max(other.committed) }
    }
}

/// A controller's only request. The witness raises its durable record for that group to `record`,
/// and answers with the result and its present group. One that raises nothing makes it a read, or a ping.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct WitnessQuery {
    pub founding: Founding,
    pub record: WitnessRecord,
    /// That of the controller's log. The witness raises nothing if this lacks its committed entry.
    pub history: History,
    /// The members' addresses, from which the witness learns of replacements.
    pub controllers: Vec<Address>,
    /// If no further query comes within this time, the witness should dial again.
    pub silence_max_ms: u64,
}
