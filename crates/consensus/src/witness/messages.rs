//! What a controller and a witness say to each other.

use serde::{Deserialize, Serialize};

use crate::rejoin::CatchUpPoint;
use crate::{Address, GroupId, WitnessId};

/// A node's first message to a controller.
#[derive(Serialize, Deserialize)]
pub(crate) struct WitnessHello {
    pub id: WitnessId,
    pub machine: String,
}

/// A controller's only request. The witness raises its durable record for `group_id` to `mark`, and
/// answers with that record. A mark that raises nothing makes it a read, or a ping.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct WitnessQuery {
    pub group_id: GroupId,
    pub mark: CatchUpPoint,
    /// The members' addresses, from which the witness learns of replacements.
    pub controllers: Vec<Address>,
    /// If no further query comes within this time, the witness should dial again.
    pub silence_max_ms: u64,
}
