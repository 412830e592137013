//! Chooses where each piece of a worker's save goes next (`journal/saves-in-pieces.md`).
//!
//! A piece needs a copy on each store of any one of the sets that the leader allows. Links that are
//! idle take the next piece, so a slow link or disk gets few. Stores that have a piece pass it on, so a
//! slow worker need send its state only once.
//!
//! This only steers. Whether a checkpoint is safe is judged by the leader, from what stores report.

use stencil_protocol::worker::{ShardWrite, StoreSet};

use crate::{COPIES, Claim, Delivery};

/// How many pieces are on their way at once, in each lane.
const LANES: [(Lane, usize); 3] = [(Lane::Own, 3), (Lane::PassedOn, 6), (Lane::Direct, 6)];
/// A store takes pieces from a worker that is ahead of its own by at most this many.
const LEEWAY_PIECES: u64 = 2;
/// While nothing is sent, that leeway doubles this often, since the others may be stuck.
const IMPATIENCE_MS: u64 = 500;
/// The first and the longest rest before a store that refused is asked again.
const REST_MS: (u64, u64) = (25, 400);
/// A transfer is late after this long, and so many times what the typical one took.
const LATE_MS: u64 = 250;
const LATE_FACTOR: u64 = 2;

/// One copy of a piece. Stores are numbered as in the [`ShardWrite`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transfer {
    /// Which piece.
    pub piece: usize,
    /// The store that passes it on, unless the worker sends it.
    pub from: Option<usize>,
    /// The store that is to keep it.
    pub to: usize,
    /// Why that store should.
    pub claim: Claim,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Lane {
    /// To the store of the worker's own machine.
    Own,
    Direct,
    PassedOn,
}

#[derive(Clone, Copy, Debug, Default)]
struct Rest {
    until_ms: u64,
    last_ms: u64,
}

impl Rest {
    fn lengthen(&mut self, now_ms: u64) {
        self.last_ms = (2 * self.last_ms).clamp(REST_MS.0, REST_MS.1);
        self.until_ms = self.until_ms.max(now_ms + self.last_ms);
    }
}

#[derive(Clone, Debug, Default)]
struct Peer {
    taking: Rest,
    passing_on: Rest,
    bytes_taken: u64,
}

#[derive(Clone, Debug)]
struct Piece {
    bytes: u64,
    holders: StoreSet,
    /// Whether to pass it on has failed. Either end may be at fault, so the worker sends it itself.
    is_direct_only: bool,
}

/// The state of one worker's save. It does no I/O, and times count from any zero.
///
/// Start each transfer that [`Self::next`] gives, and tell it the outcomes. Ask again after each, and at
/// [`Self::wake_at_ms`]. The transfers of a piece that [is done](Self::is_done) may be dropped.
#[derive(Clone, Debug)]
pub struct Router {
    sets: Vec<StoreSet>,
    main_sets: usize,
    room_min: u64,
    own: StoreSet,
    failed: StoreSet,
    crowded: StoreSet,
    peers: Vec<Peer>,
    pieces: Vec<Piece>,
    /// With when each began.
    running: Vec<(Transfer, u64)>,
    mean_bytes: u64,
    /// How long each direct transfer took for a piece of the mean size, in ascending order.
    times_ms: Vec<u64>,
    /// Whether the store that was last asked to pass a piece on did so.
    is_helped: bool,
    /// When a copy last reached another machine.
    moved_at_ms: u64,
}

impl Router {
    /// For pieces of these sizes, which are sent in this order.
    pub fn new(write: &ShardWrite, sizes: impl IntoIterator<Item = u64>, now_ms: u64) -> Self {
        let piece = |bytes| Piece { bytes, holders: 0, is_direct_only: false };
        let pieces = Vec::from_iter(sizes.into_iter().map(piece));
        let total: u64 = pieces.iter().map(|it| it.bytes).sum();
        Self {
            sets: write.sets.clone(),
            main_sets: write.main_sets.max(1) as usize,
            room_min: write.room_min,
            own: write.is_first_store_own.into(),
            failed: 0,
            crowded: 0,
            peers: vec![Peer::default(); write.stores.len()],
            mean_bytes: total / pieces.len().max(1) as u64 + 1,
            pieces,
            running: Vec::new(),
            times_ms: Vec::new(),
            is_helped: false,
            moved_at_ms: now_ms,
        }
    }

