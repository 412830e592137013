//! Gets a member from start-up to being a full voter, by asking the others and acting on what
//! [`crate::admission`] concludes.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use openraft::BasicNode;
use openraft::storage::RaftLogStorage;
use tokio::sync::watch;

use crate::admission::{Floor, Survey};
use crate::member::{Fault, Member};
use crate::rpc::{Joined, Request};
use crate::types::{Lineage, Raft, Vote};
use crate::witness::Testimony;
use crate::{Address, MemberId, Waiting};

/// Waits until a restarted member may run Raft, and prepares its vote and floor.
pub(crate) async fn readmit(member: &Member) -> Result<(), Fault> {
    // Side by side, since a leader that needs this member for its quorum takes long to fail a fence.
    let (leaders, leader) = watch::channel(None);
    let floor = tokio::select! {
        floor = floor_from_reports(member, leaders) => floor?,
        floor = floor_from_fence(member, leader) => floor,
    };
    resume(member, floor).await
}

/// Meanwhile keeps `leaders` up to date with whoever reports that it leads.
async fn floor_from_reports(
    member: &Member,
    leaders: watch::Sender<Option<Address>>,
) -> Result<Floor, Fault> {
    let mut pace = Pace::new();
    loop {
        let survey = survey(member).await?;
        let waiting = match sound_floor(member, &survey).await {
            Ok(floor) => return Ok(floor),
            Err(waiting) => waiting,
        };
        if member.disk_trusted.load(Ordering::Relaxed) {
            tracing::warn!(absent = ?survey.absent(), "trusting this disk, as told");
            return Ok(survey.floor());
        }
        leaders.send_replace(survey.leader().cloned());
        member.set_waiting(survey.missing_to_form().map(Waiting::ToForm).or(Some(waiting)));
        pace.wait().await;
    }
}

async fn floor_from_fence(member: &Member, mut leader: watch::Receiver<Option<Address>>) -> Floor {
    while leader.changed().await.is_ok() {
        let Some(address) = leader.borrow_and_update().clone() else { continue };
        if let Ok(fence) = member.dialer.link(&address).call(&Request::Fence).await {
            return Floor::at_fence(fence);
        }
    }
    std::future::pending().await
}

/// The floor that follows from `survey`, with the witnesses' help if some voters are absent.
async fn sound_floor(member: &Member, survey: &Survey) -> Result<Floor, Waiting> {
    if survey.absent().is_empty() {
        return Ok(survey.floor());
    }
    let mut testimony = Testimony::new();
    if let Some(query) = member.witness_query(Floor::default()) {
        // Each witness that answers beyond the quorum makes up for one more old disk, so all are awaited.
        let (ids, patience) = (survey.newest().witnesses.ids(), member.config.timing.failure / 3);
        testimony = member.witnesses.gather(&ids, query, patience, |_| false).await;
    }
    survey.witnessed_floor(&testimony, &member.config.machine)
}

async fn resume(member: &Member, floor: Floor) -> Result<(), Fault> {
    if floor.raft_term > member.store.raft_term() {
        // Spend our vote in that term, and shut out the leaders of earlier ones.
        member.store.clone().save_vote(&Vote::new(floor.raft_term, member.id())).await?;
    }
    *member.floor.lock() = floor.last_log_id;
    Ok(())
}

/// Runs beside Raft. Whenever this member is not a full voter under a live leader, it looks for a
/// cluster to found or to join.
pub(crate) async fn maintain(member: &Member, raft: &Raft) -> Result<(), Fault> {
    let mut pace = Pace::new();
    loop {
        if member.is_settled() {
            member.set_waiting(None);
            pace = Pace::new();
            tokio::time::sleep(Pace::SLOW).await;
            continue;
        }
        let survey = survey(member).await?;
        let absent = survey.absent();
        let trusted = member.disk_trusted.load(Ordering::Relaxed).then(|| survey.floor());
        if !member.is_full_voter()
            && let Some(latest) = sound_floor(member, &survey).await.ok().or(trusted)
        {
            // The entry that set the floor may have been uncommitted, and be gone by now. Any
            // sound floor is as good as the first.
            let mut floor = member.floor.lock();
            *floor = latest.last_log_id.min(*floor);
        }
        let mut waiting = survey.missing_to_form().map(Waiting::ToForm);
        if let Some(founders) = survey.founders() {
            found(member, raft, founders).await?;
        } else if let Some(leader) = survey.leader() {
            let join = Request::Join { id: survey.own.id, address: survey.address.clone() };
            if let Ok(Joined::Stranger) = member.dialer.link(leader).call(&join).await {
                waiting = Some(Waiting::ToBeAdded);
            }
        } else if survey.has_lost_quorum() {
            waiting = Some(Waiting::ForRecovery);
        } else if !absent.is_empty() && survey.floor().last_log_id < *member.floor.lock() {
            // Whoever had the entries that this member waits for is gone.
            waiting = Some(Waiting::ForControllers(absent));
        }
        member.set_waiting(waiting.or((!member.is_full_voter()).then_some(Waiting::ToCatchUp)));
        pace.wait().await;
    }
}

async fn found(
    member: &Member,
    raft: &Raft,
    founders: BTreeMap<MemberId, String>,
) -> Result<(), Fault> {
    tracing::info!(?founders, "founding the cluster");
    if member.adopt(Lineage(rand::random())) {
        let voters: BTreeMap<_, _> =
            founders.into_iter().map(|(id, address)| (id, BasicNode::new(address))).collect();
        raft.initialize(voters).await?;
    }
    Ok(())
}

/// Asks every listed controller and every voter that the answers reveal.
pub(crate) async fn survey(member: &Member) -> Result<Survey, Fault> {
    let address = member.config.address.clone();
    let mut survey = Survey { address, own: member.report().await?, others: BTreeMap::new() };
    let mut asked = std::collections::BTreeSet::from([survey.address.clone()]);
    let mut answers = FuturesUnordered::new();
    // Once all voters have answered, do not wait for a listed controller that has retired.
    // A member that is about to found the cluster anew needs them all.
    while !survey.absent().is_empty() || survey.others.values().all(|r| r.lineage.is_none()) {
        for address in survey.other_voters().union(&survey.own.listed) {
            if asked.insert(address.clone()) {
                let (address, mut link) = (address.clone(), member.dialer.link(address));
                answers.push(async move { (address, link.call(&Request::Report).await) });
            }
        }
        match answers.next().await {
            Some((address, Ok(report))) => drop(survey.others.insert(address, report)),
            Some((address, Err(error))) => tracing::debug!(address, %error, "no report"),
            None => break,
        }
    }
    if survey.outnumbered() {
        return Err(format!(
            "{} holds the log of an earlier cluster at these addresses; move it away, and this \
             controller will join the present one",
            member.config.dir.display()
        )
        .into());
    }
    Ok(survey)
}

/// Retries quickly at first, so that clusters start quickly, and then at leisure.
pub(crate) struct Pace {
    began: Instant,
}

impl Pace {
    const FAST: Duration = Duration::from_millis(20);
    const SLOW: Duration = Duration::from_millis(250);

    pub fn new() -> Self {
        Self { began: Instant::now() }
    }

    pub async fn wait(&mut self) {
        tokio::time::sleep((self.began.elapsed() / 8).clamp(Self::FAST, Self::SLOW)).await;
    }
}
