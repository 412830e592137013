//! The work of a store's server. Each of these has a thread to itself, and blocks it on the disk,
//! so a chunk is decrypted, checked and written while it is in one core's cache.

use std::net::SocketAddr;
use std::time::Duration;

use parking_lot::Mutex;
use stencil_model::PartitionId;
use stencil_net::{Access, BULK_FRAME_BYTES, BulkKey, BulkReceiver, BulkSender, Connection, Frame};
use stencil_protocol::{ASSUMED_BYTES_PER_MS, PackId, Timeouts};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::read::{Download, attempts};
use super::throttle::Throttle;
use super::{Admission, Request, WriteOutcome, within};
use crate::{Folder, Store, StoreError};

/// Longer than a writer waits for its other holders.
const SILENCE_MAX: Duration = Duration::from_secs(30);
/// How many packs share a sync of the folder. Each keeps a file open until then.
const BATCH_MAX: usize = 32;
/// The scrubber reads so many chunks at each tick, which is at most 8 MiB a second.
const SCRUB_TICK: Duration = Duration::from_millis(250);
const SCRUB_CHUNKS: usize = 8;
/// The least time from the start of one pass to the start of the next.
const SCRUB_PERIOD: Duration = Duration::from_secs(5);
const CONFIRMATION_PERIOD: Duration = Duration::from_secs(2);
/// The longest rest between two searches for unlisted copies.
const SEARCH_REST_MAX: Duration = Duration::from_secs(30);

/// How many writes a store takes at once.
pub const WRITES_MAX: usize = if cfg!(test) { 4 } else { 256 };
/// How many of them work at once, for each core. That keeps a disk busy. With dozens, the node's
/// heartbeat and the holder of any lock would wait behind them all (`journal/stalling-stores.md`).
const TURNS_PER_CORE: usize = 4;

/// The writes that a store is taking.
pub struct Writes {
    places: Semaphore,
    /// Held while a chunk is checked and written, and never while waiting for the network. They are
    /// given in order, so no write falls silent while others move.
    pub(super) turns: Semaphore,
    moved: Mutex<Instant>,
}

impl Writes {
    pub fn new(cores: usize) -> Self {
        let turns = Semaphore::new(TURNS_PER_CORE * cores);
        Self { places: Semaphore::new(WRITES_MAX), turns, moved: Mutex::new(Instant::now()) }
    }

    fn note_progress(&self) {
        *self.moved.lock() = Instant::now();
    }
}

/// Answers one connection.
pub async fn serve(store: &Store<Folder>, writes: &Writes, mut connection: Connection) {
    let request = within(SILENCE_MAX, async {
        connection.move_here()?;
        connection.recv().await
    });
    let outcome = match request.await {
        Ok((Request::Put(packs), key)) => admit(store, writes, &mut connection, &key, &packs).await,
        Ok((Request::Get(pack, wanted), key)) => {
            send(store, &mut connection, key, pack, wanted).await
        }
        Err(why) => Err(why),
    };
    if let Err(why) = outcome {
        tracing::debug!(peer = %connection.peer_addr(), %why, "a transfer ended early");
    }
}

/// Takes a write if there is room for it, and otherwise says so at once.
async fn admit(
    store: &Store<Folder>,
    writes: &Writes,
    connection: &mut Connection,
    key: &BulkKey,
    packs: &[PackId],
) -> Result<(), StoreError> {
    let Ok(_place) = writes.places.try_acquire() else {
        let is_moving = writes.moved.lock().elapsed() < SILENCE_MAX;
        let refusal = if is_moving { Admission::Busy } else { Admission::Stuck };
        return within(SILENCE_MAX, connection.send(&refusal)).await;
    };
    writes.note_progress();
    within(SILENCE_MAX, connection.send(&Admission::Ready)).await?;
    let outcome = receive(store, writes, connection, key, packs).await;
    within(SILENCE_MAX, connection.send(&verdict(&outcome))).await.and(outcome)
}

