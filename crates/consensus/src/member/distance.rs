//! Times the round trip to a quorum, so that a leader on a slow network can give way.
//!
//! Such a leader cannot serve, since its quorum's answers are too old when they arrive. Yet its
//! heartbeats keep the followers from standing. So it falls silent, which needs no new connection,
//! and is to Raft only a loss of messages.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use crate::member::Member;
use crate::raft::link::Link;
use crate::raft::machine::{Raft, metrics};
use crate::raft::messages::Request;
use crate::{Address, MemberId, Membership, RunId};

/// Runs for as long as the member does.
pub(super) async fn keep_measuring(member: &Member, raft: &Raft) -> Infallible {
    let (timing, mut links) = (member.config.timing, BTreeMap::new());
    loop {
        let (began, leader) = (Instant::now(), metrics(raft).current_leader);
        let round_trip = time_a_quorum(member, leader, &member.membership(), &mut links).await;
        let (metrics, lists, pool) = (metrics(raft), member.witness_lists(), &member.witnesses);
        // An election that had to wait for the slow leader's own vote might never end.
        let can_succeed = member.is_full_voter()
            && lists.may_leave_out(metrics.current_leader.as_slice())
            && lists.is_write_quorum(|id| pool.is_connected(id) && pool.may_answer(id));
        // This lapses before a leader can have noticed that every link has become slow.
        let can_succeed_until = can_succeed.then(|| began + 2 * timing.lease);
        member.transfer.lock().on_round_trip(round_trip, can_succeed_until);
        if metrics.state.is_leader() {
            let (raft_term, membership) = (metrics.current_term, &metrics.membership_config);
            member.transfer.lock().give_way_if_distant(raft_term, membership, timing);
        }
        tokio::time::sleep(timing.lease / 2).await;
    }
}

/// How long it takes until a quorum has answered, which is for ever if none does. A follower leaves out the `leader`.
async fn time_a_quorum(
    member: &Member,
    leader: Option<MemberId>,
    membership: &Membership,
    links: &mut BTreeMap<Address, Link>,
) -> Duration {
    let address_of = |id| membership.get_node(&id).map(|node| &node.addr);
    let is_asked = |id: &MemberId| *id != member.id() && Some(*id) != leader;
    let others: BTreeSet<_> =
        membership.voter_ids().filter(is_asked).filter_map(address_of).collect();
    links.retain(|address, _| others.contains(address));
    for address in others {
        links.entry(address.clone()).or_insert_with(|| member.dialer.link(address));
    }
    let began = Instant::now();
    let mut calls = FuturesUnordered::new();
    for (address, link) in links {
        calls.push(async move { (address, link.call::<RunId>(&Request::Run).await) });
    }
    let (mut answered, mut round_trip) = (BTreeSet::from([&member.config.address]), Duration::MAX);
    // The later answers are awaited too, or their connections would have to be made again.
    loop {
        let has_answered = |id| address_of(id).is_some_and(|it| answered.contains(it));
        let is_quorum = (membership.get_joint_config().iter())
            .all(|voters| 2 * voters.iter().filter(|id| has_answered(**id)).count() > voters.len());
        if is_quorum {
            round_trip = round_trip.min(began.elapsed());
        }
        let Some((address, answer)) = calls.next().await else { return round_trip };
        answered.extend(answer.ok().map(|_| address));
    }
}
