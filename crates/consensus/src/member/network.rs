//! openraft's outgoing calls. Votes and acknowledgements reach it only once they are certified.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use futures_util::future::BoxFuture;
use futures_util::stream::{self, BoxStream};
use futures_util::{FutureExt, Stream, StreamExt};
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::AppendError;
use openraft::raft::{AppendEntriesRequest, AppendResult, SnapshotResponse, StreamAppendResult};
use openraft::raft::{TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse};
use openraft::{RaftNetworkFactory, RaftNetworkV2};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::sync::mpsc;

use crate::error::Fault;
use crate::member::Member;
use crate::member::certify::Certifier;
use crate::member::slow_links::Pulse;
use crate::raft::link::Link;
use crate::raft::messages::{Answer, Message, Request};
use crate::raft::types::{Image, Snapshot, Types, Vote, entry_weight};
use crate::rejoin::Promise;
use crate::{MemberId, RunId, Seat};

/// Replication to one member runs at most this many messages ahead of their certification.
const UNCERTIFIED_MAX: usize = 256;

type Failure = RPCError<Types>;

pub(super) struct Network(pub Arc<Member>, pub Arc<Certifier>);

impl RaftNetworkFactory<Types> for Network {
    type Network = Peer;

    /// Heartbeats, entries and snapshots each get a connection, so none waits behind another.
    async fn new_client(&mut self, id: MemberId, node: &Seat) -> Peer {
        let channel = || self.channel(id, node);
        Peer { messages: channel(), certification: channel(), heartbeats: None }
    }

    async fn new_heartbeat_client(&mut self, id: MemberId, node: &Seat) -> Peer {
        let channel = Arc::new(self.channel(id, node).into());
        let heartbeats = Some(Heartbeats { channel, pulse: Arc::default() });
        Peer { heartbeats, ..self.new_client(id, node).await }
    }
}

impl Network {
    fn channel(&self, id: MemberId, node: &Seat) -> Channel {
        let (member, certifier) = (self.0.clone(), self.1.clone());
        Channel { id, link: member.dialer.link(&node.addr), member, certifier }
    }
}

pub(super) struct Peer {
    messages: Channel,
    /// For asking whether the member is still in the same run.
    certification: Channel,
    /// Takes the place of `messages` if Raft uses this peer for its heartbeats.
    heartbeats: Option<Heartbeats>,
}

struct Heartbeats {
    channel: Arc<tokio::sync::Mutex<Channel>>,
    pulse: Arc<Mutex<Pulse>>,
}

impl Heartbeats {
    /// Does not wait for a follower that is slow but alive. The answer that Raft gets instead acknowledges
    /// no entry, so it renews only the lease. If the follower refuses, Raft gets the real answer to the next.
    async fn send(
        &self,
        request: AppendEntriesRequest<Types>,
    ) -> Result<Held<AppendResult<Types>>, Failure> {
        let pulse = self.pulse.clone();
        let is_vouched_for = request.entries.is_empty() && pulse.lock().vouches();
        let call = async move |mut channel: tokio::sync::OwnedMutexGuard<Channel>| {
            let began = Instant::now();
            let outcome = channel.append(request).await;
            let round_trip =
                matches!(outcome, Ok(Held { reply: Ok(_), .. })).then(|| began.elapsed());
            pulse.lock().on_heartbeat(round_trip, channel.member.config.timing);
            outcome
        };
        if !is_vouched_for {
            return call(self.channel.clone().lock_owned().await).await;
        }
        if let Ok(channel) = self.channel.clone().try_lock_owned() {
            tokio::spawn(async move { drop(call(channel).await) });
        }
        Ok(Held { reply: Ok(None), promise: None })
    }
}

struct Channel {
    id: MemberId,
    link: Link,
    member: Arc<Member>,
    certifier: Arc<Certifier>,
}

/// A reply, and the promise in it that Raft must not see until it is certified.
struct Held<R> {
    reply: R,
    promise: Option<(RunId, Promise)>,
}

impl Channel {
    fn address(&self, message: Message) -> Result<Request, Unreachable<Types>> {
        if let Message::Append(AppendEntriesRequest { vote, .. }) | Message::Snapshot { vote, .. } =
            &message
            && self.member.transfer.lock().is_silent(vote.leader_id.term)
        {
            return Err(unreachable("this leader gives way"));
        }
        let founding = self.member.founding().ok_or_else(|| unreachable("no cluster yet"))?;
        let history = self.member.history();
        let follows = match &message {
            Message::Append(it) => it.prev_log_id.and_then(|id| self.member.store.fingerprint(id)),
            _ => None,
        };
        Ok(Request::Raft { to: self.id, founding, history, follows, message: Box::new(message) })
    }

    /// Takes the reply out of its envelope.
    fn open<R>(&self, answer: Answer<R>) -> Result<(RunId, R), Unreachable<Types>> {
        match answer {
            Answer::Reply { run, complaint, reply } => {
                self.member.transfer.lock().on_complaint(self.id, complaint);
                Ok((run, reply))
            }
            Answer::OtherGroup(theirs) => {
                let seat = self.member.membership().get_node(&self.id).cloned();
                self.member.note_peer(seat.unwrap_or_default().addr, Some(theirs));
                Err(unreachable("a member of another group has that address now"))
            }
            Answer::OtherCommand(log_id) => {
                self.member.on_two_commands(log_id);
                Err(unreachable("the member has another command at one of this log's positions"))
            }
            Answer::OtherIdentity => {
                self.certifier.on_wiped(self.id);
                Err(unreachable("another member has that address now"))
            }
        }
    }

