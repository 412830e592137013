//! `up`, `down`, `status`, and temporary clusters.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process_group};
use serde_json::json;
use tempfile::TempDir;

use crate::support::*;
use crate::{ENDLESS_JOB, LONG_JOB, SHORT_JOB};

/// A folder whose cluster is taken down even if the test fails.
struct Home(TempDir);

impl Drop for Home {
    fn drop(&mut self) {
        let _ = Lab(self.0.path()).command("down").output();
    }
}

#[test]
fn up_runs_a_job_and_down_leaves_nothing_with_1_3_or_5_controllers() {
    for controllers in [1, 3, 5] {
        let home = Home(TempDir::new().unwrap());
        let lab = Lab(home.0.path());
        lab.ask(&format!("up --controllers {controllers} --machines 3 --workers 2 --cores 1"));
        let processes = lab.processes();
        let counts = ["controller", "node", "worker"].map(|role| lab.pids(role).len());
        assert_eq!(counts, [controllers, 3, 6]);
        assert_eq!(processes.iter().filter(|process| process["leader"] == true).count(), 1);
        for process in &processes {
            let folder = lab.0.canonicalize().unwrap().join(process["machine"].as_str().unwrap());
            assert_eq!(process["data_dir"], json!(folder));
            assert!(process["connected"] == true && folder.is_dir(), "{process}");
        }
        assert_eq!(lab.start(SHORT_JOB).digest(), reference(SHORT_JOB));

        let pids = lab.pids_where(|_| true);
        lab.ask("down");
        assert!(!pids.into_iter().any(is_alive));
        fails(&mut lab.command("status"), 3, "no controller answers");
    }
}

#[test]
fn status_lists_a_node_that_was_started_by_hand_in_the_clusters_folder() {
    let cluster = small_cluster();
    let lab = Lab(cluster.folder());
    let folder = lab.0.canonicalize().unwrap().display().to_string();
    let options = "--machine extra --workers 1 --cores 1 --quiet";
    let words = format!("node --cluster {folder} --data {folder}/extra {options}");
    let node = Background::start(&mut stencil(&words));
    let listed = || lab.pids_where(|process| process["machine"] == "extra");
    eventually("it is listed with its worker", || listed().len() == 2);
    assert!(listed().contains(&node.pid()));
    signal(node.pid(), Signal::KILL);
    eventually("it is listed no longer", || listed().is_empty());
}

#[test]
fn down_ends_stopped_processes_and_spares_another_cluster() {
    let (doomed, spared) = (small_cluster(), small_cluster());
    let [doomed_pids, spared_pids] =
        [&doomed, &spared].map(|c| Lab(c.folder()).pids_where(|_| true));
    doomed_pids.iter().for_each(|&pid| signal(pid, Signal::STOP));
    assert_eq!(Lab(doomed.folder()).ask("down")[0]["ended"], 11);
    assert!(!doomed_pids.into_iter().any(is_alive));
    assert!(spared_pids.into_iter().all(is_alive));
}

#[test]
fn up_restarts_only_what_died_and_can_add_machines() {
    let cluster = small_cluster();
    let lab = Lab(cluster.folder());
    assert_eq!(lab.ask("up")[0]["started"], json!([]));
    let victims =
        lab.pids_where(|p| p["role"] != "worker" && (p["machine"] == "c1" || p["machine"] == "m2"));
    victims.into_iter().for_each(|pid| signal(pid, Signal::KILL));
    let mut started = lab.ask("up --machines 5")[0]["started"].as_array().unwrap().clone();
    started.sort_by_key(ToString::to_string);
    assert_eq!(started, ["c1", "m2", "m4"]);
    assert_eq!(lab.pids_where(|process| process["connected"] == true).len(), 13);
    fails(&mut lab.command("up --machines 2"), 2, "has 5 machines");
    fails(&mut lab.command("up --controllers 5"), 2, "--controllers 3");
}

#[test]
fn a_job_resumes_from_its_checkpoint_after_everything_is_killed() {
    let cluster = small_cluster();
    let lab = Lab(cluster.folder());
    let job = lab.start(&format!("{LONG_JOB} --name j --checkpoint-every 0.5"));
    let saved =
        || lab.events("j", "checkpoint_saved").pop().map(|e| e["iteration"].as_u64().unwrap());
    eventually("some progress is saved", || saved() > Some(0));
    let (saved, pids) = (saved(), lab.pids_where(|process| process["role"] != "worker"));
    pids.into_iter().for_each(|pid| signal(pid, Signal::KILL));
    lab.ask("up");
    assert_eq!(job.digest(), reference(LONG_JOB));
    assert!(lab.events("j", "resumed")[0]["iteration"].as_u64() >= saved);
}

#[test]
fn with_no_leader_status_lists_everyone_and_requests_are_refused() {
    let cluster = small_cluster();
    let lab = Lab(cluster.folder());
    let controllers = lab.pids("controller");
    controllers[1..].iter().for_each(|&pid| signal(pid, Signal::KILL));
    eventually("nobody leads", || lab.ask("status")[0]["leader"].is_null());
    assert_eq!(["controller", "node", "worker"].map(|role| lab.pids(role).len()), [1, 4, 4]);
    fails(&mut lab.command("submit -- true"), 3, "no controller leads");
    signal(controllers[0], Signal::KILL);
    eventually("only the machines are listed", || lab.processes().len() == 8);
}

