//! Carries out a worker's save: the transfers that its [`Router`] chooses.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use stencil_model::FieldId;
use stencil_net::{Access, BulkKey};
use stencil_protocol::worker::ShardWrite;
use stencil_protocol::{JobId, Timeouts};
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet, yield_now};
use tokio::time::{Instant, sleep, sleep_until};

use super::upload::{DIAL_MAX, SYNC_MAX, Upload};
use super::{Ask, Delivery, Offer, Piece, Router, Transfer, ask, silent_for, within};
use crate::StoreError;
use crate::pack::{self, Encoder};

/// About ten milliseconds of work.
const CHUNKS_IN_TURN: u64 = 32;

/// No store took some piece. It says why, for each.
#[derive(Debug, thiserror::Error)]
#[error("no store took the checkpoint: {}", .0.join("; "))]
pub struct WriteError(Vec<String>);

/// What the transfers of one save share.
struct Save {
    access: Access,
    stores: Vec<SocketAddr>,
    own: Option<usize>,
    /// How long a store may be silent, once another machine has the piece.
    stall_max: Duration,
    queueing_ms: u32,
}

/// A piece that lacks copies, and the tasks that are making them.
struct Unfinished {
    piece: Arc<Piece>,
    has_left: watch::Sender<bool>,
    tasks: Vec<AbortHandle>,
}

/// Sends `fields` in pieces, and waits until each is synced on enough stores. Each transfer is a
/// task of its own, so a runtime with several threads makes them side by side.
///
/// A store that fails or stalls is left behind, and the leader rebuilds missing copies from any one.
/// So success does not mean that the checkpoint is saved. Each buffer is released as soon as its piece
/// is done. Dropping the future abandons the write.
pub async fn write_shard(
    access: &Access,
    timeouts: Timeouts,
    job: JobId,
    write: &ShardWrite,
    fields: Vec<(FieldId, pack::Partitions)>,
) -> Result<(), WriteError> {
    let pieces = Piece::all_of(job, write, &fields);
    drop(fields);
    let (began, mut router) =
        (Instant::now(), Router::new(write, pieces.iter().map(|it| it.bytes), 0));
    let now_ms = || began.elapsed().as_millis() as u64;
    let own = write.is_first_store_own.then_some(0);
    let save = Arc::new(Save {
        access: access.clone(),
        stores: write.stores.clone(),
        own,
        stall_max: Duration::from_millis(timeouts.store_stall_ms()),
        queueing_ms: write.deadline_ms,
    });
    let (backlog, mut reporter) = (watch::Sender::new(router.backlog()), JoinSet::new());
    if let Some(own) = own.filter(|_| pieces.len() > 1) {
        reporter.spawn(report_backlog(access.clone(), write.stores[own], backlog.subscribe()));
    }
    let unfinished = |piece: Piece| {
        Some(Unfinished { piece: piece.into(), has_left: watch::Sender::new(false), tasks: vec![] })
    };
    let mut pieces = Vec::from_iter(pieces.into_iter().map(unfinished));
    let (mut tasks, mut failures) = (JoinSet::new(), Vec::new());
    while !router.is_over() {
        let asked_ms = now_ms();
        while let Some(transfer) = router.next(asked_ms) {
            let it = pieces[transfer.piece].as_mut().expect("a piece that is done goes nowhere");
            let work = save.clone().run(
                transfer,
                it.piece.clone(),
                router.helper_backlog_max(),
                it.has_left.subscribe(),
            );
            it.tasks.push(tasks.spawn(async move { (transfer, work.await) }));
        }
        let wake = router.wake_at_ms(asked_ms).map(|ms| began + Duration::from_millis(ms));
        let (transfer, outcome) = tokio::select! {
            Some(ended) = tasks.join_next() => match ended {
                Ok(ended) => ended,
                Err(error) if error.is_cancelled() => continue,
                Err(error) => return Err(WriteError(vec![error.to_string()])),
            },
            () = sleep_until(wake.unwrap_or_else(|| Instant::now() + SYNC_MAX)) => continue,
        };
        if let Delivery::Failed(why) = &outcome {
            let (store, from) =
                (write.stores[transfer.to], transfer.from.map(|it| write.stores[it]));
            tracing::warn!(%store, ?from, %why, "a store did not take a piece of a checkpoint");
            failures.push(format!("{store}: {why}"));
        }
        tracing::debug!(?transfer, ?outcome, ms = now_ms(), "a transfer ended");
        router.on_outcome(transfer, &outcome, now_ms());
        backlog.send_replace(router.backlog());
        for (index, piece) in pieces.iter_mut().enumerate() {
            piece.iter().for_each(|it| _ = it.has_left.send_replace(router.has_left(index)));
            let done = piece.take_if(|_| router.is_done(index));
            done.iter().flat_map(|it| &it.tasks).for_each(AbortHandle::abort);
        }
    }
    // Their buffers are released only once the tasks have ended.
    tasks.shutdown().await;
    failures.dedup();
    let is_whole = (0..pieces.len()).all(|piece| router.has_copy(piece));
    is_whole.then_some(()).ok_or(WriteError(failures))
}

