//! What must be true of a run between any two calls.

use super::Run;
use super::slot::{Slot, State};
use crate::engine::load::Load;

impl Run {
    pub fn check_invariants(&self) {
        if self.outbox.is_halted() {
            return;
        }
        let slots = || self.slots.values();
        let count = |is_it: fn(State) -> bool| slots().filter(|slot| is_it(slot.state)).count();
        assert!(self.woken.is_empty() && count(|state| state == State::Woken) == 0);
        assert_eq!(count(|state| matches!(state, State::Ready(_))), self.ready.len());
        assert_eq!(count(|state| state == State::Parked), self.parked.len());
        assert_eq!(count(|state| state == State::Idle), self.idle.len());
        let total = Load {
            iteration_ns: slots().map(|slot| slot.load.iteration_ns).sum(),
            state_bytes: slots().map(|slot| slot.load.state_bytes).sum(),
        };
        assert_eq!(total, self.worker_load.total());
        slots().for_each(|slot| self.check_slot(slot));
    }

    fn check_slot(&self, slot: &Slot) {
        let is_here = !matches!(slot.state, State::Away | State::Running(_));
        assert_eq!(slot.partition.is_some(), is_here, "{:?}", slot.state);
        let cursor = match (slot.state, &slot.partition) {
            (State::Idle, _) => return,
            (State::Running(cursor), _) => cursor,
            (_, Some(partition)) => partition.cursor,
            _ => return assert_eq!(slot.load, Load::default()),
        };
        // A step stays on the tape until all its audience has passed it.
        assert!(self.tape.get(cursor).is_some_and(|step| step.remaining > 0));
    }
}
