//! Keeps the connections to witnesses alive. On the leader, it also replaces witnesses that have
//! failed, and tells the witnesses from time to time how far the log is committed.
//!
//! No commit waits for those marks. They are for witnesses that were away when it was made.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Instant;

use crate::WitnessId;
use crate::member::Member;
use crate::member::peer_liveness::PeerLiveness;
use crate::raft::types::Record;
use crate::rejoin::{CatchUpPoint, WitnessList, WitnessLists};

/// Runs for as long as the member does.
pub(super) async fn keep_listed(member: &Member, peer_liveness: &PeerLiveness) -> Infallible {
    let mut leading: Option<Selection> = None;
    loop {
        let (mut pinged, mut committed) = (member.witness_lists().ids(), None);
        let raft_term = member.leadership.leading().map(|(_, raft_term)| raft_term);
        if let Some(raft_term) = raft_term {
            let kept = leading.take().filter(|selection| selection.raft_term == raft_term);
            let selection =
                leading.insert(kept.unwrap_or(Selection { raft_term, ..Default::default() }));
            pinged.extend(selection.review(member, peer_liveness).await);
            committed = member.store.committed();
        }
        // Every node learns which log is the cluster's. One that has returned with a list of
        // controllers from before a recovery may reach only a follower.
        let founding =
            member.founding().filter(|it| committed.is_some() || it.standing.is_ordered());
        pinged.extend(founding.into_iter().flat_map(|it| member.witnesses.unaware_of(it)));
        let mark = committed.map(CatchUpPoint::at_commit).unwrap_or_default();
        if let Some(query) = member.witness_query(mark, committed) {
            member.witnesses.ask(&pinged, query);
        }
        tokio::time::sleep(member.config.timing.lease / 4).await;
    }
}

/// The leader's view of the witnesses during one Raft term.
#[derive(Default)]
struct Selection {
    raft_term: u64,
    /// The latest proposal. No other may follow until it has been committed.
    proposed: Option<(WitnessList, Option<WitnessList>)>,
    /// When each listed witness last answered, or was first missed.
    heard: BTreeMap<WitnessId, Instant>,
}

impl Selection {
    /// Proposes the next step of a change, if one is due. Returns the candidates to ping.
    async fn review(&mut self, member: &Member, peer_liveness: &PeerLiveness) -> Vec<WitnessId> {
        // A leader has applied every entry of earlier terms, so only its own proposal can be newer.
        let WitnessLists { current, next, .. } =
            member.applied.witnesses.lock().clone().with_ids_on_machines();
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
        let mut chosen = current.machines.clone();
        chosen.retain(|&id, _| {
            let heard = self.heard.entry(id).or_insert_with(Instant::now);
            *heard = pool.last_answer(id).map_or(*heard, |(_, at)| at.max(*heard));
            heard.elapsed() < failure
        });
        // Each place gets two candidates, since a node may be connected and yet never answer.
        let mut candidates = Vec::new();
        for _ in 0..2 {
            let others = pool.candidates(&[&listed[..], &candidates].concat(), usize::MAX);
            let best = pool.choose(chosen.keys().copied().chain(others));
            candidates.extend(best.into_iter().filter(|id| !listed.contains(id)));
        }
        let answers = candidates.iter().filter_map(|&id| Some((id, pool.last_answer(id)?)));
        let responsive = answers.filter(|(_, (_, at))| at.elapsed() < failure / 2);
        for (id, (machine, _)) in responsive {
            // A machine that lost its file must not be listed twice.
            chosen.retain(|_, other| *other != machine);
            chosen.insert(id, machine);
        }
        let best = pool
            .choose(listed.iter().chain(&candidates).copied().filter(|id| chosen.contains_key(id)));
        chosen.retain(|id, _| best.contains(id));
        let to_excuse = || {
            let connected = chosen.iter().filter(|(id, _)| pool.is_connected(**id));
            let machines: Vec<_> = connected.map(|(_, machine)| machine).collect();
            let voters = member.membership().voter_ids().collect();
            let is_back = |id| id == member.id() || peer_liveness.has_answered(id);
            let nodes = (&machines[..], &member.config.machine);
            current.to_excuse(&voters, &peer_liveness.gone(), is_back, nodes)
        };
        let mut excused = to_excuse();
        if !excused.is_subset(&current.excused) {
            // One may have returned since its last probe, and its operator may stop the next.
            peer_liveness.probe_now(member, &excused).await;
            excused = to_excuse();
        }
        // When the last nodes fail, they stay listed. No job can run without them, and once they are
        // back they can vouch for a majority of controllers. But no commit can leave a controller
        // out until then, so they do not stay for ever.
        let have_left =
            self.heard.values().all(|at| at.elapsed() > member.config.timing.departed());
        let is_answering = |id| pool.last_answer(id).is_some_and(|it| it.1.elapsed() < failure / 2);
        let is_due =
            chosen != current.machines && (have_left || chosen.keys().copied().any(is_answering));
        if !excused.is_empty() {
            if excused != current.excused {
                let text =
                    "too few nodes are left, so the remaining controllers vouch for each other";
                tracing::info!(decision = "leadership", ?excused, "{text}");
                self.propose(member, current, Some(WitnessList::excusing(excused)));
            }
        } else if is_due || !current.excused.is_empty() {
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
