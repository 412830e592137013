//! Jobs that share a cluster: they shrink, grow and are suspended, and lose no step.

use stencil_protocol::client::{Request, Update};
use stencil_protocol::status::{JobState, JobStatus};

use super::*;

/// It saves only when something calls for that.
fn unsaved(name: &str, workers: Option<u32>, priority: i32) -> JobSpec {
    JobSpec { checkpoint_every_ms: Some(600_000), workers, priority, ..spec(name) }
}

/// A cluster whose tasks are slow, so that jobs last.
fn slow_cluster(seed: u64, machines: u32) -> World {
    let mut world = World::new(Setup { task_time: 10 * MS, ..setup(seed, machines) });
    world.run_for(2 * SECOND);
    world
}

fn job(world: &mut World, name: &str) -> Option<JobStatus> {
    world.status().jobs.into_iter().find(|job| job.name == name)
}

#[track_caller]
fn await_job(world: &mut World, name: &str, is_it: impl Fn(&JobStatus) -> bool) -> JobStatus {
    for _ in 0..600 {
        match job(world, name) {
            Some(job) if is_it(&job) => return job,
            _ => world.run_for(50 * MS),
        }
    }
    panic!("it never came to that: {:#?}", world.status().jobs);
}

fn update(world: &mut World, name: &str, update: Update) {
    world.request(|key| Request::Update { key, name: name.into(), update });
}

fn count_events(world: &World, id: JobId, is_it: fn(&EventKind) -> bool) -> usize {
    world.events(id).iter().filter(|event| is_it(&event.kind)).count()
}

/// Asserts that the job has left its workers so often, and each time at its newest iteration.
#[track_caller]
fn assert_no_step_lost(world: &World, id: JobId, times: usize) {
    let (mut committed, mut resumed) = (Iteration(0), 0);
    for event in world.events(id) {
        match event.kind {
            EventKind::Committed => committed = event.iteration,
            EventKind::Resumed { ref reason, .. } => {
                assert_eq!(event.iteration, committed, "{reason}");
                resumed += 1;
            }
            _ => {}
        }
    }
    assert_eq!(resumed, times);
}

fn add_members(world: &mut World, workers: Option<u32>) -> Vec<String> {
    let names = Vec::from_iter((0..8).map(|member| format!("member{member}")));
    for name in &names {
        world.add_job(JobSpec { workers, ..spec(name) }, ring(3, 200), true);
        world.run_for(100 * MS);
    }
    names
}

#[test]
fn a_long_job_shrinks_for_an_ensemble_and_grows_back() {
    for (seed, workers) in (0..4).zip([Some(1), None].into_iter().cycle()) {
        let mut world = slow_cluster(seed, 10);
        world.add_job(spec(NAME), ring(20, 1200), false);
        await_job(&mut world, NAME, |it| it.iteration.0 > 5 && it.workers.len() == 10);
        let names = add_members(&mut world, workers);
        await_job(&mut world, &names[7], |it| it.state == JobState::Running);
        assert!(world.status().jobs.iter().all(|it| it.state == JobState::Running));
        await_job(&mut world, &names[7], |it| matches!(it.state, JobState::Ended(_)));
        await_job(&mut world, NAME, |it| it.workers.len() == 10);
        let counts = conclude(world);
        assert!(!counts.keys().any(|it| it.starts_with("a rollback")), "{counts:?}");
    }
}

#[test]
fn an_ensemble_and_a_long_job_outlast_a_machine_and_the_leader() {
    for seed in 0..12 {
        let mut world = slow_cluster(seed, 6);
        world.add_job(spec(NAME), ring(12, 800), false);
        await_job(&mut world, NAME, |it| it.iteration.0 > 5);
        let (machine, delays) =
            (world.machine_hosts()[seed as usize % 3 + 3], [seed * 170, 2000 - seed * 130]);
        world.after(delays[0] * MS, move |world| world.scrap(machine));
        world.after(delays[1] * MS, |world| {
            world.leader().into_iter().for_each(|it| world.kill(it))
        });
        for name in add_members(&mut world, (seed % 2 == 0).then_some(1)) {
            await_job(&mut world, &name, |it| matches!(it.state, JobState::Ended(_)));
        }
        assert_eq!(job(&mut world, NAME).unwrap().state, JobState::Running);
        conclude(world);
    }
}

