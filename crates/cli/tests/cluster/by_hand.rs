//! The roles started one by one, as on separate machines, and what stops them from starting.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use rustix::process::Signal;
use serde_json::json;
use stencil_protocol::client::RUN_AHEAD_MAX;
use tempfile::TempDir;

use crate::support::*;
use crate::{ENDLESS_JOB, SHORT_JOB};

/// On a loopback address of its own, since nothing keeps the port free until it is used.
fn free_address() -> String {
    let [b, c, d] = [(); 3].map(|()| rand::random_range(1..255));
    format!("127.{b}.{c}.{d}:{}", json_lines(&mut stencil("free-port"))[0])
}

/// A cluster's folder from `stencil init`, and room for data folders.
pub struct Site {
    root: TempDir,
    pub addresses: Vec<String>,
}

impl Site {
    pub fn new(controllers: usize) -> Self {
        let addresses: Vec<_> = (0..controllers).map(|_| free_address()).collect();
        let site = Self { root: TempDir::new().unwrap(), addresses };
        json_lines(
            &mut site.command(&format!("init --json --controllers {}", site.addresses.join(","))),
        );
        site
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    pub fn command(&self, words: &str) -> Command {
        let mut command = stencil(&format!("{words} --cluster cluster"));
        command.current_dir(self.root.path());
        command
    }

    pub fn start(&self, words: &str) -> Background {
        Background::start(self.command(words).arg("--quiet").stderr(Stdio::inherit()))
    }

    pub fn await_connected(&self, processes: usize) {
        let cluster = self.path("cluster");
        eventually("all have joined", || Lab(&cluster).processes().len() == processes);
    }

    /// A folder with only what users are given.
    fn client_folder(&self) -> PathBuf {
        let folder = self.path("client");
        std::fs::create_dir(&folder).unwrap();
        for file in ["client.access", "controllers"] {
            std::fs::copy(self.path("cluster").join(file), folder.join(file)).unwrap();
        }
        folder
    }
}

#[test]
fn roles_started_in_any_order_form_a_cluster() {
    let site = Site::new(3);
    let node = |n| site.start(&format!("node --data n{n} --machine n{n} --workers 2 --cores 1"));
    let _nodes: Vec<_> = (0..3).map(node).collect();
    let controller = |(n, at)| site.start(&format!("controller --data c{n} --listen {at}"));
    let _controllers: Vec<_> = site.addresses.iter().enumerate().map(controller).collect();
    site.await_connected(3 + 3 + 6);

    let folder = site.client_folder();
    let lab = Lab(&folder);
    assert_eq!(lab.start(SHORT_JOB).digest(), reference(SHORT_JOB));
    fails(&mut lab.command("up"), 2, "did not make");
    fails(&mut lab.command("down"), 2, "has started no cluster");
    let log = std::fs::read_to_string(site.path("n0/logs/node.log")).unwrap();
    let is_join =
        |line: &str| line.parse::<serde_json::Value>().unwrap()["message"] == "joined the leader";
    assert!(log.lines().any(is_join), "{log}");
}

#[test]
fn a_killed_node_takes_even_its_stopped_workers_with_it() {
    let site = Site::new(1);
    let _controller = site.start("controller --data c");
    let node = site.start("node --data n --workers 2 --cores 1");
    site.await_connected(4);
    let workers = Lab(&site.path("cluster")).pids("worker");
    signal(workers[0], Signal::STOP);
    drop(node);
    eventually("the workers are gone", || !workers.iter().copied().any(is_alive));
}

#[test]
fn a_folder_that_is_not_this_process_s_is_refused_and_left_alone() {
    let (site, other) = (Site::new(1), Site::new(1));
    let node = site.start("node --data n --workers 0");
    eventually("the node has started", || site.path("n/logs/node.log").exists());
    fails(&mut site.command("node --data n"), 2, "in use by another process");
    drop(node);

    let identity = site.path("n/identity.json");
    let before = std::fs::read_to_string(&identity).unwrap();
    fails(&mut site.command("controller --data n"), 2, "is a node's");
    let mut foreign = other.command(&format!("node --data {}", site.path("n").display()));
    fails(&mut foreign, 2, "belongs to another cluster");
    assert_eq!(std::fs::read_to_string(&identity).unwrap(), before);

    std::fs::write(&identity, r#"{"format": 99}"#).unwrap();
    fails(&mut site.command("node --data n"), 2, "a newer release");
    fails(&mut site.command("node --data /proc/nowhere"), 2, "cannot write to /proc/nowhere");
    fails(&mut site.command("init --controllers a:1"), 2, "already exists");
}

#[test]
fn a_wrong_access_file_is_refused_before_anything_is_written() {
    let (site, other) = (Site::new(1), Site::new(1));
    let _controller = site.start("controller --data c");
    site.await_connected(1);
    let copy = |from: &Path, to: &str| std::fs::copy(from, other.path(to)).unwrap();
    copy(&site.path("cluster/controllers"), "cluster/controllers");
    fails(&mut other.command("node --data n"), 2, "authentication failed");
    fails(&mut other.command("status"), 2, "authentication failed");
    copy(&site.path("cluster/client.access"), "cluster/cluster.access");
    fails(&mut other.command("node --data n"), 2, "only lets you drive jobs");
    assert!(!other.path("n").exists());
}

#[test]
fn ports_in_use_and_a_low_file_limit_are_named() {
    let site = Site::new(1);
    let taken = std::net::TcpListener::bind(&site.addresses[0]).unwrap();
    let address = taken.local_addr().unwrap();
    let (ip, port) = (address.ip(), address.port());
    fails(&mut site.command("controller --data c"), 2, &format!("cannot listen on {address}"));
    let ports = format!("node --data n --listen {ip} --ports {}-{port}", port - 1);
    fails(&mut site.command(&ports), 2, "choose other --ports");

    let script = r#"ulimit -n 64 && exec "$0" node --cluster cluster --data n"#;
    let mut limited = Command::new("sh");
    limited.args(["-c", script, env!("CARGO_BIN_EXE_stencil")]).current_dir(site.root.path());
    fails(limited.stderr(Stdio::piped()), 2, "raise `ulimit -Hn`");
}

#[test]
fn roles_wait_for_the_ports_and_folders_of_a_predecessor_that_is_still_dying() {
    let site = Site::new(1);
    let worker: std::net::SocketAddr = free_address().parse().unwrap();
    let ports = [&site.addresses[0], &worker.to_string()].map(std::net::TcpListener::bind);
    std::fs::create_dir(site.path("other")).unwrap();
    let folder = std::fs::File::open(site.path("other")).unwrap();
    folder.lock().unwrap();

    let (ip, port) = (worker.ip(), worker.port());
    let node =
        format!("node --data n --machine a --cores 1 --listen {ip} --ports {}-{port}", port - 1);
    let other = "node --data other --machine b --workers 0";
    let _roles = ["controller --data c", &node, other].map(|words| site.start(words));
    std::thread::sleep(std::time::Duration::from_secs(8));
    drop((ports.map(Result::unwrap), folder));
    site.await_connected(4);
}

#[test]
fn a_lost_controller_is_replaced_at_a_new_address() {
    let site = Site::new(3);
    let controller =
        |name: &str, at: &str| site.start(&format!("controller --data {name} --advertise {at}"));
    let [first, second, _third] =
        [0, 1, 2].map(|n| controller(&format!("c{n}"), &site.addresses[n]));
    let _node = site.start("node --data n --cores 1");
    let folder = site.path("cluster");
    let lab = Lab(&folder);
    let all_vote = || lab.ask("status")[0]["waiting"] == json!([]) && lab.pids("worker").len() == 1;
    site.await_connected(5);
    eventually("all vote", all_vote);
    drop(first);

    let (old, new) = (&site.addresses[0], free_address());
    std::fs::write(folder.join("controllers"), format!("{new} {}", site.addresses[1..].join(" ")))
        .unwrap();
    let _successor = controller("new", &new);
    site.await_connected(5);
    fails(
        &mut Lab(&site.client_folder()).command(&format!("replace-controller {old} {new}")),
        2,
        "cluster.access",
    );
    lab.ask(&format!("replace-controller {old} {new}"));
    eventually("the successor votes", all_vote);
    drop(second);
    assert_eq!(lab.start(SHORT_JOB).digest(), reference(SHORT_JOB));

    // One of these two leads, and a list that lacks it must still show it.
    for only in [&new, &site.addresses[2]] {
        std::fs::write(folder.join("controllers"), only).unwrap();
        eventually("a leader is shown", || !lab.ask("status")[0]["leader"].is_null());
    }
}

#[test]
fn a_submitted_driver_is_run_again_after_recovery_from_a_log_that_lags() {
    let site = Site::new(1);
    let controller = site.start("controller --data c");
    let _node = site.start("node --data n --workers 1 --cores 1");
    site.await_connected(3);
    let folder = site.path("cluster");
    let lab = Lab(&folder);
    // Its exit code says nothing of a refusal, as that of a script with a traceback does not.
    let script = r#""$0" bench ring --grid 2x2 --steps 100000000 --task-us 1 --checkpoint-every 3600 || exit 1"#;
    let mut submit = lab.command("submit --name j -- sh -c");
    json_lines(submit.arg(script).arg(env!("CARGO_BIN_EXE_stencil")));
    let iteration = || lab.ask("status")[0]["jobs"][0]["iteration"].as_u64().unwrap_or(0);
    eventually("the job runs", || iteration() > 0);

    signal(controller.pid(), Signal::STOP);
    let mut copy = Command::new("cp");
    assert!(
        copy.args(["-a", "c", "old"]).current_dir(site.root.path()).status().unwrap().success()
    );
    signal(controller.pid(), Signal::CONT);
    let beyond_copy = iteration() + 2 * RUN_AHEAD_MAX;
    eventually("the copy lags", || iteration() > beyond_copy);
    drop(controller);
    json_lines(&mut site.command("recover --accept-loss --json --data old"));
    let _controller = site.start("controller --data old");

    site.await_connected(3);
    eventually("the job passes all that the copy has", || iteration() > beyond_copy);
    let log = format!("n/drivers/{}/output.log", lab.ask("status")[0]["jobs"][0]["id"]);
    let output = std::fs::read_to_string(site.path(&log)).unwrap();
    assert!(output.contains("gone back to an older log"), "{output}");
}

#[test]
fn running_nodes_and_clients_find_controllers_that_all_have_new_addresses() {
    let site = Site::new(3);
    let controller = |at: &String, option: &str| {
        (at.clone(), site.start(&format!("controller --data {at} --advertise {at} {option}")))
    };
    let mut controllers: Vec<_> = site.addresses.iter().map(|at| controller(at, "")).collect();
    let node = |n| site.start(&format!("node --data n{n} --machine n{n} --cores 1"));
    let _nodes: Vec<_> = (0..3).map(node).collect();
    site.await_connected(9);
    let (folder, stale) = (site.path("cluster"), site.client_folder());
    let lab = Lab(&folder);
    let driver = Lab(&stale).start(&format!("{ENDLESS_JOB} --name j"));
    let iteration = || lab.ask("status")[0]["jobs"][0]["iteration"].as_u64().unwrap_or(0);
    eventually("the job runs", || iteration() > 0);
    let waiter = Background::start(Lab(&stale).command("wait j").stdout(Stdio::null()));

    let all_vote = || {
        let status = lab.ask("status").remove(0);
        !status["leader"].is_null() && status["waiting"] == json!([])
    };
    for _ in 0..2 {
        eventually("all vote", all_vote);
        let leader = lab.leader();
        let is_old_follower =
            |(at, it): &(String, Background)| site.addresses.contains(at) && it.pid() != leader;
        let (old, _) = controllers.remove(controllers.iter().position(is_old_follower).unwrap());
        let new = free_address();
        let list = format!("{} {} {new}", controllers[0].0, controllers[1].0);
        std::fs::write(folder.join("controllers"), list).unwrap();
        controllers.push(controller(&new, "--join"));
        site.await_connected(9);
        lab.ask(&format!("replace-controller {old} {new}"));
    }
    eventually("all vote", all_vote);
    drop(controllers.remove(0));

    site.await_connected(8);
    eventually("a leader knows the job", || iteration() > 0);
    let before = iteration();
    eventually("the job goes on", || iteration() > before);
    lab.ask("cancel j");
    assert_eq!(waiter.output().status.code(), Some(1));
    assert_eq!(driver.output().status.code(), Some(1));
    let mut submit = lab.command("submit --name k --wait --");
    json_lines(submit.arg(env!("CARGO_BIN_EXE_stencil")).args(SHORT_JOB.split(' ')));
}

#[test]
fn wait_outlasts_an_outage_that_began_before_it_but_gives_up_on_a_wrong_address() {
    let site = Site::new(3);
    let controller =
        |n: usize| site.start(&format!("controller --data c{n} --listen {}", site.addresses[n]));
    let controllers = [0, 1, 2].map(controller);
    let _node = site.start("node --data n --workers 0");
    let (folder, wrong) = (site.path("cluster"), site.client_folder());
    eventually("a controller leads", || {
        Lab(&folder).processes().iter().any(|it| it["leader"] == true)
    });
    Lab(&folder).ask("submit --name j -- sleep 1000");
    Lab(&folder).ask("cancel j");
    drop(controllers);

    let said = || std::fs::read_to_string(site.path("said")).unwrap();
    let file = std::fs::File::create(site.path("said")).unwrap();
    let waiter = Background::start(Lab(&folder).command("wait j").stderr(file));
    eventually("it reports the outage", || said().contains("no controller answers"));
    // One controller cannot lead, but it shows that the address is right.
    let _first = controller(0);
    let address = free_address();
    std::fs::write(wrong.join("controllers"), &address).unwrap();
    fails(&mut Lab(&wrong).command("wait j"), 3, &address);
    let _others = [1, 2].map(controller);
    assert_eq!(waiter.output().status.code(), Some(1), "{}", said());
    assert!(said().contains("cancelled"), "{}", said());
}
