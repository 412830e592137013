//! Exporting from one cluster, and resuming on another.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rustix::process::Signal;
use stencil_cli::{Shape, TemporaryCluster};
use tempfile::TempDir;

use crate::support::*;

/// Its steps do not depend on their count, so a run can be resumed with another.
const OCEAN: &str = "bench ocean --grid 4x3 --task-us 1000 --kernel wait --name sea";

/// Starts an endless job, and returns once it is under way.
fn start_job(lab: Lab, options: &str) -> Background {
    let driver = lab.start(&format!("{OCEAN} --steps 10000000 {options}"));
    lab.await_event("sea", "committed");
    driver
}

/// Returns the iteration and the export's own folder.
fn export(lab: Lab, to: &Path, options: &str) -> (u64, PathBuf) {
    let done = &lab.ask(&format!("export sea {} {options}", to.display()))[0];
    (done["iteration"].as_u64().unwrap(), done["folder"].as_str().unwrap().into())
}

fn resume(steps: u64, from: &Path) -> String {
    format!("{OCEAN} --steps {steps} --resume-from {}", from.display())
}

fn reference_after(steps: u64) -> serde_json::Value {
    reference(&format!("{OCEAN} --steps {steps}"))
}

fn cluster_of(machines: u32, workers: u32) -> TemporaryCluster {
    TemporaryCluster::start(&program(), &Shape::new(machines, workers, 1)).unwrap()
}

#[test]
fn a_job_carries_on_bit_exact_on_clusters_of_other_sizes() {
    let shared = TempDir::new().unwrap();
    let first = small_cluster();
    let driver = start_job(Lab(first.folder()), "");
    let (earlier, replaced) = export(Lab(first.folder()), shared.path(), "");
    eventually("a newer export", || export(Lab(first.folder()), shared.path(), "").0 > earlier);
    assert!(earlier > 0 && !replaced.exists());
    drop((driver, first));

    // The job's id differs here, it loses a worker, and it is exported in its turn.
    let second = cluster_of(3, 2);
    let lab = Lab(second.folder());
    lab.start(crate::SHORT_JOB).digest();
    let driver = start_job(lab, &format!("--resume-from {}", shared.path().display()));
    let imported = lab.events("sea", "imported")[0]["iteration"].as_u64().unwrap();
    assert!(imported > earlier);
    signal(lab.pids("worker")[0], Signal::KILL);
    lab.await_event("sea", "resumed");
    assert!(lab.events("sea", "committed")[0]["iteration"].as_u64().unwrap() > imported);
    let (iteration, _) = export(lab, shared.path(), "");
    drop((driver, second));

    let third = cluster_of(1, 1);
    let steps = iteration + 5;
    let digest = Lab(third.folder()).start(&resume(steps, shared.path())).digest();
    assert_eq!(digest, reference_after(steps));
    assert_eq!(Lab(third.folder()).events("sea", "imported")[0]["iteration"], iteration);
}

#[test]
fn periodic_exports_outlive_the_leader_and_the_whole_cluster() {
    let (shared, cluster) = (TempDir::new().unwrap(), small_cluster());
    let lab = Lab(cluster.folder());
    let driver = start_job(lab, "--checkpoint-every 0.2");
    export(lab, shared.path(), "--every 0");
    signal(lab.leader(), Signal::KILL);
    lab.await_event("sea", "leader_changed");
    let before = lab.count_events("sea", "exported");
    eventually("more exports", || lab.events("sea", "exported").len() > before + 2);
    assert_eq!(lab.count_events("sea", "export_failed"), 0);
    // Linux kills a worker with its node, so it may be gone before a signal of ours reaches it.
    let (workers, others) = (lab.pids("worker"), lab.pids_where(|p| p["role"] != "worker"));
    assert!(workers.iter().all(|&pid| is_alive(pid)));
    others.into_iter().for_each(|pid| signal(pid, Signal::KILL));
    eventually("the workers are dead", || !workers.iter().any(|&pid| is_alive(pid)));
    drop((driver, cluster));

    let cluster = cluster_of(5, 1);
    let lab = Lab(cluster.folder());
    let resumed = &lab.ask(&format!("resume {}", shared.path().display()))[0];
    let steps = resumed["iteration"].as_u64().unwrap() + 5;
    assert_eq!(lab.start(&format!("{OCEAN} --steps {steps}")).digest(), reference_after(steps));
    assert_eq!(lab.events("sea", "imported").len(), 1);
}

#[test]
fn what_cannot_be_exported_or_resumed_is_a_clear_error() {
    let (shared, cluster) = (TempDir::new().unwrap(), small_cluster());
    let lab = Lab(cluster.folder());
    let driver = start_job(lab, "");
    fails(&mut lab.command("export sea /dev/null/nowhere"), 1, "must reach the folder");
    fails(&mut lab.command(&resume(9, shared.path())), 2, "no whole export");
    let (iteration, folder) = export(lab, shared.path(), "");
    fails(&mut lab.command(&resume(9, shared.path())), 3, "has not ended");
    lab.ask("cancel sea");
    drop(driver);

    let arrays = folder.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let arrays = arrays.filter(|path| path.is_dir() && !path.ends_with("partition"));
    let files = arrays.flat_map(|array| array.read_dir().unwrap()).map(Result::unwrap);
    let chunk = files.filter(|file| file.file_name().to_str().unwrap().starts_with("c."));
    let chunk = chunk.map(|file| file.path()).max().unwrap();
    let file = std::fs::File::options().write(true).open(chunk).unwrap();
    file.write_all_at(b"rot rot ", file.metadata().unwrap().len() - 12).unwrap();
    // The workers find this as they load it. No step runs, however late the driver comes.
    fails(&mut lab.command(&resume(iteration + 5, shared.path())), 1, "is damaged");
    lab.ask(&format!("resume {}", shared.path().display()));
    fails(&mut lab.command(&format!("{OCEAN} --steps {}", iteration + 5)), 1, "is damaged");
    assert_eq!(lab.count_events("sea", "committed"), 0);
    file.set_len(5).unwrap();
    fails(&mut lab.command(&resume(iteration + 5, shared.path())), 2, "is damaged");
}

#[test]
fn a_job_on_two_machines_is_exported_but_not_called_saved() {
    let (shared, small) = (TempDir::new().unwrap(), cluster_of(2, 1));
    let lab = Lab(small.folder());
    let _driver = start_job(lab, "");
    let (_, folder) = export(lab, shared.path(), "");
    assert!(folder.join("stencil.json").exists());
    assert_eq!(lab.count_events("sea", "checkpoint_saved"), 0);
}
