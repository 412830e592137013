//! What operators are told when machines are taken out, and while the controllers cannot commit.

use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;
use stencil_cli::{Shape, TemporaryCluster};

use crate::ENDLESS_JOB;
use crate::support::*;

fn why(lab: Lab) -> String {
    lab.ask("why j")[0]["why"].as_str().unwrap().to_owned()
}

fn harm(lab: Lab, how: Signal, is_victim: impl Fn(&Value) -> bool) {
    lab.pids_where(is_victim).into_iter().for_each(|pid| signal(pid, how));
}

#[test]
fn a_suspended_job_survives_the_removal_of_every_machine_that_held_its_checkpoint() {
    const JOB: &str = "bench ocean --grid 3x2 --steps 600 --task-us 1000 --kernel wait --read";
    let cluster = TemporaryCluster::start(&program(), &Shape::new(3, 1, 1)).unwrap();
    let (lab, job) = (Lab(cluster.folder()), format!("{JOB} --name j --driver-grace 1"));
    let driver = lab.start(&job);
    lab.await_event("j", "committed");
    drop(driver);
    lab.await_event("j", "suspended");
    lab.ask("up --machines 6");
    let old = ["m0", "m1", "m2"];
    for machine in old {
        assert_eq!(lab.ask(&format!("drain {machine}"))[1]["safe_to_remove"], true);
    }
    harm(lab, Signal::KILL, |it| it["role"] == "node" && old.iter().any(|m| it["machine"] == *m));
    let driver = lab.start(&job);
    eventually("the job goes on or waits", || lab.events("j", "started").len() == 2);
    std::thread::sleep(Duration::from_secs(1));
    assert_eq!(lab.count_events("j", "waiting"), 0);
    assert_eq!(driver.digest(), reference(JOB));
}

#[test]
fn drain_returns_and_says_so_when_too_few_machines_can_take_the_copies() {
    let cluster = small_cluster();
    let lab = Lab(cluster.folder());
    let _job = lab.start(&format!("{ENDLESS_JOB} --name j --checkpoint-every 1"));
    lab.await_event("j", "checkpoint_saved");
    lab.ask("drain m0 --no-wait");
    harm(lab, Signal::KILL, |it| it["role"] == "node" && it["machine"] == "m1");
    let is_safe = || {
        let output = lab.start("drain m0").output();
        let last = String::from_utf8(output.stdout).unwrap().lines().nth(1).unwrap().to_owned();
        let is_safe = serde_json::from_str::<Value>(&last).unwrap()["safe_to_remove"] == true;
        assert_eq!(output.status.code(), Some(if is_safe { 0 } else { 1 }));
        is_safe
    };
    eventually("m0 is needed for a third copy", || !is_safe());
}

#[test]
fn status_never_shows_an_earlier_iteration_and_why_explains_that_no_controller_leads() {
    let cluster = small_cluster();
    let lab = Lab(cluster.folder());
    let _job = lab.start(&format!("{ENDLESS_JOB} --name j"));
    lab.await_event("j", "committed");
    let iteration = || lab.ask("status")[0]["jobs"][0]["iteration"].as_u64();

    // One follower is left behind, and is then the only controller.
    let is_follower = |it: &Value| it["role"] == "controller" && it["leader"] == false;
    lab.settled();
    let (laggard, controllers) = (lab.pids_where(is_follower)[0], lab.pids("controller"));
    signal(laggard, Signal::STOP);
    let before = iteration();
    eventually("the job goes on", || iteration() > before.map(|it| it + 50));
    let seen = std::iter::repeat_with(iteration).flatten().next().unwrap();
    controllers.iter().filter(|&&pid| pid != laggard).for_each(|&pid| signal(pid, Signal::KILL));
    signal(laggard, Signal::CONT);
    assert!(iteration().is_none_or(|shown| shown >= seen), "{:?} after {seen}", iteration());
    let why = why(lab);
    assert!(why.contains("No controller leads") && why.contains("No answer from"), "{why}");
}

#[test]
fn why_names_the_controller_and_the_witnesses_that_a_commit_waits_for() {
    // A machine that loses power closes no connection, like one that is stopped.
    for how in [Signal::KILL, Signal::STOP] {
        let cluster = TemporaryCluster::start(&program(), &Shape::new(7, 1, 1)).unwrap();
        let lab = Lab(cluster.folder());
        let _job = lab.start(&format!("{ENDLESS_JOB} --name j --use-workers 2"));
        lab.await_event("j", "committed");
        let witnesses = || lab.ask("status")[0]["witnesses"].as_array().unwrap().len();
        eventually("every node is a witness", || witnesses() == 7);
        let processes = lab.settled();
        let is_follower = |it: &&Value| it["role"] == "controller" && it["leader"] == false;
        let follower = processes.iter().find(is_follower).unwrap();
        let is_witness = |it: &&Value| it["role"] == "node" && it["machine"].as_str() > Some("m2");
        let victims = processes.iter().filter(is_witness).chain([follower]);
        let victims: Vec<_> = victims.map(|it| it["pid"].as_u64().unwrap() as u32).collect();
        victims.iter().for_each(|&pid| signal(pid, how));

        let address = follower["address"].as_str().unwrap();
        eventually("`why` names them", || {
            let why = why(lab);
            why.contains(address) && why.contains("m3, m4, m5, m6")
        });
        victims.iter().filter(|&&pid| is_alive(pid)).for_each(|&pid| signal(pid, Signal::KILL));
    }
}
