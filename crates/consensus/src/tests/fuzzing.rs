//! Fuzz targets. None may panic, whatever its input.

use openraft::raft::{SnapshotResponse, StreamAppendResult, VoteResponse};
use serde::de::DeserializeOwned;

use crate::LogId;
use crate::raft::messages::{Answer, Joined, Request};
use crate::raft::store::{Identity, snapshots};
use crate::raft::types::{Entry, Types, Vote};
use crate::rejoin::Report;
use crate::witness::{WitnessHello, WitnessQuery, WitnessRecord};

const DECODERS: [fn(&[u8]); 14] = [
    decode::<Request>,
    decode::<Report>,
    decode::<Joined>,
    decode::<WitnessHello>,
    decode::<WitnessQuery>,
    decode::<WitnessRecord>,
    decode::<Answer<StreamAppendResult<Types>>>,
    decode::<VoteResponse<Types>>,
    decode::<SnapshotResponse<Types>>,
    decode::<Entry>,
    decode::<Identity>,
    decode::<LogId>,
    decode::<Vote>,
    |body| drop(snapshots::decode([body, &snapshots::checksum(&[body])].concat().into())),
];

/// What members send or store, of the kind that the first byte gives.
pub fn raft(input: &[u8]) {
    if let Some((&kind, bytes)) = input.split_first() {
        DECODERS[usize::from(kind) % DECODERS.len()](bytes);
    }
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) {
    drop(postcard::from_bytes::<T>(bytes));
}

#[test]
fn damaged_records_cause_no_panic() {
    let kinds = (0..DECODERS.len() as u8).flat_map(|kind| (0..4).map(move |tag| [kind, tag]));
    let seeds = kinds.flat_map(|head| [0, 1].map(|fill| [&head[..], &[fill; 64]].concat()));
    stencil_mangle::check("raft", raft, &seeds.collect::<Vec<_>>(), 20_000);
}
