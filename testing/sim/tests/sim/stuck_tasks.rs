//! Tasks that stick where their worker knows little of their kernel, or on several workers.

use stencil_programs::Call;
use stencil_protocol::client::Request;
use stencil_sim::{Micros, Mishap, ring_of_several_kernels};

use crate::*;

/// Five workers with four partitions each.
fn started(seed: u64) -> World {
    started_with(seed, ring(20, 150))
}

fn started_with(seed: u64, calls: Vec<Call>) -> World {
    let mut world = World::new(Setup { task_time: 100 * MS, cores_max: 1, ..setup(seed, 5) });
    world.run_for(2 * SECOND);
    let spec = JobSpec { checkpoint_every_ms: Some(3_000), ..spec(NAME) };
    world.add_job(spec, calls, false);
    world
}

/// The tasks of the first few partitions stick, if they begin before the next call.
fn stick(world: &mut World, partitions: u32, every: u64) {
    let (every, time) = (Iteration(every), 1_000_000 * SECOND);
    world.afflict_tasks(Mishap::Long { partitions, every, time });
}

fn rollbacks(world: &World) -> usize {
    world.events(JOB).iter().filter(|event| is_resumed(&event.kind)).count()
}

fn commits_within(world: &mut World, time: Micros) -> bool {
    let before = world.status().jobs[0].iteration;
    world.run_calmly(time);
    world.status().jobs[0].iteration > before
}

/// Each worker is the victim in turn, so the task also sticks in a fresh process.
#[test]
fn a_task_that_sticks_just_after_a_rollback_is_restarted_even_after_another() {
    for (victim, is_twice) in (0..5).flat_map(|victim| [(victim, false), (victim, true)]) {
        let mut world = started(0);
        wait_for_task(&mut world, 30);
        let workers = world.pids(Role::Worker);
        world.kill(workers[victim]);
        wait_for_event(&mut world, is_resumed);
        stick(&mut world, 1, 1);
        world.run_for(3 * SECOND);
        stick(&mut world, 0, 1);
        if is_twice {
            world.kill(workers[(victim + 1) % 5]);
        }
        assert!(commits_within(&mut world, 35 * SECOND), "{victim}, {is_twice}");
        conclude(world);
    }
}

#[test]
fn tasks_that_stick_on_two_workers_cost_one_rollback() {
    let mut world = started(0);
    wait_for_task(&mut world, 30);
    stick(&mut world, 5, 50);
    wait_for_task(&mut world, 50);
    world.run_for(4 * SECOND);
    stick(&mut world, 0, 1);
    assert!(commits_within(&mut world, 35 * SECOND));
    assert_eq!(rollbacks(&world), 1);
    conclude(world);
}

#[test]
fn a_task_that_sticks_in_its_first_launch_is_restarted_after_ten_minutes() {
    let mut world = started(0);
    stick(&mut world, 1, 1);
    wait_for_task(&mut world, 0);
    world.run_for(4 * SECOND);
    stick(&mut world, 0, 1);
    world.run_calmly(40 * SECOND);
    assert_eq!(world.counts["a driver hears of a long first launch"], 1);
    assert!(!commits_within(&mut world, 510 * SECOND));
    assert!(commits_within(&mut world, 80 * SECOND));
    assert_eq!(rollbacks(&world), 1);
}

#[test]
fn a_first_launch_of_an_hour_costs_one_rollback_and_none_if_all_partitions_take_it() {
    for (partitions, expected) in [(1, 1), (20, 0)] {
        let mut world = started(0);
        let (every, time) = (Iteration(1000), 3600 * SECOND);
        world.afflict_tasks(Mishap::Long { partitions, every, time });
        world.run_calmly(4300 * SECOND);
        assert_eq!(rollbacks(&world), expected);
    }
}

