//! Starts host processes, and decides what their deaths mean.

use std::ffi::OsString;
use std::io::Write;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::ThreadId;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process_group, waitid};
use stencil_forensics::{faults, oom, tripwire};
use stencil_model::KernelError;

use super::{Mailbox, Reply, Request, WIRE_VERSION, arena};
use crate::{Role, files};

/// These variables limit libraries to one thread. Every core has its own host, and a sum that is
/// split over threads is not reproducible.
const THREAD_COUNTS: [&str; 4] =
    ["OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS", "NUMBA_NUM_THREADS"];
const STARTS_MAX: usize = 3;
/// How often a host is started again with other variables, before its machine counts as unlike.
const ADJUSTMENTS_MAX: usize = 3;

/// How long an idle host may take to close the files that kernels have left open.
pub const CLOSING_TIME_MAX: Duration = Duration::from_secs(10);

/// Why a task fails once its worker has left its job. Nobody is told, since its result is dropped.
pub(crate) const JOB_LEFT: &str = "its worker has left the job";

type Variables = Vec<(String, String)>;

/// Answers one request in the calling thread. It is given the paths of a mailbox and of the arena.
pub type Serve = Box<dyn Fn(&str, &str) -> Result<(), KernelError> + Send + Sync>;

/// The tasks that a host serves.
#[derive(PartialEq)]
struct Duty {
    thread: ThreadId,
    /// Whether it runs only muted ones. Those share a host with the others until the job opens a
    /// log, which may stay open there.
    is_muted: bool,
}

/// One job's idle hosts, by the tasks that each serves. They end with the job.
#[derive(Default)]
pub(crate) struct Hosts {
    idle: Mutex<Vec<(Duty, Host)>>,
    is_closed: AtomicBool,
    /// The driver, if it acts as a host itself, and its mailbox once it has one.
    driver: Option<(Serve, Mutex<Option<Mailbox>>)>,
}

struct Host {
    /// The process exits when it reads from its standard input, which also closes when the worker dies.
    process: Child,
    mailbox: Mailbox,
    /// The count of kills for lack of memory when the process started.
    oom_kills: Option<u64>,
    /// The environment variables that hold its libraries to the driver's instructions, as each
    /// earlier host of this thread asked for them.
    adjustments: Vec<Variables>,
}

/// The Python to run: `STENCIL_PYTHON`, or else the `python3` on the path.
pub fn interpreter() -> OsString {
    std::env::var_os("STENCIL_PYTHON").unwrap_or_else(|| "python3".into())
}

/// Kills a worker's host, and the programs that its kernels have started. The host must not have
/// been waited for, so that no other process group can have its id.
pub fn kill_with_programs(host: u32) {
    _ = Pid::from_raw(host as i32).map(|group| kill_process_group(group, Signal::KILL));
}

impl Hosts {
    pub fn with_driver(serve: Serve) -> Self {
        Self { driver: Some((serve, Mutex::default())), ..Self::default() }
    }