    /// The next transfer to start, if any.
    pub fn next(&mut self, now_ms: u64) -> Option<Transfer> {
        let (piece, from, to) = LANES.into_iter().find_map(|(lane, width)| {
            let is_prompt = |it: &&(Transfer, u64)| now_ms < self.late_at_ms(it);
            (self.in_lane(lane).filter(is_prompt).count() < width)
                .then(|| self.choose(lane, width, now_ms))?
        })?;
        let is_needed = self.sets.iter().all(|set| set & bit(to) != 0);
        let is_idle = self.in_lane(Lane::Direct).next().is_none();
        let idle_ms = if is_idle { now_ms - self.moved_at_ms } else { 0 };
        let leeway = LEEWAY_PIECES * self.mean_bytes;
        let backlog_max = match is_needed || bit(to) == self.own {
            true => u64::MAX,
            false => (leeway.saturating_mul(1 << (idle_ms / IMPATIENCE_MS).min(63)))
                .saturating_add(self.backlog()),
        };
        let is_last_resort = is_needed || self.crowded & bit(to) != 0;
        let claim = Claim { backlog_max, room_min: self.room_min, is_last_resort };
        let transfer = Transfer { piece, from, to, claim };
        self.running.push((transfer, now_ms));
        Some(transfer)
    }

    /// Takes in what came of a transfer. One that was dropped is ignored.
    pub fn on_outcome(&mut self, transfer: Transfer, outcome: &Delivery, now_ms: u64) {
        let Some(index) = self.running.iter().position(|it| it.0 == transfer) else { return };
        let ran = self.running.swap_remove(index);
        let Transfer { piece, from, to, .. } = transfer;
        if from.is_some() && matches!(outcome, Delivery::Stored | Delivery::SourceBusy) {
            self.is_helped = *outcome == Delivery::Stored;
        }
        match (outcome, from) {
            (Delivery::Stored, _) => self.on_stored(ran, now_ms),
            (Delivery::Crowded, _) => self.crowded |= bit(to),
            (Delivery::SourceBusy, Some(from)) => self.peers[from].passing_on.lengthen(now_ms),
            (Delivery::Busy | Delivery::SourceBusy, _) => self.peers[to].taking.lengthen(now_ms),
            (Delivery::Failed(_), Some(_)) => self.pieces[piece].is_direct_only = true,
            (Delivery::Failed(_), None) => self.failed |= bit(to),
        }
        for overtaken in self.running.clone() {
            if self.is_done(overtaken.0.piece) {
                self.rest_if_late(overtaken, now_ms);
                self.running.retain(|it| *it != overtaken);
            }
        }
    }

    /// When there may be more to start, although no transfer has ended.
    pub fn wake_at_ms(&self, now_ms: u64) -> Option<u64> {
        let rests = self.peers.iter().flat_map(|it| [it.taking.until_ms, it.passing_on.until_ms]);
        let late = self.running.iter().map(|it| self.late_at_ms(it));
        rests.chain(late).filter(|ms| (now_ms + 1..u64::MAX).contains(ms)).min()
    }

    /// The bytes that have yet to reach other machines.
    pub fn backlog(&self) -> u64 {
        let lacking = |it: &Piece| (COPIES - 1).saturating_sub(count(it.holders & !self.own));
        self.pieces.iter().map(|it| it.bytes * lacking(it) as u64).sum()
    }

    /// A store passes a piece on only if its machine has less than this left to send. So it first gets its
    /// own pieces off, which lets the save outlive it (`journal/rescuing-a-save.md`).
    pub fn helper_backlog_max(&self) -> u64 {
        self.backlog().min(self.mean_bytes * self.pieces.len() as u64)
    }

