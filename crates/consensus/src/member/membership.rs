//! The leader's side of replacing one voter by another. Every step can be repeated, so a change
//! cut short by a failover is finished by asking again.

use std::collections::BTreeSet;
use std::time::Duration;

use openraft::{ChangeMembers, LogIdOptionExt};

use crate::member::Member;
use crate::raft::machine::{Raft, metrics};
use crate::raft::types::Metrics;
use crate::{MemberId, ReplaceError, Seat};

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
    if metrics(raft).membership_config.get_joint_config().len() > 1 {
        change(raft, ChangeMembers::AddVoterIds(BTreeSet::new())).await?;
    }
    let membership = metrics(raft).membership_config;
    let mut voters: BTreeSet<_> = membership.voter_ids().collect();
    let members_at = |at: &str| {
        let here = membership.nodes().filter(|(_, node)| node.addr == at);
        here.map(|(id, _)| *id).collect::<BTreeSet<_>>()
    };
    // Only `id` lives at this address now, so other learners there are its dead predecessors.
    let mut stale = &members_at(address) - &voters;
    stale.remove(&id);
    if !stale.is_empty() {
        change(raft, ChangeMembers::RemoveNodes(stale)).await?;
    }
    let seat = Seat { addr: address.into(), replaced: Some(slot.into()) };
    let is_seated = membership.get_node(&id) == Some(&seat);
    let leaving = (&members_at(slot) & &voters).pop_first();
    if voters.contains(&id) {
        let is_repeat = slot == address || (is_seated && leaving.is_none());
        return is_repeat.then_some(()).ok_or_else(|| ReplaceError::AlreadyMember(address.into()));
    }
    let leaving = leaving.ok_or_else(|| ReplaceError::UnknownMember(slot.into()))?;
    if slot != address && !members_at(address).is_disjoint(&voters) {
        return Err(ReplaceError::AlreadyMember(address.into()));
    }
    if !is_seated {
        change(raft, ChangeMembers::SetNodes([(id, seat)].into())).await?;
    }
    await_catching_up(raft, (id, address), timeout).await?;
    voters.remove(&leaving);
    voters.insert(id);
    change(raft, ChangeMembers::ReplaceAllVoters(voters)).await?;
    tracing::info!(%leaving, joining = %id, address, "replaced a voter");
    Ok(())
}

async fn change(raft: &Raft, edit: ChangeMembers<MemberId, Seat>) -> Result<(), ReplaceError> {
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

/// Waits up to `timeout` until `learner` has everything that is in the log now.
async fn await_catching_up(
    raft: &Raft,
    (learner, address): (MemberId, &str),
    timeout: Duration,
) -> Result<(), ReplaceError> {
    let goal = metrics(raft).last_log_index;
    let reached = |metrics: &Metrics| {
        let matched = metrics.replication.as_ref().and_then(|all| all.get(&learner));
        matched.is_some_and(|matched| matched.index() >= goal)
    };
    let is_over = |metrics: &Metrics| reached(metrics) || !metrics.state.is_leader();
    let last = raft.wait(Some(timeout)).metrics(is_over, "a learner").await;
    let last = last.map_err(|_| ReplaceError::CatchingUp(address.into()))?;
    reached(&last).then_some(()).ok_or(ReplaceError::NotLeading)
}
