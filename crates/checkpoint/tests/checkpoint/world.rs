//! A leader's manifest and inventory, with a model of the machines' disks.

use std::collections::BTreeSet;

use stencil_checkpoint::{Inventory, Manifest, Owner};
use stencil_model::{FieldId, PartitionId};
use stencil_protocol::node::{FromNode, Hello, StoreOrder, ToNode};
use stencil_protocol::{FailureDomain, Incarnation, MachineName, PackId};

use crate::{JOB, address, large_state, machine};

/// Machine `m` owns partitions `6m..6m + 6`, and every pack is 10 bytes long.
#[derive(Clone)]
pub struct World {
    pub now_ms: u64,
    pub manifest: Manifest,
    pub inventory: Inventory,
    pub disks: Vec<BTreeSet<PackId>>,
    /// Copies that workers have yet to deliver.
    pub unsent: Vec<(u16, PackId)>,
    pub is_in_pieces: bool,
    pub domains: Vec<FailureDomain>,
}

pub fn number(name: &MachineName) -> u16 {
    name.0[1..].parse().unwrap()
}

pub fn owned_by(owner: u16) -> Vec<PartitionId> {
    (0..6).map(|index| PartitionId(6 * u32::from(owner) + index)).collect()
}

impl World {
    pub fn new(machines: u16) -> Self {
        Self::of(vec![FailureDomain::default(); machines.into()])
    }

    pub fn of(domains: Vec<FailureDomain>) -> Self {
        let machines = domains.len() as u16;
        let (manifest, inventory) = (Manifest::new(JOB, 0), Inventory::new(0, Default::default()));
        let disks = vec![BTreeSet::new(); machines.into()];
        let mut world = Self {
            now_ms: 0,
            manifest,
            inventory,
            disks,
            unsent: Vec::new(),
            is_in_pieces: false,
            domains,
        };
        (0..machines).for_each(|number| world.connect(number));
        world.reconcile(0);
        world
    }

    pub fn connect(&mut self, number: u16) {
        self.inventory.connect(&Hello {
            machine: machine(number),
            incarnation: Incarnation(0),
            store: address(number),
            pid: 0,
            account: None,
            data_dir: String::new(),
            marks: Default::default(),
            workers: Vec::new(),
            packs: self.disks[usize::from(number)].iter().map(|&pack| (pack, 10)).collect(),
            drivers: Vec::new(),
            domain: self.domains[usize::from(number)].clone(),
            is_leaving: false,
        });
    }

    pub fn disconnect(&mut self, number: u16) {
        self.inventory.disconnect(&machine(number), self.now_ms);
    }

    pub fn tell(&mut self, number: u16, message: &FromNode) {
        self.inventory.on_message(&machine(number), message, self.now_ms);
    }

    pub fn store(&mut self, number: u16, pack: PackId) {
        self.disks[usize::from(number)].insert(pack);
        self.tell(number, &FromNode::Stored(pack, 10));
    }

    pub fn begin(&mut self, fields: &[u32]) {
        let Some(mut copysets) = self.inventory.copysets(self.now_ms) else { return };
        if self.is_in_pieces {
            copysets.cut(large_state());
        }
        self.inventory.spread(&mut copysets, |_| 60);
        fields.iter().for_each(|&field| self.manifest.mark_written(FieldId(field)));
        let names: Vec<_> = (0..self.disks.len() as u16).map(machine).collect();
        let ranks = names.iter().map(|name| (name, owned_by(number(name))));
        let (checkpoint, writes) = self.manifest.begin(&copysets, ranks, 0);
        for write in writes.into_iter().flatten() {
            for shard in &write.shards {
                // The shards take turns among the sets.
                let set = write.sets[shard.id.index() % write.sets.len()];
                for &field in &shard.fields[..1] {
                    let pack = PackId { job: JOB, checkpoint, shard: shard.id, field };
                    let holders = write.stores.iter().enumerate().filter(|it| set & 1 << it.0 != 0);
                    self.unsent.extend(holders.map(|(_, store)| (store.port(), pack)));
                }
            }
        }
    }

    pub fn deliver(&mut self, but: usize) {
        for (holder, pack) in self.unsent.split_off(but.min(self.unsent.len())) {
            self.store(holder, pack);
        }
    }

    pub fn acknowledge(&mut self) -> bool {
        self.inventory.safety(&self.manifest).is_some()
            && self.manifest.acknowledge(self.manifest.pending().unwrap())
    }

    pub fn save(&mut self, fields: &[u32]) {
        self.begin(fields);
        self.deliver(0);
        assert!(self.acknowledge());
    }

    pub fn reconcile(&mut self, after_ms: u64) -> Vec<(MachineName, ToNode)> {
        self.now_ms += after_ms;
        self.inventory.reconcile(self.now_ms, |_| Owner::Live(&self.manifest))
    }

    /// Tends until nothing more is ordered, and carries out the orders.
    pub fn settle(&mut self, after_ms: u64) {
        let orders = self.reconcile(after_ms);
        for (name, order) in &orders {
            match order {
                ToNode::Store(StoreOrder::Copy(pack, _)) => self.store(number(name), *pack),
                ToNode::Store(StoreOrder::Delete(packs)) => {
                    self.disks[usize::from(number(name))].retain(|pack| !packs.contains(pack));
                }
                other => panic!("{other:?}"),
            }
        }
        if !orders.is_empty() {
            self.settle(0);
        }
    }

    pub fn holders(&self, pack: PackId) -> Vec<u16> {
        (0..).zip(&self.disks).filter(|(_, disk)| disk.contains(&pack)).map(|(m, _)| m).collect()
    }

    pub fn first_pack(&self) -> PackId {
        self.manifest.saved_packs().next().unwrap()
    }
}
