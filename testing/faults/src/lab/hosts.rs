//! Starting, finding and harming the processes on a lab's hosts.

use std::fs::File;
use std::process::{Command, Stdio};

use rustix::process::Signal;

use super::network::{CONTROLLER_PORT, NODE_PORTS};
use super::{Lab, Shape, eventually, processes, stencil};

impl Lab {
    /// Kills every process on these hosts, all at once.
    pub fn kill(&self, hosts: &[&str]) {
        self.note(&format!("kill {}", hosts.join(" ")));
        let pids: Vec<_> = hosts.iter().flat_map(|host| self.pids(host)).collect();
        processes::signal(&pids, Signal::STOP);
        processes::signal(&pids, Signal::KILL);
        self.bury(hosts, &pids);
    }

    /// Kills a node alone. What it started must not outlive it.
    pub fn kill_node(&self, host: &str) {
        self.note(&format!("kill the node of {host}"));
        let pids = self.pids(host);
        processes::signal(&pids[..1], Signal::KILL);
        self.bury(&[host], &pids);
    }

    /// Starts the controller or node of a host that was killed.
    pub fn restart(&self, host: &str) {
        self.note(&format!("restart {host}"));
        self.spawn(host);
    }

    /// Sends processes `KILL`, `STOP` or `CONT`.
    pub fn signal(&self, what: &str, pids: &[u32], signal: Signal) {
        let verbs = [(Signal::STOP, "pause"), (Signal::CONT, "wake")];
        let verb = verbs.iter().find(|(of, _)| *of == signal).map_or("kill", |(_, verb)| verb);
        self.note(&format!("{verb} {what}"));
        processes::signal(pids, signal);
    }

    /// The same, as part of a fault that is already on the list.
    pub fn signal_quietly(&self, pids: &[u32], signal: Signal) {
        processes::signal(pids, signal);
    }

    /// The processes on a host, its controller or node first.
    pub fn pids(&self, host: &str) -> Vec<u32> {
        self.running.lock().get(host).map_or(Vec::new(), |child| processes::family(child.id()))
    }

    /// The processes on a host that have this argument, such as `worker` or `m1/0`.
    pub fn pids_with(&self, host: &str, argument: &str) -> Vec<u32> {
        self.pids(host).into_iter().filter(|&pid| processes::has_argument(pid, argument)).collect()
    }

    /// The hosts whose controller or node has ended by itself.
    pub fn dead(&self) -> Vec<String> {
        let running = self.running.lock();
        let dead = running.iter().filter(|(_, child)| !processes::is_alive(child.id()));
        dead.map(|(host, _)| host.clone()).collect()
    }

    pub(super) fn spawn(&self, host: &str) {
        let (address, Shape { workers, cores, .. }) = (self.network.address(host), self.shape);
        let is_store = self.machines[self.shape.machines as usize..].iter().any(|m| m == host);
        let workers = if is_store { 0 } else { workers };
        let role = match host.starts_with('c') {
            true => format!("controller --listen {address}:{CONTROLLER_PORT}"),
            false => format!(
                "node --listen {address} --ports {NODE_PORTS} --workers {workers} --cores {cores}"
            ),
        };
        let mut program = Command::new(&self.program);
        if self.can_cut() {
            program = Command::new("nsenter");
            program.arg(format!("--net=/run/netns/{host}")).arg(&self.program);
        }
        let machine = if self.shape.shares_machines { host.replace('c', "m") } else { host.into() };
        let mut command =
            stencil(program, &self.folder, &format!("{role} --machine {machine} --data"));
        let log = File::options().create(true).append(true).open(self.console(host)).unwrap();
        command.arg(self.data(host)).env(stencil_programs::INPUT_MONITOR, "1");
        let child = command.stdout(Stdio::null()).stderr(log).spawn().unwrap();
        assert!(self.running.lock().insert(host.to_owned(), child).is_none(), "{host} was up");
    }

    fn bury(&self, hosts: &[&str], pids: &[u32]) {
        let are_dead = || !pids.iter().any(|&pid| processes::is_alive(pid));
        eventually("the processes are gone", || are_dead().then_some(()));
        for mut child in hosts.iter().filter_map(|&host| self.running.lock().remove(host)) {
            child.wait().unwrap();
        }
    }
}
