//! Gets a member from start-up to being a full voter, by asking the others and acting on what
//! [`PeerReports`] concludes.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use openraft::storage::RaftLogStorage;
use tokio::sync::watch;

use crate::error::Fault;
use crate::member::{Member, found, mark, tail};
use crate::raft::machine::Raft;
use crate::raft::messages::{Joined, Request};
use crate::raft::types::Vote;
use crate::rejoin::{CatchUpPoint, PeerReports, WitnessList, WitnessReplies};
use crate::{Address, Waiting};

const RETRY_MIN: Duration = Duration::from_millis(20);
const RETRY_MAX: Duration = Duration::from_millis(250);

/// Waits until a restarted member may run Raft, and prepares its vote and catch-up point.
pub(crate) async fn readmit(member: &Member) -> Result<(), Fault> {
    // Side by side, since a leader that needs this member for its quorum takes long to fail a fence.
    let (leaders, leader) = watch::channel(None);
    let catch_up_point = tokio::select! {
        catch_up_point = catch_up_point_from_reports(member, leaders) => catch_up_point?,
        catch_up_point = catch_up_point_from_fence(member, leader) => catch_up_point,
    };
    // Raft takes the entries that it finds, copied ones too, to be on the disk.
    member.store.flush().await?;
    if catch_up_point.raft_term > member.store.raft_term() {
        // Spend our vote in that term, and shut out the leaders of earlier ones.
        member.store.clone().save_vote(&Vote::new(catch_up_point.raft_term, member.id())).await?;
    }
    *member.catch_up_point.lock() = catch_up_point.last_log_id;
    Ok(())
}

/// Meanwhile keeps `leaders` up to date with whoever reports that it leads.
async fn catch_up_point_from_reports(
    member: &Member,
    leaders: watch::Sender<Option<Address>>,
) -> Result<CatchUpPoint, Fault> {
    let began = Instant::now();
    loop {
        let had_heard_all = member.witnesses.has_heard_all();
        let peer_reports = gather_reports(member).await?;
        let conclusion = match sound_catch_up_point(member, &peer_reports).await? {
            // The operator's word stands in for those who are away, and never overrules evidence.
            Err(
                Waiting::ForControllers(_)
                | Waiting::ForWitnesses { .. }
                | Waiting::ForAnyWitness(_),
            ) if member.disk_trusted.load(Ordering::Relaxed) && had_heard_all => {
                tracing::warn!(absent = ?peer_reports.absent(), "trusting this disk, as told");
                Ok(peer_reports.catch_up_point())
            }
            conclusion => conclusion,
        };
        let rivals = member.rivals();
        let waiting = match (conclusion, peer_reports.source_of_tail()) {
            _ if !rivals.is_empty() => Waiting::Displaced(rivals),
            (Ok(_), Some((address, report))) if !tail::copy(member, address, report).await? => {
                Waiting::ForControllers(vec![address.clone()])
            }
            (Ok(catch_up_point), _) => return Ok(catch_up_point),
            (Err(waiting), _) => waiting,
        };
        leaders.send_replace(peer_reports.leader().cloned());
        member.set_waiting(peer_reports.missing_to_form().map(Waiting::ToForm).or(Some(waiting)));
        back_off(began).await;
    }
}

async fn catch_up_point_from_fence(
    member: &Member,
    mut leader: watch::Receiver<Option<Address>>,
) -> CatchUpPoint {
    while leader.changed().await.is_ok() {
        let Some(address) = leader.borrow_and_update().clone() else { continue };
        if let Ok(fence) = member.dialer.link(&address).call(&Request::Fence).await {
            return CatchUpPoint::at_commit(fence);
        }
    }
    std::future::pending().await
}

/// The catch-up point that follows from `peer_reports` and the witnesses, or else what to wait for.
async fn sound_catch_up_point(
    member: &Member,
    peer_reports: &PeerReports,
) -> Result<Result<CatchUpPoint, Waiting>, Fault> {
    let (pool, listed) = (&member.witnesses, peer_reports.newest().witnesses.ids());
    let (mut witness_replies, mut more_may_answer) = (WitnessReplies::new(), false);
    if let Some(query) = member.witness_query(CatchUpPoint::default(), None) {
        // Each witness that answers beyond the quorum makes up for one more old disk, so all are awaited.
        // Other nodes may have become witnesses since an old log was copied.
        let ids = [&listed[..], &pool.candidates(&listed, WitnessList::SIZE_MAX)].concat();
        witness_replies = pool.gather(&ids, query, member.config.timing.failure / 3).await;
        more_may_answer =
            listed.iter().any(|id| !witness_replies.contains_key(id) && pool.may_answer(*id));
    }
    let conclude = |peer_reports: &PeerReports, witness_replies: &WitnessReplies| {
        let own_machine = &member.config.machine;
        peer_reports.witnessed_catch_up_point(witness_replies, more_may_answer, own_machine)
    };
    Ok(match conclude(peer_reports, &witness_replies) {
        // A leader may merely have gone on since it reported.
        Err(Waiting::ForLostEntries(absent)) if absent.is_empty() => {
            conclude(&gather_reports(member).await?, &witness_replies)
        }
        // Every controller has reported, and the silent witnesses have lost their records. So no more can be learnt,
        // once nodes that an old log does not list have had their time to connect.
        Err(Waiting::ForWitnesses { controllers, machines })
            if controllers.is_empty()
                && !more_may_answer
                && machines.iter().all(|it| pool.is_renewed(it, &listed)) =>
        {
            listed.iter().for_each(|id| _ = witness_replies.entry(*id).or_default());
            conclude(peer_reports, &witness_replies)
        }
        // Every disk may be old, and only a witness could tell.
        Ok(_)
            if peer_reports.own.group_id.is_some()
                && !peer_reports.has_checked_majority()
                && !listed
                    .iter()
                    .any(|id| witness_replies.keys().any(|it| it.has_file_of(*id)))
                && let machines = peer_reports.newest().witnesses.absent_machines(|_| false)
                && !machines.iter().all(|it| pool.is_renewed(it, &listed)) =>
        {
            Err(Waiting::ForAnyWitness(machines))
        }
        conclusion => conclusion,
    })
}

