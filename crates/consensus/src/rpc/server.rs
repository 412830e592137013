//! Answers another member's requests.

use std::time::Duration;

use bytes::Bytes;
use openraft::raft::{StreamAppendResult, VoteRequest};
use stencil_net::Connection;

use super::link::PATIENCE;
use super::{Joined, Message, Request};
use crate::member::{Fault, Member};
use crate::types::{Image, Raft, Snapshot, Types};
use crate::{ReplaceError, roster};

/// How long a snapshot's sender may be silent.
const CHUNK_PATIENCE: Duration = Duration::from_secs(30);

/// Returns only with the reason for hanging up.
pub(crate) async fn serve(member: &Member, mut connection: Connection) -> Result<(), Fault> {
    loop {
        match connection.recv().await? {
            Request::Report => connection.send(&member.report().await?).await?,
            Request::Fence => {
                let raft = member.raft().ok_or("not admitted yet")?;
                let written = tokio::time::timeout(PATIENCE * 5, raft.write_blank()).await??;
                connection.send(&written.log_id).await?;
            }
            Request::Join { id, address } => {
                let joined =
                    match roster::seat(member, (id, &address), &address, PATIENCE / 2).await {
                        Ok(()) => Joined::Yes,
                        Err(ReplaceError::UnknownMember(_)) => Joined::Stranger,
                        Err(_) => Joined::NotYet,
                    };
                connection.send(&joined).await?;
            }
            Request::Raft { to, lineage, message } => {
                let raft = member.raft().ok_or("not admitted yet")?;
                if to != *raft.node_id() || !member.adopt(lineage) {
                    return Err("the message is for an earlier holder of this address".into());
                }
                answer(member, raft, *message, &mut connection).await?;
            }
        }
    }
}

async fn answer(
    member: &Member,
    raft: &Raft,
    message: Message,
    connection: &mut Connection,
) -> Result<(), Fault> {
    match message {
        Message::Append(request) => {
            let reply: StreamAppendResult<Types> =
                raft.append_entries(request).await?.map_err(Into::into);
            connection.send(&reply).await?;
        }
        Message::PreVote(request) => {
            let mut reply = raft.pre_vote(above_floor(member, request)?).await?;
            reply.vote_granted &= !member.store.election_unsettled();
            connection.send(&reply).await?;
        }
        Message::Vote(request) => {
            connection.send(&raft.vote(above_floor(member, request)?).await?).await?;
        }
        Message::Snapshot { vote, meta, term } => {
            let snapshot = Image { term, state: download(connection).await? };
            let reply = raft.install_full_snapshot(vote, Snapshot { meta, snapshot }).await?;
            connection.send(&reply).await?;
        }
    }
    Ok(())
}

fn above_floor(member: &Member, request: VoteRequest<Types>) -> Result<VoteRequest<Types>, Fault> {
    if request.last_log_id < *member.floor.lock() {
        return Err("the candidate lacks entries that this member may have acknowledged".into());
    }
    Ok(request)
}

async fn download(connection: &mut Connection) -> Result<Bytes, Fault> {
    let mut state = Vec::new();
    loop {
        let chunk: Bytes = tokio::time::timeout(CHUNK_PATIENCE, connection.recv()).await??;
        if chunk.is_empty() {
            return Ok(state.into());
        }
        state.extend_from_slice(&chunk);
    }
}
