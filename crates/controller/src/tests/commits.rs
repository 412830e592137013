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
