//! Moving packs between workers and stores, with the timeout of the real transfers.

use std::cell::{Cell, RefCell};
use std::net::SocketAddr;
use std::rc::Rc;

use stencil_checkpoint::{MemoryDisk, Store, StoreError, pack};
use stencil_model::PartitionId;
use stencil_protocol::node::{StoreRequest, StoreRequestId};
use stencil_protocol::worker::{PackRead, SavedField};
use stencil_protocol::{Assignment, CheckpointId, PackId};

use crate::{Host, Micros, Pid, SECOND, World};

const READ_TIMEOUT: [Micros; 2] = [2 * SECOND, 15 * SECOND];

/// A transfer goes on while a clone of this is held by its worker.
pub(super) type Wanted = Rc<()>;
type Done<T> = Box<dyn FnOnce(&mut World, Option<T>)>;
/// Taken by whichever comes first: the store's answer, or the timeout.
type Answer<T> = Rc<Cell<Option<Done<T>>>>;
type PacksRead = Vec<SavedField>;

impl World {
    pub(super) fn restore_packs(
        &mut self,
        pid: Pid,
        assignment: Assignment,
        reads: Vec<PackRead>,
    ) -> Wanted {
        let wanted = Wanted::default();
        let so_far = Rc::new(RefCell::new(Some((reads.len(), PacksRead::new()))));
        for PackRead { pack, partitions, holders, .. } in reads {
            let (so_far, wanted) = (so_far.clone(), Rc::downgrade(&wanted));
            let done = move |world: &mut Self, bytes: Option<Vec<u8>>| {
                let Some((left, mut all)) = wanted.upgrade().and(so_far.take()) else { return };
                let Some(bytes) = bytes else {
                    return world
                        .tell_worker(pid, |engine| engine.on_restored(assignment, Err(pack)));
                };
                let parts =
                    pack::decode_bundle(pack, &bytes).expect("a store gives only sound copies");
                all.extend(
                    parts
                        .into_iter()
                        .map(|(partition, field, data)| (partition, field, pack.checkpoint, data)),
                );
                if left == 1 {
                    world.tell_worker(pid, |engine| engine.on_restored(assignment, Ok(all)));
                } else {
                    so_far.replace(Some((left - 1, all)));
                }
            };
            self.download(pid, pack, Some(partitions), attempts(&holders), Box::new(done));
        }
        wanted
    }

    pub(super) fn copy_pack(&mut self, node: Pid, pack: PackId, sources: &[SocketAddr]) {
        if self.node(node).store.announce(pack) {
            return;
        }
        let done = move |world: &mut Self, bytes: Option<Vec<u8>>| match bytes {
            Some(bytes) if world.store_pack(node, pack, &bytes, true) => {
                world.count("a copy is rebuilt")
            }
            Some(_) => {}
            None => {
                world.use_store(node, |store| store.report_not_stored(pack, &StoreError::Missing))
            }
        };
        self.download(node, pack, None, attempts(sources), Box::new(done));
    }

    pub(super) fn delete_packs(&mut self, node: Pid, packs: Vec<PackId>) {
        self.audit_deletion(&packs);
        let delay = self.disk_delay();
        self.later(node, delay, move |world| world.use_store(node, |store| store.delete(&packs)));
    }

    pub(super) fn verify_packs(&mut self, node: Pid, checkpoint: CheckpointId, packs: Vec<PackId>) {
        let delay = self.disk_delay();
        self.later(node, delay, move |world| {
            world.use_store(node, |store| store.verify(checkpoint, &packs));
        });
    }

    /// The simulated machines share no folder, so only the store requests for a record's pages succeed.
    pub(super) fn run_store_request(
        &mut self,
        node: Pid,
        id: StoreRequestId,
        store_request: StoreRequest,
    ) {
        match store_request {
            StoreRequest::StorePage(..) => self.count("a page of a record is stored"),
            StoreRequest::ReadPage(_) => self.count("a page of a record is read back"),
            _ => return,
        }
        let delay = self.disk_delay();
        self.later(node, delay, move |world| {
            world.use_store(node, |store| store.run_store_request(id, &store_request))
        });
    }

