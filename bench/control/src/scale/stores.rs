//! The stand-in nodes. Their stores keep only the names and sizes of packs.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use stencil_controller::ConnId;
use stencil_protocol::node::{FromNode, StoreOrder, StoreRequestTarget, ToNode};
use stencil_protocol::worker::ShardWrite;
use stencil_protocol::{JobId, PackId};

const COPIED_BYTES_PER_MS: u64 = 100_000;

#[derive(Default)]
pub struct Machine {
    pub conn: Option<ConnId>,
    pub is_down: bool,
    pub is_leaving: bool,
    pub may_stop: bool,
    pub packs: BTreeMap<PackId, u64>,
}

pub struct Stores {
    pub machines: Vec<Machine>,
    now_ms: u64,
    /// What machines will say, by when.
    later: BTreeMap<u64, Vec<(usize, FromNode)>>,
    random: StdRng,
}

impl Stores {
    pub fn new() -> Self {
        let (machines, now_ms, later) = Default::default();
        Self { machines, now_ms, later, random: StdRng::seed_from_u64(0) }
    }

    /// What connected machines have to say by now.
    pub fn poll(&mut self, now_ms: u64) -> Vec<(ConnId, FromNode)> {
        self.now_ms = now_ms;
        let mut said = Vec::new();
        for (index, message) in self.later.extract_if(..=now_ms, |_, _| true).flat_map(|it| it.1) {
            let machine = &mut self.machines[index];
            if let FromNode::Stored(pack, bytes) = message {
                machine.packs.insert(pack, bytes);
            }
            said.extend(machine.conn.map(|conn| (conn, message)));
        }
        said
    }

    /// Has a machine say this after `most_ms`, or up to half of that sooner.
    pub fn say(&mut self, machine: usize, most_ms: u64, message: FromNode) {
        let at_ms = self.now_ms + self.random.random_range(most_ms / 2..=most_ms);
        self.later.entry(at_ms).or_default().push((machine, message));
    }

    /// Stores a worker's `bytes`. Its pieces take the main sets in turn.
    pub fn save(&mut self, job: JobId, write: &ShardWrite, bytes: u64, most_ms: u64) {
        let checkpoint = write.checkpoint;
        let packs = Vec::from_iter(write.shards.iter().map(|shard| PackId {
            job,
            checkpoint,
            shard: shard.id,
            field: shard.fields[0],
        }));
        let sets = write.sets[..write.main_sets.max(1) as usize].iter().cycle();
        for (&pack, set) in packs.iter().zip(sets) {
            let stored = FromNode::Stored(pack, bytes / packs.len() as u64);
            for (_, &store) in write.stores.iter().enumerate().filter(|it| set >> it.0 & 1 == 1) {
                self.say(machine_at(store), most_ms, stored.clone());
            }
        }
    }

    pub fn obey(&mut self, index: usize, message: ToNode) {
        match message {
            ToNode::MayStop => self.machines[index].may_stop = true,
            ToNode::ReplicaConfirmation(id) => self.say(index, 20, FromNode::Present(id)),
            ToNode::Store(StoreOrder::Verify(checkpoint, packs)) => {
                for pack in packs {
                    self.say(index, 200, FromNode::Verified { checkpoint, pack });
                }
            }
            ToNode::Store(StoreOrder::Copy(pack, sources)) => {
                let source = &self.machines[machine_at(sources[0])];
                let bytes = source.packs.get(&pack).copied().unwrap_or(1);
                self.say(index, 40 + bytes / COPIED_BYTES_PER_MS, FromNode::Stored(pack, bytes));
            }
            ToNode::Store(StoreOrder::Delete(packs)) => {
                packs.iter().for_each(|pack| _ = self.machines[index].packs.remove(pack));
            }
            ToNode::Store(StoreOrder::Request(id, _)) => {
                if let StoreRequestTarget::Pack(page) = id.target {
                    self.say(index, 0, FromNode::Stored(page, 1 << 20));
                }
                self.say(index, 0, FromNode::StoreRequestDone(id, Ok(())));
            }
            _ => {}
        }
    }
}

fn machine_at(store: SocketAddr) -> usize {
    let bits = |address: SocketAddr| match address.ip() {
        IpAddr::V4(ip) => ip.to_bits() as usize,
        IpAddr::V6(_) => unreachable!("stand-ins are given IPv4 addresses"),
    };
    bits(store) - bits(stencil_fixtures::address(0, 0))
}
