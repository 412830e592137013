//! Answers another member's requests.

use std::time::Duration;

use bytes::Bytes;
use openraft::raft::{StreamAppendResult, VoteRequest};
use stencil_net::Connection;

use crate::error::Fault;
use crate::member::membership::replace_voter;
use crate::member::{Member, tail};
use crate::raft::link::TIMEOUT;
use crate::raft::machine::Raft;
use crate::raft::messages::{Answer, Joined, Message, Request};
use crate::raft::types::{Image, Snapshot, Types, entry_fingerprint};
use crate::rejoin::History;
use crate::{LogId, ReplaceError};

/// How long a snapshot's sender may be silent.
const CHUNK_TIMEOUT: Duration = Duration::from_secs(30);

/// Returns only with the reason for hanging up.
pub(crate) async fn serve(member: &Member, mut connection: Connection) -> Result<(), Fault> {
    loop {
        match connection.recv().await? {
            Request::Report => connection.send(&member.report().await?).await?,
            Request::Run => connection.send(&member.leadership.run()).await?,
            Request::Fence => {
                let raft = member.raft().ok_or("not admitted yet")?;
                let written = tokio::time::timeout(TIMEOUT * 5, raft.write_blank()).await??;
                connection.send(&written.log_id).await?;
            }
            Request::Join { id, address } => {
                let replacing = replace_voter(member, (id, &address), &address, TIMEOUT / 2);
                let joined = match replacing.await {
                    Ok(()) => Joined::Yes,
                    Err(ReplaceError::UnknownMember(_)) => Joined::Stranger,
                    Err(_) => Joined::NotYet,
                };
                connection.send(&joined).await?;
            }
            Request::Entries { of, first, last } => {
                if of != member.id() {
                    return Err("the request is for an earlier holder of this address".into());
                }
                connection.send(&tail::read(member, first, last).await?).await?;
            }
            Request::Raft { to, founding, history, follows, message } => {
                if let Some(ours) = member.founding().filter(|ours| ours.outranks(founding)) {
                    connection.send(&Answer::<()>::OtherGroup(ours)).await?;
                    return Err("the message is from a log that has been given up".into());
                }
                if to != member.id() {
                    connection.send(&Answer::<()>::OtherIdentity).await?;
                    return Err("the message is for an earlier holder of this address".into());
                }
                let raft = member.raft().ok_or("not admitted yet")?;
                if !member.adopt(founding) {
                    return Err("the message is from a cluster with another history".into());
                }
                member.check_memory(&history)?;
                if member.has_diverged_from(&message, &history) {
                    return Err("the leader lacks commits that this member holds".into());
                }
                if let Some(log_id) = first_mismatch(member, &message, follows) {
                    member.on_two_commands(log_id);
                    connection.send(&Answer::<()>::OtherCommand(log_id)).await?;
                    return Err(
                        "the leader has another command at one of this log's positions".into()
                    );
                }
                answer(member, raft, *message, &history, &mut connection).await?;
            }
        }
    }
}

/// Where this log holds another command than the leader's, which Raft would take to be the same.
fn first_mismatch(member: &Member, message: &Message, follows: Option<u64>) -> Option<LogId> {
    let Message::Append(request) = message else { return None };
    let last = member.store.last_log_id();
    let repeated = request.entries.iter().take_while(|it| Some(it.log_id) <= last);
    let theirs = repeated.map(|it| (it.log_id, entry_fingerprint(it)));
    request.prev_log_id.zip(follows).into_iter().chain(theirs).find_map(|(log_id, theirs)| {
        member.store.fingerprint(log_id).is_some_and(|ours| ours != theirs).then_some(log_id)
    })
}

async fn answer(
    member: &Member,
    raft: &Raft,
    message: Message,
    theirs: &History,
    connection: &mut Connection,
) -> Result<(), Fault> {
    match message {
        Message::Append(request) => {
            let reply: StreamAppendResult<Types> =
                raft.append_entries(request).await?.map_err(Into::into);
            connection.send(&enclose(member, reply)).await?;
        }
        Message::PreVote(request) => {
            let mut reply = raft.pre_vote(eligible(member, request, theirs)?).await?;
            reply.vote_granted &= !member.election_unsettled();
            connection.send(&enclose(member, reply)).await?;
        }
        Message::Vote(request) => {
            let reply = raft.vote(eligible(member, request, theirs)?).await?;
            connection.send(&enclose(member, reply)).await?;
        }
        Message::TransferLeader(request) => {
            // The successor campaigns at once, which a member below its catch-up point must not do.
            if *request.to_node_id() == member.id() && !member.is_full_voter() {
                return Err("this member cannot lead yet".into());
            }
            connection.send(&enclose(member, raft.handle_transfer_leader(request).await?)).await?;
        }
        Message::Snapshot { vote, meta, term, witnesses, history } => {
            let snapshot = Image { term, witnesses, history, state: download(connection).await? };
            let reply = raft.install_full_snapshot(vote, Snapshot { meta, snapshot }).await?;
            connection.send(&enclose(member, reply)).await?;
        }
    }
    Ok(())
}

fn enclose<R>(member: &Member, reply: R) -> Answer<R> {
    let complaint = member.transfer.lock().complaint(member.witnesses.connected_count());
    Answer::Reply { run: member.leadership.run(), complaint, reply }
}

/// Refuses a candidate that Raft might wrongly take to be up to date. `theirs` is its history.
fn eligible(
    member: &Member,
    request: VoteRequest<Types>,
    theirs: &History,
) -> Result<VoteRequest<Types>, Fault> {
    if request.last_log_id < *member.catch_up_point.lock() {
        return Err("the candidate lacks entries that this member may have acknowledged".into());
    }
    let (_, committed) = member.history_and_committed();
    if request.last_log_id >= member.last_log_id() && committed.is_some_and(|it| theirs.lacks(it)) {
        return Err("the candidate lacks commits that this member holds".into());
    }
    Ok(request)
}

async fn download(connection: &mut Connection) -> Result<Bytes, Fault> {
    let mut state = Vec::new();
    loop {
        let chunk: Bytes = tokio::time::timeout(CHUNK_TIMEOUT, connection.recv()).await??;
        if chunk.is_empty() {
            return Ok(state.into());
        }
        state.extend_from_slice(&chunk);
    }
}
