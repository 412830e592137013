//! The start of a pack: its name and its index.

use stencil_model::PartitionId;
use stencil_protocol::PackId;
use xxhash_rust::xxh3::xxh3_64;

use super::{CHECKSUM_BYTES, Damage};

const MAGIC: &[u8; 8] = b"STENPACK";
const VERSION: u32 = 1;
const ID_BYTES: usize = 24;
const ENTRY_BYTES: usize = 12;
/// Limits that keep a hostile header from exhausting memory or overflowing a sum of lengths.
const ENTRIES_MAX: usize = 1 << 24;
const PACK_BYTES_MAX: u64 = 1 << 50;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    pub id: PackId,
    /// Each partition and its length, in the order of their bytes.
    pub entries: Vec<(PartitionId, u64)>,
}

impl Header {
    /// The part that comes before the index, and gives its length.
    pub const PREFIX_BYTES: usize = 16 + ID_BYTES;

    /// The length of the header that starts with `prefix`, which must be that of the pack `id`.
    pub fn len_from_prefix(id: PackId, prefix: &[u8]) -> Result<usize, Damage> {
        let word = |at| u32::from_le_bytes(array(&prefix[at..]));
        if prefix.len() < Self::PREFIX_BYTES || !prefix.starts_with(MAGIC) {
            Err(Damage::Header)
        } else if word(8) != VERSION {
            Err(Damage::Version(word(8)))
        } else if prefix[16..Self::PREFIX_BYTES] != id_bytes(id) {
            Err(Damage::WrongPack)
        } else if word(12) as usize > ENTRIES_MAX {
            Err(Damage::Header)
        } else {
            Ok(Self::len_for(word(12) as usize))
        }
    }

    pub fn decode(id: PackId, bytes: &[u8]) -> Result<Self, Damage> {
        if Self::len_from_prefix(id, bytes)? != bytes.len() {
            return Err(Damage::Header);
        }
        let (body, checksum) = bytes.split_at(bytes.len() - CHECKSUM_BYTES);
        let entry = |entry: &[u8]| {
            (PartitionId(u32::from_le_bytes(array(entry))), u64::from_le_bytes(array(&entry[4..])))
        };
        let entries: Vec<_> = body[Self::PREFIX_BYTES..].chunks(ENTRY_BYTES).map(entry).collect();
        let total = entries.iter().fold(0_u64, |total, &(_, len)| total.saturating_add(len));
        if checksum != xxh3_64(body).to_le_bytes() || total > PACK_BYTES_MAX {
            return Err(Damage::Header);
        }
        Ok(Self { id, entries })
    }

    pub fn encode(&self) -> Vec<u8> {
        let count = (self.entries.len() as u32).to_le_bytes();
        let mut bytes = [&MAGIC[..], &VERSION.to_le_bytes(), &count, &id_bytes(self.id)].concat();
        for (partition, len) in &self.entries {
            bytes.extend(partition.0.to_le_bytes());
            bytes.extend(len.to_le_bytes());
        }
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes
    }

    /// Each partition, and where its bytes and their checksum lie in the pack.
    pub fn extents(&self) -> impl Iterator<Item = (PartitionId, std::ops::Range<u64>)> {
        let mut end = Self::len_for(self.entries.len()) as u64;
        self.entries.iter().map(move |&(partition, len)| {
            let start = end;
            end += len + CHECKSUM_BYTES as u64;
            (partition, start..end)
        })
    }

    /// The length of the whole pack.
    pub fn pack_len(&self) -> u64 {
        self.extents().last().map_or(Self::len_for(0) as u64, |(_, extent)| extent.end)
    }

    fn len_for(entries: usize) -> usize {
        Self::PREFIX_BYTES + entries * ENTRY_BYTES + CHECKSUM_BYTES
    }
}

/// The checksum that follows a partition's bytes, from their hash. It covers whose bytes they are
/// too, so sound bytes in the wrong place do not pass.
pub fn checksum(id: PackId, partition: PartitionId, hash: u64) -> [u8; CHECKSUM_BYTES] {
    let parts = [&id_bytes(id)[..], &partition.0.to_le_bytes(), &hash.to_le_bytes()];
    xxh3_64(&parts.concat()).to_le_bytes()
}

fn id_bytes(id: PackId) -> [u8; ID_BYTES] {
    let mut bytes = [0; ID_BYTES];
    bytes[..8].copy_from_slice(&id.job.0.to_le_bytes());
    bytes[8..16].copy_from_slice(&id.checkpoint.0.to_le_bytes());
    bytes[16..20].copy_from_slice(&id.shard.0.to_le_bytes());
    bytes[20..].copy_from_slice(&id.field.0.to_le_bytes());
    bytes
}

fn array<const N: usize>(bytes: &[u8]) -> [u8; N] {
    *bytes.first_chunk().expect("the caller has checked the length")
}
