//! Forgets a connection that has closed, whether a worker's, a node's or a client's.

use crate::leader::Leader;
use crate::{ConnId, State};

impl Leader {
    pub fn on_closed(&mut self, state: &State, conn: ConnId) {
        self.unsettled = true;
        let now = self.now_ms();
        if let Some(worker) = self.registry.remove_worker(conn, now) {
            self.allocator.mark_dirty();
            if let Some(job) = state.holder(&worker.name)
                && let Some(rank) = job.allocation.rank(&worker)
            {
                self.coordinate(state, job.id, |job, _| job.view.assignments.on_absent(rank, now));
            }
        } else if let Some(machine) = self.registry.remove_node(conn) {
            self.inventory.disconnect(&machine, now);
        } else if let Some(id) = self.drivers.remove(&conn) {
            self.coordinate(state, id, |job, scene| job.on_driver_closed(scene, conn));
            self.jobs.entry(id).and_modify(|job| drop(job.driver.take_if(|s| s.conn == conn)));
        } else {
            self.requests.forget(conn);
        }
    }

    pub fn hang_up(&mut self, state: &State, conn: ConnId) {
        self.out.close(conn);
        self.on_closed(state, conn);
    }
}
