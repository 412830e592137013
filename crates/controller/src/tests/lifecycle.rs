//! A job leaves its workers and comes back: suspended, exported, shelved or recovered.

use stencil_model::{Block, Iteration, RestartPoint, Statement};
use stencil_protocol::client::{Exporting, FromDriver, Origin, Request};
use stencil_protocol::export::Contents;
use stencil_protocol::node::Driver as Submitted;
use stencil_protocol::status::{EventKind, JobState};

use super::*;
use crate::Command;
use crate::state::{JobOp, Op};

fn restart_point() -> Statement {
    let (args, handles) = Default::default();
    Statement::RestartPoint(RestartPoint {
        data: "state".into(),
        args,
        handles,
        edited: Vec::new(),
    })
}

fn apply(world: &mut World, op: Op) {
    world.apply_unproposed(Command { time_ms: world.now_ms, incarnation: <_>::default(), op });
}

fn contents(world: &World) -> Contents {
    world.controller.snapshot().named("job").unwrap().export_contents().unwrap()
}

fn resume(world: &mut World, name: &str, contents: Contents) -> Result<(), String> {
    let origin =
        Box::new(Origin { folder: "/x/1".into(), named: "/x".into(), contents, is_pinned: true });
    world.order(|key| Request::Resume { key, spec: spec(name), origin, driver: None })
}

#[test]
fn an_export_is_cut_at_the_next_restart_point_although_more_is_logged() {
    let (mut world, mut driver) = running(3, |spec| spec.checkpoint_every_ms = Some(600_000));
    for _ in 0..2 {
        driver.issue(&mut world, vec![restart_point()]);
        driver.iterate(&mut world, 1);
    }
    world.run(500);
    let before = world.job("job").iteration.0;
    let (name, folder, how) = ("job".into(), "/x".into(), Exporting::Once);
    world.order(|key| Request::Export { key, name, folder, how, umask: None }).unwrap();
    world.stall_worker(0);
    driver.iterate(&mut world, 3);
    driver.issue(&mut world, vec![restart_point()]);
    driver.iterate(&mut world, 3);
    world.machines[0].worker.is_instant = true;
    driver.iterate(&mut world, 100);
    for _ in 0..20 {
        driver.run(&mut world, 300);
        world.run_store_requests();
    }
    let is_export = |kind: &EventKind| matches!(kind, EventKind::Exported { .. });
    let export = world.events("job").into_iter().find(|event| is_export(&event.kind));
    assert_eq!(export.unwrap().iteration, Iteration(before + 3));
    assert!(contents(&world).description.record.is_none(), "a restart point needs no record");
}

#[test]
fn an_export_is_resumed_only_if_its_record_adds_up() {
    let (mut world, _driver) = running(3, |_| ());
    let mut sound = contents(&world);
    let record = sound.description.record.clone().unwrap();
    sound.record_tail = vec![0; (record.bytes % u64::from(record.page_bytes)) as usize].into();
    let forgeries: [fn(&mut Contents); 4] = [
        |it| it.record_tail.truncate(1),
        |it| it.description.iteration = u64::MAX / 2,
        |it| it.description.record.as_mut().unwrap().skipped_pages = 0..1,
        |it| it.description.record = None,
    ];
    for forge in forgeries {
        let mut forged = sound.clone();
        forge(&mut forged);
        assert!(resume(&mut world, "again", forged).unwrap_err().contains("cannot resume"));
    }
    assert!(resume(&mut world, "job", sound.clone()).is_err(), "that name is taken");
    (0..2).for_each(|_| resume(&mut world, "again", sound.clone()).unwrap());
    assert_eq!(world.job("again").iteration.0, sound.description.iteration);

    let id = world.job("again").id;
    (0..2).for_each(|_| apply(&mut world, Op::Job(id, JobOp::Imported)));
    let events = world.events("again");
    assert!(matches!(&events[..], [it] if matches!(it.kind, EventKind::Imported { .. })));
    let driver = || Submitted { files: Vec::new(), command: vec!["true".into()] };
    let mut submit =
        || world.order(|key| Request::Submit { key, spec: spec("again"), driver: driver() });
    assert!(submit().is_ok() && submit().is_err(), "it takes one driver");
}

#[test]
fn an_export_is_cut_inside_an_iteration_whose_end_does_not_come() {
    let (mut world, mut driver) = running(3, |_| ());
    let Statement::Block(block) = fixtures::iteration(0) else { unreachable!() };
    driver.issue(&mut world, vec![Statement::Block(Block { ends_iteration: false, ..block })]);
    world.run(3000);
    let (name, folder, how) = ("job".into(), "/x".into(), Exporting::Once);
    world.order(|key| Request::Export { key, name, folder, how, umask: None }).unwrap();
    for _ in 0..45 {
        world.run(1000);
        world.run_store_requests();
    }
    let is_inside = |kind| matches!(kind, EventKind::Exported { inside_iteration: true, .. });
    assert!(world.events("job").into_iter().any(|event| is_inside(event.kind)));
}

