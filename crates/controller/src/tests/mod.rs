//! The controller's logic, with a fake log and scripted peers.

mod cap;
mod commits;
mod confirmation;
mod driver;
mod faults;
pub mod fuzzing;
mod hostile;
mod jobs;
mod lifecycle;
mod machine;
mod new_leader;
mod patches;
mod stalls;
mod statements;
mod world;

use driver::Driver;
use stencil_protocol::client::JobSpec;
use world::World;

use stencil_fixtures::{self as fixtures, spec};

/// A job of 24 partitions called `job`, which checkpoints every second and has run for a while.
fn running(machines: usize, change: impl FnOnce(&mut JobSpec)) -> (World, Driver) {
    let mut world = World::new(machines);
    let mut spec = JobSpec { checkpoint_every_ms: Some(1000), balance: false, ..spec("job") };
    change(&mut spec);
    let mut driver = Driver::open(&mut world, spec, 6);
    driver.run(&mut world, 1500);
    (world, driver)
}
