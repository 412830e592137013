//! Failures during a save, which the job finishes if it can before it rolls back.

use stencil_sim::{Dice, Entry, Micros, Rates};

use crate::*;

const WORKERS: u32 = 8;
/// The others take the places of lost ones.
const MACHINES: u32 = WORKERS + 2;
/// With these, a save takes about eight seconds.
const RATES: Rates = Rates { link: 24 * SECOND, disk: 2 * SECOND };

/// By this percentage of a save, every piece has left its machine.
const LATE: u64 = 75;
/// How long a machine is silent before it counts as lost.
const SILENCE: Micros = 3 * SECOND;
/// How long other repairs wait after that.
const GRACE: Micros = 5 * SECOND;

/// The job runs beside its saves, or is held back for most of each by its cap on lost work.
#[derive(Clone, Copy, Debug)]
enum Saves {
    Beside,
    Held,
}

/// A job whose second save has just been ordered.
struct Saving {
    world: World,
    /// What the first save holds, and how long it took.
    saved: Iteration,
    save_time: Micros,
}

fn wait_for_order(world: &mut World) {
    wait(world, |it| matches!(it, Moment::Committed(Entry::Checkpoint)).then_some(()));
}

fn large_cluster(seed: u64, step: Micros, rates: Rates) -> World {
    let setup = Setup {
        reported_state_bytes: Some(2 << 30),
        task_time: step / 20,
        cores_max: 1,
        ..setup(seed, MACHINES)
    };
    let mut world = World::new(setup);
    world.run_for(2 * SECOND);
    world.machine_hosts().into_iter().for_each(|host| world.set_rates(host, rates));
    world
}

fn large_job() -> JobSpec {
    JobSpec { workers: Some(WORKERS), ..spec(NAME) }
}

fn host_of_rank(world: &mut World, nth: u64) -> Host {
    let machine = world.status().jobs.remove(0).workers.remove(nth as usize).0.machine;
    world.machine_hosts().into_iter().find(|it| it.machine_name() == machine).unwrap()
}

fn saving(seed: u64, saves: Saves) -> Saving {
    let mut world = large_cluster(seed, 200 * MS, RATES);
    let (checkpoint_every_ms, work_lost_max_ms) = match saves {
        Saves::Beside => (Some(20_000), None),
        Saves::Held => (None, Some(15_000)),
    };
    let spec = JobSpec { checkpoint_every_ms, work_lost_max_ms, ..large_job() };
    world.add_job(spec, ring(20 * WORKERS, 300), false);
    wait_for_order(&mut world);
    let began = world.now;
    let saved = wait_for_event(&mut world, is_saved).iteration;
    let save_time = world.now - began;
    wait_for_order(&mut world);
    Saving { world, saved, save_time }
}

impl Saving {
    /// Goes on until this share of the save should be over.
    fn at(mut self, percent: u64) -> Self {
        self.world.run_for(self.save_time * percent / 100);
        self
    }

    /// One of the job's machines.
    fn host(&mut self, nth: u64) -> Host {
        host_of_rank(&mut self.world, nth)
    }

    fn scrap(mut self, nth: u64) -> Self {
        let host = self.host(nth);
        self.world.scrap(host);
        self
    }

    /// Whether the next rollback goes to a newer checkpoint than the first, and how long it took to come.
    fn outcome(mut self) -> (bool, Micros) {
        let began = self.world.now;
        let resumed = wait_for_event(&mut self.world, is_resumed);
        let outcome = (resumed.iteration > self.saved, self.world.now - began);
        conclude(self.world);
        outcome
    }
}

#[test]
fn a_save_whose_pieces_have_left_a_lost_machine_is_finished_and_rolled_back_to() {
    for (seed, saves) in [(0, Saves::Beside), (1, Saves::Held)] {
        let (is_rescued, time) = saving(seed, saves).at(LATE).scrap(seed).outcome();
        assert!(is_rescued && time < SILENCE + GRACE, "{saves:?}: {is_rescued} after {time}");
    }
}

#[test]
fn a_save_that_has_lost_a_piece_delays_no_rollback() {
    for (seed, saves) in [(2, Saves::Beside), (3, Saves::Held)] {
        let (is_rescued, time) = saving(seed, saves).at(25).scrap(seed).outcome();
        assert!(!is_rescued && time < SILENCE + 500 * MS, "{saves:?}: {is_rescued} after {time}");
    }
}