#[test]
fn a_suspended_job_holds_no_workers_and_goes_on_from_its_checkpoint() {
    let (mut world, mut driver) = running(3, |_| ());
    let before = world.job("job");
    let suspend = || Op::Job(before.id, JobOp::Suspend { reason: "a test".into() });
    apply(&mut world, Op::Job(before.id, JobOp::Wake));
    (0..2).for_each(|_| apply(&mut world, suspend()));
    let status = world.controller.snapshot().job(before.id).unwrap().status();
    assert_eq!((status.state, status.workers.len()), (JobState::Suspended, 0));
    assert_eq!(status.attempt, before.attempt.next());

    world.fail_over();
    driver.run(&mut world, 5000);
    driver.finish(&mut world);
    let is_suspension = |kind: &EventKind| matches!(kind, EventKind::Suspended { .. });
    assert_eq!(world.events("job").iter().filter(|it| is_suspension(&it.kind)).count(), 1);
    assert_eq!(world.rollbacks("job")[0].0, before.checkpoint.unwrap().0);
}

#[test]
fn a_job_without_a_driver_saves_although_another_waits_unless_a_machine_is_lost() {
    for (has_hung_up, is_lost) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut world, driver) = running(3, |spec| {
            spec.workers = Some(3);
            (spec.checkpoint_every_ms, spec.driver_grace_ms) = (Some(50_000), Some(1000));
        });
        if has_hung_up {
            world.controller.on_closed(driver.conn);
        }
        let next = JobSpec { workers: Some(if is_lost { 2 } else { 3 }), ..spec("next") };
        let mut next = Driver::open(&mut world, next, 6);
        assert_eq!(
            (world.job("next").state, world.job("job").checkpoint),
            (JobState::Queued, None)
        );
        world.machines[2].is_up = !is_lost;
        next.run(&mut world, 10_000);
        next.finish(&mut world);
        let job = world.job("job");
        let saved = (!is_lost).then_some(job.iteration);
        assert_eq!((job.state, job.checkpoint), (JobState::Suspended, saved));
    }
}

#[test]
fn a_job_without_a_driver_saves_its_newer_work_each_time_that_another_waits() {
    let (mut world, mut driver) = running(3, |spec| {
        (spec.checkpoint_every_ms, spec.driver_grace_ms) = (Some(50_000), Some(1000));
    });
    for name in ["second", "third"] {
        let before = world.job("job");
        assert!(before.state == JobState::Running && before.checkpoint < Some(before.iteration));
        let mut next = Driver::open(&mut world, JobSpec { workers: Some(3), ..spec(name) }, 6);
        next.run(&mut world, 10_000);
        next.finish(&mut world);
        let job = world.job("job");
        assert_eq!((job.state, job.checkpoint), (JobState::Suspended, Some(job.iteration)));
        assert!(job.iteration >= before.iteration);
        driver.run(&mut world, 1500);
    }
}

#[test]
fn only_the_last_two_failed_jobs_keep_their_checkpoints() {
    let mut world = World::new(3);
    for name in ["a", "b", "c"] {
        let spec = JobSpec { checkpoint_every_ms: Some(500), ..spec(name) };
        let mut driver = Driver::open(&mut world, spec, 6);
        driver.run(&mut world, 1500);
        driver.say(&mut world, FromDriver::Fail("a mistake".into()));
    }
    let mut retry = |name: &str| world.order(|key| Request::Retry(key, name.into())).is_ok();
    assert_eq!(["a", "b", "c"].map(&mut retry), [false, true, true]);
}

#[test]
fn a_job_keeps_its_incarnation_and_shares_it_with_no_other_of_its_id() {
    let known_as = |world: &World| {
        let state = world.controller.snapshot();
        state.named("job").map(|job| (job.id, job.incarnation)).unwrap()
    };
    let (mut world, mut driver) = running(3, |_| ());
    let first = known_as(&world);
    driver.say(&mut world, FromDriver::Fail("a mistake".into()));
    world.fail_over();
    assert_eq!(known_as(&world), first);
    world.order(|key| Request::Retry(key, "job".into())).unwrap();
    assert_eq!(known_as(&world), first);

    let mut emptied = World::new(3);
    emptied.fail_over();
    Driver::open(&mut emptied, spec("job"), 6);
    let second = known_as(&emptied);
    assert!(second.0 == first.0 && second.1 != first.1);
}
