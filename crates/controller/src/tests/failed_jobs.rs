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

#[test]
fn a_failed_job_keeps_its_checkpoint_however_many_others_fail() {
    let mut world = World::new(3);
    world.controller.take_over();
    let names = ["first", "second", "third", "fourth"];
    for name in names {
        let spec = JobSpec { checkpoint_every_ms: Some(1000), ..spec(name) };
        let mut driver = Driver::open(&mut world, spec, 6);
        driver.run(&mut world, 3000);
        driver.say(&mut world, FromDriver::Fail("a mistake".into()));
    }
    world.run(1000);
    let status = copies(&mut world);
    assert_eq!((status.copies_min, status.failed_jobs), (Some(3), names.map(String::from).into()));
    world.order(|key| Request::Cancel(key, "second".into())).unwrap();
    world.order(|key| Request::Retry(key, "first".into())).unwrap();
    assert_eq!(copies(&mut world).failed_jobs, ["third", "fourth"]);
}
