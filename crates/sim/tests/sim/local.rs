//! Local recovery: that it happens, that it spares the survivors, and that it gives way safely.

use stencil_checkpoint::pack;
use stencil_protocol::client::{Moves, Recovery, Request};
use stencil_sim::fickle_ring;

use crate::*;

/// Five machines that run a ring of twenty partitions, and a spare.
fn local_ring(seed: u64, log_bytes_max: Option<u64>) -> World {
    let mut world = cluster(seed, 6);
    let recovery = Some(Recovery::Local(log_bytes_max));
    world.add_job(JobSpec { recovery, spares: 1, ..spec(NAME) }, ring(20, 3000), false);
    wait_for_event(&mut world, is_saved);
    world.run_for(100 * MS);
    world
}

/// The worker in the seat with this number.
fn member(world: &World, id: usize) -> Pid {
    let has_it = |pid: &Pid| world.seat_of(*pid).is_some_and(|seat| seat.member.index() == id);
    world.pids(Role::Worker).into_iter().rfind(has_it).expect("a worker has that seat")
}

/// Waits for the next recovery, and returns whether it is local, and its reason.
fn next_recovery(world: &mut World) -> (bool, String) {
    match wait_for_event(world, is_resumed).kind {
        EventKind::Resumed { local, reason, .. } => (local, reason),
        _ => unreachable!(),
    }
}

#[test]
fn only_the_lost_partitions_run_again() {
    let tasks = |counts: Counts| counts["a task's inputs are checked"];
    let needed = tasks(conclude(local_ring(0, None)));
    for victim in 0..5 {
        let mut world = local_ring(0, None);
        world.kill(member(&world, victim));
        let resumed = wait_for_event(&mut world, is_resumed);
        let status = world.status().jobs.remove(0);
        let counts = conclude(world);
        assert_eq!(counts.get("a local recovery spread over workers"), Some(&1), "{resumed:?}");
        assert!(!counts.keys().any(|path| path.starts_with("a rollback")));
        // A rollback would repeat all of these, and the lost worker had a fifth.
        let undone = (status.iteration.0 - resumed.iteration.0) * needed / 3000;
        let repeated = tasks(counts) - needed;
        assert!(repeated > 0 && repeated < undone / 2, "{repeated} tasks of {undone}");
    }
}

#[test]
fn a_replaced_worker_that_wakes_at_any_moment_does_no_harm() {
    for seed in 0..12 {
        let mut world = local_ring(seed, None);
        let host = world.host_of(member(&world, seed as usize % 5));
        let pids = world.pids_on(host);
        pids.iter().for_each(|&pid| world.pause(pid));
        assert!(next_recovery(&mut world).0);
        world.run_for(seed * seed * MS);
        pids.iter().for_each(|&pid| world.resume(pid));
        assert!(!conclude(world).keys().any(|path| path.starts_with("a rollback")));
    }
}

/// Survivors go on with their orders during a replay, and the leader cannot see for how long.
#[test]
fn a_replay_counts_against_the_cap_on_lost_work() {
    let holds = |replay_ms| {
        let mut world = cluster(0, 6);
        let (recovery, work_lost_max_ms) = (Some(Recovery::Local(None)), Some(2000));
        let spec = JobSpec { recovery, spares: 1, work_lost_max_ms, ..spec(NAME) };
        world.add_job(spec, ring(20, 3000), false);
        wait_for_event(&mut world, is_saved);
        world.run_for(100 * MS);
        world.kill(member(&world, 1));
        assert!(next_recovery(&mut world).0);
        let workers = world.pids(Role::Worker);
        workers.iter().for_each(|&pid| world.pause(pid));
        world.run_for(replay_ms * MS);
        workers.iter().for_each(|&pid| world.resume(pid));
        let counts = conclude(world);
        assert_eq!(counts.get("a local recovery ends"), Some(&1));
        counts.contains_key("a job is held back for a checkpoint")
    };
    assert_eq!([0, 2100].map(holds), [false, true]);
}

/// It then finishes a task from before the checkpoint that the second recovery starts from.
#[test]
fn a_replaced_worker_that_sleeps_through_the_next_local_recovery_does_no_harm() {
    for seed in 0..6 {
        let mut world = cluster(seed, 7);
        let spec = JobSpec { recovery: Some(Recovery::Local(None)), spares: 2, ..spec(NAME) };
        world.add_job(spec, ring(20, 3000), false);
        wait_for_event(&mut world, is_saved);
        let sleeper = member(&world, 1);
        wait(&mut world, |moment| {
            matches!(*moment, Moment::Task(w, _) if w == sleeper).then_some(())
        });
        let pids = world.pids_on(world.host_of(sleeper));
        pids.iter().for_each(|&pid| world.pause(pid));
        assert!(next_recovery(&mut world).0);
        wait_for_event(&mut world, is_saved);
        wait_for_event(&mut world, is_saved);
        world.kill(member(&world, 3));
        assert!(next_recovery(&mut world).0);
        world.run_for(seed * seed * MS);
        pids.iter().for_each(|&pid| world.resume(pid));
        let counts = conclude(world);
        assert!(counts.contains_key("a replaced worker runs a task after a later local recovery"));
        assert!(!counts.keys().any(|path| path.starts_with("a rollback")));
    }
}

