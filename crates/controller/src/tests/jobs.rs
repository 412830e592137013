//! Requests, the queue, and drivers that the cluster runs.

use stencil_model::Failure;
use stencil_protocol::client::{
    Exporting, FromDriver, Outcome, Refusal, Reply, Request, RetryKey, Update,
};
use stencil_protocol::node::{self, DriverEnd, FromNode};
use stencil_protocol::status::{EventKind, JobState};
use stencil_protocol::{JobId, MachineName};

use super::*;

fn sized(name: &str, workers: u32) -> JobSpec {
    JobSpec { workers: Some(workers), ..spec(name) }
}

#[test]
fn jobs_take_turns_but_one_that_can_never_start_blocks_nobody() {
    let mut world = World::new(3);
    let sizes = [("first", 2), ("huge", 9), ("second", 2), ("third", 1)];
    let [mut first, mut huge, ..] =
        sizes.map(|(name, n)| Driver::open(&mut world, sized(name, n), 2));
    let queued =
        |world: &mut World| sizes.map(|(name, _)| world.job(name).state == JobState::Queued);
    assert_eq!(queued(&mut world), [false, true, true, true]);
    first.finish(&mut world);
    assert_eq!(queued(&mut world), [false, true, false, false]);
    huge.listen(&mut world);
    assert!(huge.has_heard("needs 9 workers and the cluster has 3"));
}

#[test]
fn a_deposed_leader_refuses_what_it_has_not_proposed_and_is_silent_on_the_rest() {
    let (mut world, _) = running(3, |_| ());
    world.log_stalled = true;
    let proposed = world.send(Request::Cancel(RetryKey(9001), "job".into()));
    world.has_quorum = false;
    let in_flight = world.unapplied.len();
    let late = world.send(Request::Open(RetryKey(9002), spec("other")));
    assert_eq!(world.reply(late), Some(Reply::Refused(Refusal::NotLeader(None))));
    assert_eq!(world.unapplied.len(), in_flight);
    world.controller.on_following(None);
    world.settle();
    assert_eq!((world.reply(proposed), world.clients[&proposed].1), (None, true));
}

#[test]
fn a_repeated_key_gets_the_first_answer() {
    let mut world = World::new(1);
    let cancel = |key| Request::Cancel(RetryKey(key), "job".into());
    let unknown = Reply::Refused(Refusal::UnknownJob("job".into()));
    assert_eq!(world.ask(cancel(9001)), unknown);
    let mut driver = Driver::open(&mut world, spec("job"), 1);
    assert_eq!((world.ask(cancel(9001)), world.ask(cancel(9002))), (unknown, Reply::Accepted));
    Driver::open(&mut world, spec("job"), 1);
    assert_eq!(world.ask(cancel(9002)), Reply::Accepted);
    driver.connect(&mut world);
    assert_eq!(
        (driver.outcome, world.job("job").state),
        (Some(Outcome::Cancelled), JobState::Running)
    );
}

#[test]
fn a_submitted_driver_runs_again_until_it_exits_by_itself() {
    let mut world = World::new(3);
    let program = node::Driver { files: Vec::new(), command: vec!["driver".into()] };
    world.order(|key| Request::Submit { key, spec: spec("job"), driver: program }).unwrap();
    let hosts = |world: &mut World| {
        world.run(4000);
        (0..3).filter(|&m| !world.machines[m].drivers.is_empty()).collect::<Vec<_>>()
    };
    let end = |world: &mut World, machine: usize, end| {
        world.machines[machine].drivers.clear();
        world.node_says(machine, FromNode::DriverEnded(JobId(0), end));
    };
    assert_eq!(hosts(&mut world), [0]);
    end(&mut world, 0, DriverEnd::Killed);
    world.fail_over();
    assert_eq!(hosts(&mut world), [0]);
    world.machines[0].is_up = false;
    assert_eq!(hosts(&mut world), [0, 1]);
    world.machines[0].is_up = true;
    assert_eq!(hosts(&mut world), [1]);
    end(&mut world, 1, DriverEnd::Exited(1, "oops".into()));
    assert!(hosts(&mut world).is_empty());
    let state = world.job("job").state;
    assert!(
        matches!(state, JobState::Ended(Outcome::Failed(Failure::Driver(why))) if why.ends_with("oops"))
    );
}

