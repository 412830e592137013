//! Workers, nodes and whole machines that die or pause.

use rustix::process::Signal;
use stencil_client::Key;
use stencil_client::protocol::status::EventKind;
use stencil_faults::lab::Shape;

use crate::audit::{Audit, LONG_JOB_ONLY};

pub fn workers_are_killed() {
    let audit = Audit::usual();
    audit.lose_rank(0);
    audit.await_checkpoint();
    audit.lose_every_worker();
    audit.await_checkpoint();
    assert!(audit.conclude().counts["first tasks after a rollback"] > 0);
}

/// The programs skip launches, so a replay must skip the same ones, and find every field it needs.
pub fn workers_that_branch_are_killed() {
    let audit = Audit::saved(Shape::new(5, 2), "--branches --dead-fields");
    audit.lose_rank(0);
    audit.await_checkpoint();
    audit.lose_every_worker();
    audit.await_checkpoint();
    assert!(audit.conclude().counts["first tasks after a rollback"] > 0);
}

/// A replay must find padded views as blank as the first run did, whatever its checkpoint held there.
pub fn workers_with_every_layout_are_killed() {
    let audit = Audit::saved(Shape::new(5, 2), "--layouts --dead-fields");
    audit.lose_rank(0);
    audit.await_checkpoint();
    audit.lose_every_worker();
    audit.await_checkpoint();
    assert!(audit.conclude().counts["first tasks after a rollback"] > 0);
}

pub fn nodes_and_machines_are_killed() {
    let audit = Audit::usual();
    let machine = audit.rank(0).machine.0;
    audit.roll_back(|| {
        audit.kill_node(&machine);
        audit.restart(&machine);
    });
    audit.await_checkpoint();
    let machine = audit.rank(3).machine.0;
    audit.roll_back(|| audit.kill(&[&machine]));
    audit.await_checkpoint();
    audit.restart(&machine);
    audit.await_whole();
    audit.await_checkpoint();
    audit.conclude();
}

/// Those that wake have grants, halos and checkpoint writes of an attempt that is over.
pub fn paused_processes_wake_after_recovery() {
    let audit = Audit::usual();
    for (which, what) in ["machine", "worker", "node"].into_iter().enumerate() {
        let worker = audit.rank(2 * which);
        let host = &worker.machine.0;
        let pids = match what {
            "machine" => audit.pids(host),
            "worker" => audit.pids_with(host, &worker.to_string()),
            _ => audit.pids(host)[..1].to_vec(),
        };
        let what = format!("{what} of {worker}");
        audit.roll_back(|| audit.signal(&what, &pids, Signal::STOP));
        audit.signal(&what, &pids, Signal::CONT);
        audit.await_checkpoint();
        audit.await_whole();
    }
    audit.conclude();
}

pub fn everything_is_killed_at_once() {
    let audit = Audit::usual();
    let mut hosts: Vec<_> = audit.hosts().collect();
    for _ in 0..3 {
        audit.roll_back(|| {
            audit.kill(&hosts);
            audit.note("leaderless");
            std::thread::sleep(std::time::Duration::from_secs(1));
            audit.note("led");
            hosts.iter().for_each(|host| audit.restart(host));
        });
        audit.await_checkpoint();
        hosts.reverse();
    }
    audit.conclude();
}

pub fn faults_strike_during_recovery() {
    let audit = Audit::usual();
    // A paused survivor keeps each recovery from ending before the next fault.
    let slow = audit.rank(4);
    audit.signal_worker(&slow, Signal::STOP);
    audit.lose_rank(0);
    audit.lose_rank(2);
    let (leader, machine) = (audit.leader(), audit.rank(1).machine.0);
    audit.kill(&[&leader, &machine]);
    audit.signal_worker(&slow, Signal::CONT);
    audit.await_checkpoint();
    audit.restart(&leader);
    audit.restart(&machine);
    audit.await_whole();

    let leader = audit.leader();
    audit.signal_worker(&audit.rank(0), Signal::KILL);
    audit.kill(&[&leader]);
    audit.await_checkpoint();
    audit.conclude();
}

/// Pausing a rank keeps the patches that are logged meanwhile from being carried out.
pub fn faults_strike_during_patches() {
    let audit = Audit::saved(Shape::new(6, 1), &format!("{LONG_JOB_ONLY} --long-workers 4"));
    for victim in ["source", "destination", "leader"] {
        let (before, source, bystander) = (audit.long(), audit.rank(0), audit.rank(1));
        audit.signal_worker(&bystander, Signal::STOP);
        audit.note(&format!("drain {}", source.machine));
        audit.cluster.drain(source.machine.clone(), true, Key::Fresh).unwrap();
        let is_new = |worker: &&(_, u64)| !before.workers.iter().any(|old| old.0 == worker.0);
        let after =
            audit.await_long("gets another worker", |job| job.workers.iter().any(|w| is_new(&w)));
        let host = match victim {
            "source" => source.machine.0.clone(),
            "destination" => after.workers.iter().find(is_new).unwrap().0.machine.0.clone(),
            _ => audit.leader(),
        };
        audit.kill(&[&host]);
        audit.signal_worker(&bystander, Signal::CONT);
        audit.await_checkpoint();
        audit.restart(&host);
        audit.await_whole();
        audit.cluster.drain(source.machine, false, Key::Fresh).unwrap();
        audit.await_long("has four workers", |job| job.workers.len() == 4);
    }
    audit.conclude();
}

pub fn a_flapping_machine_is_quarantined() {
    let audit = Audit::saved(Shape::new(6, 1), &format!("{LONG_JOB_ONLY} --long-workers 6"));
    let worker = audit.rank(0);
    let is_quarantined = || {
        let excluded = audit.await_status("a leader answers", |status| Some(status.excluded));
        excluded.iter().any(|(machine, why)| *machine == worker.machine && why.contains("quarant"))
    };
    // Three will do, unless a new leader starts the count afresh.
    for _ in (0..9).take_while(|_| !is_quarantined()) {
        audit.await_long("has the worker", |job| job.workers.iter().any(|w| w.0 == worker));
        audit.roll_back(|| audit.signal_worker(&worker, Signal::KILL));
        audit.await_progress();
    }
    assert!(is_quarantined());
    assert!(audit.long().workers.iter().all(|rank| rank.0 != worker));
    audit.await_checkpoint();
    audit.conclude();
}

pub fn two_machines_save_nothing_and_still_recover() {
    let audit = Audit::start(Shape::new(2, 3), "--long-workers 3 --spares 0 --ocean-workers 0");
    audit.await_progress();
    audit.lose_rank(0);
    audit.await_progress();
    let says_why = |event: &EventKind| matches!(event, EventKind::CheckpointFailed { reason } if reason.contains("fewer than three"));
    assert!(audit.events().iter().any(says_why));
    assert_eq!(audit.conclude().counts.get("events: CheckpointSaved"), None);
}
