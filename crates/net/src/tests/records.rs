//! The mesh's records under attack, with no sockets, so that every offset can be tried.

use mio::Token;
use stencil_model::Buffer;

use super::pattern;
use crate::fuzzing::{SECRET, receive};
use crate::mesh::cipher::{Opener, Sealer};
use crate::mesh::inbound::{Streams, preamble};
use crate::mesh::opening::MeshId;
use crate::mesh::queue::Queue;
use crate::mesh::record::{Record, RecordWriter};

const LINK: Token = Token(5);

/// The sizes of the frames in each record of a conversation. Those of odd size are attached.
const SIZES: [&[usize]; 4] = [&[0, 10], &[33, 4, 33, 1], &[20], &[20]];

/// The frames of the conversation's first `count` records. No two are alike.
fn frames(count: usize) -> Vec<Vec<u8>> {
    let sizes = SIZES[..count].iter().copied().flatten();
    sizes.enumerate().map(|(index, size)| pattern(index + size).split_off(index)).collect()
}

fn records() -> Vec<Record> {
    let (mut queue, mut frames) = (Queue::default(), frames(SIZES.len()).into_iter());
    let record = |sizes: &[usize]| {
        for frame in frames.by_ref().take(sizes.len()) {
            match frame.len() % 2 {
                0 => queue.push(&[&frame], None),
                _ => queue.push(&[&frame[..1]], Some(&mut frame[1..].into())),
            }
        }
        queue.pop().unwrap()
    };
    SIZES.map(record).into()
}

/// Takes all that a writer has to write, a few bytes at a time.
pub(super) fn written(writer: &mut RecordWriter) -> Vec<u8> {
    let mut bytes = Vec::new();
    let sink = |slices: &[std::io::IoSlice<'_>]| {
        let before = bytes.len();
        bytes.extend(slices.iter().flat_map(|slice| slice.iter()).take(7));
        Ok(Some(bytes.len() - before))
    };
    assert!(writer.write(sink).unwrap());
    bytes
}

/// A connection on which `records` were sent, and the bytes of its preamble and of each of them.
fn send(
    secret: &[u8; 32],
    first: usize,
    records: impl IntoIterator<Item = Record>,
) -> (RecordWriter, Vec<Vec<u8>>) {
    let mut writer = RecordWriter::new(Sealer::new(secret));
    let records = records.into_iter().map(|record| (record, true));
    let all = [(preamble(LINK, first as u64), false)].into_iter().chain(records);
    let sealed = all.map(|(record, is_reclaimable)| {
        writer.push(record, is_reclaimable);
        written(&mut writer)
    });
    let sealed = sealed.collect();
    (writer, sealed)
}

fn read(stream: &[u8]) -> (Vec<Vec<u8>>, bool) {
    receive(&mut Streams::default(), &SECRET, stream, usize::MAX)
}

/// How many of the conversation's records lie wholly before `offset`.
fn whole_records(sealed: &[Vec<u8>], offset: usize) -> usize {
    (2..=sealed.len()).take_while(|&end| sealed[..end].concat().len() <= offset).count()
}

#[test]
fn records_read_the_same_in_pieces_of_any_size() {
    let stream = send(&SECRET, 0, records()).1.concat();
    for piece in 1..=stream.len() {
        assert_eq!(receive(&mut Streams::default(), &SECRET, &stream, piece), (frames(4), true));
    }
    for frame in frames(4).iter().filter(|frame| frame.len() > 4) {
        assert!(!stream.windows(4).any(|bytes| bytes == &frame[1..5]), "a frame is in the clear");
    }
}

#[test]
fn nothing_is_delivered_from_a_changed_bit_or_a_lost_or_added_byte_on() {
    let (_, sealed) = send(&SECRET, 0, records());
    // A length that has grown is found out once that many bytes have come.
    let stream = [sealed.concat(), vec![0; 200 << 10]].concat();
    for offset in 0..sealed.concat().len() {
        let flip = |bit| {
            [&stream[..offset], &[stream[offset] ^ 1_u8 << bit], &stream[offset + 1..]].concat()
        };
        let lost = [&stream[..offset], &stream[offset + 1..]].concat();
        let added = [&stream[..offset], &[!stream[offset]], &stream[offset..]].concat();
        for damaged in (0..8).map(flip).chain([lost, added]) {
            let first_change = stream.iter().zip(&damaged).take_while(|(a, b)| a == b).count();
            let intact = frames(whole_records(&sealed, first_change));
            assert_eq!(read(&damaged), (intact, false), "at offset {offset}");
        }
    }
}

