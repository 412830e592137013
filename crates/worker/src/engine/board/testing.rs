//! What only tests and the simulator ask of a board.

use super::{Board, lock};

impl Board {
    /// How many partitions the queues list as ready, parked, idle and woken.
    pub fn listed(&self) -> [usize; 4] {
        self.cores.iter().fold([0; 4], |[ready, parked, idle, woken], core| {
            let it = lock(&core.queue);
            let waiting = (parked + it.parked.len(), idle + it.idle.len());
            [ready + it.ready.len(), waiting.0, waiting.1, woken + it.woken.len()]
        })
    }
}
