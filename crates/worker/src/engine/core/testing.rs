//! What only tests and the simulator ask of a core.

use super::{Buffer, Core, SocketAddr};

impl Core {
    /// Whether the task is that of a copy of another worker's tile, in a ghost zone.
    pub fn is_for_copy(&self) -> bool {
        self.partition.as_ref().is_some_and(|partition| partition.is_copy)
    }

    /// Like [`Self::execute_observed`], with no observer.
    pub fn execute(&mut self, send: impl FnMut(SocketAddr, &[u8], &mut Buffer)) {
        self.execute_observed(|_, _| {}, send)
    }
}
