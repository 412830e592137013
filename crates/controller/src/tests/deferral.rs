//! Checkpoints that fall due while a driver waits for a kernel's files.

use stencil_model::{Block, Body, FileNote, KernelId, Launch, Op, Statement};

use stencil_protocol::client::Update;

use super::*;

fn awaited_launch() -> Vec<Statement> {
    let launch = Launch { writes: vec![stencil_model::FieldId(0)], ..Launch::default() };
    let Statement::Block(iteration) = fixtures::iteration(0) else { unreachable!() };
    let Op::Launch(Launch { params, halos, .. }) = iteration.body.ops[0].clone() else { panic!() };
    let body = Body { ops: vec![Op::Launch(Launch { params, halos, ..launch })], registers: 0 };
    let block = Block { body, ends_iteration: false, ..iteration };
    vec![Statement::Files(vec![FileNote::Awaited(vec![KernelId(0)])]), Statement::Block(block)]
}

/// A job that has saved all its work, and has then begun to wait.
fn waiting() -> (World, Driver) {
    let (mut world, mut driver) = running(3, |_| {});
    world.run(3000);
    driver.issue(&mut world, awaited_launch());
    (world, driver)
}

fn saved_after(world: &mut World, driver: &mut Driver, ms: u64) -> u64 {
    world.run(ms);
    driver.listen(world);
    assert_eq!((&driver.outcome, &driver.refusal), (&None, &None));
    world.controller.snapshot().job(JobId(0)).unwrap().history.base.statement.0
}

#[test]
fn a_checkpoint_is_put_off_to_the_scripts_next_cut_though_another_wait_follows_at_once() {
    for changes_leader in [false, true] {
        let (mut world, mut driver) = waiting();
        let before = driver.next().0 - 2;
        assert_eq!(saved_after(&mut world, &mut driver, 4000), before);
        if changes_leader {
            world.fail_over();
            driver.connect(&mut world);
        }
        let iteration = fixtures::iteration(driver.progress.iterations.0);
        driver.issue(&mut world, [vec![iteration], awaited_launch()].concat());
        assert_eq!(saved_after(&mut world, &mut driver, 4000), before + 3);
    }
}

#[test]
fn a_driver_that_stays_there_has_its_work_saved_all_the_same() {
    let (mut world, mut driver) = waiting();
    assert_eq!(saved_after(&mut world, &mut driver, 13_000), driver.next().0);
}

#[test]
fn so_has_one_that_makes_no_other_cut() {
    let (mut world, mut driver) = waiting();
    let first = driver.next().0;
    for _ in 0..26 {
        driver.issue(&mut world, awaited_launch());
        world.run(500);
    }
    assert!(saved_after(&mut world, &mut driver, 0) > first);
}

#[test]
fn and_a_job_that_must_save_to_be_suspended_does_so_at_once() {
    let (mut world, mut driver) = waiting();
    world.run(2000);
    world
        .order(|key| Request::Update { key, name: "job".into(), update: Update::Suspend })
        .unwrap();
    assert_eq!(saved_after(&mut world, &mut driver, 1000), driver.next().0);
}