/// Runs beside Raft. Whenever this member is not a full voter under a live leader, it looks for a
/// cluster to found or to join.
pub(crate) async fn maintain(member: &Member, raft: &Raft) -> Result<(), Fault> {
    let (mut began, mut seemed_lost, mut is_marked) = (Instant::now(), false, false);
    loop {
        if let Some(founding) = member.founding().filter(|_| member.store.committed().is_some())
            && !std::mem::replace(&mut is_marked, true)
        {
            mark::leave(member.config.clone(), founding);
        }
        if member.is_settled() {
            member.set_waiting(None);
            (began, seemed_lost) = (Instant::now(), false);
            tokio::time::sleep(RETRY_MAX).await;
            continue;
        }
        let peer_reports = gather_reports(member).await?;
        let absent = peer_reports.absent();
        let trusted =
            member.disk_trusted.load(Ordering::Relaxed).then(|| peer_reports.catch_up_point());
        if !member.is_full_voter()
            && let Some(latest) =
                sound_catch_up_point(member, &peer_reports).await?.ok().or(trusted)
        {
            // The entry that set the catch-up point may have been uncommitted, and be gone by now. Any
            // sound catch-up point is as good as the first.
            let mut catch_up_point = member.catch_up_point.lock();
            *catch_up_point = latest.last_log_id.min(*catch_up_point);
        }
        // The reports of one round are from different moments. While a cluster forms, they can show
        // both blank members and a log. Members that are still blank in the next round have lost theirs.
        let are_blank = peer_reports.has_lost_quorum();
        let seemed_lost_before =
            std::mem::replace(&mut seemed_lost, are_blank || peer_reports.has_lost_voters());
        let mut waiting = peer_reports.missing_to_form().map(Waiting::ToForm);
        let (rivals, is_ordered) = (member.rivals(), peer_reports.starts_afresh());
        if !rivals.is_empty() {
            waiting = Some(Waiting::Displaced(rivals));
        } else if peer_reports.has_diverged() {
            waiting = Some(Waiting::Diverged);
        } else if member.config.only_joins && waiting.is_some() {
            waiting = Some(Waiting::ToBeAdded);
        } else if waiting == Some(Waiting::ToForm(Vec::new()))
            && !is_ordered
            && let Some(doubt) = found::doubt(member, &peer_reports)
        {
            waiting = Some(doubt);
        } else if let Some(founders) = peer_reports.founders() {
            if found::first_group(member, is_ordered).is_some_and(|it| member.adopt(it)) {
                tracing::info!(?founders, "founding the cluster");
                raft.initialize(founders).await?;
            }
        } else if let Some(leader) = peer_reports.leader() {
            let join =
                Request::Join { id: peer_reports.own.id, address: peer_reports.address.clone() };
            if let Ok(Joined::Stranger) = member.dialer.link(leader).call(&join).await {
                waiting = Some(Waiting::ToBeAdded);
            }
        } else if seemed_lost_before && seemed_lost {
            waiting = Some(if are_blank { Waiting::ForRecovery } else { Waiting::ForLostVoters });
        } else if !absent.is_empty()
            && peer_reports.catch_up_point().last_log_id < *member.catch_up_point.lock()
        {
            // Whoever had the entries that this member waits for is gone.
            waiting = Some(Waiting::ForControllers(absent));
        }
        member.set_waiting(waiting.or((!member.is_full_voter()).then_some(Waiting::ToCatchUp)));
        back_off(began).await;
    }
}

/// Asks every listed controller and every voter that the answers reveal.
pub(crate) async fn gather_reports(member: &Member) -> Result<PeerReports, Fault> {
    let address = member.config.address.clone();
    let mut peer_reports =
        PeerReports { address, own: member.report().await?, others: BTreeMap::new() };
    let mut asked = std::collections::BTreeSet::from([peer_reports.address.clone()]);
    let mut answers = FuturesUnordered::new();
    // Once all voters have answered, do not wait for a listed controller that has retired.
    // A member that is about to found the cluster anew needs them all.
    while !peer_reports.absent().is_empty()
        || peer_reports.others.values().all(|r| r.group_id.is_none())
    {
        for address in peer_reports.other_voters().union(&peer_reports.own.listed) {
            if asked.insert(address.clone()) {
                let (address, mut link) = (address.clone(), member.dialer.link(address));
                answers.push(async move { (address, link.call(&Request::Report).await) });
            }
        }
        match answers.next().await {
            Some((address, Ok(report))) => drop(peer_reports.others.insert(address, report)),
            Some((address, Err(error))) => tracing::debug!(address, %error, "no report"),
            None => break,
        }
    }
    for (address, report) in &peer_reports.others {
        member.note_peer(address.clone(), report.founding());
        member.check_memory(&report.history)?;
    }
    if peer_reports.outnumbered() {
        return Err(format!(
            "{} holds the log of an earlier cluster at these addresses; move it away, and this \
             controller will join the present one",
            member.config.dir.display()
        )
        .into());
    }
    Ok(peer_reports)
}

/// Waits before a retry: briefly at first, so that clusters start quickly, and then longer.
pub(super) async fn back_off(began: Instant) {
    tokio::time::sleep((began.elapsed() / 8).clamp(RETRY_MIN, RETRY_MAX)).await;
}
