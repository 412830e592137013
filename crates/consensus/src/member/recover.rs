//! Founds a cluster anew from one member's log, after most logs have been lost for good.
//!
//! [`recover`] only leaves a note in the folder. The member acts on it when it next starts, once
//! every other listed controller is blank, and gives the log a group that outranks the old one.
//! Unless the operator has accepted a loss, the witnesses must first show that there is none.

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::path::Path;
use std::time::Instant;

use bytes::Bytes;
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogIdOptionExt};
use stencil_net::Access;

use crate::error::Fault;
use crate::member::Member;
use crate::member::admit::{back_off, gather_reports};
use crate::member::found::ordered_group;
use crate::raft::store;
use crate::raft::types::{Entry, Record, Vote};
use crate::rejoin::CatchUpPoint;
use crate::{Address, LogId, MemberId, OpenError, Seat, Waiting};

/// The note's file, which holds the owner's command.
const NOTE: &str = "recover";
/// Beside the note, if the recovery may lose commits.
const LOSS_ACCEPTED: &str = "recover-accepts-loss";

/// Marks the log in `dir` as the one from which the cluster of `access` starts again, and returns
/// its controller's address. Commits that only other logs had are lost, if it `accepts_loss`.
/// `command` is applied after everything in the log, so that the owner can allow for them.
pub async fn recover(
    dir: &Path,
    access: &Access,
    command: &[u8],
    accepts_loss: bool,
) -> Result<Address, OpenError> {
    let address = store::folder::address(dir)?;
    let (log, _) = store::open(dir, access, &address, false)?;
    let outcome = match log.last_log_id() {
        None => Err(OpenError::NoLog(dir.into())),
        Some(_) => write_note(dir, command, accepts_loss)
            .map_err(|error| store::folder::io_error(dir, error)),
    };
    log.close().await;
    outcome.map(|()| address)
}

fn write_note(dir: &Path, command: &[u8], accepts_loss: bool) -> io::Result<()> {
    // It repeats the command, so that it is never taken for the word on a later recovery.
    store::folder::replace_file(dir, LOSS_ACCEPTED, &[if accepts_loss { command } else { &[] }])?;
    store::folder::replace_file(dir, NOTE, &[command])
}

/// What to wait for, unless the witnesses show that this log has every commit.
async fn possible_loss(member: &Member) -> Option<Waiting> {
    let (pool, lists) = (&member.witnesses, member.witness_lists());
    let query = member.witness_query(CatchUpPoint::default(), None)?;
    // Any node may have become a witness since this log was last written.
    let all = pool.candidates(&[], usize::MAX);
    let replies = pool.gather(&all, query, member.config.timing.failure).await;
    let (objectors, silent) =
        (member.objectors(), lists.absent_machines(|id| replies.contains_key(&id)));
    if !objectors.is_empty() {
        return Some(Waiting::ToAcceptLoss(objectors));
    }
    let may_know_more =
        !silent.is_empty() && lists.is_write_quorum(|id| !replies.contains_key(&id));
    // A log that lists no witness may have had some since.
    let has_no_answer = replies.is_empty().then_some(Waiting::ForAnyNode);
    may_know_more.then_some(Waiting::ToRuleOutLoss(silent)).or(has_no_answer)
}

/// Acts on the note, if there is one, and returns whether there was. This can safely be repeated
/// after a crash, since the others stay blank until the note is gone.
pub(crate) async fn carry_out(member: &Member) -> Result<bool, Fault> {
    let note = member.config.dir.join(NOTE);
    let command = match fs::read(&note) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
        command => Bytes::from(command?),
    };
    let acceptance = member.config.dir.join(LOSS_ACCEPTED);
    let accepts_loss = fs::read(&acceptance).is_ok_and(|it| it == command);
    let began = Instant::now();
    let founders = loop {
        // The new group must outrank those that running nodes know, whatever this clock says.
        let has_heard_all = member.witnesses.has_heard_all();
        let founders = gather_reports(member).await?.recovering();
        let loss = if accepts_loss || !has_heard_all { None } else { possible_loss(member).await };
        let waiting = match (loss, founders) {
            (Some(loss), _) => loss,
            (None, Ok(founders)) if has_heard_all => break founders,
            (None, Ok(_)) => Waiting::ToForm(Vec::new()),
            (None, Err(missing)) => Waiting::ToRecover(missing),
        };
        member.set_waiting(Some(waiting));
        back_off(began).await;
    };
    tracing::warn!(?founders, "founding the cluster anew from this log");
    rewrite(member, founders, command).await?;
    fs::remove_file(note)?;
    _ = fs::remove_file(acceptance);
    fs::File::open(&member.config.dir)?.sync_all()?;
    Ok(true)
}

async fn rewrite(
    member: &Member,
    founders: BTreeMap<MemberId, Seat>,
    command: Bytes,
) -> Result<(), Fault> {
    let (mut store, id) = (member.store.clone(), member.id());
    // The new group id shuts out the old cluster's disks, and voids what the witnesses have recorded.
    let founding = ordered_group(member);
    store.update_identity(id, |_| Some(founding));
    let raft_term = store.raft_term() + 1;
    store.save_vote(&Vote::new(raft_term, id)).await?;
    let payloads = [
        EntryPayload::Membership(founders.into()),
        EntryPayload::Normal(Record::Witnesses(Box::default())),
        EntryPayload::Normal(Record::Recovered { command }),
    ];
    // A crash can leave the snapshot ahead of the log, and the new entries must follow both.
    let last = member.last_log_id();
    if let Some(covered) = last.filter(|_| store.last_log_id() < last) {
        store.purge(covered).await?;
    }
    let entries = payloads
        .into_iter()
        .zip(last.next_index()..)
        .map(|(payload, index)| Entry { log_id: LogId::new_term_index(raft_term, index), payload });
    store.append(entries, IOFlushed::noop()).await?;
    Ok(store.flush().await?)
}
