//! A rank's streams, and the points at which it stops.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use stencil_mpi_image::on_epoch;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::clocks::{self, Record};
use crate::inbox::Inbox;
use crate::process;
use crate::shared::{Header, Order, Report, Ring, Round, Segment, Slot, now};

/// A send takes one tick of logical time, and one more for each so many bytes.
const BYTES_PER_TICK: usize = 8 << 10;
/// A standstill takes this many, so an iteration has room for several.
const SETTLE_TICKS: u32 = 16;
/// A rank that has waited this long offers its CPU to others, even if no CPU seems to be short:
/// Linux often wakes a rank on the CPU of the one that waits for it (journal/mpi-calls.md).
const SPIN_WITHOUT_YIELD: Duration = Duration::from_micros(2);
/// A rank that has waited this long sleeps. A virtual machine's CPU can be slow to wake from that.
const SPIN: Duration = Duration::from_millis(5);
/// The same, if other ranks or the relay may want its CPU.
const SPIN_CROWDED: Duration = Duration::from_micros(200);
/// Nothing wakes a sender that waits for room, so it looks this often.
const ROOM_POLL: Duration = Duration::from_micros(100);
const SLEEP_MAX: Duration = Duration::from_secs(3600);

/// All of this is part of the rank's image.
pub struct Rank {
    pub id: u32,
    pub segment: Segment<'static>,
    /// By sender. Most are never made, which keeps the images of a large job small.
    inboxes: Vec<Option<Box<Inbox>>>,
    round: Round,
    /// A Lamport clock, which starts from zero in each iteration. Ranks in the same phase of the
    /// program have nearly the same time, so they reach the budget together.
    clock: u32,
    budget: u32,
    hash: u64,
    /// Whether it has got further since the last standstill.
    has_progressed: bool,
    is_finalized: bool,
    busy_since: Duration,
    /// Whether the relay has yet to be woken for the outbox. That waits until the rank next receives or
    /// waits, so that one turn of the relay serves a whole exchange. The relay also looks by itself.
    has_unannounced: bool,
}

impl Rank {
    /// Returns once the first round has begun.
    pub fn start(id: u32, segment: Segment<'static>) -> Self {
        let mut rank = Self {
            id,
            segment,
            inboxes: (0..segment.size()).map(|_| None).collect(),
            round: Round::default(),
            clock: 0,
            budget: 0,
            hash: 0,
            has_progressed: true,
            is_finalized: false,
            busy_since: now(),
            has_unannounced: false,
        };
        rank.stop(Report::Ready);
        rank
    }

