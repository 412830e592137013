//! Lets a block that was granted under a [`Lease`] begin on every rank, or on none.
//!
//! A rank votes on such a block once it has finished all but the last few before it, and votes
//! against if its lease has run out. Votes go up the reduction tree, and the verdict comes down it,
//! while those last blocks run. So the ranks stop at one place even if no leader can reach them, and
//! wait there until the rest is recalled (`journal/recall.md`).

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use stencil_placement::Branch;
use stencil_protocol::peer::Content;
use stencil_protocol::worker::{Entry, FromWorker, Grant, Lease, Order};
use stencil_protocol::{Position, RankId, Tick};

use super::outbox::Outbox;
use crate::engine::context::Context;
use crate::engine::tape::Stamp;
use crate::engine::{Action, frame};

/// The time since any fixed moment. It is read once for each grant, and once for each leased block.
pub type Clock = Arc<dyn Fn() -> Duration + Send + Sync>;

pub struct Gate {
    clock: Clock,
    /// The grants that may not be committed, oldest first.
    grants: VecDeque<Held>,
    /// Where the blocks are that have begun, and may not be finished.
    begun: VecDeque<Position>,
    /// Whether each child's subtree is in time. Children may be ahead of this rank.
    votes: BTreeMap<(Position, RankId), bool>,
    /// The block at which the unroller waits.
    ballot: Option<(Position, Stage)>,
    recalled: Range<Position>,
}

struct Held {
    until: Position,
    arrived: Duration,
    /// With the time at which it runs out.
    lease: Option<(Lease, Duration)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    AwaitsChild(RankId),
    AwaitsParent(RankId),
    /// Whether the block may begin. The children have yet to be told.
    Decided(bool),
    Stopped {
        is_root: bool,
    },
}

impl Gate {
    pub fn new(clock: Clock) -> Self {
        let (grants, begun, votes, ballot, recalled) = Default::default();
        Self { clock, grants, begun, votes, ballot, recalled }
    }

    /// Takes a new grant. The leader has counted the committed work, and no other work began before
    /// the oldest grant here arrived. So a lease runs from then, however long it was on its way.
    pub fn on_grant(&mut self, grant: &Grant) {
        while self.grants.pop_front_if(|it| it.until <= grant.secured.committed).is_some() {}
        let arrived = (self.clock)();
        let start = self.grants.front().map_or(arrived, |oldest| oldest.arrived);
        let lease = grant.lease.map(|it| (it, start.saturating_add(Duration::from_millis(it.ms))));
        self.grants.push_back(Held { until: grant.until, arrived, lease });
    }

    pub fn on_vote(&mut self, position: Position, child: RankId, is_in_time: bool) {
        self.votes.insert((position, child), is_in_time);
    }

    pub fn on_verdict(&mut self, position: Position, may_begin: bool) {
        if matches!(self.ballot, Some((open, Stage::AwaitsParent(_))) if open == position) {
            self.ballot = Some((position, Stage::Decided(may_begin)));
        }
    }

    pub fn on_recall(&mut self, orders: Range<Position>) {
        self.ballot.take_if(|(position, _)| orders.contains(position));
        self.recalled = orders;
    }

    /// Whether this order is to be skipped.
    pub fn is_recalled(&self, entry: &Entry) -> bool {
        self.recalled.contains(&entry.position) && entry.order.can_be_recalled()
    }

    /// Whether the unroller may take `entry`, which is its next. The rank has finished the orders
    /// before `finished`. Call it again whenever that grows, or the gate has had a message.
    pub fn admits(
        &mut self,
        entry: &Entry,
        finished: Position,
        branch: &Branch,
        context: &Context,
        outbox: &mut Outbox,
    ) -> bool {
        let position = entry.position;
        let (Order::Instantiate(_), Branch::Inside { parent, children }, false) =
            (&entry.order, branch, self.is_recalled(entry))
        else {
            return true;
        };
        while self.begun.pop_front_if(|block| *block < finished).is_some() {}
        let grant = self.grants.get(self.grants.partition_point(|it| it.until <= position));
        if let Some((lease, end)) = grant.and_then(|it| it.lease).filter(|it| it.0.from <= position)
        {
            let tick = Tick { position, step: 0 };
            let stamp = Stamp { attempt: context.assignment.attempt, epoch: entry.epoch, tick };
            let mut send = |to: RankId, content| {
                let frame = frame::join(&context.header(to, stamp, content), &[]);
                outbox.push(Action::Send(context.addresses[&to], frame));
            };
            if matches!(self.ballot, None | Some((_, Stage::AwaitsChild(_)))) {
                if self.begun.len() >= lease.blocks as usize {
                    return false;
                }
                let stage = match (self.tally(position, children, end), *parent) {
                    (Err(child), _) => Stage::AwaitsChild(child),
                    (Ok(is_in_time), None) => Stage::Decided(is_in_time),
                    (Ok(is_in_time), Some(parent)) => {
                        send(parent, Content::Vote(context.assignment.rank, is_in_time));
                        Stage::AwaitsParent(parent)
                    }
                };
                self.ballot = Some((position, stage));
            }
            let Some((_, Stage::Decided(may_begin))) = self.ballot else { return false };
            children.iter().for_each(|&child| send(child, Content::Verdict(may_begin)));
            if !may_begin {
                self.ballot = Some((position, Stage::Stopped { is_root: parent.is_none() }));
                self.report_stop(outbox);
                return false;
            }
            self.ballot = None;
            while self.votes.first_key_value().is_some_and(|(key, _)| key.0 <= position) {
                self.votes.pop_first();
            }
        }
        self.begun.push_back(position);
        true
    }

    /// Whether this rank and all below it are in time, or else a child that has yet to say.
    fn tally(&self, block: Position, children: &[RankId], end: Duration) -> Result<bool, RankId> {
        let mut votes = children.iter().map(|&child| self.votes.get(&(block, child)).ok_or(child));
        let are_in_time = votes.try_fold(true, |all, vote| vote.map(|&it| all && it))?;
        Ok(are_in_time && (self.clock)() < end)
    }

    /// Has the root tell the leader where the ranks have stopped, if they have.
    pub fn report_stop(&self, outbox: &mut Outbox) {
        if let Some((position, Stage::Stopped { is_root: true })) = self.ballot {
            outbox.tell(|assignment| FromWorker::Stopped(assignment, position));
        }
    }

    /// The block that waits for another rank, and that rank.
    pub fn awaited(&self) -> Option<(Tick, RankId)> {
        let (position, Stage::AwaitsChild(rank) | Stage::AwaitsParent(rank)) = self.ballot? else {
            return None;
        };
        Some((Tick { position, step: 0 }, rank))
    }
}
