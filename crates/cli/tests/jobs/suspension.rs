//! Jobs whose driver is gone.
//!
//! A host can stand still for seconds. The cluster rightly takes that for the loss of a machine or of
//! a driver, and then promises less. So a trial in which the test itself stood still is void, whatever
//! its outcome. Nothing that the cluster does can make one void.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use rustix::process::Signal;
use stencil_client::protocol::status::JobState;

use crate::Bed;
use crate::support::{Background, eventually, is_alive, reference, signal};

/// It reads as it goes, so it cannot get far without its driver.
const OCEAN: &str = "bench ocean --grid 3x2 --warmup 60 --task-us 1000 --kernel wait --read";
const OPTIONS: &str = "--name sea --driver-grace 1 --checkpoint-every 50";
const RING: &str = "bench ring --grid 2x2 --steps 5 --task-us 1";
/// The failure timeout, less a heartbeat and a round of the watch.
const STOP_MAX: Duration = Duration::from_millis(2500);
const TRIALS_MAX: usize = 3;

/// When the test last ran, and the longest gap before that.
struct Watch(Arc<Mutex<(Instant, Duration)>>);

impl Watch {
    fn start() -> Self {
        let watch = Self(Arc::new(Mutex::new((Instant::now(), Duration::ZERO))));
        let times = Arc::downgrade(&watch.0);
        std::thread::spawn(move || {
            while let Some(times) = times.upgrade() {
                std::thread::sleep(Duration::from_millis(100));
                let mut times = times.lock().unwrap();
                *times = (Instant::now(), times.1.max(times.0.elapsed()));
            }
        });
        watch
    }

    /// Fails with the length of a stop that makes the trial void.
    fn check(&self) -> Result<(), Duration> {
        let (last, longest) = *self.0.lock().unwrap();
        let stop = longest.max(last.elapsed());
        if stop > STOP_MAX { Err(stop) } else { Ok(()) }
    }
}

/// The first trial that is not void decides. Each has a new cluster.
fn try_on(machines: u32, trial: impl Fn(&Bed, &Watch) -> Result<(), Duration>) {
    for _ in 0..TRIALS_MAX {
        let bed = Bed::new(machines, 1);
        let Err(stop) = trial(&bed, &Watch::start()) else { return };
        eprintln!("a trial was void, since the test stood still for {stop:?}");
    }
    panic!("all {TRIALS_MAX} trials were void");
}

/// A driver that cannot finish before the test harms it, however late that is.
fn start_endless(bed: &Bed) -> Background {
    bed.lab().start(&format!("{OCEAN} --steps 1000000000 {OPTIONS}"))
}

/// Waits for the job to pass an iteration, and says what holds it up if that takes long.
fn await_iteration(bed: &Bed, driver: &Background, iteration: u64) {
    let mut told = Instant::now();
    eventually("the job goes on", || {
        let job = bed.status("sea");
        if told.elapsed() > Duration::from_secs(50) {
            let (why, events) = (bed.cluster.why("sea"), bed.lab().ask("events sea"));
            eprintln!("driver alive: {}\n{job:?}\n{why:?}\n{events:?}", is_alive(driver.pid()));
            told = Instant::now();
        }
        job.iteration.0 > iteration
    });
}

/// Runs the same program again, with an end that lies ahead.
fn carry_on_to_the_right_answer(bed: &Bed, reached: u64) {
    let (id, ocean) = (bed.status("sea").id, format!("{OCEAN} --steps {}", reached + 600));
    assert_eq!(bed.lab().start(&format!("{ocean} {OPTIONS}")).digest(), reference(&ocean));
    assert_eq!(bed.status("sea").id, id);
}

/// What `why` says of the job, and not of an election or a stalled log.
fn why(bed: &Bed) -> String {
    let mut why = String::new();
    eventually("the controllers answer for the job", || {
        why = bed.cluster.why("sea").unwrap();
        why.starts_with("The job") && !why.contains("the controllers' log")
    });
    why
}

#[test]
fn a_job_saves_and_releases_its_workers_when_its_driver_freezes_or_dies() {
    try_on(3, |bed, watch| {
        let driver = start_endless(bed);
        let mut reached = 0;
        for harm in [Signal::STOP, Signal::KILL] {
            await_iteration(bed, &driver, reached + 20);
            signal(driver.pid(), harm);
            // The next job needs every worker.
            let ring = bed.lab().start(&format!("{RING} --use-workers 3"));
            assert_eq!(ring.digest(), reference(RING));
            let job = bed.status("sea");
            watch.check()?;
            assert_eq!((job.state, job.checkpoint), (JobState::Suspended, Some(job.iteration)));
            assert!(why(bed).contains("run that again"));
            reached = job.iteration.0;
            signal(driver.pid(), Signal::CONT);
        }
        carry_on_to_the_right_answer(bed, reached);
        Ok(())
    });
}

#[test]
fn a_job_that_cannot_save_keeps_its_workers_until_another_needs_them() {
    try_on(2, |bed, watch| {
        let driver = start_endless(bed);
        bed.lab().await_event("sea", "committed");
        drop(driver);
        let has_ended = || why(bed).contains("keeps its") || watch.check().is_err();
        eventually("the grace period ends", has_ended);
        // A suspension that has only been proposed would not show yet.
        std::thread::sleep(Duration::from_secs(1));
        let before = bed.status("sea");
        let ring = bed.lab().start(&format!("{RING} --use-workers 2"));
        assert_eq!(ring.digest(), reference(RING));
        let after = bed.status("sea");
        watch.check()?;
        assert_eq!((before.workers.len(), after.state), (2, JobState::Suspended));
        carry_on_to_the_right_answer(bed, before.iteration.0);
        Ok(())
    });
}

#[test]
fn a_driver_that_only_thinks_for_long_keeps_its_workers() {
    try_on(1, |bed, watch| {
        let spec = stencil_client::job_spec("slow");
        let spec = crate::JobSpec { driver_grace_ms: Some(4000), ..spec };
        let mut job = bed.cluster.open(spec).unwrap();
        std::thread::sleep(Duration::from_secs(6));
        job.finish().unwrap();
        watch.check()?;
        assert_eq!(bed.lab().count_events("slow", "suspended"), 0);
        Ok(())
    });
}
