//! The heartbeat and the failure timeout that operators set.

use std::time::Duration;

use rustix::process::Signal;
use tempfile::TempDir;

use crate::support::*;

/// Stops the cluster even if the test fails.
struct Down<'a>(Lab<'a>);

impl Drop for Down<'_> {
    fn drop(&mut self) {
        let _ = self.0.command("down").output();
    }
}

#[test]
fn a_pause_within_a_longer_failure_timeout_causes_no_rollback() {
    let folder = TempDir::new().unwrap();
    let lab = Lab(folder.path());
    let _down = Down(lab);
    lab.ask("up --machines 3 --cores 1 --heartbeat 300ms --failure-timeout 5min");
    let bench = "bench ring --grid 3x2 --steps 400 --task-us 2000 --kernel wait";
    let job = lab.start(&format!("{bench} --name ring"));
    lab.await_event("ring", "committed");
    let machine = lab.pids_where(|process| process["machine"] == "m1");
    machine.iter().for_each(|&pid| signal(pid, Signal::STOP));
    std::thread::sleep(Duration::from_secs(5));
    machine.iter().for_each(|&pid| signal(pid, Signal::CONT));
    assert_eq!(job.digest(), reference(bench));
    assert_eq!(lab.count_events("ring", "resumed"), 0);
}

#[test]
fn timeouts_that_cannot_work_are_refused() {
    let folder = TempDir::new().unwrap();
    let lab = Lab(folder.path());
    fails(&mut lab.command("up --heartbeat 1s"), 2, "at least 10 heartbeats (10000 ms)");
    fails(&mut lab.command("init --controllers a:1 --heartbeat 1ms"), 2, "between 50 ms");
    lab.ask("init --controllers 127.0.0.1:1 --failure-timeout 10s");
    let file = folder.path().join("timeouts.toml");
    let text = std::fs::read_to_string(&file).unwrap();
    std::fs::write(&file, text.replace("10000", "10")).unwrap();
    fails(lab.command("node --data").arg(folder.path().join("m")), 2, "timeouts.toml");
}
