//! Drivers that are run again, when the controllers no longer hold what they were told.

use stencil_programs::Program;
use stencil_sim::with_restart_points;

use crate::*;

/// A program that reads and fetches as it goes, on six machines. It has run to its hold, and its
/// record has moved to the stores.
fn held_program(has_restart_points: bool) -> World {
    let mut calls = Program { iterations: 60, ..Program::new(14) }.script().unwrap();
    if has_restart_points {
        calls = with_restart_points(calls, 3);
    }
    let mut world = cluster(0, 6);
    world.add_job(JobSpec { record_page_bytes: 512, ..spec(NAME) }, calls, false);
    world.hold(NAME, true);
    assert!(world.run_until(120 * SECOND, |world| world.has_reached_hold(NAME)));
    world.run_for(5 * SECOND);
    world
}

/// Kills the driver, and waits until its successor has caught up.
fn run_again(world: &mut World) {
    world.kill(world.pids(Role::Driver)[0]);
    world.forget_hold(NAME);
    assert!(world.run_until(120 * SECOND, |world| world.has_reached_hold(NAME)));
}

#[test]
fn a_restart_point_spares_the_driver_most_of_the_record() {
    let [whole, skipping] = [false, true].map(|has_restart_points| {
        let mut world = held_program(has_restart_points);
        run_again(&mut world);
        conclude(world)
    });
    assert_eq!(skipping["a driver skips to a restart point"], 1);
    let read = |counts: &Counts| counts.get("a page of a record is read back").copied();
    assert!(read(&whole) > Some(5 * read(&skipping).unwrap_or(1)), "{whole:?} {skipping:?}");
}

#[test]
fn the_record_outlives_its_leader_and_the_disks_of_all_its_first_holders() {
    for has_restart_points in [false, true] {
        let mut world = held_program(has_restart_points);
        for host in world.machine_hosts() {
            world.swap_disk(host, None);
            world.boot(host);
            world.run_for(20 * SECOND);
        }
        world.power_cycle(leader_host(&world), SECOND);
        run_again(&mut world);
        assert_eq!(conclude(world)["a job finishes"], 1);
    }
}

/// No other test can show that the excuse is ever granted, since few seeds destroy a page.
#[test]
fn a_job_is_excused_when_the_very_page_that_its_driver_needs_was_destroyed() {
    let mut world = held_program(false);
    let is_page = |name: &String| {
        stencil_checkpoint::pack::parse_file_name(name).is_some_and(|it| it.checkpoint.0 >= 1 << 63)
    };
    world.kill(world.pids(Role::Driver)[0]);
    world.forget_hold(NAME);
    for host in world.machine_hosts() {
        let names = stencil_checkpoint::Disk::list(&world.back_up(host)).unwrap();
        names.into_iter().filter(is_page).for_each(|name| world.corrupt(host, &name));
    }
    let counts = conclude(world);
    assert!(counts["a driver waits for good, since every copy of a page was destroyed"] > 0);
}
