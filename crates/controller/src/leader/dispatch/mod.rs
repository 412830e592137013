//! Takes each event to the components that it concerns. It keeps no state of its own.
//!
//! There is a file for each source of events: `clients`, `workers`, `nodes`, and `jobs` for the
//! log and the timers.

mod clients;
mod jobs;
mod nodes;
mod workers;

use super::Leader;
use crate::{ConnId, State};

impl Leader {
    /// Forgets a connection, whether a worker's, a node's, a driver's or another client's.
    pub fn on_closed(&mut self, state: &State, conn: ConnId) {
        self.unsettled = true;
        let now_ms = self.now.ms;
        if let Some(worker) = self.registry.remove_worker(conn, now_ms) {
            self.allocator.mark_dirty();
            if let Some(job) = state.holder(&worker.name)
                && let Some(rank) = job.allocation.rank(&worker)
            {
                self.jobs.touch(job.id).ranks.on_absent(rank, now_ms);
            }
        } else if let Some(machine) = self.registry.remove_node(conn) {
            self.inventory.disconnect(&machine, now_ms);
        } else if let Some(id) = self.jobs.remove_driver(conn) {
            self.jobs.touch(id).driver.on_closed(state.job(id), conn, &mut self.out);
        } else {
            self.requests.forget(conn);
        }
    }

    pub(super) fn hang_up(&mut self, state: &State, conn: ConnId) {
        self.out.close(conn);
        self.on_closed(state, conn);
    }
}
