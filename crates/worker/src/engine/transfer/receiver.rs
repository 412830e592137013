//! The partitions that one patch brings to a worker, and the credit that their senders are given.

use std::collections::{BTreeMap, VecDeque};

use stencil_model::PartitionId;
use stencil_protocol::RankId;
use stencil_protocol::peer::{StreamSize, Transfer};

use super::stream::Writer;
use super::{Budget, Post};
use crate::engine::tape::Stamp;

/// The counts are bytes of its stream, and `received <= credit <= total`.
#[derive(Default)]
struct Incoming {
    /// Present from the offer until the last piece.
    writer: Option<Box<Writer>>,
    total: Option<u64>,
    credit: u64,
    received: u64,
}

#[derive(Default)]
pub struct Receiver {
    /// Who sends each partition that has not arrived yet. It is empty until the patch is known.
    sources: BTreeMap<PartitionId, RankId>,
    /// How many the patch brings.
    expected: usize,
    incoming: BTreeMap<PartitionId, Incoming>,
    /// Those that may want more credit. One that has begun goes first.
    wanting: VecDeque<PartitionId>,
    /// The bytes of all offers so far, and of all credit.
    offered: u64,
    credit: u64,
}

impl Receiver {
    pub fn expect(&mut self, sources: impl Iterator<Item = (PartitionId, RankId)>) {
        self.sources.extend(sources);
        self.expected = self.sources.len();
    }

    pub fn source(&self, id: PartitionId) -> Option<RankId> {
        self.sources.get(&id).copied()
    }

    pub fn unoffered(&self) -> usize {
        self.expected.saturating_sub(self.incoming.len())
    }

    pub fn awaits_any(&self) -> bool {
        !self.sources.is_empty()
    }

    pub fn offered(&self) -> u64 {
        self.offered
    }

    pub fn on_offer(&mut self, id: PartitionId, size: StreamSize) {
        let it = self.incoming.entry(id).or_default();
        if it.total.is_none() {
            (it.total, it.writer) = (Some(size.total), Some(Box::new(Writer::new(size))));
            self.offered = self.offered.saturating_add(size.total);
            self.wanting.push_back(id);
        }
    }

    /// Takes a piece, unless it is a repeat. Returns the partition if that was its last.
    pub fn on_piece(
        &mut self,
        id: PartitionId,
        stamp: Stamp,
        offset: u64,
        bytes: &[u8],
        post: &mut impl Post,
    ) -> Result<Option<Box<Writer>>, &'static str> {
        let it = self.incoming.get_mut(&id).ok_or("was sent with no offer")?;
        let Some(writer) = it.writer.as_mut().filter(|_| offset >= it.received) else {
            return Ok(None);
        };
        if offset > it.received {
            return Err("arrived with data missing");
        }
        it.received += bytes.len() as u64;
        let from = self.sources.get(&id).filter(|_| it.received <= it.credit);
        let from = *from.ok_or("was sent with no credit")?;
        writer.write(bytes).ok_or("arrived damaged")?;
        post.send(from, stamp, id, Transfer::Receipt { until: it.received }, |_| {});
        if Some(it.received) == it.total {
            self.sources.remove(&id);
            return Ok(it.writer.take());
        }
        if Some(it.credit) < it.total && self.wanting.front() != Some(&id) {
            self.wanting.push_front(id);
        }
        Ok(None)
    }

    /// Gives credit in whole pieces, while all of this patch's credit stays within `limit`.
    pub fn give_credit(&mut self, limit: u64, budget: Budget, stamp: Stamp, post: &mut impl Post) {
        while let Some(&id) = self.wanting.front() {
            let it = self.incoming.get_mut(&id).expect("it has been offered");
            if let Some((&from, total)) = self.sources.get(&id).zip(it.total) {
                let wanted = total.min(it.received + budget.for_one_partition()) - it.credit;
                let room = limit - self.credit;
                let given = if wanted <= room { wanted } else { room - room % budget.piece() };
                it.credit += given;
                self.credit += given;
                if given > 0 {
                    post.send(from, stamp, id, Transfer::Credit { until: it.credit }, |_| {});
                }
                if given < wanted {
                    return;
                }
            }
            self.wanting.pop_front();
        }
    }
}
