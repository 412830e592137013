//! Machines and links that are slow, or work only now and then.
//!
//! A busy host may cause a rollback of its own, by holding up a machine beyond the failure timeout.
//! So these count all other rollbacks.

use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;
use stencil_client::protocol::status::{EventKind, JobStatus};
use stencil_faults::lab::{Loss, Shape};

use crate::audit::{Audit, LONG_JOB_ONLY};

/// Five machines, which all have work.
fn start() -> (Audit, String) {
    let audit = Audit::saved(Shape::new(5, 1), &format!("{LONG_JOB_ONLY} --long-workers 5"));
    let machine = audit.rank(1).machine.0;
    (audit, machine)
}

fn rollbacks(audit: &Audit) -> usize {
    let is_one = |event: &&EventKind| {
        matches!(event, EventKind::Resumed { reason, .. }
            if reason.contains("link") || !reason.contains("fell silent"))
    };
    audit.events().iter().filter(is_one).count()
}

fn has_work(job: &JobStatus, machine: &str) -> bool {
    job.workers.iter().any(|(worker, _)| worker.machine.0 == machine)
}

pub fn links_that_are_slow_reset_or_briefly_down_cost_no_rollback() {
    let (audit, machine) = start();
    let others = audit.others(&[&machine]);
    let faults = [(Loss::WorkerResets, 1), (Loss::Workers, 6), (Loss::WorkersSlow, 8)];
    for (loss, seconds) in faults {
        let cut = audit.cut(&[&machine], &others, loss);
        sleep(Duration::from_secs(seconds));
        audit.heal(cut);
        audit.await_progress();
    }
    assert_eq!(rollbacks(&audit), 0, "{:?}", audit.events());
    audit.conclude();
}

pub fn a_broken_link_costs_one_rollback_and_its_machine_returns() {
    let (audit, machine) = start();
    let cut = audit.cut(&[&machine], &audit.others(&[&machine]), Loss::Workers);
    audit.note("calm");
    audit.await_long("does without the machine", |job| !has_work(job, &machine));
    audit.await_checkpoint();
    assert!(!has_work(&audit.long(), &machine));
    audit.heal(cut);
    audit.note("calm");
    audit.await_long("has the machine back", |job| has_work(job, &machine));
    audit.await_progress();
    assert_eq!(rollbacks(&audit), 1, "{:?}", audit.events());
    audit.conclude();
}

pub fn a_link_that_is_mostly_down_counts_as_broken() {
    let (audit, machine) = start();
    let outage = |_: &u32| {
        let cut = audit.cut(&[&machine], &audit.others(&[&machine]), Loss::Workers);
        sleep(Duration::from_secs(12));
        audit.heal(cut);
        sleep(Duration::from_secs(2));
        rollbacks(&audit) == 0
    };
    assert!((0..4).take_while(outage).count() < 4, "{:?}", audit.events());
    audit.await_long("has the machine back", |job| has_work(job, &machine));
    audit.await_progress();
    assert_eq!(rollbacks(&audit), 1, "{:?}", audit.events());
    audit.conclude();
}

pub fn a_link_that_keeps_stalling_loses_one_end_with_no_rollback() {
    let (audit, machine) = start();
    let others = audit.others(&[&machine]);
    let outage = |_: &u32| {
        let cut = audit.cut(&[&machine], &others, Loss::Workers);
        sleep(Duration::from_millis(2500));
        audit.heal(cut);
        sleep(Duration::from_secs(1));
        has_work(&audit.long(), &machine)
    };
    assert!((0..30).take_while(outage).count() < 30, "{:?}", audit.events());
    audit.await_progress();
    assert_eq!(rollbacks(&audit), 0, "{:?}", audit.events());
    audit.conclude();
}

pub fn a_stuttering_machine_is_evicted_and_returns() {
    let (audit, machine) = start();
    audit.note(&format!("stutter {machine}"));
    audit.note("calm");
    std::thread::scope(|scope| {
        let evicted = scope.spawn(|| {
            audit.await_status("the machine is evicted", |status| {
                let mut excluded = status.excluded.into_iter();
                excluded.find(|(name, why)| name.0 == machine && why.contains("stalling"))
            });
            audit.await_long("does without the machine", |job| !has_work(job, &machine));
        });
        while !evicted.is_finished() {
            for (signal, ms) in [(Signal::STOP, 1200), (Signal::CONT, 300)] {
                audit.signal_quietly(&audit.pids(&machine), signal);
                sleep(Duration::from_millis(ms));
            }
        }
    });
    audit.note("the stutter ends");
    audit.note("calm");
    audit.await_long("has the machine back", |job| has_work(job, &machine));
    audit.await_progress();
    audit.conclude();
}
