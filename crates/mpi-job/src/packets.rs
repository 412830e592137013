//! Checks the packets that a relay is given. Any rank can write over the memory that they pass.

use std::sync::atomic::Ordering::Relaxed;

use stencil_mpi_rank::shared::{Header, Report, Segment};

/// Replaces `packets` with those in a rank's outbox.
pub fn take_sent(segment: Segment<'_>, rank: u32, packets: &mut Vec<u8>) -> Result<(), String> {
    let outbox = segment.outbox(rank);
    let len = Some(outbox.available()).filter(|&len| len <= outbox.capacity());
    packets.resize(len.ok_or_else(overwritten)?, 0);
    outbox.pop(packets);
    check(segment, packets, false)
}

/// Fails unless `bytes` are whole packets, each a report or for a rank that `is_local` describes.
pub fn check(segment: Segment<'_>, bytes: &[u8], is_local: bool) -> Result<(), String> {
    let is_reader = |to| to < segment.size() && segment.slot(to).is_local.load(Relaxed) == is_local;
    let is_sound = |it: &Header| {
        let is_message = is_reader(it.to) && it.len as usize <= segment.packet_bytes_max();
        it.from < segment.size() && (is_message || Report::of(it).is_some())
    };
    let sound = Header::packets(bytes).take_while(|(header, _)| is_sound(header));
    let is_whole = sound.map(|(_, packet)| packet.len()).sum::<usize>() == bytes.len();
    is_whole.then_some(()).ok_or_else(overwritten)
}

fn overwritten() -> String {
    "the MPI program has overwritten the memory of its messages; look for a write beyond an array"
        .into()
}
