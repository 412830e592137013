//! The work of a store's server. Each of these has a thread to itself, and blocks it on the disk,
//! so a chunk is decrypted, checked and written while it is in one core's cache.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use parking_lot::Mutex;
use stencil_model::PartitionId;
use stencil_net::{Access, BULK_FRAME_BYTES, BulkKey, BulkReceiver, BulkSender, Connection, Frame};
use stencil_protocol::node::FromNode;
use stencil_protocol::{PackId, Timeouts};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::compression::Codec;
use super::read::{Download, attempts};
use super::upload::{SILENCE_MAX, Upload};
use super::{Ask, Delivery, Offer, QUEUEING_MS, Verdict, within};
use crate::{Folder, Store, StoreError};

/// How many packs share a sync of the folder. Each keeps a file open until then.
const BATCH_MAX: usize = 4;
/// The scrubber reads so many chunks at each tick, which is at most 8 MiB a second.
const SCRUB_TICK: Duration = Duration::from_millis(250);
const SCRUB_CHUNKS: usize = 8;
/// The least time from the start of one pass to the start of the next.
const SCRUB_PERIOD: Duration = Duration::from_secs(5);
const CONFIRMATION_PERIOD: Duration = Duration::from_secs(2);
/// The longest rest between two searches for unlisted copies.
const SEARCH_REST_MAX: Duration = Duration::from_secs(30);

/// How often a store says that pieces are still arriving.
const NEWS_PERIOD: Duration = Duration::from_millis(500);

/// How many writes a store takes at once, if it may open enough files.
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
    /// What each connection stands for, by its peer's address.
    loads: Mutex<BTreeMap<SocketAddr, Load>>,
    told: Mutex<Instant>,
}

/// A number of bytes.
#[derive(Clone, Copy)]
enum Load {
    Arriving(u64),
    PassedOn(u64),
    /// What one of the machine's workers has left to send.
    Backlog(u64),
}

impl Writes {
    pub fn new(cores: usize, places: usize) -> Self {
        let turns = Semaphore::new(TURNS_PER_CORE * cores);
        let (loads, told) = (Mutex::default(), Instant::now().into());
        Self { places: Semaphore::new(places), turns, loads, told }
    }

    fn is_news_due(&self) -> bool {
        let mut told = self.told.lock();
        (told.elapsed() >= NEWS_PERIOD).then(|| *told = Instant::now()).is_some()
    }

    fn note(&self, connection: &Connection, load: Load) {
        self.loads.lock().insert(connection.peer_addr(), load);
    }

    /// The bytes that the machine has yet to send, and to receive. Each worker compares the first with
    /// its own, so only the one that is furthest behind counts.
    fn totals(&self) -> (u64, u64) {
        let (mut backlog, mut passed_on, mut arriving) = (0, 0_u64, 0_u64);
        for &load in self.loads.lock().values() {
            match load {
                Load::Arriving(bytes) => arriving = arriving.saturating_add(bytes),
                Load::PassedOn(bytes) => passed_on = passed_on.saturating_add(bytes),
                Load::Backlog(bytes) => backlog = bytes.max(backlog),
            }
        }
        (backlog.saturating_add(passed_on), arriving)
    }
}

/// Answers one connection.
pub async fn serve(
    store: &Store<Folder>,
    access: &Access,
    writes: &Writes,
    mut connection: Connection,
) {
    let (peer, connection) = (connection.peer_addr(), &mut connection);
    let request = within(SILENCE_MAX, async {
        connection.move_here()?;
        connection.recv().await
    });
    let outcome = match request.await {
        Ok((Ask::Put(offer, is_compressed), key)) => {
            take(store, writes, connection, &key, &offer, is_compressed).await
        }
        Ok((Ask::PassOn { offer, to, backlog, queueing_ms, is_compressed }, _)) => {
            let place = writes.places.try_acquire().ok().filter(|_| writes.totals().0 < backlog);
            let outcome = match place {
                None => Ok(Delivery::SourceBusy),
                Some(_place) => {
                    writes.note(connection, Load::PassedOn(offer.bytes));
                    tokio::select! {
                        outcome = pass_on(store, access, offer, to, (queueing_ms, is_compressed)) => outcome,
                        _ = connection.recv::<()>() => Err(stencil_net::Error::Closed.into()),
                    }
                }
            };
            let outcome = outcome.unwrap_or_else(|why| Delivery::Failed(why.to_string()));
            within(SILENCE_MAX, connection.send(&outcome)).await
        }
        Ok((Ask::Backlog, _)) => loop {
            // A worker that has stopped must not keep its store from taking pieces.
            match within(SILENCE_MAX, connection.recv()).await {
                Ok(bytes) => writes.note(connection, Load::Backlog(bytes)),
                Err(why) => break Err(why),
            }
        },
        Ok((Ask::Get(pack, wanted), key)) => send(store, connection, key, pack, wanted).await,
        Err(why) => Err(why),
    };
    writes.loads.lock().remove(&peer);
    if let Err(why) = outcome {
        tracing::debug!(%peer, %why, "a transfer ended early");
    }
}

