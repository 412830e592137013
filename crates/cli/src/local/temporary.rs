//! A cluster that lasts only as long as the program that asked for it.
//!
//! That program can be killed at any moment, so it cannot be the one to clean up. A keeper process
//! starts the cluster, waits for a signal or for its standard input to close, and then removes it.

use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};

use rustix::process::{Pid, Signal, WaitOptions, kill_process};
use tokio::signal::unix::{SignalKind, signal};

use super::{Census, Lifetime, up};
use crate::{Error, Program, Result, Shape};

/// A running local cluster. Its processes and folder go when this is dropped or this process dies.
#[derive(Debug)]
pub struct TemporaryCluster {
    keeper: Child,
    folder: PathBuf,
}

impl TemporaryCluster {
    /// Starts a cluster in a fresh temporary folder, and waits until it is ready.
    pub fn start(program: &Program, shape: &Shape) -> Result<Self> {
        let failed = |error| Error::failed(format!("cannot start a local cluster: {error}"));
        let mut command = program.command();
        // The keeper gets a process group of its own, so that Ctrl-C does not reach it.
        command.arg("keeper").args(shape.options()).env("STENCIL_CONFIG", "").process_group(0);
        let mut keeper =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().map_err(failed)?;
        let mut output = BufReader::new(keeper.stdout.take().expect("it is piped"));
        let mut cluster = Self { keeper, folder: PathBuf::new() };
        let mut line = String::new();
        if output.read_line(&mut line).map_err(failed)? == 0 {
            return Err(Error::failed("the local cluster did not start"));
        }
        cluster.folder = line.trim_end().into();
        Ok(cluster)
    }

    /// The cluster's folder, as `--cluster` takes it.
    pub fn folder(&self) -> &Path {
        &self.folder
    }
}

impl Drop for TemporaryCluster {
    fn drop(&mut self) {
        // Forked children keep the keeper's input open. Only its parent can ask whether it runs.
        if matches!(self.keeper.try_wait(), Ok(None)) {
            let _ = kill_process(Pid::from_child(&self.keeper), Signal::TERM);
        }
        let killed = self.keeper.wait().is_ok_and(|status| status.code().is_none());
        if killed && self.folder.exists() {
            let _ = Census::take(&self.folder).end();
            let _ = std::fs::remove_dir_all(&self.folder);
        }
    }
}

/// The keeper process.
pub(crate) fn keep(program: &Program, shape: &Shape) -> Result<()> {
    let runtime = crate::host::runtime()?;
    let _inside = runtime.enter();
    let catch = |kind| signal(kind).map_err(Error::failed);
    let (mut terminate, mut hang_up) =
        (catch(SignalKind::terminate())?, catch(SignalKind::hangup())?);
    let folder = crate::private::temporary()?;
    // Orphaned workers come to this process, which reaps them sooner than the system might.
    let _ = rustix::process::set_child_subreaper(Some(rustix::process::getpid()));
    let started = up(program, folder.path(), (shape, &[]), Lifetime::ThisThread, true);
    std::thread::spawn(|| while rustix::process::wait(WaitOptions::empty()).is_ok() {});
    if started.is_ok() && writeln!(io::stdout(), "{}", folder.path().display()).is_ok() {
        let (tell, input_closed) = tokio::sync::oneshot::channel();
        std::thread::spawn(|| tell.send(io::copy(&mut io::stdin(), &mut io::sink())));
        runtime.block_on(async {
            tokio::select! {
                _ = input_closed => {}
                _ = terminate.recv() => {}
                _ = hang_up.recv() => {}
            }
        });
    }
    let ended = Census::take(folder.path()).end();
    for machine in folder.path().read_dir().into_iter().flatten().flatten() {
        stencil_kernels::delete_copies(&machine.path(), |_| true);
    }
    started.and(ended)
}
