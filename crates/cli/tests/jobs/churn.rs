//! Machines that keep being replaced. `bench/churn.py` times the same at full size.

use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::Bed;
use crate::support::{eventually, signal};

/// Rollbacks that are closer than five seconds count as one failure.
const GAP_MIN: Duration = Duration::from_secs(6);

#[test]
fn checkpoints_follow_the_rate_at_which_machines_are_replaced() {
    let bed = Bed::new(4, 1);
    let lab = bed.lab();
    let _driver = lab.start(
        "bench ring --grid 2x2 --state-mib 1 --steps 10000000 --task-us 5000 --kernel wait \
         --use-workers 1 --name j",
    );
    lab.await_event("j", "committed");
    let (began, mut nodes, mut saved) = (Instant::now(), Vec::new(), None);
    for count in 1..=4 {
        let (failed, machine) = (Instant::now(), bed.status("j").workers[0].0.machine.0.clone());
        let pids = lab.pids_where(|it| it["machine"] == machine && it["role"] == "node");
        signal(pids[0], Signal::KILL);
        let data = bed.local.folder().join(format!("new{count}"));
        let node = format!("node --quiet --machine new{count} --cores 1 --data {}", data.display());
        nodes.push(lab.start(&node));
        eventually("it rolls back", || lab.count_events("j", "resumed") >= count);
        if count > 1 {
            // The next machine goes only once this is saved, so a slow host loses no checkpoint.
            eventually("it gains ground", || bed.status("j").checkpoint > saved);
            saved = bed.status("j").checkpoint;
        }
        std::thread::sleep(GAP_MIN.saturating_sub(failed.elapsed()));
    }
    let policy = bed.status("j").checkpoint_policy;
    let (_, assumed) = policy.split_once("a failure every ").expect(&policy);
    let assumed_s: f64 = assumed.split_once(" s").expect(&policy).0.parse().unwrap();
    assert!(assumed_s <= began.elapsed().as_secs_f64(), "{policy}");
}
