//! Starting whatever a local cluster lacks, and waiting until all of it answers.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Signal, set_parent_process_death_signal, setsid};
use rustix::thread::{CpuSet, sched_setaffinity};
use stencil_client::Cluster;
use stencil_client::words::count;

use super::layout::Part;
use super::{Census, Layout, Shape, disks};
use crate::{Error, Exit, Program, Result, folder, host, private};

/// How long `up` waits with no process becoming ready.
const TIMEOUT: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(10);
const SPARE_FILES: u64 = 256;
/// The file for a process's standard error, which says why if it could not start.
const STDERR_FILE: &str = "logs/stderr.out";
const BANNER: &str = "--- started ---";

/// How long the processes that `up` starts may live.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Lifetime {
    UntilDown,
    /// They are killed when the calling thread ends.
    ThisThread,
}

/// A cluster that is ready.
pub(crate) struct Up {
    pub layout: Layout,
    /// The controllers and nodes that had to be started.
    pub started: Vec<String>,
}

/// Makes or restarts the cluster in `cluster`. If that fails, what it started is ended again.
pub(crate) fn up(
    program: &Program,
    cluster: &Path,
    (shape, disks): (&Shape, &[PathBuf]),
    lifetime: Lifetime,
    starts_afresh: bool,
) -> Result<Up> {
    let cluster = private::create(cluster)?;
    // Without this lock, two `up` commands at once would each start the missing processes.
    let lock = File::open(&cluster).map_err(|error| folder::unwritable(&cluster, &error))?;
    let _ = lock.lock();
    let (mut layout, _ports) = match Layout::read(&cluster)? {
        Some(layout) => (layout, Vec::new()),
        None => Layout::found(&cluster, shape)?,
    };
    // Nodes must not start on the stores of a cluster whose controllers will refuse their logs.
    for part in layout.parts(&cluster) {
        let log = cluster.join(part.name).join(stencil_controller::LOG_FOLDER);
        stencil_consensus::check_format(&log)
            .map_err(|error| Error::bad_input(error.to_string()))?;
    }
    let census = Census::take(&cluster);
    layout.fit(shape, |name| census.has(name))?;
    // The leader inherits this limit. It has a connection to everyone, and two to each node.
    host::require_files(
        SPARE_FILES + 2 * layout.machines.len() as u64 + u64::from(layout.workers()),
    )?;
    layout.write(&cluster)?;

    let is_new = layout.parts(&cluster).iter().all(|part| !cluster.join(&part.name).exists());
    let starts_afresh = starts_afresh || is_new;
    disks::spread(&cluster, &layout, disks)?;
    let mut startup = Startup { program, cluster, lifetime, starts_afresh, children: Vec::new() };
    if let Err(error) = startup.until_ready(&layout, census) {
        for (_, child) in &mut startup.children {
            let _ = child.kill().and_then(|()| child.wait());
        }
        return Err(error);
    }
    Ok(Up { layout, started: startup.children.into_iter().map(|(name, _)| name).collect() })
}

struct Startup<'a> {
    program: &'a Program,
    cluster: PathBuf,
    lifetime: Lifetime,
    /// Whether controllers on empty folders are to begin a new log, without asking the nodes.
    starts_afresh: bool,
    children: Vec<(String, Child)>,
}

