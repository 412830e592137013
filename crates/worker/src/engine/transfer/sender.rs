//! The partitions that are leaving a worker, and the window of bytes that may be on their way.

use std::collections::{BTreeMap, VecDeque};

use stencil_model::PartitionId;
use stencil_protocol::peer::Transfer;
use stencil_protocol::{Position, RankId};

use super::stream::Reader;
use super::{Budget, Post};
use crate::engine::partition::Partition;
use crate::engine::tape::Stamp;

/// A partition, and the patch that moves it.
pub type Key = (Position, PartitionId);

/// The counts are bytes of its stream, and `received <= sent <= credit <= total`.
struct Outgoing {
    to: RankId,
    stamp: Stamp,
    reader: Reader,
    total: u64,
    credit: u64,
    sent: u64,
    received: u64,
}

#[derive(Default)]
pub struct Sender {
    outgoing: BTreeMap<Key, Outgoing>,
    /// Those that may have unused credit. One that has begun goes first, so that few links are busy.
    credited: VecDeque<Key>,
    /// The bytes that are sent and not known to be received. It never exceeds the budget.
    in_flight: u64,
}

impl Sender {
    /// Offers a partition to its new owner, and returns the size of its stream.
    pub fn offer(
        &mut self,
        partition: Partition,
        to: RankId,
        stamp: Stamp,
        post: &mut impl Post,
    ) -> u64 {
        let id = partition.id;
        let (reader, size) = Reader::new(partition);
        post.send(to, stamp, id, Transfer::Offer(size), |_| {});
        let outgoing =
            Outgoing { to, stamp, reader, total: size.total, credit: 0, sent: 0, received: 0 };
        self.outgoing.insert((stamp.tick.position, id), outgoing);
        size.total
    }

    pub fn on_credit(&mut self, key: Key, until: u64) {
        let Some(it) = self.outgoing.get_mut(&key).filter(|it| until > it.credit) else { return };
        match it.sent {
            _ if it.sent < it.credit => {}
            0 => self.credited.push_back(key),
            _ => self.credited.push_front(key),
        }
        it.credit = until.min(it.total);
    }

    /// Returns how many more bytes are now known to have left this worker.
    pub fn on_receipt(&mut self, key: Key, until: u64, post: &mut impl Post) -> u64 {
        let Some(it) = self.outgoing.get_mut(&key) else { return 0 };
        let news = until.min(it.sent).saturating_sub(it.received);
        it.received += news;
        self.in_flight -= news;
        if it.received == it.total {
            post.trim(it.to);
            self.outgoing.remove(&key);
        }
        news
    }

    /// Sends all that credits and the window allow.
    pub fn send(&mut self, budget: Budget, post: &mut impl Post) {
        while let Some(key) = self.credited.front() {
            let it = self.outgoing.get_mut(key).expect("it has bytes to send");
            let count = budget.piece().min(it.credit - it.sent);
            if self.in_flight + count > budget.0 {
                return;
            }
            let piece = Transfer::Piece { offset: it.sent };
            post.send(it.to, it.stamp, key.1, piece, |out| it.reader.read(count as usize, out));
            it.sent += count;
            self.in_flight += count;
            if it.sent == it.credit {
                self.credited.pop_front();
            }
        }
    }
}
