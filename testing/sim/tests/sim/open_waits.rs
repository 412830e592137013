//! Waits and rollbacks that are known issues. Each test is expected to fail.

use stencil_sim::Micros;

use crate::*;

const FOR_EVER: Micros = 1_000_000 * SECOND;

/// Seven machines and a spare, ten seconds into a long job.
fn running(task_time: Micros) -> World {
    let mut world = World::new(Setup { task_time, cores_max: 1, ..setup(0, 8) });
    world.run_for(2 * SECOND);
    world.add_job(JobSpec { spares: 1, ..job_spec(NAME) }, ring(32, 20_000), false);
    world.run_for(10 * SECOND);
    world
}

fn busy_host(world: &mut World) -> Host {
    let (name, _) = world.status().jobs.swap_remove(0).workers.swap_remove(0);
    world.machine_hosts().into_iter().find(|it| it.machine_name() == name.machine).unwrap()
}

/// How many new iterations are committed in this time.
fn gain(world: &mut World, time: Micros) -> u64 {
    let before = world.status().jobs[0].iteration.0;
    world.run_for(time);
    world.status().jobs[0].iteration.0.saturating_sub(before)
}

#[test]
#[ignore = "a known issue, which testing/known_issues runs"]
fn a_job_does_not_wait_out_the_brief_stalls_of_a_link() {
    let mut world = running(25 * MS);
    let calm = gain(&mut world, 60 * SECOND);
    let workers = world.status().jobs.swap_remove(0).workers;
    let mut hosts = world.machine_hosts();
    hosts.retain(|host| workers.iter().any(|it| it.0.machine == host.machine_name()));
    world.flicker(hosts[0], hosts[1..].to_vec(), [SECOND, 5 * SECOND], FOR_EVER);
    world.run_for(60 * SECOND);
    let later = gain(&mut world, 60 * SECOND);
    assert!(20 * later >= 19 * calm, "beside a spare, it made {later} steps a minute, not {calm}");
}

#[test]
#[ignore = "a known issue, which testing/known_issues runs"]
fn a_job_leaves_a_machine_that_loses_its_cpu_for_milliseconds_at_a_time() {
    let mut world = running(2 * MS);
    let calm = gain(&mut world, 10 * SECOND);
    let host = busy_host(&mut world);
    world.stutter(host, [30 * MS, 30 * MS], FOR_EVER);
    world.run_for(60 * SECOND);
    let later = gain(&mut world, 10 * SECOND);
    assert!(10 * later >= 8 * calm, "beside a spare, it made {later} steps in 10 s, not {calm}");
}

#[test]
#[ignore = "a known issue, which testing/known_issues runs"]
fn a_notice_while_every_controller_is_stopped_costs_no_rollback() {
    let mut world = running(25 * MS);
    let host = busy_host(&mut world);
    world.pids(Role::Controller).into_iter().for_each(|pid| world.kill(pid));
    world.give_notice(host);
    for _ in 0..100 {
        world.run_for(100 * MS);
        world.pids(Role::Controller).into_iter().for_each(|pid| world.kill(pid));
    }
    world.controller_hosts().for_each(|host| world.boot(host));
    world.run_for(60 * SECOND);
    assert!(!has_rolled_back(&world), "the job rolled back");
}
