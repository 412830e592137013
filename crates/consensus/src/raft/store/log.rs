//! The log as openraft sees it: read from memory, written through to the disk's thread.

use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use openraft::storage::{IOFlushed, LogState, RaftLogReader, RaftLogStorage};
use openraft::type_config::TypeConfigExt;
use openraft::{EntryPayload, LogIdOptionExt};
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

use super::disk::{Change, Contents, Disk, Identity, Work};
use crate::raft::types::{Entry, Record, Types, Vote, entry_fingerprint, entry_run, entry_weight};
use crate::rejoin::{Founding, WitnessLists};
use crate::{LogId, MemberId, Membership, RunId};

/// A replication message stops growing at this size.
const BATCH_BYTES: usize = 4 << 20;

#[derive(Clone)]
pub(crate) struct LogStore(Arc<Shared>);

struct Shared {
    /// Changes are queued under this lock, so a flush covers all that was seen here before it.
    contents: Mutex<Contents>,
    /// Bounded by the leader's backlog limit, and on followers by one message at a time.
    work: mpsc::Sender<Work>,
    durable: watch::Receiver<Option<LogId>>,
    election_settled_at: Mutex<Instant>,
    election_began: Mutex<Option<Instant>>,
}

impl LogStore {
    pub(super) fn start(disk: Disk, contents: Contents) -> io::Result<Self> {
        let (work, queue) = mpsc::channel();
        let writer = std::thread::Builder::new().name("log-writer".into());
        let (synced, durable) = watch::channel(None);
        writer.spawn(move || disk.write_until_closed(queue, synced))?;
        let election_settled_at = Mutex::new(Instant::now());
        Ok(Self(Arc::new(Shared {
            contents: Mutex::new(contents),
            work,
            durable,
            election_settled_at,
            election_began: Mutex::default(),
        })))
    }

    pub fn identity(&self) -> Option<Identity> {
        self.0.contents.lock().identity
    }

    /// `None` while the member is blank.
    pub fn founding(&self) -> Option<Founding> {
        self.0.contents.lock().founding()
    }

    /// Sets the member's id and changes its group; durable before any later write is.
    pub fn update_identity(
        &self,
        id: MemberId,
        update: impl FnOnce(Option<Founding>) -> Option<Founding>,
    ) {
        let mut contents = self.0.contents.lock();
        let founding = update(contents.founding());
        let identity = Identity { id, group_id: founding.map(|it| it.group_id) };
        let standing = founding.map(|it| it.standing).unwrap_or_default();
        (contents.identity, contents.standing) = (Some(identity), standing);
        self.queue(Work::Write(Change::Identity(identity, standing)));
    }

    pub fn raft_term(&self) -> u64 {
        self.0.contents.lock().vote.map_or(0, |vote| vote.leader_id.term)
    }

    pub fn last_log_id(&self) -> Option<LogId> {
        let contents = self.0.contents.lock();
        contents.entries.last_key_value().map(|(_, entry)| entry.log_id).or(contents.purged)
    }

    /// No entry that the log has held in this run was greater than this.
    pub fn furthest_log_id(&self) -> Option<LogId> {
        // In this order, a truncation between the reads hides nothing.
        let last = self.last_log_id();
        last.max(self.0.contents.lock().truncated)
    }

    /// The last entry that this member knows to be committed, from this run or an earlier one.
    pub fn committed(&self) -> Option<LogId> {
        self.0.contents.lock().committed
    }

    /// Writes [`Self::committed`] to the disk, unless an entry has already taken it there.
    pub fn write_committed(&self) {
        let mut contents = self.0.contents.lock();
        if contents.committed > contents.committed_on_disk {
            self.queue_append(&mut contents, Vec::new());
        }
    }

    /// The entries from which a history can be made, in order, and the runs that they name.
    pub fn landmarks(&self) -> Vec<(LogId, Option<RunId>)> {
        let Contents { entries, landmarks, .. } = &*self.0.contents.lock();
        let found = landmarks.iter().filter_map(|index| entries.get(index));
        found.chain(entries.values().next_back()).map(|it| (it.log_id, entry_run(it))).collect()
    }

    /// That of this entry, if the log holds it.
    pub fn fingerprint(&self, log_id: LogId) -> Option<u64> {
        let contents = self.0.contents.lock();
        contents
            .entries
            .get(&log_id.index())
            .filter(|it| it.log_id == log_id)
            .map(entry_fingerprint)
    }

    /// The last entry that has been appended and synced since the log was opened.
    pub fn durable(&self) -> watch::Receiver<Option<LogId>> {
        self.0.durable.clone()
    }

    /// The newest membership among the entries.
    pub fn membership(&self) -> Option<Membership> {
        self.0.contents.lock().newest_reconfigurations().find_map(|entry| match &entry.payload {
            EntryPayload::Membership(new) => Some(Membership::new(Some(entry.log_id), new.clone())),
            _ => None,
        })
    }

