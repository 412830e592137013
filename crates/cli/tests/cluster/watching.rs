//! `why` on real stalls, traces, and the account of core-time.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;

use rustix::process::Signal;
use serde_json::Value;

use crate::support::*;

const ENDLESS: &str = "bench ring --name j --grid 4x4 --steps 10000000 --task-us 500 --kernel wait";

#[track_caller]
fn await_why(lab: Lab, words: &[&str]) {
    eventually(&format!("`why` says {words:?}"), || {
        let said = lab.command("why j").output().unwrap().stdout;
        words.iter().all(|word| String::from_utf8_lossy(&said).contains(word))
    });
}

#[test]
fn why_names_the_task_that_does_not_return() {
    let cluster = small_cluster();
    let lab = Lab(cluster.folder());
    let _job = lab.start("bench ring --name j --grid 2x2 --task-us 600000000 --kernel wait");
    await_why(lab, &["iteration 0", "is partition ", " on worker m", "is running `ring"]);
}

#[test]
fn why_names_a_frozen_worker_and_then_a_frozen_driver() {
    let cluster = small_cluster();
    let lab = Lab(cluster.folder());
    let job = lab.start("bench ocean --name j --steps 10000000 --task-us 500 --kernel wait --read");
    lab.await_event("j", "committed");

    let worker = lab.pids_where(|p| p["role"] == "worker" && p["machine"] == "m2")[0];
    signal(worker, Signal::STOP);
    await_why(lab, &["waits for m2/0"]);
    let _ = rustix::process::kill_process(pid(worker), Signal::CONT);

    signal(job.pid(), Signal::STOP);
    await_why(lab, &["waits for its driver, in iteration"]);
    drop(job);
    await_why(lab, &["driver is gone"]);
}

#[test]
fn why_lists_the_kernels_by_time_and_the_workers_by_memory() {
    let cluster = small_cluster();
    let lab = Lab(cluster.folder());
    let _job = lab.start(ENDLESS);
    await_why(lab, &[r#""kernel":"ring""#]);
    eventually("every worker has answered", || {
        let answer = &lab.ask("why j")[0];
        let number = |value: &Value| value.as_u64().unwrap();
        let is_plausible = |worker: &Value| {
            let [fields, resident] =
                ["field_bytes", "resident_bytes"].map(|it| number(&worker[it]));
            0 < fields && fields < resident && fields < number(&worker["field_bytes_max"])
        };
        // An average worker has four tasks an iteration, and none is shorter than it declares.
        answer["kernels"][0]["iteration_ns"].as_u64().is_some_and(|ns| ns >= 3 * 500_000)
            && answer["memory"].as_array().unwrap().iter().filter(|it| is_plausible(it)).count()
                == 4
    });
}

fn pid(raw: u32) -> rustix::process::Pid {
    rustix::process::Pid::from_raw(raw as i32).unwrap()
}

#[test]
fn a_trace_shows_each_core_and_partition_from_the_chosen_iteration() {
    let cluster = small_cluster();
    let lab = Lab(cluster.folder());
    let job = lab.start("bench ocean --name j --grid 4x4 --steps 10000000 --task-us 500 --kernel wait --read --lag 1");
    lab.await_event("j", "committed");
    let file = cluster.folder().join("trace.json");
    let trace = |options: &str| lab.command(&format!("trace j -o {} {options}", file.display()));
    fails(&mut trace("--only m9/0"), 3, "no such workers");
    assert!(!file.exists());
    let latin = cluster.folder().join(OsStr::from_bytes(b"caf\xe9.json"));
    assert!(lab.command("trace j --seconds 0.1 -o").arg(latin).status().unwrap().success());

    let from = lab.ask("jobs")[0]["iteration"].as_u64().unwrap() + 100;
    let summary = json_lines(&mut trace(&format!("--from-iteration {from} --seconds 3")));
    let parsed: Value = serde_json::from_slice(&std::fs::read(&file).unwrap()).unwrap();
    let events = parsed["traceEvents"].as_array().unwrap();
    let tasks: Vec<_> = events.iter().filter(|event| event["ph"] == "X").collect();
    assert!(!tasks.is_empty() && summary[0]["tasks"] == tasks.len());
    assert_eq!(events.iter().filter(|event| event["name"] == "process_name").count(), 4);
    let (mut ends, mut seen) = (BTreeMap::new(), BTreeSet::new());
    for task in tasks {
        let [start, duration] = ["ts", "dur"].map(|key| task[key].as_f64().unwrap());
        let before = ends.insert(task["tid"].as_u64(), start + duration).unwrap_or(0.0);
        assert!(before <= start + 0.01, "a core ran two tasks at once");
        assert!(task["name"].as_str().unwrap().contains("ocean"));
        assert!(task["args"]["iteration"].as_u64().unwrap() + 2 >= from, "{task}");
        seen.insert(task["args"]["partition"].as_u64().unwrap());
    }
    assert_eq!(lab.ask("jobs")[0]["partitions"], seen.len());

    assert_eq!(json_lines(&mut trace("--only m1/0 --seconds 0.1"))[0]["workers"], 1);
    drop(job);
}

#[test]
fn a_trace_that_is_given_up_makes_way_for_the_next() {
    let cluster = small_cluster();
    let lab = Lab(cluster.folder());
    let _job = lab.start(ENDLESS);
    lab.await_event("j", "committed");
    let trace = format!("trace j -o {}/trace.json", cluster.folder().display());
    let is_accepted =
        || lab.command(&format!("{trace} --seconds 0.01")).output().unwrap().status.success();
    let mut waiting = None;
    eventually("one trace keeps another out", || {
        // Either may be the one that is kept out.
        waiting = Some(lab.start(&format!("{trace} --from-iteration 9000000")));
        !is_accepted()
    });
    drop(waiting);
    eventually("the next is accepted", is_accepted);
}

#[test]
fn lost_time_finds_a_spare_and_an_idle_worker() {
    let cluster = small_cluster();
    // Of the four workers, two have a partition, one has none, and one is a spare.
    let job =
        "bench ring --grid 2x1 --steps 40 --task-us 50000 --kernel wait --use-workers 3 --spares 1";
    let report = &Lab(cluster.folder()).ask(job)[0];
    let lost = report["lost_time"].as_object().unwrap();
    let share = |name: &str| lost[name].as_f64().unwrap();
    let sum: f64 = lost.keys().filter(|name| *name != "core_s").map(|name| share(name)).sum();
    assert!((sum - 1.0).abs() < 1e-6 && (share("spares") - 0.25).abs() < 0.01, "{report}");
    assert!(share("beyond_declared") >= 0.0 && share("recovery") == 0.0, "{report}");
    assert!(share("imbalance") > 0.0 && share("declared") <= 0.25, "{report}");
}
