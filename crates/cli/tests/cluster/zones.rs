//! Machines that fail together, and machines that get notice first.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::Value;

use crate::by_hand::Site;
use crate::support::*;
use crate::{ENDLESS_JOB, LONG_JOB};

/// Three controllers and some nodes, by their machines' names. Machine `n` is in zone `n % 3`. The
/// controllers and the first two nodes are durable.
struct Racks {
    processes: BTreeMap<String, Background>,
    site: Site,
    cluster: std::path::PathBuf,
}

impl Racks {
    fn new(nodes: usize, options: &str) -> Self {
        let site = Site::new(3);
        let mut racks = Self { processes: BTreeMap::new(), cluster: site.path("cluster"), site };
        for (index, address) in racks.site.addresses.clone().iter().enumerate() {
            racks.start('c', index, &format!("controller --advertise {address} --durable"));
        }
        (0..nodes).for_each(|index| racks.start_node(index, options));
        racks.site.await_connected(3 + 2 * nodes);
        racks
    }

    fn start_node(&mut self, index: usize, options: &str) {
        let durable = if index < 2 { "--durable" } else { "" };
        self.start('m', index, &format!("node --no-pin {options} {durable}"));
    }

    fn start(&mut self, kind: char, index: usize, words: &str) {
        let (name, zone) = (format!("{kind}{index}"), index % 3);
        let words = format!("{words} --data {name} --machine {name} --zone z{zone}");
        self.processes.insert(name, self.site.start(&words));
    }

    fn lab(&self) -> Lab<'_> {
        Lab(&self.cluster)
    }

    /// Whether `status` says that something is saved, and that every loss would be survived.
    fn is_safe(&self) -> bool {
        let status = self.lab().ask("status").remove(0);
        let losses = status["losses"].as_array().unwrap();
        let witnesses = status["witnesses"].as_array().unwrap();
        status["copies_min"].as_u64() >= Some(3)
            && witnesses.len() == 7
            && losses.len() == 4
            && losses.iter().all(|loss| loss["survived"] == true)
    }

    /// Takes machines away at one moment, with their disks.
    fn destroy(&mut self, names: &[&str]) {
        let doomed = self.lab().pids_where(|it| names.iter().any(|name| it["machine"] == *name));
        doomed.iter().for_each(|&pid| signal(pid, Signal::STOP));
        for name in names {
            drop(self.processes.remove(*name));
        }
        eventually("they are dead", || !doomed.iter().any(|&pid| is_alive(pid)));
        names.iter().for_each(|name| std::fs::remove_dir_all(self.site.path(name)).unwrap());
    }

    /// Sends each node SIGTERM, and waits until all have exited with 0.
    fn give_notice(&mut self, names: &[&str]) {
        let nodes = Vec::from_iter(names.iter().map(|it| self.processes.remove(*it).unwrap()));
        nodes.iter().for_each(|node| signal(node.pid(), Signal::TERM));
        nodes.into_iter().for_each(|node| assert!(node.output().status.success()));
    }

    fn job(&self) -> Value {
        self.lab().ask("status")[0]["jobs"][0].clone()
    }
}

#[track_caller]
fn assert_survives(lost: &[&str]) {
    let mut racks = Racks::new(9, "--cores 1");
    // The job cannot end first, since its driver is stopped meanwhile.
    let driver = racks.lab().start(&format!("{LONG_JOB} --name ring --checkpoint-every 1"));
    racks.lab().await_event("ring", "checkpoint_saved");
    signal(driver.pid(), Signal::STOP);
    eventually("status says that any zone may fail", || racks.is_safe());
    racks.destroy(lost);
    signal(driver.pid(), Signal::CONT);
    assert_eq!(driver.digest(), reference(LONG_JOB));
}

#[test]
fn a_job_goes_on_after_a_zone_is_lost_with_its_disks_and_its_controller() {
    assert_survives(&["c0", "m0", "m3", "m6"]);
}

#[test]
fn a_job_goes_on_after_every_preemptible_machine_is_lost_with_its_disk() {
    assert_survives(&["m2", "m3", "m4", "m5", "m6", "m7", "m8"]);
}

#[test]
fn sigterm_drains_a_node_until_it_is_restarted_and_stops_a_whole_cluster() {
    let mut racks = Racks::new(5, "--cores 1");
    let _driver =
        racks.lab().start(&format!("{ENDLESS_JOB} --kernel wait --name ring --checkpoint-every 1"));
    racks.lab().await_event("ring", "checkpoint_saved");
    racks.give_notice(&["m0", "m4"]);
    let iteration = racks.job()["iteration"].as_u64();
    eventually("the job goes on", || racks.job()["iteration"].as_u64() > iteration);
    racks.start_node(4, "--cores 1");
    eventually("the machine has work again", || racks.job()["workers"].to_string().contains("m4/"));
    assert_eq!(racks.lab().count_events("ring", "resumed"), 0);

    racks.give_notice(&["m1", "m2", "m3", "m4"]);
    for name in ["m1", "m2", "m3", "m4"] {
        let log = std::fs::read_to_string(racks.site.path(name).join("logs/node.log")).unwrap();
        assert!(!log.contains(r#""is_unled":false"#), "{name} waited out its limit");
    }
}

#[test]
#[ignore = "it asserts speed, and needs 20 GB of disk and 8 GB of memory"]
fn a_machine_with_a_full_size_state_leaves_within_its_notice_during_a_save() {
    let mut racks = Racks::new(6, "--cores 8 --memory 8G");
    let job = "bench ocean --kernel wait --grid 7x4 --state-mib 115 --steps 1000000 --warmup 10";
    let _driver = racks.lab().start(&format!("{job} --name ocean --use-workers 1"));
    racks.lab().await_event("ocean", "checkpoint_saved");
    let worker = racks.job()["workers"][0]["worker"].as_str().unwrap().to_owned();
    let machine = worker.split_once('/').unwrap().0;
    let store = racks.site.path(machine).join("checkpoints");
    eventually("the next save has begun", || {
        std::fs::read_dir(&store)
            .unwrap()
            .flatten()
            .any(|it| it.path().extension() == Some("tmp".as_ref()))
    });
    let began = Instant::now();
    racks.give_notice(&[machine]);
    let took = began.elapsed();
    println!("the node left after {took:?}");
    assert_eq!(racks.lab().count_events("ocean", "resumed"), 0);
    assert!(took < Duration::from_secs(15));
}
