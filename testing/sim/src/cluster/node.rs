//! A node process.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};

use stencil_checkpoint::{MemoryDisk, Store};
use stencil_node::{Action, CallId, Directive, Node, TICK_MS};
use stencil_protocol::node::{DriverEnd, FromNode, Hello, StoreOrder, WorkerEnd};
use stencil_protocol::{Incarnation, JobId};

use crate::network::{ConnectionId, Incoming, Service, decode};
use crate::{Host, MS, Pid, Role, SECOND, World};

pub(crate) struct NodeProcess {
    pub store: Arc<Store<MemoryDisk>>,
    logic: Node,
    news: mpsc::Receiver<FromNode>,
    calls: BTreeMap<CallId, ConnectionId>,
    workers: BTreeMap<u32, Pid>,
    drivers: BTreeMap<JobId, Pid>,
}

impl NodeProcess {
    pub fn children(&self) -> Vec<Pid> {
        self.workers.values().chain(self.drivers.values()).copied().collect()
    }
}

impl World {
    pub(crate) fn boot_node(&mut self, host: Host) {
        let pid = self.spawn(host, Role::Node);
        let store = Store::open(self.machine(host).disk.clone(), "simulated");
        let store = Arc::new(store.expect("a store opens on whatever a crash left"));
        let (sender, news) = mpsc::channel();
        store.watch(move |event| drop(sender.send(event)));
        let address = host.address(self.port(pid, 0));
        let controllers: Vec<_> = self.controller_hosts().map(Host::controller_address).collect();
        let hello = Hello {
            machine: host.machine_name(),
            incarnation: Incarnation(self.dice.any()),
            store: address,
            pid: pid.0,
            account: None,
            data_dir: String::new(),
            marks: Default::default(),
            workers: Vec::new(),
            packs: Vec::new(),
            drivers: Vec::new(),
            domain: self.domain_of(host),
            is_leaving: false,
        };
        let logic = Node::new(hello, &controllers, self.machine(host).workers);
        let (calls, workers, drivers) = Default::default();
        self.nodes.insert(pid, NodeProcess { store, logic, news, calls, workers, drivers });
        self.network.listeners.insert(address, pid);
        self.every(pid, TICK_MS * MS, |world, pid| {
            let now_ms = world.now / MS;
            world.tell_node(pid, |logic| logic.on_tick(now_ms));
        });
        self.every(pid, 5 * SECOND, Self::scrub);
    }

    /// Where a process listens: on a port of its own, or on one that its successor will have too.
    pub(crate) fn port(&self, pid: Pid, slot: u32) -> u16 {
        10_000 + if self.setup.reuses_ports { slot } else { pid.0 % 50_000 } as u16
    }

    pub(crate) fn node_receives(&mut self, pid: Pid, id: ConnectionId, incoming: Incoming) {
        let calls = &mut self.node(pid).calls;
        let Some((&call, _)) = calls.iter().find(|(_, other)| **other == id) else { return };
        match incoming {
            Incoming::Connected => self.tell_node(pid, |logic| logic.on_connected(call)),
            Incoming::Data(_, bytes) => {
                self.tell_node(pid, |logic| logic.on_message(call, decode(&bytes)));
            }
            Incoming::Closed => {
                calls.remove(&call);
                self.tell_node(pid, |logic| logic.on_closed(call));
            }
        }
    }

    /// Tells a node, in a moment, that a worker of its own has died.
    pub(crate) fn report_worker_end(&mut self, node: Pid, worker: Pid) {
        let delay = self.dice.scale(200..=50 * MS);
        self.later(node, delay, move |world| {
            let mut found = world.node(node).workers.extract_if(.., |_, pid| *pid == worker);
            let Some((index, _)) = found.next() else { return };
            world.tell_node(node, |logic| {
                logic.on_worker_ended(
                    index,
                    WorkerEnd { how: "killed".into(), ..WorkerEnd::default() },
                )
            });
        });
    }

    /// Tells a node, in a moment, that a driver of its own has ended.
    pub(crate) fn report_driver_end(&mut self, node: Pid, driver: Pid, end: DriverEnd) {
        self.later(node, MS, move |world| {
            let mut found = world.node(node).drivers.extract_if(.., |_, pid| *pid == driver);
            let Some((job, _)) = found.next() else { return };
            world.tell_node(node, |logic| logic.on_driver_ended(job, end));
        });
    }

