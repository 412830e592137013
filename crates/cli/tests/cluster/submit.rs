//! Drivers that the cluster runs, and the operator's requests.

use std::path::Path;

use rustix::process::Signal;
use tempfile::TempDir;

use crate::support::*;
use crate::{ENDLESS_JOB, LONG_JOB};

/// Submits a shell script as the job `j`. `$0` is the `stencil` command, and `$1` is `note`.
fn submit_script(lab: Lab, script: &str, note: &Path) {
    let mut command = lab.command("submit --name j -- sh -c");
    json_lines(command.arg(script).arg(env!("CARGO_BIN_EXE_stencil")).arg(note));
}

fn await_pid(note: &Path) -> u32 {
    let read = || std::fs::read_to_string(note).ok()?.trim().parse().ok();
    eventually("the driver has written a process id", || read().is_some());
    read().unwrap()
}

fn await_output(lab: Lab, wanted: &str) {
    let has = |line: &serde_json::Value| line["text"].as_str().unwrap().contains(wanted);
    eventually("the output arrives", || lab.ask("logs j").iter().any(has));
}

#[test]
fn a_submitted_driver_outlives_its_own_death_and_its_machine_s() {
    let (cluster, notes) = (small_cluster(), TempDir::new().unwrap());
    let (lab, note) = (Lab(cluster.folder()), notes.path().join("pid"));
    let script = format!(r#"echo $$ > "$1"; exec "$0" {LONG_JOB} --checkpoint-every 1 --json"#);
    submit_script(lab, &script, &note);
    lab.await_event("j", "committed");
    let first = await_pid(&note);
    signal(first, Signal::KILL);
    eventually("it is run again", || await_pid(&note) != first);

    let second = await_pid(&note);
    let home = std::fs::read_link(format!("/proc/{second}/cwd")).unwrap();
    let hosts_it = |p: &serde_json::Value| home.starts_with(p["data_dir"].as_str().unwrap());
    signal(lab.pids_where(|p| p["role"] == "node" && hosts_it(p))[0], Signal::KILL);
    eventually("it dies with its node", || !is_alive(second));

    assert_eq!(lab.ask("wait j")[0]["event"], "finished");
    await_output(lab, reference(LONG_JOB).as_str().unwrap());
}

#[test]
fn a_driver_dies_with_its_node_even_if_its_groups_killer_is_killed_first() {
    let (cluster, notes) = (small_cluster(), TempDir::new().unwrap());
    let (lab, note) = (Lab(cluster.folder()), notes.path().join("pid"));
    submit_script(lab, r#"echo $$ > "$1"; exec sleep 300"#, &note);
    let driver = await_pid(&note);
    let stat = procfs::process::Process::new(driver as i32).unwrap().stat().unwrap();
    let (killer, node) = (stat.pgrp as u32, stat.ppid as u32);
    signal(killer, Signal::KILL);
    eventually("the killer is dead", || !is_alive(killer));
    signal(node, Signal::KILL);
    eventually("the driver is dead", || !is_alive(driver));
}

#[test]
fn a_driver_gets_its_files_and_no_cluster_credentials_and_its_failure_is_the_job_s() {
    let (cluster, files) = (small_cluster(), TempDir::new().unwrap());
    let lab = Lab(cluster.folder());
    std::fs::create_dir(files.path().join("inputs")).unwrap();
    std::fs::write(files.path().join("inputs/greeting"), "hello").unwrap();
    let script = r#"echo $(cat inputs/greeting) $STENCIL_JOB $(ls "$STENCIL_CLUSTER") >&2; exit 7"#;
    let mut submit = lab.command("submit --name j --file inputs --wait -- sh -c");
    fails(submit.arg(script).current_dir(&files), 1, "hello j client.access controllers");
    assert_eq!(lab.ask("jobs")[0]["state"], "failed");
    fails(&mut lab.command("submit --wait -- no-such-program"), 1, "cannot run `no-such-program`");
}

#[test]
fn cancelling_ends_everything_that_the_driver_started() {
    let (cluster, notes) = (small_cluster(), TempDir::new().unwrap());
    let (lab, note) = (Lab(cluster.folder()), notes.path().join("pid"));
    submit_script(lab, r#"sleep 1000 & echo $! > "$1"; wait"#, &note);
    let grandchild = await_pid(&note);
    lab.ask("cancel j");
    eventually("it is gone", || !is_alive(grandchild));
    fails(&mut lab.command("wait j"), 1, "cancelled");
}

#[test]
fn requests_are_applied_once_under_their_keys() {
    let cluster = small_cluster();
    let lab = Lab(cluster.folder());
    let submit = |key| format!("submit --key {key} -- stencil {ENDLESS_JOB} --name j");
    lab.ask(&submit("a"));
    assert_eq!(lab.ask(&submit("a"))[0]["outcome"], "accepted");
    fails(&mut lab.command(&submit("b")), 3, "has not ended");
    lab.await_event("j", "committed");

    let held = |worker: &str| {
        let workers = lab.ask("jobs")[0]["workers"].as_array().unwrap().clone();
        workers
            .iter()
            .find(|w| w["worker"] == worker)
            .map_or(0, |w| w["partitions"].as_u64().unwrap())
    };
    let moves = || lab.events("j", "patched").into_iter().filter(|e| e["partitions"] == 7).count();
    lab.ask("move j --count 7 --key c");
    lab.ask("move j --count 7 --key c");
    lab.ask("drain m3");
    eventually("m3 is idle", || held("m3/0") == 0);
    assert_eq!(moves(), 1);
    lab.ask("undrain m3");
    eventually("m3 works again", || held("m3/0") > 0);

    assert!(lab.ask("why j")[0]["why"].as_str().unwrap().len() > 10);
    fails(&mut lab.command("cancel nobody"), 3, "no job called `nobody`");
    lab.ask("cancel j");
    assert_eq!(lab.ask("jobs")[0]["state"], "cancelled");
}

#[test]
fn a_repeated_submission_reports_its_own_job_although_another_has_taken_the_name() {
    let cluster = small_cluster();
    let submit = |key: &str, command: &str| {
        Lab(cluster.folder()).command(&format!("submit --name j --wait --key {key} -- {command}"))
    };
    let code = |mut command: std::process::Command| command.output().unwrap().status.code();
    let short = format!("stencil {}", crate::SHORT_JOB);
    for _ in 0..2 {
        assert_eq!(code(submit("first", "false")), Some(1));
        assert_eq!(code(submit("second", &short)), Some(0));
    }
}
