//! Moves leadership away from a leader that reaches its followers, but that others cannot reach.
//!
//! Raft only needs the leader to open connections. So each follower attaches a [`Complaint`] to its
//! answers, and the leader hands over to a follower that would serve the cluster better.

use std::collections::BTreeMap;
use std::time::Instant;

use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::{MemberId, Membership, Timing};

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
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Display)]
enum Unreached {
    #[display("most controllers")]
    MostControllers,
    #[display("most nodes")]
    MostNodes,
    #[display("a client")]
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
    callers: Callers,
    failed_dials: u32,
    /// Until when this member does not report each kind of cut-off caller.
    reserved_until: BTreeMap<Unreached, Instant>,
    /// On the leader: each follower's latest complaint, and when it came.
    received: BTreeMap<MemberId, (Complaint, Instant)>,
}

impl LeadershipTransfer {
    pub fn set_callers(&mut self, callers: Callers) {
        self.callers = callers;
    }

    /// What this member has to say to the leader.
    pub fn complaint(&self, connected_nodes: usize) -> Complaint {
        let is_reserved =
            |kind| self.reserved_until.get(&kind).is_some_and(|&t| Instant::now() < t);
        let mut callers = self.callers;
        callers.has_cut_off_client &= !is_reserved(Unreached::AClient);
        if is_reserved(Unreached::MostNodes) {
            callers.cut_off_nodes = 0;
        }
        let cannot_dial = self.failed_dials >= FAILED_DIALS_TO_COMPLAIN;
        Complaint { cannot_dial, callers, connected_nodes }
    }

    pub fn on_complaint(&mut self, from: MemberId, complaint: Complaint) {
        self.received.insert(from, (complaint, Instant::now()));
    }

    /// Counts this follower's failed dials of the leader. Anything else starts the count again.
    pub fn on_dial(&mut self, has_failed: bool) {
        self.failed_dials = if has_failed { self.failed_dials.saturating_add(1) } else { 0 };
    }

    /// On the leader: the voter to hand over to, if any would serve the cluster better.
    pub fn choose(&mut self, membership: &Membership, timing: Timing) -> Option<MemberId> {
        let voters: Vec<_> = membership.voter_ids().collect();
        self.received.retain(|id, (_, at)| at.elapsed() < timing.lapse() && voters.contains(id));
        let complaints = self.received.iter().map(|(id, (complaint, _))| (*id, *complaint));
        let (to, by) = successor(&complaints.collect(), voters.len(), self.callers.served_nodes)?;
        let text = format!("this controller hands over, since {by} cannot reach it");
        tracing::warn!(decision = "leadership", to = membership.get_node(&to)?.addr, "{text}");
        let reserve = RESERVE_IN_FAILURE_TIMEOUTS * timing.failure;
        self.reserved_until.insert(by, Instant::now() + reserve);
        Some(to)
    }
}
