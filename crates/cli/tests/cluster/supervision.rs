//! What nodes do when processes die or pause under a running job.

use std::time::Duration;

use rustix::process::Signal;

use crate::support::*;
use crate::{ENDLESS_JOB, LONG_JOB};

fn committed(lab: Lab) -> u64 {
    lab.ask("jobs")[0]["iteration"].as_u64().unwrap()
}

fn await_progress(lab: Lab) {
    let before = committed(lab);
    eventually("the job goes on", || committed(lab) > before + 10);
}

#[test]
fn killed_and_stopped_workers_are_replaced_and_the_answer_is_right() {
    for fault in [Signal::KILL, Signal::STOP] {
        let cluster = small_cluster();
        let lab = Lab(cluster.folder());
        let job = lab.start(&format!("{LONG_JOB} --name j --checkpoint-every 1"));
        lab.await_event("j", "checkpoint_saved");
        let victim = lab.pids("worker")[1];
        signal(victim, fault);
        assert_eq!(job.digest(), reference(LONG_JOB));
        assert!(!is_alive(victim));
        assert_eq!(lab.pids("worker").len(), 4);
        assert_eq!(lab.events("j", "resumed").len(), 1);
        await_decision(lab, "allocation", "started on 4 workers: m0/0, m1/0");
        await_decision(lab, "checkpoint", "saved");
        await_decision(lab, "rollback", "since worker m1/0 ended");
    }
}

/// Waits until the leader's log has a decision of this kind, with these words.
fn await_decision(lab: Lab, decision: &str, words: &str) {
    let leader = lab.processes().into_iter().find(|process| process["leader"] == true).unwrap();
    let path = format!("{}/logs/controller.log", leader["data_dir"].as_str().unwrap());
    let is_it = |line: &str| line.contains(&format!("\"{decision}\"")) && line.contains(words);
    eventually(words, || std::fs::read_to_string(&path).unwrap().lines().any(is_it));
}

#[test]
fn a_killed_or_stopped_worker_costs_one_rollback_and_the_answer_is_right() {
    for fault in [Signal::KILL, Signal::STOP] {
        let cluster = small_cluster();
        let lab = Lab(cluster.folder());
        let options = "--name j --checkpoint-every 1 --no-balance";
        let job = lab.start(&format!("{LONG_JOB} {options}"));
        lab.await_event("j", "checkpoint_saved");
        signal(lab.pids("worker")[1], fault);
        assert_eq!(job.digest(), reference(LONG_JOB));
        let resumed = lab.events("j", "resumed");
        assert_eq!(resumed.len(), 1, "{resumed:?}");
    }
}

#[test]
fn a_pause_of_one_second_in_any_process_rolls_nothing_back() {
    let cluster = small_cluster();
    let lab = Lab(cluster.folder());
    let _job = lab.start(&format!("{ENDLESS_JOB} --name j --checkpoint-every 1"));
    lab.await_event("j", "committed");
    let pids = lab.pids_where(|_| true);
    for victim in [vec![lab.leader()], lab.pids_where(|p| p["machine"] == "m1")].concat() {
        signal(victim, Signal::STOP);
        std::thread::sleep(Duration::from_secs(1));
        signal(victim, Signal::CONT);
        await_progress(lab);
    }
    assert_eq!(lab.pids_where(|_| true), pids);
    assert_eq!(lab.count_events("j", "resumed"), 0);
}

#[test]
fn nodes_lead_their_workers_to_the_next_leader() {
    for fault in [Signal::KILL, Signal::STOP] {
        let cluster = small_cluster();
        let lab = Lab(cluster.folder());
        let job = lab.start(&format!("{LONG_JOB} --name j"));
        lab.await_event("j", "committed");
        signal(lab.leader(), fault);
        assert_eq!(job.digest(), reference(LONG_JOB));
        assert_eq!(lab.count_events("j", "resumed"), 0);
    }
}

#[test]
fn kernels_that_hold_every_core_for_long_are_not_silence() {
    let cluster = small_cluster();
    let lab = Lab(cluster.folder());
    let slow = "bench ring --grid 4x2 --steps 1 --task-us 4000000 --kernel wait";
    let pids = lab.pids("worker");
    assert_eq!(lab.start(&format!("{slow} --name j")).digest(), reference(slow));
    assert_eq!(lab.pids("worker"), pids);
    assert_eq!(lab.count_events("j", "resumed"), 0);
}
