//! Statements, grants and fetches, with no faults but a driver's.

use bytes::Bytes;
use stencil_model::{Answer, Arg, Failure, FieldId, PartitionId, Selection, Statement};
use stencil_protocol::client::{Fetch, FromDriver, Outcome, Refusal};
use stencil_protocol::node::FromNode;
use stencil_protocol::record::{Entry, Kind};
use stencil_protocol::status::EventKind;
use stencil_protocol::worker::{Order, ToWorker};

use super::*;

/// The messages and bytes of 2,000 iterations.
fn traffic(rows: u32) -> (u64, u64) {
    let mut world = World::new(4);
    world.slow_down();
    let mut driver = Driver::open(&mut world, spec("job"), rows);
    driver.iterate(&mut world, 100);
    world.run(1000);
    let before = world.job("job").traffic;
    driver.iterate(&mut world, 2000);
    driver.finish(&mut world);
    let after = world.job("job").traffic;
    assert_eq!(after.blocks_sent, 1);
    (after.messages - before.messages, after.bytes - before.bytes)
}

#[test]
fn traffic_does_not_grow_with_partitions() {
    let (messages, bytes) = traffic(10);
    assert_eq!(traffic(100), (messages, bytes));
    assert!(messages <= 4 * 2 * (2000 / 8 + 3), "grants are not full: {messages} messages");
}

#[test]
fn a_driver_that_waits_for_each_block_waits_for_no_timer() {
    let mut world = World::new(2);
    let mut driver = Driver::open(&mut world, spec("job"), 2);
    for iteration in 1..=50 {
        driver.iterate(&mut world, 1);
        assert_eq!(driver.values, iteration);
    }
}

#[test]
fn nothing_is_granted_or_announced_before_it_is_logged() {
    let (mut world, mut driver) = running(3, |_| ());
    let (sent, committed) = (world.sent.len(), driver.progress.committed);
    world.log_stalled = true;
    driver.run(&mut world, 500);
    assert_eq!((world.sent.len(), driver.progress.committed), (sent, committed));
    world.log_stalled = false;
    driver.finish(&mut world);
}

#[test]
fn the_slowest_rank_holds_back_the_commit_and_the_grants() {
    let (mut world, mut driver) = running(3, |_| ());
    let (committed, sent) = (driver.progress.iterations, world.sent.len());
    world.stall_worker(2);
    driver.iterate(&mut world, 5000);
    driver.run(&mut world, 500);
    assert_eq!(driver.progress.iterations, committed);
    assert!(world.sent.len() - sent < 30 && !world.throttled);
    driver.iterate(&mut world, 20_000);
    assert!(world.throttled);
    world.machines[2].worker.is_instant = true;
    driver.finish(&mut world);
    assert!(!world.throttled);
}

#[test]
fn no_grant_names_a_value_that_a_worker_was_told_to_forget() {
    let mut world = World::new(2);
    world.slow_down();
    let mut driver = Driver::open(&mut world, spec("job"), 2);
    driver.iterate(&mut world, 300);
    driver.finish(&mut world);
    let (mut forgotten, mut named) = (0, 0);
    for (_, message) in world.sent.iter().filter(|(machine, _)| *machine == 0) {
        let ToWorker::Grant(grant) = message else { continue };
        forgotten = forgotten.max(grant.values_logged.0);
        for entry in grant.entries.iter() {
            if let Order::Instantiate(instance) = &entry.order
                && let Arg::Value(value) = instance.args[1]
            {
                assert!(value.0 >= forgotten);
                named += 1;
            }
        }
    }
    assert!(named > 100 && forgotten > 100);
}

#[test]
fn without_templates_every_block_is_sent_whole() {
    let (mut world, _) = running(2, |spec| spec.templates = false);
    let traffic = world.job("job").traffic;
    assert!(traffic.blocks_sent > 50 && traffic.blocks_replayed == 0);
}

#[test]
fn an_upload_too_large_for_one_entry_reaches_its_owner_alone() {
    let (mut world, mut driver) = running(3, |_| ());
    world.sent.clear();
    let piece = (PartitionId(5), Bytes::from(vec![7; 20 << 20]));
    driver.issue(
        &mut world,
        vec![Statement::Upload(FieldId(0), vec![stencil_model::Slice::whole(piece.clone())])],
    );
    let [(machine, ToWorker::Grant(grant))] = &world.sent[..] else { panic!("not one grant") };
    assert!(world.machines[*machine].worker.logic.partitions.contains(&piece.0));
    assert!(
        grant.entries[0].order
            == Order::Upload(FieldId(0), vec![stencil_model::Slice::whole(piece)])
    );
    driver.finish(&mut world);
}

#[test]
fn a_fetch_is_ordered_again_after_a_rollback() {
    let (mut world, mut driver) = running(3, |_| ());
    world.stall_worker(1);
    driver.say(
        &mut world,
        FromDriver::Fetch(Fetch {
            after: driver.next(),
            selection: Selection::whole(FieldId(0), None),
        }),
    );
    assert_eq!((driver.fetched.len(), driver.fetches_done), (16, 0));
    world.kill_worker(1, Vec::new());
    world.run(1000);
    driver.listen(&mut world);
    assert_eq!((driver.fetched.len(), driver.fetches_done), (16 + 24, 1));
}

