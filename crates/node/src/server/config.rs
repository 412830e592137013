//! A node's settings.

use std::ffi::OsString;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;

use stencil_net::Access;
use stencil_protocol::{FailureDomain, MachineName};
use tokio::process::Command;

/// What [`serve`](crate::serve) needs.
#[derive(Clone, Debug)]
pub struct Config {
    /// The machine's name.
    pub machine: MachineName,
    /// Which machines it may fail with.
    pub domain: FailureDomain,
    /// The cluster's own credentials.
    pub access: Access,
    /// The folder that they came from, as an absolute path.
    pub cluster_dir: PathBuf,
    /// The node's folder, as an absolute path. No other process may be using it.
    pub data_dir: PathBuf,
    /// The controllers' addresses.
    pub controllers: Vec<String>,
    /// How many workers to keep running.
    pub workers: u32,
    /// The cores of each.
    pub cores: u32,
    /// The CPU for each core of each worker in turn, or none to leave that to the system.
    pub cpus: Vec<usize>,
    /// The memory of each.
    pub memory_bytes: u64,
    /// The interface to listen on.
    pub listen: IpAddr,
    /// The address at which other machines reach this one.
    pub advertise: IpAddr,
    /// The store's port, with the workers' following it. If `None`, the system chooses them all.
    pub first_port: Option<u16>,
    /// The words that run this program, before a subcommand. There is at least one.
    pub program: Vec<OsString>,
}

impl Config {
    pub(super) fn store_listen(&self) -> SocketAddr {
        SocketAddr::new(self.listen, self.first_port.unwrap_or(0))
    }

    pub(super) fn worker_listen(&self, index: u32) -> SocketAddr {
        SocketAddr::new(self.listen, self.first_port.map_or(0, |first| first + 1 + index as u16))
    }

    pub(super) fn own_command(&self) -> Command {
        let mut command = Command::new(&self.program[0]);
        command.args(&self.program[1..]);
        command
    }
}
