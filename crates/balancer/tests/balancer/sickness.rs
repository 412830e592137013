//! Requirement 10 of `docs/balancing.md`: sick machines are left without work, when that pays.

use stencil_placement::RankId;

use crate::run::Run;
use crate::world::World;

const SICK: [usize; 2] = [0, 5];

/// Twelve machines, of which those in [`SICK`] lose half of their time during these seconds.
fn start(name: &str, seconds: std::ops::Range<f64>) -> Run {
    let mut world = World::named(name, 12, 1);
    let is_sick = move |worker, s| SICK.contains(&worker) && seconds.contains(&s);
    world.sick = Box::new(move |worker, s| if is_sick(worker, s) { 0.5 } else { 0.0 });
    world.iterations = 1_000_000;
    Run::new(world)
}

fn until_s(run: &mut Run, seconds: f64) -> &mut Run {
    while run.now_ms < seconds * 1e3 {
        run.until(run.committed + 1);
    }
    run
}

fn empty(run: &Run) -> Vec<usize> {
    let ranks = run.placement.ranks().filter(|&rank| run.placement.partitions(rank).is_empty());
    ranks.map(RankId::index).collect()
}

#[test]
fn r10_a_young_job_starts_again_without_its_sick_machines() {
    let runs = [true, false].map(|knows| {
        let mut run = start("globe+pausing+fresh", 0.0..f64::MAX);
        run.knows_sickness = knows;
        until_s(&mut run, 50.0);
        run
    });
    let [with, without] = &runs;
    assert_eq!((empty(with), with.restarts), (SICK.into(), 1), "{:?}", with.patches);
    assert!(with.goodput() > 1.5 * without.goodput(), "{} {}", with.goodput(), without.goodput());
    assert!(!SICK.contains(&with.placement.root().unwrap().index()));
}

#[test]
fn r10_large_partitions_leave_a_sick_machine_only_when_a_pause_ends() {
    let mut run = start("ring+pausing", 20.0..f64::MAX);
    until_s(&mut run, 120.0);
    assert_eq!(Vec::from_iter(run.patches.iter().map(|it| it.0.round())), [87.0]);
    assert_eq!(empty(&run), SICK);
}

#[test]
fn r10_small_partitions_leave_at_once_and_return_after_the_machine_has_recovered() {
    let mut run = start("ring+remote", 5.0..30.0);
    assert_eq!(empty(until_s(&mut run, 20.0)), SICK, "{:?}", run.patches);
    until_s(&mut run, 400.0);
    let fewest = run.placement.ranks().map(|rank| run.placement.partitions(rank).len()).min();
    assert!(fewest >= Some(10), "{fewest:?} after {:?}", run.patches);
}

#[test]
fn r10_pauses_move_nothing_on_sound_machines() {
    let mut run = start("ring+pausing+fresh", 0.0..0.0);
    assert_eq!((until_s(&mut run, 180.0).surveyed, &run.patches[..]), (0, &[][..]));
}

#[test]
fn r10_a_machine_that_was_left_in_vain_is_used_again() {
    let mut run = Run::new(World::named("ring+remote", 5, 1));
    run.world.iterations = 1_000_000;
    run.world.false_sickness = vec![(3, 0.4)];
    run.world.has_barriers = true;
    assert_eq!(empty(until_s(&mut run, 8.0)), [3]);
    assert_eq!(empty(until_s(&mut run, 60.0)), [], "{:?}", run.patches);
    assert!(run.patches.len() <= 4, "{:?}", run.patches);
}

#[test]
fn r10_a_sick_machine_keeps_what_the_others_have_no_memory_for() {
    let mut world = World::named("ring+pausing", 12, 1);
    world.sick = Box::new(|worker, _| if worker == 5 { 0.5 } else { 0.0 });
    (world.memory_bytes, world.iterations) = (21 * world.partition_bytes, 1_000_000);
    let mut run = Run::new(world);
    until_s(&mut run, 100.0);
    assert!(run.placement.ranks().all(|rank| run.placement.partitions(rank).len() <= 21));
    assert_eq!(empty(&run), []);
}

