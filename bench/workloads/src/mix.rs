//! Small tools that the benchmarks share.

use serde::Serialize;
use serde::de::DeserializeOwned;
use sha2::{Digest, Sha256};
use stencil_client::model::KernelError;

pub const MULTIPLIER: u64 = 0x94D0_49BB_1331_11EB;

/// The SplitMix64 generator's output for the state `z`.
pub fn splitmix64(z: u64) -> u64 {
    let z = z.wrapping_add(0x9E37_79B9_7F4A_7C15);
    let z = (z ^ (z >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let z = (z ^ (z >> 27)).wrapping_mul(MULTIPLIER);
    z ^ (z >> 31)
}

/// A random word that depends on all of `words`.
pub fn hash(words: &[u64]) -> u64 {
    words.iter().fold(0, |hash, word| splitmix64(hash ^ word))
}

/// The top bits of `word` as a fraction from 0 up to 1.
pub fn fraction(word: u64) -> f64 {
    (word >> 11) as f64 / (1u64 << 53) as f64
}

/// The SHA-256 of `parts` joined, in hexadecimal.
pub fn digest(parts: impl IntoIterator<Item = impl AsRef<[u8]>>) -> String {
    let hash = parts.into_iter().fold(Sha256::new(), Sha256::chain_update).finalize();
    hash.iter().map(|byte| format!("{byte:02x}")).collect()
}

pub fn encode(config: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(config).expect("settings are plain data")
}

pub fn decode<T: DeserializeOwned>(config: &[u8]) -> Result<T, KernelError> {
    postcard::from_bytes(config).map_err(|error| format!("bad settings: {error}").into())
}
