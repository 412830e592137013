//! The pack format.

use std::sync::Arc;

use proptest::prelude::*;
use stencil_checkpoint::pack::{self, CHUNK_BYTES, Damage, Decoder, Encoder};
use xxhash_rust::xxh3::xxh3_64;

use crate::{pack_id, partitions};

/// Built by hand from `docs/checkpoints.md`.
#[test]
fn the_layout_is_the_documented_one() {
    let data = partitions(&[5]);
    let id = [&1_u64.to_le_bytes()[..], &2_u64.to_le_bytes(), &[3, 0, 0, 0, 4, 0, 0, 0]].concat();
    let index = [&[0; 4][..], &5_u64.to_le_bytes()].concat();
    let header = [b"STENPACK", &[1, 0, 0, 0, 1, 0, 0, 0][..], &id, &index].concat();
    let sum = |bytes: &[u8]| xxh3_64(bytes).to_le_bytes();
    let seal = sum(&[&id[..], &[0; 4], &sum(&data[0].1)].concat());
    let expected = [&header[..], &sum(&header), &data[0].1, &seal].concat();
    assert_eq!(pack::encode(pack_id(4), data), expected);
}

#[test]
fn every_flipped_bit_and_every_wrong_length_is_caught() {
    let bytes = pack::encode(pack_id(0), partitions(&[9, 0, 30]));
    for bit in 0..bytes.len() * 8 {
        let mut bad = bytes.clone();
        bad[bit / 8] ^= 1 << (bit % 8);
        assert!(pack::decode(pack_id(0), &bad).is_err(), "bit {bit}");
    }
    for len in 0..bytes.len() {
        assert_eq!(pack::decode(pack_id(0), &bytes[..len]), Err(Damage::Length));
    }
    assert_eq!(pack::decode(pack_id(0), &[&bytes[..], &[0]].concat()), Err(Damage::Length));
    assert_eq!(pack::decode(pack_id(1), &bytes), Err(Damage::WrongPack));
}

#[test]
fn sound_bytes_from_another_pack_do_not_pass() {
    let [ours, theirs] = [0, 1].map(|field| pack::encode(pack_id(field), partitions(&[16])));
    let split = ours.len() - 24;
    let spliced = [&ours[..split], &theirs[split..]].concat();
    assert!(matches!(pack::decode(pack_id(0), &spliced), Err(Damage::Checksum(_))));
}

#[test]
fn chunks_are_neither_tiny_nor_huge_and_buffers_are_released_on_the_way() {
    let data = crate::bundle(&[0], &[[3 * CHUNK_BYTES].as_slice(), &[1024; 10_000]].concat());
    let (first, last) = (Arc::downgrade(&data[0].2), Arc::downgrade(&data[10_000].2));
    let mut encoder = Encoder::new(pack_id(0), data);
    let mut chunks = 0;
    while let Some(chunk) = encoder.next_chunk() {
        assert!(chunk.len() < 2 * CHUNK_BYTES);
        chunks += 1;
        if chunks == 5 {
            assert_eq!((first.strong_count(), last.strong_count()), (0, 1));
        }
    }
    assert!((40..50).contains(&chunks), "{chunks}");
}

#[test]
fn only_a_packs_own_name_parses() {
    assert_eq!(pack::parse_file_name(&pack::file_name(pack_id(7))), Some(pack_id(7)));
    for name in ["", ".pack", "j1-c2-s3-f4.pack.1.tmp", "j01-c2-s3-f4.pack", "é1-c2-s3-f4.pack"] {
        assert_eq!(pack::parse_file_name(name), None);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    #[test]
    fn a_pack_survives_being_cut_anywhere(
        lens in prop::collection::vec(prop_oneof![0..3_usize, 0..3 * CHUNK_BYTES], 0..6),
        step in prop_oneof![5..50_usize, 1000..400_000_usize],
        fields in prop_oneof![Just(vec![0]), Just(vec![0, 5])],
    ) {
        let data = crate::bundle(&fields, &lens);
        let mut decoder = Decoder::keeping(pack_id(0));
        for piece in pack::encode_bundle(pack_id(0), data.clone()).chunks(step) {
            prop_assert!(!decoder.is_whole());
            decoder.feed(piece).unwrap();
        }
        let owned = data.iter().map(|it| (it.0, it.1, (*it.2).clone())).collect();
prop_assert_eq!(decoder.finish(), Ok(owned));
    }

    /// The header's checksum is right, so that the hostile index is believed.
    #[test]
    fn a_hostile_index_is_an_error(index: [(u32, u64); 3], shift in 0..64_u32, tail: Vec<u8>) {
        let mut bytes = pack::encode(pack_id(0), partitions(&[0; 3]))[..40].to_vec();
        for (partition, len) in index {
            bytes.extend(partition.to_le_bytes());
            bytes.extend((len >> shift).to_le_bytes());
        }
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        prop_assert!(pack::decode(pack_id(0), &[bytes, tail].concat()).is_err());
    }
}

#[test]
fn a_bundle_has_the_documented_layout_and_every_flipped_bit_in_it_is_caught() {
    let data = crate::bundle(&[4, 9], &[5]);
    let id = |field| {
        [&1_u64.to_le_bytes()[..], &2_u64.to_le_bytes(), &[3, 0, 0, 0, field, 0, 0, 0]].concat()
    };
    let entry = |field| [&[0; 4][..], &5_u64.to_le_bytes(), &[field, 0, 0, 0]].concat();
    let header =
        [b"STENPACK", &[2, 0, 0, 0, 2, 0, 0, 0][..], &id(4), &entry(4), &entry(9)].concat();
    let sum = |bytes: &[u8]| xxh3_64(bytes).to_le_bytes();
    let sealed =
        |field, data: &[u8]| [data, &sum(&[&id(field)[..], &[0; 4], &sum(data)].concat())].concat();
    let [first, second] = [sealed(4, &data[0].2), sealed(9, &data[1].2)];
    let bytes = [&header[..], &sum(&header), &first, &second].concat();
    assert_eq!(pack::encode_bundle(pack_id(4), data), bytes);
    for bit in 0..bytes.len() * 8 {
        let mut bad = bytes.clone();
        bad[bit / 8] ^= 1 << (bit % 8);
        assert!(pack::decode_bundle(pack_id(4), &bad).is_err(), "bit {bit}");
    }
    let swapped = [&header[..], &sum(&header), &second, &first].concat();
    assert!(matches!(pack::decode_bundle(pack_id(4), &swapped), Err(Damage::Checksum(_))));
}
