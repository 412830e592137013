//! What a local cluster is made of. It is kept in its folder, so that `up` can restart any part.

use std::path::Path;

use serde::{Deserialize, Serialize};
use stencil_net::{Access, Role};

use super::Shape;
use super::ports::{Reservation, own_loopback};
use crate::{Error, Result, folder, host};

const FILE: &str = "local.json";
const CONTROLLERS: u32 = 3;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Layout {
    format: u32,
    pub controllers: Vec<String>,
    pub machines: Vec<Machine>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Machine {
    pub workers: u32,
    pub cores: u32,
}

/// A controller or a node, as `up` starts it.
pub(super) struct Part {
    pub role: &'static str,
    /// The name of its machine and of its folder.
    pub name: String,
    pub options: Vec<String>,
    /// The CPUs that it is kept to, or none for all.
    pub cpus: Vec<usize>,
}

impl Layout {
    /// `None` if `up` has never run there.
    pub fn read(cluster: &Path) -> Result<Option<Self>> {
        folder::read_record(&cluster.join(FILE))
    }

    /// A layout with no machines yet. Hold the reservations until the controllers listen.
    pub(super) fn found(cluster: &Path, shape: &Shape) -> Result<(Self, Vec<Reservation>)> {
        if [Role::Cluster, Role::Client].iter().any(|role| cluster.join(role.file_name()).exists())
        {
            return Err(Error::bad_input(format!(
                "{} is the folder of a cluster that `stencil up` did not make; choose another",
                cluster.display()
            )));
        }
        let ip = own_loopback();
        let ports = (0..shape.controllers.unwrap_or(CONTROLLERS)).map(|_| Reservation::new(ip));
        let ports = ports.collect::<Result<Vec<_>>>()?;
        let controllers = ports.iter().map(|port| port.address.to_string()).collect();
        Ok((Self { format: folder::FORMAT, controllers, machines: Vec::new() }, ports))
    }

    /// Adds machines, and resizes those that are not running.
    pub(super) fn fit(&mut self, shape: &Shape, is_running: impl Fn(&str) -> bool) -> Result<()> {
        let (controllers, machines) = (self.controllers.len() as u32, self.machines.len() as u32);
        if shape.controllers.is_some_and(|asked| asked != controllers) {
            return Err(Error::bad_input(format!(
                "this cluster was made with --controllers {controllers}; use a new folder for another number"
            )));
        }
        if shape.machines.is_some_and(|asked| asked < machines) {
            return Err(Error::bad_input(format!(
                "this cluster has {machines} machines, which may hold checkpoints; `stencil drain` one, or use a new folder"
            )));
        }
        let (count, usual) = match self.machines.last() {
            Some(&last) => (shape.machines.unwrap_or(machines), last),
            None => sized_for(shape, host::cores()),
        };
        self.machines.resize(count as usize, usual);
        for (index, machine) in self.machines.iter_mut().enumerate() {
            if !is_running(&machine_name(index)) {
                machine.workers = shape.workers.unwrap_or(machine.workers);
                machine.cores = shape.cores.unwrap_or(machine.cores);
            }
        }
        Ok(())
    }

    /// Writes whatever the cluster's folder lacks. This file goes first, so that an interrupted
    /// `up` is finished by the next.
    pub(super) fn write(&self, cluster: &Path) -> Result<()> {
        if Self::read(cluster)?.as_ref() != Some(self) {
            folder::write_record(&cluster.join(FILE), self)?;
        }
        if !cluster.join(Role::Cluster.file_name()).exists() {
            Access::create(cluster)?;
        }
        if folder::read_controllers(cluster).is_err() {
            folder::write_controllers(cluster, &self.controllers)?;
        }
        Ok(())
    }

    pub fn workers(&self) -> u32 {
        self.machines.iter().map(|machine| machine.workers).sum()
    }

    pub(super) fn parts(&self, cluster: &Path) -> Vec<Part> {
        let controller = |(index, address)| Part {
            role: "controller",
            name: format!("c{index}"),
            options: vec![format!("--advertise={address}")],
            cpus: Vec::new(),
        };
        let memory = host::state_bytes_each(self.workers(), cluster);
        // Stand-in machines that fill the host each get CPUs of their own, as real ones have.
        let cores: u32 = self.machines.iter().map(|machine| machine.workers * machine.cores).sum();
        let mut cpus = crate::topology::cpus_for(cores as usize).into_iter();
        let node = |(index, Machine { workers, cores }): (usize, Machine)| Part {
            role: "node",
            name: machine_name(index),
            options: vec![
                format!("--workers={workers}"),
                format!("--cores={cores}"),
                format!("--memory={memory}"),
            ],
            cpus: cpus.by_ref().take((workers * cores) as usize).collect(),
        };
        let nodes = self.machines.iter().copied().enumerate().map(node);
        self.controllers.iter().enumerate().map(controller).chain(nodes).collect()
    }
}

pub(super) fn machine_name(index: usize) -> String {
    format!("m{index}")
}

/// Three machines can save a checkpoint, and four can go on saving when one is lost. An eighth of
/// the cores is left for the controllers, the stores and the driver.
fn sized_for(shape: &Shape, host_cores: u32) -> (u32, Machine) {
    let machines = shape.machines.unwrap_or(if host_cores < 4 { 3 } else { 4 });
    let workers = shape.workers.unwrap_or(1);
    let cores = (host_cores - host_cores / 8) / machines.saturating_mul(workers).max(1);
    (machines, Machine { workers, cores: cores.max(1) })
}
