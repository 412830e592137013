//! Sending a worker's shards to their holders.

use std::hash::{BuildHasher, RandomState};
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::future::join_all;
use stencil_model::FieldId;
use stencil_net::{Access, BULK_FRAME_BYTES, BulkKey, BulkSender, CONNECT_TIMEOUT, Connection};
use stencil_protocol::worker::{Shard, ShardWrite};
use stencil_protocol::{JobId, PackId, Timeouts};
use tokio::sync::watch;
use tokio::task::{JoinSet, yield_now};
use tokio::time::{Instant, sleep};

use super::throttle::Throttle;
use super::{Admission, Request, WriteOutcome, ask, silent_for, within};
use crate::StoreError;
use crate::pack::{self, Encoder};

/// How long to wait while no holder answers. Then it is probably this process that is slow.
const SILENCE_MAX: Duration = CONNECT_TIMEOUT;
/// How long holders may take to sync, or all of them to make room for a chunk, on disks that many
/// writers share. Nothing else waits for this.
const SYNC_MAX: Duration = Duration::from_secs(300);
/// The first and the longest rest before a busy store is asked again.
const REST_MIN: Duration = Duration::from_millis(100);
const REST_MAX: Duration = Duration::from_secs(3);
/// About ten milliseconds of work.
const CHUNKS_IN_TURN: u64 = 32;

/// No holder took a shard. It says why, for each.
#[derive(Debug, thiserror::Error)]
#[error("no store took the checkpoint: {}", .0.join("; "))]
pub struct WriteError(Vec<String>);

/// Sends each shard's packs of `fields` to its holders, and waits until they have synced them.
/// Each shard is a task of its own, so a runtime with several threads sends them side by side.
///
/// A holder that fails or stalls is left behind, since the leader rebuilds missing copies from any
/// one. So success does not mean that the checkpoint is saved. Each buffer is released as soon as
/// it is sent. Dropping the future abandons the write.
pub async fn write_shard(
    access: &Access,
    timeouts: Timeouts,
    job: JobId,
    write: &ShardWrite,
    fields: Vec<(FieldId, pack::Partitions)>,
) -> Result<(), WriteError> {
    let mut sends = JoinSet::new();
    for shard in write.shards.clone() {
        let (access, write, part) = (access.clone(), write.clone(), part_of(&shard, &fields));
        sends.spawn(async move { send_shard(&access, timeouts, job, &write, &shard, part).await });
    }
    drop(fields);
    while let Some(sent) = sends.join_next().await {
        sent.unwrap_or_else(|error| Err(WriteError(vec![error.to_string()])))?;
    }
    Ok(())
}

/// The part of a worker's `fields` that is in `shard`.
pub fn part_of(
    shard: &Shard,
    fields: &[(FieldId, pack::Partitions)],
) -> Vec<(FieldId, pack::Partitions)> {
    let select = |all: &pack::Partitions| {
        all.iter().filter(|(id, _)| shard.partitions.contains(id)).cloned().collect()
    };
    fields.iter().map(|(field, all)| (*field, select(all))).collect()
}

async fn send_shard(
    access: &Access,
    timeouts: Timeouts,
    job: JobId,
    write: &ShardWrite,
    shard: &Shard,
    fields: Vec<(FieldId, pack::Partitions)>,
) -> Result<(), WriteError> {
    let id = |field| PackId { job, checkpoint: write.checkpoint, shard: shard.id, field };
    let request = Request::Put(fields.iter().map(|&(field, _)| id(field)).collect());
    let stall_max = Duration::from_millis(timeouts.store_stall_ms());
    let deadline = Instant::now() + Duration::from_millis(write.deadline_ms.into());
    let key = BulkKey::random().map_err(|why| WriteError(vec![why.to_string()]))?;
    let mut holders = await_turn(access, &shard.holders, &request, &key, stall_max).await;
    let mut frames = BulkSender::new(key);
    let total: usize = fields.iter().flat_map(|(_, all)| all).map(|(_, data)| data.len()).sum();
    let mut pace = Throttle::new(total as u64, deadline - Instant::now());
    let mut sent = 0;
    for (field, partitions) in fields {
        let mut encoder = Encoder::new(id(field), partitions);
        while let Some(chunk) = encoder.next_chunk() {
            for piece in chunk.chunks(BULK_FRAME_BYTES) {
                let frame = frames.seal(piece);
                let sends = holders.open.iter_mut().map(|(_, to)| within(SYNC_MAX, frame.send(to)));
                let outcomes = together(sends, stall_max).await;
                holders.keep_successful(outcomes)?;
            }
            pace.rest_after(chunk.len()).await;
            // A save at full speed must not keep the runtime's other tasks waiting.
            sent += 1;
            if sent % CHUNKS_IN_TURN == 0 {
                yield_now().await;
            }
        }
    }
    let verdicts = holders.open.iter_mut().map(|(_, from)| hear_verdict(from));
    let outcomes = join_all(verdicts).await;
    holders.keep_successful(outcomes)
}

