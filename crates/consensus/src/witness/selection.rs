//! Keeps the connections to witnesses alive, and on the leader, replaces witnesses that have failed.

use std::collections::BTreeMap;
use std::time::Instant;

use super::{WitnessId, WitnessList, WitnessLists};
use crate::admission::Floor;
use crate::member::Member;
use crate::types::Record;

/// Runs for as long as the member does.
pub(crate) async fn run(member: &Member) -> std::convert::Infallible {
    let mut leading: Option<Selection> = None;
    loop {
        let mut pinged = member.witness_lists().ids();
        let raft_term = member.tenure.raft_term(member.tenure.last_begun());
        // A lone voter's quorum is always unanimous.
        if let Some(raft_term) = raft_term.filter(|_| member.membership().voter_ids().count() > 1) {
            let kept = leading.take().filter(|selection| selection.raft_term == raft_term);
            let selection = leading.insert(kept.unwrap_or_else(|| Selection::new(raft_term)));
            pinged.extend(selection.review(member));
        }
        if let Some(query) = member.witness_query(Floor::default()) {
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
    fn review(&mut self, member: &Member) -> Vec<WitnessId> {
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
        if chosen != *current.machines() {
            tracing::info!(witnesses = ?chosen.values(), "changing the witnesses");
            self.propose(member, current, Some(WitnessList::new(chosen, &member.config.machine)));
        }
        candidates
    }

    fn propose(&mut self, member: &Member, current: WitnessList, next: Option<WitnessList>) {
        self.proposed = Some((current.clone(), next.clone()));
        let lists = WitnessLists { log_id: None, current, next };
        member.tenure.append(self.raft_term, Record::Witnesses(Box::new(lists)));
    }
}
