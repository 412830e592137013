//! A hash that shows whether an input has changed, and is as fast as the cache
//! (`journal/sealed-inputs.md`). It depends on the processor, so it must not leave this process.
#![allow(unsafe_code)]

use twox_hash::XxHash3_64;

pub fn of(bytes: &[u8]) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if bytes.len() > 1024 && is_x86_feature_detected!("vaes") && is_x86_feature_detected!("avx2") {
        // SAFETY: the processor has those instructions.
        return unsafe { by_aes(bytes) };
    }
    XxHash3_64::oneshot(bytes)
}

/// Each lane takes two rounds of AES for each block, so a change of one bit has spread over all 128
/// before the next block could cancel it. It reads backwards, which leaves the start of an input in
/// the cache for its kernel, and finds the end there afterwards.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2,vaes")]
fn by_aes(bytes: &[u8]) -> u64 {
    use std::arch::x86_64::{__m256i, _mm256_aesenc_epi128 as round, _mm256_setzero_si256};
    const LANES: usize = 8;
    let (rows, rest) = bytes.as_chunks::<{ LANES * size_of::<__m256i>() }>();
    let zero = _mm256_setzero_si256();
    let mut lanes = [zero; LANES];
    for row in rows.iter().rev() {
        for (lane, &block) in lanes.iter_mut().zip(row.as_chunks::<32>().0).rev() {
            *lane = round(round(*lane, zero), bytemuck::cast(block));
        }
    }
    XxHash3_64::oneshot_with_seed(XxHash3_64::oneshot(rest), bytemuck::bytes_of(&lanes))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_change_of_one_bit_gives_another_hash() {
        for len in [1, 1024, 1025, 2048, 2303] {
            let flipped = |bit: usize| {
                let mut bytes = vec![0; len];
                bytes[bit / 8] = 1 << (bit % 8);
                of(&bytes)
            };
            let all = BTreeSet::from_iter((0..8 * len).map(flipped).chain([of(&vec![0; len])]));
            assert_eq!(all.len(), 8 * len + 1);
        }
    }

    /// Those are the changes that sums and exclusive ors miss.
    #[test]
    fn so_does_every_swap_of_two_items_and_every_pair_of_signs() {
        let (items, mut all) = (Vec::from_iter((1..=260).map(f64::from)), BTreeSet::new());
        let hash = |items: &[f64]| of(bytemuck::cast_slice(items));
        all.insert(hash(&items));
        for (first, second) in (0..items.len()).flat_map(|i| (0..i).map(move |j| (i, j))) {
            let [mut swapped, mut negated] = [items.clone(), items.clone()];
            swapped.swap(first, second);
            (negated[first], negated[second]) = (-items[first], -items[second]);
            assert!(all.insert(hash(&swapped)) && all.insert(hash(&negated)));
        }
    }
}
