//! Nothing is confirmed that no node has recorded, and no commit is given up unasked.

use std::process::Command;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::by_hand::Site;
use crate::support::*;

const NODE: &str = "node --data n --machine n --workers 0";
const SUBMIT: &str = "submit --json --name sea --key k";

fn status(site: &Site) -> Value {
    let output = site.command("status --json").output().unwrap();
    serde_json::from_slice(&output.stdout).unwrap_or_default()
}

fn submit(site: &Site) -> Command {
    let mut command = site.command(SUBMIT);
    command.args(["--", "sleep", "1000"]);
    command
}

/// Fails if a controller leads before one has given this reason for waiting.
#[track_caller]
fn waits(site: &Site, words: &str) {
    eventually(words, || {
        let status = status(site);
        assert!(status["leader"].is_null(), "{status}");
        status["waiting"].to_string().contains(words)
    });
}

fn start_witnessed(site: &Site) -> [Background; 2] {
    let roles = ["controller --data c", NODE].map(|it| site.start(it));
    eventually("the node is a witness", || status(site)["witnesses"] == json!(["n"]));
    roles
}

/// A stopped cluster whose folder `c` has a submission, which the folder `old` lacks.
fn with_an_old_folder() -> Site {
    let site = Site::new(1);
    drop(start_witnessed(&site));
    copy_and_submit(&site);
    site
}

fn copy_and_submit(site: &Site) {
    let copied = Command::new("cp").arg("-a").args(["c", "old"].map(|it| site.path(it))).status();
    assert!(copied.unwrap().success());
    let _roles = start_witnessed(site);
    json_lines(&mut submit(site));
}

#[test]
fn a_new_controller_leads_and_accepts_requests_only_while_a_node_is_up() {
    let site = Site::new(1);
    let _controller = site.start("controller --data c");
    waits(&site, "waiting for any node");
    let log = std::fs::read_to_string(site.path("c/logs/controller.log")).unwrap();
    assert!(!log.contains("founding the cluster"), "{log}");
    let node = site.start(NODE);
    eventually("it leads", || !status(&site)["leader"].is_null());
    drop(node);
    eventually("it misses the node", || status(&site)["waiting"] != json!([]));
    fails(site.command("submit --name sea").args(["--", "true"]), 3, "no node is up");
    assert_eq!(status(&site)["jobs"], json!([]));
}

#[test]
fn a_request_that_is_logged_while_the_only_node_is_frozen_is_confirmed_once_that_wakes() {
    let site = Site::new(1);
    let [_controller, node] = start_witnessed(&site);
    signal(node.pid(), Signal::STOP);
    let code = submit(&site).output().unwrap().status.code();
    assert!(matches!(code, Some(3 | 4)), "{code:?}");
    assert_eq!(status(&site)["jobs"], json!([]));
    signal(node.pid(), Signal::CONT);
    eventually("it is accepted", || submit(&site).output().unwrap().status.success());
    assert_eq!(status(&site)["jobs"].as_array().unwrap().len(), 1);
}

#[test]
fn a_trusted_old_folder_does_not_lead_before_its_node_can_object() {
    let site = with_an_old_folder();
    let controller = site.start("controller --data old --trust-disk");
    waits(&site, "waiting for any node");
    let _node = site.start(NODE);
    waits(&site, "witnessed commits that this log lacks");
    drop(controller);
    let _controller = site.start("controller --data c");
    eventually("the job is back", || status(&site)["jobs"][0]["name"] == "sea");
}

