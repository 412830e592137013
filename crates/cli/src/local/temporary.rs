//! A cluster that lasts only as long as the program that asked for it.
//!
//! That program can be killed at any moment, so it cannot be the one to clean up. A keeper process
//! starts the cluster, waits for its standard input to close, and then removes it.

use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};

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
        // In a group of its own, Ctrl-C does not reach it.
        command.arg("keeper").args(shape.options()).process_group(0);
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
        // Waiting closes its standard input first.
        let _ = self.keeper.wait();
    }
}
