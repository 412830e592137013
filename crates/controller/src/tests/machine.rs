//! A scripted machine: a node with a store, and one worker.

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;

use stencil_model::Place;
use stencil_protocol::export::Description;
use stencil_protocol::node::{
    FolderMarks, FromNode, StoreOrder, StoreRequest, StoreRequestId, StoreRequestTarget, ToNode,
    WorkerEnd,
};
use stencil_protocol::worker::{Order, ToWorker};
use stencil_protocol::{CheckpointId, ConfirmationId, JobId, PackId};

use super::world::World;
use crate::ConnId;
use stencil_fixtures as fixtures;
use stencil_fixtures::worker::InstantWorker;

pub struct Machine {
    /// If not, it is paused or cut off: its connections stay open, and nothing moves on them.
    pub is_up: bool,
    pub is_full: bool,
    /// How many packs its disk has room for.
    pub room: usize,
    /// The size that it reports for each pack.
    pub pack_bytes: u64,
    /// If so, its store answers nothing, although its node lives.
    pub is_hung: bool,
    /// If so, it and the other machines' stores refuse each other's connections.
    pub is_walled_off: bool,
    /// While this is set, packs wait in it, and are neither stored nor refused.
    pub unsynced: Option<Vec<PackId>>,
    pub conn: Option<ConnId>,
    pub marks: FolderMarks,
    pub worker: Worker,
    pub packs: BTreeSet<PackId>,
    /// Those of its packs that have gone bad, which it finds only by reading them.
    pub corrupt: BTreeSet<PackId>,
    /// How many copies it has read again.
    pub reads: usize,
    /// The requests to read a copy again that wait in its connection, and whether they wait for a tick.
    pub verifications: Vec<(ConnId, CheckpointId, PackId)>,
    pub is_slow_to_read: bool,
    /// How many times it has been told to renew its readings.
    pub renewals: usize,
    pub drivers: BTreeSet<JobId>,
    /// They wait here until a test has them done.
    pub store_requests: Vec<StoreRequestId>,
    /// What the last export that it was to begin says of itself.
    pub draft: Option<Description>,
    /// The replica confirmation that waits in its connection.
    pub confirmation: Option<(ConnId, ConfirmationId)>,
}

pub struct Worker {
    pub logic: InstantWorker,
    pub conn: Option<ConnId>,
    /// If not, it takes one message a tick, or none while it is stuck.
    pub is_instant: bool,
    pub is_stuck: bool,
    /// If set, a slow one spends a tick on each block of a grant, and has spent this many on its next.
    pub block_ticks: Option<usize>,
    is_lost: bool,
    pub unread: VecDeque<ToWorker>,
    /// If set, it reports this much task time and this many bytes.
    pub load: Option<(u64, u64)>,
}

impl Worker {
    pub fn new(machine: usize, incarnation: u64) -> Self {
        let logic = InstantWorker::new(fixtures::worker(machine as u32, 0, incarnation));
        let (conn, is_stuck, is_lost, unread, load) = Default::default();
        Self { logic, conn, is_instant: true, is_stuck, block_ticks: None, is_lost, unread, load }
    }

    /// Lets a slow worker work for a tick, and says whether it is then done with its next message.
    fn finishes_one(&mut self) -> bool {
        match (&mut self.block_ticks, self.unread.front()) {
            _ if self.is_stuck => false,
            (Some(spent), Some(ToWorker::Grant(grant))) => {
                let blocks =
                    grant.entries.iter().filter(|it| matches!(it.order, Order::Instantiate(_)));
                *spent = (*spent + 1) % blocks.count().max(1);
                *spent == 0
            }
            _ => true,
        }
    }
}

impl Machine {
    pub fn new(worker: Worker) -> Self {
        let (conn, unsynced, packs, drivers, store_requests, confirmation) = Default::default();
        Self {
            is_up: true,
            is_full: false,
            room: usize::MAX,
            pack_bytes: 1,
            is_hung: false,
            is_walled_off: false,
            unsynced,
            conn,
            marks: FolderMarks::default(),
            worker,
            packs,
            corrupt: BTreeSet::new(),
            reads: 0,
            verifications: Vec::new(),
            is_slow_to_read: false,
            renewals: 0,
            drivers,
            store_requests,
            draft: None,
            confirmation,
        }
    }

    pub fn obey(&mut self, message: ToNode) {
        match message {
            ToNode::Store(StoreOrder::Delete(packs)) => {
                self.packs.retain(|pack| !packs.contains(pack))
            }
            ToNode::Store(StoreOrder::Renew(..)) => self.renewals += 1,
            ToNode::StartDriver(start) => _ = self.drivers.insert(start.job),
            ToNode::StopDriver(job) => _ = self.drivers.remove(&job),
            ToNode::Store(StoreOrder::Request(id, request)) => {
                if let StoreRequest::Draft(contents, _) = request {
                    self.draft = Some(contents.description.clone());
                }
                self.store_requests.push(id);
            }
            _ => {}
        }
    }
}

