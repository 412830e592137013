//! A job whose provisional checkpoint is out of reach.

use std::collections::BTreeSet;

use stencil_model::files::{FileChange, FileUse, Version};
use stencil_model::{DriverUse, FieldId, FileNote, PartitionId, Slice, Statement};
use stencil_protocol::client::FromDriver;
use stencil_protocol::status::JobState;

use super::awaited_saves::{is_saved, log_use, read_of, saved, seldom_saving, step_and_ask};
use super::*;

const WIND: Version = Version::Contents { len: 3, hash: 7 };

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
    let found = change.is_none().then_some(WIND);
    log_use(world, driver, FileUse { found, change, ..read_of(world, "/sea/wind", WIND) });
}

/// In tests, the controllers keep 16 MiB of a job's statements.
fn upload(world: &mut World, driver: &mut Driver, mebibytes: usize) {
    let slice = Slice { partition: PartitionId(0), offset: 0, bytes: vec![0; 1 << 19].into() };
    driver.issue(world, vec![Statement::Upload(FieldId(0), vec![slice]); 2 * mebibytes]);
}

#[test]
fn it_goes_on_from_the_saved_checkpoint() {
    let uploading: Work = |world, driver| upload(world, driver, 15);
    for (work, later) in [(NOTHING, NOTHING), (READING, READING), (uploading, NOTHING)] {
        let (mut world, mut driver) = lose_the_provisional_holders(work, later);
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
        |world, driver| upload(world, driver, 17),
    ];
    // In the last, the driver is free to change the file without a word.
    let cases = works.into_iter().map(|work| (work, READING)).chain([(READING, NOTHING)]);
    for (index, (work, later)) in cases.enumerate() {
        let (mut world, mut driver) = lose_the_provisional_holders(work, later);
        assert!(matches!(world.job("job").state, JobState::WaitingForMachines(_)), "{index}");
        driver.connect(&mut world);
        driver.listen(&mut world);
        assert!(driver.has_heard("`stencil export job DIR`"), "{index}: {:?}", driver.notices);
        world.machines[0].is_up = true;
        world.run(10_000);
        driver.finish(&mut world);
    }
}

#[test]
fn it_goes_back_once_its_driver_has_checked_the_inputs_and_saves_before_that_is_let_go() {
    let (mut world, mut driver) = lose_the_provisional_holders(READING, NOTHING);
    driver.connect(&mut world);
    driver.listen(&mut world);
    let (number, files) = driver.input_check.take().unwrap();
    assert_eq!(files, [("/sea/wind".into(), WIND)]);
    let (promised, committed) = (saved(&world), driver.progress.committed);
    driver.iterate(&mut world, 1);
    driver.say(&mut world, FromDriver::InputsUnchanged(number + 1));
    world.run(5000);
    assert!(matches!(world.job("job").state, JobState::WaitingForMachines(_)));

    driver.say(&mut world, FromDriver::InputsUnchanged(number));
    let mut has_gone_back = false;
    for _ in 0..3000 {
        world.run(10);
        driver.listen(&mut world);
        let (saved, holds_script) = (saved(&world), driver.progress.holds_script);
        has_gone_back |= saved < promised;
        assert!(saved >= promised || (holds_script && driver.progress.committed == committed));
    }
    assert!(has_gone_back && !driver.progress.holds_script);
    driver.finish(&mut world);
}

#[test]
fn a_driver_that_has_checked_the_inputs_is_let_go_if_a_holder_returns() {
    let (mut world, mut driver) = lose_the_provisional_holders(READING, NOTHING);
    driver.connect(&mut world);
    driver.listen(&mut world);
    let (number, _) = driver.input_check.take().unwrap();
    world.machines[0].is_up = true;
    world.run(10_000);
    driver.say(&mut world, FromDriver::InputsUnchanged(number));
    world.run(1000);
    driver.listen(&mut world);
    assert!(!driver.progress.holds_script);
    assert!(world.rollbacks("job").iter().all(|(_, why)| !why.contains("provisional")));
    driver.finish(&mut world);
}
