//! One run of one worker process, from the node's side of the socket in [`crate::supervised`].

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::process::ExitStatus;
use std::sync::Arc;

use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use stencil_forensics::family;
use stencil_protocol::node::{Printer, WorkerEnd};
use stencil_protocol::{Incarnation, WorkerName};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::net::unix::{ReadHalf, WriteHalf};
use tokio::process::Child;
use tokio::sync::{Notify, mpsc};

use super::{Config, Shared, Task, output};
use crate::counters::Counters;
use crate::crash::DeathWatch;
use crate::vitals::Vitals;
use crate::{Directive, Node, WorkerSetup, scoreboard, startup};

/// A worker that falls this far behind is about to be killed for its silence.
const DIRECTIVES_MAX: usize = 64;

#[derive(Default)]
struct Requests {
    inspect: Notify,
    kill: Notify,
}

/// The loop's hold on a worker. No call waits.
pub(super) struct Handle {
    directives: mpsc::Sender<Directive>,
    requests: Arc<Requests>,
    _task: Task,
}

impl Handle {
    pub fn tell(&self, directive: Directive) {
        let _ = self.directives.try_send(directive);
    }

    pub fn inspect(&self) {
        self.requests.inspect.notify_one();
    }

    pub fn kill(&self) {
        self.requests.kill.notify_one();
    }
}

pub(super) fn start(shared: Arc<Shared>, index: u32, incarnation: Incarnation) -> Handle {
    let (directives, queue) = mpsc::channel(DIRECTIVES_MAX);
    let requests = Arc::<Requests>::default();
    let run = Run { shared, index, incarnation, requests: requests.clone() };
    let task = Task::spawn(async move {
        let end = run.live(queue).await.unwrap_or_else(|error| {
            tracing::error!(index, %error, "cannot run a worker");
            WorkerEnd { how: error.to_string(), ..WorkerEnd::default() }
        });
        run.shared.tell(move |server| server.node.on_worker_ended(index, end)).await;
    });
    Handle { directives, requests, _task: task }
}

struct Run {
    shared: Arc<Shared>,
    index: u32,
    incarnation: Incarnation,
    requests: Arc<Requests>,
}

/// What the node observes of a worker from outside.
struct Watch {
    board: File,
    death_watch: DeathWatch,
    vitals: Vitals,
}

impl Run {
    async fn live(&self, directives: mpsc::Receiver<Directive>) -> io::Result<WorkerEnd> {
        let cores = self.shared.config.cores;
        let board = scoreboard::create(cores)?;
        let setup = self.setup(&board);
        let death_watch = DeathWatch::new();
        let (child, socket) = self.spawn(&setup.name).await?;
        let mut watch =
            Watch { board, death_watch, vitals: Vitals::new(child.id().unwrap_or_default()) };
        let group = child.id().and_then(|pid| Pid::from_raw(pid as i32));
        let status = self.supervise(child, socket, &setup, directives, &mut watch).await?;
        // The programs of native kernels must not change files beside the replay of their tasks.
        _ = group.map(|group| rustix::process::kill_process_group(group, Signal::KILL));
        let (mut suspects, is_marked) = scoreboard::suspects(&watch.board, cores);
        let death = watch.death_watch.examine(status, is_marked, watch.vitals.memory_evidence());
        suspects.retain(|_| death.self_inflicted);
        let how = death.how + &scoreboard::backtrace(&watch.board, cores);
        Ok(WorkerEnd { how, suspects, lacked_memory: death.lacked_memory })
    }

    /// Tells the node something about this worker, whose index `news` is given.
    async fn tell(&self, news: impl FnOnce(&mut Node, u32) + Send + 'static) {
        let index = self.index;
        self.shared.tell(move |server| news(&mut server.node, index)).await;
    }

    fn setup(&self, board: &File) -> WorkerSetup {
        let config: &Config = &self.shared.config;
        let cpus = config.cpus.chunks(config.cores as usize).nth(self.index as usize);
        WorkerSetup {
            name: WorkerName { machine: config.machine.clone(), index: self.index },
            incarnation: self.incarnation,
            cores: config.cores,
            cpus: cpus.unwrap_or_default().to_vec(),
            memory_bytes: config.memory_bytes,
            listen: config.worker_listen(self.index),
            advertise: config.advertise,
            cluster_dir: config.cluster_dir.clone(),
            data_dir: config.data_dir.clone(),
            scoreboard: format!("/proc/{}/fd/{}", std::process::id(), board.as_raw_fd()).into(),
        }
    }

