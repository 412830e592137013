//! The start of a pack: its name and its index.

use stencil_model::{FieldId, PartitionId};
use stencil_protocol::PackId;
use xxhash_rust::xxh3::xxh3_64;

use super::{CHECKSUM_BYTES, Damage};

const MAGIC: &[u8; 8] = b"STENPACK";
const ID_BYTES: usize = 24;
/// The size of an entry of the index, in versions 1 and 2. The second adds the field, and is used only
/// if some entry's differs from the one in the pack's name.
const ENTRY_BYTES: [usize; 2] = [12, 16];
/// Limits that keep a hostile header from exhausting memory or overflowing a sum of lengths.
const ENTRIES_MAX: usize = 1 << 24;
const PACK_BYTES_MAX: u64 = 1 << 50;

/// One field of one partition, and its length.
pub type Entry = (PartitionId, FieldId, u64);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    pub id: PackId,
    /// In the order of their bytes.
    pub entries: Vec<Entry>,
}

impl Header {
    /// The part that comes before the index, and gives its length.
    pub const PREFIX_BYTES: usize = 16 + ID_BYTES;

    /// The length of the header that starts with `prefix`, which must be that of the pack `id`.
    pub fn len_from_prefix(id: PackId, prefix: &[u8]) -> Result<usize, Damage> {
        let word = |at| u32::from_le_bytes(array(&prefix[at..]));
        if prefix.len() < Self::PREFIX_BYTES || !prefix.starts_with(MAGIC) {
            Err(Damage::Header)
        } else if !matches!(word(8), 1 | 2) {
            Err(Damage::Version(word(8)))
        } else if prefix[16..Self::PREFIX_BYTES] != id_bytes(id) {
            Err(Damage::WrongPack)
        } else if word(12) as usize > ENTRIES_MAX {
            Err(Damage::Header)
        } else {
            Ok(Self::len_for(word(8), word(12) as usize))
        }
    }

    pub fn decode(id: PackId, bytes: &[u8]) -> Result<Self, Damage> {
        if Self::len_from_prefix(id, bytes)? != bytes.len() {
            return Err(Damage::Header);
        }
        let (body, checksum) = bytes.split_at(bytes.len() - CHECKSUM_BYTES);
        let version = u32::from_le_bytes(array(&body[8..]));
        let entry = |entry: &[u8]| {
            let field = entry[12..].first_chunk().map(|it| FieldId(u32::from_le_bytes(*it)));
            let partition = PartitionId(u32::from_le_bytes(array(entry)));
            (partition, field.unwrap_or(id.field), u64::from_le_bytes(array(&entry[4..])))
        };
        let index = body[Self::PREFIX_BYTES..].chunks(ENTRY_BYTES[version as usize - 1]);
        let header = Self { id, entries: index.map(entry).collect() };
        let total = header.entries.iter().fold(0_u64, |total, it| total.saturating_add(it.2));
        let is_sound = checksum == xxh3_64(body).to_le_bytes() && version == header.version();
        (is_sound && total <= PACK_BYTES_MAX).then_some(header).ok_or(Damage::Header)
    }

    pub fn encode(&self) -> Vec<u8> {
        let (version, count) = (self.version(), (self.entries.len() as u32).to_le_bytes());
        let mut bytes = [&MAGIC[..], &version.to_le_bytes(), &count, &id_bytes(self.id)].concat();
        for (partition, field, len) in &self.entries {
            bytes.extend(partition.0.to_le_bytes());
            bytes.extend(len.to_le_bytes());
            bytes.extend(field.0.to_le_bytes().iter().filter(|_| version == 2));
        }
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes
    }

    /// Each entry, and where its bytes and their checksum lie in the pack.
    pub fn extents(&self) -> impl Iterator<Item = (Entry, std::ops::Range<u64>)> {
        let mut end = Self::len_for(self.version(), self.entries.len()) as u64;
        self.entries.iter().map(move |&entry| {
            let start = end;
            end += entry.2 + CHECKSUM_BYTES as u64;
            (entry, start..end)
        })
    }

    /// The length of the whole pack.
    pub fn pack_len(&self) -> u64 {
        self.extents().last().map_or(Self::len_for(1, 0) as u64, |(_, extent)| extent.end)
    }

    fn version(&self) -> u32 {
        if self.entries.iter().all(|it| it.1 == self.id.field) { 1 } else { 2 }
    }

    fn len_for(version: u32, entries: usize) -> usize {
        Self::PREFIX_BYTES + entries * ENTRY_BYTES[version as usize - 1] + CHECKSUM_BYTES
    }
}

/// The checksum that follows an entry's bytes, from their hash. It covers whose bytes they are
/// too, so sound bytes in the wrong place do not pass.
pub fn checksum(
    id: PackId,
    partition: PartitionId,
    field: FieldId,
    hash: u64,
) -> [u8; CHECKSUM_BYTES] {
    let id = id_bytes(PackId { field, ..id });
    xxh3_64(&[&id[..], &partition.0.to_le_bytes(), &hash.to_le_bytes()].concat()).to_le_bytes()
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
