//! A cluster of real processes on this host, and the faults that can be done to it.
//!
//! Hosts `c0`, `c1`, ... each run a controller, and `m0`, `m1`, ... a node. A lab is for tests, so
//! it panics at anything unexpected.

mod crashes;
mod disks;
mod hosts;
mod network;
mod processes;
mod sandbox;
mod waits;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::Signal;
use stencil_client::{Cluster, Status};

pub use self::network::{CLIENTS, Loss, NetworkPartition, on_host};
use self::network::{CONTROLLER_PORT, Network};
pub use self::sandbox::{Sandbox, is_inside};
pub use self::waits::eventually;
use self::waits::{TIMEOUT, is_over};
use crate::log::now_us;

/// The size of a lab.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub struct Shape {
    pub controllers: u32,
    pub machines: u32,
    pub workers: u32,
    pub cores: u32,
    /// Further machines, which have no workers.
    pub stores: u32,
    /// Whether each host has a disk small enough to fill.
    pub small_disks: bool,
    /// Whether the hosts share the loopback even in a sandbox. Then nothing can be cut.
    pub loopback: bool,
    /// Whether `c0` is told that it is on the machine `m0`, and so on. The test then harms both together.
    pub shares_machines: bool,
    /// The heartbeat and the failure timeout in milliseconds, if they are not the defaults.
    pub timeouts_ms: Option<(u64, u64)>,
}

impl Shape {
    /// Three controllers, and this many machines of this many one-core workers.
    pub fn new(machines: u32, workers: u32) -> Self {
        Self {
            controllers: 3,
            machines,
            workers,
            cores: 1,
            stores: 0,
            small_disks: false,
            loopback: false,
            shares_machines: false,
            timeouts_ms: None,
        }
    }
}

/// A running cluster. Dropping it kills every process.
pub struct Lab {
    /// A client of it.
    pub cluster: Cluster,
    /// The controllers' hosts.
    pub controllers: Vec<String>,
    /// The nodes' hosts.
    pub machines: Vec<String>,
    shape: Shape,
    program: PathBuf,
    folder: PathBuf,
    network: Network,
    running: Mutex<BTreeMap<String, Child>>,
    /// The log lines of the crashes that a test brought about.
    excused: Mutex<BTreeSet<String>>,
}

impl Lab {
    /// Starts a cluster afresh in `folder`, from the `stencil-lab` at `program`.
    pub fn start(program: &Path, folder: &Path, shape: Shape) -> Self {
        let _ = std::fs::remove_dir_all(folder);
        std::fs::create_dir_all(folder.join("audit")).unwrap();
        let names = |letter, count| (0..count).map(|n| format!("{letter}{n}")).collect::<Vec<_>>();
        let (controllers, machines) =
            (names('c', shape.controllers), names('m', shape.machines + shape.stores));
        let network = Network::new(&[&controllers[..], &machines].concat(), shape.loopback);
        let address = |host: &String| format!("{}:{CONTROLLER_PORT}", network.address(host));
        let addresses = controllers.iter().map(address).collect::<Vec<_>>().join(",");
        let mut init = stencil(Command::new(program), folder, "init --controllers");
        init.arg(addresses);
        if let Some((heartbeat, failure)) = shape.timeouts_ms {
            init.arg(format!("--heartbeat={heartbeat}ms"));
            init.arg(format!("--failure-timeout={failure}ms"));
        }
        assert!(init.output().unwrap().status.success());
        let cluster = Cluster::connect(folder.join("cluster")).unwrap().with_timeout(TIMEOUT);
        let lab = Self {
            cluster,
            controllers,
            machines,
            shape,
            network,
            program: program.into(),
            folder: folder.into(),
            running: Mutex::default(),
            excused: Mutex::default(),
        };
        for host in lab.hosts() {
            lab.make_disk(host);
            lab.spawn(host);
        }
        lab.await_whole();
        lab
    }

    /// Every host, controllers first.
    pub fn hosts(&self) -> impl Iterator<Item = &str> {
        self.controllers.iter().chain(&self.machines).map(String::as_str)
    }

    /// The controllers' hosts but this one.
    pub fn followers_of(&self, leader: &str) -> Vec<&str> {
        self.controllers.iter().map(String::as_str).filter(|host| *host != leader).collect()
    }

    /// The folder that clients connect by.
    pub fn cluster_folder(&self) -> PathBuf {
        self.folder.join("cluster")
    }

    /// Where an audit's logs go. The list of faults is there already.
    pub fn audit_folder(&self) -> PathBuf {
        self.folder.join("audit")
    }

    /// A `stencil` command for this cluster.
    pub fn command(&self, words: &str) -> Command {
        stencil(Command::new(&self.program), &self.folder, words)
    }

    /// Adds a line to the list of faults.
    pub fn note(&self, words: &str) {
        let line = format!("{:.6} {words}\n", now_us() as f64 / 1e6);
        eprint!("{line}");
        let path = self.audit_folder().join("faults.log");
        File::options()
            .create(true)
            .append(true)
            .open(path)
            .unwrap()
            .write_all(line.as_bytes())
            .unwrap();
    }
}

fn stencil(mut command: Command, folder: &Path, words: &str) -> Command {
    command.arg(crate::AS_STENCIL).args(words.split_whitespace()).stdin(Stdio::null());
    command.env("STENCIL_CLUSTER", folder.join("cluster")).env("STENCIL_CONFIG", "");
    command.env_remove("STENCIL_JOB");
    command
}

impl Drop for Lab {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let cluster = self.cluster.clone().with_timeout(Duration::from_secs(2));
            let Status { leader, jobs, excluded, silent, waiting, .. } =
                cluster.status().unwrap_or_default();
            eprintln!("leader {leader:?}, excluded {excluded:?}, silent {silent:?}, {waiting:?}");
            for job in jobs.iter().filter(|job| !is_over(job)) {
                eprintln!("{job:?}: {:?}", cluster.why(&job.name));
            }
            for (host, child) in self.running.get_mut() {
                if let Ok(Some(status)) = child.try_wait() {
                    eprintln!("{host} had ended by itself, with {status}");
                }
            }
            eprintln!("The logs are in {}", self.folder.display());
        }
        for child in self.running.get_mut().values_mut() {
            processes::signal(&processes::family(child.id()), Signal::KILL);
            let _ = child.wait();
        }
    }
}
