//! The controller's logic, with a fake log and scripted peers.

mod account;
mod awaited_saves;
mod cap;
mod commits;
mod confirmation;
mod deferral;
mod driver;
mod exports;
mod failed_jobs;
mod falling_back;
mod faults;
mod forgetting;
pub mod fuzzing;
mod hostile;
mod jobs;
mod known_issues;
mod lifecycle;
mod machine;
mod memory;
mod new_leader;
mod old_logs;
mod ownership;
mod patches;
mod prints;
mod stalls;
mod statements;
mod stores;
mod world;

use driver::Driver;
use stencil_protocol::JobId;
use stencil_protocol::client::{JobSpec, Request};
use world::World;

use stencil_fixtures::{self as fixtures, spec};

/// Submits a job called `job`, and opens it as the driver that the cluster has started.
fn submitted(machines: usize) -> (World, Driver) {
    let mut world = World::new(machines);
    let spec = JobSpec { driver_grace_ms: None, ..spec("job") };
    let driver = Default::default();
    world.order(|key| Request::Submit { key, spec: spec.clone(), driver }).unwrap();
    world.run(1000);
    let submission = Some((JobId(0), fixtures::machine_name(0)));
    let driver = Driver::open(&mut world, JobSpec { submission, ..spec }, 6);
    (world, driver)
}

/// A job of 24 partitions called `job`, which checkpoints every second and has run for a while.
fn running(machines: usize, change: impl FnOnce(&mut JobSpec)) -> (World, Driver) {
    let mut world = World::new(machines);
    let mut spec = JobSpec { checkpoint_every_ms: Some(1000), balance: false, ..spec("job") };
    change(&mut spec);
    let mut driver = Driver::open(&mut world, spec, 6);
    driver.run(&mut world, 1500);
    (world, driver)
}
