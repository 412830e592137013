//! Jobs whose driver is gone.

use rustix::process::Signal;
use stencil_client::protocol::status::JobState;

use crate::Bed;
use crate::support::{eventually, reference, signal};

/// It reads as it goes, so it cannot finish without its driver.
const OCEAN: &str = "bench ocean --grid 3x2 --steps 600 --task-us 1000 --kernel wait --read";
const OPTIONS: &str = "--name sea --driver-grace 1 --checkpoint-every 50";
const RING: &str = "bench ring --grid 2x2 --steps 5 --task-us 1";

#[test]
fn a_job_saves_and_releases_its_workers_when_its_driver_freezes_or_dies() {
    let bed = Bed::new(3, 1);
    let driver = bed.lab().start(&format!("{OCEAN} {OPTIONS}"));
    let mut reached = 0;
    for harm in [Signal::STOP, Signal::KILL] {
        eventually("the job goes on", || bed.status("sea").iteration.0 > reached + 20);
        signal(driver.pid(), harm);
        // The next job needs every worker.
        assert_eq!(bed.lab().start(&format!("{RING} --use-workers 3")).digest(), reference(RING));
        let job = bed.status("sea");
        assert_eq!((job.state, job.checkpoint), (JobState::Suspended, Some(job.iteration)));
        assert!(bed.cluster.why("sea").unwrap().contains("run that again"));
        reached = job.iteration.0;
        signal(driver.pid(), Signal::CONT);
    }
    assert_eq!(bed.lab().start(&format!("{OCEAN} {OPTIONS}")).digest(), reference(OCEAN));
}

#[test]
fn a_job_that_cannot_save_keeps_its_workers_until_another_needs_them() {
    let bed = Bed::new(2, 1);
    let driver = bed.lab().start(&format!("{OCEAN} {OPTIONS}"));
    bed.lab().await_event("sea", "committed");
    drop(driver);
    eventually("the grace period ends", || bed.cluster.why("sea").unwrap().contains("keeps its"));
    assert_eq!(bed.status("sea").workers.len(), 2);
    assert_eq!(bed.lab().start(RING).digest(), reference(RING));
    assert_eq!(bed.status("sea").state, JobState::Suspended);
    assert_eq!(bed.lab().start(&format!("{OCEAN} {OPTIONS}")).digest(), reference(OCEAN));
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
