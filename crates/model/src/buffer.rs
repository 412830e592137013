//! Bytes that can be viewed as numbers.

use bytemuck::Pod;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const WORD: usize = size_of::<u64>();

/// A growable run of bytes, aligned to eight. It holds one partition's field, or one halo.
#[derive(Clone, Default)]
pub struct Buffer {
    /// At least `len` bytes. Never shortened, so that refilling does not allocate or zero.
    words: Vec<u64>,
    len: usize,
}

impl Buffer {
    /// `len` zero bytes.
    pub fn zeroed(len: usize) -> Self {
        Self { words: vec![0; len.div_ceil(WORD)], len }
    }

    /// How long it can grow without allocating.
    pub fn capacity(&self) -> usize {
        self.words.len() * WORD
    }

    /// Empties the buffer and keeps its memory.
    pub fn clear(&mut self) {
        self.len = 0;
    }

    /// Changes the length. New bytes are zero.
    pub fn resize(&mut self, len: usize) {
        let old = self.len.min(len);
        self.set_len(len);
        self[old..].fill(0);
    }

    /// Adds `bytes` at the end.
    pub fn append(&mut self, bytes: &[u8]) {
        let old = self.len;
        self.set_len(old + bytes.len());
        self[old..].copy_from_slice(bytes);
    }

    /// Replaces the contents.
    pub fn assign(&mut self, bytes: &[u8]) {
        self.clear();
        self.append(bytes);
    }

    /// The contents as numbers. Panics unless the length is a whole number of them.
    pub fn as_slice<T: Pod>(&self) -> &[T] {
        bytemuck::cast_slice(self)
    }

    /// The contents as numbers to change. Panics unless the length is a whole number of them.
    pub fn as_mut_slice<T: Pod>(&mut self) -> &mut [T] {
        bytemuck::cast_slice_mut(self)
    }

    fn set_len(&mut self, len: usize) {
        if len > self.words.len() * WORD {
            self.words.resize(len.div_ceil(WORD), 0);
        }
        self.len = len;
    }
}

impl std::ops::Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &bytemuck::cast_slice(&self.words)[..self.len]
    }
}

impl std::ops::DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut bytemuck::cast_slice_mut(&mut self.words)[..self.len]
    }
}

impl From<&[u8]> for Buffer {
    fn from(bytes: &[u8]) -> Self {
        let mut buffer = Self::zeroed(bytes.len());
        buffer.copy_from_slice(bytes);
        buffer
    }
}

impl PartialEq for Buffer {
    fn eq(&self, other: &Self) -> bool {
        self[..] == other[..]
    }
}

impl Eq for Buffer {}

impl std::fmt::Debug for Buffer {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Buffer({} bytes: {:02x?})", self.len, &self[..self.len.min(16)])
    }
}

impl Serialize for Buffer {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Buffer {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Self::from)
    }
}
