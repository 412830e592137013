//! What must be true of a run between any two calls, if one thread makes them all.

use super::Run;
use crate::engine::board::{Slot, State};
use crate::engine::load::Load;

impl Run {
    pub fn check_invariants(&self) {
        if self.outbox.is_halted() {
            return;
        }
        let (mut waiting, mut total) = (Vec::new(), Load::default());
        for (id, slot) in self.board.slots.all() {
            let slot = slot.lock();
            self.check_slot(&slot);
            if let State::Woken | State::Ready(_) | State::Parked | State::Idle = slot.state {
                waiting.push(id);
            }
            total.iteration_ns += slot.counted_load.iteration_ns;
            total.state_bytes += slot.counted_load.state_bytes;
        }
        let mut listed = self.board.listed();
        [&mut listed, &mut waiting].into_iter().for_each(|ids| ids.sort_unstable());
        assert_eq!(listed, waiting);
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
