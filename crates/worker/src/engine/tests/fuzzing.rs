//! Fuzz targets. None may panic, whatever its input.

use stencil_protocol::peer::StreamSize;

use super::frame;
use super::partition::Partition;
use super::transfer::ArrivedPartition;

/// Frames from another worker, each after a byte with its length. Their payloads are taken for the
/// stream of a moving partition, whose sizes are the input's first two bytes.
pub fn frames(input: &[u8]) {
    let Some((&[description, total], mut input)) = input.split_first_chunk() else { return };
    let size = StreamSize { description: description.into(), total: total.into() };
    let mut partition = ArrivedPartition::new(size);
    while let Some((&length, rest)) = input.split_first() {
        let frame;
        (frame, input) = rest.split_at(rest.len().min(length.into()));
        if frame::decode(frame).is_some_and(|(_, payload)| partition.write(payload).is_none()) {
            return;
        }
    }
    partition.finish(&mut Partition::default());
}

#[test]
fn damaged_frames_cause_no_panic() {
    // Six numbers of assignment, tick and epoch come before the content's tag.
    let frame = |tag, fill| [&[55, 0, 0, 0, 0, 0, 0, tag][..], &[fill; 48]].concat();
    let seed = |tag, fill| [vec![40, 90], frame(tag, fill).repeat(2)].concat();
    let seeds: Vec<_> = (0..7).flat_map(|tag| [seed(tag, 0), seed(tag, 1)]).collect();
    stencil_mangle::check("frames", frames, &seeds, 10_000);
}
