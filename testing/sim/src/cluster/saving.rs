//! A worker's save: the production router, over links and disks that may be slow.

use std::cell::RefCell;
use std::rc::{Rc, Weak};

use stencil_checkpoint::{Delivery, Offer, Piece, Router, Transfer, pack};
use stencil_protocol::worker::ShardWrite;
use stencil_protocol::{Assignment, PackId};
use stencil_worker::ShardData;

use crate::{Host, MS, Micros, Pid, SECOND, World};

const WRITE_TIMEOUT: Micros = 8 * SECOND;
/// A piece takes its turn on a link or a disk in so many parts, so that transfers share them.
const PARTS: u64 = 16;

/// How long a machine's devices need for each KiB of a checkpoint. By default they need no time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Rates {
    /// Its link, in each direction.
    pub link: Micros,
    /// Its disk, to write.
    pub disk: Micros,
}

/// A machine's part in saves.
#[derive(Default)]
pub(crate) struct Devices {
    pub rates: Rates,
    /// Until when its link out, its link in and its disk are busy.
    busy_until: [Micros; 3],
    saves: Vec<Weak<RefCell<Saving>>>,
}

/// A save goes on while its worker holds this.
pub(crate) struct Saving {
    pid: Pid,
    assignment: Assignment,
    write: ShardWrite,
    /// The buffers are shared with the engine, and are read only when their time comes.
    pieces: Vec<Rc<Piece>>,
    router: Router,
    wake_at_ms: Option<u64>,
}

/// One transfer of a save.
#[derive(Clone)]
struct Sending {
    save: Weak<RefCell<Saving>>,
    transfer: Transfer,
}

impl Sending {
    /// The save, unless it has ended or no longer needs this.
    fn save(&self) -> Option<Rc<RefCell<Saving>>> {
        self.save.upgrade().filter(|it| !it.borrow().router.is_done(self.transfer.piece))
    }
}

impl World {
    /// Sets how fast a machine sends, receives and writes checkpoints.
    pub fn set_rates(&mut self, host: Host, rates: Rates) {
        self.machine(host).devices.rates = rates;
    }

    pub(super) fn save_shard(
        &mut self,
        pid: Pid,
        assignment: Assignment,
        write: ShardWrite,
        data: &ShardData,
    ) -> Rc<RefCell<Saving>> {
        let pieces =
            Vec::from_iter(Piece::all_of(assignment.job, &write, data).into_iter().map(Rc::new));
        self.audit.note_shard(pieces.iter().flat_map(|it| &it.packs));
        if pieces.len() > 1 {
            self.count("a worker saves in pieces");
        }
        let router = Router::new(&write, pieces.iter().map(|it| it.bytes), self.now / MS);
        let save = Saving { pid, assignment, write, pieces, router, wake_at_ms: None };
        let (save, host) = (Rc::new(RefCell::new(save)), self.host_of(pid));
        let saves = &mut self.machine(host).devices.saves;
        saves.retain(|it| it.strong_count() > 0);
        saves.push(Rc::downgrade(&save));
        self.route(&save);
        save
    }

    fn route(&mut self, shared: &Rc<RefCell<Saving>>) {
        let (save, now_ms) = (&mut *shared.borrow_mut(), self.now / MS);
        while let Some(transfer) = save.router.next(now_ms) {
            let sending = Sending { save: Rc::downgrade(shared), transfer };
            let deadline = u64::from(save.write.deadline_ms) * MS / save.pieces.len() as u64;
            let pace = self.dice.within(0..=deadline);
            self.later(save.pid, pace, move |world| world.offer(sending));
        }
        let wake_at_ms = save.router.wake_at_ms(now_ms).filter(|_| !save.router.is_over());
        if let Some(at_ms) = wake_at_ms.filter(|&it| save.wake_at_ms.replace(it) != Some(it)) {
            let save_ref = Rc::downgrade(shared);
            self.later(save.pid, at_ms * MS - self.now, move |world| {
                save_ref.upgrade().inspect(|it| world.route(it));
            });
        }
    }

    /// What the workers of this machine have left to send.
    fn backlog(&mut self, host: Host) -> u64 {
        let saves = self.machine(host).devices.saves.iter().filter_map(Weak::upgrade);
        saves.map(|it| it.borrow().router.backlog()).max().unwrap_or(0)
    }