    async fn call<R: DeserializeOwned>(
        &mut self,
        message: Message,
        bytes: usize,
    ) -> Result<(RunId, R), Failure> {
        let request = self.address(message)?;
        let answer = self.link.call_sized(&request, bytes).await.map_err(unreachable)?;
        Ok(self.open(answer)?)
    }

    fn hold<R>(&self, reply: R, run: RunId, promise: Option<Promise>) -> Held<R> {
        promise.inspect(|promise| self.certifier.on_promise(self.id, run, *promise));
        Held { reply, promise: promise.map(|promise| (run, promise)) }
    }

    async fn append(
        &mut self,
        request: AppendEntriesRequest<Types>,
    ) -> Result<Held<AppendResult<Types>>, Failure> {
        let bytes = request.entries.iter().map(entry_weight).sum();
        let (raft_term, committed) = (request.vote.leader_id.term, request.leader_commit);
        let sent = Instant::now();
        let (run, reply): (_, StreamAppendResult<Types>) =
            self.call(Message::Append(request), bytes).await?;
        // Raft commits only entries of the present term by counting acknowledgements.
        let acked =
            reply.as_ref().ok().and_then(|id| id.filter(|id| id.leader_id.term == raft_term));
        let promise = acked.map(|id| Promise { raft_term, last_log_id: Some(id) });
        let held = self.hold(reply.map_err(Into::into), run, promise);
        if matches!(held.reply, Ok(_) | Err(AppendError::Conflict { .. })) {
            self.member.answers.on_followed(self.id, raft_term, sent);
        }
        Ok(Held { promise: held.promise.filter(|_| acked > committed), ..held })
    }

    async fn release<R>(&mut self, held: Held<R>) -> Result<R, Failure> {
        if let Some((run, promise)) = held.promise {
            self.certifier
                .certify(&mut self.link, self.id, run, promise)
                .await
                .map_err(unreachable)?;
        }
        Ok(held.reply)
    }
}

fn unreachable(error: impl Into<Fault>) -> Unreachable<Types> {
    Unreachable::new(&io::Error::other(error))
}

impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Image;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, Failure> {
        self.certification.release(self.messages.append(request).await?).await
    }

    /// Goes on sending while earlier acknowledgements await certification. Otherwise two followers
    /// whose batches end at different entries would take turns to wait for each other.
    fn stream_append<'s, S>(
        &'s mut self,
        mut input: S,
        _: RPCOption,
    ) -> BoxFuture<'s, Result<BoxStream<'s, Result<AppendResult<Types>, Failure>>, Failure>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let Self { messages, certification, heartbeats } = self;
        let (queue, held) = mpsc::channel(UNCERTIFIED_MAX);
        let send = async move {
            while let Some(request) = input.next().await {
                let last = request.entries.last().map(|entry| entry.log_id).or(request.prev_log_id);
                let outcome = match heartbeats {
                    Some(heartbeats) => heartbeats.send(request).await,
                    None => messages.append(request).await,
                };
                let took_all =
                    matches!(&outcome, Ok(Held { reply: Ok(acked), .. }) if *acked == last);
                if queue.send(outcome).await.is_err() || !took_all {
                    break;
                }
            }
            None
        };
        let released = stream::unfold(Some((held, certification)), |state| async move {
            let (mut held, certification) = state?;
            let outcome = match held.recv().await? {
                Ok(reply) => certification.release(reply).await,
                Err(failure) => Err(failure),
            };
            let state = outcome.is_ok().then_some((held, certification));
            Some((outcome, state))
        });
        let sending = send.into_stream().filter_map(std::future::ready);
        std::future::ready(Ok(stream::select(sending, released).boxed())).boxed()
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, Failure> {
        let promise = Promise { raft_term: request.vote.leader_id.term, last_log_id: None };
        let (run, reply): (_, VoteResponse<Types>) =
            self.messages.call(Message::Vote(request), 0).await?;
        let promise = reply.vote_granted.then_some(promise);
        let held = self.messages.hold(reply, run, promise);
        self.messages.release(held).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, Failure> {
        if self.messages.member.election_unsettled() {
            return Err(unreachable("the last election needs more time").into());
        }
        let began = Instant::now();
        let answer = self.messages.call(Message::PreVote(request), 0).await;
        let (Channel { id, member, .. }, took) = (&self.messages, began.elapsed());
        member.answers.on_pre_vote(*id, answer.is_ok().then_some(took));
        let (_, reply): (_, VoteResponse<Types>) = answer?;
        if reply.vote_granted && member.is_pre_vote_untimely(took) {
            return Err(unreachable("the last election needs more time").into());
        }
        Ok(reply)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, Failure> {
        Ok(self.messages.call(Message::TransferLeader(request), 0).await?.1)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        Snapshot { meta, snapshot }: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let Image { term, witnesses, history, state } = snapshot;
        let request =
            self.messages.address(Message::Snapshot { vote, meta, term, witnesses, history })?;
        let answer = tokio::select! {
            answer = self.messages.link.upload(&request, &state) => answer.map_err(unreachable)?,
            closed = cancel => return Err(closed.into()),
        };
        Ok(self.messages.open(answer)?.1)
    }
}