    /// Has the driver answer `request`, in this thread, unless it is no host. It leaves a task to
    /// another host by calling itself outdated.
    pub fn ask_driver<T>(
        &self,
        request: &Request<'_>,
        accept: impl FnOnce(Reply<'_>) -> Result<T, KernelError>,
    ) -> Result<Option<T>, KernelError> {
        let Some((serve, slot)) = &self.driver else { return Ok(None) };
        let mut slot = slot.lock();
        let mailbox = slot.take().map_or_else(Mailbox::create, Ok).map_err(cannot_start)?;
        let mailbox = slot.insert(mailbox);
        mailbox.post(request).map_err(broken)?;
        serve(&mailbox.path(), &arena::path()?)?;
        match mailbox.read().map_err(broken)? {
            Reply::Outdated => Ok(None),
            reply => accept(reply).map(Some),
        }
    }

    /// Has this thread's host answer `request`. It fails once the hosts are closed.
    pub fn ask<T>(
        &self,
        request: &Request<'_>,
        role: Role,
        accept: impl FnOnce(Reply<'_>) -> Result<T, KernelError>,
    ) -> Result<T, KernelError> {
        let thread = std::thread::current().id();
        let duty_now = || Duty { thread, is_muted: request.is_muted && files::thread::has_logs() };
        let wanted = duty_now();
        let own = self.idle.lock().extract_if(.., |(duty, _)| *duty == wanted).next();
        let mut slot = own.map(|(_, host)| host);
        let answer = ask(&mut slot, request, role, &self.is_closed, accept);
        // This task may have opened the job's first log.
        let duty = duty_now();
        self.idle.lock().extend(slot.map(|host| (duty, host)));
        if self.is_closed.load(SeqCst) {
            self.close();
        }
        answer
    }

    /// Ends the idle hosts now, and each busy one as soon as its thread notices.
    pub fn close(&self) {
        self.is_closed.store(true, SeqCst);
        let mut idle = std::mem::take(&mut *self.idle.lock());
        idle.iter_mut().for_each(|(_, host)| host.dismiss());
        // Waiting for processes to exit must not hold up the worker.
        _ = std::thread::Builder::new().spawn(move || drop(idle));
    }
}

fn ask<T>(
    slot: &mut Option<Host>,
    request: &Request<'_>,
    role: Role,
    is_closed: &AtomicBool,
    accept: impl FnOnce(Reply<'_>) -> Result<T, KernelError>,
) -> Result<T, KernelError> {
    let (mut starts, mut adjustments) = (0, Vec::new());
    while !is_closed.load(SeqCst) {
        let is_new = slot.is_none();
        let host = match slot {
            Some(host) => host,
            None => slot.insert(Host::start(std::mem::take(&mut adjustments), role)?),
        };
        host.mailbox.post(request).map_err(broken)?;
        let Err(status) = host.wait(is_closed) else {
            match host.mailbox.read().map_err(broken)? {
                Reply::Unlike { variables, .. }
                    if !variables.is_empty() && host.adjustments.len() < ADJUSTMENTS_MAX =>
                {
                    adjustments = [&host.adjustments[..], &[variables]].concat();
                }
                Reply::Outdated if !is_new => adjustments = host.adjustments.clone(),
                reply => {
                    let answer = accept(reply);
                    host.mailbox.discard();
                    return answer;
                }
            }
            *slot = None;
            continue;
        };
        starts += 1;
        let (had_begun, memory_ran_out) = (host.mailbox.was_read(), oom::kills() > host.oom_kills);
        *slot = None;
        if is_closed.load(SeqCst) {
            break;
        }
        if had_begun {
            return Err(died_in_task(status, memory_ran_out, role));
        }
        if is_new && let Some(status) = status.filter(|status| status.code().is_some()) {
            return Err(cannot_start(status));
        }
        if starts == STARTS_MAX {
            // A crash at each start is the installation's fault, but a kill is the machine's.
            let is_kill =
                status.and_then(|it| it.signal()).is_some_and(|it| faults::name(it).is_none());
            return Err(match is_kill && role == Role::Worker {
                true => died_in_task(status, memory_ran_out, role),
                false => cannot_start("it keeps being killed"),
            });
        }
    }
    Err(JOB_LEFT.into())
}

fn died_in_task(status: Option<ExitStatus>, memory_ran_out: bool, role: Role) -> KernelError {
    let Some(signal) = status.and_then(|status| status.signal()) else {
        return "it made its Python process exit".into();
    };
    // The tripwire turns a kill by the kernel itself into SIGSYS, which is then no crash.
    let crash = faults::name(signal).filter(|_| signal != libc::SIGSYS);
    let (how, is_to_blame) = match signal {
        libc::SIGSYS => ("killed by the kernel itself", true),
        libc::SIGKILL if memory_ran_out => ("killed, probably for lack of memory", true),
        _ => (crash.unwrap_or("killed from outside"), false),
    };
    if role == Role::Worker && crash.is_none() {
        // The task's fields may be half written, which only a rollback fixes, so the worker ends
        // too.
        eprintln!("a kernel's Python process was {how}");
        if !is_to_blame {
            tripwire::send_anyway(libc::SIGKILL);
        }
        // Aborting blames this thread's task, so that the job fails if that task is killed three
        // times.
        std::process::abort();
    }
    format!("its Python process crashed ({how})").into()
}

fn broken(error: postcard::Error) -> KernelError {
    format!("cannot talk to its Python process: {error}").into()
}

fn cannot_start(why: impl std::fmt::Display) -> KernelError {
    format!(
        "`{}` cannot run Python kernels on this machine ({why}); install this release of \
         stencil-scheduler in it, or set STENCIL_PYTHON where the node starts",
        interpreter().display()
    )
    .into()
}

impl Host {
    fn start(adjustments: Vec<Variables>, role: Role) -> Result<Self, KernelError> {
        let mailbox = Mailbox::create().map_err(cannot_start)?;
        let mut command = Command::new(interpreter());
        let module =
            if role == Role::Isolated { "stencil._check.host" } else { "stencil._hosting.host" };
        command.args(["-P", "-m", module, &WIRE_VERSION.to_string()]);
        let observer = files::thread::address().filter(|_| role.observes_python());
        command.args([mailbox.path(), arena::path()?, observer.unwrap_or_default()]);
        command.envs(THREAD_COUNTS.map(|name| (name, "1"))).env("PYTHONHASHSEED", "0");
        for (name, value) in adjustments.iter().flatten() {
            match value.is_empty() {
                true => command.env_remove(name),
                false => command.env(name, value),
            };
        }
        stencil_paths::preload(&mut command).map_err(cannot_start)?;
        command.stdin(Stdio::piped());
        // Any other host may need its driver's terminal.
        if role == Role::Worker {
            command.process_group(0);
        }
        let oom_kills = oom::kills();
        Ok(Self {
            process: command.spawn().map_err(cannot_start)?,
            mailbox,
            oom_kills,
            adjustments,
        })
    }

    /// Tells it to exit. Closing the pipe might not, since a process that was forked may hold it too.
    fn dismiss(&mut self) {
        _ = self.process.stdin.take().map(|mut lifeline| lifeline.write(&[0]));
    }

    /// Waits for the reply, or else says how the process ended, if that can be known.
    /// It gives up once `is_closed` is set.
    fn wait(&mut self, is_closed: &AtomicBool) -> Result<(), Option<ExitStatus>> {
        while !self.mailbox.wait() {
            if is_closed.load(SeqCst) {
                return Err(None);
            }
            // This only looks, so that the id of its process group stays its own.
            let options = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
            let look = waitid(WaitId::Pid(Pid::from_child(&self.process)), options);
            let Some(ended) = look.transpose() else { continue };
            if !self.mailbox.is_my_turn() {
                if ended.is_ok() && self.mailbox.was_read() {
                    kill_with_programs(self.process.id());
                }
                return Err(self.process.try_wait().ok().flatten());
            }
        }
        Ok(())
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        if !self.mailbox.is_my_turn() && self.process.try_wait().is_ok_and(|it| it.is_none()) {
            kill_with_programs(self.process.id());
        }
        self.dismiss();
        let began = Instant::now();
        while self.mailbox.is_my_turn()
            && self.process.try_wait().is_ok_and(|ended| ended.is_none())
            && began.elapsed() < CLOSING_TIME_MAX
        {
            std::thread::sleep(Duration::from_millis(1));
        }
        _ = self.process.kill();
        _ = self.process.wait();
    }
}