impl World {
    /// Reconnects, sends a heartbeat, and lets a slow worker work.
    pub fn step_machine(&mut self, index: usize) {
        let (node_conn, worker_conn) = (ConnId(self.fresh()), ConnId(self.fresh()));
        let machine = &mut self.machines[index];
        if !machine.is_up {
            return;
        }
        if machine.conn.is_none() {
            let mut hello =
                fixtures::node(index as u32, vec![fixtures::process(&machine.worker.logic.info)]);
            hello.packs = machine.packs.iter().map(|&pack| (pack, machine.pack_bytes)).collect();
            hello.marks = machine.marks.clone();
            hello.drivers = machine.drivers.iter().copied().collect();
            self.controller
                .on_node(*machine.conn.insert(node_conn), FromNode::Hello(Box::new(hello)));
        }
        let worker = &mut machine.worker;
        if worker.conn.is_none() && !worker.is_lost {
            worker.unread.clear();
            self.controller.on_worker(*worker.conn.insert(worker_conn), worker.logic.hello());
        }
        let count = if worker.is_instant { usize::MAX } else { worker.finishes_one().into() };
        for message in worker.unread.drain(..count.min(worker.unread.len())).collect::<Vec<_>>() {
            self.deliver(index, message);
        }
        self.node_says(index, FromNode::Heartbeat);
        self.answer_verifications(index);
        self.answer_confirmation(index);
    }

    pub fn answer_confirmation(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        if let Some((conn, id)) =
            machine.confirmation.take_if(|_| machine.is_up && !machine.is_hung)
            && machine.conn == Some(conn)
        {
            self.node_says(index, FromNode::Present(id));
        }
    }

    pub fn answer_verifications(&mut self, index: usize) {
        if self.machines[index].is_hung {
            return;
        }
        for (conn, checkpoint, pack) in std::mem::take(&mut self.machines[index].verifications) {
            let machine = &mut self.machines[index];
            if machine.conn != Some(conn) {
                continue;
            }
            machine.reads += 1;
            if machine.corrupt.remove(&pack) {
                machine.packs.remove(&pack);
                self.node_says(index, FromNode::Lost(pack));
            } else {
                self.node_says(index, FromNode::Verified { checkpoint, pack });
            }
        }
    }

    pub fn store_pack(&mut self, index: usize, pack: PackId) {
        let machine = &mut self.machines[index];
        if let Some(unsynced) = &mut machine.unsynced {
            unsynced.push(pack);
        } else if machine.is_full || machine.packs.len() >= machine.room {
            self.node_says(index, FromNode::NotStored(pack, "the disk is full".into()));
        } else if machine.is_up && !machine.is_hung {
            machine.packs.insert(pack);
            let stored = FromNode::Stored(pack, machine.pack_bytes);
            self.node_says(index, stored);
        }
    }

    /// Whether this machine can connect to that store.
    pub fn reaches(&self, index: usize, store: SocketAddr) -> bool {
        let is_store = |other: &usize| fixtures::address(*other as u32, 0) == store;
        let other = (0..self.machines.len()).find(is_store).unwrap();
        other == index
            || !(self.machines[index].is_walled_off || self.machines[other].is_walled_off)
    }

    /// Has every store request so far succeed.
    pub fn run_store_requests(&mut self) {
        for index in 0..self.machines.len() {
            if self.machines[index].is_hung {
                continue;
            }
            for id in std::mem::take(&mut self.machines[index].store_requests) {
                if let (StoreRequestTarget::Pack(page), "") = (id.target, &*id.folder) {
                    self.store_pack(index, page);
                }
                self.node_says(index, FromNode::StoreRequestDone(id, Ok(())));
            }
        }
    }

    /// The worker ends, and its node starts another.
    pub fn kill_worker(&mut self, index: usize, suspects: Vec<(JobId, Place)>) {
        let successor = Worker::new(index, self.fresh());
        let listed = vec![fixtures::process(&successor.logic.info)];
        let killed = std::mem::replace(&mut self.machines[index].worker, successor);
        killed.conn.into_iter().for_each(|conn| self.controller.on_closed(conn));
        let end = WorkerEnd { how: "a signal".into(), suspects, lacked_memory: false };
        self.node_says(index, FromNode::WorkerEnded(fixtures::process(&killed.logic.info), end));
        self.node_says(index, FromNode::Workers(listed));
    }

    /// The worker ends, and no other comes.
    pub fn lose_worker(&mut self, index: usize) {
        let worker = &mut self.machines[index].worker;
        worker.is_lost = true;
        worker.conn.take().into_iter().for_each(|conn| self.controller.on_closed(conn));
        self.node_says(index, FromNode::Workers(Vec::new()));
    }

    /// Makes every worker take one message a tick.
    pub fn slow_down(&mut self) {
        self.machines.iter_mut().for_each(|machine| machine.worker.is_instant = false);
    }

    /// Makes a worker take no messages, until it is made instant again.
    pub fn stall_worker(&mut self, index: usize) {
        let worker = &mut self.machines[index].worker;
        (worker.is_instant, worker.is_stuck) = (false, true);
    }

    pub fn shares(&self) -> Vec<usize> {
        let share = |w: &InstantWorker| w.assignment.map_or(0, |_| w.partitions.len());
        self.machines.iter().map(|machine| share(&machine.worker.logic)).collect()
    }
}