/// Keeps the machine's own store told how much is left to send, so that it takes on no more meanwhile.
async fn report_backlog(
    access: Access,
    store: SocketAddr,
    mut backlog: watch::Receiver<u64>,
) -> Result<(), StoreError> {
    let mut connection = ask(&access, store, &Ask::Backlog, &BulkKey::random()?, DIAL_MAX).await?;
    loop {
        let bytes = *backlog.borrow_and_update();
        connection.send(&bytes).await?;
        if backlog.wait_for(|&it| it != bytes).await.is_err() {
            return Ok(());
        }
    }
}

impl Save {
    async fn run(
        self: Arc<Self>,
        Transfer { from, to, claim, .. }: Transfer,
        piece: Arc<Piece>,
        backlog: u64,
        has_left: watch::Receiver<bool>,
    ) -> Delivery {
        let is_local = (from, Some(to)) == (None, self.own) || self.stores[to].ip().is_loopback();
        let is_compressed = !is_local && piece.shrinks();
        let offer = Offer { packs: piece.ids(), bytes: piece.bytes, claim };
        let outcome = match from {
            Some(from) => {
                let (to, queueing_ms) = (self.stores[to], self.queueing_ms);
                let request = Ask::PassOn { offer, to, backlog, queueing_ms, is_compressed };
                self.pass_on(self.stores[from], &request).await
            }
            None => self.send(offer, to, &piece, is_compressed, has_left).await,
        };
        outcome.unwrap_or_else(|why| Delivery::Failed(why.to_string()))
    }

    async fn pass_on(&self, from: SocketAddr, request: &Ask) -> Result<Delivery, StoreError> {
        let mut connection =
            ask(&self.access, from, request, &BulkKey::random()?, DIAL_MAX).await?;
        within(SYNC_MAX, connection.recv()).await
    }

    async fn send(
        &self,
        offer: Offer,
        to: usize,
        piece: &Piece,
        is_compressed: bool,
        mut has_left: watch::Receiver<bool>,
    ) -> Result<Delivery, StoreError> {
        let queueing_ms = if Some(to) == self.own { 0 } else { self.queueing_ms };
        let begin =
            Upload::begin(&self.access, self.stores[to], offer, (queueing_ms, is_compressed));
        let mut upload = match self.unless_stalled(&mut has_left, begin).await? {
            Ok(upload) => upload,
            Err(refusal) => return Ok(refusal),
        };
        let mut sent = 0;
        for (id, partitions) in &piece.packs {
            let mut encoder = Encoder::new(*id, partitions.clone());
            while let Some(chunk) = encoder.next_chunk() {
                self.unless_stalled(&mut has_left, upload.send(chunk)).await?;
                // A save must not keep the runtime's other tasks waiting.
                sent += 1;
                if sent % CHUNKS_IN_TURN == 0 {
                    yield_now().await;
                }
            }
        }
        upload.finish().await
    }

    /// While no other machine has the piece, it is probably this one that is slow, so the step may take longer.
    async fn unless_stalled<T>(
        &self,
        has_left: &mut watch::Receiver<bool>,
        step: impl Future<Output = Result<T, StoreError>>,
    ) -> Result<T, StoreError> {
        let stalled = async {
            drop(has_left.wait_for(|&it| it).await);
            sleep(self.stall_max).await;
        };
        tokio::select! {
            biased;
            outcome = step => outcome,
            () = stalled => Err(silent_for(self.stall_max)),
        }
    }
}
