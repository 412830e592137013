//! The checkpoints that failed jobs keep.

use stencil_protocol::client::{FromDriver, Reply};
use stencil_protocol::status::CopyStatus;

use super::*;

fn copies(world: &mut World) -> CopyStatus {
    let Reply::Status(status) = world.ask(Request::Status) else { panic!() };
    status.copies
}

#[test]
fn the_status_says_when_a_failed_jobs_checkpoint_is_out_of_reach() {
    let (mut world, mut driver) = running(6, |_| ());
    driver.say(&mut world, FromDriver::Fail("a mistake".into()));
    assert_eq!(copies(&mut world).copies_min, Some(3));
    let pack =
        world.controller.snapshot().shelf[0].checkpoints.manifest.saved_packs().next().unwrap();
    world.machines.iter_mut().for_each(|machine| machine.is_up = !machine.packs.contains(&pack));
    world.run(30_000);
    assert_eq!(copies(&mut world).copies_min, Some(0));
}
