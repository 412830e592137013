//! Fuzz targets. None may panic, whatever its input.

use stencil_protocol::peer::Content;

use super::frame;
use super::handover::Parcel;

/// A bundle of frames from another worker, which may hold a moving partition.
pub fn frames(input: &[u8]) {
    let mut parcel = Parcel::default();
    for (header, payload) in frame::unbundle(input).filter_map(frame::decode) {
        match header.content {
            Content::Piece(_, field, offset) => parcel.add_piece(field, offset, payload),
            _ => drop(parcel.close(payload)),
        }
    }
}

#[test]
fn damaged_frames_cause_no_panic() {
    // Six numbers of seat, tick and epoch come before the content's tag.
    let seed = |tag, fill| {
        let mut bundle = Vec::new();
        (0..2).for_each(|_| frame::bundle(&mut bundle, &[0, 0, 0, 0, 0, 0, tag], &[fill; 48]));
        bundle
    };
    let seeds: Vec<_> = (0..6).flat_map(|tag| [seed(tag, 0), seed(tag, 1)]).collect();
    stencil_mangle::check("frames", frames, &seeds, 10_000);
}
