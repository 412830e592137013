//! Raft's state machine. The state itself is the owner's; this turns entries into its updates.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures_util::{Stream, TryStreamExt};
use openraft::EntryPayload;
use openraft::storage::{EntryResponder, RaftSnapshotBuilder, RaftStateMachine};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::compaction::Compactor;
use crate::leadership::Leadership;
use crate::store::Snapshots;
use crate::types::{Entry, Image, LogId, Membership, Record, Snapshot};
use crate::types::{SnapshotMeta, Types, entry_weight};
use crate::witness::WitnessLists;
use crate::{Compaction, SnapshotReply, Term, Update};

pub(crate) struct Machine {
    leadership: Arc<Leadership>,
    snapshots: Arc<Snapshots>,
    applied: SnapshotMeta,
    term: Term,
    witnesses: Arc<Mutex<WitnessLists>>,
    bytes_since_snapshot: Arc<AtomicU64>,
}

impl Machine {
    /// Starts from the stored snapshot, which it sends to the owner.
    pub async fn start(
        leadership: Arc<Leadership>,
        snapshots: Arc<Snapshots>,
        witnesses: Arc<Mutex<WitnessLists>>,
    ) -> Self {
        let (applied, bytes_since_snapshot) = Default::default();
        let mut machine =
            Self { leadership, snapshots, applied, term: 0, witnesses, bytes_since_snapshot };
        if let Some(snapshot) = machine.snapshots.newest() {
            machine.restore(snapshot).await;
        }
        machine
    }

    pub fn compactor(&self, limits: Compaction) -> Compactor {
        let (snapshots, bytes) = (self.snapshots.clone(), self.bytes_since_snapshot.clone());
        Compactor::new(limits, snapshots, bytes, self.applied.last_log_id)
    }

    async fn restore(&mut self, Snapshot { meta, snapshot }: Snapshot) {
        (self.applied, self.term) = (meta, snapshot.term);
        *self.witnesses.lock() = snapshot.witnesses;
        self.bytes_since_snapshot.store(0, Ordering::Relaxed);
        self.leadership.restore(snapshot.term, snapshot.state).await;
    }

    async fn apply_entry(&mut self, entry: Entry) {
        let (log_id, weight) = (entry.log_id, entry_weight(&entry));
        self.applied.last_log_id = Some(log_id);
        self.bytes_since_snapshot.fetch_add(weight as u64, Ordering::Relaxed);
        match entry.payload {
            EntryPayload::Blank => {}
            EntryPayload::Membership(new) => {
                self.applied.last_membership = Membership::new(Some(log_id), new);
            }
            EntryPayload::Normal(Record::Witnesses(new)) => {
                *self.witnesses.lock() = WitnessLists { log_id: Some(log_id), ..*new };
            }
            EntryPayload::Normal(Record::Recovered { term_min, command }) => {
                self.term = self.term.max(term_min);
                self.leadership.apply(log_id.index(), command, weight).await;
            }
            EntryPayload::Normal(Record::Begin) => {
                self.term += 1;
                self.leadership.begun(self.term, log_id.leader_id.term).await;
            }
            EntryPayload::Normal(Record::Command { term, bytes }) if term == self.term => {
                self.leadership.apply(log_id.index(), bytes, weight).await;
            }
            EntryPayload::Normal(stale) => tracing::warn!(%stale, "skipping a stale command"),
        }
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Image;
    type SnapshotBuilder = PendingSnapshot;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, Membership)> {
        Ok((self.applied.last_log_id, self.applied.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            self.apply_entry(entry).await;
            if let Some(responder) = responder {
                responder.send(());
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> PendingSnapshot {
        let (reply, state) = oneshot::channel();
        self.bytes_since_snapshot.store(0, Ordering::Relaxed);
        self.leadership.deliver(Update::TakeSnapshot(SnapshotReply(reply))).await;
        let (snapshots, witnesses) = (self.snapshots.clone(), self.witnesses.lock().clone());
        PendingSnapshot { meta: self.applied.clone(), term: self.term, witnesses, state, snapshots }
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, image: Image) -> io::Result<()> {
        let snapshot = Snapshot { meta: meta.clone(), snapshot: image };
        self.snapshots.save(snapshot.clone()).await?;
        self.restore(snapshot).await;
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.snapshots.newest())
    }
}

/// A snapshot that the owner has been asked for.
pub(crate) struct PendingSnapshot {
    meta: SnapshotMeta,
    term: Term,
    witnesses: WitnessLists,
    state: oneshot::Receiver<Bytes>,
    snapshots: Arc<Snapshots>,
}

impl RaftSnapshotBuilder<Types> for PendingSnapshot {
    type SnapshotData = Image;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let state = (&mut self.state).await;
        let state =
            state.map_err(|_| io::Error::other("the request for a snapshot was dropped"))?;
        let image = Image { term: self.term, witnesses: self.witnesses.clone(), state };
        let snapshot = Snapshot { meta: self.meta.clone(), snapshot: image };
        self.snapshots.save(snapshot.clone()).await?;
        Ok(snapshot)
    }
}
