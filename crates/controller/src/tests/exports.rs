//! Which export a request gets, what it is told, and how exports follow each other.

use stencil_model::Failure;
use stencil_protocol::Incarnation;
use stencil_protocol::client::{Exporting, FromDriver, Receipt, Reply, Request, RetryKey};
use stencil_protocol::export::{Description, ExportId};
use stencil_protocol::node::{FromNode, StoreRequestId, StoreRequestTarget};
use stencil_protocol::status::{EventKind, JobState};

use super::*;
use crate::Command;
use crate::state::{Ask, Exported, JobOp, Op};

pub(super) fn export(key: u128, folder: &str, how: Exporting) -> Request {
    Request::Export {
        key: RetryKey(key),
        name: "job".into(),
        folder: folder.into(),
        how,
        umask: None,
    }
}

fn receipt(world: &mut World, key: u128) -> Option<Receipt> {
    let Reply::Receipt(receipt) = world.ask(Request::Receipt(RetryKey(key))) else { panic!() };
    receipt
}

fn work(world: &mut World, driver: &mut Driver) {
    for _ in 0..20 {
        driver.run(world, 300);
        world.run_store_requests();
    }
}

/// Applies a command of a leader whose clock was an hour ahead.
fn apply_ahead(world: &mut World, op: Op) {
    let (time_ms, incarnation) = (world.now_ms + 3_600_000, Incarnation(77));
    world.apply_unproposed(Command { time_ms, incarnation, op });
}

/// The id and the description of the job's next export.
fn next_export(world: &World) -> (ExportId, Description) {
    let state = world.controller.snapshot();
    let job = state.shelf.front().or(state.named("job")).unwrap();
    let id = job.next_export_id();
    (id, Description { id: Some(id), ..job.export_contents().unwrap().description })
}

#[test]
fn each_export_is_answered_under_its_own_key_whatever_becomes_of_the_job() {
    let (mut world, mut driver) = running(3, |_| ());
    world.ask(export(9001, "/first", Exporting::Once));
    work(&mut world, &mut driver);
    world.ask(export(9002, "/second", Exporting::Once));
    let first = receipt(&mut world, 9001);
    assert!(
        matches!(&first, Some(Receipt::Exported { folder, .. }) if folder.starts_with("/first/"))
    );
    assert_eq!(receipt(&mut world, 9002), Some(Receipt::Exporting));

    driver.say(&mut world, FromDriver::Fail("a mistake".into()));
    world.order(|key| Request::Retry(key, "job".into())).unwrap();
    assert_eq!(receipt(&mut world, 9002), Some(Receipt::Exporting));
    world.order(|key| Request::Cancel(key, "job".into())).unwrap();
    assert_eq!(receipt(&mut world, 9002), Some(Receipt::Failed("the job ended first".into())));
    assert_eq!([9001, 9003].map(|key| receipt(&mut world, key)), [first, None]);
}

#[test]
fn a_new_leader_repeats_an_export_in_its_folder_and_a_failed_one_is_then_discarded() {
    let (mut world, mut driver) = running(3, |_| ());
    work(&mut world, &mut driver);
    let (id, failure) = (world.job("job").id, Failure::Driver("a mistake".into()));
    apply_ahead(&mut world, Op::Job(id, JobOp::Fail(failure)));
    let fail_next = |world: &mut World| -> Vec<StoreRequestId> {
        world.run(10_000);
        let mut failed = Vec::new();
        for index in 0..3 {
            for id in std::mem::take(&mut world.machines[index].store_requests) {
                world.node_says(index, FromNode::StoreRequestDone(id.clone(), Err("full".into())));
                failed.push(id);
            }
        }
        failed
    };
    assert_eq!(world.ask(export(9001, "/x", Exporting::Once)), Reply::Accepted);
    let draft = fail_next(&mut world);
    assert!(matches!(&draft[..], [it] if it.target == StoreRequestTarget::Draft), "{draft:?}");
    world.fail_over();
    (0..3).for_each(|_| assert_eq!(fail_next(&mut world), draft));
    // The order to discard the folder waits until no leader can use that again.
    world.log_stalled = true;
    assert_eq!(fail_next(&mut world), []);
    world.log_stalled = false;
    assert_eq!(fail_next(&mut world), draft);
    assert!(matches!(receipt(&mut world, 9001), Some(Receipt::Failed(_))));
    world.ask(export(9002, "/x", Exporting::Once));
    assert_ne!(fail_next(&mut world)[0].folder, draft[0].folder);
}

#[test]
fn a_jobs_exports_follow_each_other_whatever_the_clocks_say() {
    let (mut world, _driver) = running(3, |_| ());
    let (id, mut earlier) = (world.job("job").id, Vec::new());
    let ended = || JobOp::Exported(Exported { request: None, outcome: Err("a test".into()) });
    let mut export = |world: &mut World| {
        let (next, description) = next_export(world);
        assert!(earlier.iter().all(|it| description.descends_from(it)));
        let replaced = earlier.iter().filter(|it: &&ExportId| it.precedes(&next)).count();
        earlier.push(next);
        apply_ahead(world, Op::Job(id, ended()));
        replaced
    };
    export(&mut world);
    apply_ahead(&mut world, Op::Job(id, JobOp::Suspend { reason: "a test".into() }));
    apply_ahead(&mut world, Op::Job(id, JobOp::Wake));
    world.run(5000);
    assert_eq!(export(&mut world), 1);
    apply_ahead(&mut world, Op::Recovered);
    assert_eq!(export(&mut world), 0);
    apply_ahead(&mut world, Op::Job(id, JobOp::Fail(Failure::Driver("no".into()))));
    assert_eq!([export(&mut world), export(&mut world)], [0, 1]);
}

