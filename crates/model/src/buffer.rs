//! Bytes that can be viewed as numbers.

use std::any::Any;
use std::sync::OnceLock;

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A cache line, which is also the widest vector. Kernels whose arrays straddled lines have taken up
/// to 1.4 times as long (`journal/real-kernels.md`).
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Line([u8; 64]);

const LINE: usize = size_of::<Line>();
/// Any buffer may keep this much memory that it does not use.
const SLACK_BYTES: usize = 64 << 10;
/// The size of a piece in [`Buffer::move_to`].
const MOVED_BYTES: usize = 4 << 20;

/// Memory, aligned to 64 bytes, that another process can see too.
pub trait SharedMemory: Any + Send + Sync {
    /// Its bytes.
    fn bytes(&self) -> &[u8];
    /// Its bytes, to be changed.
    fn bytes_mut(&mut self) -> &mut [u8];
    /// Allocates another block of this kind of memory, unless there is no room. It holds `len` bytes
    /// that are about to be filled, and `spare` more.
    fn another(&self, len: usize, spare: usize) -> Option<Box<dyn SharedMemory>>;
}

/// A growable run of bytes, aligned to 64 bytes. It holds one partition's field, or one halo.
#[derive(Default, derive_more::Debug)]
#[debug("Buffer({len} bytes: {:02x?})", &self[..self.len.min(16)])]
pub struct Buffer {
    /// At least `len` bytes. Only [`Self::trim`] shortens it, so that refilling does not allocate or zero.
    lines: Vec<Line>,
    len: usize,
    /// Once set, this holds the contents, and `lines` is freed at the next change.
    shared: OnceLock<Box<dyn SharedMemory>>,
}

impl Buffer {
    /// `len` zero bytes.
    pub fn zeroed(len: usize) -> Self {
        Self { lines: bytemuck::zeroed_vec(len.div_ceil(LINE)), len, shared: OnceLock::new() }
    }

    /// No bytes, but memory for this many, which is not touched until it is filled.
    pub fn reserved(len: usize) -> Self {
        Self { lines: Vec::with_capacity(len.div_ceil(LINE)), ..Self::default() }
    }

    /// `len` bytes with any contents, in shared memory if this buffer is and there is room.
    pub fn alike(&self, len: usize) -> Self {
        self.alike_with_spare(len, 0)
    }

    fn alike_with_spare(&self, len: usize, spare: usize) -> Self {
        match self.shared.get().and_then(|memory| memory.another(len, spare)) {
            Some(other) => Self { lines: Vec::new(), len, shared: other.into() },
            None => Self::zeroed(len),
        }
    }

    /// How long it can grow without allocating.
    pub fn capacity(&self) -> usize {
        self.shared.get().map_or(self.lines.len() * LINE, |memory| memory.bytes().len())
    }

    /// Whether it holds much more memory than its contents need.
    pub fn is_oversized(&self) -> bool {
        self.capacity() > 4 * self.len + SLACK_BYTES
    }

    /// Gives back its spare memory, if it [is oversized](Self::is_oversized).
    pub fn trim(&mut self) {
        if self.is_oversized() {
            *self = Self::from(&self[..]);
        }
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
        self.grow_for_overwrite(bytes.len()).copy_from_slice(bytes);
    }

    /// Adds `extra` bytes with any contents, and returns them.
    pub(crate) fn grow_for_overwrite(&mut self, extra: usize) -> &mut [u8] {
        let old = self.len;
        self.set_len(old + extra);
        &mut self[old..]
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

    /// Whether the contents are in [`SharedMemory`].
    pub fn is_shared(&self) -> bool {
        self.shared.get().is_some()
    }

    /// That memory, if it is of this type.
    pub fn memory<T: SharedMemory>(&self) -> Option<&T> {
        (&**self.shared.get()? as &dyn Any).downcast_ref()
    }

    /// Moves the contents into `memory`, which is large enough, unless they are shared already.
    /// If they outgrow it, they move to more of the same kind.
    pub fn share(&self, mut memory: Box<dyn SharedMemory>) {
        memory.bytes_mut()[..self.len].copy_from_slice(self);
        self.shared.get_or_init(|| memory);
    }

    /// Moves the contents into `memory`, which is large enough, and frees their old place. They move
    /// in pieces, and `discard` is given each piece of the old place that is no longer needed.
    pub fn move_to(&mut self, mut memory: Box<dyn SharedMemory>, discard: impl Fn(&mut [u8])) {
        let pieces = memory.bytes_mut().chunks_mut(MOVED_BYTES).zip(self.chunks_mut(MOVED_BYTES));
        for (new, old) in pieces {
            new[..old.len()].copy_from_slice(old);
            discard(old);
        }
        *self = Self { lines: Vec::new(), len: self.len, shared: memory.into() };
    }

    fn set_len(&mut self, len: usize) {
        match self.shared.get() {
            None if len > self.lines.len() * LINE => {
                self.lines.resize(len.div_ceil(LINE), Line::zeroed())
            }
            Some(memory) if len > memory.bytes().len() => {
                // Private memory would be copied again for the next task that shares it.
                let spare = (2 * memory.bytes().len()).saturating_sub(len);
                let mut grown = self.alike_with_spare(len, spare);
                grown[..self.len].copy_from_slice(self);
                *self = grown;
            }
            _ => {}
        }
        self.len = len;
    }
}

impl Clone for Buffer {
    fn clone(&self) -> Self {
        if !self.is_shared() {
            return Self { lines: self.lines.clone(), len: self.len, shared: OnceLock::new() };
        }
        let mut copy = self.alike(self.len);
        copy.copy_from_slice(self);
        copy
    }
}

impl std::ops::Deref for Buffer {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self.shared.get() {
            None => &bytemuck::cast_slice(&self.lines)[..self.len],
            Some(memory) => &memory.bytes()[..self.len],
        }
    }
}

impl std::ops::DerefMut for Buffer {
    #[inline]
    fn deref_mut(&mut self) -> &mut [u8] {
        match self.shared.get_mut() {
            None => &mut bytemuck::cast_slice_mut(&mut self.lines)[..self.len],
            Some(memory) => {
                self.lines = Vec::new();
                &mut memory.bytes_mut()[..self.len]
            }
        }
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_buffer_begins_on_a_cache_line_however_it_was_made() {
        let mut grown = Buffer::default();
        for len in [0, 1, 100, 5000, 1 << 20] {
            grown.resize(len);
            for buffer in [&grown, &grown.clone(), &Buffer::zeroed(len), &Buffer::reserved(len)] {
                assert_eq!(buffer.as_ptr().addr() % 64, 0);
            }
        }
    }
}