    fn offer(&mut self, sending: Sending) {
        let Some(save) = sending.save() else { return };
        let (save, Transfer { piece, from, to, claim }) = (save.borrow(), sending.transfer);
        let source = from.map(|it| Host::of(save.write.stores[it]));
        if source.is_some_and(|it| self.backlog(it) >= save.router.helper_backlog_max()) {
            return self
                .later(save.pid, MS, move |it| it.end_transfer(&sending, Delivery::SourceBusy));
        }
        let (target, piece) = (Host::of(save.write.stores[to]), &save.pieces[piece]);
        let (offer, backlog) =
            (Offer { packs: piece.ids(), bytes: piece.bytes, claim }, self.backlog(target));
        let node =
            self.network.listeners.get(&save.write.stores[to]).and_then(|it| self.nodes.get(it));
        if let Some(Err(refusal)) = node.map(|it| it.store.admit(&offer, backlog, 0)) {
            self.count("a store refuses a piece");
            return self.later(save.pid, MS, move |it| it.end_transfer(&sending, refusal));
        }
        let (source, bytes) = (source.unwrap_or(self.host_of(save.pid)), piece.bytes);
        drop(save);
        self.carry(sending, [source, target], bytes, PARTS);
    }

    /// Takes the time that the remaining parts of a piece need.
    fn carry(&mut self, sending: Sending, [source, target]: [Host; 2], bytes: u64, parts: u64) {
        let Some(pid) = sending.save().map(|it| it.borrow().pid) else { return };
        let (now, mut until) = (self.now, self.now);
        let uses = [(source, 0), (target, 1), (target, 2)].into_iter();
        for (host, device) in uses.filter(|it| parts > 0 && (it.1 == 2 || source != target)) {
            let Devices { rates, busy_until, .. } = &mut self.machine(host).devices;
            let time = [rates.link, rates.link, rates.disk][device] * bytes / PARTS / 1024;
            busy_until[device] = busy_until[device].max(now) + time;
            until = until.max(busy_until[device]);
        }
        match until - now {
            0 => self.deliver_piece(sending),
            time => self
                .later(pid, time, move |it| it.carry(sending, [source, target], bytes, parts - 1)),
        }
    }

    /// How long a restore or a repair takes to read so many bytes, behind what the two links have to carry.
    pub(super) fn reading_time(&mut self, source: Host, target: Host, bytes: u64) -> Micros {
        let (now, mut until) = (self.now, self.now);
        for (device, host) in [source, target].into_iter().enumerate().filter(|_| source != target)
        {
            let Devices { rates, busy_until, .. } = &mut self.machine(host).devices;
            busy_until[device] = busy_until[device].max(now) + rates.link * bytes / 1024;
            until = until.max(busy_until[device]);
        }
        until - now
    }

    fn deliver_piece(&mut self, sending: Sending) {
        let Some(save) = sending.save.upgrade() else { return };
        let (save, Transfer { piece, from, to, .. }) = (save.borrow(), sending.transfer);
        let (pid, piece, target) = (save.pid, save.pieces[piece].clone(), save.write.stores[to]);
        let wanted = sending.save.clone();
        let done = move |world: &mut Self, stored: Option<()>| {
            world.end_transfer(
                &sending,
                stored.map_or(Delivery::Failed(String::new()), |()| Delivery::Stored),
            );
        };
        let Some(source) = from.map(|it| save.write.stores[it]) else {
            let put = move |world: &mut Self, node| {
                wanted.upgrade()?;
                let packs = piece
                    .packs
                    .iter()
                    .map(|(id, all)| (*id, pack::encode_bundle(*id, all.clone())));
                world.store_packs(node, packs)
            };
            return self.call_store(pid, target, WRITE_TIMEOUT, put, done);
        };
        let read = move |world: &mut Self, node| {
            let get = |id| Some((id, world.use_store(node, |store| store.get(id, None)).ok()?));
            piece.ids().into_iter().map(get).collect::<Option<Vec<_>>>()
        };
        // The copy passes through the worker here, so a worker that is cut off fails it too.
        self.call_store(pid, source, WRITE_TIMEOUT, read, move |world, packs| {
            let Some(packs) = packs else { return done(world, None) };
            world.count("a store passes a piece on");
            let put = move |world: &mut Self, node| world.store_packs(node, packs.into_iter());
            world.call_store(pid, target, WRITE_TIMEOUT, put, done);
        });
    }

    fn store_packs(
        &mut self,
        node: Pid,
        mut packs: impl Iterator<Item = (PackId, Vec<u8>)>,
    ) -> Option<()> {
        packs.all(|(id, bytes)| self.store_pack(node, id, &bytes, false)).then_some(())
    }

    fn end_transfer(&mut self, sending: &Sending, outcome: Delivery) {
        let Some(shared) = sending.save() else { return };
        shared.borrow_mut().router.on_outcome(sending.transfer, &outcome, self.now / MS);
        self.route(&shared);
        let Saving { pid, assignment, ref write, ref pieces, ref router, .. } = *shared.borrow();
        let checkpoint = write.checkpoint;
        if router.is_over() && !(0..pieces.len()).all(|it| router.has_copy(it)) {
            let why = "no store took it".to_owned();
            self.tell_worker(pid, |engine| engine.on_not_saved(assignment, checkpoint, why));
        }
    }
}
