//! Each kind of random fault.

use stencil_checkpoint::Disk;
use stencil_model::PartitionId;
use stencil_protocol::WorkerName;
use stencil_protocol::client::{Moves, Request};

use crate::{Host, MS, Micros, Pid, Role, SECOND, USERS, World};

/// Over a whole run, destroyed ones included.
const MACHINES_MAX: usize = 24;

/// Its name, and how to inject it. It gives `None` if there was nothing to inject it into.
pub(super) type Kind = (&'static str, fn(&mut World) -> Option<()>);

/// What may happen to a healthy cluster.
pub(super) const OPERATIONS: &[Kind] = &[
    ("operation: move some partitions", |w| w.any_job().map(|job| w.move_some(job))),
    ("operation: move named partitions", World::move_named),
    ("operation: drain a machine", |w| w.any_machine().map(|host| w.drain(host))),
    ("operation: add a machine", |w| (w.machines.len() < 9).then(|| _ = w.add_machine())),
    ("operation: a machine slows down", |w| w.any_machine().map(|host| w.slow(host))),
];

pub(super) const FAULTS: &[Kind] = &[
    ("fault: kill a worker", |w| w.any(Role::Worker).map(|pid| w.crash(pid))),
    ("fault: kill a node", |w| w.any(Role::Node).map(|pid| w.crash(pid))),
    ("fault: kill a controller", |w| w.any(Role::Controller).map(|pid| w.crash(pid))),
    ("fault: kill the leader", |w| w.leader().map(|pid| w.crash(pid))),
    ("fault: kill a driver", |w| w.any(Role::Driver).map(|pid| w.crash(pid))),
    ("fault: pause a process", |w| w.dice.pick(w.processes.keys().copied()).map(|p| w.nap(&[p]))),
    ("fault: pause the leader", |w| w.leader().map(|pid| w.nap(&[pid]))),
    ("fault: pause a machine", |w| w.any_machine().map(|host| w.nap(&w.pids_on(host)))),
    ("fault: a host loses power", |w| w.any_host().map(|host| w.black_out(&[host]))),
    ("fault: every host loses power", |w| w.leader().map(|_| w.black_out(&w.hosts_but(&[USERS])))),
    ("fault: rig a write", |w| w.any_machine().map(|host| w.machine(host).is_rigged = true)),
    ("fault: cut both ways", |w| w.cut_any(true, false)),
    ("fault: cut one way", |w| w.cut_any(false, false)),
    ("fault: cut between workers, both ways", |w| w.cut_any(true, true)),
    ("fault: cut between workers, one way", |w| w.cut_any(false, true)),
    ("fault: isolate the leader", |w| w.leader().map(|pid| w.isolate_with_some(pid))),
    ("fault: break a connection", |w| w.dice.pick(w.network.all()).map(|id| w.sever(id))),
    ("fault: delay a host", |w| w.any_host().map(|host| w.delay(host))),
    ("fault: a needless election", |w| w.leader().map(|_| w.elect())),
    ("fault: a clock jumps", |w| w.dice.pick(w.controller_hosts()).map(|host| w.skew(host))),
    ("fault: corrupt a copy", World::corrupt_any),
    ("fault: fill a disk", |w| w.any_machine().map(|host| w.fill(host))),
    ("fault: wipe a disk", |w| w.any_host().map(|host| w.reinstall(host, false))),
    ("fault: put back an old disk", |w| w.any_machine().map(|host| w.reinstall(host, true))),
    ("fault: destroy a machine", |w| {
        w.any_machine().filter(|_| w.machines.len() < MACHINES_MAX).map(|host| w.replace(host))
    }),
];

impl World {
    pub(super) fn any(&mut self, role: Role) -> Option<Pid> {
        self.dice.pick(self.pids(role))
    }

    pub(super) fn any_machine(&mut self) -> Option<Host> {
        self.dice.pick(self.machines.iter().filter(|(_, m)| !m.is_scrapped).map(|(&host, _)| host))
    }

    /// Takes a process out, one way or another.
    pub(super) fn strike(&mut self, pid: Pid) {
        let (host, outage) = (self.host_of(pid), self.outage());
        match self.dice.within(0..=5) {
            0 => self.nap(&[pid]),
            1 => self.isolate(&[host], outage),
            2 => self.power_cycle(host, outage),
            _ => self.crash(pid),
        }
    }

    fn any_host(&mut self) -> Option<Host> {
        self.dice.pick(self.hosts_but(&[USERS]))
    }

    fn any_job(&mut self) -> Option<String> {
        self.dice.pick(self.jobs.keys()).cloned()
    }

    /// How long a fault lasts: from far below the failure detectors' limits to far above.
    fn outage(&mut self) -> Micros {
        match self.dice.within(0..=19) {
            0 => self.dice.within(25 * SECOND..=40 * SECOND),
            1..8 => self.dice.within(2 * SECOND..=6 * SECOND),
            _ => self.dice.scale(20 * MS..=3 * SECOND),
        }
    }

    fn after_outage(&mut self, undo: impl FnOnce(&mut Self) + 'static) {
        let outage = self.outage();
        self.after(outage, undo);
    }

    fn crash(&mut self, pid: Pid) {
        let host = self.host_of(pid);
        if matches!(self.processes[&pid].role, Role::Controller | Role::Node) {
            self.after_outage(move |world| world.boot(host));
        }
        self.kill(pid);
    }

    fn nap(&mut self, pids: &[Pid]) {
        let pids = pids.to_vec();
        pids.iter().for_each(|&pid| self.pause(pid));
        self.after_outage(|world| pids.into_iter().for_each(|pid| world.resume(pid)));
    }

    fn black_out(&mut self, hosts: &[Host]) {
        let outage = self.outage();
        for &host in hosts {
            let boot_time = self.dice.scale(MS..=5 * SECOND);
            self.power_cycle(host, outage + boot_time);
        }
    }

    fn reinstall(&mut self, host: Host, from_backup: bool) {
        let backup = from_backup.then(|| self.machine(host).backup.take()).flatten();
        self.swap_disk(host, backup);
        self.black_out(&[host]);
    }

    /// Another machine follows, since a job may have asked for every worker that there was.
    fn replace(&mut self, host: Host) {
        self.scrap(host);
        let successor = self.add_machine_of(self.machines[&host].workers);
        self.black_out(&[successor]);
    }

    fn cut_any(&mut self, both_ways: bool, mesh_only: bool) -> Option<()> {
        let hosts = if mesh_only { self.machine_hosts() } else { self.hosts_but(&[]) };
        let (first, odds) = (self.dice.pick(hosts.clone())?, self.dice.choose(&[2, 4, 100]));
        let (near, mut far): (Vec<_>, Vec<_>) =
            hosts.into_iter().partition(|&host| host == first || self.dice.one_in(odds));
        if self.dice.one_in(2) {
            far = vec![self.dice.pick(far)?];
        }
        let (outage, is_outward) = (self.outage(), self.dice.one_in(2));
        if both_ways || is_outward {
            self.cut(&near, &far, mesh_only, outage);
        }
        if both_ways || !is_outward {
            self.cut(&far, &near, mesh_only, outage);
        }
        Some(())
    }

    /// Leaves a controller with some of the machines and perhaps the users, but no majority.
    fn isolate_with_some(&mut self, pid: Pid) {
        let mut side = vec![self.host_of(pid)];
        let others = self.machine_hosts().into_iter().chain([USERS]);
        side.extend(others.filter(|_| self.dice.one_in(2)));
        let outage = self.outage();
        self.isolate(&side, outage);
    }

    fn delay(&mut self, host: Host) {
        self.note_fault(format!("delay h{host}"));
        self.network.delays.insert(host, self.dice.scale(MS..=400 * MS));
        self.after_outage(move |world| _ = world.network.delays.remove(&host));
    }

    fn skew(&mut self, host: Host) {
        let skew_ms = self.dice.scale(100..=100_000_000) as i64 * self.dice.choose(&[-1, 1]);
        self.set_clock(host, skew_ms);
    }

    /// Flips a bit in one pack, on one machine or on several.
    fn corrupt_any(&mut self) -> Option<()> {
        let first = self.any_machine()?;
        let names = self.machine(first).disk.list().ok()?;
        let name = self.dice.pick(names.into_iter().filter(|name| name.ends_with(".pack")))?;
        let odds = self.dice.choose(&[1, 2, 2, 100, 100, 100]);
        for host in self.machine_hosts() {
            if host == first || self.dice.one_in(odds) {
                self.corrupt(host, &name);
            }
        }
        Some(())
    }

    fn fill(&mut self, host: Host) {
        let bytes = self.dice.scale(1..=20_000) as usize;
        self.limit_disk(host, Some(bytes));
        self.after_outage(move |world| world.limit_disk(host, None));
    }

    fn slow(&mut self, host: Host) {
        let slowness = self.dice.within(1..=4);
        self.slow_down(host, slowness);
    }

    fn move_some(&mut self, job: String) {
        let moves = Moves::Count(self.dice.scale(1..=12) as u32);
        self.request(|key| Request::Move { key, name: job, moves });
    }

    fn move_named(&mut self) -> Option<()> {
        let (job, host, index) =
            (self.any_job()?, self.any_machine()?, self.dice.choose(&[0, 0, 1]));
        let to = self.dice.one_in(2).then(|| WorkerName { machine: host.machine_name(), index });
        let span = self.dice.scale(1..=16) as u32;
        let partitions = (0..span).map(PartitionId).filter(|_| self.dice.one_in(2)).collect();
        self.request(|key| Request::Move { key, name: job, moves: Moves::Named(partitions, to) });
        Some(())
    }

    fn drain(&mut self, host: Host) {
        self.request(|key| Request::Drain { key, machine: host.machine_name(), drained: true });
        self.after_outage(move |world| {
            world.request(|key| Request::Drain {
                key,
                machine: host.machine_name(),
                drained: false,
            })
        });
    }
}
