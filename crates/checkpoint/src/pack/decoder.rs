//! Checking a pack that arrives in arbitrary pieces.

use stencil_model::{Buffer, FieldId, PartitionId};
use stencil_protocol::PackId;
use xxhash_rust::xxh3::Xxh3Default;

use super::header::{Entry, checksum};
use super::{CHECKSUM_BYTES, Damage, Header};

/// The most memory that is reserved on a header's word alone.
const RESERVE_BYTES_MAX: u64 = 256 << 20;

/// Checks a pack against its name and checksums, and may keep its partitions.
pub struct Decoder {
    id: PackId,
    stage: Stage,
    /// How many more bytes the stage takes.
    missing: u64,
    /// The header or checksum so far.
    gathered: Vec<u8>,
    /// The partitions still to come, the next one last.
    entries: Vec<Entry>,
    /// The sum of their lengths.
    later_bytes: u64,
    hasher: Xxh3Default,
    kept: Option<Vec<(PartitionId, FieldId, Buffer)>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Prefix,
    Index,
    Data(PartitionId, FieldId),
    Checksum(PartitionId, FieldId),
    Whole,
    Damaged(Damage),
}

impl Decoder {
    /// A decoder that only checks.
    pub fn new(id: PackId) -> Self {
        Self {
            id,
            stage: Stage::Prefix,
            missing: Header::PREFIX_BYTES as u64,
            gathered: Vec::new(),
            entries: Vec::new(),
            later_bytes: 0,
            hasher: Xxh3Default::new(),
            kept: None,
        }
    }

    /// A decoder that also keeps the partitions.
    pub fn keeping(id: PackId) -> Self {
        Self { kept: Some(Vec::new()), ..Self::new(id) }
    }

    /// Takes the next bytes. After an error, every call gives that error.
    pub fn feed(&mut self, mut bytes: &[u8]) -> Result<(), Damage> {
        loop {
            let next = match self.stage {
                Stage::Damaged(damage) => return Err(damage),
                Stage::Whole if bytes.is_empty() => return Ok(()),
                Stage::Whole => Err(Damage::Length),
                _ if self.missing == 0 => self.next_stage(),
                _ if bytes.is_empty() => return Ok(()),
                stage => {
                    let (piece, rest) =
                        bytes.split_at(self.missing.min(bytes.len() as u64) as usize);
                    self.absorb(piece);
                    bytes = rest;
                    Ok((stage, self.missing - piece.len() as u64))
                }
            };
            (self.stage, self.missing) = next.unwrap_or_else(|damage| (Stage::Damaged(damage), 0));
        }
    }

    /// Whether the whole pack has come, and is sound.
    pub fn is_whole(&self) -> bool {
        self.stage == Stage::Whole
    }

    /// A lower bound on how much of the pack is still to come.
    pub fn bytes_to_come(&self) -> u64 {
        self.missing + self.later_bytes
    }

    /// The partitions that were kept, if the pack is whole.
    pub fn finish(mut self) -> Result<Vec<(PartitionId, FieldId, Buffer)>, Damage> {
        self.feed(&[])?;
        self.is_whole().then(|| self.kept.unwrap_or_default()).ok_or(Damage::Length)
    }

    fn absorb(&mut self, piece: &[u8]) {
        if !matches!(self.stage, Stage::Data(..)) {
            return self.gathered.extend_from_slice(piece);
        }
        self.hasher.update(piece);
        if let Some((_, _, data)) = self.kept.as_mut().and_then(|kept| kept.last_mut()) {
            data.append(piece);
        }
    }

    /// Ends a stage that has all its bytes. Returns the next, and its length.
    fn next_stage(&mut self) -> Result<(Stage, u64), Damage> {
        match self.stage {
            Stage::Prefix => {
                let len = Header::len_from_prefix(self.id, &self.gathered)?;
                Ok((Stage::Index, (len - self.gathered.len()) as u64))
            }
            Stage::Index => {
                self.entries = Header::decode(self.id, &self.gathered)?.entries;
                self.entries.reverse();
                self.later_bytes = self.entries.iter().map(|it| it.2).sum();
                Ok(self.next_partition())
            }
            Stage::Data(id, field) => Ok((Stage::Checksum(id, field), CHECKSUM_BYTES as u64)),
            Stage::Checksum(partition, field) => {
                let sound =
                    self.gathered == checksum(self.id, partition, field, self.hasher.digest());
                sound.then(|| self.next_partition()).ok_or(Damage::Checksum(partition))
            }
            Stage::Whole | Stage::Damaged(_) => Ok((self.stage, 0)),
        }
    }

    fn next_partition(&mut self) -> (Stage, u64) {
        self.gathered.clear();
        self.hasher.reset();
        let Some((partition, field, len)) = self.entries.pop() else { return (Stage::Whole, 0) };
        self.later_bytes -= len;
        if let Some(kept) = &mut self.kept {
            kept.push((partition, field, Buffer::reserved(len.min(RESERVE_BYTES_MAX) as usize)));
        }
        (Stage::Data(partition, field), len)
    }
}
