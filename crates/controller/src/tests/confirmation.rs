//! Holders that go while the last copies of a checkpoint are still being written.

use stencil_model::Iteration;

use super::*;

/// A checkpoint is pending. Machine 0 has reported its copies and then fallen silent, and only
/// after that has machine 2 synced its own. Returns the checkpoint before it too.
fn one_falls_silent_before_the_last_copy() -> (World, Driver, Option<Iteration>) {
    let (mut world, mut driver) = running(3, |_| ());
    world.machines[2].unsynced = Some(Vec::new());
    driver.run(&mut world, 1500);
    let before = world.job("job").checkpoint;
    world.machines[0].is_up = false;
    world.run(500);
    let late = world.machines[2].unsynced.take().unwrap();
    assert!(!late.is_empty());
    late.into_iter().for_each(|pack| world.store_pack(2, pack));
    world.run(500);
    (world, driver, before)
}

#[test]
fn copies_that_were_never_on_three_machines_at_once_are_not_saved() {
    let (mut world, _driver, before) = one_falls_silent_before_the_last_copy();
    world.run(60_000);
    assert_eq!(world.job("job").checkpoint, before);
}

#[test]
fn a_holder_that_was_only_paused_delays_the_checkpoint() {
    let (mut world, _driver, before) = one_falls_silent_before_the_last_copy();
    assert_eq!(world.job("job").checkpoint, before);
    world.machines[0].is_up = true;
    world.run(100);
    assert!(world.job("job").checkpoint > before);
}

#[test]
fn a_holder_that_connects_again_is_asked_again() {
    let (mut world, _driver, before) = one_falls_silent_before_the_last_copy();
    let machine = &mut world.machines[0];
    (machine.is_up, machine.conn) = (true, None);
    world.run(100);
    assert!(world.job("job").checkpoint > before);
}

#[test]
fn a_holder_that_comes_back_empty_does_not_count() {
    let (mut world, _driver, before) = one_falls_silent_before_the_last_copy();
    let machine = &mut world.machines[0];
    (machine.is_up, machine.conn, machine.unsynced) = (true, None, Some(Vec::new()));
    machine.packs.clear();
    world.run(10_000);
    assert_eq!(world.job("job").checkpoint, before);
}
