//! Pack files, read as `docs/checkpoints.md` describes them and with none of the store's code.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// What a file's name says that it holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Pack {
    pub job: u64,
    pub checkpoint: u64,
    pub shard: u32,
    pub field: u32,
}

impl Pack {
    /// `None` for any other file, a copy on its way in included.
    pub fn named(name: &str) -> Option<Self> {
        let (job, rest) = name.strip_prefix('j')?.strip_suffix(".pack")?.split_once("-c")?;
        let (checkpoint, rest) = rest.split_once("-s")?;
        let (shard, field) = rest.split_once("-f")?;
        Some(Self {
            job: job.parse().ok()?,
            checkpoint: checkpoint.parse().ok()?,
            shard: shard.parse().ok()?,
            field: field.parse().ok()?,
        })
    }

    /// Whether `bytes` are this pack, whole, with every checksum right.
    pub fn is_sound(self, bytes: &[u8]) -> bool {
        self.contents(bytes).is_some()
    }

    /// The number of its partitions, and its fields, if it is sound.
    pub(super) fn contents(self, bytes: &[u8]) -> Option<(u32, BTreeSet<u32>)> {
        let wide = [self.job, self.checkpoint].map(u64::to_le_bytes).concat();
        let id = [wide, [self.shard, self.field].map(u32::to_le_bytes).concat()].concat();
        let (version, rest) = bytes.strip_prefix(b"STENPACK")?.split_first_chunk()?;
        let entry_bytes = *[12, 16].get(u32::from_le_bytes(*version).checked_sub(1)? as usize)?;
        let (count, rest) = rest.split_first_chunk()?;
        let index_bytes = entry_bytes * u32::from_le_bytes(*count) as usize;
        let (index, rest) = rest.strip_prefix(&id[..])?.split_at_checked(index_bytes)?;
        let mut rest = rest.strip_prefix(&xxh3_64(&bytes[..40 + index_bytes]).to_le_bytes())?;
        let (mut partitions, mut fields) = (BTreeSet::new(), BTreeSet::new());
        for entry in index.chunks(entry_bytes) {
            let (partition, length) = entry[..12].split_last_chunk()?;
            let field = entry[12..].first_chunk().copied().unwrap_or(self.field.to_le_bytes());
            partitions.insert(partition);
            fields.insert(u32::from_le_bytes(field));
            let (data, after) = rest.split_at_checked(u64::from_le_bytes(*length) as usize)?;
            let summed = [&id[..20], &field, partition, &xxh3_64(data).to_le_bytes()].concat();
            rest = after.strip_prefix(&xxh3_64(&summed).to_le_bytes())?;
        }
        rest.is_empty().then_some((partitions.len() as u32, fields))
    }
}

impl std::fmt::Display for Pack {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { job, checkpoint, shard, field } = self;
        write!(f, "j{job}-c{checkpoint}-s{shard}-f{field}.pack")
    }
}