/// As a step that writes output is, if the other workers hold only land.
#[test]
fn a_step_that_is_long_on_some_workers_is_restarted_once_whatever_fails_afterwards() {
    let mut world = started(0);
    wait_for_task(&mut world, 10);
    world.afflict_tasks(Mishap::Long { partitions: 8, every: Iteration(25), time: 60 * SECOND });
    for (victim, iteration) in [40, 65, 90, 115].into_iter().enumerate() {
        while world.status().jobs[0].iteration < Iteration(iteration) {
            assert!(world.now < 2000 * SECOND);
            world.run_for(SECOND);
        }
        world.kill(world.pids(Role::Worker)[victim]);
        world.power_cycle(leader_host(&world), 5 * SECOND);
    }
    assert!(world.run_until(10_000 * SECOND, |world| world.pids(Role::Driver).is_empty()));
    let counts = conclude(world);
    assert_eq!((counts["a rollback for a stuck task"], counts["a job finishes"]), (1, 1));
}

/// The first kernel paid for the loading at first, and the second does on the new worker.
#[test]
fn code_that_one_partition_needs_may_load_slowly_again_after_a_rollback() {
    for is_all_lost in [false, true] {
        let mut world = started_with(0, ring_of_several_kernels(2, 20, 150));
        let long = |every| Mishap::Long { partitions: 1, every, time: 40 * SECOND };
        world.afflict_tasks(long(Iteration(1000)));
        world.run_calmly(40 * SECOND);
        wait_for_task(&mut world, 30);
        let resumed = if is_all_lost {
            lose_every_worker(&mut world, true)
        } else {
            kill_a_worker(&mut world);
            wait_for_event(&mut world, is_resumed)
        };
        // The second kernel has the odd iterations.
        world.afflict_tasks(long(Iteration(resumed.iteration.0 | 1)));
        world.run_for(4 * SECOND);
        stick(&mut world, 0, 1);
        assert!(commits_within(&mut world, 45 * SECOND), "{is_all_lost}");
        assert!(!conclude(world).contains_key("a rollback for a stuck task"), "{is_all_lost}");
    }
}

/// Kills every process that has seen a task.
fn lose_every_worker(world: &mut World, with_leader: bool) -> Event {
    if with_leader {
        world.power_cycle(leader_host(world), 5 * SECOND);
    }
    world.pids(Role::Worker).into_iter().for_each(|worker| world.kill(worker));
    wait_for_event(world, is_resumed)
}

#[test]
fn a_task_that_sticks_after_every_worker_was_lost_is_restarted_as_soon_as_any() {
    for with_leader in [false, true] {
        let mut world = started(0);
        wait_for_task(&mut world, 30);
        lose_every_worker(&mut world, with_leader);
        stick(&mut world, 1, 1);
        world.run_for(4 * SECOND);
        stick(&mut world, 0, 1);
        assert!(commits_within(&mut world, 35 * SECOND), "{with_leader}");
        assert_eq!(conclude(world)["a rollback for a stuck task"], 1);
    }
}

#[test]
fn a_partition_that_is_always_long_is_left_alone_after_every_worker_was_lost() {
    let mut world = started_with(0, ring(20, 60));
    world.afflict_tasks(Mishap::Long { partitions: 1, every: Iteration(1), time: 100 * SECOND });
    world.run_for(2000 * SECOND);
    assert!(world.status().jobs[0].checkpoint > Some(Iteration(2)));
    lose_every_worker(&mut world, true);
    assert!(world.run_until(10_000 * SECOND, |world| world.pids(Role::Driver).is_empty()));
    assert!(!conclude(world).contains_key("a rollback for a stuck task"));
}

#[test]
fn a_second_launch_that_is_far_longer_than_the_first_is_left_alone() {
    for (partitions, time) in [(1, 30 * SECOND), (20, 400 * SECOND)] {
        // The third kernel has the iterations 2, 5 and 8.
        let mut world = started_with(0, ring_of_several_kernels(3, 20, 9));
        wait_for_task(&mut world, 3);
        world.afflict_tasks(Mishap::Long { partitions, every: Iteration(5), time });
        assert!(world.run_until(5000 * SECOND, |world| world.pids(Role::Driver).is_empty()));
        assert_eq!(rollbacks(&world), 0, "{partitions}");
        conclude(world);
    }
}

