//! Frames: a little-endian 32-bit length, then that many bytes.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Error;

/// The longest payload that a connection carries unless told otherwise.
pub const DEFAULT_FRAME_LIMIT: usize = 256 << 20;
/// That from a controller to a client or a worker. One message brings those all of a job's code.
pub(crate) const CONTROLLER_FRAME_LIMIT: usize = 1 << 30;

pub(crate) const HEADER_BYTES: usize = 4;
/// How far a buffer may run ahead of the first bytes received for it.
const RESERVE_BYTES_MIN: usize = 64 << 10;
/// The largest empty buffer that is kept for reuse.
pub(crate) const SPARE_BYTES_MAX: usize = 8 << 20;

/// A message encoded once, to be sent on any number of connections. Clones share the bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame(pub(crate) Bytes);

impl Frame {
    /// Encodes a message for [`Connection::recv`](crate::Connection::recv).
    pub fn encode(message: &(impl Serialize + ?Sized)) -> Result<Self, Error> {
        Self::seal(postcard::to_extend(message, vec![0; HEADER_BYTES]).map_err(Error::Encode)?)
    }

    /// Decodes a payload, which must hold one `T` and nothing more.
    pub fn decode<T: DeserializeOwned>(payload: &[u8]) -> Result<T, Error> {
        match postcard::take_from_bytes(payload).map_err(Error::Decode)? {
            (message, []) => Ok(message),
            _ => Err(Error::Decode(postcard::Error::DeserializeBadEncoding)),
        }
    }

    /// The bytes after the length prefix.
    pub fn payload(&self) -> &[u8] {
        &self.0[HEADER_BYTES..]
    }

    /// The frame's size with its length prefix, before encryption.
    pub fn wire_len(&self) -> usize {
        self.0.len()
    }

    fn seal(mut bytes: Vec<u8>) -> Result<Self, Error> {
        let header = header(bytes.len() - HEADER_BYTES, usize::MAX)?;
        bytes[..HEADER_BYTES].copy_from_slice(&header);
        Ok(Self(bytes.into()))
    }
}

/// The prefix for a payload of `len` bytes.
pub(crate) fn header(len: usize, limit: usize) -> Result<[u8; HEADER_BYTES], Error> {
    check_len(len, limit.min(u32::MAX as usize)).map(|len| (len as u32).to_le_bytes())
}

pub(crate) fn check_len(len: usize, limit: usize) -> Result<usize, Error> {
    if len > limit { Err(Error::FrameTooLarge { len, limit }) } else { Ok(len) }
}

/// Finds frames in a stream that arrives in arbitrary pieces.
///
/// Memory follows the bytes that have arrived, never the length that a peer claims.
pub(crate) struct Deframer {
    pub limit: usize,
    header: [u8; HEADER_BYTES],
    header_len: usize,
    payload: Vec<u8>,
}

impl Deframer {
    pub fn new(limit: usize) -> Self {
        Self { limit, header: [0; HEADER_BYTES], header_len: 0, payload: Vec::new() }
    }

    /// Consumes `input` up to the end of the current frame, and says whether that is complete.
    pub fn absorb(&mut self, input: &mut &[u8]) -> Result<bool, Error> {
        self.header_len += fill(&mut self.header[self.header_len..], input);
        if self.header_len < HEADER_BYTES {
            return Ok(false);
        }
        let missing = self.claimed_len(self.header)? - self.payload.len();
        let (piece, rest) = input.split_at(missing.min(input.len()));
        *input = rest;
        if piece.len() > self.payload.capacity() - self.payload.len() {
            let step = (3 * self.payload.len()).max(piece.len()).max(RESERVE_BYTES_MIN);
            self.payload.reserve_exact(step.min(missing));
        }
        self.payload.extend_from_slice(piece);
        Ok(piece.len() == missing)
    }

    /// Takes the frame that [`Self::absorb`] completed.
    pub fn take(&mut self) -> Vec<u8> {
        self.header_len = 0;
        std::mem::take(&mut self.payload)
    }

    /// Consumes all of `input`, and delivers each frame that it completes. A frame that lies
    /// wholly within `input` is not copied, and the others reuse one buffer.
    pub fn feed(
        &mut self,
        mut input: &[u8],
        deliver: &mut impl FnMut(&[u8]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        while !input.is_empty() {
            if self.header_len == 0
                && let Some((header, rest)) = input.split_first_chunk()
                && let Some((payload, rest)) = rest.split_at_checked(self.claimed_len(*header)?)
            {
                deliver(payload)?;
                input = rest;
            } else if self.absorb(&mut input)? {
                deliver(&self.payload)?;
                self.header_len = 0;
                recycle(&mut self.payload);
            }
        }
        Ok(())
    }

    fn claimed_len(&self, header: [u8; HEADER_BYTES]) -> Result<usize, Error> {
        check_len(u32::from_le_bytes(header) as usize, self.limit)
    }
}

/// Moves as many bytes as fit from the front of `input` to `target`, and returns their number.
pub(crate) fn fill(target: &mut [u8], input: &mut &[u8]) -> usize {
    let (piece, rest) = input.split_at(target.len().min(input.len()));
    target[..piece.len()].copy_from_slice(piece);
    *input = rest;
    piece.len()
}

/// Empties a buffer, keeping its memory unless some rare, huge frame made it grow.
pub(crate) fn recycle(buffer: &mut Vec<u8>) {
    buffer.clear();
    if buffer.capacity() > SPARE_BYTES_MAX {
        *buffer = Vec::new();
    }
}

#[cfg(test)]
mod testing {
    use super::*;

    impl Frame {
        /// Copies a payload for [`Connection::recv_bytes`](crate::Connection::recv_bytes).
        pub(crate) fn from_bytes(payload: &[u8]) -> Result<Self, Error> {
            Self::seal([&[0; HEADER_BYTES], payload].concat())
        }
    }
}
