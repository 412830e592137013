//! A machine that runs workers: what outlives its processes.

use stencil_checkpoint::MemoryDisk;
use stencil_protocol::MachineName;

use super::saving::Devices;
use crate::{Host, World};

pub(crate) struct Machine {
    pub disk: MemoryDisk,
    /// A backup of the disk, which a fault may put back.
    pub backup: Option<MemoryDisk>,
    pub workers: u32,
    pub cores: u32,
    /// How many times longer than usual its tasks take, because other programs use its CPUs.
    pub slowness: u64,
    pub devices: Devices,
    /// Whether it loses power in the middle of storing its next pack.
    pub is_rigged: bool,
    /// Whether it is never coming back.
    pub is_scrapped: bool,
}

impl Host {
    /// What the cluster calls it.
    pub fn machine_name(self) -> MachineName {
        MachineName(format!("h{self}"))
    }
}

impl World {
    /// Adds a machine to the cluster.
    pub fn add_machine(&mut self) -> Host {
        let workers = self.dice.within(1..=self.setup.workers_max.into());
        self.add_machine_of(workers as u32)
    }

    /// Makes a machine's tasks take this many times longer than usual.
    pub fn slow_down(&mut self, host: Host, slowness: u64) {
        self.machine(host).slowness = slowness;
    }

    pub(crate) fn add_machine_of(&mut self, workers: u32) -> Host {
        let host = Host(self.setup.controllers + 1 + self.machines.len() as u32);
        let machine = Machine {
            disk: MemoryDisk::default(),
            backup: None,
            workers,
            cores: self.dice.within(1..=self.setup.cores_max.into()) as u32,
            slowness: 1,
            devices: Devices::default(),
            is_rigged: false,
            is_scrapped: false,
        };
        self.machines.insert(host, machine);
        self.boot_node(host);
        host
    }

    /// The machines that run workers, or once did.
    pub fn machine_hosts(&self) -> Vec<Host> {
        self.machines.keys().copied().collect()
    }

    pub(crate) fn machine(&mut self, host: Host) -> &mut Machine {
        self.machines.get_mut(&host).expect("it is a machine")
    }
}
