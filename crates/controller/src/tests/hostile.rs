//! A command that made the state machine panic would stop every controller, again at each restart.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use stencil_model::{Change, Edit, FieldId, PartitionId, Selection, Statement, ValueId};
use stencil_protocol::client::{Fetch, FromDriver, Moves, Request, RetryKey};
use stencil_protocol::node::FromNode;
use stencil_protocol::worker::{FromWorker, Loads, PartitionLoad, Report, WorkerFault};
use stencil_protocol::{JobId, Position, RankId};
use xxhash_rust::xxh3::xxh3_64;

use super::*;

/// The message with one byte replaced: by another, or by the largest 32-bit or 64-bit number.
fn mangle<T: Serialize + DeserializeOwned + Clone>(message: &T, dice: u64) -> T {
    let mut bytes = postcard::to_stdvec(message).unwrap();
    let at = (dice >> 32) as usize % bytes.len();
    let other = match dice >> 16 & 3 {
        0 => postcard::to_stdvec(&u32::MAX).unwrap(),
        1 => postcard::to_stdvec(&u64::MAX).unwrap(),
        _ => vec![(dice >> 20 & 7) as u8],
    };
    bytes.splice(at..=at, other);
    postcard::from_bytes(&bytes).unwrap_or_else(|_| message.clone())
}

fn pick<T>(mut options: Vec<T>, dice: u64) -> T {
    options.swap_remove((dice >> 8 & 255) as usize % options.len())
}

fn meddle(world: &mut World, driver: &mut Driver, dice: u64) {
    let key = RetryKey(world.fresh().into());
    match (dice % 5, world.machines[0].worker.logic.assignment) {
        (0, _) => {
            let requests = vec![
                Request::Move { key, name: "job".into(), moves: Moves::Count(2) },
                Request::Move {
                    key,
                    name: "job".into(),
                    moves: Moves::Named(vec![PartitionId(1)], None),
                },
                Request::Drain { key, machine: fixtures::machine_name(1), drained: true },
                Request::Events { name: "job".into(), from: 1, follow: true },
            ];
            world.send(mangle(&pick(requests, dice), dice));
        }
        (1, _) => {
            let edit = Edit {
                add: vec![PartitionId(99)],
                remove: vec![PartitionId(2)],
                ..Edit::default()
            };
            let statements = vec![
                Statement::Change(Change::Edit(edit)),
                Statement::Change(Change::Set([PartitionId(1)].into())),
                Statement::Upload(
                    FieldId(0),
                    vec![stencil_model::Slice::whole((PartitionId(1), Bytes::new()))],
                ),
                fixtures::preamble(3, 3).swap_remove(0),
                fixtures::iteration(5),
            ];
            driver.issue(world, vec![mangle(&pick(statements, dice), dice)]);
        }
        (2, _) => {
            let fetch = FromDriver::Fetch(Fetch {
                after: driver.next(),
                selection: Selection::whole(FieldId(0), Some(vec![PartitionId(1)])),
            });
            let messages = vec![fetch, FromDriver::Issue(driver.next(), Vec::new())];
            world.controller.on_driver(driver.conn, mangle(&pick(messages, dice), dice));
        }
        (3, Some(assignment)) => {
            let (done, values) = (Position(3), vec![(ValueId(1), 1_u64.into())]);
            let load = PartitionLoad { partition: PartitionId(1), iteration_ns: 1, state_bytes: 1 };
            let messages = vec![
                FromWorker::Report(Report {
                    assignment,
                    done,
                    values,
                    busy_us: 1,
                    ungranted_us: 1,
                    state_bytes: 1,
                    histories: None,
                    files: Vec::new(),
                }),
                FromWorker::WorkerFault(assignment, WorkerFault::LinkBroken(RankId(1))),
                FromWorker::Loads(assignment, Loads { partitions: vec![load], ..Loads::default() }),
                FromWorker::Fetched {
                    assignment,
                    position: done,
                    slices: Vec::new(),
                    is_last: true,
                },
            ];
            world.worker_says(0, mangle(&pick(messages, dice), dice));
        }
        _ => {
            let mut messages =
                vec![FromNode::DriverEnded(JobId(0), stencil_protocol::node::DriverEnd::Killed)];
            let packs = world.machines[0].packs.iter();
            messages
                .extend(packs.flat_map(|&pack| [FromNode::Stored(pack, 1), FromNode::Lost(pack)]));
            world.node_says(0, mangle(&pick(messages, dice), dice));
        }
    }
}

#[test]
fn no_message_that_can_be_decoded_causes_a_panic() {
    for seed in 0..8000_u64 {
        let roll = |turn: u64| xxh3_64(&(seed << 8 | turn).to_le_bytes());
        let mut world = World::new(4);
        let spec = JobSpec { checkpoint_every_ms: (seed % 3 > 0).then_some(100), ..spec("job") };
        let mut driver = Driver::open(&mut world, mangle(&spec, roll(0)), 2);
        driver.is_deaf = true;
        for turn in 1..8 {
            driver.iterate(&mut world, 3);
            meddle(&mut world, &mut driver, roll(turn));
            world.run(100);
        }
        world.ask(Request::Status);
        world.fail_over();
    }
}

#[test]
fn huge_texts_are_not_remembered() {
    let (mut world, mut driver) = running(3, |_| {});
    let huge = "é".repeat(1 << 20);
    assert!(world.order(|key| Request::Cancel(key, huge.clone())).is_err());
    assert!(
        world
            .order(|key| Request::Move { key, name: huge.clone(), moves: Moves::Count(1) })
            .is_err()
    );
    driver.say(&mut world, FromDriver::Fail(huge));
    assert!(postcard::to_stdvec(&world.controller.snapshot()).unwrap().len() < 1 << 20);
}
