//! Keeps the connections to witnesses alive. On the leader, it also replaces witnesses that have
//! failed, and tells the witnesses from time to time how far the log is committed.
//!
//! No commit waits for those marks. They are there for the case that a majority of controllers
//! comes back on old disks, which the witnesses could otherwise not notice (`journal/witnesses.md`).

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Instant;

use super::peer_liveness::PeerLiveness;
use super::{WitnessId, WitnessList, WitnessLists};
use crate::MemberId;
use crate::admission::CatchUpPoint;
use crate::member::Member;
use crate::types::Record;

/// With fewer nodes, one of which shares its machine, a restarted controller never has a read quorum.
const SIZE_TO_DO_WITHOUT_ONE: usize = 3;

/// Runs for as long as the member does.
pub(crate) async fn run(member: &Member) -> Infallible {
    let peer_liveness = PeerLiveness::default();
    tokio::select! {
        never = peer_liveness.run(member) => never,
        never = keep_listed(member, &peer_liveness) => never,
    }
}

async fn keep_listed(member: &Member, peer_liveness: &PeerLiveness) -> Infallible {
    let mut leading: Option<Selection> = None;
    let mut marked_at = Instant::now();
    loop {
        let lists = member.witness_lists();
        let (mut pinged, mut mark) = (lists.ids(), CatchUpPoint::default());
        let raft_term = member.leadership.raft_term(member.leadership.last_begun());
        // A lone voter's quorum is always unanimous.
        if let Some(raft_term) = raft_term.filter(|_| member.membership().voter_ids().count() > 1) {
            let kept = leading.take().filter(|selection| selection.raft_term == raft_term);
            let selection = leading.insert(kept.unwrap_or_else(|| Selection::new(raft_term)));
            pinged.extend(selection.review(member, peer_liveness).await);
            // Each mark costs the witnesses a sync. Those that leave must learn of the change.
            if marked_at.elapsed() >= member.config.timing.lease || lists.next.is_some() {
                mark = member.store.committed().map_or(mark, CatchUpPoint::at_commit);
                marked_at = Instant::now();
            }
        }
        if let Some(query) = member.witness_query(mark) {
            member.witnesses.ask(&pinged, query);
        }
        tokio::time::sleep(member.config.timing.lease / 4).await;
    }
}

/// The leader's view of the witnesses during one Raft term.
struct Selection {
    raft_term: u64,
    /// The latest proposal. No other may follow until it has been committed.
    proposed: Option<(WitnessList, Option<WitnessList>)>,
    /// When each listed witness last answered, or was first missed.
    heard: BTreeMap<WitnessId, Instant>,
}

impl Selection {
    fn new(raft_term: u64) -> Self {
        Self { raft_term, proposed: None, heard: BTreeMap::new() }
    }

    /// Proposes the next step of a change, if one is due. Returns the candidates to ping.
    async fn review(&mut self, member: &Member, peer_liveness: &PeerLiveness) -> Vec<WitnessId> {
        // A leader has applied every entry of earlier terms, so only its own proposal can be newer.
        let WitnessLists { current, next, .. } = member.applied_witnesses.lock().clone();
        if self.proposed.as_ref().is_some_and(|(c, n)| (c, n) != (&current, &next)) {
            return Vec::new();
        }
        if let Some(next) = next {
            self.propose(member, next, None);
            return Vec::new();
        }
        let (pool, failure) = (&member.witnesses, member.config.timing.failure);
        let listed: Vec<_> = current.ids().collect();
        self.heard.retain(|id, _| listed.contains(id));
        let mut chosen = current.machines().clone();
        chosen.retain(|&id, _| {
            let heard = self.heard.entry(id).or_insert_with(Instant::now);
            *heard = pool.last_answer(id).map_or(*heard, |(_, at)| at.max(*heard));
            heard.elapsed() < failure
        });
        let room = WitnessList::SIZE_MAX - chosen.len();
        let candidates = pool.candidates(&listed, 2 * room);
        let answers = candidates.iter().filter_map(|&id| Some((id, pool.last_answer(id)?)));
        let responsive = answers.filter(|(_, (_, at))| at.elapsed() < failure / 2);
        for (id, (machine, _)) in responsive.take(room) {
            // A machine that lost its file must not be listed twice.
            chosen.retain(|_, other| *other != machine);
            chosen.insert(id, machine);
        }
        let mut excused = voters_to_excuse(member, peer_liveness, &current, &chosen);
        if !excused.is_subset(current.excused()) {
            // One may have returned since its last probe, and its operator may stop the next.
            peer_liveness.probe_now(member, &excused).await;
            excused = voters_to_excuse(member, peer_liveness, &current, &chosen);
        }
        if !excused.is_empty() {
            if excused != *current.excused() {
                let text =
                    "too few nodes are left, so the remaining controllers vouch for each other";
                tracing::info!(decision = "leadership", ?excused, "{text}");
                self.propose(member, current, Some(WitnessList::excusing(excused)));
            }
        } else if chosen != *current.machines() || !current.excused().is_empty() {
            tracing::info!(witnesses = ?chosen.values(), "changing the witnesses");
            self.propose(member, current, Some(WitnessList::new(chosen, &member.config.machine)));
        }
        candidates
    }

    fn propose(&mut self, member: &Member, current: WitnessList, next: Option<WitnessList>) {
        self.proposed = Some((current.clone(), next.clone()));
        let lists = WitnessLists { log_id: None, current, next };
        member.leadership.append(self.raft_term, Record::Witnesses(Box::new(lists)));
    }
}

/// The voters that are gone, if the `chosen` nodes could not vouch for a restart of one of the rest.
/// Those must be a bare majority, so that every commit needs them all in any case.
fn voters_to_excuse(
    member: &Member,
    peer_liveness: &PeerLiveness,
    current: &WitnessList,
    chosen: &BTreeMap<WitnessId, String>,
) -> BTreeSet<MemberId> {
    let connected = chosen.iter().filter(|(id, _)| member.witnesses.is_connected(**id));
    let machines: Vec<_> = connected.map(|(_, machine)| machine).collect();
    let voters: BTreeSet<_> = member.membership().voter_ids().collect();
    // An excuse outlasts a change of leader, and the restart of the leader's own node.
    let mut excused = current.excused() & &voters;
    excused.retain(|&id| id != member.id() && !peer_liveness.has_answered(id));
    if machines.contains(&&member.config.machine) {
        excused.extend(&peer_liveness.gone() & &voters);
    }
    let is_bare_majority = excused.len() == (voters.len() - 1) / 2;
    if machines.len() < SIZE_TO_DO_WITHOUT_ONE && is_bare_majority { excused } else { [].into() }
}
