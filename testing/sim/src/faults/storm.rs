//! When random faults strike. Each seed uses only some kinds, so that rare ones get to meet.

use stencil_protocol::status::{Event, EventKind};

use super::gray::PASSING;
use super::random::{FAULTS, Kind, OPERATIONS};
use crate::{Dice, Entry, MS, Micros, Moment, Pid, Role, SECOND, World};

pub(crate) struct Storm {
    kinds: Vec<&'static Kind>,
    mean_gap: Micros,
    haste: u64,
    next_at: Micros,
    /// A fault strikes at one awkward moment in this many, if at any.
    ambush_odds: Option<u64>,
    /// Whether it lets up after each few faults until a job moves on. If not, most faults hit a
    /// cluster that is down already.
    is_patient: bool,
}

impl Storm {
    /// Its faults come `haste` times as often as usual, while a job makes progress.
    pub fn new(dice: &mut Dice, has_faults: bool, is_gray: bool, haste: u64) -> Self {
        let odds = dice.within(1..=6);
        let faults = FAULTS.iter().chain(PASSING.iter().filter(|_| is_gray)).filter(|_| has_faults);
        let kinds = faults.chain(OPERATIONS).filter(|_| !has_faults || dice.one_in(odds)).collect();
        let ambush_odds = (has_faults && !dice.one_in(3)).then(|| dice.scale(3..=60));
        let is_patient = has_faults && !dice.one_in(4);
        Self {
            kinds,
            mean_gap: dice.scale(100 * MS..=1500 * MS),
            haste,
            next_at: 0,
            ambush_odds,
            is_patient,
        }
    }

    /// Call it after each step.
    pub fn rage(&mut self, world: &mut World) {
        for moment in std::mem::take(&mut world.moments) {
            if let Moment::Event(Event { kind: EventKind::Committed, .. }) = moment {
                self.next_at = self
                    .next_at
                    .min(world.now + world.dice.within(0..=4 * self.mean_gap / self.haste));
            }
            if let Some((name, pid)) = victim(world, &moment)
                && self.ambush_odds.is_some_and(|odds| world.dice.one_in(odds))
            {
                world.count(name);
                world.strike(pid);
            }
        }
        if world.now >= self.next_at {
            // Faults come in clusters, so that some land in the recovery from the last.
            let gap = match world.dice.within(0..=3) {
                0 => self.mean_gap / 10,
                1 | 2 if self.is_patient => 20 * SECOND,
                _ => 2 * self.mean_gap,
            };
            self.next_at = world.now + world.dice.within(0..=gap);
            if let Some((name, inject)) = world.dice.pick(&self.kinds)
                && inject(world).is_some()
            {
                world.count(name);
            }
            if let Some(host) = world.any_machine().filter(|_| world.dice.one_in(2)) {
                world.machine(host).backup = Some(world.back_up(host));
            }
        }
    }
}

/// Who would be missed most at this moment.
fn victim(world: &mut World, moment: &Moment) -> Option<(&'static str, Pid)> {
    let (name, pid) = match *moment {
        Moment::Proposed(_, Entry::Other) | Moment::Committed(Entry::Other) => return None,
        Moment::Proposed(leader, Entry::Patch) => ("ambush: the leader, proposing a patch", leader),
        Moment::Proposed(leader, Entry::Acknowledge) => {
            ("ambush: the leader, acknowledging", leader)
        }
        Moment::Proposed(leader, _) => ("ambush: the leader, proposing", leader),
        Moment::Committed(Entry::Acknowledge) if world.dice.one_in(2) => {
            ("ambush: a holder, at an acknowledgement", world.any(Role::Node)?)
        }
        Moment::Committed(_) => ("ambush: the leader, after a commit", world.leader()?),
        Moment::PatchSent(_) if world.dice.one_in(2) => {
            ("ambush: the leader, sending a patch", world.leader()?)
        }
        Moment::PatchSent(worker) => ("ambush: a worker, being patched", worker),
        Moment::PartitionTransfer(source, _) if world.dice.one_in(2) => {
            ("ambush: a move's source", source)
        }
        Moment::PartitionTransfer(_, destination) => ("ambush: a move's destination", destination),
        Moment::Restoring(worker) => ("ambush: a worker, restoring", worker),
        Moment::Event(_) | Moment::Task(..) | Moment::Frame(..) | Moment::Control(_) => {
            return None;
        }
    };
    world.is_running(pid).then_some((name, pid))
}

#[cfg(test)]
mod tests {
    use stencil_client::job_spec;
    use stencil_protocol::client::{JobSpec, Request, Update};

    use super::*;
    use crate::{Setup, ring};

    fn update(world: &mut World, name: &str, update: Update) {
        world.request(|key| Request::Update { key, name: name.into(), update });
    }

    /// Set `STENCIL_SHARING_SEEDS` to run more.
    #[test]
    fn random_updates_in_a_storm_break_no_promise() {
        let seeds = std::env::var("STENCIL_SHARING_SEEDS").map_or(24, |it| it.parse().unwrap());
        for seed in 0..seeds {
            let (mut dice, names) = (Dice::new(seed), ["a", "b", "c"]);
            let mut world = World::new(Setup {
                task_time: 5 * MS,
                machines: 4 + seed as u32 % 3,
                ..Setup::new(seed)
            });
            world.run_for(2 * SECOND);
            for name in names {
                let workers = dice.one_in(2).then(|| dice.within(1..=3) as u32);
                let work_lost_max_ms = dice.one_in(2).then_some(5000);
                let spec = JobSpec {
                    workers,
                    work_lost_max_ms,
                    balance: dice.one_in(2),
                    checkpoint_every_ms: dice.one_in(2).then_some(500),
                    ..job_spec(name)
                };
                world.add_job(spec, ring(8, 150), dice.one_in(2));
                world.run_for(dice.within(0..=SECOND));
            }
            let mut storm = Storm::new(&mut dice, seed % 3 > 0, false, 1);
            world.is_stormy = seed % 3 > 0;
            for _ in 0..16 {
                let workers =
                    dice.one_in(2).then(|| Some(dice.within(0..=4) as u32).filter(|&n| n > 0));
                let set = Update::Set { workers, priority: Some(dice.within(0..=2) as i32) };
                let (name, change) = (
                    dice.choose(&names),
                    dice.choose(&[set, set, Update::Suspend, Update::Release]),
                );
                update(&mut world, name, change);
                world.run_until(dice.scale(MS..=2 * SECOND), |world| {
                    storm.rage(world);
                    false
                });
            }
            world.heal();
            // An earlier request may still be on its way.
            for _ in 0..3 {
                world.run_for(10 * SECOND);
                names.into_iter().for_each(|name| update(&mut world, name, Update::Release));
            }
            let problems = world.conclude().problems;
            assert!(problems.is_empty(), "seed {seed}: {:#?}", &problems[..problems.len().min(3)]);
        }
    }
}
