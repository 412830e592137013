//! Kernels that break their side of the bargain, beside jobs that must not suffer for it.

use rustix::process::Signal;
use stencil_checker::{Answers, JobFact};
use stencil_client::model::{Failure, Grid, Iteration, PartitionId, Reduce};
use stencil_client::protocol::client::JobSpec;
use stencil_client::{Error, Job, Launch, job_spec};
use stencil_faults::faulty::Fault;
use stencil_faults::kernels::FICKLE;
use stencil_faults::lab::Shape;

use crate::audit::Audit;

const JOB: &str = "doomed";

fn start() -> (Audit, Job) {
    let audit = Audit::saved(Shape::new(5, 2), "--long-workers 4 --ocean-workers 0");
    audit.about(JOB, JobFact::Reference(Answers { fails: true, ..Answers::default() }));
    // With no checkpoint, a rollback replays everything.
    let spec = JobSpec {
        checkpoint_every_ms: Some(3_600_000),
        work_lost_max_ms: Some(3_600_000),
        ..job_spec(JOB)
    };
    let mut job = audit.cluster.open(JobSpec { workers: Some(2), ..spec }).unwrap();
    job.grid(Grid::new(&[4])).unwrap();
    (audit, job)
}

fn iterate(job: &mut Job, launch: &Launch) -> Result<(), Error> {
    for _ in 0..20 {
        job.launch(launch)?;
        job.end_iteration()?;
    }
    job.wait()
}

pub fn one_that_crashes_fails_only_its_own_job() {
    let (audit, mut job) = start();
    let launch = Fault::Crash.at(&mut job, PartitionId(2), Iteration(7)).unwrap();
    let outcome = iterate(&mut job, &launch);
    let Err(Error::Failed(Failure::Crashes { place, times: 3, .. })) = outcome else {
        panic!("{outcome:?}")
    };
    let named = place.to_string();
    assert!([Fault::KERNEL, "2", "7"].iter().all(|part| named.contains(part)), "{named}");
    audit.await_whole();
    audit.await_checkpoint();
    assert_eq!(audit.await_status("a leader answers", |status| Some(status.excluded)), []);
    assert!(audit.excuse_crashes(), "other scenarios would miss a crash");
    audit.conclude();
}

pub fn one_that_is_not_deterministic_is_named() {
    let (audit, mut job) = start();
    let launch = Launch::new(job.builtin(FICKLE).unwrap()).reduce(Reduce::Sum);
    // A busy host may cause a rollback of its own.
    let outcome = iterate(&mut job, &launch).and_then(|()| {
        let worker = audit.await_job(JOB, "exists", |_| true).workers.remove(0).0;
        audit.signal_worker(&worker, Signal::KILL);
        iterate(&mut job, &launch)
    });
    let Err(Error::Failed(Failure::NotDeterministic { place })) = outcome else {
        panic!("{outcome:?}")
    };
    assert!(place.to_string().contains(FICKLE), "{place}");
    audit.await_checkpoint();
    audit.conclude();
}