    /// Gives a running node its store's news and an event, and does what it asks.
    pub(crate) fn tell_node(&mut self, pid: Pid, event: impl FnOnce(&mut Node)) {
        let NodeProcess { logic, news, .. } = self.node(pid);
        let news: Vec<_> = news.try_iter().inspect(|news| logic.on_store(news)).collect();
        event(logic);
        let actions: Vec<_> = std::iter::from_fn(|| logic.poll()).collect();
        for news in news {
            match news {
                FromNode::Lost(_) => self.count("a store finds a copy corrupt"),
                FromNode::NotStored(..) => self.count("a store cannot take a pack"),
                _ => {}
            }
        }
        actions.into_iter().for_each(|action| self.perform_for_node(pid, action));
    }

    pub(crate) fn node(&mut self, pid: Pid) -> &mut NodeProcess {
        self.nodes.get_mut(&pid).expect("it runs")
    }

    fn perform_for_node(&mut self, pid: Pid, action: Action) {
        match action {
            Action::Dial(call, address) => {
                let id = self.dial(pid, address.parse().expect("an address"), Service::Node);
                self.node(pid).calls.insert(call, id);
            }
            Action::Greet(call) => {
                let node = self.node(pid);
                let hello = node.logic.hello(node.store.packs());
                self.perform_for_node(pid, Action::Send(call, hello));
            }
            Action::Send(call, message) => {
                if let Some(&id) = self.node(pid).calls.get(&call) {
                    self.send(pid, id, &message);
                }
            }
            Action::HangUp(call) => {
                self.node(pid).calls.remove(&call).into_iter().for_each(|id| self.abort(pid, id));
            }
            Action::StartWorker(index, incarnation) => {
                let delay = self.dice.scale(5 * MS..=400 * MS);
                self.later(pid, delay, move |world| {
                    let worker = world.start_worker(pid, index, incarnation);
                    world.node(pid).workers.insert(index, worker);
                    world.tell_node(pid, |logic| logic.on_worker_started(index, worker.0));
                });
            }
            Action::TellWorker(index, order) => self.pass_order(pid, index, order),
            // A simulated worker never lacks a core, so a silent one is really stuck.
            Action::InspectWorker(_) => {}
            Action::KillWorker(index) => {
                self.count("a node kills a silent worker");
                self.node(pid).workers.get(&index).copied().into_iter().for_each(|w| self.end(w));
            }
            // No simulated user exports a job.
            Action::Store(StoreOrder::Request(id, store_request)) => {
                self.run_store_request(pid, id, store_request)
            }
            Action::Store(StoreOrder::Copy(pack, sources)) => self.copy_pack(pid, pack, &sources),
            Action::Store(StoreOrder::Verify(checkpoint, packs)) => {
                self.verify_packs(pid, checkpoint, packs)
            }
            // Simulated disks read nothing behind their writers, so there is no evidence to renew.
            Action::Store(StoreOrder::Renew(..)) => {}
            Action::Store(StoreOrder::Confirm(id)) => {
                self.use_store(pid, |store| store.confirm(id))
            }
            Action::Store(StoreOrder::Delete(packs)) => self.delete_packs(pid, packs),
            Action::StartDriver(stencil_protocol::node::DriverStart { job, name, .. }) => {
                let driver = self.start_driver(&name, Some((pid, job)));
                self.node(pid).drivers.insert(job, driver);
            }
            Action::Stop => self.later(pid, 0, move |world| world.stop_node(pid)),
            Action::StopDriver(job) => {
                self.node(pid).drivers.remove(&job).into_iter().for_each(|driver| self.end(driver));
            }
        }
    }

    /// Ends a node that was told to stop. Once the faults are over, it is started again.
    fn stop_node(&mut self, pid: Pid) {
        let host = self.host_of(pid);
        self.count("a node leaves after notice");
        self.end(pid);
        if self.healings > 0 {
            self.boot(host);
        }
    }

    fn pass_order(&mut self, pid: Pid, index: u32, order: Directive) {
        let Some(&worker) = self.node(pid).workers.get(&index) else { return };
        self.later(worker, 50, move |world| match order {
            Directive::Leader(address) => world.follow_leader(worker, &address),
            Directive::Ping => world.run_on(pid, move |world| {
                world.tell_node(pid, |logic| logic.on_worker_answer(index));
            }),
        });
    }
}
