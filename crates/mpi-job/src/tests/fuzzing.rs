//! Fuzz targets. None may panic, whatever its input.

use std::os::unix::fs::FileExt;

use stencil_model::resident::Peers;
use stencil_model::{Buffer, PartitionId};
use stencil_mpi_rank::shared::{Common, Slot};

use crate::host::Host;
use crate::relay::Relay;
use crate::{Program, packets};

const RANKS: u32 = 3;

/// A mesh on which the same frame keeps arriving.
struct Mesh<'a>(&'a [u8]);

impl Peers for Mesh<'_> {
    fn worker_of(&self, _: PartitionId) -> Option<u32> {
        Some(1)
    }

    fn send(&mut self, _: u32, _: &[u8]) {}

    fn receive(&mut self, frames: &mut Vec<Buffer>) {
        frames.push(self.0.into());
    }

    fn is_abandoned(&self) -> bool {
        false
    }
}

/// A word that a rank writes over the positions of the rings, after a byte that says where. The rest
/// is both what that rank sends, and a frame from another worker.
pub fn packets(input: &[u8]) {
    let Some(([at, stray @ ..], frame)) = input.split_first_chunk::<9>() else { return };
    let (command, folder, variables) = Default::default();
    let host = Host::new(Program { ranks: RANKS, command, folder, variables, is_logged: false });
    let host = host.unwrap();
    let segment = host.segment();
    segment.outbox(0).push(&[frame]);
    let positions = size_of::<Common>() + RANKS as usize * size_of::<Slot>();
    host.file.write_all_at(stray, positions as u64 + 8 * u64::from(*at)).unwrap();
    _ = packets::take_sent(segment, 0, &mut Vec::new());

    let mut mesh = Mesh(frame);
    let ranks = (vec![None, None, Some(1)], [None, None].into_iter());
    let mut relay = Relay::new(segment, ranks, Some(&mut mesh));
    _ = relay.serve_mesh().and_then(|_| relay.serve_mesh());
}

#[test]
fn damaged_packets_and_rings_cause_no_panic() {
    use stencil_mpi_rank::shared::{Header, Report};
    let packet = |(from, to)| {
        let header = Header { from, to, len: 3, ..Header::default() };
        [bytemuck::bytes_of(&header), b"why"].concat()
    };
    let mut seeds = Vec::new();
    // These are the words of rank 0's outbox, and of the ring from rank 2 to it.
    for at in [0, 1, 8, 32, 33, 40, 255] {
        for (from, to, fill) in [(0, 2, 0), (0, 2, 0xff), (2, 0, 0), (2, 0, 0xff)] {
            let frame = [(from, to), (from, Report::Failed as u32)].map(packet).concat();
            seeds.push([&[at][..], &[fill; 8], &frame].concat());
        }
    }
    stencil_mangle::check("packets", packets, &seeds, 5000);
}
