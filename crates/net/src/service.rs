//! The kinds of connection.

/// What a dialer wants to talk about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Service {
    /// Consensus among controllers.
    Raft = 1,
    /// A client to a controller. The only service open to [`Role::Client`](crate::Role::Client).
    Client = 2,
    /// A worker to a controller.
    Worker = 3,
    /// A node to a controller.
    Node = 4,
    /// To a node's checkpoint store.
    Store = 5,
    /// A worker to another worker.
    Peer = 7,
    /// A node to a controller, as a witness for its log.
    Witness = 8,
}

impl Service {
    /// Every service.
    pub const ALL: [Self; 7] = [
        Self::Raft,
        Self::Client,
        Self::Worker,
        Self::Node,
        Self::Store,
        Self::Peer,
        Self::Witness,
    ];
}
