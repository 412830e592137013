//! Drivers that run far ahead, move much data, lose their leader, or die and are run again.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::process::Signal;
use stencil_client::model::{Dtype, Grid, Layout, PartitionId};
use stencil_client::protocol::client::{RUN_AHEAD_MAX, Refusal};
use stencil_client::protocol::status::EventKind;
use stencil_client::{Error, Key};
use stencil_programs::Program;

use crate::Bed;
use crate::support::{reference, signal};

#[test]
fn a_driver_that_is_run_again_gets_the_same_answers_and_carries_on() {
    let bed = Bed::new(3, 2);
    for seed in 200..212 {
        let program = Program { iterations: 16, ..Program::new(seed) };
        let right = program.reference().unwrap();
        for dies_after in [right.len() / 4, right.len() * 3 / 4] {
            let (mut job, mut given) = (bed.open("again"), Vec::new());
            // Unwinding leaves the driver at once, as death would, but spares the job.
            let _ = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
                program.drive(&mut job, &mut |answer| {
                    given.push(answer);
                    if given.len() > dies_after {
                        std::panic::resume_unwind(Box::new(()));
                    }
                })
            }));
            job.detach();
            assert_eq!(given, right[..=dies_after], "seed {seed}");
        }
        let job = bed.open("again");
        assert!(job.is_catching_up());
        assert_eq!(program.run(job).unwrap(), right, "seed {seed}");
    }
}

#[test]
fn a_driver_that_strays_or_is_replaced_is_refused_and_the_job_is_unharmed() {
    let (bed, program) = (Bed::new(1, 2), Program::new(3));
    let mut replaced = bed.open("job");
    program.drive(&mut replaced, &mut |_| {}).unwrap();
    let strayed = Program::new(4).run(bed.open("job"));
    assert!(matches!(strayed, Err(Error::Refused(Refusal::Invalid(_)))), "{strayed:?}");
    assert!(matches!(replaced.finish(), Err(Error::Refused(Refusal::Replaced(_)))));
    assert_eq!(program.run(bed.open("job")).unwrap(), program.reference().unwrap());
}

#[test]
fn a_named_benchmark_carries_on_after_it_is_killed() {
    let bed = Bed::new(3, 1);
    // It reads as it goes, so it is killed long before it has issued its last step.
    let bench = "bench ocean --grid 3x2 --steps 400 --task-us 1000 --kernel wait --read";
    let first = bed.lab().start(&format!("{bench} --name sea"));
    bed.lab().await_event("sea", "committed");
    drop(first);
    let report = &bed.lab().ask(&format!("{bench} --name sea"))[0];
    assert_eq!((&report["digest"], &report["resumed"]), (&reference(bench), &true.into()));
    assert_eq!(bed.lab().events("sea", "started").len(), 1);
}

#[test]
fn a_driver_and_a_follower_of_events_ride_out_the_loss_of_the_leader() {
    let bed = Bed::new(3, 2);
    let program = Program { iterations: 200, ..Program::new(14) };
    let (mut job, mut given) = (bed.open("job"), Vec::new());
    let events = bed.cluster.events("job", true);
    let follower = std::thread::spawn(move || events.map(Result::unwrap).collect::<Vec<_>>());
    let right = program.reference().unwrap();
    assert!(right.len() > 100, "this program should read as it goes");
    let mut told = |answer| {
        given.push(answer);
        if given.len() == right.len() / 2 {
            // A paused leader closes no connection, so it is the harder case.
            signal(bed.lab().leader(), Signal::STOP);
        }
    };
    program.drive(&mut job, &mut told).and_then(|()| job.finish()).unwrap();
    assert_eq!(given, right);
    let events = follower.join().unwrap();
    assert!(events.is_sorted_by(|a, b| a.index < b.index));
    assert!(events.iter().any(|event| matches!(event.kind, EventKind::LeaderChanged { .. })));
    assert_eq!(events.last().unwrap().kind, EventKind::Finished);
}

#[test]
fn a_driver_runs_only_so_far_ahead_and_can_be_interrupted_there() {
    let bed = Bed::new(1, 1);
    let mut job = bed.open_on("stuck", 2);
    job.grid(Grid::new(&[4])).unwrap();
    let is_far_ahead = Arc::new(AtomicBool::new(false));
    let flag = is_far_ahead.clone();
    // The hook is called only while the driver waits.
    job.set_interrupt(Arc::new(move || flag.load(Ordering::SeqCst)));
    let stopped = (0..2 * RUN_AHEAD_MAX).try_for_each(|iteration| {
        is_far_ahead.store(iteration > RUN_AHEAD_MAX / 2, Ordering::SeqCst);
        job.end_iteration()
    });
    assert!(matches!(stopped, Err(Error::Interrupted)), "{stopped:?}");
    assert!((RUN_AHEAD_MAX - 2..=RUN_AHEAD_MAX).contains(&job.iteration().0));
    bed.cluster.cancel("stuck", Key::Fresh).unwrap();
}

#[test]
fn more_data_than_may_be_in_flight_goes_up_and_comes_back() {
    let bed = Bed::new(3, 1);
    let mut job = bed.open("bulk");
    job.grid(Grid::new(&[24])).unwrap();
    let field = job.field("bytes", Layout::List(Dtype::U8)).unwrap();
    let piece = |id: u32| (PartitionId(id), vec![id as u8; id as usize * 170_001].into());
    let pieces: stencil_client::model::Pieces = (0..24).map(piece).collect();
    job.upload(field, pieces.clone()).unwrap();
    assert!(job.fetch(field).unwrap() == pieces);
    assert!(job.fetch_from(field, &[PartitionId(1)]).unwrap() == pieces[1..2]);
    job.finish().unwrap();
}
