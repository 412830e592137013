//! What must be true of a run between any two calls, if one thread makes them all.

use super::Run;
use crate::engine::board::{Slot, State};
use crate::engine::load::Load;

impl Run {
    pub fn check_invariants(&self) {
        if self.outbox.is_halted() {
            return;
        }
        let (mut waiting, mut total) = (0, Load::default());
        self.board.slots.visit(|_, slot| {
            self.check_slot(slot);
            if let State::Woken | State::Ready(_) | State::Parked | State::Idle = slot.state {
                waiting += 1;
            }
            total.iteration_ns += slot.counted_load.iteration_ns;
            total.state_bytes += slot.counted_load.state_bytes;
        });
        assert_eq!(self.board.listed(), waiting);
        assert!(self.tape.front().is_some() || total == self.worker_load.total());
    }

    fn check_slot(&self, slot: &Slot) {
        let is_here = !matches!(slot.state, State::Away | State::Running(_));
        assert_eq!(slot.partition.is_some(), is_here, "{:?}", slot.state);
        let cursor = match (slot.state, &slot.partition) {
            (State::Idle, _) => return,
            (State::Running(cursor), _) => cursor,
            (_, Some(partition)) => partition.cursor,
            _ => return assert_eq!(slot.counted_load, Load::default()),
        };
        // A step stays on the tape until all its audience has passed it.
        assert!(self.tape.get(cursor).is_some() && !self.has_been_passed(cursor));
    }
}
