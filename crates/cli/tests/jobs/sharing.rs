//! Several jobs on one cluster, and how one's end leaves the others alone.

use stencil_client::model::Failure;
use stencil_client::protocol::client::{Outcome, Refusal};
use stencil_client::protocol::status::JobState;
use stencil_client::{Error, Job, Key, Misuse};
use stencil_programs::Program;

use crate::Bed;

/// Gives `job` some work, and waits until it has workers and has done that.
fn start(mut job: Job) -> Job {
    Program::new(1).drive(&mut job, &mut |_| {}).unwrap();
    job
}

#[test]
fn a_job_waits_for_busy_workers_until_their_job_is_cancelled() {
    let (bed, program) = (Bed::new(3, 1), Program::new(2));
    let mut first = start(bed.open_on("first", 2));
    let mut beside = start(bed.open_on("beside", 1));
    let (second, mut third) = (bed.open_on("second", 2), bed.open_on("third", 3));
    let second = std::thread::spawn(move || program.run(second));
    let states = ["first", "beside", "second", "third"].map(|name| bed.status(name).state);
    assert_eq!(states, [JobState::Running, JobState::Running, JobState::Queued, JobState::Queued]);
    assert!(bed.cluster.why("second").unwrap().contains("worker"));

    for (name, job) in [("third", &mut third), ("first", &mut first)] {
        bed.cluster.cancel(name, Key::Fresh).unwrap();
        assert!(matches!(job.finish(), Err(Error::Cancelled)));
        assert!(matches!(bed.cluster.wait(name, |_| {}), Err(Error::Cancelled)));
    }
    assert_eq!(second.join().unwrap().unwrap(), program.reference().unwrap());
    beside.finish().unwrap();
    bed.cluster.wait("beside", |_| {}).unwrap();
    let again = bed.cluster.cancel("first", Key::Fresh);
    assert!(matches!(again, Err(Error::Refused(Refusal::Ended(_)))), "{again:?}");
}

#[test]
fn a_dropped_job_fails_and_frees_its_workers() {
    let bed = Bed::new(1, 1);
    let mut job = start(bed.open("dropped"));
    let unknown = job.builtin("rign");
    assert!(
        matches!(unknown, Err(Error::Misuse(Misuse::UnknownKernel { known, .. })) if known.contains(&"ring".into()))
    );
    drop(job);
    start(bed.open("next")).finish().unwrap();
    let state = bed.status("dropped").state;
    assert!(matches!(state, JobState::Ended(Outcome::Failed(Failure::Driver(_)))), "{state:?}");
}