#[test]
fn a_record_is_accepted_only_in_its_own_place_on_its_own_connection() {
    let (_, sealed) = send(&SECRET, 0, records());
    let (_, foreign) = send(&[8; 32], 0, records());
    for place in 0..=sealed.len() {
        let ours = sealed.iter().enumerate().filter(|&(index, _)| index != place);
        for intruder in ours.map(|(_, record)| record).chain(&foreign) {
            let stream =
                [&sealed[..place].concat()[..], intruder, &sealed[place..].concat()].concat();
            assert_eq!(read(&stream), (frames(place.saturating_sub(1)), false));
        }
    }
}

#[test]
fn attachments_cannot_change_places() {
    let (_, mut sealed) = send(&SECRET, 0, records());
    // The record ends with two attachments of 32 bytes and an empty one, each with its tag.
    let end = sealed[2].len() - 16;
    sealed[2][end - 96..end].rotate_left(48);
    assert_eq!(read(&sealed.concat()), (frames(1), false));
}

#[test]
fn every_frame_arrives_once_wherever_the_first_connection_ends() {
    for offset in 0..=send(&SECRET, 0, records()).1.concat().len() {
        let received = whole_records(&send(&SECRET, 0, records()).1, offset);
        // The old connection may bring more after the receiver has said how much it has.
        for first in 0..=received {
            let (mut streams, (mut old, sealed)) =
                (Streams::default(), send(&SECRET, 0, records()));
            let (before, _) = receive(&mut streams, &SECRET, &sealed.concat()[..offset], 50);
            assert_eq!(streams.received(MeshId::default(), LINK.0 as u64), received as u64);
            let (_, resent) = send(&[8; 32], first, old.reclaim().skip(first));
            let (after, is_valid) = receive(&mut streams, &[8; 32], &resent.concat(), 50);
            assert_eq!(([before, after].concat(), is_valid), (frames(4), true));
        }
    }
}

#[test]
fn a_gap_and_data_after_a_goodbye_are_errors() {
    let (_, sealed) = send(&SECRET, 1, records().into_iter().skip(1));
    assert_eq!(read(&sealed.concat()), (frames(0), false));

    let (mut sealer, mut stream) = (Sealer::new(&SECRET), Vec::new());
    for (inline, is_valid) in [(&[0; 17][..], true), (&[0], true), (&[1, 0, 0, 0, 0, 0], false)] {
        let mut message = Buffer::from(inline);
        sealer.seal(&mut message);
        stream.extend([&(message.len() as u32).to_le_bytes()[..], &message].concat());
        assert_eq!(read(&stream), (frames(0), is_valid));
    }
}

#[test]
fn a_record_is_kept_while_any_of_its_bytes_is_unacknowledged() {
    let sealed = send(&SECRET, 0, records()).1;
    let len = sealed.concat().len();
    for unacknowledged in 0..=len {
        let (mut writer, _) = send(&SECRET, 0, records());
        while writer.pop_acknowledged(unacknowledged).is_some() {}
        assert_eq!(writer.reclaim().count(), 4 - whole_records(&sealed, len - unacknowledged));
    }
}

#[test]
fn lengths_over_the_limits_are_refused_before_their_bytes_come() {
    assert!(read(&(128_u32 << 10).to_le_bytes()).1);
    assert!(!read(&(129_u32 << 10).to_le_bytes()).1);
    for (lengths, is_valid) in [
        (vec![1 << 20], true),
        (vec![1 << 20, 1], false),
        (vec![u32::MAX], false),
        (vec![1; 64], true),
        (vec![1; 65], false),
    ] {
        let mut message = Buffer::default();
        lengths.iter().for_each(|len| message.append(&len.to_le_bytes()));
        message.append(&[lengths.len() as u8]);
        Sealer::new(&SECRET).seal(&mut message);
        let stream = [&(message.len() as u32).to_le_bytes()[..], &message].concat();
        assert_eq!(read(&stream).1, is_valid, "{lengths:?}");
    }
}

/// In tests, a key protects only 2 MiB.
#[test]
fn both_ends_change_keys_at_the_limit() {
    let seal_third = |first_len: usize| {
        let (mut sealer, mut opener) = (Sealer::new(&SECRET), Opener::new(&SECRET));
        let [.., third] = [first_len, 1 << 19, 32].map(|len| {
            let mut message = Buffer::zeroed(len);
            sealer.seal(&mut message);
            let sealed = message.clone();
            opener.open(&mut message).unwrap();
            assert_eq!(message, Buffer::zeroed(len));
            sealed
        });
        third
    };
    let at_limit = (3 << 19) - 32 - 3 * 16;
    assert_eq!(seal_third(0), seal_third(at_limit));
    assert_ne!(seal_third(0), seal_third(at_limit + 1));
}