impl Startup<'_> {
    fn until_ready(&mut self, layout: &Layout, mut census: Census) -> Result<()> {
        let client = Cluster::connect(&self.cluster)?.with_timeout(Duration::ZERO);
        let parts = layout.parts(&self.cluster);
        let (mut fewest, mut progressed) = (usize::MAX, Instant::now());
        loop {
            let round = Instant::now();
            // This is done in each round, since a process that was still dying at the last census
            // may be gone now.
            parts
                .iter()
                .filter(|part| !census.has(&part.name))
                .try_for_each(|part| self.start(part))?;
            self.check_children()?;
            let absent = absentees(&client, layout, &census, self.lifetime);
            if absent == 0 {
                return Ok(());
            }
            if absent < fewest {
                (fewest, progressed) = (absent, Instant::now());
            }
            self.check_for_stall(&client, &census, absent, progressed)?;
            // Asking a large cluster costs it time that it needs for starting.
            std::thread::sleep(round.elapsed().clamp(POLL, 20 * POLL));
            census = Census::take(&self.cluster);
        }
    }

    fn start(&mut self, part: &Part) -> Result<()> {
        if self.children.iter().any(|(name, _)| *name == part.name) {
            return Ok(());
        }
        let data = self.cluster.join(&part.name);
        private::create(&data.join("logs"))?;
        let stderr = File::options().create(true).append(true).open(data.join(STDERR_FILE));
        let stderr = stderr.map_err(|error| folder::unwritable(&data, &error))?;
        let _ = writeln!(&stderr, "{BANNER}");
        let mut command = self.program.command();
        command.arg(part.role).args(Census::marks(&self.cluster, &part.name));
        command.args(&part.options).arg("--quiet");
        if disks::one_disk_warning(&self.cluster).is_none() {
            command.args(disks::zone(&data).map(|zone| format!("--zone={zone}")));
        }
        command.args((self.starts_afresh && part.role == "controller").then_some("--start-afresh"));
        // A config file's [node] and [controller] describe real machines, and not these.
        command.env("STENCIL_CONFIG", "").stdin(Stdio::null()).stdout(Stdio::null()).stderr(stderr);
        detach(&mut command, self.lifetime, &part.cpus);
        let child = command.spawn().map_err(|error| {
            Error::failed(format!("cannot run {}: {error}", command.get_program().display()))
        })?;
        self.children.push((part.name.clone(), child));
        Ok(())
    }

    fn check_children(&mut self) -> Result<()> {
        for (name, child) in &mut self.children {
            let Ok(Some(status)) = child.try_wait() else { continue };
            let output = std::fs::read_to_string(self.cluster.join(&name).join(STDERR_FILE));
            let output = output.unwrap_or_default();
            let why = output.rsplit_once(BANNER).map_or("", |(_, this_run)| this_run).trim();
            let why = why.strip_prefix("error: ").unwrap_or(why);
            return Err(match status.code() {
                Some(code) if code == Exit::BadInput as i32 => {
                    Error::bad_input(format!("{name} could not start: {why}"))
                }
                _ => Error::failed(format!("{name} ended ({status}) {why}")),
            });
        }
        Ok(())
    }

    fn check_for_stall(
        &self,
        client: &Cluster,
        census: &Census,
        absent: usize,
        progressed: Instant,
    ) -> Result<()> {
        if progressed.elapsed() < TIMEOUT {
            return Ok(());
        }
        let stopped = census.processes.iter().find(|process| census.is_stopped(process.pid));
        let waiting = client.status().unwrap_or_default().waiting.into_iter().next();
        Err(Error::failed(match (stopped, waiting) {
            (None, Some((address, reason))) => {
                format!("the controller at {address} says: {reason}")
            }
            (Some(process), _) => {
                format!("{} is stopped; run: kill -CONT {}", process.machine, process.pid)
            }
            (None, None) => format!(
                "the cluster did not become ready, with {} missing; see {}/*/logs",
                count(absent, "rank"),
                self.cluster.display()
            ),
        }))
    }
}

/// How many processes do not take full part yet. The lack of a leader counts as one, and so does the
/// lack of witnesses in a cluster that is to survive a restart.
fn absentees(client: &Cluster, layout: &Layout, census: &Census, lifetime: Lifetime) -> usize {
    let status = client.status().unwrap_or_default();
    // The leader can list a dead process for a moment.
    let alive: BTreeSet<_> = census.processes.iter().map(|process| process.pid).collect();
    let present = status.processes.iter().filter(|process| alive.contains(&process.pid)).count();
    let expected = layout.controllers.len() + layout.machines.len() + layout.workers() as usize;
    let needs_witnesses = lifetime == Lifetime::UntilDown && layout.controllers.len() > 1;
    usize::from(needs_witnesses && status.witnesses.is_empty())
        + expected.saturating_sub(present)
        + status.waiting.len()
        + usize::from(status.leader.is_none())
}

/// Takes the child away from the terminal and its signals, and keeps it to `cpus` if there are any.
#[allow(unsafe_code)]
fn detach(command: &mut Command, lifetime: Lifetime, cpus: &[usize]) {
    let mut set = CpuSet::new();
    cpus.iter().for_each(|&cpu| set.set(cpu));
    let signal = (lifetime == Lifetime::ThisThread).then_some(Signal::KILL);
    let prepare = move || {
        // An empty set is refused, which leaves all CPUs allowed. Any other failure only costs
        // speed.
        _ = sched_setaffinity(None, &set);
        Ok(setsid().and_then(|_| set_parent_process_death_signal(signal))?)
    };
    // SAFETY: between fork and exec it makes three system calls, and allocates nothing.
    unsafe { command.pre_exec(prepare) };
}
