//! A cluster of real processes on this host, and the faults that can be done to it.
//!
//! Hosts `c0`, `c1`, ... each run a controller, and `m0`, `m1`, ... a node. A lab is for tests, so
//! it panics at anything unexpected.

mod disks;
mod network;
pub mod processes;
mod sandbox;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::process::Signal;
use stencil_client::protocol::status::{JobState, JobStatus, Role};
use stencil_client::{Cluster, Status};

pub use self::network::{CLIENTS, Loss, on_host};
use self::network::{CONTROLLER_PORT, NODE_PORTS, Network};
pub use self::sandbox::{Sandbox, is_inside};
use crate::log::now_us;

/// Only a hang takes this long, however loaded the host.
const PATIENCE: Duration = Duration::from_secs(180);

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
}

impl Shape {
    /// Three controllers, and this many machines of this many one-core workers.
    pub fn new(machines: u32, workers: u32) -> Self {
        Self { controllers: 3, machines, workers, cores: 1, stores: 0, small_disks: false }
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
    audit_program: PathBuf,
    folder: PathBuf,
    network: Network,
    running: Mutex<BTreeMap<String, Child>>,
}

/// A cut in the network.
#[must_use]
pub struct Cut(String);

/// Waits until `find` finds something.
#[track_caller]
pub fn eventually<T>(what: &str, mut find: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(found) = find() {
            return found;
        }
        assert!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
        std::thread::sleep((start.elapsed() / 10).min(Duration::from_millis(100)));
    }
}

