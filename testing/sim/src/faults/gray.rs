//! Faults that leave everything up: machines and links that are slow, or work only now and then,
//! and tasks that do not end. Storms bring them for a while, and [`World::settle`] for good.

use std::rc::Rc;

use stencil_model::Iteration;

use super::random::Kind;
use crate::{Host, MS, Micros, SECOND, World};

const FOR_EVER: Micros = 1_000_000 * SECOND;

/// What can go wrong with a task.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mishap {
    /// The next task with a history never ends. Run again, it takes its usual time.
    Stuck,
    /// The tasks of the first few partitions take this long in every iteration that is a multiple
    /// of `every`, however often they run.
    #[allow(missing_docs)]
    Long { partitions: u32, every: Iteration, time: Micros },
}

/// For storms.
pub(super) const PASSING: &[Kind] = &[
    ("fault: a machine stutters", |w| w.for_a_while(World::stutter_any)),
    ("fault: a link comes and goes", |w| w.for_a_while(World::flicker_any_link)),
    ("fault: a machine's network comes and goes", |w| w.for_a_while(World::flicker_any_machine)),
    ("fault: a link is down for long", |w| w.for_a_while(World::cut_any_link)),
];

/// States that promise 9 covers.
const LASTING: &[Kind] = &[
    ("lasting: a machine stutters", |w| w.stutter_any(FOR_EVER)),
    ("lasting: a link comes and goes", |w| w.flicker_any_link(FOR_EVER)),
    ("lasting: a machine's network comes and goes", |w| w.flicker_any_machine(FOR_EVER)),
    ("lasting: a link is down", |w| w.cut_any_link(FOR_EVER)),
    ("lasting: a machine's network is slow", |w| {
        let (host, delay) = (w.any_machine()?, w.dice.scale(10 * MS..=250 * MS));
        w.slow_network(host, delay);
        Some(())
    }),
    ("lasting: a controller is down", |w| {
        w.dice.pick(w.controller_hosts()).map(|h| w.power_off(h))
    }),
    ("lasting: a task is stuck", |w| {
        w.afflict_tasks(Mishap::Stuck);
        Some(())
    }),
];

impl World {
    /// Stops a machine's processes for `off`, and lets them run for `on`, again and again.
    pub fn stutter(&mut self, host: Host, [off, on]: [Micros; 2], duration: Micros) {
        let strike = move |world: &mut Self| {
            let pids = world.pids_on(host);
            pids.iter().for_each(|&pid| world.pause(pid));
            world.after(off, |world| pids.into_iter().for_each(|pid| world.resume(pid)));
        };
        self.repeat(off + on, self.now + duration, Rc::new(strike));
    }

    /// Cuts `host` from `others` for `off`, and joins them for `on`, again and again.
    pub fn flicker(
        &mut self,
        host: Host,
        others: Vec<Host>,
        [off, on]: [Micros; 2],
        duration: Micros,
    ) {
        let strike = move |world: &mut Self| {
            world.cut(&[host], &others, false, off);
            world.cut(&others, &[host], false, off);
        };
        self.repeat(off + on, self.now + duration, Rc::new(strike));
    }

    /// Delays each packet from or to `host` by one to two times `delay`, until the next healing.
    pub fn slow_network(&mut self, host: Host, delay: Micros) {
        self.note_fault(format!("delay h{host} by {delay} us"));
        self.network.delays.insert(host, delay);
    }

    /// Delays only the packets between `host`'s workers and others, until the next healing.
    pub fn slow_mesh(&mut self, host: Host, delay: Micros) {
        self.note_fault(format!("delay the mesh of h{host} by {delay} us"));
        self.network.mesh_delays.insert(host, delay);
    }

    /// Has something go wrong with tasks from now on. Healing does not end it.
    pub fn afflict_tasks(&mut self, mishap: Mishap) {
        self.note_fault(format!("afflict tasks: {mishap:?}"));
        self.mishap = Some(mishap);
    }

    /// Heals everything, and then brings one random fault that lasts until the next healing.
    pub(crate) fn settle(&mut self) {
        self.heal();
        if let Some(&(name, inject)) = self.dice.pick(LASTING)
            && inject(self).is_some()
        {
            self.count(name);
            self.lasting = Some(name);
        }
    }

    fn repeat(&mut self, period: Micros, until: Micros, strike: Rc<dyn Fn(&mut Self)>) {
        strike(self);
        let healings = self.healings;
        self.after(period, move |world| {
            if world.healings == healings && world.now < until {
                world.repeat(period, until, strike);
            }
        });
    }

    fn for_a_while(&mut self, inject: fn(&mut Self, Micros) -> Option<()>) -> Option<()> {
        let duration = self.dice.within(5 * SECOND..=45 * SECOND);
        inject(self, duration)
    }

    fn stutter_any(&mut self, duration: Micros) -> Option<()> {
        let rhythm =
            [self.dice.within(100 * MS..=2500 * MS), self.dice.scale(200 * MS..=3 * SECOND)];
        self.any_machine().map(|host| self.stutter(host, rhythm, duration))
    }

    fn flicker_any_link(&mut self, duration: Micros) -> Option<()> {
        let rhythm =
            [self.dice.scale(200 * MS..=25 * SECOND), self.dice.scale(SECOND..=20 * SECOND)];
        self.any_pair().map(|(one, other)| self.flicker(one, vec![other], rhythm, duration))
    }

    fn flicker_any_machine(&mut self, duration: Micros) -> Option<()> {
        let rhythm =
            [self.dice.within(100 * MS..=2500 * MS), self.dice.scale(300 * MS..=3 * SECOND)];
        let host = self.any_machine()?;
        self.flicker(host, self.hosts_but(&[host]), rhythm, duration);
        Some(())
    }

    /// One way or both, and for all traffic or only that between workers.
    fn cut_any_link(&mut self, duration: Micros) -> Option<()> {
        let ((one, other), mesh_only) = (self.any_pair()?, self.dice.one_in(2));
        self.cut(&[one], &[other], mesh_only, duration);
        if self.dice.one_in(2) {
            self.cut(&[other], &[one], mesh_only, duration);
        }
        Some(())
    }

    fn any_pair(&mut self) -> Option<(Host, Host)> {
        let one = self.any_machine()?;
        Some((one, self.dice.pick(self.machine_hosts().into_iter().filter(|&host| host != one))?))
    }
}
