//! Divides lost partitions among guests, and writes the orders of guests and heirs.
//!
//! Both begin with a patch that is in no batch. It takes the position before their first order.

use std::collections::BTreeMap;

use stencil_model::{PartitionId, ValueId};
use stencil_placement::{Branch, Patches, SharePatch};
use stencil_protocol::local_recovery::{NOBODY, Replay};
use stencil_protocol::worker::{Entry, Grant, Order, Patch, WorkerInfo};
use stencil_protocol::{Epoch, MemberId, Position};

use super::grants::Seats;
use crate::state::{Batch, Job};

/// A partition replays on one core, so each is given a core of its own if there are enough, on as
/// few workers as that takes. The heirs come first, since the partitions end up there.
pub(super) fn divide(
    job: &Job,
    seats: &Seats,
    heirs: &BTreeMap<MemberId, WorkerInfo>,
) -> Vec<(MemberId, Vec<PartitionId>)> {
    let lost: Vec<_> = heirs.keys().flat_map(|&id| job.placement.partitions(id)).copied().collect();
    let lost_bytes: u64 = heirs.keys().map(|&id| seats.state_bytes_of(id)).sum();
    // A host keeps room to hold its own state twice, as it may during a checkpoint.
    let has_room = |&(id, worker): &(MemberId, &WorkerInfo)| {
        !heirs.contains_key(&id) && 2 * seats.state_bytes_of(id) + lost_bytes <= worker.memory_bytes
    };
    let candidates = heirs.iter().map(|(&id, heir)| (id, heir));
    let (mut hosts, mut cores) = (Vec::new(), 0);
    for (id, worker) in candidates.chain(job.crew.staying().filter(has_room)) {
        if cores < lost.len() {
            cores += worker.cores as usize;
            hosts.push((id, cores));
        }
    }
    let mut start = 0;
    let shares = hosts.into_iter().map(|(host, cores_so_far)| {
        let end = (lost.len() * cores_so_far).div_ceil(cores);
        (host, lost[std::mem::replace(&mut start, end)..end].to_vec())
    });
    shares.filter(|(_, partitions)| !partitions.is_empty()).collect()
}

/// The position of the patch that comes before the order at `position`.
pub(super) fn before(position: Position) -> Position {
    Position(position.0 - 1)
}

/// The orders of one replay. Placement has not changed for the lost members since it begins.
pub(super) struct Script<'a> {
    job: &'a Job,
    plan: &'a Replay,
    shares: Patches,
}

impl<'a> Script<'a> {
    pub fn new(job: &'a Job, plan: &'a Replay) -> Self {
        let mut shares = job.placement.shares(&job.run.structure);
        shares.retain(|member, _| plan.heirs.contains_key(member));
        Self { job, plan, shares }
    }

    /// An heir's first grant, which brings its partitions from the guests.
    pub fn for_heir(&self, heir: MemberId) -> Grant {
        let mut share = self.shares.get(&heir).cloned().unwrap_or_default();
        for arrival in &mut share.arrivals {
            arrival.from = Some(self.guest_of(arrival.partition));
        }
        let arrival = self.patch(self.plan.until, self.job.placement.epoch(), share);
        self.first_grant(heir, arrival)
    }

    /// All of a guest's grants.
    pub fn for_guest(&self, guest: MemberId) -> Vec<Grant> {
        let branch = Some(self.branch(guest));
        let (mut coming, mut going) =
            (SharePatch { branch, ..SharePatch::default() }, SharePatch::default());
        for (&heir, share) in &self.shares {
            for arrival in share.arrivals.iter().filter(|a| self.guest_of(a.partition) == guest) {
                let mut arrival = arrival.clone();
                let owners = arrival.routes.owners.iter_mut().flatten();
                for (link, owner) in arrival.routes.links.iter().flatten().zip(owners) {
                    *owner = self.guest_of(link.neighbour);
                }
                going.departures.push((arrival.partition, Some(heir)));
                coming.arrivals.push(arrival);
            }
        }
        let mut grants =
            vec![self.first_grant(guest, self.patch(self.plan.from, Epoch(0), coming))];
        let past = self.job.run.past.iter().flat_map(|past| &past.batches);
        let replayed = past.take_while(|batch| batch.until <= self.plan.until);
        grants.extend(replayed.map(|batch| self.replay(guest, batch)));
        let departure = self.patch(self.plan.until, self.job.placement.epoch(), going);
        if let Some(last) = grants.last_mut() {
            last.entries.push(departure);
        }
        grants
    }

    /// The first guest adds up every part of a reduction, to check the totals that it is told.
    fn branch(&self, guest: MemberId) -> Branch {
        let mut guests = self.plan.guests.keys().copied();
        match guests.next() {
            Some(first) if first != guest => {
                Branch::Inside { parent: Some(first), children: vec![] }
            }
            _ => {
                let children = guests.chain(self.plan.parts.keys().copied()).collect();
                Branch::Inside { parent: Some(NOBODY), children }
            }
        }
    }

    /// Of the lost members' own orders, only uploads leave a trace in their partitions.
    fn replay(&self, guest: MemberId, batch: &Batch) -> Grant {
        let mut grant = batch.grant(self.job.seat(guest), batch.from);
        grant.entries.iter_mut().for_each(|entry| self.job.history.fill_in_entry(entry));
        let private = self.plan.heirs.keys().filter_map(|heir| batch.private.get(heir)).flatten();
        for Entry { position, epoch, order } in private {
            if let Order::Upload(field, pieces) = order {
                let own = pieces.iter().filter(|piece| self.guest_of(piece.0) == guest);
                let order = Order::Upload(*field, own.cloned().collect());
                grant.entries.push(Entry { position: *position, epoch: *epoch, order });
            }
        }
        grant.entries.sort_by_key(|entry| entry.position);
        grant
    }

    fn guest_of(&self, partition: PartitionId) -> MemberId {
        self.plan.partitions.get(&partition).copied().unwrap_or(NOBODY)
    }

    fn first_grant(&self, member: MemberId, patch: Entry) -> Grant {
        let (seat, from) = (self.job.seat(member), patch.position);
        Grant { seat, from, until: from.next(), values_logged: ValueId(0), entries: vec![patch] }
    }

    fn patch(&self, next: Position, epoch: Epoch, share: SharePatch) -> Entry {
        // Only guests send to guests. To anyone else, a host's address must mean the host.
        let is_heir = share.arrivals.iter().any(|arrival| arrival.from.is_some());
        let address = |id| match self.plan.guests.get(&id) {
            Some(&(_, address)) => (!is_heir).then_some((id, address)),
            None => Some((id, self.job.crew.get(id)?.info.address)),
        };
        let addresses = share.members().into_iter().filter_map(address).collect();
        let order = Order::Patch(Box::new(Patch { share, addresses, refresh: Vec::new() }));
        Entry { position: before(next), epoch, order }
    }
}
