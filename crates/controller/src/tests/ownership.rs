//! A driver acts only on the job that is its own, and a key answers only its own request.

use stencil_protocol::client::{FromDriver, Outcome, Refusal, Reply, RetryKey};
use stencil_protocol::node::{DriverEnd, FromNode};
use stencil_protocol::status::JobState;

use super::*;

fn cancel_own(world: &mut World, driver: &Driver) -> Result<(), String> {
    world.order(|key| Request::CancelOwn(key, driver.claim.clone().unwrap(), true))
}

#[test]
fn a_driver_cancels_no_job_but_its_own_live_one() {
    let (mut world, first) = running(3, |_| ());
    let mut second = Driver::open(&mut world, spec("job"), 6);
    assert!(cancel_own(&mut world, &first).unwrap_err().contains("taken over"));
    assert_eq!(world.job("job").state, JobState::Running);

    second.say(&mut world, FromDriver::Fail("a mistake".into()));
    assert!(cancel_own(&mut world, &second).unwrap_err().contains("has ended"));
    world.order(|key| Request::Retry(key, "job".into())).unwrap();
    assert!(cancel_own(&mut world, &second).is_err());

    let third = Driver::open(&mut world, spec("job"), 6);
    cancel_own(&mut world, &third).unwrap();
    assert_eq!(world.job("job").state, JobState::Ended(Outcome::Cancelled));
    Driver::open(&mut world, spec("job"), 6);
    assert!(cancel_own(&mut world, &third).is_err());
    assert_eq!(world.job("job").state, JobState::Running);
}

#[test]
fn an_error_of_a_driver_that_is_being_replaced_does_not_fail_the_job() {
    let (mut world, mut first) = running(3, |_| ());
    world.log_stalled = true;
    world.send(Request::Open(RetryKey(9001), spec("job")));
    first.say(&mut world, FromDriver::Fail("a mistake".into()));
    world.log_stalled = false;
    world.run(100);
    assert_eq!(world.job("job").state, JobState::Running);
}

#[test]
fn a_submitted_driver_that_was_replaced_neither_fails_the_job_nor_takes_it_back() {
    let (mut world, _) = submitted(3);
    let mut by_hand = Driver::open(&mut world, spec("job"), 6);
    world.fail_over();
    world.run(100);
    world.machines[0].drivers.clear();
    world.node_says(0, FromNode::DriverEnded(JobId(0), DriverEnd::Exited(3, "refused".into())));
    world.run(1000);
    by_hand.run(&mut world, 5000);
    assert!(world.machines.iter().all(|machine| machine.drivers.is_empty()));
    by_hand.finish(&mut world);
}

#[test]
fn a_replaced_driver_is_refused_after_its_key_is_forgotten() {
    let (mut world, mut first) = running(1, |_| ());
    let mut second = Driver::open(&mut world, spec("job"), 6);
    for _ in 0..1 << 16 {
        world.order(|key| Request::Cancel(key, String::new())).unwrap_err();
    }
    first.connect(&mut world);
    second.connect(&mut world);
    assert_eq!((first.refusal, second.refusal), (Some(Refusal::Replaced("job".into())), None));
}

#[test]
fn a_key_answers_no_other_request() {
    let (mut world, key) = (World::new(1), RetryKey(9001));
    let submit = |name| Request::Submit { key, spec: spec(name), driver: Default::default() };
    assert_eq!(world.ask(submit("job")), Reply::Accepted);
    world.fail_over();
    for other in
        [submit("other"), Request::Cancel(key, "job".into()), Request::Open(key, spec("job"))]
    {
        assert_eq!(world.ask(other), Reply::Refused(Refusal::KeyTaken));
    }
    assert_eq!(world.ask(submit("job")), Reply::Accepted);
}

#[test]
fn a_driver_that_is_run_again_does_not_begin_anew_a_job_that_has_ended() {
    let (mut world, again) = (World::new(1), || JobSpec { is_rerun: true, ..spec("job") });
    // The first driver may have been killed before it opened the job.
    Driver::open(&mut world, again(), 1);
    Driver::open(&mut world, again(), 1).finish(&mut world);
    assert_eq!(Driver::open(&mut world, again(), 1).refusal, Some(Refusal::Ended("job".into())));
    Driver::open(&mut world, spec("job"), 1).finish(&mut world);
}
