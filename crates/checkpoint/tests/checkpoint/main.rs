//! The crate's tests, in one binary.

mod awaited;
mod export;
mod inventory;
mod links;
mod manifest;
mod packs;
mod routing;
mod schedule;
mod slow_disks;
mod spread;
mod store;
mod transfer;
mod world;

use std::net::SocketAddr;
use std::sync::Arc;

use stencil_checkpoint::Cuts;
use stencil_checkpoint::pack::{Contents, Partitions};
use stencil_model::{Buffer, FieldId, PartitionId};
use stencil_protocol::{CheckpointId, JobId, MachineName, PackId, ShardId};

const JOB: JobId = JobId(1);

fn pack_id(field: u32) -> PackId {
    PackId { job: JOB, checkpoint: CheckpointId(2), shard: ShardId(3), field: FieldId(field) }
}

/// Most of it is in field 0, and a little in field 1.
fn large_state() -> Cuts {
    Cuts::new(8 << 30, 2 << 30, &[(FieldId(0), 99), (FieldId(1), 1)])
}

fn machine(number: u16) -> MachineName {
    MachineName(format!("m{number}"))
}

fn address(number: u16) -> SocketAddr {
    ([10, 0, 0, 1], number).into()
}

/// Partitions 0, 1 and so on, of these lengths, no stretch of which is like another.
fn partitions(lens: &[usize]) -> Partitions {
    let mut state = 1_u64;
    let mut next = move || {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (state >> 56) as u8
    };
    let mut fill = |len| Buffer::from(&(0..len).map(|_| next()).collect::<Vec<_>>()[..]);
    (0..).map(PartitionId).zip(lens).map(|(id, &len)| (id, Arc::new(fill(len)))).collect()
}

/// These fields of such partitions.
fn bundle(fields: &[u32], lens: &[usize]) -> Contents {
    let places = fields.iter().flat_map(|&field| (0..lens.len() as u32).map(move |it| (it, field)));
    let all = places.zip(partitions(&lens.repeat(fields.len())));
    all.map(|((id, field), (_, data))| (PartitionId(id), FieldId(field), data)).collect()
}

fn owned(partitions: &Partitions) -> Vec<(PartitionId, Buffer)> {
    partitions.iter().map(|(id, data)| (*id, Buffer::clone(data))).collect()
}