#[test]
fn members_that_follow_each_other_cost_a_long_job_one_patch_each_way() {
    let mut world = slow_cluster(0, 4);
    world.add_job(spec(NAME), ring(12, 1000), false);
    await_job(&mut world, NAME, |it| it.iteration.0 > 5);
    for name in ["a", "b", "c", "d"] {
        world.add_job(unsaved(name, Some(2), 0), ring(2, 20), false);
        await_job(&mut world, name, |it| matches!(it.state, JobState::Ended(_)));
        world.run_for(2 * SECOND);
    }
    await_job(&mut world, NAME, |it| it.workers.len() == 4);
    assert_eq!(count_events(&world, JOB, |it| matches!(it, EventKind::Patched { .. })), 2);
    conclude(world);
}

#[test]
fn a_notice_on_a_full_cluster_loses_no_step() {
    // In the last two, fewer than three machines stay.
    for (seed, (machines, leaving)) in (0..).zip([(4, 1), (6, 2), (9, 3), (3, 1), (4, 2)].repeat(2))
    {
        let mut world = slow_cluster(seed, machines);
        let names = Vec::from_iter((0..machines).map(|member| format!("member{member}")));
        for name in &names {
            // Some have a cap on lost work, and so grants that can be recalled.
            let work_lost_max_ms = (seed >= 5).then_some(60_000);
            let spec = JobSpec { work_lost_max_ms, ..unsaved(name, Some(1), 0) };
            world.add_job(spec, ring(3, 400), false);
        }
        names.iter().for_each(|name| drop(await_job(&mut world, name, |it| it.iteration.0 > 20)));
        let hosts = world.machine_hosts().split_off((machines - leaving) as usize);
        let is_on =
            |job: &JobStatus| hosts.iter().any(|it| it.machine_name() == job.workers[0].0.machine);
        let struck = Vec::from_iter(world.status().jobs.into_iter().filter(is_on));
        assert_eq!(struck.len(), hosts.len());
        hosts.iter().for_each(|&host| world.give_notice(host));
        let has_left = |world: &mut World| hosts.iter().all(|&it| world.pids_on(it).is_empty());
        assert!(world.run_until(15 * SECOND, has_left), "seed {seed}");
        for before in &struck {
            let after = await_job(&mut world, &before.name, |it| it.state == JobState::Queued);
            assert!(
                after.checkpoint == Some(after.iteration) && after.iteration >= before.iteration
            );
            assert_no_step_lost(&world, before.id, 1);
        }
        conclude(world);
    }
}

#[test]
fn a_suspended_job_saves_first_and_stays_so_under_another_leader() {
    for seed in 0..6 {
        let mut world = slow_cluster(seed, 4);
        let work_lost_max_ms = (seed % 2 == 1).then_some(60_000);
        world.add_job(JobSpec { work_lost_max_ms, ..unsaved(NAME, None, 0) }, ring(8, 300), false);
        await_job(&mut world, NAME, |it| it.iteration.0 > 20);
        update(&mut world, NAME, Update::Suspend);
        world.run_for(seed * 40 * MS);
        world.kill(world.leader().unwrap());
        let suspended = await_job(&mut world, NAME, |it| it.state == JobState::Suspended);
        assert!(suspended.checkpoint == Some(suspended.iteration) && suspended.workers.is_empty());
        world.run_for(8 * SECOND);
        assert_eq!(job(&mut world, NAME).unwrap().state, JobState::Suspended);
        update(&mut world, NAME, Update::Release);
        await_job(&mut world, NAME, |it| it.iteration > suspended.iteration);
        assert_no_step_lost(&world, JOB, 1);
        conclude(world);
    }
}

#[test]
fn the_queue_goes_by_priority() {
    let mut world = slow_cluster(0, 4);
    world.add_job(unsaved(NAME, Some(4), 0), ring(8, 200), false);
    await_job(&mut world, NAME, |it| it.iteration.0 > 5);
    for (name, priority) in [("last", 0), ("second", 1), ("first", -1)] {
        world.add_job(unsaved(name, Some(3), priority), ring(3, 100), false);
        await_job(&mut world, name, |it| it.state == JobState::Queued);
    }
    update(&mut world, "first", Update::Set { workers: None, priority: Some(2) });
    for name in ["first", "second", "last"] {
        await_job(&mut world, name, |it| it.state == JobState::Running);
    }
    conclude(world);
}