#[test]
fn a_recovery_loses_no_commit_unless_that_is_accepted() {
    let site = with_an_old_folder();
    json_lines(&mut site.command("recover --json --data old"));
    let controller = site.start("controller --data old");
    waits(&site, "waiting for the nodes on n to show");
    let _node = site.start(NODE);
    waits(&site, "would lose commits");
    drop(controller);

    json_lines(&mut site.command("recover --json --data c"));
    let controller = site.start("controller --data c");
    eventually("the whole log leads", || status(&site)["jobs"][0]["name"] == "sea");
    drop(controller);

    json_lines(&mut site.command("recover --json --data old --accept-loss"));
    let _controller = site.start("controller --data old");
    eventually("the old log leads", || !status(&site)["leader"].is_null());
    assert_eq!(status(&site)["jobs"], json!([]));
}

#[test]
fn a_driver_waits_for_a_node_and_a_restart_makes_do_with_a_renamed_witness() {
    let site = Site::new(1);
    let [controller, node] = start_witnessed(&site);
    drop((controller, node));
    let _controller = site.start("controller --data c");
    let node = site.start("node --data n --machine renamed --workers 0");
    eventually("it leads", || !status(&site)["leader"].is_null());
    drop(node);
    eventually("it misses the node", || status(&site)["waiting"] != json!([]));

    let file = std::fs::File::create(site.path("said")).unwrap();
    let driver =
        Background::start(Lab(&site.path("cluster")).command(crate::SHORT_JOB).stderr(file));
    let said = || std::fs::read_to_string(site.path("said")).unwrap();
    eventually("the driver says why it waits", || said().contains("no node is up"));
    let _node = site.start("node --data n --machine renamed --workers 1 --cores 1");
    assert_eq!(driver.digest(), reference(crate::SHORT_JOB));
}

#[test]
fn a_recovery_from_a_log_that_lists_no_witness_still_asks_a_node() {
    let site = Site::new(1);
    let controller = site.start("controller --data c --start-afresh");
    waits(&site, "waiting for any node");
    drop(controller);
    copy_and_submit(&site);
    json_lines(&mut site.command("recover --json --data old"));
    let _controller = site.start("controller --data old");
    waits(&site, "waiting for any node");
    let _node = site.start(NODE);
    waits(&site, "would lose commits");
}

#[test]
fn an_empty_controller_beside_a_new_node_begins_a_log_only_if_it_is_told_to() {
    let site = Site::new(1);
    let roles = start_witnessed(&site);
    eventually("the log is noted", || site.path("cluster/founded").exists());
    drop(roles);
    let _node = site.start("node --data new --machine new --workers 0");
    let controller = site.start("controller --data empty");
    waits(&site, "this cluster has had a log");
    drop(controller);
    let _controller = site.start("controller --data empty --start-afresh");
    eventually("it leads", || !status(&site)["leader"].is_null());
}

#[test]
fn a_restart_whose_witness_is_gone_names_it_and_the_remedy_that_it_names_works() {
    let site = with_an_old_folder();
    let _node = site.start("node --data new --machine new --workers 0");
    let controller = site.start("controller --data c");
    waits(&site, "waiting for one of the nodes on n to show");
    waits(&site, "--trust-disk");
    drop(controller);
    let _controller = site.start("controller --data c --trust-disk");
    eventually("the job is back", || status(&site)["jobs"][0]["name"] == "sea");
}

#[test]
fn a_log_that_was_given_up_waits_even_beside_a_node_that_has_not_heard() {
    let site = Site::new(1);
    let mark = || std::fs::read(site.path("cluster/founded")).ok();
    let roles = start_witnessed(&site);
    eventually("the log is noted", || mark().is_some());
    let first = mark();
    drop(roles);
    let node = site.start("node --data new --machine new --workers 0");
    let controller = site.start("controller --data empty --start-afresh");
    eventually("the new log is noted", || mark() != first);
    drop((node, controller));

    let (_node, controller) = (site.start(NODE), site.start("controller --data c"));
    waits(&site, "known to the cluster's folder");
    drop(controller);
    json_lines(&mut site.command("recover --accept-loss --json --data c"));
    let _controller = site.start("controller --data c");
    eventually("it leads", || !status(&site)["leader"].is_null());
}
