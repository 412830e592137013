//! Machines that fail together, and machines that leave with notice.

use stencil_protocol::CorrelatedLoss;
use stencil_protocol::status::JobState;
use stencil_sim::{ZONE_SEEDS, with_restart_points};

use crate::*;

/// Twelve machines in zones, of which three are durable, with a job whose record has small pages.
fn zoned_ring(seed: u64) -> World {
    let mut world = cluster(ZONE_SEEDS.start + seed, 12);
    let spec = JobSpec { record_page_bytes: 1024, ..spec(NAME) };
    world.add_job(spec, with_restart_points(ring(24, 8000), 1000), false);
    wait_for_event(&mut world, is_saved);
    world
}

fn losses() -> [CorrelatedLoss; 3] {
    let zone = |name: &str| CorrelatedLoss::Zone(name.into());
    [CorrelatedLoss::Preemptible, zone("z0"), zone("z1")]
}

/// Looks at the disks.
#[track_caller]
fn assert_spread(world: &World) {
    for loss in losses() {
        let taken = world.taken_by(&loss);
        for (pack, holders) in world.holders(JOB) {
            assert!(holders.iter().any(|it| !taken.contains(it)), "{loss} takes {pack:?}");
        }
    }
}

#[test]
fn a_job_goes_on_after_losing_a_zone_or_every_preemptible_machine_for_good() {
    for (seed, loss) in (0..6).zip(losses().into_iter().cycle()) {
        let mut world = zoned_ring(seed);
        assert_spread(&world);
        world.run_for(seed * 70 * MS);
        world.taken_by(&loss).into_iter().for_each(|host| world.scrap(host));
        let counts = conclude(world);
        assert!(counts.contains_key("a rollback to a checkpoint"));
    }
}

#[test]
fn machines_that_get_notice_leave_with_no_rollback_and_take_nothing_with_them() {
    for seed in 0..8 {
        let mut world = zoned_ring(seed);
        world.run_for(seed * 40 * MS);
        // One of the three is durable.
        let leaving = [Host(4), Host(5), Host(6)];
        leaving.into_iter().for_each(|host| world.give_notice(host));
        let has_left = |world: &mut World| leaving.iter().all(|&it| world.pids_on(it).is_empty());
        assert!(world.run_until(15 * SECOND, has_left));
        leaving.into_iter().for_each(|host| world.scrap(host));
        assert_eq!(world.status().jobs[0].state, JobState::Running);
        assert!(world.holders(JOB).values().all(|holders| holders.len() >= 3));
        assert_spread(&world);
        let counts = conclude(world);
        assert!(!counts.contains_key("a rollback to a checkpoint"));
    }
}

#[test]
fn a_node_that_has_left_takes_work_again_when_it_is_restarted() {
    let mut world = zoned_ring(0);
    world.give_notice(Host(4));
    assert!(world.run_until(15 * SECOND, |world| world.pids_on(Host(4)).is_empty()));
    world.boot(Host(4));
    world.run_for(SECOND);
    assert_eq!(world.status().excluded, []);
    assert!(!conclude(world).contains_key("a rollback to a checkpoint"));
}

#[test]
fn a_whole_cluster_that_gets_notice_stops_at_once_with_or_without_its_controllers() {
    for (has_controllers, time_max) in [(true, SECOND), (false, 4 * SECOND)] {
        let mut world = zoned_ring(1);
        let controllers = world.pids(Role::Controller).into_iter().filter(|_| !has_controllers);
        controllers.for_each(|pid| world.kill(pid));
        world.machine_hosts().into_iter().for_each(|host| world.give_notice(host));
        assert!(world.run_until(time_max, |world| world.pids(Role::Node).is_empty()));
        conclude(world);
    }
}

#[test]
fn durable_machines_that_fail_with_the_leader_are_awaited_as_long_as_ever() {
    let mut world = zoned_ring(0);
    world.hold(NAME, true);
    let preemptible = world.taken_by(&CorrelatedLoss::Preemptible);
    let durable = world.machine_hosts().into_iter().filter(|it| !preemptible.contains(it));
    for host in Vec::from_iter(durable.chain([leader_host(&world)])) {
        world.power_cycle(host, 60 * SECOND);
    }
    world.run_for(2 * SECOND);
    let saves =
        |world: &mut World| world.events(JOB).iter().filter(|it| is_saved(&it.kind)).count();
    let before = saves(&mut world);
    world.run_for(15 * SECOND);
    assert_eq!(saves(&mut world), before);
    world.run_for(20 * SECOND);
    assert!(saves(&mut world) > before);
}