    /// The newest witnesses among the entries.
    pub fn witness_lists(&self) -> Option<WitnessLists> {
        self.0.contents.lock().newest_reconfigurations().find_map(|entry| match &entry.payload {
            EntryPayload::Normal(Record::Witnesses(new)) => {
                Some(WitnessLists { log_id: Some(entry.log_id), ..(**new).clone() })
            }
            _ => None,
        })
    }

    /// Whether the election in which this member last voted may still be waiting for disks as slow
    /// as ours. Starting another meanwhile could go on for ever.
    pub fn election_unsettled(&self) -> bool {
        Instant::now() < *self.0.election_settled_at.lock()
    }

    /// When this member last voted, unless it has learnt of a leader since.
    pub fn election_began(&self) -> Option<Instant> {
        *self.0.election_began.lock()
    }

    /// Waits until every change made so far is durable.
    pub async fn flush(&self) -> io::Result<()> {
        let (done, outcome) = Types::oneshot();
        self.queue(Work::Notify(IOFlushed::signal(done)));
        outcome.await.map_err(|_| io::Error::other("the log is closed"))?
    }

    /// Releases the file.
    pub async fn close(&self) {
        let (closer, closed) = oneshot::channel();
        self.queue(Work::Close(closer));
        let _ = closed.await;
    }

    fn queue_append(&self, contents: &mut Contents, entries: Vec<Entry>) {
        contents.committed_on_disk = contents.committed;
        self.queue(Work::Write(Change::Append { entries, committed: contents.committed }));
    }

    fn queue(&self, work: Work) {
        if let Err(mpsc::SendError(Work::Notify(waiter))) = self.0.work.send(work) {
            waiter.io_completed(Err(io::Error::other("the log is closed")));
        }
    }
}

impl RaftLogReader<Types> for LogStore {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let contents = self.0.contents.lock();
        // Unlike `range` alone, this does not panic on bounds that cross.
        let onwards = contents.entries.range((range.start_bound(), std::ops::Bound::Unbounded));
        let within = onwards.take_while(|(index, _)| range.contains(index));
        Ok(within.map(|(_, entry)| entry.clone()).collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut entries = self.try_get_log_entries(start..end).await?;
        let mut bytes = 0;
        entries.retain(|entry| {
            let fits = bytes < BATCH_BYTES;
            bytes += entry_weight(entry);
            fits
        });
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.0.contents.lock().vote)
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let last_purged_log_id = self.0.contents.lock().purged;
        Ok(LogState { last_purged_log_id, last_log_id: self.last_log_id() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let began = Instant::now();
        *self.0.election_began.lock() = (!vote.committed).then_some(began);
        let earlier = {
            let mut contents = self.0.contents.lock();
            self.queue(Work::Write(Change::Vote(*vote)));
            contents.vote.replace(*vote)
        };
        // Only learning who won a term is no promise: if that is lost, the vote cast in the term
        // still stands. Waiting would silence a new leader for a sync, and invite a rival.
        let learns_winner = vote.committed
            && earlier.is_some_and(|earlier| earlier.leader_id.term == vote.leader_id.term);
        if !learns_winner {
            self.flush().await?;
        }
        // The cap is for a process paused in mid-sync.
        let others_syncs = (began.elapsed() * 3).min(Duration::from_secs(15));
        let rest = if vote.committed { Duration::ZERO } else { others_syncs };
        *self.0.election_settled_at.lock() = Instant::now() + rest;
        Ok(())
    }

    /// Raft is not given this back at a restart. It would then trust any leader to agree with it.
    async fn save_committed(&mut self, committed: Option<LogId>) -> io::Result<()> {
        let mut contents = self.0.contents.lock();
        contents.committed = contents.committed.max(committed);
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let batch: Vec<Entry> = entries.into_iter().collect();
        let mut contents = self.0.contents.lock();
        batch.iter().for_each(|entry| contents.insert(entry.clone()));
        self.queue_append(&mut contents, batch);
        self.queue(Work::Notify(flushed));
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        let mut contents = self.0.contents.lock();
        let cut = contents.entries.split_off(&last.next_index());
        contents.truncated = contents.truncated.max(cut.last_key_value().map(|it| it.1.log_id));
        self.queue(Work::Write(Change::TruncateFrom(last.next_index())));
        Ok(())
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        let mut contents = self.0.contents.lock();
        contents.entries = contents.entries.split_off(&(last.index() + 1));
        contents.reconfigurations.retain(|&index| index > last.index());
        contents.landmarks.retain(|&index| index > last.index());
        contents.purged = Some(last);
        self.queue(Work::Write(Change::Purge(last)));
        Ok(())
    }
}
