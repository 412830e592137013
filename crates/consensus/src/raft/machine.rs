//! Raft's state machine. The state itself is the owner's; this turns entries into its updates.

use std::io;
use std::io::ErrorKind::{QuotaExceeded, StorageFull};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures_util::{Stream, TryStreamExt};
use openraft::EntryPayload;
use openraft::async_runtime::WatchReceiver;
use openraft::storage::{EntryResponder, RaftSnapshotBuilder, RaftStateMachine};
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

use crate::raft::leadership::Leadership;
use crate::raft::store::Snapshots;
use crate::raft::types::{
    Entry, Image, Metrics, Record, Snapshot, SnapshotMeta, Types, entry_run, entry_weight,
};
use crate::rejoin::{History, WitnessLists};
use crate::{LogId, Membership, SnapshotReply, Term, Update};

/// Nodes are slow to follow a term below one that they have seen, and a recovered log may not know
/// the last.
const RECOVERY_TERM_JUMP: Term = 1_000_000;
/// How long no snapshot is tried, after one did not fit.
const FULL_DISK_REST: Duration = Duration::from_secs(5);

pub(crate) type Raft = openraft::Raft<Types, Machine>;

pub(crate) fn metrics(raft: &Raft) -> Metrics {
    raft.metrics().borrow_watched().clone()
}

/// What the rest of the member needs to know about the entries applied, which are committed.
#[derive(Default)]
pub(crate) struct Applied {
    pub witnesses: Mutex<WitnessLists>,
    pub bytes_since_snapshot: AtomicU64,
}

pub(crate) struct Machine {
    leadership: Arc<Leadership>,
    snapshots: Arc<Snapshots>,
    applied: Arc<Applied>,
    meta: SnapshotMeta,
    term: Term,
    history: History,
    /// The last entry that a lone voter may apply.
    released: Option<watch::Receiver<Option<LogId>>>,
}

impl Machine {
    /// Starts from the stored snapshot, which it sends to the owner.
    pub async fn start(
        leadership: Arc<Leadership>,
        snapshots: Arc<Snapshots>,
        applied: Arc<Applied>,
    ) -> Self {
        let (meta, term, history, released) = Default::default();
        let mut machine = Self { leadership, snapshots, applied, meta, term, history, released };
        if let Some(snapshot) = machine.snapshots.newest() {
            machine.restore(snapshot).await;
        }
        machine
    }

    /// A lone voter commits with no message that could be held back. So this holds back what it
    /// appends in this run, until `released` reaches it.
    pub fn holding_lone_commits(self, released: watch::Receiver<Option<LogId>>) -> Self {
        Self { released: Some(released), ..self }
    }

    async fn await_release(&mut self, log_id: LogId) -> io::Result<()> {
        let is_own =
            self.history.position(log_id).is_some_and(|it| it.run == self.leadership.run());
        let is_lone = self.meta.last_membership.voter_ids().count() == 1;
        if let Some(released) = self.released.as_mut().filter(|_| is_own && is_lone) {
            released.wait_for(|last| *last >= Some(log_id)).await.map_err(io::Error::other)?;
        }
        Ok(())
    }

    async fn restore(&mut self, Snapshot { meta, snapshot }: Snapshot) {
        (self.meta, self.term, self.history) = (meta, snapshot.term, snapshot.history);
        *self.applied.witnesses.lock() = snapshot.witnesses;
        self.applied.bytes_since_snapshot.store(0, Ordering::Relaxed);
        self.leadership.restore(snapshot.state).await;
    }

    async fn apply_entry(&mut self, entry: Entry) {
        let (log_id, weight) = (entry.log_id, entry_weight(&entry));
        self.meta.last_log_id = Some(log_id);
        self.applied.bytes_since_snapshot.fetch_add(weight as u64, Ordering::Relaxed);
        match entry.payload {
            EntryPayload::Blank => {}
            EntryPayload::Membership(new) => {
                self.meta.last_membership = Membership::new(Some(log_id), new);
            }
            EntryPayload::Normal(Record::Witnesses(new)) => {
                *self.applied.witnesses.lock() = WitnessLists { log_id: Some(log_id), ..*new };
            }
            EntryPayload::Normal(Record::Recovered { command }) => {
                self.term += RECOVERY_TERM_JUMP;
                self.leadership.apply(log_id.index(), command, weight).await;
            }
            EntryPayload::Normal(Record::Begin(_)) => {
                self.term += 1;
                self.leadership.begun(self.term, log_id.leader_id.term).await;
            }
            EntryPayload::Normal(Record::Command { term, bytes }) if term == self.term => {
                self.leadership.apply(log_id.index(), bytes, weight).await;
            }
            EntryPayload::Normal(_) => tracing::warn!(%log_id, "skipping a stale command"),
        }
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Image;
    type SnapshotBuilder = PendingSnapshot;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, Membership)> {
        Ok((self.meta.last_log_id, self.meta.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            self.history.extend(entry.log_id, entry_run(&entry));
            self.await_release(entry.log_id).await?;
            self.apply_entry(entry).await;
            if let Some(responder) = responder {
                responder.send(());
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> PendingSnapshot {
        let (reply, state) = oneshot::channel();
        self.applied.bytes_since_snapshot.store(0, Ordering::Relaxed);
        self.leadership.deliver(Update::TakeSnapshot(SnapshotReply(reply))).await;
        let witnesses = self.applied.witnesses.lock().clone();
        let history = self.history.clone();
        let image = Image { term: self.term, witnesses, history, state: Bytes::new() };
        let draft = Snapshot { meta: self.meta.clone(), snapshot: image };
        PendingSnapshot { draft, state, snapshots: self.snapshots.clone() }
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, image: Image) -> io::Result<()> {
        let snapshot = Snapshot { meta: meta.clone(), snapshot: image };
        self.snapshots.save(snapshot.clone(), false).await?;
        self.restore(snapshot).await;
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.snapshots.newest())
    }
}

/// A snapshot that the owner has been asked for.
pub(crate) struct PendingSnapshot {
    /// Complete but for the owner's state.
    draft: Snapshot,
    state: oneshot::Receiver<Bytes>,
    snapshots: Arc<Snapshots>,
}

impl RaftSnapshotBuilder<Types> for PendingSnapshot {
    type SnapshotData = Image;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let mut snapshot = self.draft.clone();
        snapshot.snapshot.state = (&mut self.state).await.map_err(io::Error::other)?;
        match self.snapshots.save(snapshot.clone(), true).await {
            Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => {
                tracing::warn!("the disk has no room for a snapshot, so the log stays as it is");
                drop(snapshot);
                tokio::time::sleep(FULL_DISK_REST).await;
                // Raft ignores a snapshot that covers nothing.
                Ok(Snapshot { meta: SnapshotMeta::default(), ..self.draft.clone() })
            }
            outcome => outcome.map(|()| snapshot),
        }
    }
}
