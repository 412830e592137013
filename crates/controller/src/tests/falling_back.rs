//! A job whose provisional checkpoint is out of reach.

use std::collections::BTreeSet;

use stencil_model::files::{FileChange, FileUse};
use stencil_model::{DriverUse, FieldId, FileNote, PartitionId, Serial, Slice, Statement};
use stencil_protocol::status::JobState;

use super::input_files::{is_saved, seldom_saving, step_and_ask};
use super::*;
use crate::state::{AttemptOp, Command, Op};

type Work = fn(&mut World, &mut Driver);
const NOTHING: Work = |_, _| ();
const READING: Work = |world, driver| let_a_task_use_a_file(world, driver, None);

/// Saves on three machines, does `work`, saves on two, does `later`, and then keeps only the third.
fn lose_the_provisional_holders(work: Work, later: Work) -> (World, Driver) {
    let (mut world, mut driver) = seldom_saving();
    step_and_ask(&mut world, &mut driver);
    assert!(is_saved(&mut world, &mut driver, 500));
    world.machines[2].is_up = false;
    for _ in 0..2 {
        step_and_ask(&mut world, &mut driver);
        assert!(is_saved(&mut world, &mut driver, 30_000));
    }
    work(&mut world, &mut driver);
    step_and_ask(&mut world, &mut driver);
    assert!(is_saved(&mut world, &mut driver, 30_000));
    driver.iterate(&mut world, 1);
    world.run(100);
    later(&mut world, &mut driver);
    world.machines.iter_mut().for_each(|machine| machine.is_up = false);
    world.run(10_000);
    world.machines[2].is_up = true;
    world.run(30_000);
    (world, driver)
}

fn let_a_task_use_a_file(world: &mut World, driver: &mut Driver, change: Option<FileChange>) {
    let state = world.controller.snapshot();
    let job = &state.live[&JobId(0)];
    let (attempt, block) = (job.attempt, job.committed.record - 1);
    let used = FileUse {
        serial: Serial { block, launch: 0 },
        kernel: Default::default(),
        partition: PartitionId(0),
        path: "/sea/wind".into(),
        found: None,
        change,
        left: None,
        set_up: None,
    };
    let op = Op::Attempt { job: JobId(0), attempt, op: AttemptOp::Files(block + 1, vec![used]) };
    world.apply_unproposed(Command { time_ms: world.now_ms, incarnation: <_>::default(), op });
    world.run(100);
    driver.connect(world);
}

#[test]
fn it_goes_on_from_the_saved_checkpoint() {
    for work in [NOTHING, READING] {
        let (mut world, mut driver) = lose_the_provisional_holders(work, work);
        let saved = world.job("job").checkpoint.unwrap();
        let rollbacks = world.rollbacks("job");
        let fallen = rollbacks.iter().find(|(_, why)| why.contains("provisional"));
        assert_eq!(fallen.map(|(iteration, _)| *iteration), Some(saved.0), "{rollbacks:?}");

        world.fail_over();
        let abandoned: BTreeSet<_> = &world.machines[0].packs - &world.machines[2].packs;
        world.machines.iter_mut().for_each(|machine| machine.is_up = true);
        world.run(10_000);
        driver.connect(&mut world);
        step_and_ask(&mut world, &mut driver);
        assert!(is_saved(&mut world, &mut driver, 30_000));
        assert!(world.job("job").checkpoint > Some(saved));
        assert!(!abandoned.is_empty() && world.machines[0].packs.is_disjoint(&abandoned));
        driver.finish(&mut world);
    }
}

#[test]
fn it_waits_if_the_work_since_cannot_be_repeated() {
    let works: [Work; 3] = [
        |world, driver| let_a_task_use_a_file(world, driver, Some(FileChange::Removed)),
        |world, driver| {
            let_a_task_use_a_file(world, driver, None);
            let (path, how) = ("/sea/wind".into(), DriverUse::Written(None));
            let note = FileNote::Used { path, how, known: u64::MAX, is_lasting: false };
            driver.issue(world, vec![Statement::Files(vec![note])]);
        },
        |world, driver| {
            let bytes = vec![0; 1 << 19].into();
            let slice = Slice { partition: PartitionId(0), offset: 0, bytes };
            driver.issue(world, vec![Statement::Upload(FieldId(0), vec![slice]); 10]);
        },
    ];
    // In the last, the driver is free to change the file without a word.
    let cases = works.into_iter().map(|work| (work, READING)).chain([(READING, NOTHING)]);
    for (index, (work, later)) in cases.enumerate() {
        let (mut world, mut driver) = lose_the_provisional_holders(work, later);
        assert!(matches!(world.job("job").state, JobState::WaitingForMachines(_)), "{index}");
        world.machines[0].is_up = true;
        world.run(10_000);
        driver.finish(&mut world);
    }
}