#[test]
fn r10_a_slow_machine_keeps_a_share_of_long_tasks() {
    let mut world = World::named("ring+long+remote", 4, 1);
    (world.cores, world.iterations) = (2, 1_000_000);
    world.sick = Box::new(|worker, _| if worker == 1 { 0.4 } else { 0.0 });
    let mut run = Run::new(world);
    let held = run.until(60).placement.partitions(RankId(1)).len();
    assert!((8..17).contains(&held), "{held} after {:?}", run.patches);
}

#[test]
fn r10_a_new_leader_does_not_give_a_sick_machine_its_work_back() {
    let mut run = start("ring+remote", 0.0..f64::MAX);
    let patches = until_s(&mut run, 20.0).patches.len();
    run.balancer = Default::default();
    assert_eq!(until_s(&mut run, 100.0).patches.len(), patches, "{:?}", run.patches);
    assert_eq!(empty(&run), SICK);
}

#[test]
fn r10_machines_that_are_slow_only_with_fresh_memory_cause_no_restart() {
    let mut run = start("ring+pausing+fresh+cold", 0.0..0.0);
    assert!((0..12).any(|worker| (run.world.slowness)(worker, 0.0) > 1.0));
    assert_eq!(until_s(&mut run, 30.0).patches, []);
}

#[test]
fn r10_a_job_on_recorded_machines_starts_again_once_and_without_the_sickest() {
    for seed in 1..=4 {
        let mut run = Run::new(World::named("main", 29, seed));
        until_s(&mut run, 30.0);
        assert!(run.restarts == 1 && empty(&run).len() >= 4, "{seed}: {:?}", run.patches);
    }
}

/// Eight of 24 machines are sick under load, and show nothing of that once they are empty.
#[test]
fn r10_machines_that_only_look_well_return_a_few_at_a_time() {
    let mut world = World::named("ring+remote", 24, 1);
    world.sick = Box::new(|worker, _| if worker % 3 == 0 { 0.4 } else { 0.0 });
    (world.idle_sickness_share, world.iterations) = (0.0, 1_000_000);
    let mut run = Run::new(world);
    assert_eq!(empty(until_s(&mut run, 15.0)).len(), 8, "{:?}", run.patches);
    let (mut before, mut returns) = (8, 0);
    while run.now_ms < 400e3 && returns == 0 {
        let left = empty(run.until(run.committed + 1)).len();
        assert!(left + 3 >= before, "{:?}", run.patches);
        (returns, before) = (returns + usize::from(left < before), left);
    }
    assert!(returns > 0, "none was tried again: {:?}", run.patches);
}

/// The first choice seems to gain nothing, since two more machines turn sick just after it.
#[test]
fn r10_bad_luck_after_a_choice_does_not_teach_that_sickness_is_free() {
    let mut run = start("ring+pausing+fresh", 0.0..0.0);
    run.world.sick = Box::new(|worker, seconds| match worker {
        0 => 0.4,
        3 | 7 if seconds > 14.0 => 0.5,
        _ => 0.0,
    });
    assert_eq!(empty(until_s(&mut run, 14.0)), [0], "{:?}", run.patches);
    run.world.may_start_again = false;
    assert_eq!(empty(until_s(&mut run, 100.0)), [0, 3, 7], "{:?}", run.patches);
}

#[test]
fn r10_a_job_with_little_spare_memory_is_placed_afresh_without_the_sickest() {
    let mut run = Run::new(World::named("main+tight", 60, 2));
    until_s(&mut run, 15.0);
    assert!(run.patches[0].2.contains("to place the job by cost"), "{:?}", run.patches);
    assert!((1..=6).contains(&empty(&run).len()), "{:?}", run.patches);
    assert!(run.placement.ranks().all(|rank| run.placement.partitions(rank).len() <= 25));
}

/// The ranks with most time to spare have many cheap partitions, and so no memory to spare.
#[test]
fn r10_a_large_job_finds_the_few_ranks_that_have_memory_left() {
    let mut run = Run::new(World::named("main+tight", 400, 2));
    while run.patches.is_empty() && run.now_ms < 15e3 {
        run.until(run.committed + 1);
    }
    assert!((30..=44).contains(&empty(&run).len()), "{:?}", run.patches);
    assert!(run.placement.ranks().all(|rank| run.placement.partitions(rank).len() <= 25));
}
