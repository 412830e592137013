//! Fetching packs from whichever of their holders answers.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::TryFutureExt;
use futures_util::future::select_ok;
use parking_lot::Mutex;
use stencil_model::PartitionId;
use stencil_net::{Access, BulkKey, BulkReceiver, Connection, Frame};
use stencil_protocol::worker::{PackRead, SavedField};
use stencil_protocol::{PackId, Timeouts};
use tokio::task::JoinSet;

use super::{Ask, Verdict, ask, within};
use crate::StoreError;
use crate::pack::{Decoder, file_name};

const READS_AT_ONCE: usize = 8;
/// The time over which the present rate of reading is measured.
const RATE_WINDOW: Duration = Duration::from_millis(400);

/// What the reads of one call of [`read_packs`] share.
struct Reading {
    access: Access,
    timeouts: Timeouts,
    began: Instant,
    /// The bytes that have come from other machines, and from the reader's own.
    bytes: Mutex<[u64; 2]>,
    /// Holders that have failed a read, and are tried last.
    suspects: Mutex<BTreeSet<SocketAddr>>,
}

/// Reads partitions from several stores at once, or names a pack of which no holder gave a sound
/// copy. Every byte returned has matched the checksum that its writer made. Each read is a task of its
/// own, so a runtime with several threads decrypts and checks them side by side.
pub async fn read_packs(
    access: &Access,
    timeouts: Timeouts,
    reads: &[PackRead],
) -> Result<Vec<SavedField>, PackId> {
    let (access, began, (bytes, suspects)) = (access.clone(), Instant::now(), Default::default());
    let all = Arc::new(Reading { access, timeouts, began, bytes, suspects });
    let (mut waiting, mut running, mut partitions) = (reads.iter(), JoinSet::new(), Vec::new());
    loop {
        for read in waiting.by_ref().take(READS_AT_ONCE - running.len()) {
            running.spawn(race(all.clone(), read.clone()));
        }
        match running.join_next().await {
            None => break,
            Some(Ok(read)) => partitions.extend(read?),
            Some(Err(error)) => std::panic::resume_unwind(error.into_panic()),
        }
    }
    let (ms, [from_others, from_own]) = (began.elapsed().as_millis() as u64, *all.bytes.lock());
    tracing::info!(ms, from_own, from_others, "packs are read from stores");
    Ok(partitions)
}

/// Once all reads together bring under half of what the link has brought on average, their holders are
/// what delays them. The read then goes on, but the others are asked too (`journal/moves-by-reference.md`).
async fn race(all: Arc<Reading>, read: PackRead) -> Result<Vec<SavedField>, PackId> {
    let rival = async {
        let mut is_idle = false;
        while !is_idle {
            let before: u64 = all.bytes.lock().iter().sum();
            tokio::time::sleep(RATE_WINDOW).await;
            let [others, own] = *all.bytes.lock();
            let usual = others as f64 * RATE_WINDOW.div_duration_f64(all.began.elapsed());
            is_idle = ((others + own - before) as f64) < usual / 2.0;
        }
        let holders = read.holders.iter().skip(1).copied().collect();
        read_pack(&all, &PackRead { holders, is_first_own: false, ..read.clone() }).await
    };
    tokio::select! {
        outcome = read_pack(&all, &read) => outcome,
        Ok(partitions) = rival => Ok(partitions),
    }
}

async fn read_pack(all: &Reading, read: &PackRead) -> Result<Vec<SavedField>, PackId> {
    let Reading { access, timeouts, suspects, bytes, .. } = all;
    let mut holders = read.holders.clone();
    let known = suspects.lock().clone();
    holders.sort_by_key(|holder| known.contains(holder));
    // First each in turn, briefly. Then all at once, so that the long waits do not add up.
    let [brief, long] = timeouts.store_read_ms().map(Duration::from_millis);
    let mut turns = holders.clone().into_iter();
    while !holders.is_empty() {
        let turn = turns.next();
        let (stores, timeout) = turn.map_or((holders.clone(), long), |store| (vec![store], brief));
        let (failed, why) = match first_to_answer(access, &stores, timeout, read).await {
            Err(why) => (stores, why),
            Ok((store, download)) => match receive(store, download, read, bytes).await {
                Err(why) => (vec![store], why),
                Ok(contents) => return Ok(contents),
            },
        };
        tracing::warn!(pack = file_name(read.pack), stores = ?failed, %why, "cannot read");
        holders.retain(|holder| turn.is_some() || !failed.contains(holder));
        suspects.lock().extend(failed);
    }
    Err(read.pack)
}

/// Asks all of `stores`, and hangs up on the rest as soon as one has agreed to send the pack.
async fn first_to_answer(
    access: &Access,
    stores: &[SocketAddr],
    timeout: Duration,
    read: &PackRead,
) -> Result<(SocketAddr, Download), StoreError> {
    let start = |&store| {
        let wanted = Some(read.partitions.clone());
        let download = Download::start(access, store, timeout, read.pack, wanted);
        Box::pin(download.map_ok(move |download| (store, download)))
    };
    select_ok(stores.iter().map(start)).await.map(|(first, _)| first)
}

async fn receive(
    store: SocketAddr,
    mut download: Download,
    read: &PackRead,
    bytes: &Mutex<[u64; 2]>,
) -> Result<Vec<SavedField>, StoreError> {
    let mut decoder = Decoder::keeping(read.pack);
    while !decoder.is_whole() {
        let chunk = download.next_chunk().await?;
        bytes.lock()[usize::from(read.is_first_own && store == read.holders[0])] +=
            chunk.len() as u64;
        decoder.feed(chunk)?;
    }
    let partitions = decoder.finish()?;
    let asked: BTreeSet<_> = read.partitions.iter().collect();
    let given: BTreeSet<_> = partitions.iter().map(|it| &it.0).collect();
    if asked != given {
        return Err(StoreError::Remote("it sent other partitions than those asked for".into()));
    }
    Ok(partitions.into_iter().map(|it| (it.0, it.1, read.pack.checkpoint, it.2)).collect())
}

/// The stores to try in turn, and how long each may be silent.
pub(super) fn attempts(stores: &[SocketAddr], timeouts: Timeouts) -> Vec<(SocketAddr, Duration)> {
    let timeout = timeouts.store_read_ms().map(Duration::from_millis);
    timeout.iter().flat_map(|&timeout| stores.iter().map(move |&s| (s, timeout))).collect()
}

/// A pack coming from a store. Nothing has checked its bytes yet.
pub(super) struct Download {
    connection: Connection,
    frames: BulkReceiver,
    timeout: Duration,
}

impl Download {
    pub async fn start(
        access: &Access,
        store: SocketAddr,
        timeout: Duration,
        pack: PackId,
        wanted: Option<Vec<PartitionId>>,
    ) -> Result<Self, StoreError> {
        let key = BulkKey::random()?;
        let connection = ask(access, store, &Ask::Get(pack, wanted), &key, timeout).await?;
        let mut download = Self { connection, frames: BulkReceiver::new(&key), timeout };
        Frame::decode::<Verdict>(download.next_chunk().await?)?.map_err(StoreError::Remote)?;
        Ok(download)
    }

    pub async fn next_chunk(&mut self) -> Result<&[u8], StoreError> {
        within(self.timeout, self.frames.recv(&mut self.connection)).await
    }
}
