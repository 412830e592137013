//! What can be done to a cluster, and the storm that does it at random.

mod gray;
mod logs;
mod losses;
mod random;
mod storm;
mod zones;

use stencil_checker::{Fact, JobFact};
use stencil_checkpoint::MemoryDisk;
use stencil_model::Iteration;
use stencil_protocol::Attempt;
use stencil_protocol::node::DriverEnd;

pub use self::gray::Mishap;
pub use self::logs::StoredLog;
pub(crate) use self::storm::Storm;
pub use self::zones::ZONE_SEEDS;
use crate::{Host, Micros, Pid, Role, World};

impl World {
    /// Kills a process. A node takes its children with it.
    pub fn kill(&mut self, pid: Pid) {
        self.note_fault(format!("kill {}", self.name_of(pid)));
        self.end(pid);
    }

    /// Stops a process until [`Self::resume`].
    pub fn pause(&mut self, pid: Pid) {
        self.note_fault(format!("pause {}", self.name_of(pid)));
        if let Some(process) = self.processes.get_mut(&pid).filter(|it| it.held.is_none()) {
            (process.held, process.paused_at) = (Some(Vec::new()), self.now);
        }
        self.note_quorum();
    }

    /// Wakes a process, if it is paused.
    pub fn resume(&mut self, pid: Pid) {
        let Some(held) = self.processes.get_mut(&pid).and_then(|p| p.held.take()) else { return };
        self.note_fault(format!("resume {}", self.name_of(pid)));
        self.note_quorum();
        let pause = self.now - self.processes[&pid].paused_at;
        held.into_iter().for_each(|work| self.run_on(pid, work));
        self.report_pause(pid, pause);
    }

    /// Every process on a host.
    pub fn pids_on(&self, host: Host) -> Vec<Pid> {
        self.processes.iter().filter(|(_, p)| p.host == host).map(|(&pid, _)| pid).collect()
    }

    /// Cuts a host's power. Of what its disk has not synced, any part may survive.
    pub fn power_off(&mut self, host: Host) {
        self.note_fault(format!("power off h{host}"));
        self.network.down.insert(host);
        self.pids_on(host).into_iter().for_each(|pid| self.end(pid));
        if let Some(machine) = self.machines.get(&host) {
            machine.disk.lose_power(|| self.dice.one_in(2));
        }
    }

    /// Gives a host power, and starts its node or its controller unless that runs.
    pub fn boot(&mut self, host: Host) {
        match self.machines.get(&host) {
            Some(machine) if machine.is_scrapped => {}
            machine => {
                self.network.down.remove(&host);
                match machine {
                    _ if !self.pids_on(host).is_empty() => {}
                    Some(_) => self.boot_node(host),
                    None => self.boot_controller(host),
                }
            }
        }
        self.note_quorum();
    }

    /// Cuts a host's power for a while.
    pub fn power_cycle(&mut self, host: Host, outage: Micros) {
        self.power_off(host);
        self.after(outage, move |world| world.boot(host));
    }

    /// Cuts a host's power, and gives it this disk, or an empty one.
    pub fn swap_disk(&mut self, host: Host, disk: Option<MemoryDisk>) {
        self.power_off(host);
        self.note_fault(format!(
            "give h{host} {} disk",
            if disk.is_some() { "an old" } else { "an empty" }
        ));
        if self.machines.contains_key(&host) {
            self.damage_disk(host, |own| *own = disk.unwrap_or_default());
        } else {
            self.log.snapshots.remove(&host);
        }
    }

    /// A copy of a machine's disk, as a loss of power would leave it.
    pub fn back_up(&self, host: Host) -> MemoryDisk {
        self.machines[&host].disk.durable_copy()
    }

    /// Leaves a machine's disk room for only so many bytes, or for any number.
    pub fn limit_disk(&mut self, host: Host, bytes: Option<usize>) {
        self.note_fault(format!("limit the disk of h{host} to {bytes:?} bytes"));
        self.machine(host).disk.set_capacity(bytes);
    }

    /// Makes a machine's disk fail every read, and take writes as before.
    pub fn fail_reads(&mut self, host: Host) {
        self.note_fault(format!("fail the reads of h{host}"));
        self.machine(host).disk.set_unreadable(true);
    }

    /// Flips a bit of a file, if the machine has it.
    pub fn corrupt(&mut self, host: Host, name: &str) {
        self.note_fault(format!("corrupt {name} on h{host}"));
        let offset = self.dice.any() as usize;
        self.damage_disk(host, |disk| _ = disk.corrupt(name, offset));
    }

