//! Compresses a piece on its way between machines (`journal/fewer-bytes.md`).
//!
//! Neighbouring numbers share their signs and exponents, so the first bytes of all words are put together,
//! then the second bytes, and so on, and LZ4 finds the repeats. Stores keep the original bytes, and check
//! those against the writer's checksums.

use lz4_flex::block::{compress_into, decompress_into, get_maximum_output_size};
use stencil_net::BULK_FRAME_BYTES;

use crate::pack::{Contents, Damage};

/// How much is compressed at once. It fits in a frame even if it grows.
pub(super) const BLOCK_BYTES: usize = BULK_FRAME_BYTES / 2;
/// This also suits numbers of 2 or 4 bytes, since each plane then has bytes of one significance.
const WORD_BYTES: usize = 8;
/// A piece is judged by at most so many samples of this size, and is compressed if they lose a sixth.
const SAMPLES: usize = 16;
const SAMPLE_BYTES: usize = 16 << 10;

/// The buffers of one end of a transfer. They take about 256 KiB once they are used.
#[derive(Default)]
pub(super) struct Codec {
    planes: Vec<u8>,
    output: Vec<u8>,
}

impl Codec {
    /// Takes at most [`BLOCK_BYTES`].
    pub fn compress(&mut self, block: &[u8]) -> &[u8] {
        let (words, rest) = block.as_chunks::<WORD_BYTES>();
        self.planes.clear();
        (0..WORD_BYTES).for_each(|nth| self.planes.extend(words.iter().map(|word| word[nth])));
        self.planes.extend(rest);
        self.output.resize(get_maximum_output_size(block.len()), 0);
        let len = compress_into(&self.planes, &mut self.output)
            .expect("there is room for the worst case");
        &self.output[..len]
    }

    pub fn expand(&mut self, frame: &[u8]) -> Result<&[u8], Damage> {
        self.planes.resize(BLOCK_BYTES, 0);
        let len = decompress_into(frame, &mut self.planes).map_err(|_| Damage::Length)?;
        self.output.resize(len, 0);
        let (words, rest) = self.output.as_chunks_mut::<WORD_BYTES>();
        let count = words.len();
        let planes: [_; WORD_BYTES] =
            std::array::from_fn(|nth| &self.planes[nth * count..][..count]);
        words.iter_mut().enumerate().for_each(|(at, word)| *word = planes.map(|plane| plane[at]));
        rest.copy_from_slice(&self.planes[count * WORD_BYTES..len]);
        Ok(&self.output)
    }
}

/// Whether compression is worth its time, going by samples from all over these contents.
pub(super) fn shrinks<'a>(packs: impl Iterator<Item = &'a Contents> + Clone) -> bool {
    let all = packs.flatten().flat_map(|it| it.2.chunks(SAMPLE_BYTES));
    let (mut codec, step) = (Codec::default(), all.clone().count().div_ceil(SAMPLES).max(1));
    let sizes = all.skip(step / 2).step_by(step).map(|it| (it.len(), codec.compress(it).len()));
    let (before, after) = sizes.fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
    6 * after < 5 * before
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use proptest::prelude::*;
    use stencil_model::{Buffer, FieldId, PartitionId};

    use super::*;

    fn noise(words: u64) -> Vec<u8> {
        (0..words)
            .flat_map(|it| xxhash_rust::xxh3::xxh3_64(&it.to_le_bytes()).to_le_bytes())
            .collect()
    }

    #[test]
    fn smooth_fields_and_land_shrink_and_noise_does_not() {
        let wave = |it: u32| 20.0 + (f64::from(it) / 500.0).sin();
        let doubles = Vec::from_iter((0..1 << 17).flat_map(|it| wave(it).to_le_bytes()));
        let singles = Vec::from_iter((0..1 << 17).flat_map(|it| (wave(it) as f32).to_le_bytes()));
        let coast = [noise(1 << 17), vec![0; 1 << 19]].concat();
        let shrinks = |bytes: Vec<u8>| {
            let data = Arc::new(Buffer::from(&bytes[..]));
            shrinks([vec![(PartitionId(0), FieldId(0), data)]].iter())
        };
        assert_eq!([doubles, singles, coast].map(shrinks), [true; 3]);
        assert_eq!([noise(1 << 17), noise(5), Vec::new()].map(shrinks), [false; 3]);
    }

    proptest! {
        #[test]
        fn any_block_fits_in_a_frame_and_comes_back(
            lens in prop::collection::vec(prop_oneof![0..40_usize, BLOCK_BYTES - 9..=BLOCK_BYTES], 3),
            mask: u8,
        ) {
            let (mut sender, mut receiver) = (Codec::default(), Codec::default());
            let bytes = Vec::from_iter(noise(BLOCK_BYTES as u64 / 8).into_iter().map(|it| it & mask));
            for len in lens {
                let frame = sender.compress(&bytes[..len]);
                prop_assert!(frame.len() <= BULK_FRAME_BYTES);
                prop_assert_eq!(receiver.expand(frame), Ok(&bytes[..len]));
            }
        }

        #[test]
        fn any_frame_gives_an_error_or_at_most_a_block(frame: Vec<u8>) {
            prop_assert!(Codec::default().expand(&frame).map_or(0, <[u8]>::len) <= BLOCK_BYTES);
        }
    }
}
