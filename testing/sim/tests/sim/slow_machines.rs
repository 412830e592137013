//! How soon the balancer relieves a machine that is three times as slow (`docs/balancing.md`,
//! requirement 6). Time is exact here, and grants and the log take their real part of it.

use std::collections::BTreeMap;

use stencil_sim::Micros;

use crate::*;

const MACHINES: u32 = 10;
/// The partitions of each.
const SHARE: u32 = 20;

/// A balanced job whose iterations take about this long, well after its first patches.
fn running(seed: u64, iteration: Micros, has_hot_spots: bool) -> World {
    // A quarter of the partitions are hot, and take four times as long.
    let task_time = iteration / u64::from(SHARE) * 4 / if has_hot_spots { 7 } else { 4 };
    let setup = Setup { task_time, has_hot_spots, cores_max: 1, ..setup(seed, MACHINES) };
    let mut world = World::new(setup);
    world.run_for(2 * SECOND);
    // With no cap on lost work, workers hold as many grants as they ever do.
    let spec = JobSpec { work_lost_max_ms: None, ..job_spec(NAME) };
    world.add_job(spec, ring(MACHINES * SHARE, 400), false);
    wait_for_task(&mut world, 200 + seed);
    world
}

/// The time until the job, which a machine has just begun to hold up, is back near its usual `iteration`.
/// Checks that the patch which did that moved no more than a share, and that the job ends well.
/// If partitions cost the same, the `slow` machine must also be down to half a share by then.
fn time_to_relieve(mut world: World, iteration: Micros, slow: Option<Host>) -> Micros {
    let (since, earlier_events) = (world.now, world.events(JOB).len());
    // When the last task of each iteration began.
    let mut ends = BTreeMap::<Iteration, Micros>::new();
    // When the slow machine began each iteration, and how many tasks it ran in it.
    let mut own = BTreeMap::<Iteration, (Micros, u32)>::new();
    world.run_until(8 * SECOND, |world| {
        for moment in &world.moments {
            if let Moment::Task(worker, iteration) = *moment {
                ends.insert(iteration, world.now);
                if Some(world.host_of(worker)) == slow {
                    own.entry(iteration).or_insert((world.now, 0)).1 += 1;
                }
            }
        }
        false
    });
    // The slow pace is three times the usual one. It is over after the last pair of iterations that
    // took over twice as long as usual.
    let ends = Vec::from_iter(ends.into_values());
    let last_slow = ends.windows(3).rfind(|it| it[2] > it[0] + 2 * 2 * iteration);
    let mut relieved = last_slow.expect("the machine held the job up")[2];
    if slow.is_some() {
        // The first and last few were seen only in part.
        let mut whole = own.values().skip(4).take(own.len().saturating_sub(8));
        let relief = whole.find(|&&(_, tasks)| tasks <= SHARE / 2);
        relieved = relieved.max(relief.expect("the machine kept over half of a share").0);
    }
    let events = world.events(JOB).split_off(earlier_events);
    let moves = Vec::from_iter(events.iter().filter_map(|event| match &event.kind {
        EventKind::Patched { partitions, reason, .. } if reason.starts_with("balancing") => {
            Some((*partitions as u32, reason))
        }
        _ => None,
    }));
    assert!(!moves.is_empty() && moves.iter().all(|&(count, _)| count <= SHARE), "{moves:?}");
    assert_eq!(conclude(world)["a job finishes"], 1);
    relieved - since
}

fn turn_slow(seed: u64, iteration: Micros) -> Micros {
    let mut world = running(seed, iteration, seed.is_multiple_of(2));
    let host = world.machine_hosts()[seed as usize];
    world.slow_down(host, 3);
    time_to_relieve(world, iteration, (!seed.is_multiple_of(2)).then_some(host))
}

#[test]
fn a_slow_machine_that_joins_is_relieved_within_three_seconds() {
    for seed in 0..4 {
        let mut world = running(seed, 60 * MS, seed.is_multiple_of(2));
        let host = world.add_machine();
        world.slow_down(host, 3);
        // It has its share once it runs a task.
        let is_its_task = |world: &World, moment: &Moment| matches!(*moment, Moment::Task(worker, _) if world.host_of(worker) == host);
        assert!(world.run_until(10 * SECOND, |it| it.moments.iter().any(|at| is_its_task(it, at))));
        let time = time_to_relieve(world, 60 * MS, (!seed.is_multiple_of(2)).then_some(host));
        assert!(time <= 3 * SECOND, "seed {seed}: {time} µs");
    }
}

#[test]
fn a_machine_that_turns_slow_is_relieved_within_three_seconds() {
    for seed in 0..4 {
        let time = turn_slow(seed, 25 * MS);
        assert!(time <= 3 * SECOND, "seed {seed}: {time} µs");
    }
}

/// It must first finish the grants that it holds.
#[test]
fn a_machine_that_turns_slow_in_long_iterations_is_relieved_within_32_of_them() {
    for seed in 0..4 {
        let time = turn_slow(seed, 60 * MS);
        assert!(time <= 32 * 3 * 60 * MS, "seed {seed}: {time} µs");
    }
}

/// An iteration takes 160 s as the job begins, and would take 80 s if it were balanced.
#[test]
#[ignore = "a known issue, which testing/known_issues runs"]
fn a_job_of_twelve_long_iterations_is_relieved_of_its_slow_machines_in_time() {
    let mut world = World::new(Setup { task_time: 100 * MS, cores_max: 1, ..setup(0, 3) });
    world.run_for(2 * SECOND);
    for (host, slowness) in world.machine_hosts().into_iter().zip([1, 4, 4]) {
        world.slow_down(host, slowness);
    }
    let (mut calls, mut blocks) = (ring(12, 1200), 0);
    for call in &mut calls {
        if let stencil_programs::Call::Issue(stencil_model::Statement::Block(block)) = call {
            blocks += 1;
            block.ends_iteration = blocks % 100 == 0;
        }
    }
    world.add_job(JobSpec { balance: true, ..spec(NAME) }, calls, false);
    let problems = world.conclude().problems;
    assert!(problems.is_empty(), "{problems:?}");
}

#[test]
#[ignore = "a known issue, which testing/known_issues runs"]
fn a_machine_that_turns_slow_in_long_iterations_is_relieved_within_three_seconds() {
    for seed in 0..4 {
        let time = turn_slow(seed, 60 * MS);
        assert!(time <= 3 * SECOND, "relief took {time} µs in seed {seed}");
    }
}
