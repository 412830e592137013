//! What the components of a job's coordinator share while the leader attends to that job.

use stencil_checkpoint::Inventory;

use super::health::Health;
use super::{Clock, Output, Registry};
use crate::State;
use crate::state::Job;

/// One job, the cluster around it, and the place for the leader's actions.
pub(super) struct Turn<'a> {
    pub state: &'a State,
    pub job: &'a Job,
    pub now: Clock,
    /// From how many ranks grants go down the tree, if a test has chosen that.
    pub relay_from: Option<usize>,
    pub registry: &'a mut Registry,
    pub inventory: &'a mut Inventory,
    pub health: &'a mut Health,
    pub out: &'a mut Output,
}
