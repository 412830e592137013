//! Checkpoints that leave out a field because later statements overwrite it.

use stencil_model::{Block, Body, FieldId, Launch, Op, Statement};
use stencil_protocol::status::EventKind;

use super::*;

const FIELD: FieldId = FieldId(0);

/// A job that overwrites its field in every iteration. One worker was stuck for `stuck_ms`, has then
/// done its orders up to a checkpoint, and is stuck again before the next iteration.
fn stuck_behind_a_checkpoint(stuck_ms: u64) -> (World, Driver) {
    let mut world = World::new(3);
    world.slow_down();
    let spec =
        JobSpec { checkpoint_every_ms: Some(1000), work_lost_max_ms: Some(4000), ..spec("job") };
    let mut driver = Driver::open(&mut world, spec, 6);
    let launch = Launch { writes: vec![FIELD], outputs: vec![FIELD], ..Launch::default() };
    let body = Body { ops: vec![Op::Launch(launch)], registers: 0 };
    let block = Statement::Block(Block {
        body,
        args: Vec::new(),
        ends_iteration: true,
        ..Block::default()
    });
    driver.issue(&mut world, vec![block; 2000]);
    world.run(100);
    world.machines[0].worker.is_stuck = true;
    world.run(stuck_ms);
    for message in std::mem::take(&mut world.machines[0].worker.unread) {
        world.deliver(0, message);
    }
    world.run(500);
    (world, driver)
}

/// What each saved checkpoint left out.
fn left_out(world: &mut World) -> Vec<Vec<FieldId>> {
    let saved = world.events("job").into_iter().filter_map(|event| match event.kind {
        EventKind::CheckpointSaved { left_out, .. } => Some(left_out),
        _ => None,
    });
    saved.collect()
}

#[test]
fn it_is_not_saved_until_the_overwriting_launch_is_committed() {
    let (mut world, _driver) = stuck_behind_a_checkpoint(1500);
    assert!(left_out(&mut world).is_empty());
    world.machines[0].worker.is_stuck = false;
    world.run(200);
    assert_eq!(left_out(&mut world)[0], [FIELD]);
}

#[test]
fn a_job_that_is_held_back_takes_a_complete_one_instead() {
    let (mut world, _driver) = stuck_behind_a_checkpoint(8000);
    world.machines[0].worker.is_stuck = false;
    world.run(200);
    assert_eq!(left_out(&mut world), [Vec::new()]);
    assert!(Some(world.job("job").iteration) > world.job("job").checkpoint);
}