impl Lab {
    /// Starts a cluster afresh in `folder`, from the `stencil-audit` at `audit_program`.
    pub fn start(audit_program: &Path, folder: &Path, shape: Shape) -> Self {
        let _ = std::fs::remove_dir_all(folder);
        std::fs::create_dir_all(folder.join("audit")).unwrap();
        let names = |letter, count| (0..count).map(|n| format!("{letter}{n}")).collect::<Vec<_>>();
        let (controllers, machines) =
            (names('c', shape.controllers), names('m', shape.machines + shape.stores));
        let network = Network::new(&[&controllers[..], &machines].concat());
        let address = |host: &String| format!("{}:{CONTROLLER_PORT}", network.address(host));
        let addresses = controllers.iter().map(address).collect::<Vec<_>>().join(",");
        let mut init = stencil(Command::new(audit_program), folder, "init --controllers");
        assert!(init.arg(addresses).output().unwrap().status.success());
        let cluster = Cluster::connect(folder.join("cluster")).unwrap().with_patience(PATIENCE);
        let (audit_program, folder, running) =
            (audit_program.into(), folder.into(), Mutex::default());
        let lab =
            Self { cluster, controllers, machines, shape, audit_program, folder, network, running };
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
        stencil(Command::new(&self.audit_program), &self.folder, words)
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

    /// Kills every process on these hosts, all at once.
    pub fn kill(&self, hosts: &[&str]) {
        self.note(&format!("kill {}", hosts.join(" ")));
        let pids: Vec<_> = hosts.iter().flat_map(|host| self.pids(host)).collect();
        processes::signal(&pids, Signal::STOP);
        processes::signal(&pids, Signal::KILL);
        self.bury(hosts, &pids);
    }

    /// Kills a node alone. What it started must not outlive it.
    pub fn kill_node(&self, host: &str) {
        self.note(&format!("kill the node of {host}"));
        let pids = self.pids(host);
        processes::signal(&pids[..1], Signal::KILL);
        self.bury(&[host], &pids);
    }

    /// Starts the controller or node of a host that was killed.
    pub fn restart(&self, host: &str) {
        self.note(&format!("restart {host}"));
        self.spawn(host);
    }

    /// Sends processes `KILL`, `STOP` or `CONT`.
    pub fn signal(&self, what: &str, pids: &[u32], signal: Signal) {
        let verbs = [(Signal::STOP, "pause"), (Signal::CONT, "wake")];
        let verb = verbs.iter().find(|(of, _)| *of == signal).map_or("kill", |(_, verb)| verb);
        self.note(&format!("{verb} {what}"));
        processes::signal(pids, signal);
    }

    /// Cuts the network between two sides.
    pub fn cut(&self, first: &[&str], second: &[&str], loss: Loss) -> Cut {
        let cut = Cut(self.network.cut(first, second, loss));
        self.note(&format!("cut {first:?} from {second:?}: {loss:?}"));
        cut
    }

    /// Everyone but these, the [`CLIENTS`] included.
    pub fn others(&self, side: &[&str]) -> Vec<&str> {
        self.network.others(side)
    }

    /// Ends a cut.
    pub fn heal(&self, cut: Cut) {
        self.note("heal a cut");
        sandbox::shell(&cut.0);
    }

    /// The processes on a host, its controller or node first.
    pub fn pids(&self, host: &str) -> Vec<u32> {
        self.running.lock().get(host).map_or(Vec::new(), |child| processes::family(child.id()))
    }

    /// The processes on a host that have this argument, such as `worker` or `m1/0`.
    pub fn pids_with(&self, host: &str, argument: &str) -> Vec<u32> {
        self.pids(host).into_iter().filter(|&pid| processes::has_argument(pid, argument)).collect()
    }

    /// Waits until a leader's status shows something.
    #[track_caller]
    pub fn await_status<T>(&self, what: &str, mut find: impl FnMut(Status) -> Option<T>) -> T {
        let status = || self.cluster.status().ok().filter(|status| status.leader.is_some());
        eventually(what, || find(status()?))
    }

    /// Waits until a job's status is as wanted.
    #[track_caller]
    pub fn await_job(
        &self,
        name: &str,
        what: &str,
        wanted: impl Fn(&JobStatus) -> bool,
    ) -> JobStatus {
        self.await_status(&format!("{name} {what}"), |status| {
            let job = status.jobs.into_iter().rfind(|job| job.name == name)?;

            assert!(wanted(&job) || !is_over(&job), "it ended before it {what}: {job:?}");
            wanted(&job).then_some(job)
        })
    }

    /// The leader's host.
    pub fn leader(&self) -> String {
        self.await_status("a controller leads", |status| {
            status.processes.into_iter().find(|p| p.leader).map(|leader| leader.machine.0)
        })
    }

    /// Waits until every controller votes and every worker is connected.
    pub fn await_whole(&self) {
        let workers = (self.shape.machines * self.shape.workers) as usize;
        self.await_status("the cluster is whole", |status| {
            let connected = status.processes.iter().filter(|p| p.role == Role::Worker).count();
            (connected == workers && status.silent.is_empty() && status.waiting.is_empty())
                .then_some(())
        });
    }

    /// The hosts whose controller or node has ended by itself.
    pub fn dead(&self) -> Vec<String> {
        let running = self.running.lock();
        let dead = running.iter().filter(|(_, child)| !processes::is_alive(child.id()));
        dead.map(|(host, _)| host.clone()).collect()
    }

    fn spawn(&self, host: &str) {
        let (address, Shape { workers, cores, .. }) = (self.network.address(host), self.shape);
        let is_store = self.machines[self.shape.machines as usize..].iter().any(|m| m == host);
        let workers = if is_store { 0 } else { workers };
        let role = match host.starts_with('c') {
            true => format!("controller --listen {address}:{CONTROLLER_PORT}"),
            false => format!(
                "node --listen {address} --ports {NODE_PORTS} --workers {workers} --cores {cores}"
            ),
        };
        let mut program = Command::new(&self.audit_program);
        if is_inside() {
            program = Command::new("nsenter");
            program.arg(format!("--net=/run/netns/{host}")).arg(&self.audit_program);
        }
        let mut command =
            stencil(program, &self.folder, &format!("{role} --machine {host} --data"));
        let log = File::options().create(true).append(true).open(self.console(host)).unwrap();
        command.arg(self.data(host)).env(stencil_programs::WITNESS, "1");
        let child = command.stdout(Stdio::null()).stderr(log).spawn().unwrap();
        assert!(self.running.lock().insert(host.to_owned(), child).is_none(), "{host} was up");
    }

    fn bury(&self, hosts: &[&str], pids: &[u32]) {
        let are_dead = || !pids.iter().any(|&pid| processes::is_alive(pid));
        eventually("the processes are gone", || are_dead().then_some(()));
        for mut child in hosts.iter().filter_map(|&host| self.running.lock().remove(host)) {
            child.wait().unwrap();
        }
    }
}

fn stencil(mut command: Command, folder: &Path, words: &str) -> Command {
    command.arg(crate::AS_STENCIL).args(words.split_whitespace()).stdin(Stdio::null());
    command.env("STENCIL_CLUSTER", folder.join("cluster")).env("STENCIL_CONFIG", "");
    command.env_remove("STENCIL_JOB");
    command
}

fn is_over(job: &JobStatus) -> bool {
    matches!(job.state, JobState::Ended(_))
}

impl Drop for Lab {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let cluster = self.cluster.clone().with_patience(Duration::from_secs(2));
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
