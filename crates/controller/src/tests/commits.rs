//! When finished work is committed, and when a driver hears of its values.

use stencil_model::ValueId;
use stencil_protocol::client::FromDriver;
use stencil_protocol::status::EventKind;

use super::*;
use crate::TICK_MS;

/// A job with a long backlog, whose workers finish a grant of eight blocks in every tick.
fn steady() -> (World, Driver) {
    let mut world = World::new(3);
    world.slow_down();
    let never = Some(u64::from(u32::MAX));
    let spec = JobSpec { checkpoint_every_ms: never, balance: false, ..spec("job") };
    let mut driver = Driver::open(&mut world, spec, 6);
    driver.iterate(&mut world, 8000);
    world.run(2000);
    (world, driver)
}

fn commits(world: &mut World) -> usize {
    world.events("job").iter().filter(|event| event.kind == EventKind::Committed).count()
}

#[test]
fn a_steady_loop_is_committed_about_ten_times_a_second_and_never_runs_out_of_grants() {
    let (mut world, _) = steady();
    let (commits_before, before) = (commits(&mut world), world.job("job").iteration.0);
    world.run(4000);
    let count = commits(&mut world) - commits_before;
    assert!((40..=50).contains(&count), "{count} commits");
    assert!(world.job("job").iteration.0 - before >= 8 * (4000 - 200) / TICK_MS);
}

#[test]
fn an_awaited_value_does_not_wait_for_the_next_periodic_commit() {
    let (mut world, mut driver) = steady();
    for _ in 0..10 {
        driver.listen(&mut world);
        let value = ValueId(driver.values);
        driver.say(&mut world, FromDriver::Await { value });
        world.run(2 * TICK_MS);
        driver.listen(&mut world);
        assert!(driver.values > value.0);
    }
}

/// Issues one iteration, and waits for its value while the log takes nothing more.
fn read_with_stalled_log(world: &mut World, driver: &mut Driver, is_log_busy: bool) -> ValueId {
    world.run(200);
    driver.listen(world);
    world.slow_down();
    let value = ValueId(driver.values);
    driver.iterate(world, 1);
    driver.say(world, FromDriver::Await { value });
    world.settle();
    world.log_stalled = true;
    if is_log_busy {
        driver.iterate(world, 1);
        world.settle();
    }
    world.run(2 * TICK_MS);
    driver.listen(world);
    assert_eq!(driver.values, value.0);
    value
}

#[test]
fn an_awaited_value_comes_ahead_of_the_log_and_the_next_leader_confirms_it() {
    let (mut world, mut driver) = running(3, |spec| spec.checkpoint_every_ms = Some(1 << 30));
    let value = read_with_stalled_log(&mut world, &mut driver, false);
    assert_eq!(driver.early_values, [(value, value.0.into())]);
    world.fail_over();
    world.log_stalled = false;
    driver.finish(&mut world);
}

#[test]
fn no_value_comes_early_behind_a_proposal_that_is_not_yet_applied() {
    let (mut world, mut driver) = running(3, |spec| spec.checkpoint_every_ms = Some(1 << 30));
    read_with_stalled_log(&mut world, &mut driver, true);
    assert_eq!(driver.early_values, []);
}
