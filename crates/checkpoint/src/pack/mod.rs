//! The pack format, which is the same on disk and on the wire.
//!
//! A pack is a header, which names it and lists the fields of its partitions with their lengths, and then
//! the bytes of each followed by their checksum. So it is written and checked in one pass, and any
//! of its partitions can be cut out to make a smaller pack. `docs/checkpoints.md` has the layout.
//!
//! ```
//! # use std::sync::Arc;
//! # use stencil_checkpoint::pack;
//! # use stencil_model::{Buffer, PartitionId};
//! let id = pack::parse_file_name("j1-c2-s3-f4.pack").unwrap();
//! let data = Buffer::from(&b"ocean"[..]);
//! let bytes = pack::encode(id, vec![(PartitionId(7), Arc::new(data.clone()))]);
//! assert_eq!(pack::decode(id, &bytes), Ok(vec![(PartitionId(7), data)]));
//! ```

mod decoder;
mod encoder;
mod header;

use std::sync::Arc;

use stencil_model::{Buffer, FieldId, PartitionId};
use stencil_protocol::{CheckpointId, JobId, PackId, ShardId};

pub use self::decoder::Decoder;
pub use self::encoder::Encoder;
pub(crate) use self::header::{Entry, Header};

/// About how much of a pack is handled at once. It stays in a core's cache from hashing to sending.
pub const CHUNK_BYTES: usize = 256 << 10;
const CHECKSUM_BYTES: usize = 8;

/// One field of some partitions, shared with the worker that owns them.
pub type Partitions = Vec<(PartitionId, Arc<Buffer>)>;
/// What a pack is made from: each field of a bundle, for the same partitions.
pub type Contents = Vec<(PartitionId, FieldId, Arc<Buffer>)>;

/// Why some bytes are not the pack that they should be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Damage {
    #[error("its header is damaged")]
    Header,
    #[error("it is in format {0}, which this release cannot read")]
    Version(u32),
    #[error("it holds another pack")]
    WrongPack,
    #[error("partition {0} does not match its checksum")]
    Checksum(PartitionId),
    #[error("it is not as long as its header says")]
    Length,
}

/// A whole pack of one field, in memory.
pub fn encode(id: PackId, partitions: Partitions) -> Vec<u8> {
    encode_bundle(id, partitions.into_iter().map(|it| (it.0, id.field, it.1)).collect())
}

/// A whole pack in memory. Large packs should stream through an [`Encoder`] instead.
pub fn encode_bundle(id: PackId, contents: Contents) -> Vec<u8> {
    let mut encoder = Encoder::new(id, contents);
    let mut bytes = Vec::new();
    while let Some(chunk) = encoder.next_chunk() {
        bytes.extend_from_slice(chunk);
    }
    bytes
}

/// The partitions of a whole pack, for the field in its name.
pub fn decode(id: PackId, bytes: &[u8]) -> Result<Vec<(PartitionId, Buffer)>, Damage> {
    let named = decode_bundle(id, bytes)?.into_iter().filter(|it| it.1 == id.field);
    Ok(named.map(|it| (it.0, it.2)).collect())
}

/// The contents of a whole pack, if it is sound and is the pack `id`.
pub fn decode_bundle(
    id: PackId,
    bytes: &[u8],
) -> Result<Vec<(PartitionId, FieldId, Buffer)>, Damage> {
    let mut decoder = Decoder::keeping(id);
    decoder.feed(bytes)?;
    decoder.finish()
}

/// What a pack's file is called.
pub fn file_name(PackId { job, checkpoint, shard, field }: PackId) -> String {
    format!("j{job}-c{checkpoint}-s{shard}-f{field}.pack")
}

/// The pack whose file is called `name`, if there is one.
pub fn parse_file_name(name: &str) -> Option<PackId> {
    let mut parts = name.strip_suffix(".pack")?.split('-').map(|part| part.get(1..));
    let id = PackId {
        job: JobId(parts.next()??.parse().ok()?),
        checkpoint: CheckpointId(parts.next()??.parse().ok()?),
        shard: ShardId(parts.next()??.parse().ok()?),
        field: FieldId(parts.next()??.parse().ok()?),
    };
    (file_name(id) == name).then_some(id)
}
