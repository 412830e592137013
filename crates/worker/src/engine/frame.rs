//! The encoding of frames between workers: a header, then raw bytes.

use stencil_protocol::peer::Header;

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
