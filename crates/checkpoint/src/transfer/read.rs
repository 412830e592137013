//! Fetching packs from whichever of their holders answers.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::TryFutureExt;
use futures_util::future::select_ok;
use parking_lot::Mutex;
use stencil_model::{Buffer, FieldId, PartitionId};
use stencil_net::{Access, BulkKey, BulkReceiver, Connection, Frame};
use stencil_protocol::worker::PackRead;
use stencil_protocol::{PackId, Timeouts};
use tokio::task::JoinSet;

use super::{Ask, Verdict, ask, within};
use crate::StoreError;
use crate::pack::{Decoder, file_name};

const READS_AT_ONCE: usize = 8;

/// Reads partitions from several stores at once, or names a pack of which no holder gave a sound
/// copy. Every byte returned has matched the checksum that its writer made. Each read is a task of its
/// own, so a runtime with several threads decrypts and checks them side by side.
pub async fn read_packs(
    access: &Access,
    timeouts: Timeouts,
    reads: &[PackRead],
) -> Result<Vec<(PartitionId, FieldId, Buffer)>, PackId> {
    let suspects = Arc::new(Mutex::new(BTreeSet::new()));
    let (mut waiting, mut running, mut partitions) = (reads.iter(), JoinSet::new(), Vec::new());
    loop {
        for read in waiting.by_ref().take(READS_AT_ONCE - running.len()) {
            let (access, read, suspects) = (access.clone(), read.clone(), suspects.clone());
            running.spawn(async move { read_pack(&access, timeouts, &read, &suspects).await });
        }
        match running.join_next().await {
            None => return Ok(partitions),
            Some(Ok(read)) => partitions.extend(read?),
            Some(Err(error)) => std::panic::resume_unwind(error.into_panic()),
        }
    }
}

/// `suspects` are holders that have failed another read, and are tried last.
async fn read_pack(
    access: &Access,
    timeouts: Timeouts,
    read: &PackRead,
    suspects: &Mutex<BTreeSet<SocketAddr>>,
) -> Result<Vec<(PartitionId, FieldId, Buffer)>, PackId> {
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
            Ok((store, download)) => match receive(download, read).await {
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
    mut download: Download,
    read: &PackRead,
) -> Result<Vec<(PartitionId, FieldId, Buffer)>, StoreError> {
    let mut decoder = Decoder::keeping(read.pack);
    while !decoder.is_whole() {
        decoder.feed(download.next_chunk().await?)?;
    }
    let partitions = decoder.finish()?;
    let asked: BTreeSet<_> = read.partitions.iter().collect();
    let given: BTreeSet<_> = partitions.iter().map(|it| &it.0).collect();
    if asked != given {
        return Err(StoreError::Remote("it sent other partitions than those asked for".into()));
    }
    Ok(partitions)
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
