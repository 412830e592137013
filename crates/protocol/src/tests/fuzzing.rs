//! Fuzz targets. None may panic, whatever its input.

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::environment::{HEADING, NOTE, Variables};
use crate::{client, node, peer, worker};

const DECODERS: [fn(&[u8]); 13] = [
    round_trip::<client::Request>,
    round_trip::<client::Reply>,
    round_trip::<client::FromDriver>,
    round_trip::<client::ToDriver>,
    round_trip::<worker::FromWorker>,
    round_trip::<worker::ToWorker>,
    round_trip::<node::FromNode>,
    round_trip::<node::ToNode>,
    round_trip::<peer::Header>,
    |outbox| stencil_model::messages::iter(outbox).for_each(drop),
    // These lie too deep in their messages for the seeds to reach each kind.
    round_trip::<worker::Order>,
    round_trip::<peer::Content>,
    variables,
];

/// A message of the kind that the first byte gives.
pub fn messages(input: &[u8]) {
    if let Some((&kind, message)) = input.split_first() {
        DECODERS[usize::from(kind) % DECODERS.len()](message);
    }
}

/// The piece of code in which a job keeps its driver's environment.
fn variables(body: &[u8]) {
    let piece = [NOTE, HEADING, body].concat().into();
    if let Some(kept) = Variables::kept_in([piece].iter()) {
        _ = kept.restore(&Default::default());
    }
}

/// What can be decoded can be passed on, and is then decoded the same.
fn round_trip<T: Serialize + DeserializeOwned>(bytes: &[u8]) {
    if let Ok(message) = postcard::from_bytes::<T>(bytes) {
        let again = postcard::to_stdvec(&message).unwrap();
        assert_eq!(
            postcard::to_stdvec(&postcard::from_bytes::<T>(&again).unwrap()).unwrap(),
            again
        );
    }
}

#[test]
fn damaged_messages_cause_no_panic() {
    // Zeros and ones decode as almost anything, with empty lists or with lists of one.
    let kinds = (0..DECODERS.len() as u8).flat_map(|kind| (0..24).map(move |tag| [kind, tag]));
    let seeds = kinds.flat_map(|head| [0, 1].map(|fill| [&head[..], &[fill; 96]].concat()));
    stencil_mangle::check("messages", messages, &seeds.collect::<Vec<_>>(), 50_000);
}