#[test]
fn a_submitted_driver_that_keeps_crashing_fails_its_job() {
    let mut world = World::new(1);
    let program = node::Driver { files: Vec::new(), command: vec!["driver".into()] };
    world.order(|key| Request::Submit { key, spec: spec("job"), driver: program }).unwrap();
    for _ in 0..10 {
        world.run(4000);
        assert_eq!(std::mem::take(&mut world.machines[0].drivers).len(), 1);
        world.node_says(0, FromNode::DriverEnded(JobId(0), DriverEnd::Crashed("a fault".into())));
    }
    world.run(100);
    assert!(matches!(world.job("job").state, JobState::Ended(Outcome::Failed(_))));
}

#[test]
fn why_names_what_is_waited_for() {
    let (mut world, mut driver) = running(3, |_| ());
    let why = |world: &mut World| match world.ask(Request::Why("job".into())) {
        Reply::Why(sentence) => sentence,
        other => panic!("unexpected: {other:?}"),
    };
    assert_eq!(why(&mut world), "The job waits for its driver, in iteration 75.");
    world.stall_worker(1);
    driver.iterate(&mut world, 1);
    assert_eq!(why(&mut world), "The job waits for m1/0, which did not answer.");
}

#[test]
fn a_follower_hears_each_event_once() {
    let (mut world, mut driver) = running(3, |_| ());
    let conn = world.send(Request::Events { name: "job".into(), from: 0, follow: true });
    driver.finish(&mut world);
    let mut heard = Vec::new();
    while let Some(Reply::Events(_, events)) = world.reply(conn) {
        heard.extend(events);
    }
    assert!(heard == world.events("job") && world.clients[&conn].1);
}

#[test]
fn a_failed_job_can_be_retried_from_its_checkpoint_with_a_fixed_driver() {
    let (mut world, mut driver) = running(3, |_| ());
    let saved = world.job("job").checkpoint.unwrap().0;
    world.stall_worker(1);
    driver.issue(&mut world, vec![fixtures::iteration(0)]);
    driver.say(&mut world, FromDriver::Fail("a mistake".into()));
    assert!(driver.has_heard("stencil retry job"));
    world.machines[1].worker.is_instant = true;
    world.fail_over();
    world.run(60_000);

    world.order(|key| Request::Retry(key, "job".into())).unwrap();
    let mut fixed = Driver::open(&mut world, spec("job"), 6);
    fixed.iterate(&mut world, 100);
    fixed.finish(&mut world);
    assert_eq!(world.rollbacks("job"), [(saved, "it was retried".into())]);
    assert!(world.order(|key| Request::Retry(key, "job".into())).is_err());
}

#[test]
fn a_job_that_is_retried_is_still_exported_from_time_to_time() {
    let (mut world, mut driver) = running(3, |_| ());
    let exports_while = |driver: &mut Driver, world: &mut World| {
        for _ in 0..20 {
            driver.run(world, 300);
            world.run_store_requests();
        }
        let is_periodic = |kind| matches!(kind, EventKind::Exported { requested: false, .. });
        world.events("job").into_iter().any(|event| is_periodic(event.kind))
    };
    world.send(Request::Export {
        key: RetryKey(9001),
        name: "job".into(),
        folder: "/x".into(),
        how: Exporting::Every(0),
        umask: None,
    });
    assert!(exports_while(&mut driver, &mut world));
    driver.say(&mut world, FromDriver::Fail("a mistake".into()));

    world.order(|key| Request::Retry(key, "job".into())).unwrap();
    let mut fixed = Driver::open(&mut world, spec("job"), 6);
    fixed.iterate(&mut world, 7500 / crate::TICK_MS);
    assert!(exports_while(&mut fixed, &mut world), "the exports stopped");
}

#[test]
fn a_submitted_job_that_is_retried_gets_its_driver_again() {
    let mut world = World::new(3);
    let program = node::Driver { files: Vec::new(), command: vec!["driver".into()] };
    let spec = JobSpec { checkpoint_every_ms: Some(1000), ..spec("job") };
    world.order(|key| Request::Submit { key, spec: spec.clone(), driver: program }).unwrap();
    let drivers = |world: &mut World| {
        world.run(4000);
        world.machines.iter().map(|machine| machine.drivers.len()).sum::<usize>()
    };
    assert_eq!(drivers(&mut world), 1);
    let submission = Some((JobId(0), MachineName("m0".into())));
    let mut driver = Driver::open(&mut world, JobSpec { submission, ..spec }, 6);
    driver.run(&mut world, 1500);
    driver.say(&mut world, FromDriver::Fail("a mistake".into()));
    assert_eq!(drivers(&mut world), 0);
    world.order(|key| Request::Retry(key, "job".into())).unwrap();
    assert_eq!(drivers(&mut world), 1);
}

