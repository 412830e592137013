//! Moves leadership away from a leader that reaches its followers, but that others cannot reach.
//!
//! Raft only needs the leader to open connections. So each follower attaches a [`Complaint`] to its
//! answers, and the leader hands over to a follower that would serve the cluster better.
//! A leader whose network is slow cannot count on that message, and falls silent instead.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::{MemberId, Membership, Timing};

/// One failed dial may be chance.
const FAILED_DIALS_TO_COMPLAIN: u32 = 2;
/// For this many failure timeouts after handing over, a member does not ask to lead again for the
/// reason that it gave way. This bounds how often leadership moves when no member is reachable by everyone.
const RESERVE_IN_FAILURE_TIMEOUTS: u32 = 10;
/// A member's distance is the median of this many round trips to a quorum.
const ROUND_TRIPS: usize = 9;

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
    /// Its round trip to a quorum, if it could be elected without the leader's vote.
    pub distance: Option<Duration>,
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

/// Whether a leader at this distance from a quorum should give way, given the latest complaints of the
/// other voters that are up. One of them must be near a quorum, so a network that is slow everywhere moves nothing.
fn is_too_distant(own: Duration, complaints: &[Complaint], voters: usize, lease: Duration) -> bool {
    // An election takes several round trips, and Raft soon begins another.
    let is_near = |it: &Complaint| it.distance.is_some_and(|it| it < lease / 8);
    // Raft's lease must outlast two round trips and the pause between heartbeats.
    own > lease * 3 / 8 && 2 * complaints.len() > voters && complaints.iter().any(is_near)
}

#[derive(Default)]
pub(crate) struct LeadershipTransfer {
    callers: Callers,
    failed_dials: u32,
    /// Until when this member does not report each kind of cut-off caller.
    reserved_until: BTreeMap<Unreached, Instant>,
    /// On the leader: each follower's latest complaint, and when it came.
    received: BTreeMap<MemberId, (Complaint, Instant)>,
    /// The latest round trips to a quorum, newest first.
    round_trips: VecDeque<Duration>,
    can_succeed_until: Option<Instant>,
    /// The Raft term in which this member last fell silent, and until when.
    silence: Option<(u64, Instant)>,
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
        let can_succeed = self.can_succeed_until.is_some_and(|end| Instant::now() < end);
        let distance = self.distances().filter(|_| can_succeed).map(|[_, most]| most);
        Complaint { cannot_dial, callers, connected_nodes, distance }
    }

    /// Until `can_succeed_until`, this member says that it could be elected without the leader's vote.
    pub fn on_round_trip(&mut self, round_trip: Duration, can_succeed_until: Option<Instant>) {
        self.round_trips.push_front(round_trip);
        self.round_trips.truncate(ROUND_TRIPS);
        self.can_succeed_until = can_succeed_until;
    }

    /// The usual round trip and the latest, shorter first. They differ just after the network has changed.
    fn distances(&self) -> Option<[Duration; 2]> {
        let mut sorted = Vec::from(self.round_trips.clone());
        sorted.sort();
        let (usual, latest) = (*sorted.get(ROUND_TRIPS / 2)?, self.round_trips[0]);
        (sorted.len() == ROUND_TRIPS).then(|| [usual.min(latest), usual.max(latest)])
    }

    /// How long a new leader ignores complaints. It needs about ten round trips before it can serve.
    pub fn grace(&self, timing: Timing) -> Duration {
        let distance = self.distances().map(|[least, _]| least).filter(|it| *it < timing.failure);
        timing.failure + 12 * distance.unwrap_or_default()
    }

    /// On the leader: falls silent for long enough that the others elect one of themselves, if it is
    /// far from a quorum and they are not. If they fail to, it leads for twice as long before it tries again.
    pub fn give_way_if_distant(&mut self, raft_term: u64, membership: &Membership, timing: Timing) {
        let Some([distance, _]) = self.distances() else {
            return;
        };
        let has_just_tried = (self.silence)
            .is_some_and(|(term, end)| term == raft_term && end.elapsed() < 2 * timing.failure);
        let received = membership.voter_ids().filter_map(|id| self.received.get(&id));
        let complaints: Vec<_> =
            received.filter(|(_, at)| at.elapsed() < 2 * timing.lapse()).map(|it| it.0).collect();
        let voters = membership.voter_ids().count();
        if !has_just_tried && is_too_distant(distance, &complaints, voters, timing.lease) {
            let text = "this controller gives way, since its network is slow";
            tracing::warn!(decision = "leadership", "{text}");
            self.silence = Some((raft_term, Instant::now() + timing.failure));
            let end = Instant::now() + RESERVE_IN_FAILURE_TIMEOUTS * timing.failure;
            self.reserved_until.extend([(Unreached::MostNodes, end), (Unreached::AClient, end)]);
        }
    }

    /// Whether the leader of `raft_term` is to send nothing to its followers.
    pub fn is_silent(&self, raft_term: u64) -> bool {
        self.silence.is_some_and(|(term, end)| term == raft_term && Instant::now() < end)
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