    /// Whether this piece has all its copies, or all that the stores which work can take.
    pub fn is_done(&self, piece: usize) -> bool {
        let holders = self.pieces[piece].holders;
        self.wanted(holders, 0) == 0
    }

    /// Whether all are done.
    pub fn is_over(&self) -> bool {
        (0..self.pieces.len()).all(|piece| self.is_done(piece))
    }

    /// Whether this piece has a copy. The leader can make the others from that.
    pub fn has_copy(&self, piece: usize) -> bool {
        self.pieces[piece].holders != 0
    }

    /// Whether it has one on another machine.
    pub(crate) fn has_left(&self, piece: usize) -> bool {
        self.pieces[piece].holders & !self.own != 0
    }

    fn on_stored(&mut self, ran @ (transfer, began_ms): (Transfer, u64), now_ms: u64) {
        let Transfer { piece, from, to, .. } = transfer;
        self.rest_if_late(ran, now_ms);
        let Piece { bytes, holders, .. } = &mut self.pieces[piece];
        *holders |= bit(to);
        let time_ms =
            (now_ms - began_ms) as f64 / (*bytes as f64 / self.mean_bytes as f64).max(1.0);
        self.peers[to].bytes_taken += *bytes;
        self.peers[to].taking.last_ms = 0;
        from.into_iter().for_each(|from| self.peers[from].passing_on.last_ms = 0);
        // A small piece says little about how long the others should take.
        if self.lane(transfer) == Lane::Direct && 2 * self.pieces[piece].bytes >= self.mean_bytes {
            let place = self.times_ms.partition_point(|&it| it < time_ms as u64);
            self.times_ms.insert(place, time_ms as u64);
        }
        if self.lane(transfer) != Lane::Own {
            self.moved_at_ms = now_ms;
        }
    }

    /// Gives a store that was late no part in anything for as long again, unless it is needed.
    fn rest_if_late(&mut self, ran @ (transfer, began_ms): (Transfer, u64), now_ms: u64) {
        let is_needed = self.sets.iter().all(|set| set & bit(transfer.to) != 0);
        let rest = match transfer.from {
            _ if now_ms < self.late_at_ms(&ran) => return,
            Some(from) => &mut self.peers[from].passing_on,
            None if is_needed => return,
            None => &mut self.peers[transfer.to].taking,
        };
        rest.until_ms = rest.until_ms.max(now_ms + (now_ms - began_ms));
    }

    /// The piece, source and target of this lane's next transfer.
    fn choose(
        &self,
        lane: Lane,
        width: usize,
        now_ms: u64,
    ) -> Option<(usize, Option<usize>, usize)> {
        let load = |to| self.in_lane(lane).filter(|it| it.0.to == to).count();
        let is_own_lane = lane == Lane::Own;
        let in_reach = |it: &usize| (bit(*it) == self.own) == is_own_lane;
        let stores = || (0..self.peers.len()).filter(in_reach);
        let load_max = width.div_ceil(stores().count().max(1));
        let is_free = |&to: &usize| load(to) < load_max && self.peers[to].taking.until_ms <= now_ms;
        let free = Vec::from_iter(stores().filter(is_free));
        let can_pass_on = |&from: &usize| {
            self.peers[from].passing_on.until_ms <= now_ms
                && self
                    .running
                    .iter()
                    .all(|it| it.0.from != Some(from) || now_ms < self.late_at_ms(it))
        };
        // Third copies only keep a link from idling, until every piece has left.
        let is_reserved = lane == Lane::Direct
            && self.pieces.len() > width
            && 2 * self.in_lane(lane).count() >= width
            && !(0..self.pieces.len()).all(|it| self.has_left(it));
        let choices = (0..self.pieces.len()).filter_map(|piece| {
            let Piece { holders, is_direct_only, .. } = self.pieces[piece];
            let (expected, targets) = self.targets(piece, is_own_lane, now_ms);
            let source = |among: StoreSet| {
                stores().filter(|&it| among & bit(it) != 0 && !is_direct_only).find(can_pass_on)
            };
            let from = match lane {
                _ if is_reserved && expected & !self.own != 0 => return None,
                Lane::PassedOn => Some(source(holders)?),
                // A worker that is behind keeps its link for the pieces that nobody else has.
                Lane::Direct if self.is_helped && source(expected).is_some() => return None,
                _ => None,
            };
            let targets = free.iter().filter(|&&to| targets & bit(to) != 0);
            let to = *targets.min_by_key(|&&to| (load(to), self.peers[to].bytes_taken))?;
            // Every piece leaves the machine once before any leaves it twice.
            Some((count(expected & !self.own), (piece, from, to)))
        });
        choices.min_by_key(|it| if is_own_lane { 0 } else { it.0 }).map(|it| it.1)
    }

