//! Jobs with a cap on lost work, where it is hard to keep both the cap and the bound on stalls.

use stencil_protocol::client::{Moves, Request};
use stencil_sim::Mishap;

use crate::*;

/// A grant may happen to end between the two long steps, so they begin at several places.
#[test]
#[ignore = "a known issue, which testing/known_issues runs"]
fn a_failure_undoes_no_more_than_the_cap_after_steps_slow_down() {
    for quick in [500, 510, 520] {
        let mut world = World::new(Setup { cores_max: 1, ..setup(0, 4) });
        world.run_for(2 * SECOND);
        let spec = JobSpec { work_lost_max_ms: Some(5_000), ..job_spec(NAME) };
        world.add_job(spec, ring(1, 1000), false);
        let worker = wait_for_task(&mut world, quick - 1);
        world.afflict_tasks(Mishap::Long { partitions: 1, every: Iteration(1), time: 4 * SECOND });
        wait_for_task(&mut world, quick + 1);
        world.run_for(3 * SECOND);
        world.kill(worker);
        let resumed = wait_for_event(&mut world, is_resumed);
        assert!(resumed.iteration > Iteration(quick), "one failure undid 7 s, with a cap of 5 s");
    }
}

/// The holder has no rank. It keeps returning, but too briefly to read its pages of the record again.
#[test]
fn a_capped_job_commits_within_the_bound_while_a_holders_link_to_the_leader_flaps() {
    for (rhythm_ms, delay_ms) in [([5000, 500], 100), ([4000, 1000], 100), ([3200, 100], 20)] {
        let slow = Setup { task_time: 50 * MS, cores_max: 1, sync_time: 20 * MS, ..setup(0, 4) };
        let mut world = World::new(slow);
        world.run_for(2 * SECOND);
        let spec = JobSpec { work_lost_max_ms: Some(2_000), workers: Some(3), ..job_spec(NAME) };
        world.add_job(JobSpec { record_page_bytes: 512, ..spec }, ring(6, 2000), false);
        world.run_for(20 * SECOND);
        let workers = world.status().jobs.swap_remove(0).workers;
        let is_idle = |host: &Host| workers.iter().all(|it| it.0.machine != host.machine_name());
        let idle = world.machine_hosts().into_iter().find(is_idle).unwrap();
        world.slow_network(idle, delay_ms * MS);
        world.flicker(idle, vec![leader_host(&world)], rhythm_ms.map(|ms| ms * MS), 150 * SECOND);
        world.run_calmly(150 * SECOND);
        let problems = world.conclude().problems;
        assert!(problems.is_empty(), "{rhythm_ms:?}: {problems:?}");
    }
}

const RECALLED: &str = "a worker's grants are recalled";

/// A quick ring with a cap of 2 s, one of whose partitions has just begun to take a second a step.
/// Halos alone would let the far side of the ring run twelve steps ahead of that one.
fn slowing_ring(seed: u64) -> World {
    let mut world = cluster(seed, 6);
    let spec = JobSpec { work_lost_max_ms: Some(2_000), balance: false, ..job_spec(NAME) };
    world.add_job(spec, ring(24, 2000), false);
    wait_for_task(&mut world, 500 + 3 * seed);
    world.afflict_tasks(Mishap::Long { partitions: 1, every: Iteration(1), time: SECOND });
    world
}

/// The latest iteration of which a task begins in this much time.
fn furthest_in(world: &mut World, time: u64) -> u64 {
    let mut furthest = 0;
    world.run_until(time, |world| {
        for moment in &world.moments {
            if let Moment::Task(_, iteration) = moment {
                furthest = furthest.max(iteration.0);
            }
        }
        false
    });
    furthest
}

fn speed_up_and_conclude(mut world: World) {
    world.afflict_tasks(Mishap::Long { partitions: 0, every: Iteration(1), time: SECOND });
    assert!(!has_rolled_back(&world));
    assert!(conclude(world).contains_key(RECALLED));
}