/// As a step that writes output is, if one worker holds only land.
#[test]
fn a_step_that_is_long_on_all_workers_but_one_is_left_alone() {
    let mut world = started_with(0, ring(20, 60));
    wait_for_task(&mut world, 10);
    world.afflict_tasks(Mishap::Long { partitions: 16, every: Iteration(25), time: 30 * SECOND });
    assert!(world.run_until(2000 * SECOND, |world| world.pids(Role::Driver).is_empty()));
    assert_eq!(rollbacks(&world), 0);
    conclude(world);
}

/// Lets the tasks that have stuck run normally next time, and expects the job to pass `iteration`.
fn expect_to_pass_within_the_bound(mut world: World, iteration: u64) {
    world.run_for(4 * SECOND);
    stick(&mut world, 0, 1);
    world.run_for(90 * SECOND);
    assert!(world.status().jobs[0].iteration > Iteration(iteration), "no commit for 90 s");
}

#[test]
#[ignore = "a known issue, which testing/known_issues runs"]
fn a_task_that_sticks_in_its_first_launch_keeps_the_bound() {
    let mut world = started(0);
    stick(&mut world, 1, 1);
    wait_for_task(&mut world, 0);
    expect_to_pass_within_the_bound(world, 0);
}

#[test]
#[ignore = "a known issue, which testing/known_issues runs"]
fn a_task_that_sticks_in_its_second_launch_keeps_the_bound() {
    // The third kernel has the iterations 2, 5 and so on.
    let mut world = started_with(0, ring_of_several_kernels(3, 20, 150));
    wait_for_task(&mut world, 3);
    stick(&mut world, 1, 5);
    wait_for_task(&mut world, 5);
    expect_to_pass_within_the_bound(world, 5);
}

#[test]
#[ignore = "a known issue, which testing/known_issues runs"]
fn tasks_that_stick_on_most_workers_keep_the_bound() {
    let mut world = started(0);
    wait_for_task(&mut world, 30);
    stick(&mut world, 16, 50);
    wait_for_task(&mut world, 50);
    expect_to_pass_within_the_bound(world, 50);
}

#[test]
#[ignore = "a known issue, which testing/known_issues runs"]
fn a_task_that_sticks_after_a_rollback_keeps_the_bound_though_a_set_up_was_slow() {
    let mut world = started_with(0, ring_of_several_kernels(2, 20, 150));
    world.afflict_tasks(Mishap::Long { partitions: 1, every: Iteration(1000), time: 40 * SECOND });
    world.run_for(40 * SECOND);
    wait_for_task(&mut world, 30);
    kill_a_worker(&mut world);
    wait_for_event(&mut world, is_resumed);
    stick(&mut world, 1, 1);
    let reached = world.status().jobs[0].iteration;
    expect_to_pass_within_the_bound(world, reached.0);
}

/// The worker ends itself a few seconds after the cancellation, since its task goes on.
#[test]
fn a_job_is_not_given_a_worker_that_is_still_in_a_task_of_a_cancelled_one() {
    let mut world = started(0);
    wait_for_task(&mut world, 5);
    world.afflict_tasks(Mishap::Stuck);
    world.add_job(spec("next"), ring(20, 50), false);
    world.run_for(SECOND);
    world.request(|key| Request::Cancel(key, NAME.into()));
    assert!(world.run_until(200 * SECOND, |world| world.pids(Role::Driver).is_empty()));
    let rollback = world.events(JobId(1)).into_iter().find(|event| is_resumed(&event.kind));
    assert!(rollback.is_none(), "{rollback:?}");
    assert_eq!(conclude(world)["a job finishes"], 1);
}
