//! Moves leadership away from a leader that reaches its followers, but that others cannot reach.
//!
//! Raft only needs the leader to open connections. So each follower attaches a [`Complaint`] to its
//! answers, and the leader hands over to a follower that would serve the cluster better.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Instant;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::MemberId;
use crate::leadership::Sighting;
use crate::member::Member;
use crate::rpc::Request;
use crate::types::{Raft, RunId};

/// One failed dial may be chance.
const FAILED_DIALS_TO_COMPLAIN: u32 = 2;
/// For this many failure timeouts after handing over, a member does not ask to lead again for the
/// reason that it gave way. This bounds how often leadership moves when no member is reachable by everyone.
const RESERVE_IN_FAILURE_TIMEOUTS: u32 = 10;

/// What the owner knows of the nodes and clients that call on this member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Callers {
    /// On the leader: the nodes that it serves.
    pub served_nodes: usize,
    /// On a follower: the nodes that it has sent to the leader, and that keep coming back.
    pub cut_off_nodes: usize,
    /// On a follower: whether a client has just said that it cannot reach the leader.
    pub has_cut_off_client: bool,
}

/// A follower's evidence that the leader is hard to reach.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Complaint {
    /// The leader does not accept this follower's connections.
    pub cannot_dial: bool,
    pub callers: Callers,
    /// The nodes that reach this follower.
    pub connected_nodes: usize,
}

/// Who cannot reach the leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Unreached {
    MostControllers,
    MostNodes,
    AClient,
}

/// Whom to hand over to and why, given the latest complaints of the other voters that are up.
fn successor(
    complaints: &BTreeMap<MemberId, Complaint>,
    voters: usize,
    served_nodes: usize,
) -> Option<(MemberId, Unreached)> {
    let is_refusing = 2 * complaints.values().filter(|c| c.cannot_dial).count() > voters;
    let reason = |complaint: &Complaint| match complaint.callers {
        _ if is_refusing => Some(Unreached::MostControllers),
        Callers { cut_off_nodes, .. } if cut_off_nodes > served_nodes => Some(Unreached::MostNodes),
        Callers { has_cut_off_client: true, .. } if complaint.connected_nodes >= served_nodes => {
            Some(Unreached::AClient)
        }
        _ => None,
    };
    let bids = complaints.iter().filter_map(|(id, c)| Some((c.connected_nodes, *id, reason(c)?)));
    bids.max().map(|(_, id, reason)| (id, reason))
}

#[derive(Default)]
pub(crate) struct LeadershipTransfer {
    state: Mutex<Evidence>,
}

#[derive(Default)]
struct Evidence {
    callers: Callers,
    failed_dials: u32,
    /// Until when this member does not report each kind of cut-off caller.
    reserved_until: BTreeMap<Unreached, Instant>,
    /// On the leader: each follower's latest complaint, and when it came.
    received: BTreeMap<MemberId, (Complaint, Instant)>,
}

impl LeadershipTransfer {
    pub fn set_callers(&self, callers: Callers) {
        self.state.lock().callers = callers;
    }

    /// What this member has to say to the leader.
    pub fn complaint(&self, connected_nodes: usize) -> Complaint {
        let state = self.state.lock();
        let is_reserved =
            |kind| state.reserved_until.get(&kind).is_some_and(|&t| Instant::now() < t);
        let mut callers = state.callers;
        callers.has_cut_off_client &= !is_reserved(Unreached::AClient);
        if is_reserved(Unreached::MostNodes) {
            callers.cut_off_nodes = 0;
        }
        let cannot_dial = state.failed_dials >= FAILED_DIALS_TO_COMPLAIN;
        Complaint { cannot_dial, callers, connected_nodes }
    }

    pub fn on_complaint(&self, from: MemberId, complaint: Complaint) {
        self.state.lock().received.insert(from, (complaint, Instant::now()));
    }

    /// As a follower, dials the leader from time to time. As the leader, weighs the complaints.
    pub async fn run(&self, member: &Member, raft: &Raft) -> Infallible {
        let timing = member.config.timing;
        let (mut dialled, mut led_since) = (None, None);
        loop {
            match member.current_sighting() {
                Sighting::Other(Some(leader)) => {
                    led_since = None;
                    if dialled.replace(leader.clone()).as_ref() != Some(&leader) {
                        self.state.lock().failed_dials = 0;
                    }
                    self.dial(member, &leader).await;
                }
                Sighting::Me { has_quorum: true, .. } => {
                    (dialled, self.state.lock().failed_dials) = (None, 0);
                    // A new leader is busy, and its nodes are still on their way.
                    if led_since.get_or_insert_with(Instant::now).elapsed() >= timing.failure
                        && self.hand_over(member, raft).await
                    {
                        led_since = None;
                    }
                }
                _ => led_since = None,
            }
            sleep(timing.lease).await;
        }
    }

    async fn dial(&self, member: &Member, leader: &str) {
        let answered = member.dialer.link(leader).call::<RunId>(&Request::Run).await.is_ok();
        let is_same =
            matches!(member.current_sighting(), Sighting::Other(Some(now)) if now == leader);
        let failed_dials = &mut self.state.lock().failed_dials;
        *failed_dials = if answered || !is_same { 0 } else { failed_dials.saturating_add(1) };
    }

    async fn hand_over(&self, member: &Member, raft: &Raft) -> bool {
        let (timing, membership) = (member.config.timing, member.membership());
        let chosen = {
            let mut state = self.state.lock();
            state.received.retain(|id, (_, at)| {
                at.elapsed() < timing.lapse() && membership.voter_ids().any(|voter| voter == *id)
            });
            let complaints = state.received.iter().map(|(id, (complaint, _))| (*id, *complaint));
            let voters = membership.voter_ids().count();
            successor(&complaints.collect(), voters, state.callers.served_nodes)
        };
        let Some((successor, reason)) = chosen else { return false };
        let address = membership.get_node(&successor).map(|node| node.addr.as_str());
        let by = match reason {
            Unreached::MostControllers => "most controllers",
            Unreached::MostNodes => "most nodes",
            Unreached::AClient => "a client",
        };
        let text = format!("this controller hands over, since {by} cannot reach it");
        tracing::warn!(decision = "leadership", to = address, "{text}");
        let reserve = RESERVE_IN_FAILURE_TIMEOUTS * timing.failure;
        self.state.lock().reserved_until.insert(reason, Instant::now() + reserve);
        raft.trigger().transfer_leader(successor).await.is_ok()
    }
}
