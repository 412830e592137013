//! Faults that are never healed. The job must go on, and go on saving checkpoints, around them.

use stencil_sim::Micros;

use crate::*;

const SEEDS: u64 = 24;
const FOR_EVER: Micros = 1_000_000 * SECOND;
const ITERATIONS: u64 = 600;

/// Gives `inject` two different machines, at some point in a job that would take a minute.
fn survives(inject: fn(&mut World, Host, Host)) {
    for seed in 0..SEEDS {
        let mut world = World::new(Setup { task_time: 100 * MS, ..setup(seed, 5) });
        world.run_for(2 * SECOND);
        world.add_job(
            JobSpec { checkpoint_every_ms: Some(3_000), ..spec(NAME) },
            ring(10, ITERATIONS),
            false,
        );
        world.hold(NAME, true);
        let iteration = world.dice.within(0..=100);
        wait_for_task(&mut world, iteration);
        let hosts = world.machine_hosts();
        let first = world.dice.choose(&hosts);
        let second = world.dice.pick(hosts.into_iter().filter(|&host| host != first)).unwrap();
        inject(&mut world, first, second);

        let is_done = world.run_until(400 * SECOND, |world| world.has_reached_hold(NAME));
        let events = world.events(JOB);
        let notable: Vec<_> = events.iter().filter(|e| e.kind != EventKind::Committed).collect();
        let saved =
            notable.iter().rfind(|event| is_saved(&event.kind)).map(|event| event.iteration.0);
        assert!(is_done && saved > Some(ITERATIONS / 2), "seed {seed}: {notable:#?}");
        conclude(world);
    }
}

#[test]
fn two_machines_workers_cannot_reach_each_other() {
    survives(|world, a, b| {
        world.cut(&[a], &[b], true, FOR_EVER);
        world.cut(&[b], &[a], true, FOR_EVER);
    });
}

#[test]
fn one_machine_cannot_send_to_another() {
    survives(|world, a, b| world.cut(&[a], &[b], false, FOR_EVER));
}

#[test]
fn one_machine_reaches_only_the_controllers() {
    survives(|world, a, _| {
        let others: Vec<_> = world.machine_hosts().into_iter().filter(|&host| host != a).collect();
        world.cut(&others, &[a], false, FOR_EVER);
    });
}

#[test]
fn the_machines_are_split_in_two_and_all_reach_the_controllers() {
    survives(|world, a, b| {
        let others = world.machine_hosts().into_iter().filter(|host| ![a, b].contains(host));
        world.cut(&others.collect::<Vec<_>>(), &[a, b], false, FOR_EVER);
    });
}

#[test]
fn one_machine_cannot_hear_the_leader() {
    survives(|world, a, _| world.cut(&[leader_host(world)], &[a], false, FOR_EVER));
}

#[test]
fn the_leader_cannot_hear_one_machine() {
    survives(|world, a, _| world.cut(&[a], &[leader_host(world)], false, FOR_EVER));
}

#[test]
fn two_disks_are_full() {
    survives(|world, a, b| [a, b].into_iter().for_each(|host| world.limit_disk(host, Some(0))));
}
