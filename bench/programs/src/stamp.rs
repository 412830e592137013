//! Data that says where it came from.
//!
//! The top half of each whole word is a stamp of its field, its partition and the *version*: a
//! number that the driver gives to each write. A word of zeros has never been written.

use std::collections::BTreeSet;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, RngExt, SeedableRng};
use stencil_client::model::*;
use xxhash_rust::xxh3::xxh3_64;

/// How many subsets a program has.
pub const SUBSETS: usize = 2;

pub type Random = Xoshiro256PlusPlus;

pub fn hash(words: &[u64]) -> u64 {
    xxh3_64(bytemuck::cast_slice(words))
}

pub fn random(words: &[u64]) -> Random {
    Random::seed_from_u64(hash(words))
}

/// The one subset over which `field` may be written, apart from everywhere. So a field has just two
/// versions at any time: one inside that subset, and one outside.
pub fn subset_of(field: FieldId) -> usize {
    field.index() % SUBSETS
}

/// Whether a mailbox may be received over a subset, so that messages of several versions wait in it.
/// What arrives through such a field is checked only by comparing the answers with the reference run.
pub fn keeps_messages(field: FieldId) -> bool {
    field.index() % 4 >= 2
}

/// Whether `partition` is in `subset`. The first holds half of them, the second an eighth.
pub fn is_member(seed: u64, subset: usize, partition: PartitionId) -> bool {
    hash(&[seed, subset as u64, partition.0.into()]).is_multiple_of(2 << (2 * subset))
}

#[derive(Clone, Copy)]
pub struct Stamp(u32);

impl Stamp {
    pub fn new(field: FieldId, partition: PartitionId, version: Scalar) -> Self {
        Self(hash(&[field.0.into(), partition.0.into(), version.u64()]) as u32 | 1)
    }

    /// Whether `bytes` bear this stamp; `None` if they bear none.
    pub fn is_on(self, bytes: &[u8]) -> Option<bool> {
        let words = bytes.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word));
        let is_stamped = words.clone().any(|word| word != 0);
        is_stamped.then(|| words.clone().all(|word| word >> 32 == u64::from(self.0)))
    }

    pub fn fill(self, bytes: &mut [u8], random: &mut Random) {
        let (words, tail) = bytes.as_chunks_mut();
        random.fill_bytes(tail);
        for word in words {
            *word = (u64::from(self.0) << 32 | u64::from(random.next_u32())).to_le_bytes();
        }
    }

    /// A new value for `field` in a partition with these `links`, without margins.
    pub fn value(
        self,
        schema: &Schema,
        (field, partition): (FieldId, PartitionId),
        links: &[Vec<Link>],
        random: &mut Random,
    ) -> Buffer {
        let len = match (&schema.field(field).layout, schema.tile(field, partition)) {
            (Layout::Messages, _) => return self.outbox(links, random),
            (Layout::List(dtype), _) => uneven_length(random) * dtype.bytes(),
            (_, Some(tile)) => tile.interior_bytes(),
            _ => schema.stored_bytes(field, partition).unwrap_or(0),
        };
        self.bytes(len, random)
    }

    fn bytes(self, len: usize, random: &mut Random) -> Buffer {
        let mut bytes = Buffer::zeroed(len);
        self.fill(&mut bytes, random);
        bytes
    }

    /// Up to two messages for each neighbour, and some for a stranger.
    fn outbox(self, links: &[Vec<Link>], random: &mut Random) -> Buffer {
        let stranger = (Side(0), PartitionId(u32::MAX));
        let addresses: BTreeSet<_> =
            links.iter().flatten().map(Link::key).chain([stranger]).collect();
        let mut outbox = Buffer::default();
        // Messages arrive joined, so only the last may end in the middle of a word.
        for unit in [8, 1] {
            for &(side, to) in &addresses {
                if random.random_bool(0.7) {
                    let message = self.bytes(uneven_length(random) * unit, random);
                    messages::push(&mut outbox, to, side, &message);
                }
            }
        }
        outbox
    }
}

/// Mostly short, sometimes nothing, and now and then longer than a network packet.
fn uneven_length(random: &mut Random) -> usize {
    let max: u32 = if random.random_ratio(1, 200) { 3000 } else { 24 };
    random.random_range(0..max) as usize
}
