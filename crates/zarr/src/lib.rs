//! Zarr v3 arrays and groups, as output and exports write them.
//!
//! The `zarrs` library makes their metadata, names their chunks and encodes those. Nothing here
//! touches a file, since each caller has its own rules for when a file is durable and may be seen.

use std::sync::Arc;

use serde::Deserialize;
use serde_json::{Map, Value, json};
use zarrs::array::codec::array_to_bytes::sharding::{ShardingCodecBuilder, SubchunkWriteOrder};
use zarrs::array::codec::{Crc32cCodec, ZstdCodec};
use zarrs::array::{
    ArrayBuilder, ArrayToBytesCodecTraits, ChunkKeySeparator, CodecOptions, FillValueMetadata,
};
pub use zarrs::array::{ArraySubset as Region, ravel_indices, unravel_index};
use zarrs::storage::store::MemoryStore;

/// Higher levels take twice as long, and make floats hardly any smaller.
const ZSTD_LEVEL: i32 = 1;

/// Why an array is impossible, or a chunk is damaged.
pub type Error = Box<dyn std::error::Error + Send + Sync>;

/// What an [`Array`] is made from.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct Description {
    /// The number of items on each axis.
    pub shape: Vec<u64>,
    /// The items that one file holds.
    pub chunk_shape: Vec<u64>,
    /// If it is given, files are shards, which hold compressed chunks of this shape.
    pub subchunk_shape: Option<Vec<u64>>,
    /// The type of its items, such as `float32`.
    pub dtype: String,
    /// Whether floats that were never written read as zero, like other types, or else as NaN.
    #[serde(default)]
    pub fills_with_zero: bool,
    /// Whether all its files are in one folder, or else in a folder for each index.
    #[serde(default)]
    pub is_flat: bool,
}

/// An array's layout. Every chunk carries a checksum.
pub struct Array(zarrs::array::Array<MemoryStore>);

impl Array {
    /// Fails if Zarr cannot hold such an array.
    pub fn new(description: Description) -> Result<Self, Error> {
        let Description { shape, chunk_shape, subchunk_shape, dtype, .. } = description;
        let fill: FillValueMetadata = match &*dtype {
            "bool" => false.into(),
            "float32" | "float64" if !description.fills_with_zero => "NaN".into(),
            _ => 0.into(),
        };
        let mut builder = ArrayBuilder::new(shape, chunk_shape, dtype, fill);
        if description.is_flat {
            builder.chunk_key_encoding_default_separator(ChunkKeySeparator::Dot);
        }
        match subchunk_shape {
            None => builder.bytes_to_bytes_codecs(vec![Arc::new(Crc32cCodec::new())]),
            Some(shape) => {
                let shape = shape.into_iter().map(TryInto::try_into).collect::<Result<_, _>>()?;
                let data_type = builder.build(Arc::new(()), "/")?.data_type().clone();
                let mut sharding = ShardingCodecBuilder::new(shape, &data_type);
                sharding.bytes_to_bytes_codecs(vec![Arc::new(ZstdCodec::new(ZSTD_LEVEL, true))]);
                // Equal items must give equal files.
                let sharding = sharding.build().with_subchunk_write_order(SubchunkWriteOrder::C);
                builder.array_to_bytes_codec(Arc::new(sharding))
            }
        };
        Ok(Self(builder.build(Arc::new(MemoryStore::new()), "/")?))
    }

    /// The number of items on each axis.
    pub fn shape(&self) -> &[u64] {
        self.0.shape()
    }

    /// One item as it reads where nothing was written.
    pub fn fill_item(&self) -> &[u8] {
        self.0.fill_value().as_ne_bytes()
    }

    /// The contents of its `zarr.json`.
    pub fn metadata(&self, dims: &[String], attributes: Value) -> Value {
        let mut metadata = json!(self.0.metadata());
        (metadata["dimension_names"], metadata["attributes"]) = (dims.into(), attributes);
        metadata
    }

    /// The path of a chunk's file within the array's folder.
    pub fn key(&self, chunk: &[u64]) -> String {
        self.0.chunk_key(chunk).as_str().to_owned()
    }

    /// The indices and the items of each chunk that overlaps `region`. The last may reach beyond the array.
    pub fn chunks_in(&self, region: &Region) -> impl Iterator<Item = (Vec<u64>, Region)> + use<'_> {
        let chunks = self.0.chunks_in_array_subset(region).ok().flatten().into_iter();
        chunks.flat_map(|it| it.indices()).map(|chunk| {
            (chunk.to_vec(), self.0.chunk_subset(&chunk).expect("the grid has this chunk"))
        })
    }

    /// The file of a whole chunk, given its items in row-major order.
    pub fn encode(&self, items: &[u8]) -> Result<Vec<u8>, Error> {
        let (array, shape, options) = (&self.0, self.chunk_shape()?, one_thread());
        let codecs = array.codecs();
        Ok(codecs
            .encode(items.into(), &shape, array.data_type(), array.fill_value(), &options)?
            .into())
    }

    /// The reverse of [`Self::encode`].
    pub fn decode(&self, file: Vec<u8>) -> Result<Vec<u8>, Error> {
        let (array, shape, options) = (&self.0, self.chunk_shape()?, one_thread());
        let codecs = array.codecs();
        let items =
            codecs.decode(file.into(), &shape, array.data_type(), array.fill_value(), &options);
        Ok(items?.into_fixed()?.into())
    }

    /// Copies the items of `wanted` that a row-major buffer has, to another that covers `wanted`.
    pub fn copy(
        &self,
        wanted: &Region,
        (from, from_region): (&[u8], &Region),
        (to, to_region): (&mut [u8], &Region),
    ) {
        let (part, item_bytes) = (overlap(wanted, from_region), self.fill_item().len());
        let runs = |region: &Region| {
            let inside = part.relative_to(region.start()).ok().filter(|it| !it.is_empty());
            let runs = inside.map(|it| it.contiguous_linearised_indices(region.shape()));
            runs.into_iter().flat_map(|runs| runs.expect("the buffer covers the part")).map(
                move |(start, len)| {
                    start as usize * item_bytes..(start + len) as usize * item_bytes
                },
            )
        };
        let items = Vec::from_iter(runs(from_region).map(|run| &from[run])).concat();
        let mut rest = &items[..];
        for run in runs(to_region) {
            to[run.clone()]
                .copy_from_slice(rest.split_off(..run.len()).expect("both have the part"));
        }
    }

    fn chunk_shape(&self) -> Result<zarrs::array::ChunkShape, Error> {
        Ok(self.0.chunk_shape(&vec![0; self.0.dimensionality()])?)
    }
}

/// The items that two regions of one array share.
pub fn overlap(first: &Region, second: &Region) -> Region {
    first.overlap(second).expect("both have the array's axes")
}

/// Callers run beside a job's tasks.
fn one_thread() -> CodecOptions {
    CodecOptions::default().with_concurrent_target(1)
}

/// The `zarr.json` of a group. It repeats that of its arrays, so that a reader needs only one file.
pub fn group(attributes: Value, arrays: Map<String, Value>) -> Value {
    let mut group = json!(zarrs::group::GroupMetadataV3::new());
    group["attributes"] = attributes;
    group["consolidated_metadata"] =
        json!({ "kind": "inline", "must_understand": false, "metadata": arrays });
    group
}
