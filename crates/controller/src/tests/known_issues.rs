//! Promises about saved work that are known to be broken.

use stencil_model::{FieldId, PartitionId, Slice, Statement};
use stencil_protocol::status::JobState;

use super::*;

/// Saves on three machines, loses all but `left`, and then uploads more than the history may hold.
fn upload_much_on(left: usize) -> (World, Driver) {
    let (mut world, mut driver) = running(3, |_| ());
    world.run(3000);
    world.machines[left..].iter_mut().for_each(|machine| machine.is_up = false);
    let slice = Slice { partition: PartitionId(0), offset: 0, bytes: vec![0; 1 << 19].into() };
    driver.issue(&mut world, vec![Statement::Upload(FieldId(0), vec![slice]); 40]);
    driver.iterate(&mut world, 1);
    world.run(70_000);
    driver.listen(&mut world);
    (world, driver)
}

#[test]
#[ignore = "a known issue, which testing/known_issues runs"]
fn a_job_that_uploads_much_goes_on_with_one_machine() {
    let (_, driver) = upload_much_on(1);
    assert!(!driver.progress.is_full, "the driver is held back");
}

#[test]
#[ignore = "a known issue, which testing/known_issues runs"]
fn a_job_that_uploads_much_outlives_both_provisional_holders() {
    let (mut world, driver) = upload_much_on(2);
    assert!(!driver.progress.is_full);
    world.machines.iter_mut().for_each(|machine| machine.is_up = false);
    world.run(10_000);
    world.machines[2].is_up = true;
    world.run(70_000);
    let state = world.job("job").state;
    assert!(state == JobState::Running, "{state:?}");
}
