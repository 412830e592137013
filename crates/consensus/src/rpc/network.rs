//! openraft's outgoing calls.

use std::io;

use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendResult};
use openraft::raft::{VoteRequest, VoteResponse};
use openraft::{BasicNode, RaftNetworkFactory, RaftNetworkV2};
use serde::de::DeserializeOwned;

use super::link::{Dialer, Link};
use super::{Message, Request};
use crate::MemberId;
use crate::store::LogStore;
use crate::types::{Image, Snapshot, Types, Vote, entry_weight};

pub(crate) struct Network {
    pub dialer: Dialer,
    pub store: LogStore,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Peer;

    /// Heartbeats, entries and snapshots each get a connection, so none waits behind another.
    async fn new_client(&mut self, id: MemberId, node: &BasicNode) -> Peer {
        Peer { id, link: self.dialer.link(&node.addr), store: self.store.clone() }
    }
}

pub(crate) struct Peer {
    id: MemberId,
    link: Link,
    store: LogStore,
}

impl Peer {
    fn address(&self, message: Message) -> Result<Request, Unreachable<Types>> {
        let lineage = self.store.identity().and_then(|identity| identity.lineage);
        let lineage = lineage.ok_or_else(|| unreachable(io::Error::other("no cluster yet")))?;
        Ok(Request::Raft { to: self.id, lineage, message: Box::new(message) })
    }

    async fn call<R: DeserializeOwned>(
        &mut self,
        message: Message,
        bytes: usize,
    ) -> Result<R, RPCError<Types>> {
        let request = self.address(message)?;
        Ok(self.link.call_sized(&request, bytes).await.map_err(unreachable)?)
    }
}

fn unreachable(error: io::Error) -> Unreachable<Types> {
    Unreachable::new(&error)
}

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Image;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let bytes = request.entries.iter().map(entry_weight).sum();
        let reply: StreamAppendResult<Types> = self.call(Message::Append(request), bytes).await?;
        Ok(reply.map_err(Into::into))
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.call(Message::Vote(request), 0).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        if self.store.election_unsettled() {
            return Err(unreachable(io::Error::other("the last election needs more time")).into());
        }
        self.call(Message::PreVote(request), 0).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        Snapshot { meta, snapshot }: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let request = self.address(Message::Snapshot { vote, meta, term: snapshot.term })?;
        tokio::select! {
            reply = self.link.upload(&request, &snapshot.state) => Ok(reply.map_err(unreachable)?),
            closed = cancel => Err(closed.into()),
        }
    }
}