#[test]
fn exports_go_on_after_a_leader_whose_clock_was_ahead() {
    let (mut world, _driver) = running(3, |_| ());
    let id = world.job("job").id;
    world.ask(export(9001, "/x", Exporting::Every(1000)));
    let ended = Exported { request: Some(1), outcome: Err("a test".into()) };
    apply_ahead(&mut world, Op::Job(id, JobOp::Exported(ended)));
    for _ in 0..20 {
        world.run(300);
        world.run_store_requests();
    }
    let is_periodic = |kind| matches!(kind, EventKind::Exported { requested: false, .. });
    assert!(world.events("job").into_iter().any(|event| is_periodic(event.kind)));

    let request = Box::new(Ask::Request(export(9002, "/x", Exporting::Once)));
    apply_ahead(&mut world, Op::Ask(RetryKey(9002), Default::default(), request));
    let state = world.controller.snapshot();
    assert!(!state.named("job").unwrap().exports.may_wait(world.now_ms + 60_000));
}

#[test]
fn a_failed_jobs_fallback_outranks_the_exports_before_it_and_no_later_one() {
    let (mut world, mut driver) = running(3, |_| ());
    let (earlier, _) = next_export(&world);
    driver.run(&mut world, 3000);
    world.machines[2].is_up = false;
    super::awaited_saves::step_and_fill_ledger(&mut world, &mut driver);
    world.run(30_000);
    let (provisional, _) = next_export(&world);
    driver.say(&mut world, FromDriver::Fail("a mistake".into()));

    world.machines.iter_mut().for_each(|machine| machine.is_up = !machine.is_up);
    world.fail_over();
    world.run(10_000);
    world.ask(export(9001, "/x", Exporting::Once));
    world.run(1000);
    let description = world.machines[2].draft.take().unwrap();
    assert!((earlier.iteration + 1..provisional.iteration).contains(&description.iteration));
    assert!(description.descends_from(&earlier) && !description.descends_from(&provisional));
    assert!(!earlier.precedes(&description.id.unwrap()));
}

#[test]
fn the_export_of_a_job_that_waits_for_its_checkpoint_fails_and_names_the_holders() {
    let (mut world, mut driver) = running(6, |_| ());
    driver.run(&mut world, 3000);
    let state = world.controller.snapshot();
    let pack = state.named("job").unwrap().checkpoints.manifest.saved_packs().next().unwrap();
    world.machines.iter_mut().for_each(|machine| machine.is_up = !machine.packs.contains(&pack));
    driver.run(&mut world, 20_000);
    let JobState::WaitingForMachines(holders) = world.job("job").state else { panic!() };
    world.ask(export(9001, "/x", Exporting::Once));
    driver.run(&mut world, 35_000);
    let said = format!("{:?}", receipt(&mut world, 9001));
    assert!(holders.iter().all(|it| said.contains(&it.to_string())), "{said}");
}

#[test]
fn periodic_exports_go_on_with_two_machines() {
    let (mut world, mut driver) = running(2, |_| ());
    world.ask(export(9001, "/periodic", Exporting::Every(10_000)));
    for _ in 0..600 {
        driver.run(&mut world, 100);
        world.run_store_requests();
    }
    let events = world.events("job");
    let exported = events.iter().filter(|it| matches!(it.kind, EventKind::Exported { .. }));
    let iterations: Vec<_> = exported.map(|it| it.iteration).collect();
    assert!(iterations.len() >= 5 && iterations.is_sorted_by(|a, b| a < b), "{iterations:?}");
}

#[test]
fn exports_to_other_folders_do_not_put_off_the_periodic_ones() {
    let (mut world, mut driver) = running(3, |_| ());
    world.ask(export(9001, "/periodic", Exporting::Every(10_000)));
    work(&mut world, &mut driver);
    for key in 10_000..10_600 {
        // Most are refused, since one is under way. So each follows the last with no gap.
        world.ask(export(key, "/plot", Exporting::Once));
        driver.run(&mut world, 100);
        world.run_store_requests();
    }
    let events = world.events("job");
    let [periodic, plots] = ["/periodic/", "/plot/"].map(|parent| {
        let kinds = events.iter().map(|event| &event.kind);
        kinds
            .filter(
                |it| matches!(it, EventKind::Exported { folder, .. } if folder.starts_with(parent)),
            )
            .count()
    });
    assert!((5..=8).contains(&periodic) && plots > 10, "{periodic} and {plots}");
}

#[test]
fn exports_of_two_continuations_of_one_log_outrank_only_those_from_before_they_parted() {
    let (mut world, _) = running(3, |_| ());
    let (common, backup) = (next_export(&world).0, world.controller.snapshot());
    let [lost, present] = [(); 2].map(|()| {
        world.restore(&backup);
        world.run(5000);
        let (id, description) = next_export(&world);
        // As it will be once the next checkpoint is saved.
        let id = ExportId { checkpoint: description.skipped_checkpoints.last().unwrap().end, ..id };
        (id, Description { id: Some(id), ..description })
    });
    assert!(lost.1.descends_from(&common) && present.1.descends_from(&common));
    assert!(lost.0.precedes(&present.0) || present.0.precedes(&lost.0));
    assert!(!lost.1.descends_from(&present.0) && !present.1.descends_from(&lost.0));
}