    /// The stores that have this piece or soon will, and those that should get it besides.
    fn targets(&self, piece: usize, is_own_lane: bool, now_ms: u64) -> (StoreSet, StoreSet) {
        let holders = self.pieces[piece].holders;
        let (mut expected, mut late) = (holders, 0);
        for ran in self.running.iter().filter(|it| it.0.piece == piece) {
            match ran.0.from {
                _ if now_ms < self.late_at_ms(ran) => expected |= bit(ran.0.to),
                None => late |= bit(ran.0.to),
                // The fault may be its source's.
                Some(_) => {}
            }
        }
        let own = self.own & !(late | self.failed | self.crowded);
        // Its own machine's disk is counted on, until other machines have taken two copies before it.
        let (counted_on, avoided) = match count(holders & !own) >= COPIES - 1 {
            _ if is_own_lane => (0, 0),
            true => (0, own),
            false => (own, 0),
        };
        let wanted = |avoided| self.wanted(expected | counted_on, avoided);
        // If all are short of room, the main sets take the pieces in turn, which fills the disks evenly.
        let main_set = self.sets[piece % self.main_sets];
        let crowded =
            [self.crowded, self.crowded & !main_set].into_iter().find(|&it| wanted(it) != 0);
        let crowded = crowded.unwrap_or(0);
        (expected, wanted(avoided | late | crowded))
    }

    /// The stores, but for `avoided` ones, that would bring `holders` nearest to a set. If failures have
    /// left no set, any three will do until the leader finds better.
    fn wanted(&self, holders: StoreSet, avoided: StoreSet) -> StoreSet {
        let gaps = self.sets.iter().map(|set| set & !holders).filter(|it| it & self.failed == 0);
        if gaps.clone().next().is_none() {
            let all = (0..self.peers.len()).map(bit).sum::<StoreSet>();
            return if count(holders) < COPIES {
                all & !(holders | avoided | self.failed)
            } else {
                0
            };
        }
        let gaps = gaps.filter(|it| it & avoided == 0);
        let least = gaps.clone().map(count).min();
        gaps.filter(|&it| Some(count(it)) == least).fold(0, |all, it| all | it)
    }

    /// Nothing is late until there is something to compare it with.
    fn late_at_ms(&self, &(transfer, began_ms): &(Transfer, u64)) -> u64 {
        let Some(typical_ms) = self.times_ms.get(self.times_ms.len() / 2) else { return u64::MAX };
        let size = (self.pieces[transfer.piece].bytes as f64 / self.mean_bytes as f64).max(1.0);
        began_ms + LATE_MS + ((LATE_FACTOR * typical_ms) as f64 * size) as u64
    }

    fn lane(&self, transfer: Transfer) -> Lane {
        match transfer.from {
            Some(_) => Lane::PassedOn,
            None if bit(transfer.to) == self.own => Lane::Own,
            None => Lane::Direct,
        }
    }

    fn in_lane(&self, lane: Lane) -> impl Iterator<Item = &(Transfer, u64)> {
        self.running.iter().filter(move |it| self.lane(it.0) == lane)
    }
}

fn bit(store: usize) -> StoreSet {
    1 << store
}

fn count(set: StoreSet) -> usize {
    set.count_ones() as usize
}
