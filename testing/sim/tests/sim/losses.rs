//! Lone losses of workers, which may wake again later.

use stencil_checkpoint::pack;
use stencil_protocol::client::{Moves, Request};
use stencil_sim::fickle_ring;

use crate::*;

/// Five machines that run a ring of twenty partitions, and a spare.
fn ring_with_a_spare(seed: u64) -> World {
    let mut world = cluster(seed, 6);
    world.add_job(JobSpec { spares: 1, ..spec(NAME) }, ring(20, 3000), false);
    wait_for_event(&mut world, is_saved);
    world.run_for(100 * MS);
    world
}

/// The worker in the assignment with this number.
fn rank(world: &World, id: usize) -> Pid {
    let has_it = |pid: &Pid| {
        world.assignment_of(*pid).is_some_and(|assignment| assignment.rank.index() == id)
    };
    world.pids(Role::Worker).into_iter().rfind(has_it).expect("a worker has that assignment")
}

#[test]
fn a_replaced_worker_that_wakes_at_any_moment_does_no_harm() {
    for seed in 0..12 {
        let mut world = ring_with_a_spare(seed);
        let host = world.host_of(rank(&world, seed as usize % 5));
        let pids = world.pids_on(host);
        pids.iter().for_each(|&pid| world.pause(pid));
        wait_for_event(&mut world, is_resumed);
        world.run_for(seed * seed * MS);
        pids.iter().for_each(|&pid| world.resume(pid));
        assert_eq!(conclude(world)["a rollback to a checkpoint"], 1);
    }
}

/// It then finishes a task from before the checkpoint that the second recovery starts from.
#[test]
fn a_replaced_worker_that_sleeps_through_the_next_rollback_does_no_harm() {
    for seed in 0..6 {
        let mut world = cluster(seed, 7);
        let spec = JobSpec { spares: 2, ..spec(NAME) };
        world.add_job(spec, ring(20, 3000), false);
        wait_for_event(&mut world, is_saved);
        let sleeper = rank(&world, 1);
        wait(&mut world, |moment| {
            matches!(*moment, Moment::Task(w, _) if w == sleeper).then_some(())
        });
        let pids = world.pids_on(world.host_of(sleeper));
        pids.iter().for_each(|&pid| world.pause(pid));
        wait_for_event(&mut world, is_resumed);
        wait_for_event(&mut world, is_saved);
        wait_for_event(&mut world, is_saved);
        world.kill(rank(&world, 3));
        wait_for_event(&mut world, is_resumed);
        world.run_for(seed * seed * MS);
        pids.iter().for_each(|&pid| world.resume(pid));
        let counts = conclude(world);
        assert!(counts.contains_key("a replaced worker runs a task after a later rollback"));
        assert_eq!(counts["a rollback to a checkpoint"], 2);
    }
}

#[test]
fn a_replay_shows_a_kernel_that_is_not_deterministic() {
    for victim in [0, 3] {
        let mut world = cluster(3, 6);
        let spec = JobSpec { spares: 1, ..spec(NAME) };
        world.add_job(spec, fickle_ring(20, 3000), false);
        wait_for_event(&mut world, is_saved);
        world.run_for(100 * MS);
        world.kill(rank(&world, victim));
        wait_for_event(&mut world, is_resumed);
        let failed = wait_for_event(&mut world, |kind| matches!(kind, EventKind::Failed { .. }));
        let text = format!("{failed:?}");
        assert!(text.contains("count calls") && text.contains("deterministic"), "{text}");
        assert_eq!(world.status().jobs[0].attempt.0, 1);
    }
}

/// With more than 17 ranks, the tree has three levels, and rank 1 is on the middle one.
#[test]
fn ranks_may_be_lost_together_anywhere_in_a_deep_tree() {
    for victims in [&[0][..], &[1], &[19], &[0, 18], &[1, 17, 5], &[0, 1, 20]] {
        let mut world = cluster(4, 21);
        world.add_job(spec(NAME), ring(63, 1500), false);
        wait_for_event(&mut world, is_saved);
        world.run_for(100 * MS);
        victims.iter().for_each(|&victim| world.kill(rank(&world, victim)));
        let counts = conclude(world);
        assert_eq!(counts.get("a rollback to a checkpoint"), Some(&1), "{victims:?}");
    }
}

#[test]
fn a_move_is_refused_while_a_replay_waits_for_machines() {
    let mut world = ring_with_a_spare(0);
    world.kill(rank(&world, 1));
    wait_for_event(&mut world, is_resumed);
    for (pack, holders) in world.holders(JOB) {
        holders.into_iter().for_each(|host| world.corrupt(host, &pack::file_name(pack)));
    }
    world.request(|key| Request::Move { key, name: NAME.into(), moves: Moves::Count(2) });
    assert_eq!(conclude(world)["a job waits for good, since every copy was destroyed"], 1);
}

/// Every 20 to 30 s, a machine that works for the job goes with its disk, and a new one comes.
/// Checkpoints follow the default policy for 800 MiB a machine, with and without a cap. The job is judged from the
/// first failure on, and again from the third, when it knows their rate.
#[test]
fn a_job_keeps_half_its_pace_while_machines_are_replaced_twice_a_minute() {
    for (seed, work_lost_max_ms) in [(0, None), (1, Some(60_000)), (2, None)] {
        let setup = Setup {
            task_time: 40 * MS,
            cores_max: 1,
            reported_state_bytes: Some(800 << 20),
            ..setup(seed, 5)
        };
        let mut world = World::new(setup);
        world.run_for(2 * SECOND);
        let spec = JobSpec { checkpoint_every_ms: None, work_lost_max_ms, ..spec(NAME) };
        world.add_job(JobSpec { workers: Some(3), ..spec }, ring(6, 6000), false);
        let progress = |world: &mut World| (world.now, world.status().jobs[0].iteration.0);
        let pace = |(from, first), (until, last)| (last - first) as f64 / (until - from) as f64;
        let began = (world.now, 0);
        world.run_until(300 * SECOND, |world| {
            world
                .moments
                .iter()
                .any(|it| matches!(it, Moment::Event(event) if is_saved(&event.kind)))
        });
        let calm = pace(began, progress(&mut world));

        let (mut seen, mut third) = (Vec::new(), 0);
        for count in 0..10 {
            let victim =
                world.pids(Role::Worker).into_iter().find(|&it| world.assignment_of(it).is_some());
            world.scrap(world.host_of(victim.unwrap()));
            world.add_machine();
            // Leaders are lost too, and their successors must know of the failures.
            if seed == 2 && count % 2 == 1 {
                let leader = leader_host(&world);
                world.power_cycle(leader, 2 * SECOND);
            }
            for _ in 0..20 + (7 * count + seed) % 11 {
                world.run_for(SECOND);
                seen.push(progress(&mut world));
                third += usize::from(count < 2);
            }
        }
        for seen in [&seen[..], &seen[third..]] {
            let kept = pace(seen[0], seen[seen.len() - 1]) / calm;
            let stall_s = seen.chunk_by(|a, b| a.1 == b.1).map(<[_]>::len).max().unwrap();
            assert!(kept >= 0.5 && stall_s < 30, "{seed}: kept {kept}, stalled {stall_s} s");
        }
        assert!(conclude(world)["a rollback to a checkpoint"] >= 10);
    }
}
