//! What must be true of a run between any two calls, if one thread makes them all.

use super::Run;
use crate::engine::board::{Slot, State};
use crate::engine::load::Load;

impl Run {
    pub fn check_invariants(&self) {
        if self.outbox.is_halted() {
            return;
        }
        let (mut counts, mut total) = ([0usize; 4], Load::default());
        self.board.slots.visit(|_, slot| {
            self.check_slot(slot);
            match slot.state {
                State::Ready(_) => counts[0] += 1,
                State::Parked => counts[1] += 1,
                State::Idle => counts[2] += 1,
                State::Woken => counts[3] += 1,
                _ => {}
            }
            total.iteration_ns += slot.counted_load.iteration_ns;
            total.state_bytes += slot.counted_load.state_bytes;
        });
        // A parked or idle partition keeps its state when it is listed as woken.
        let listed @ [ready, parked, idle, _] = self.board.listed();
        assert_eq!(listed.iter().sum::<usize>(), counts.iter().sum::<usize>());
        assert!(ready == counts[0] && parked <= counts[1] && idle <= counts[2], "{listed:?}");
        let mut load = self.worker_load;
        for tally in self.tape.from(self.tape.first()).filter_map(|step| step.tally.as_ref()) {
            let [_, iteration_ns, state_bytes] = tally.sums_so_far();
            load.add(Load { iteration_ns, state_bytes });
        }
        assert_eq!(total, load.total());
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
