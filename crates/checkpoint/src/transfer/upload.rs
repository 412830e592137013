//! A piece on its way to one store, from a worker or from a store that passes it on.

use std::net::SocketAddr;
use std::time::Duration;

use stencil_net::{Access, BULK_FRAME_BYTES, BulkKey, BulkSender, CONNECT_TIMEOUT, Connection};

use super::compression::{BLOCK_BYTES, Codec};
use super::{Admission, Ask, Delivery, Offer, Verdict, ask, within};
use crate::StoreError;

/// How long a store may take to answer an offer.
pub(super) const DIAL_MAX: Duration = CONNECT_TIMEOUT;
/// How long either end waits for the other to take or give a chunk. The socket waits no longer.
pub(super) const SILENCE_MAX: Duration = Duration::from_secs(30);
/// How long a store may take to sync, on a disk that many writers share.
pub(super) const SYNC_MAX: Duration = Duration::from_secs(300);

pub(super) struct Upload {
    connection: Connection,
    frames: BulkSender,
    codec: Option<Codec>,
    queueing_ms: u32,
}

impl Upload {
    /// Makes the offer. The inner error is the store's refusal. For `queueing_ms`, see
    /// [`Connection::limit_queueing`].
    pub async fn begin(
        access: &Access,
        store: SocketAddr,
        offer: Offer,
        (queueing_ms, is_compressed): (u32, bool),
    ) -> Result<Result<Self, Delivery>, StoreError> {
        let (key, codec) = (BulkKey::random()?, is_compressed.then(Codec::default));
        let mut connection =
            ask(access, store, &Ask::Put(offer, is_compressed), &key, DIAL_MAX).await?;
        let admission: Admission = within(DIAL_MAX, connection.recv()).await?;
        connection.reset_when_dropped();
        Ok(admission.map(|()| Self {
            connection,
            frames: BulkSender::new(key),
            codec,
            queueing_ms,
        }))
    }

    /// Sends the next bytes of a pack.
    pub async fn send(&mut self, chunk: &[u8]) -> Result<(), StoreError> {
        for part in chunk.chunks(if self.codec.is_some() { BLOCK_BYTES } else { BULK_FRAME_BYTES })
        {
            let part = self.codec.as_mut().map_or(part, |codec| codec.compress(part));
            self.connection.limit_queueing(self.queueing_ms);
            within(SILENCE_MAX, self.frames.seal(part).send(&mut self.connection)).await?;
        }
        Ok(())
    }

    /// Waits until the store has synced all the packs.
    pub async fn finish(mut self) -> Result<Delivery, StoreError> {
        let verdict: Verdict = within(SYNC_MAX, self.connection.recv()).await?;
        Ok(verdict.map_or_else(Delivery::Failed, |()| Delivery::Stored))
    }
}