#[test]
fn cancelling_a_failed_job_frees_its_checkpoint() {
    let (mut world, mut driver) = running(3, |_| ());
    driver.say(&mut world, FromDriver::Fail("a mistake".into()));
    world.run(5000);
    assert!(!world.machines[0].packs.is_empty());
    world.order(|key| Request::Cancel(key, "job".into())).unwrap();
    world.run(5000);
    assert!(world.machines[0].packs.is_empty());
    assert!(world.order(|key| Request::Retry(key, "job".into())).is_err());
}

fn update(key: u128, update: Update) -> Request {
    Request::Update { key: RetryKey(key), name: "job".into(), update }
}

#[test]
fn an_update_is_confirmed_only_once_logged_and_is_applied_once() {
    let (mut world, mut driver) = running(3, |_| ());
    world.has_quorum = false;
    assert_eq!(world.ask(update(9001, Update::Suspend)), Reply::Refused(Refusal::NotLeader(None)));
    (world.has_quorum, world.log_stalled) = (true, true);
    let unlogged = world.send(update(9001, Update::Suspend));
    world.run(500);
    assert_eq!(world.reply(unlogged), None);
    world.log_stalled = false;
    world.settle();
    assert_eq!(world.reply(unlogged), Some(Reply::Accepted));
    world.fail_over();
    driver.run(&mut world, 6000);
    assert_eq!(world.job("job").state, JobState::Suspended);
    for request in [update(9002, Update::Release), update(9001, Update::Suspend)] {
        assert_eq!(world.ask(request), Reply::Accepted);
    }
    driver.finish(&mut world);
}

#[test]
fn an_update_outlasts_what_a_driver_asks_for_later() {
    for (workers, priority, wanted) in [(Some(None), None, (3, 5)), (None, Some(0), (2, 0))] {
        let mut world = World::new(3);
        let program = node::Driver { files: Vec::new(), command: vec!["driver".into()] };
        world.order(|key| Request::Submit { key, spec: spec("job"), driver: program }).unwrap();
        assert_eq!(world.ask(update(9001, Update::Set { workers, priority })), Reply::Accepted);
        let mut driver = Driver::open(&mut world, JobSpec { priority: 5, ..sized("job", 2) }, 6);
        driver.run(&mut world, 3000);
        let job = world.job("job");
        assert_eq!((job.workers.len(), job.priority), wanted);
    }
}

#[test]
fn a_job_that_cannot_save_is_not_suspended() {
    let (mut world, mut driver) = running(2, |spec| spec.workers = Some(2));
    let Reply::Refused(refusal) = world.ask(update(9001, Update::Suspend)) else { panic!() };
    assert!(refusal.to_string().contains("fewer than three machines"));
    driver.run(&mut world, 5000);
    driver.finish(&mut world);
    assert_eq!(world.rollbacks("job"), []);
}

#[test]
fn a_job_that_has_run_nothing_shrinks_but_not_for_a_lower_priority() {
    let mut world = World::new(4);
    let mut first = Driver::open(&mut world, JobSpec { priority: 1, ..spec("job") }, 2);
    let mut second = Driver::open(&mut world, sized("second", 3), 2);
    world.run(3000);
    assert_eq!(world.job("second").state, JobState::Queued);
    world.ask(update(9001, Update::Set { workers: None, priority: Some(0) }));
    second.finish(&mut world);
    first.finish(&mut world);
    assert_eq!(world.rollbacks("job"), []);
}

#[test]
fn a_suspension_is_not_taken_for_a_failure() {
    let (mut world, mut driver) = running(3, |spec| spec.checkpoint_every_ms = None);
    for key in (9000..9020).step_by(2) {
        for request in [update(key, Update::Suspend), update(key + 1, Update::Release)] {
            assert_eq!(world.ask(request), Reply::Accepted);
            world.run(2000);
        }
    }
    driver.run(&mut world, 1000);
    assert_eq!(world.rollbacks("job").len(), 10);
    assert!(!driver.has_heard("has rolled back"));
    let state = world.controller.snapshot();
    assert_eq!(state.named("job").unwrap().events.rollback_times_ms().count(), 0);
    driver.finish(&mut world);
}

#[test]
fn a_submitted_job_that_never_opens_keeps_no_workers_idle() {
    let mut world = World::new(4);
    let program = node::Driver { files: Vec::new(), command: vec!["driver".into()] };
    world.order(|key| Request::Submit { key, spec: spec("late"), driver: program }).unwrap();
    let mut driver = Driver::open(&mut world, spec("job"), 2);
    assert_eq!(world.job("job").workers.len(), 2);
    driver.run(&mut world, 3000);
    assert_eq!(world.job("job").workers.len(), 4);
}
