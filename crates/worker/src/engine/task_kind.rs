//! The kinds of task.

/// What a core does with a partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TaskKind {
    /// It sends halos, and runs no kernel.
    #[default]
    Send,
    /// It runs a launch, and sends the halos that follow it.
    Launch,
    /// The same, but it also runs the launch on parts of the tile, and compares the results.
    Trial,
    /// It runs a launch on only the edges that other workers read, and sends them. The partition
    /// stays at that launch.
    Edges,
    /// It runs several consecutive launches together on bands of the tile, and sends the halos that
    /// follow the last.
    Fused {
        /// How many.
        launches: usize,
    },
}