    pub(super) fn scrub(&mut self, node: Pid) {
        self.use_store(node, |store| {
            store.check_presence();
            let mut scrubber = store.scrub();
            while scrubber.step() {}
        });
    }

    /// Tries each of `attempts`, from the last.
    fn download(
        &mut self,
        pid: Pid,
        pack: PackId,
        wanted: Option<Vec<PartitionId>>,
        mut attempts: Vec<(SocketAddr, Micros)>,
        done: Done<Vec<u8>>,
    ) {
        let Some((holder, timeout)) = attempts.pop() else { return done(self, None) };
        let asked = wanted.clone();
        let get = move |world: &mut Self, node| {
            world.use_store(node, |store| store.get(pack, asked.as_deref()).ok())
        };
        self.call_store(pid, holder, timeout, get, move |world, bytes| match bytes {
            Some(bytes) => {
                let parts = pack::decode(pack, &bytes).expect("a store gives only sound copies");
                let size = parts.iter().map(|(.., data)| data.len() as u64).sum();
                match world.reading_time(Host::of(holder), world.host_of(pid), size) {
                    0 => done(world, Some(bytes)),
                    time => world.later(pid, time, move |world| done(world, Some(bytes))),
                }
            }
            None => {
                world.count("a holder fails a read");
                world.download(pid, pack, wanted, attempts, done);
            }
        });
    }

    pub(super) fn store_pack(
        &mut self,
        node: Pid,
        pack: PackId,
        bytes: &[u8],
        is_repair: bool,
    ) -> bool {
        let put = |store: &Store<MemoryDisk>| {
            let mut writer = if is_repair { store.write_repair(pack) } else { store.write(pack) }?;
            writer.append(bytes)?;
            store.commit(vec![writer])
        };
        let Some(host) = self.processes.get(&node).map(|process| process.host) else {
            return false;
        };
        if !std::mem::take(&mut self.machine(host).is_rigged) {
            return self.use_store(node, |store| put(store).is_ok());
        }
        let changes = self.dice.within(0..=5);
        self.machine(host).disk.fail_after(Some(changes));
        let _ = put(&self.node(node).store);
        self.count("fault: power is lost in the middle of a write");
        self.power_cycle(host, SECOND);
        false
    }

    pub(super) fn use_store<T>(
        &mut self,
        node: Pid,
        work: impl FnOnce(&Store<MemoryDisk>) -> T,
    ) -> T {
        let result = work(&self.node(node).store);
        self.tell_node(node, |_| {});
        result
    }

    /// Has the node at `address` do something, and gives the caller its answer, unless that takes
    /// longer than `timeout`. The node may still do it after the caller has given up.
    pub(super) fn call_store<T: 'static>(
        &mut self,
        pid: Pid,
        address: SocketAddr,
        timeout: Micros,
        serve: impl FnOnce(&mut Self, Pid) -> Option<T> + 'static,
        done: impl FnOnce(&mut Self, Option<T>) + 'static,
    ) {
        let answer: Answer<T> = Rc::new(Cell::new(Some(Box::new(done))));
        let (near, far) = (self.host_of(pid), Host::of(address));
        let give = move |world: &mut Self, answer: Answer<T>, delay, result| {
            world.later(pid, delay, move |world| {
                if let Some(done) = answer.take() {
                    done(world, result);
                }
            });
        };
        give(self, answer.clone(), timeout, None);
        let delay = 3 * self.latency(near, far) + self.disk_delay();
        self.after(delay, move |world| {
            if !world.network.joins(near, far, false) {
                return;
            }
            let back = world.latency(far, near);
            match world.network.listeners.get(&address).filter(|pid| world.nodes.contains_key(pid))
            {
                None => give(world, answer, back, None),
                Some(&node) => world.run_on(node, move |world| {
                    let result = serve(world, node);
                    give(world, answer, back, result);
                }),
            }
        });
    }

    fn disk_delay(&mut self) -> Micros {
        self.dice.scale(200..=10 * self.setup.sync_time)
    }
}

fn attempts(stores: &[SocketAddr]) -> Vec<(SocketAddr, Micros)> {
    let round = |timeout| stores.iter().map(move |&store| (store, timeout));
    READ_TIMEOUT.into_iter().flat_map(round).rev().collect()
}