#[test]
fn up_says_which_port_was_taken_and_leaves_nothing_running() {
    let cluster = small_cluster();
    let lab = Lab(cluster.folder());
    let address = lab.ask("up")[0]["controllers"][0].as_str().unwrap().to_owned();
    lab.ask("down");
    let _squatter = TcpListener::bind(&address).unwrap();
    fails(&mut lab.command("up"), 2, &format!("cannot listen on {address}"));
    assert_eq!(lab.pids("node"), [0; 0]);
}

#[test]
fn a_cluster_comes_back_though_another_program_took_its_port_number() {
    let cluster = small_cluster();
    let lab = Lab(cluster.folder());
    let address: SocketAddr = lab.ask("up")[0]["controllers"][0].as_str().unwrap().parse().unwrap();
    lab.ask("down");
    // If this fails, some other program has it, which does as well.
    let _squatter = TcpListener::bind((Ipv4Addr::LOCALHOST, address.port()));
    lab.ask("up");
}

#[test]
fn a_temporary_cluster_goes_with_its_parent() {
    for death in [Signal::INT, Signal::KILL] {
        let temporary = TempDir::new().unwrap();
        let mut command = stencil(&format!("{ENDLESS_JOB} --name j --machines 3 --cores 1"));
        let parent =
            Background::start(as_on_a_terminal(&mut command).env("TMPDIR", temporary.path()));
        let folder = || first_entry(temporary.path());
        eventually("the cluster has a folder", || folder().is_some());
        let folder = folder().unwrap();
        Lab(&folder).await_event("j", "committed");
        let pids = Lab(&folder).pids_where(|_| true);
        assert_eq!(pids.len(), 9);
        kill_process_group(Pid::from_raw(parent.pid() as i32).unwrap(), death).unwrap();
        eventually("it is all gone", || !folder.exists() && !pids.iter().copied().any(is_alive));
    }
}

/// In a group of its own, and not ignoring Ctrl-C as it would if a shell ran the tests with `&`.
#[allow(unsafe_code)]
fn as_on_a_terminal(command: &mut Command) -> &mut Command {
    // SAFETY: `signal` may be called between fork and exec.
    unsafe {
        command.process_group(0).pre_exec(|| {
            libc::signal(libc::SIGINT, libc::SIG_DFL);
            Ok(())
        })
    }
}

fn first_entry(folder: &Path) -> Option<std::path::PathBuf> {
    Some(folder.read_dir().unwrap().next()?.unwrap().path())
}

#[test]
fn the_status_does_not_claim_that_copies_on_one_disk_survive_two_losses() {
    let cluster = small_cluster();
    let lab = Lab(cluster.folder());
    let _driver = lab.start(&format!("{} --name sea --checkpoint-every 1", crate::ENDLESS_JOB));
    lab.await_event("sea", "checkpoint_saved");
    let text = String::from_utf8(
        stencil("status --cluster").arg(cluster.folder()).output().unwrap().stdout,
    )
    .unwrap();
    assert!(text.contains("the loss of 1 disk can take") && !text.contains("survives"), "{text}");
}

#[test]
fn a_job_outlasts_the_loss_of_any_one_of_its_clusters_disks() {
    for lost in [0, 1] {
        let first = Home(TempDir::new().unwrap());
        let others = TempDir::new_in("/dev/shm").unwrap();
        let (lab, disk) = (Lab(first.0.path()), others.path().display());
        lab.ask(&format!("up --machines 6 --cores 1 --disks {disk}/a,{disk}/b"));
        let folders = ["m0", "m1", "m2"].map(|it| lab.0.join(it).canonicalize().unwrap());
        let folders = folders.each_ref().map(|it| it.parent().unwrap());
        assert!(folders[1] != folders[2] && folders[1].starts_with(others.path()));
        let job = format!("{LONG_JOB} --name sea --checkpoint-every 1");
        let driver = lab.start(&job);
        lab.await_event("sea", "checkpoint_saved");
        drop(driver);
        lab.ask("down");

        std::fs::remove_dir_all(folders[lost]).unwrap();
        let survivor = Borrowed(Lab(folders[1 - lost]));
        fails(&mut survivor.0.command("up"), 2, "mount its disk, or delete the link");
        for part in [format!("c{lost}"), format!("m{lost}"), format!("m{}", lost + 3)] {
            std::fs::remove_file(folders[1 - lost].join(part)).unwrap();
        }
        survivor.0.ask("up");
        assert_eq!(survivor.0.start(&job).digest(), reference(LONG_JOB));
        assert_eq!(survivor.0.count_events("sea", "finished"), 1);
        assert!(survivor.0.count_events("sea", "resumed") > 0);
    }
}

/// Like [`Home`], for a folder that something else removes.
struct Borrowed<'a>(Lab<'a>);

impl Drop for Borrowed<'_> {
    fn drop(&mut self) {
        let _ = self.0.command("down").output();
    }
}

#[test]
fn up_and_events_say_when_the_machines_share_a_disk() {
    let (home, disk) = (Home(TempDir::new().unwrap()), TempDir::new().unwrap());
    let lab = Lab(home.0.path());
    let said = |words: &str| {
        let output = stencil(&format!("{words} --cluster {}", lab.0.display())).output().unwrap();
        String::from_utf8(output.stderr).unwrap()
    };
    // Another folder on the same file system is no other disk.
    let up = format!("up --machines 3 --cores 1 --disks {}", disk.path().display());
    assert!(said(&up).contains("share one disk"));
    lab.start(&format!("{SHORT_JOB} --name sea")).digest();
    assert!(said("events sea").contains("share one disk"));
}