    fn slot(&self) -> &'static Slot {
        self.segment.slot(self.id)
    }

    fn inbox(&mut self, from: u32) -> &mut Inbox {
        self.inboxes[from as usize].get_or_insert_default()
    }

    pub fn send(&mut self, to: u32, parts: &[&[u8]]) {
        let len: usize = parts.iter().map(|part| part.len()).sum();
        self.spend(1 + (len / BYTES_PER_TICK) as u32);
        self.has_progressed = true;
        let absorb = |hash, part: &&[u8]| xxh3_64_with_seed(part, hash);
        self.hash = parts.iter().fold(self.hash ^ u64::from(to), absorb);
        self.slot().hash.store(self.hash, Relaxed);
        let most = self.segment.packet_bytes_max();
        match *parts {
            [head, body] if len <= most => self.send_packet(to, head, body),
            _ => (parts.iter().flat_map(|part| part.chunks(most)))
                .for_each(|chunk| self.send_packet(to, &[], chunk)),
        }
    }

    fn send_packet(&mut self, to: u32, head: &[u8], body: &[u8]) {
        let (len, reader) = ((head.len() + body.len()) as u32, self.segment.slot(to));
        let header = Header { round: self.round, clock: self.clock, from: self.id, to, len };
        let parts = [bytemuck::bytes_of(&header), head, body];
        if to == self.id {
            let inbox = self.inbox(to);
            parts.iter().for_each(|part| inbox.extend(part.len()).copy_from_slice(part));
        } else if reader.is_local.load(Relaxed) {
            self.push(self.segment.ring(self.id, to), &parts, Some(reader));
            reader.bell.ring_for(self.id);
        } else {
            self.tell_relay(&parts);
        }
    }

    fn tell_relay(&mut self, parts: &[&[u8]]) {
        self.push(self.segment.outbox(self.id), parts, None);
        self.has_unannounced = true;
    }

    fn announce(&mut self) {
        if std::mem::take(&mut self.has_unannounced) {
            self.segment.common.relay.ring();
        }
    }

    fn push(&mut self, ring: Ring<'_>, parts: &[&[u8]], reader: Option<&Slot>) {
        let is_gone = || reader.is_some_and(|reader| reader.has_ended.load(Relaxed));
        while !ring.push(parts) && !is_gone() {
            let len = parts.iter().map(|part| part.len()).sum();
            reader.into_iter().for_each(Slot::press);
            self.wait(None, ROOM_POLL, || ring.has_room(len) || is_gone());
        }
    }

    pub fn recv(&mut self, from: u32, mut into: &mut [u8]) -> Result<(), Vec<usize>> {
        self.announce();
        while !into.is_empty() {
            let left = self.inbox(from).left_in_packet;
            self.inbox(from).left_in_packet = if left == 0 {
                let mut header = Header::default();
                self.read(from, bytemuck::bytes_of_mut(&mut header))?;
                if header.round.iteration() == self.round.iteration() {
                    self.clock = self.clock.max(header.clock);
                }
                header.len as usize
            } else {
                let part = into.split_off_mut(..left.min(into.len())).expect("it is that long");
                self.read(from, part)?;
                left - part.len()
            };
            self.has_progressed = true;
        }
        Ok(())
    }

    /// Reads bytes of one packet. A packet arrives whole, so they are in one place or in none.
    fn read(&mut self, from: u32, into: &mut [u8]) -> Result<(), Vec<usize>> {
        let (ring, sender) = (self.segment.ring(from, self.id), self.segment.slot(from));
        while self.inbox(from).pop(into) == 0 {
            let round = self.round;
            // This is looked at first, since the sender's last bytes come before its stop.
            let has_stopped = from == self.id || sender.has_stopped_in(round);
            if from != self.id && ring.pop(into) > 0 {
                break;
            } else if has_stopped {
                if self.block() == Order::RUN_SETTLED {
                    return Err(self.unread());
                }
            } else {
                let has_news = || ring.available() > 0 || sender.has_stopped_in(round);
                self.wait(Some(from), SLEEP_MAX, has_news);
            }
        }
        Ok(())
    }

    pub fn settle(&mut self, is_polling: bool) -> Vec<usize> {
        self.has_progressed |= is_polling;
        self.spend(SETTLE_TICKS);
        while self.block() != Order::RUN_SETTLED {}
        self.unread()
    }

    fn unread(&mut self) -> Vec<usize> {
        self.empty_rings();
        self.inboxes
            .iter()
            .map(|it| it.as_ref().map_or(0, |it| it.sent_before(self.round)))
            .collect()
    }

    pub fn finalize(&mut self) {
        self.is_finalized = true;
        self.slot().is_finalized.store(true, Relaxed);
        if let Some(record) = &mut *clocks::running() {
            record.is_unbuffered = true;
            record.flush();
        }
    }

    pub fn spend(&mut self, ticks: u32) {
        while self.clock >= self.budget {
            self.stop(Report::Spent);
        }
        self.clock += ticks;
    }

    fn block(&mut self) -> u64 {
        self.stop(if self.has_progressed { Report::Blocked } else { Report::StillBlocked })
    }

    /// Ends the rank's part in this round, and obeys orders until one begins another round. Returns
    /// that order's action, perhaps in another process.
    fn stop(&mut self, mut report: Report) -> u64 {
        let (slot, mut is_restored) = (self.slot(), false);
        let mut record = clocks::running().take();
        record.iter_mut().for_each(Record::flush);
        loop {
            let (seen, from) = (slot.orders_given(), self.id);
            slot.hash.store(self.hash, Relaxed);
            slot.is_finalized.store(self.is_finalized, Relaxed);
            self.count_busy();
            let header = Header { round: self.round, from, to: report as u32, ..Header::default() };
            self.tell_relay(&[bytemuck::bytes_of(&header)]);
            while slot.orders_given() == seen {
                self.wait(None, SLEEP_MAX, || slot.orders_given() != seen);
            }
            let order = slot.order();
            match order.action {
                Order::OPEN => process::open_files(self.id, &order, is_restored),
                Order::SAVE => {
                    self.empty_rings();
                    record = None;
                    is_restored = process::save();
                }
                action => {
                    if action == Order::RUN {
                        self.clock = 0;
                        record = Some(Record::begin(self.is_finalized));
                        on_epoch(order.round.iteration())
                            .unwrap_or_else(|why| process::refuse(&why));
                    }
                    self.has_progressed &= action != Order::RUN_SETTLED;
                    (self.round, self.budget) = (order.round, order.budget as u32);
                    *clocks::running() = record;
                    return action;
                }
            }
            (report, self.busy_since) = (Report::Ready, now());
        }
    }

    fn empty_rings(&mut self) {
        let (segment, id) = (self.segment, self.id);
        let rings = (0..segment.size()).filter(|&it| it != id).map(|it| (it, segment.ring(it, id)));
        rings.filter(|it| it.1.available() > 0).for_each(|(it, ring)| self.inbox(it).absorb(ring));
    }

    fn count_busy(&mut self) {
        let since = std::mem::replace(&mut self.busy_since, now());
        self.slot()
            .busy_ns
            .fetch_add(self.busy_since.saturating_sub(since).as_nanos() as u64, Relaxed);
    }

    /// Waits until `is_ready`, or for less time. If a sender needs room, it empties the rings, so
    /// two ranks that send each other much never deadlock.
    fn wait(&mut self, awaited: Option<u32>, sleep_max: Duration, is_ready: impl Fn() -> bool) {
        self.count_busy();
        self.announce();
        let (slot, is_crowded) = (self.slot(), self.segment.common.is_crowded.load(Relaxed));
        let is_over = || is_ready() || slot.is_pressed.load(Relaxed);
        let (began, spin) = (self.busy_since, if is_crowded { SPIN_CROWDED } else { SPIN });
        while !is_over() {
            self.busy_since = now();
            if self.busy_since > began + spin {
                slot.bell.sleep(awaited, sleep_max, is_over);
                self.busy_since = self.busy_since.max(slot.bell.woken_at());
            } else if is_crowded || self.busy_since > began + SPIN_WITHOUT_YIELD {
                std::thread::yield_now();
            } else {
                std::hint::spin_loop();
            }
        }
        if slot.is_pressed.load(Relaxed) && slot.is_pressed.swap(false, SeqCst) {
            self.empty_rings();
        }
    }
}
