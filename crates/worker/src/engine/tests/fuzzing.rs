//! Fuzz targets. None may panic, whatever its input.

use stencil_protocol::peer::Content;

use super::frame;
use super::partition_transfer::IncomingPartition;

/// Frames from another worker, each after a byte with its length. They may hold a moving partition.
pub fn frames(mut input: &[u8]) {
    let mut incoming_partition = IncomingPartition::default();
    while let Some((&length, rest)) = input.split_first() {
        let frame;
        (frame, input) = rest.split_at(rest.len().min(length.into()));
        let Some((header, payload)) = frame::decode(frame) else { continue };
        match header.content {
            Content::Piece { of, offset, .. } => incoming_partition.add_piece(of, offset, payload),
            _ => drop(incoming_partition.close(payload)),
        }
    }
}

#[test]
fn damaged_frames_cause_no_panic() {
    // Six numbers of assignment, tick and epoch come before the content's tag.
    let seed = |tag, fill| [&[55, 0, 0, 0, 0, 0, 0, tag][..], &[fill; 48]].concat().repeat(2);
    let seeds: Vec<_> = (0..6).flat_map(|tag| [seed(tag, 0), seed(tag, 1)]).collect();
    stencil_mangle::check("frames", frames, &seeds, 10_000);
}