    async fn spawn(&self, name: &WorkerName) -> io::Result<(Child, UnixStream)> {
        let Shared { config, launcher, .. } = &*self.shared;
        let (ours, theirs) = std::os::unix::net::UnixStream::pair()?;
        let mut command = config.own_command();
        startup::prepare_on_node(command.as_std_mut())?;
        command.arg("worker").arg(name.to_string()).env("STENCIL_WORKER", name.to_string());
        command.process_group(0);
        // A config file that has gone bad since the node started must not keep workers down.
        command.env("STENCIL_CONFIG", "").stdin(OwnedFd::from(theirs)).kill_on_drop(true);
        let path = config.data_dir.join(format!("logs/worker-{}.out", self.index));
        output::capture(&self.shared, &mut command, Printer::Worker(self.index), path)?;
        ours.set_nonblocking(true)?;
        Ok((launcher.spawn(command).await?, UnixStream::from_std(ours)?))
    }

    async fn supervise(
        &self,
        mut child: Child,
        mut socket: UnixStream,
        setup: &WorkerSetup,
        directives: mpsc::Receiver<Directive>,
        watch: &mut Watch,
    ) -> io::Result<ExitStatus> {
        let pid = child.id().unwrap_or_default();
        tracing::info!(index = self.index, pid, "started a worker");
        self.tell(move |node, index| node.on_worker_started(index, pid)).await;
        let (reader, writer) = socket.split();
        // A broken socket is no event in itself: the worker's exit or its silence follows.
        let converse = async {
            let listen = self.listen(reader, pid, watch);
            let _ = tokio::join!(instruct(writer, setup, directives), listen);
            std::future::pending().await
        };
        tokio::select! {
            status = child.wait() => return status,
            () = self.requests.kill.notified() => {}
            () = converse => {}
        }
        // A kernel's process that is stuck or stopped would not notice that its worker has gone.
        let descendants = family::members(pid).into_iter().skip(1);
        child.start_kill()?;
        for pid in descendants.filter_map(|pid| Pid::from_raw(pid as i32)) {
            _ = kill_process(pid, Signal::KILL);
        }
        child.wait().await
    }

    async fn listen(
        &self,
        mut reader: ReadHalf<'_>,
        pid: u32,
        watch: &mut Watch,
    ) -> io::Result<()> {
        let thread = reader.read_i32().await?;
        let (mut answers, mut counters) = (BufReader::new(reader).lines(), Counters::read());
        loop {
            self.tell(Node::on_worker_answer).await;
            tokio::select! {
                answer = answers.next_line() => {
                    let Some(answer) = answer? else { return Ok(()) };
                    // Answers that piled up while a process was stopped get one look.
                    if answers.get_ref().buffer().is_empty() {
                        self.observe(watch).await;
                    }
                    if let Ok(Some(mut sample)) = serde_json::from_str(&answer) {
                        let earlier = std::mem::replace(&mut counters, Counters::read());
                        counters.complete(&earlier, &mut sample);
                        self.tell(|node, _| node.on_sample(sample)).await;
                    }
                }
                () = self.found_runnable(pid, thread) => {}
            }
        }
    }

    /// Looks at a worker that has just answered a ping.
    async fn observe(&self, watch: &mut Watch) {
        watch.death_watch.on_alive();
        let runs_tasks = scoreboard::is_in_use(&watch.board, self.shared.config.cores);
        if let Some((pid, pings)) = watch.vitals.sample(runs_tasks) {
            self.tell(move |node, index| node.on_kernel_process_stopped(index, pid, pings)).await;
        }
    }

    /// Returns once an inspection finds the answering thread waiting for a core.
    async fn found_runnable(&self, pid: u32, thread: i32) {
        loop {
            self.requests.inspect.notified().await;
            let stat = tokio::fs::read_to_string(format!("/proc/{pid}/task/{thread}/stat")).await;
            if stat.is_ok_and(|stat| stat.contains(") R ")) {
                return;
            }
        }
    }
}

async fn instruct(
    mut writer: WriteHalf<'_>,
    setup: &WorkerSetup,
    mut directives: mpsc::Receiver<Directive>,
) -> io::Result<()> {
    writer.write_all(&line(setup)?).await?;
    while let Some(directive) = directives.recv().await {
        writer.write_all(&line(&directive)?).await?;
    }
    Ok(())
}

fn line(message: &impl Serialize) -> io::Result<Vec<u8>> {
    let mut line = serde_json::to_vec(message)?;
    line.push(b'\n');
    Ok(line)
}
