//! Notices, on a follower, the nodes and clients that cannot reach the leader. No I/O.

use std::collections::BTreeMap;

use stencil_protocol::Timeouts;

use crate::ConnId;

/// A node that has no leader greets each follower again and again, and a client says so outright.
pub(super) struct CutOffCallers {
    timeouts: Timeouts,
    /// The leader that callers are being sent to.
    leader: Option<String>,
    greetings: BTreeMap<ConnId, Greetings>,
    client_complained_ms: Option<u64>,
}

/// An unbroken series of greetings from one node.
struct Greetings {
    first_ms: u64,
    last_ms: u64,
}

impl CutOffCallers {
    pub fn new(timeouts: Timeouts) -> Self {
        Self { timeouts, leader: None, greetings: BTreeMap::new(), client_complained_ms: None }
    }

    /// What was held against one leader says nothing about the next. `None` if this controller
    /// leads, or knows of none that does.
    pub fn on_following(&mut self, leader: Option<String>) {
        *self = Self { leader, ..Self::new(self.timeouts) };
    }

    pub fn on_node_greeting(&mut self, conn: ConnId, now_ms: u64) {
        if self.leader.is_some() {
            let first = Greetings { first_ms: now_ms, last_ms: now_ms };
            self.greetings.entry(conn).or_insert(first).last_ms = now_ms;
        }
    }

    pub fn on_client_complaint(&mut self, unreachable: &str, now_ms: u64) {
        if self.leader.as_deref() == Some(unreachable) {
            self.client_complained_ms = Some(now_ms);
        }
    }

    /// How many nodes cannot reach the leader, and whether a client cannot.
    pub fn count(&mut self, now_ms: u64) -> (usize, bool) {
        let memory_ms = 2 * self.timeouts.election_ms();
        self.greetings.retain(|_, node| now_ms < node.last_ms + memory_ms);
        let has_tried =
            |node: &&Greetings| node.last_ms - node.first_ms >= self.timeouts.request_ms();
        let nodes = self.greetings.values().filter(has_tried).count();
        (nodes, self.client_complained_ms.is_some_and(|then_ms| now_ms < then_ms + memory_ms))
    }
}
