//! Values that say in which format they were stored, so that a later build can read them.

use std::cell::Cell;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};

use crate::FORMAT;

/// Comes before the format's number. It is a zero with needless padding, which postcard never
/// writes, so no value of format 1 begins with it.
const TAG: [u8; 2] = [0x80, 0];

thread_local! {
    /// The format of what this thread decodes. Serde has no other way to tell a field.
    static READING: Cell<u32> = const { Cell::new(FORMAT) };
}

/// Why a stored value cannot be read.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum DecodeError {
    #[error("it has format {0}, and this build reads formats up to {FORMAT}")]
    Newer(u32),
    #[error(transparent)]
    Malformed(#[from] postcard::Error),
}

/// Encodes a value in this build's format.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(&(TAG, FORMAT, value)).expect("every stored type can be encoded")
}

/// Decodes what this build or an earlier one stored.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    let (format, body) =
        bytes.strip_prefix(&TAG).map_or(Ok((1, bytes)), postcard::take_from_bytes)?;
    if format > FORMAT {
        return Err(DecodeError::Newer(format));
    }
    let outer = READING.replace(format);
    let value = postcard::from_bytes(body);
    READING.set(outer);
    Ok(value?)
}

/// Marks a field that format `FIRST` added. In a value of an earlier format, it has its default.
///
/// ```
/// #[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
/// struct Machine {
///     #[serde(default, deserialize_with = "stencil_formats::since::<2, _, _>")]
///     zone: Option<u8>,
///     cores: u32,
/// }
///
/// let of_format_1 = postcard::to_stdvec(&8_u32)?;
/// assert_eq!(stencil_formats::decode::<Machine>(&of_format_1)?, Machine { zone: None, cores: 8 });
/// let new = Machine { zone: Some(3), cores: 8 };
/// assert_eq!(stencil_formats::decode::<Machine>(&stencil_formats::encode(&new))?, new);
/// // Messages are always of this build's format.
/// assert_eq!(postcard::from_bytes::<Machine>(&postcard::to_stdvec(&new)?)?, new);
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub fn since<'de, const FIRST: u32, D: Deserializer<'de>, T: Default + Deserialize<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    const { assert!(FIRST <= FORMAT, "raise FORMAT first") };
    if READING.get() < FIRST { Ok(T::default()) } else { T::deserialize(deserializer) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_newer_format_is_refused_by_its_number() {
        let newer = postcard::to_stdvec(&(TAG, FORMAT + 1, 7_u8)).unwrap();
        assert!(matches!(decode::<u8>(&newer), Err(DecodeError::Newer(it)) if it == FORMAT + 1));
    }

    #[test]
    fn no_number_of_format_1_is_taken_for_a_tag() {
        for number in 0..70_000_u64 {
            let bytes = postcard::to_stdvec(&(number, 0_u8)).unwrap();
            assert_eq!(decode::<(u64, u8)>(&bytes).unwrap(), (number, 0));
        }
    }
}
