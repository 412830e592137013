//! Bulk data, which passes by TLS's record layer and its copies.
//!
//! The dialer of a [`Connection`] makes a [`BulkKey`] and sends it inside TLS. One direction of the
//! socket then carries only frames that are sealed with that key. A frame is sealed once, however many
//! connections it goes to, and is opened in place. `docs/threat-model.md` has the argument.
//!
//! TLS reads ahead, so the first frame may be sent only once the receiver is known to have read all
//! that TLS has sent it: that is, after hearing its answer to that.

use std::io::{self, IoSlice};
use std::pin::Pin;

use rustix::rand::{GetRandomFlags, getrandom};
use serde::{Deserialize, Serialize};
use stencil_model::Buffer;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::frame::{self, HEADER_BYTES};
use crate::mesh::cipher::{Opener, Sealer, TAG_BYTES};
use crate::{Connection, Error, socket};

/// The most that one frame holds.
pub const BULK_FRAME_BYTES: usize = 256 << 10;
/// How much a receiver lets gather before it wakes, if it can. Waking costs more than decrypting.
const GATHER_BYTES: usize = 1 << 20;

/// The secret of one stream of frames. Only one [`BulkSender`] may ever be made from it.
#[derive(Serialize, Deserialize)]
pub struct BulkKey([u8; 32]);

impl BulkKey {
    /// A new secret.
    pub fn random() -> Result<Self, Error> {
        let mut key = [0; 32];
        getrandom(&mut key, GetRandomFlags::empty()).map_err(io::Error::from)?;
        Ok(Self(key))
    }
}

/// Seals a stream's frames.
pub struct BulkSender {
    sealer: Sealer,
    frame: Buffer,
}

impl BulkSender {
    /// The sender of the stream with this key.
    pub fn new(key: BulkKey) -> Self {
        Self { sealer: Sealer::new(&key.0), frame: Buffer::default() }
    }

    /// Makes the next frame, of at most [`BULK_FRAME_BYTES`]. Each receiver must be sent every frame.
    pub fn seal(&mut self, payload: &[u8]) -> BulkFrame<'_> {
        assert!(payload.len() <= BULK_FRAME_BYTES, "a bulk frame is too long");
        self.frame.assign(payload);
        self.sealer.seal(&mut self.frame);
        BulkFrame(&self.frame)
    }
}

/// A sealed frame.
#[derive(Clone, Copy)]
pub struct BulkFrame<'a>(&'a [u8]);

impl BulkFrame<'_> {
    /// Sends it. If this fails or is cancelled, the connection can send no more.
    pub async fn send(self, to: &mut Connection) -> Result<(), Error> {
        let header = frame::header(self.0.len(), usize::MAX)?;
        let mut slices = &mut [IoSlice::new(&header), IoSlice::new(self.0)][..];
        while !slices.is_empty() {
            let write = to
                .stream()
                .on_socket(|socket, cx| Pin::new(socket).poll_write_vectored(cx, slices));
            match write.await? {
                0 => return Err(Error::Closed),
                written => IoSlice::advance_slices(&mut slices, written),
            }
        }
        Ok(())
    }
}

/// Opens a stream's frames.
pub struct BulkReceiver {
    opener: Opener,
    is_gathering: bool,
    frame: Buffer,
}

impl BulkReceiver {
    /// A receiver of the stream with this key.
    pub fn new(key: &BulkKey) -> Self {
        Self { opener: Opener::new(&key.0), is_gathering: false, frame: Buffer::default() }
    }

    /// Notes that at least `bytes` will be sent without waiting for an answer, so that the next frame
    /// may wait for a few more. Once called, it must be called before each frame.
    pub fn expect(&mut self, from: &Connection, bytes: u64) {
        let gathers = bytes >= (BULK_FRAME_BYTES + GATHER_BYTES) as u64;
        if std::mem::replace(&mut self.is_gathering, gathers) != gathers {
            let least = if gathers { GATHER_BYTES } else { 1 };
            from.stream().with_socket(|it| socket::wake_after(it.writer().as_ref(), least));
        }
    }

    /// The next frame's payload. If this fails or is cancelled, the connection can receive no more.
    pub async fn recv(&mut self, from: &mut Connection) -> Result<&[u8], Error> {
        let mut header = [0; HEADER_BYTES];
        fill(from, &mut header).await?;
        let len = u32::from_le_bytes(header) as usize;
        self.frame.resize(frame::check_len(len, BULK_FRAME_BYTES + TAG_BYTES)?);
        fill(from, &mut self.frame).await?;
        self.opener.open(&mut self.frame)?;
        Ok(&self.frame)
    }
}

async fn fill(from: &mut Connection, bytes: &mut [u8]) -> Result<(), Error> {
    let mut bytes = ReadBuf::new(bytes);
    while let missing @ 1.. = bytes.remaining() {
        // The socket itself, since to read ahead would cost a copy.
        let read = from.stream().on_socket(|socket, cx| {
            Pin::new(&mut socket.reader_mut().socket).poll_read(cx, &mut bytes)
        });
        read.await?;
        if bytes.remaining() == missing {
            return Err(Error::Closed);
        }
    }
    Ok(())
}
