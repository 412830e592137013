//! The encoding of frames between workers: a header, then raw bytes.

use stencil_model::Buffer;
use stencil_protocol::peer::Header;

/// The bytes that follow a received frame's header.
pub enum Payload<'a> {
    /// They lie in the frame.
    Inline(&'a [u8]),
    /// They came in a buffer of their own.
    Attached(&'a mut Buffer),
}

impl Payload<'_> {
    /// Takes the bytes, with no copy if they have their own buffer.
    pub fn into_buffer(self) -> Buffer {
        match self {
            Self::Inline(bytes) => bytes.into(),
            Self::Attached(buffer) => std::mem::take(buffer),
        }
    }
}

impl std::ops::Deref for Payload<'_> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match self {
            Self::Inline(bytes) => bytes,
            Self::Attached(buffer) => buffer,
        }
    }
}

/// Overwrites `out` with the encoding of `header`.
pub fn encode(header: &Header, out: &mut Vec<u8>) {
    out.clear();
    postcard::to_io(header, out).expect("a header can always be encoded");
}

/// A whole frame.
pub fn join(header: &Header, payload: &[u8]) -> Vec<u8> {
    let mut frame = Vec::new();
    encode(header, &mut frame);
    frame.extend_from_slice(payload);
    frame
}

/// Splits a frame into its header and its payload.
pub fn decode(frame: &[u8]) -> Option<(Header, &[u8])> {
    postcard::take_from_bytes(frame).ok()
}