#[test]
fn a_job_that_slows_down_has_its_grants_recalled_and_is_saved_every_few_steps() {
    for seed in 0..4 {
        let mut world = slowing_ring(seed);
        let mut saved = 500 + 3 * seed;
        for _ in 0..4 {
            let (began, next) = (world.now, wait_for_event(&mut world, is_saved).iteration.0);
            assert!(next <= saved + 5 && world.now - began < 5 * SECOND, "{saved}, then {next}");
            saved = saved.max(next);
        }
        speed_up_and_conclude(world);
    }
}

#[test]
fn its_ranks_stop_in_time_though_no_controller_runs() {
    for seed in 0..4 {
        let mut world = slowing_ring(seed);
        let controllers = world.pids(Role::Controller);
        controllers.iter().for_each(|&pid| world.pause(pid));
        // The slow partition may be in the next step already. Two fill the cap, and two more may run.
        assert!(furthest_in(&mut world, 20 * SECOND) <= 500 + 3 * seed + 4);
        controllers.iter().for_each(|&pid| world.resume(pid));
        wait_for_event(&mut world, is_saved);
        speed_up_and_conclude(world);
    }
}

#[test]
fn partitions_that_were_to_move_behind_the_recalled_blocks_move_all_the_same() {
    for seed in 0..4 {
        let mut world = slowing_ring(seed);
        let moves = Moves::Count(4);
        world.request(|key| Request::Move { key, name: NAME.into(), moves: moves.clone() });
        let began = world.now;
        wait(&mut world, |moment| matches!(moment, Moment::PartitionTransfer(..)).then_some(()));
        assert!(world.now - began < 5 * SECOND);
        speed_up_and_conclude(world);
    }
}

/// A capped job that has saved, and that would run for minutes more.
fn saved_capped_job(seed: u64) -> World {
    let machines = if seed.is_multiple_of(2) { 3 } else { 4 };
    let mut world = World::new(Setup { task_time: 50 * MS, cores_max: 1, ..setup(seed, machines) });
    world.run_for(2 * SECOND);
    let spec = JobSpec { work_lost_max_ms: Some(2_000), ..job_spec(NAME) };
    world.add_job(spec, ring(4, 2500), false);
    wait_for_event(&mut world, is_saved);
    world
}

/// The audit counts from a provisional checkpoint too, so this checks that those need a lack of disks.
#[test]
fn a_cap_rests_on_two_disks_only_without_a_third_and_the_job_goes_on_either_way() {
    let faults: [fn(&mut World, Host); 2] =
        [|it, host| it.limit_disk(host, Some(0)), World::power_off];
    for (seed, fault) in (0..4).flat_map(|seed| faults.map(|it| (seed, it))) {
        let mut world = saved_capped_job(seed);
        let hosts = world.machine_hosts();
        fault(&mut world, hosts[2]);
        for _ in 0..2 {
            let before = world.status().jobs[0].iteration;
            world.run_for(50 * SECOND);
            assert!(world.status().jobs[0].iteration > before, "seed {seed}: the job stood");
        }
        let job = world.status().jobs.remove(0);
        let is_far_beyond_saved = job.iteration.0 > job.checkpoint.unwrap().0 + 100;
        assert_eq!(is_far_beyond_saved, hosts.len() == 3, "seed {seed}");
        conclude(world);
    }
}

#[test]
#[ignore = "a known issue, which testing/known_issues runs"]
fn an_unreadable_third_disk_holds_a_capped_job_for_under_a_minute() {
    let mut world = saved_capped_job(0);
    world.fail_reads(world.machine_hosts()[2]);
    world.run_for(5 * SECOND);
    let held_at = world.status().jobs[0].iteration;
    world.run_for(60 * SECOND);
    assert!(world.status().jobs[0].iteration > held_at, "the job stood");
}

/// Two checkpoints time out on a disk that fails its reads, which takes longer than a hang may last.
#[test]
fn a_capped_job_that_waits_long_for_a_save_is_not_taken_to_hang() {
    let mut world = saved_capped_job(0);
    world.fail_reads(world.machine_hosts()[2]);
    world.run_for(5 * SECOND);
    let held_at = world.status().jobs[0].iteration;
    world.run_for(80 * SECOND);
    assert!(world.status().jobs[0].iteration == held_at && !has_rolled_back(&world));
    assert_eq!(conclude(world)["a job finishes"], 1);
}
