//! What the leader lends to the components that read the whole cluster.

use stencil_checkpoint::Inventory;

use super::{Clock, Jobs, Registry};
use crate::State;

/// What requests and drains are judged by.
#[derive(Clone, Copy)]
pub(super) struct View<'a> {
    pub state: &'a State,
    pub registry: &'a Registry,
    pub inventory: &'a Inventory,
    pub jobs: &'a Jobs,
    pub now: Clock,
}
