//! What a controller is told besides messages, and what it asks for.

use serde::Serialize;
use stencil_balancer::Planner;
use stencil_model::id_type;
use stencil_protocol::Term;
use stencil_protocol::client::{Reply, ToDriver};
use stencil_protocol::node::ToNode;
use stencil_protocol::worker::ToWorker;

use crate::Command;

/// The longest that an owner should leave between calls to [`on_tick`](crate::Controller::on_tick).
pub const TICK_MS: u64 = 20;
/// The most messages that the server gives a controller between two polls. A node's greeting lists
/// all its packs, so thousands of them would make a turn long.
pub const INPUTS_IN_TURN: usize = 256;

id_type! {
    /// A connection. Never reused.
    ConnId(u64)
    /// Pairs an [`Action::Confirm`] with its answer.
    Ticket(u64)
}

/// A reading of both clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// From any origin, and never falling.
    pub monotonic_us: u64,
    /// Since 1970. Only events and the length of quarantines depend on it.
    pub wall_ms: u64,
}

/// Something for the controller's owner to do, in order.
#[derive(Clone, Debug)]
pub enum Action {
    /// Append to the log. Of one term's proposals, only a prefix may ever be applied.
    Propose(Term, Command),
    /// Find out whether a quorum still follows this term, and call
    /// [`on_confirmed`](crate::Controller::on_confirmed).
    Confirm(Term, Ticket),
    /// Run this on another thread, since it may take long. It needs no answer.
    Plan(Planner),
    /// Send a message.
    Send(ConnId, Outgoing),
    /// Hang up, after what was sent. It may name a connection that is closed already.
    Close(ConnId),
    /// Stop (`true`) or resume reading. It only bounds memory.
    Throttle(ConnId, bool),
}

/// A message. It is encoded as its contents alone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(untagged)]
#[allow(missing_docs)]
pub enum Outgoing {
    Reply(Reply),
    Driver(ToDriver),
    Worker(ToWorker),
    Node(ToNode),
}
