//! Copies the entries that only a learner has, since the voters may have committed and forgotten them.
//!
//! To Raft this is a late message from the leader of the last of them, which nobody acknowledges.

use openraft::LogIdOptionExt;
use openraft::storage::{IOFlushed, RaftLogReader, RaftLogStorage};

use crate::LogId;
use crate::error::Fault;
use crate::member::Member;
use crate::raft::messages::Request;
use crate::raft::types::{Entry, Vote};
use crate::rejoin::Report;

/// Makes this member's log end as that of `report` does. Call it only before Raft runs.
/// Returns false, having changed nothing, if the member at `address` no longer answers for that log.
pub(super) async fn copy(member: &Member, address: &str, report: &Report) -> Result<bool, Fault> {
    let (mut store, snapshot) = (member.store.clone(), member.snapshots.meta().last_log_id);
    let Some(last) = report.last_log_id else { return Ok(true) };
    // Both logs hold what the learner knows to be committed, and what our snapshot covers.
    let shared = report.committed.map(|it| it.log_id).max(snapshot);
    let (mut link, mut entries) = (member.dialer.link(address), Vec::<Entry>::new());
    while let first = entries.last().map(|entry| entry.log_id).or(shared).next_index()
        && first <= last.index()
    {
        let request = Request::Entries { of: report.id, first, last };
        let Ok(batch) = link.call::<Vec<Entry>>(&request).await else { return Ok(false) };
        if batch.first().is_none_or(|entry| entry.log_id.index() != first) {
            // Its snapshot has committed entries that its report did not name, and they cannot be copied.
            return Ok(true);
        }
        entries.extend(batch);
    }
    if report.raft_term > store.raft_term() {
        store.save_vote(&Vote::new(report.raft_term, member.id())).await?;
    }
    // A snapshot from the leader may still lie beside entries that it replaces.
    if let Some(snapshot) = snapshot.filter(|it| Some(*it) > store.last_log_id()) {
        store.truncate_after(Some(snapshot)).await?;
        store.purge(snapshot).await?;
    }
    let own = store.try_get_log_entries(shared.next_index()..).await?;
    let same = own.iter().zip(&entries).take_while(|(a, b)| a.log_id == b.log_id).count();
    tracing::info!(address, %last, "copying the entries that only a joining controller has");
    store.truncate_after(entries[..same].last().map(|entry| entry.log_id).or(shared)).await?;
    store.append(entries.split_off(same), IOFlushed::noop()).await?;
    Ok(true)
}

/// One batch of the entries from the index `first` up to `last`, if this member's log has that one.
pub(super) async fn read(member: &Member, first: u64, last: LogId) -> Result<Vec<Entry>, Fault> {
    let (mut store, end) = (member.store.clone(), last.index().saturating_add(1));
    let batch = store.limited_get_log_entries(first, end).await?;
    match store.try_get_log_entries(last.index()..end).await?.first() {
        Some(entry) if entry.log_id == last => Ok(batch),
        _ => Err("this log has changed since its report".into()),
    }
}