#[test]
fn with_no_spare_it_waits_for_a_slow_machine_to_restart_the_worker() {
    for slow in [Role::Worker, Role::Node] {
        let mut world = cluster(0, 5);
        let recovery = Some(Recovery::Local(None));
        world.add_job(JobSpec { recovery, ..spec(NAME) }, ring(20, 3000), false);
        wait_for_event(&mut world, is_saved);
        let victim = member(&world, 1);
        let host = world.host_of(victim);
        let laggard = |world: &World| {
            let mut pids = world.pids(slow).into_iter();
            pids.find(|&pid| pid != victim && world.host_of(pid) == host)
        };
        world.kill(victim);
        while laggard(&world).is_none() {
            world.step();
        }
        let laggard = laggard(&world).unwrap();
        world.pause(laggard);
        world.after(1500 * MS, move |world| world.resume(laggard));
        let (local, reason) = next_recovery(&mut world);
        assert!(local, "{slow:?}: {reason}");
        conclude(world);
    }
}

#[test]
fn it_is_local_again_once_a_checkpoint_is_saved() {
    let mut world = local_ring(1, None);
    world.kill(member(&world, 0));
    assert!(next_recovery(&mut world).0);
    wait_for_event(&mut world, is_saved);
    world.kill(member(&world, 0));
    assert!(next_recovery(&mut world).0);
    assert_eq!(conclude(world)["a local recovery ends"], 2);
}

#[test]
fn a_log_that_overflowed_means_a_rollback() {
    let mut world = local_ring(2, Some(1000));
    world.kill(member(&world, 0));
    assert!(next_recovery(&mut world).0);
    let (local, reason) = next_recovery(&mut world);
    assert!(!local && reason.contains("overflowed"), "{reason}");
    conclude(world);
}

#[test]
fn a_replay_shows_a_kernel_that_is_not_deterministic() {
    for victim in [0, 3] {
        let mut world = cluster(3, 6);
        let spec = JobSpec { recovery: Some(Recovery::Local(None)), spares: 1, ..spec(NAME) };
        world.add_job(spec, fickle_ring(20, 3000), false);
        wait_for_event(&mut world, is_saved);
        world.run_for(100 * MS);
        world.kill(member(&world, victim));
        assert!(next_recovery(&mut world).0);
        let failed = wait_for_event(&mut world, |kind| matches!(kind, EventKind::Failed { .. }));
        let text = format!("{failed:?}");
        assert!(text.contains("count calls") && text.contains("deterministic"), "{text}");
        assert_eq!(world.status().jobs[0].attempt.0, 0);
    }
}

/// With more than 17 members, the tree has three levels, and member 1 is on the middle one.
#[test]
fn members_may_be_lost_together_anywhere_in_a_deep_tree() {
    for victims in [&[0][..], &[1], &[19], &[0, 18], &[1, 17, 5], &[0, 1, 20]] {
        let mut world = cluster(4, 21);
        let spec = JobSpec { recovery: Some(Recovery::Local(None)), ..spec(NAME) };
        world.add_job(spec, ring(63, 1500), false);
        wait_for_event(&mut world, is_saved);
        world.run_for(100 * MS);
        victims.iter().for_each(|&victim| world.kill(member(&world, victim)));
        let counts = conclude(world);
        assert_eq!(counts.get("a local recovery ends"), Some(&1), "{victims:?}");
        assert!(!counts.keys().any(|path| path.starts_with("a rollback")), "{victims:?}");
    }
}

#[test]
fn totals_reach_an_heir_before_the_leader_has_told_it_its_part() {
    let mut world = local_ring(0, None);
    let (slow, victim) = (member(&world, 2), member(&world, 4));
    // The root then has every part of a sum but the slow worker's.
    wait(&mut world, |moment| {
        matches!(*moment, Moment::Task(worker, at) if worker == slow && at.0 % 16 == 0)
            .then_some(())
    });
    world.pause(slow);
    world.run_for(50 * MS);
    world.kill(victim);
    let seated = |world: &World| {
        world.pids(Role::Worker).into_iter().filter_map(|pid| world.seat_of(pid)).count()
    };
    assert!(world.run_until(2 * SECOND, |world| seated(world) == 5));
    wait(&mut world, |moment| matches!(moment, Moment::Control(_)).then_some(()));
    world.cut(&[leader_host(&world)], &[world.host_of(member(&world, 4))], false, 500 * MS);
    world.run_for(20 * MS);
    world.resume(slow);
    world.run_for(SECOND);
    assert!(!conclude(world).keys().any(|path| path.starts_with("a rollback")));
}

#[test]
fn a_move_is_refused_while_a_replay_waits_for_machines() {
    let mut world = local_ring(0, None);
    world.kill(member(&world, 1));
    assert!(next_recovery(&mut world).0);
    for (pack, holders) in world.holders(JOB) {
        holders.into_iter().for_each(|host| world.corrupt(host, &pack::file_name(pack)));
    }
    world.request(|key| Request::Move(key, NAME.into(), Moves::Count(2)));
    assert_eq!(conclude(world)["a job waits for good, since every copy was destroyed"], 1);
}
