//! Jobs whose driver is gone.

use rustix::process::Signal;
use stencil_client::protocol::status::JobState;

use crate::Bed;
use crate::support::{Background, eventually, reference, signal};

/// It reads as it goes, so it cannot get far without its driver.
const OCEAN: &str = "bench ocean --grid 3x2 --warmup 60 --task-us 1000 --kernel wait --read";
const OPTIONS: &str = "--name sea --driver-grace 1 --checkpoint-every 50";
const RING: &str = "bench ring --grid 2x2 --steps 5 --task-us 1";

/// A driver that cannot finish before the test harms it, however late that is.
fn start_endless(bed: &Bed) -> Background {
    bed.lab().start(&format!("{OCEAN} --steps 1000000000 {OPTIONS}"))
}

/// Runs the same program again, with an end that lies ahead.
fn carry_on_to_the_right_answer(bed: &Bed) {
    let job = bed.status("sea");
    let ocean = format!("{OCEAN} --steps {}", 600.max(job.iteration.0 + 100));
    assert_eq!(bed.lab().start(&format!("{ocean} {OPTIONS}")).digest(), reference(&ocean));
    assert_eq!(bed.status("sea").id, job.id);
}

/// No other job waits meanwhile, or a machine that fell silent would rightly cost the checkpoint.
/// The controller's tests, which own the clock, show that a waiting job alone does not.
#[test]
fn a_job_saves_and_releases_its_workers_when_its_driver_freezes_or_dies() {
    let bed = Bed::new(3, 1);
    let driver = start_endless(&bed);
    let mut reached = 0;
    for harm in [Signal::STOP, Signal::KILL] {
        eventually("the job goes on", || bed.status("sea").iteration.0 > reached + 20);
        signal(driver.pid(), harm);
        eventually("the job is suspended", || bed.status("sea").state == JobState::Suspended);
        // The next job needs every worker.
        assert_eq!(bed.lab().start(&format!("{RING} --use-workers 3")).digest(), reference(RING));
        let job = bed.status("sea");
        assert_eq!((job.state, job.checkpoint), (JobState::Suspended, Some(job.iteration)));
        let why = bed.cluster.why("sea").unwrap();
        assert!(why.contains("run that again"), "{why}");
        reached = job.iteration.0;
        signal(driver.pid(), Signal::CONT);
    }
    carry_on_to_the_right_answer(&bed);
}

#[test]
fn a_job_that_cannot_save_keeps_its_workers_until_another_needs_them() {
    let bed = Bed::new(2, 1);
    let driver = start_endless(&bed);
    bed.lab().await_event("sea", "committed");
    drop(driver);
    eventually("the grace period ends", || bed.cluster.why("sea").unwrap().contains("keeps its"));
    assert_eq!(bed.status("sea").workers.len(), 2);
    assert_eq!(bed.lab().start(RING).digest(), reference(RING));
    assert_eq!(bed.status("sea").state, JobState::Suspended);
    carry_on_to_the_right_answer(&bed);
}

#[test]
fn a_driver_that_only_thinks_for_long_keeps_its_workers() {
    let bed = Bed::new(1, 1);
    let spec = stencil_client::job_spec("slow");
    let mut job = bed.cluster.open(crate::JobSpec { driver_grace_ms: Some(4000), ..spec }).unwrap();
    std::thread::sleep(std::time::Duration::from_secs(6));
    job.finish().unwrap();
    assert_eq!(bed.lab().count_events("slow", "suspended"), 0);
}
