//! Which processes belong to a local cluster.
//!
//! They are recognised by their command lines, and not by files of process ids. So the answer
//! stays true when a folder is wiped or restored, or `up` is killed halfway.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use procfs::process::Stat;
use rustix::process::{Pid, PidfdFlags, Signal, kill_process, pidfd_open, pidfd_send_signal};
use stencil_kernels::python::CLOSING_TIME_MAX;
use stencil_protocol::MachineName;
use stencil_protocol::status::{Process, Role};

use crate::{Error, Result};

/// A process cannot die while it waits for a disk.
const DEATH_TIMEOUT: Duration = Duration::from_secs(60);
/// The wait for dead processes to leave the process table, which in some containers they never do.
const REAPING_TIMEOUT: Duration = Duration::from_secs(3);

/// The same process as it is now, unless it is gone. An id and a start time name a process for ever.
fn again(row: &Stat) -> Option<Stat> {
    procfs::process::Process::new(row.pid)
        .ok()?
        .stat()
        .ok()
        .filter(|now| now.starttime == row.starttime)
}

fn is_alive(row: &Stat) -> bool {
    row.state != 'Z' || row.num_threads > 1
}

fn words(row: &Stat) -> Vec<String> {
    procfs::process::Process::new(row.pid).and_then(|it| it.cmdline()).unwrap_or_default()
}

fn kill(row: &Stat) {
    let Some(pid) = Pid::from_raw(row.pid) else { return };
    // Opened before the check, so that the id cannot pass to a stranger in between.
    let handle = pidfd_open(pid, PidfdFlags::empty());
    if again(row).is_some() {
        let _ = match handle {
            Ok(handle) => pidfd_send_signal(handle, Signal::KILL),
            Err(_) => kill_process(pid, Signal::KILL),
        };
    }
}

/// The processes of one local cluster at one moment.
pub(crate) struct Census {
    cluster: PathBuf,
    /// Its controllers, nodes and workers.
    pub processes: Vec<Process>,
    /// The same processes, and all their descendants.
    family: Vec<Stat>,
}

impl Census {
    pub fn take(cluster: &Path) -> Self {
        let cluster = cluster.canonicalize().or_else(|_| std::path::absolute(cluster));
        let mut census =
            Self { cluster: cluster.unwrap_or_default(), processes: vec![], family: vec![] };
        let all = procfs::process::all_processes().into_iter().flatten();
        let mut table: Vec<_> = all.flat_map(|process| process?.stat()).filter(is_alive).collect();
        // Sorting by start time puts parents before their children.
        table.sort_by_key(|row| (row.starttime, row.pid));
        let mut pids = BTreeSet::new();
        for row in table {
            let is_descendant = pids.contains(&row.ppid);
            let process = if is_descendant { census.worker(&row) } else { census.server(&row) };
            if is_descendant || process.is_some() {
                pids.insert(row.pid);
                census.family.push(row);
            }
            census.processes.extend(process);
        }
        census
    }

    /// The words by which `up` marks a controller or node, straight after its subcommand.
    pub(super) fn marks(cluster: &Path, name: &str) -> [String; 3] {
        [
            format!("--cluster={}", cluster.display()),
            format!("--data={}", cluster.join(name).display()),
            format!("--machine={name}"),
        ]
    }

    /// Whether the controller or node of this name is there.
    pub fn has(&self, name: &str) -> bool {
        self.processes.iter().any(|process| process.machine.0 == name)
    }

    /// Whether this process has its data in the cluster's folder, and so ran on this host, but runs
    /// no longer. The census itself lacks those that were started by hand, with other words.
    pub fn has_died(&self, process: &Process) -> bool {
        let row = procfs::process::Process::new(process.pid as i32).and_then(|it| it.stat());
        let own = self.cluster.join(&process.machine.0);
        Path::new(&process.data_dir).starts_with(own.canonicalize().unwrap_or(own))
            && !self.processes.is_empty()
            && !row.is_ok_and(|row| is_alive(&row) && !words(&row).is_empty())
    }

    pub fn is_stopped(&self, pid: u32) -> bool {
        self.family.iter().any(|row| row.pid as u32 == pid && row.state == 'T')
    }

    /// Kills them all and waits until they are gone. They need no warning, since whatever they have
    /// promised is on disk. Python hosts end with their workers, and get time to close their files.
    pub fn end(mut self) -> Result<()> {
        let is_host = |row: &Stat| words(row).iter().any(|word| word == "stencil._hosting.host");
        self.family.iter().filter(|row| !is_host(row)).for_each(kill);
        self.outwait(CLOSING_TIME_MAX, |row| is_alive(row) && row.state != 'T' && is_host(row));
        // A node can start a child after the census and before it is killed, so the census is
        // repeated until it is empty.
        while !self.family.is_empty() {
            self.family.iter().for_each(kill);
            self.outwait(DEATH_TIMEOUT, is_alive);
            if let Some(Stat { pid, .. }) = self.family.iter().filter_map(again).find(is_alive) {
                return Err(Error::failed(format!(
                    "process {pid} will not end; it may be another user's, or stuck on a disk"
                )));
            }
            self.outwait(REAPING_TIMEOUT, |_| true);
            self = Self::take(&self.cluster);
        }
        Ok(())
    }

    fn outwait(&self, timeout: Duration, lingers: impl Fn(&Stat) -> bool) {
        let start = Instant::now();
        for row in &self.family {
            while again(row).is_some_and(|row| lingers(&row)) && start.elapsed() < timeout {
                std::thread::sleep(Duration::from_millis(2));
            }
        }
    }

    fn server(&self, row: &Stat) -> Option<Process> {
        let words = words(row);
        let (role, name) = words.windows(4).find_map(|words| {
            let role = match words[0].as_str() {
                "controller" => Role::Controller,
                "node" => Role::Node,
                _ => return None,
            };
            let name = words[3].strip_prefix("--machine=")?;
            (words[1..] == Self::marks(&self.cluster, name)).then_some((role, name))
        })?;
        self.sees_same_folder(row.pid).then(|| Process {
            role,
            machine: MachineName(name.to_owned()),
            pid: row.pid as u32,
            data_dir: self.cluster.join(name).display().to_string(),
            ..Process::default()
        })
    }

    fn worker(&self, row: &Stat) -> Option<Process> {
        let is_parent =
            |process: &&Process| process.role == Role::Node && process.pid == row.ppid as u32;
        let node = self.processes.iter().find(is_parent)?;
        let [.., subcommand, name] = &words(row)[..] else { return None };
        let index = name.rsplit_once('/')?.1.parse().ok().filter(|_| subcommand == "worker")?;
        Some(Process {
            role: Role::Worker,
            pid: row.pid as u32,
            index: Some(index),
            ..node.clone()
        })
    }

    /// In a container, the same path can be another cluster's folder.
    fn sees_same_folder(&self, pid: i32) -> bool {
        let identity = |path: String| fs::metadata(path).ok().map(|file| (file.dev(), file.ino()));
        let cluster = self.cluster.display();
        let mounts = |pid: &str| fs::read_link(format!("/proc/{pid}/ns/mnt")).ok();
        let theirs = identity(format!("/proc/{pid}/root{cluster}"));
        mounts(&pid.to_string()) == mounts("self")
            || (theirs.is_some() && theirs == identity(cluster.to_string()))
    }
}