    /// Destroys a machine for good.
    pub fn scrap(&mut self, host: Host) {
        self.swap_disk(host, None);
        self.machine(host).is_scrapped = true;
    }

    /// Loses every packet from one of `from` to one of `to`, for a while. With `mesh_only`, that is
    /// only what workers send each other.
    pub fn cut(&mut self, from: &[Host], to: &[Host], mesh_only: bool, duration: Micros) {
        self.note_fault(format!(
            "cut {from:?} -> {to:?} for {duration} us, mesh only: {mesh_only}"
        ));
        for path in from.iter().flat_map(|&a| to.iter().map(move |&b| (a, b, mesh_only))) {
            *self.network.cuts.entry(path).or_default() += 1;
            self.after(duration, move |world| {
                if let Some(cuts @ 2..) = world.network.cuts.remove(&path) {
                    world.network.cuts.insert(path, cuts - 1);
                }
                world.note_quorum();
            });
        }
        self.note_quorum();
    }

    /// Cuts these hosts off from all others, both ways, for a while.
    pub fn isolate(&mut self, hosts: &[Host], duration: Micros) {
        let others = self.hosts_but(hosts);
        self.cut(hosts, &others, false, duration);
        self.cut(&others, hosts, false, duration);
    }

    /// Loses the halos that tasks of an iteration send to other workers, in the first `attempts`
    /// of the jobs that exist. No link breaks, so this stands for a bug and not for a fault.
    pub fn sabotage(&mut self, iteration: Iteration, attempts: u32) {
        self.note_fault(format!("lose the halos of iteration {iteration}"));
        self.status().jobs.iter().for_each(|job| self.note(job, JobFact::Sabotaged));
        self.sabotage = Some((iteration, Attempt(attempts)));
    }

    /// From now on, the links from one host to another take every frame and deliver none. They keep
    /// their connections, and pass tests. The jobs that exist may therefore hang.
    pub fn wedge(&mut self, from: Host, to: Host) {
        self.note_fault(format!("wedge the links from {from:?} to {to:?}"));
        self.status().jobs.iter().for_each(|job| self.note(job, JobFact::Sabotaged));
        self.wedged.push((from, to));
    }

    /// Makes a controller's wall clock wrong by this much.
    pub fn set_clock(&mut self, host: Host, skew_ms: i64) {
        self.note_fault(format!("skew the clock of h{host} by {skew_ms} ms"));
        self.log.skews_ms.insert(host, skew_ms);
    }

    /// Ends every fault that can be ended.
    pub fn heal(&mut self) {
        self.note_fault("heal everything".into());
        (self.is_stormy, self.lasting, self.healings) = (false, None, self.healings + 1);
        self.network.cuts.clear();
        self.network.delays.clear();
        self.network.mesh_delays.clear();
        for machine in self.machines.values_mut() {
            machine.disk.set_capacity(None);
            machine.disk.set_unreadable(false);
            machine.is_rigged = false;
        }
        self.note_quorum();
        self.hosts_but(&[crate::USERS]).into_iter().for_each(|host| self.boot(host));
        self.processes
            .keys()
            .copied()
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|pid| self.resume(pid));
    }

    /// Ends a process, for whatever reason.
    pub(crate) fn end(&mut self, pid: Pid) {
        self.trace(pid, format_args!("ends"));
        let Some(process) = self.processes.remove(&pid) else { return };
        self.abandon_connections(pid, !self.network.down.contains(&process.host));
        match process.role {
            Role::Controller => {
                self.controllers.remove(&pid);
                self.note_quorum();
            }
            Role::Node => {
                let children = self.nodes.remove(&pid).into_iter().flat_map(|node| node.children());
                children.for_each(|child| self.end(child));
            }
            Role::Worker => {
                let node = self.workers.remove(&pid).map(|worker| worker.node);
                node.into_iter().for_each(|node| self.report_worker_end(node, pid));
            }
            Role::Driver => {
                let node = self.drivers.remove(&pid).and_then(|driver| driver.node);
                node.into_iter()
                    .for_each(|node| self.report_driver_end(node, pid, DriverEnd::Killed));
            }
            Role::Operator => drop(self.operators.remove(&pid)),
        }
    }

    fn hosts_but(&self, hosts: &[Host]) -> Vec<Host> {
        let all = (0..=self.setup.controllers + self.machines.len() as u32).map(Host);
        all.filter(|host| !hosts.contains(host)).collect()
    }

    fn note_fault(&mut self, what: String) {
        self.trace(Pid(0), format_args!("FAULT {what}"));
        self.record(Fact::Fault(what));
    }
}
