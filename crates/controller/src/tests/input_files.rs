//! Checkpoints that a driver waits for, so that it can change the files which kernels have read.

use stencil_protocol::client::FromDriver;

use super::*;

fn is_saved(world: &mut World, driver: &mut Driver, ms: u64) -> bool {
    world.run(ms);
    driver.listen(world);
    driver.progress.saved == driver.next()
}

fn step_and_ask(world: &mut World, driver: &mut Driver) {
    driver.iterate(world, 1);
    driver.say(world, FromDriver::AwaitSave(driver.next()));
}

fn seldom_saving() -> (World, Driver) {
    running(3, |spec| (spec.checkpoint_every_ms, spec.work_lost_max_ms) = (Some(1 << 30), None))
}

#[test]
fn a_driver_waits_out_full_disks_and_is_told_why() {
    let (mut world, mut driver) = seldom_saving();
    world.machines.iter_mut().for_each(|machine| machine.is_full = true);
    step_and_ask(&mut world, &mut driver);
    assert!(!is_saved(&mut world, &mut driver, 120_000));
    assert!(driver.has_heard("may then change files"));
    world.machines.iter_mut().for_each(|machine| machine.is_full = false);
    assert!(is_saved(&mut world, &mut driver, 600_000));
}

#[test]
fn a_slow_checkpoint_is_followed_by_interim_ones_which_are_not_reported() {
    let (mut world, mut driver) = seldom_saving();
    world.machines[2].unsynced = Some(Vec::new());
    step_and_ask(&mut world, &mut driver);
    assert!(!is_saved(&mut world, &mut driver, 2500));
    let late = world.machines[2].unsynced.take().unwrap();
    late.into_iter().for_each(|pack| world.store_pack(2, pack));
    assert!(is_saved(&mut world, &mut driver, 500));
    let proved = world.job("job").checkpoint;
    assert!(proved.is_some());

    step_and_ask(&mut world, &mut driver);
    assert!(is_saved(&mut world, &mut driver, 500));
    assert_eq!(world.job("job").checkpoint, proved);

    world.run(40_000);
    step_and_ask(&mut world, &mut driver);
    assert!(is_saved(&mut world, &mut driver, 500));
    assert!(world.job("job").checkpoint > proved);
}