#[test]
fn an_invalid_statement_fails_the_job() {
    let (mut world, mut driver) = running(1, |_| ());
    driver.issue(&mut world, vec![Statement::Upload(FieldId(9), Vec::new())]);
    assert!(matches!(driver.outcome, Some(Outcome::Failed(Failure::Invalid(_)))));
    assert_eq!(world.shares(), [0]);
}

#[test]
fn a_driver_that_is_run_again_is_fed_the_record() {
    let (mut world, mut first) = running(3, |_| ());
    let entry = Entry { kind: Kind::Answer, word: 3, bytes: Bytes::from_static(&[1; 8]) };
    let chunk = Answer::Included([&entry.header()[..], &entry.bytes].concat().into());
    first.issue(&mut world, vec![Statement::Fetched(chunk.clone())]);
    first.run(&mut world, 2000);

    let mut second = Driver::open(&mut world, spec("job"), 6);
    first.listen(&mut world);
    assert_eq!(first.refusal, Some(Refusal::Replaced("job".into())));
    second.say(&mut world, FromDriver::ReadRecord(0));
    let entries: Vec<_> = std::iter::from_fn(|| Entry::take(&mut second.record).unwrap()).collect();
    let kinds = entries.iter().map(|entry| entry.kind);
    assert!(kinds.eq(first.issued.iter().map(Kind::of)));
    let of_kind = |kind| entries.iter().filter(move |entry| entry.kind == kind);
    assert!(of_kind(Kind::Iteration).flat_map(Entry::scalars).map(|it| it.u64()).eq(0..175));
    assert!(of_kind(Kind::Answer).map(|entry| &entry.bytes).eq([&entry.bytes]));

    world.sent.clear();
    second.iterate(&mut world, 75);
    second.issue(&mut world, vec![Statement::Fetched(chunk)]);
    second.iterate(&mut world, 100);
    assert!(world.sent.is_empty());
    first.connect(&mut world);
    second.finish(&mut world);
}

#[test]
fn the_replicated_state_does_not_grow_with_the_iterations() {
    let (mut world, mut driver) = running(3, |spec| spec.record_page_bytes = 16 << 10);
    let mut size_after = |iterations: u64| {
        for _ in 0..iterations / 2000 {
            driver.iterate(&mut world, 2000);
            world.run(1500);
            world.run_store_requests();
            driver.listen(&mut world);
        }
        let state = world.controller.snapshot();
        let job = state.live.values().next().unwrap();
        stencil_protocol::encoded_len(&job.history)
    };
    let (early, late) = (size_after(20_000), size_after(40_000));
    // Each of the later iterations has a value, which alone takes 9 bytes.
    assert!(late < early + 40_000, "it grew from {early} to {late} bytes");
}

#[test]
fn two_machines_with_full_disks_do_not_hold_a_driver_back_for_ever() {
    let (mut world, mut driver) = running(2, |_| ());
    world.machines.iter_mut().for_each(|machine| machine.is_full = true);
    let piece = (PartitionId(5), Bytes::from(vec![7; 8 << 20]));
    for _ in 0..130 {
        driver.issue(
            &mut world,
            vec![Statement::Upload(FieldId(0), vec![stencil_model::Slice::whole(piece.clone())])],
        );
        world.run(100);
    }
    world.run(10_000);
    assert!(!world.throttled);
    world.kill_worker(0, Vec::new());
    driver.finish(&mut world);
}

/// This driver keeps no copy of the record, like one that has fetched more than it can keep.
#[test]
fn a_job_whose_record_is_lost_reports_no_checkpoint_and_still_finishes() {
    let (mut world, mut driver) = running(3, |spec| spec.record_page_bytes = 256);
    let saves = |world: &mut World| {
        let events = world.events("job").into_iter();
        events.filter(|event| matches!(event.kind, EventKind::CheckpointSaved { .. })).count()
    };
    driver.run(&mut world, 3000);
    world.run_store_requests();
    driver.run(&mut world, 1000);
    let page = *world.machines[0].packs.iter().find(|pack| pack.checkpoint.0 >> 63 == 1).unwrap();
    for machine in 0..3 {
        world.machines[machine].packs.remove(&page);
        world.node_says(machine, FromNode::Lost(page));
    }
    driver.run(&mut world, 1500);
    let (saves_before, reported) = (saves(&mut world), world.job("job").checkpoint.unwrap());
    driver.run(&mut world, 20_000);
    assert_eq!((saves(&mut world), world.job("job").checkpoint), (saves_before, None));
    assert!(driver.has_heard("no new driver could continue it"));

    // The last checkpoint that was reported is kept, and a lost worker takes the job back to it.
    world.kill_worker(0, Vec::new());
    driver.run(&mut world, 5000);
    assert_eq!(world.rollbacks("job")[0].0, reported.0);

    world.store_pack(1, page);
    driver.run(&mut world, 1500);
    assert!(world.job("job").checkpoint >= Some(reported));
    driver.run(&mut world, 5000);
    assert!(saves(&mut world) > saves_before && world.job("job").checkpoint.is_some());
    driver.finish(&mut world);
}
