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

/// What [`bundle`] adds to a frame.
pub const BUNDLING_BYTES: usize = size_of::<u32>();

/// Appends a frame, given in two parts, to a list of frames.
pub fn bundle(frames: &mut Vec<u8>, head: &[u8], tail: &[u8]) {
    frames.extend_from_slice(&((head.len() + tail.len()) as u32).to_le_bytes());
    frames.extend_from_slice(head);
    frames.extend_from_slice(tail);
}

/// The frames that [`bundle`] put in a list.
pub fn unbundle(mut frames: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (length, rest) = frames.split_first_chunk()?;
        let frame;
        (frame, frames) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        Some(frame)
    })
}
