//! The file that makes a folder of packs an export.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use stencil_model::Iteration;
use xxhash_rust::xxh3::xxh3_64;

use crate::Manifest;

/// What a marker starts with. The version covers the controller's record too.
fn magic() -> Vec<u8> {
    format!("STENCIL-EXPORT-{}\n", stencil_formats::EXPORT).into()
}

/// Everything about an exported checkpoint but its packs' bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marker {
    /// The job's name.
    pub name: String,
    /// How many iterations the checkpoint holds.
    pub iteration: Iteration,
    /// Its saved checkpoint is the one exported.
    pub manifest: Manifest,
    /// What the controller needs to carry the job on. It is opaque here.
    pub record: Bytes,
}

impl Marker {
    /// The file's bytes.
    pub fn encode(&self) -> Bytes {
        let mut bytes = postcard::to_extend(self, magic()).expect("a marker can be encoded");
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes.into()
    }

    /// The marker in these bytes, or why there is none.
    pub fn decode(bytes: &[u8]) -> Result<Self, &'static str> {
        let sealed =
            bytes.split_last_chunk().filter(|(body, sum)| xxh3_64(body).to_le_bytes() == **sum);
        let (body, _) = sealed.ok_or("its marker does not match its checksum")?;
        let marker = body.strip_prefix(&*magic()).and_then(|body| postcard::from_bytes(body).ok());
        let marker = marker.filter(|marker: &Self| marker.manifest.is_restorable());
        marker.ok_or("its marker is from another release, which must be run to read it")
    }
}
