//! The leader's side of replacing one voter by another. Every step can be repeated, so a change
//! cut short by a failover is finished by asking again.

use std::collections::BTreeSet;
use std::time::Duration;

use openraft::{BasicNode, ChangeMembers, LogIdOptionExt};

use crate::member::Member;
use crate::types::{Metrics, Raft};
use crate::{MemberId, ReplaceError};

/// Makes `id` at `address` a learner, waits up to `timeout` for it to catch up, and then gives
/// it the slot of the voter at `slot`.
pub(crate) async fn replace_voter(
    member: &Member,
    (id, address): (MemberId, &str),
    slot: &str,
    timeout: Duration,
) -> Result<(), ReplaceError> {
    let raft = member.raft().filter(|raft| raft.is_leader()).ok_or(ReplaceError::NotLeading)?;
    let _one_at_a_time = member.membership_change.lock().await;
    if CurrentMembership::of(raft).joint {
        change(raft, ChangeMembers::AddVoterIds(BTreeSet::new())).await?;
    }
    let membership = CurrentMembership::of(raft);
    // Only `id` lives at this address now, so other learners there are its dead predecessors.
    let (known, stale): (BTreeSet<_>, BTreeSet<_>) = (membership.learners.iter())
        .filter_map(|(learner, at)| (at == address).then_some(*learner))
        .partition(|learner| *learner == id);
    if !stale.is_empty() {
        change(raft, ChangeMembers::RemoveNodes(stale)).await?;
    }
    if membership.voters.iter().any(|(voter, _)| *voter == id) {
        return Ok(());
    }
    let leaving =
        membership.voter_at(slot).ok_or_else(|| ReplaceError::UnknownMember(slot.into()))?;
    if slot != address && membership.voter_at(address).is_some() {
        return Err(ReplaceError::AlreadyMember(address.into()));
    }
    if known.is_empty() {
        change(raft, ChangeMembers::AddNodes([(id, BasicNode::new(address))].into())).await?;
    }
    if !catches_up(raft, id, timeout).await {
        return Err(ReplaceError::CatchingUp(address.into()));
    }
    let staying =
        membership.voters.iter().map(|(voter, _)| *voter).filter(|voter| *voter != leaving);
    change(raft, ChangeMembers::ReplaceAllVoters(staying.chain([id]).collect())).await?;
    tracing::info!(%leaving, joining = %id, address, "replaced a voter");
    Ok(())
}

async fn change(raft: &Raft, edit: ChangeMembers<MemberId, BasicNode>) -> Result<(), ReplaceError> {
    const LIMIT: Duration = Duration::from_secs(10);
    let outcome = tokio::time::timeout(LIMIT, raft.change_membership(edit, false)).await;
    let Ok(Ok(changed)) = outcome else {
        tracing::debug!(?outcome, "a change of members did not finish");
        return Err(ReplaceError::NotLeading);
    };
    // The next step reads the members from the metrics, which lag a little.
    let shown = |metrics: &Metrics| *metrics.membership_config.log_id() >= Some(changed.log_id);
    let waited = raft.wait(Some(LIMIT)).metrics(shown, "new members").await;
    waited.map(drop).map_err(|_| ReplaceError::NotLeading)
}

/// Whether `learner` gets everything that is in the log now within `timeout`.
async fn catches_up(raft: &Raft, learner: MemberId, timeout: Duration) -> bool {
    let goal = crate::member::metrics(raft).last_log_index;
    let reached = |metrics: &Metrics| {
        let matched = metrics.replication.as_ref().and_then(|all| all.get(&learner));
        matched.is_some_and(|matched| matched.index() >= goal)
    };
    raft.wait(Some(timeout)).metrics(reached, "a learner").await.is_ok()
}

struct CurrentMembership {
    joint: bool,
    voters: Vec<(MemberId, String)>,
    learners: Vec<(MemberId, String)>,
}

impl CurrentMembership {
    fn of(raft: &Raft) -> Self {
        let membership = crate::member::metrics(raft).membership_config;
        let (voters, learners) = (membership.nodes().map(|(id, node)| (*id, node.addr.clone())))
            .partition(|(id, _)| membership.voter_ids().any(|voter| voter == *id));
        Self { joint: membership.get_joint_config().len() > 1, voters, learners }
    }

    fn voter_at(&self, address: &str) -> Option<MemberId> {
        self.voters.iter().find(|(_, at)| at == address).map(|(id, _)| *id)
    }
}
