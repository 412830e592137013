//! Lone losses on top of the storm, whose faults seldom come alone.

use crate::{MS, Role, SECOND, World};

impl World {
    /// Takes out a worker now and then, and sometimes another or the leader just after.
    pub(crate) fn pick_off_workers(&mut self) {
        let gap = self.dice.scale(300 * MS..=8 * SECOND);
        self.after(gap, |world| {
            if !world.is_stormy {
                return;
            }
            world.pick_off_one();
            if world.dice.one_in(6) {
                let delay = world.dice.within(100 * MS..=SECOND);
                world.after(delay, Self::add_to_the_loss);
            }
            world.pick_off_workers();
        });
    }

    fn pick_off_one(&mut self) {
        let assigned =
            self.pids(Role::Worker).into_iter().filter(|&pid| self.assignment_of(pid).is_some());
        let assigned: Vec<_> = assigned.collect();
        if let Some(pid) = self.dice.pick(assigned) {
            self.count("fault: pick off a worker");
            self.strike(pid);
        }
    }

    fn add_to_the_loss(&mut self) {
        match self.leader().filter(|_| self.dice.one_in(2)) {
            _ if !self.is_stormy => {}
            Some(leader) => self.strike(leader),
            None => self.pick_off_one(),
        }
    }
}