#[test]
fn a_killed_workers_pieces_are_rescued_from_its_own_disk() {
    let mut it = saving(4, Saves::Held).at(45);
    let host = it.host(0);
    let worker = it.world.pids(Role::Worker).into_iter().find(|&pid| it.world.host_of(pid) == host);
    it.world.kill(worker.unwrap());
    assert!(it.outcome().0);
}

/// Its work took 20 s, and the save itself would be given up only after some 40 s.
#[test]
fn a_rollback_waits_for_a_save_no_longer_than_its_work_took() {
    let mut it = saving(5, Saves::Beside).at(LATE).scrap(0);
    it.world.run_for(SILENCE / 2);
    let machines = it.world.machine_hosts();
    for &host in &machines {
        let others = Vec::from_iter(machines.iter().copied().filter(|&other| other != host));
        it.world.cut(&[host], &others, false, 60 * SECOND);
    }
    let (is_rescued, time) = it.outcome();
    assert!(!is_rescued && (15 * SECOND..23 * SECOND).contains(&time), "{is_rescued} after {time}");
}

#[test]
fn the_loss_of_a_machine_that_has_only_copies_undoes_nothing() {
    let mut it = saving(6, Saves::Held).at(50);
    let used = Vec::from_iter((0..WORKERS.into()).map(|nth| it.host(nth)));
    let idle = it.world.machine_hosts().into_iter().find(|host| !used.contains(host));
    it.world.scrap(idle.unwrap());
    assert!(wait_for_event(&mut it.world, is_saved).iteration > it.saved);
    assert!(!has_rolled_back(&it.world));
    conclude(it.world);
}

#[test]
fn a_new_leader_finishes_the_save_of_a_job_that_has_lost_a_machine() {
    let mut it = saving(7, Saves::Beside).at(LATE).scrap(0);
    it.world.kill(it.world.leader().unwrap());
    assert!(it.outcome().0);
}

/// The checker looks at the disks at each acknowledgement, and at where each rollback goes.
fn harm_each_stage_of_a_rescue(harm: impl Fn(&mut Saving)) {
    for (seed, delay_ms) in (0..).zip([0, 2000, 3100, 4500, 5800, 6500, 7100]) {
        let saves = if seed % 2 == 0 { Saves::Held } else { Saves::Beside };
        let mut it = saving(seed, saves).at(LATE).scrap(0);
        it.world.run_for(delay_ms * MS);
        harm(&mut it);
        it.world.run_for(30 * SECOND);
        assert!(has_rolled_back(&it.world));
        conclude(it.world);
    }
}

#[test]
fn a_second_machine_may_be_lost_at_any_stage_of_a_rescue() {
    harm_each_stage_of_a_rescue(|it| {
        let host = it.host(1);
        it.world.scrap(host);
    });
}

#[test]
fn the_leader_may_be_lost_at_any_stage_of_a_rescue() {
    harm_each_stage_of_a_rescue(|it| it.world.kill(it.world.leader().unwrap()));
}

#[test]
fn all_power_may_be_cut_at_any_stage_of_a_rescue() {
    harm_each_stage_of_a_rescue(|Saving { world, .. }| {
        for host in world.controller_hosts().chain(world.machine_hosts()) {
            world.power_cycle(host, SECOND);
        }
    });
}

/// The share of its calm pace that a job keeps through fourteen failures, one every 20 to 30 s, from the
/// third on. A state takes as long on these links as 2.4 GB at 550 MB/s.
fn pace_with_failures(seed: u64) -> f64 {
    const STEP: Micros = 500 * MS;
    let rates = Rates { link: 28 * SECOND, disk: 5 * SECOND };
    let mut world = large_cluster(seed, STEP, rates);
    let spec = JobSpec { checkpoint_every_ms: None, work_lost_max_ms: Some(60_000), ..large_job() };
    world.add_job(spec, ring(20 * WORKERS, 600), false);
    wait_for_event(&mut world, is_saved);
    let (mut dice, mut marks) = (Dice::new(seed), Vec::new());
    for _ in 0..=14 {
        marks.push((world.now, world.status().jobs[0].iteration.0));
        let (lost, new) = (host_of_rank(&mut world, dice.within(0..=6)), world.add_machine());
        world.scrap(lost);
        world.set_rates(new, rates);
        world.run_for(dice.within(20 * SECOND..=30 * SECOND));
    }
    conclude(world);
    ((marks[14].1 - marks[2].1) * STEP) as f64 / (marks[14].0 - marks[2].0) as f64
}

#[test]
fn a_large_job_gains_ground_with_a_failure_every_25_s() {
    let paces = [0, 1, 2, 3].map(pace_with_failures);
    println!("{paces:.3?}");
    assert!(paces.iter().all(|&it| it > 0.0));
}
