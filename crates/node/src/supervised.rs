//! A worker's side of its socket to the node.
//!
//! The socket is the worker's standard input. The node writes lines of JSON: a
//! [`WorkerSetup`], then [`Directive`]s. The worker writes its answering thread's id, and then
//! answers each with a line of JSON: its sample, or null. That thread does nothing else, so no kernel,
//! however long, can look like silence.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;

use rustix::process::{Signal, getpid, kill_process, set_parent_process_death_signal};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use stencil_protocol::account::SampleSlot;
use stencil_protocol::{Incarnation, WorkerName};
use tokio::sync::watch;

use crate::{Directive, Scoreboard, crash};

/// All that a worker needs to know to start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkerSetup {
    /// Who it is.
    pub name: WorkerName,
    /// Which run this is.
    pub incarnation: Incarnation,
    /// How many tasks it runs at once.
    pub cores: u32,
    /// The CPU for each core, or none to leave that to the system.
    pub cpus: Vec<usize>,
    /// How much it may hold.
    pub memory_bytes: u64,
    /// Where it listens for other workers.
    pub listen: SocketAddr,
    /// Where they reach it.
    pub advertise: IpAddr,
    /// The folder with the cluster's access file.
    pub cluster_dir: PathBuf,
    /// Its node's folder.
    pub data_dir: PathBuf,
    pub(crate) scoreboard: PathBuf,
}

/// What a worker process gets from its node.
pub struct Supervised {
    /// Its settings.
    pub setup: WorkerSetup,
    /// Where the leader is. It is marked as changed whenever the node has joined one.
    pub leader: watch::Receiver<Option<String>>,
    /// Where it records its running tasks.
    pub scoreboard: Scoreboard,
    /// Where it gathers the sample that goes with its next answer.
    pub sample: SampleSlot,
}

impl Supervised {
    /// Takes over standard input and the fatal signals. From now on the process dies with its node.
    pub fn attach() -> io::Result<Self> {
        // Unlike the end of input, this reaches a process that is stopped.
        set_parent_process_death_signal(Some(Signal::KILL))?;
        let socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
        socket.local_addr()?;
        // A kernel that reads its input must not eat orders.
        rustix::stdio::dup2_stdin(File::open("/dev/null")?)?;
        let mut socket = BufReader::new(socket);
        let setup: WorkerSetup = read(&mut socket)?;
        let board = File::options().read(true).append(true).open(&setup.scoreboard)?;
        let scoreboard = Scoreboard::map(board)?;
        crash::mark_task_on_death(scoreboard);
        let (announce, leader) = watch::channel(None);
        let sample = SampleSlot::default();
        let slot = sample.clone();
        std::thread::Builder::new().name("node-socket".into()).spawn(move || {
            let _ = obey(socket, &announce, &slot);
            // Not `exit`, whose handlers could wait for a lock that a kernel holds.
            let _ = kill_process(getpid(), Signal::KILL);
        })?;
        Ok(Self { setup, leader, scoreboard, sample })
    }
}

fn obey(
    mut socket: BufReader<UnixStream>,
    leader: &watch::Sender<Option<String>>,
    slot: &SampleSlot,
) -> io::Result<()> {
    socket.get_mut().write_all(&rustix::thread::gettid().as_raw_pid().to_be_bytes())?;
    loop {
        if let Directive::Leader(address) = read(&mut socket)? {
            leader.send_replace(Some(address));
        }
        let sample = slot.try_lock().ok().and_then(|mut sample| sample.take());
        socket.get_mut().write_all((serde_json::to_string(&sample)? + "\n").as_bytes())?;
    }
}

fn read<T: DeserializeOwned>(socket: &mut impl BufRead) -> io::Result<T> {
    let mut line = String::new();
    socket.read_line(&mut line)?;
    Ok(serde_json::from_str(&line)?)
}