/// Takes a piece if there is room for it, and otherwise says so at once.
async fn take(
    store: &Store<Folder>,
    writes: &Writes,
    connection: &mut Connection,
    key: &BulkKey,
    offer: &Offer,
    is_compressed: bool,
) -> Result<(), StoreError> {
    let (place, (backlog, arriving)) = (writes.places.try_acquire(), writes.totals());
    let admission =
        if place.is_ok() { store.admit(offer, backlog, arriving) } else { Err(Delivery::Busy) };
    if admission.is_err() {
        return within(SILENCE_MAX, connection.send(&admission)).await;
    }
    writes.note(connection, Load::Arriving(offer.bytes));
    within(SILENCE_MAX, connection.send(&admission)).await?;
    let outcome = receive(store, writes, connection, key, &offer.packs, is_compressed).await;
    within(SILENCE_MAX, connection.send(&verdict(&outcome))).await.and(outcome)
}

/// Sends packs from the disk to another store, a chunk at a time.
async fn pass_on(
    store: &Store<Folder>,
    access: &Access,
    offer: Offer,
    to: SocketAddr,
    manner: (u32, bool),
) -> Result<Delivery, StoreError> {
    let packs = offer.packs.clone();
    let mut upload = match Upload::begin(access, to, offer, manner).await? {
        Ok(upload) => upload,
        Err(refusal) => return Ok(refusal),
    };
    for pack in packs {
        let mut reader = store.read(pack, None)?;
        while let Some(chunk) = reader.next_chunk()? {
            upload.send(chunk).await?;
        }
    }
    upload.finish().await
}

async fn receive(
    store: &Store<Folder>,
    writes: &Writes,
    connection: &mut Connection,
    key: &BulkKey,
    packs: &[PackId],
    is_compressed: bool,
) -> Result<(), StoreError> {
    let (began, mut frames) = (Instant::now(), BulkReceiver::new(key));
    let mut codec = is_compressed.then(Codec::default);
    for batch in packs.chunks(BATCH_MAX) {
        let mut writers = Vec::new();
        for &pack in batch {
            let mut writer = store.write(pack)?;
            while !writer.is_whole() {
                // A slow disk must not fall ever further behind with pieces that have gone elsewhere.
                if connection.is_reset() {
                    return Err(stencil_net::Error::Closed.into());
                }
                frames.expect(connection, if is_compressed { 0 } else { writer.bytes_to_come() });
                let chunk = within(SILENCE_MAX, frames.recv(connection)).await?;
                let _turn = writes.turns.acquire().await;
                writer.append(codec.as_mut().map_or(Ok(chunk), |it| it.expand(chunk))?)?;
                if began.elapsed() >= NEWS_PERIOD && writes.is_news_due() {
                    store.report(FromNode::Arriving(pack));
                }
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
    let queueing_ms = if wanted.is_none() { QUEUEING_MS } else { 0 };
    while let Some(chunk) = reader.next_chunk()? {
        for piece in chunk.chunks(BULK_FRAME_BYTES) {
            connection.limit_queueing(queueing_ms);
            within(SILENCE_MAX, frames.seal(piece).send(connection)).await?;
        }
    }
    Ok(())
}

fn verdict<T>(outcome: &Result<T, StoreError>) -> Verdict {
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