async fn receive(
    store: &Store<Folder>,
    writes: &Writes,
    connection: &mut Connection,
    key: &BulkKey,
    packs: &[PackId],
) -> Result<(), StoreError> {
    let mut frames = BulkReceiver::new(key);
    for batch in packs.chunks(BATCH_MAX) {
        let mut writers = Vec::new();
        for &pack in batch {
            let mut writer = store.write(pack)?;
            while !writer.is_whole() {
                frames.expect(connection, writer.bytes_to_come());
                let chunk = within(SILENCE_MAX, frames.recv(connection)).await?;
                let _turn = writes.turns.acquire().await;
                writer.append(chunk)?;
                writes.note_progress();
            }
            writers.push(writer);
        }
        store.commit(writers)?;
    }
    Ok(())
}

async fn send(
    store: &Store<Folder>,
    connection: &mut Connection,
    key: BulkKey,
    pack: PackId,
    wanted: Option<Vec<PartitionId>>,
) -> Result<(), StoreError> {
    let reader = store.read(pack, wanted.as_deref());
    let mut frames = BulkSender::new(key);
    let answer = Frame::encode(&verdict(&reader))?;
    within(SILENCE_MAX, frames.seal(answer.payload()).send(connection)).await?;
    let mut reader = reader?;
    let bytes = reader.stored_bytes();
    let deadline = Duration::from_millis(bytes / ASSUMED_BYTES_PER_MS);
    let mut pace = wanted.is_none().then(|| Throttle::new(bytes, deadline));
    while let Some(chunk) = reader.next_chunk()? {
        for piece in chunk.chunks(BULK_FRAME_BYTES) {
            within(SILENCE_MAX, frames.seal(piece).send(connection)).await?;
        }
        if let Some(pace) = &mut pace {
            pace.rest_after(chunk.len()).await;
        }
    }
    Ok(())
}

fn verdict<T>(outcome: &Result<T, StoreError>) -> WriteOutcome {
    outcome.as_ref().map(drop).map_err(StoreError::to_string)
}

/// Copies a pack from the first of `sources` that gives a sound one, and reports how that went.
pub async fn copy(store: &Store<Folder>, access: &Access, pack: PackId, sources: &[SocketAddr]) {
    let mut failure = StoreError::Missing;
    // The leader orders a copy again if it fails, so this need not be as patient as the cluster.
    for (source, timeout) in attempts(sources, Timeouts::default()) {
        if store.announce(pack) {
            return;
        }
        let attempt = async {
            let mut download = Download::start(access, source, timeout, pack, None).await?;
            let mut writer = store.write_repair(pack)?;
            while !writer.is_whole() {
                writer.append(download.next_chunk().await?)?;
            }
            store.commit(vec![writer])
        };
        match attempt.await {
            Err(why @ (StoreError::Net(_) | StoreError::Remote(_))) => {
                failure = StoreError::Remote(format!("cannot copy it from {source}: {why}"));
            }
            // The store has reported it.
            _ => return,
        }
    }
    store.report_not_stored(pack, &failure);
}

/// Looks for lost copies, slowly and for ever.
pub async fn scrub(store: &Store<Folder>) {
    let (mut asked_to_confirm, mut search_due) = (Instant::now(), Instant::now());
    loop {
        let (began, mut scrubber) = (Instant::now(), store.scrub());
        while (0..SCRUB_CHUNKS).all(|_| scrubber.step()) || began.elapsed() < SCRUB_PERIOD {
            sleep(SCRUB_TICK).await;
            if asked_to_confirm.elapsed() >= CONFIRMATION_PERIOD {
                store.check_presence();
                asked_to_confirm = Instant::now();
            }
            if let Some(began) = Some(Instant::now()).filter(|now| *now >= search_due) {
                store.find_unlisted();
                // A large copy with a bad sector must not keep the disk busy.
                let rest = (10 * began.elapsed()).clamp(CONFIRMATION_PERIOD, SEARCH_REST_MAX);
                search_due = Instant::now() + rest;
            }
        }
    }
}
