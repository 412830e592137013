//! Machines that meet a fresh log, a log that is put back, and one that a recovery gave up.

use stencil_sim::other_ring;

use crate::*;

/// A cluster whose leaders draw their jobs' ids, as real ones do.
fn drawing_cluster(seed: u64, machines: u32) -> World {
    let mut world = cluster(seed, machines);
    world.start_afresh();
    world.run_for(2 * SECOND);
    world
}

fn unsaved(workers: u32) -> JobSpec {
    JobSpec { checkpoint_every_ms: Some(1 << 30), workers: Some(workers), ..spec(NAME) }
}

/// Runs a job until it has saved a checkpoint, and returns its id.
fn save_a_job(world: &mut World) -> JobId {
    world.add_job(spec(NAME), ring(12, 4000), false);
    wait_for_event(world, is_saved);
    world.status().jobs[0].id
}

#[test]
fn a_fresh_logs_job_takes_nothing_from_a_woken_worker_of_the_old_log() {
    for seed in 0..8 {
        let mut world = drawing_cluster(seed, 4);
        world.add_job(unsaved(4), ring(12, 4000), false);
        wait_for_task(&mut world, 150);
        let paused = world.pids_on(world.machine_hosts()[3]);
        paused.iter().for_each(|&pid| world.pause(pid));
        world.run_for(100 * MS);
        world.start_afresh();
        world.add_job(unsaved(3), other_ring(12, 300), false);
        wait_for_task(&mut world, 3);
        paused.iter().for_each(|&pid| world.resume(pid));
        assert!(!conclude(world).contains_key("a rollback to the start"), "seed {seed}");
    }
}

#[test]
fn a_log_that_is_put_back_does_not_take_another_jobs_state_for_its_own() {
    for seed in 0..4 {
        let mut world = drawing_cluster(seed, 3);
        world.add_job(unsaved(3), ring(12, 4000), false);
        wait_for_task(&mut world, 3000);
        let first = world.start_afresh();
        world.add_job(unsaved(3), other_ring(12, 4000), false);
        wait_for_task(&mut world, 30);
        world.put_back(first);
        assert_eq!(conclude(world)["a job finishes"], 1, "seed {seed}");
    }
}

#[test]
fn the_jobs_of_a_fresh_log_leave_the_old_logs_checkpoint_alone() {
    let mut world = drawing_cluster(0, 4);
    let job = save_a_job(&mut world);
    let (saved, first) = (world.holders(job), world.start_afresh());
    world.add_job(spec("trial"), other_ring(12, 2000), false);
    wait_for_event(&mut world, |it| *it == EventKind::Finished);
    world.run_for(10 * SECOND);
    world.put_back(first);
    assert_eq!(world.holders(job), saved);
    assert_eq!(conclude(world)["a job finishes"], 2);
}

#[test]
fn a_log_that_a_recovery_gave_up_still_has_its_checkpoints_when_it_is_preferred() {
    for seed in 0..4 {
        let mut world = drawing_cluster(seed, 4);
        save_a_job(&mut world);
        // The survivor's log is from before the job.
        let given_up = world.start_afresh();
        world.recover();
        world.add_job(spec("trial"), other_ring(12, 2000), false);
        wait_for_event(&mut world, |it| *it == EventKind::Finished);
        world.run_for(10 * SECOND);
        world.put_back(given_up);
        world.recover();
        let counts = conclude(world);
        assert_eq!(counts["a job finishes"], 2);
        assert!(!counts.contains_key("a rollback to the start"));
    }
}