async fn hear_verdict(from: &mut Connection) -> Result<(), StoreError> {
    within(SYNC_MAX, from.recv::<WriteOutcome>()).await?.map_err(StoreError::Remote)
}

/// Waits until the stores that work all have room at once. It keeps no place meanwhile, or two writers
/// could each have one that the other waits for. The leader decides when it has taken too long.
async fn await_turn(
    access: &Access,
    stores: &[SocketAddr],
    request: &Request,
    key: &BulkKey,
    stall_max: Duration,
) -> Holders {
    let dial = |&store| async move {
        let mut connection = ask(access, store, request, key, SILENCE_MAX).await?;
        Ok((within(SILENCE_MAX, connection.recv()).await?, connection))
    };
    let mut rest = REST_MIN;
    loop {
        let answers = together(stores.iter().map(dial), stall_max).await;
        let any_is = |wanted| answers.iter().flatten().any(|(it, _)| *it == wanted);
        if !any_is(Admission::Busy) && (any_is(Admission::Ready) || !any_is(Admission::Stuck)) {
            let mut holders = Holders::default();
            for (&store, answer) in stores.iter().zip(answers) {
                match answer {
                    Ok((Admission::Ready, connection)) => holders.open.push((store, connection)),
                    Ok(_) => {
                        let why = StoreError::Remote("its disk has stopped taking writes".into());
                        holders.failures.push(failure(store, &why));
                    }
                    Err(why) => holders.failures.push(failure(store, &why)),
                }
            }
            return holders;
        }
        drop(answers);
        // Writers that were turned away together should not come back together.
        let share = RandomState::new().hash_one(rest) as f64 / u64::MAX as f64;
        sleep(rest.mul_f64(0.5 + share / 2.0)).await;
        rest = REST_MAX.min(2 * rest);
    }
}

/// Takes a step with each holder, and fails those that fall too far behind the first to succeed.
async fn together<T>(
    steps: impl Iterator<Item = impl Future<Output = Result<T, StoreError>>>,
    stall_max: Duration,
) -> Vec<Result<T, StoreError>> {
    let has_succeeded = &watch::Sender::new(false);
    join_all(steps.map(|step| async move {
        let left_behind = async {
            drop(has_succeeded.subscribe().wait_for(|&any| any).await);
            sleep(stall_max).await;
        };
        tokio::select! {
            biased;
            outcome = step => outcome.inspect(|_| _ = has_succeeded.send_replace(true)),
            () = left_behind => Err(silent_for(stall_max)),
        }
    }))
    .await
}

#[derive(Default)]
struct Holders {
    open: Vec<(SocketAddr, Connection)>,
    failures: Vec<String>,
}

impl Holders {
    /// Takes an outcome for each open holder, and fails if none is left.
    fn keep_successful(&mut self, outcomes: Vec<Result<(), StoreError>>) -> Result<(), WriteError> {
        let mut outcomes = outcomes.into_iter();
        self.open.retain(|&(store, _)| {
            let Some(Err(why)) = outcomes.next() else { return true };
            self.failures.push(failure(store, &why));
            false
        });
        if self.open.is_empty() { Err(WriteError(self.failures.clone())) } else { Ok(()) }
    }
}

fn failure(store: SocketAddr, why: &StoreError) -> String {
    tracing::warn!(%store, %why, "a store did not take a checkpoint");
    format!("{store}: {why}")
}
