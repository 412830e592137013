//! Copies evenly spaced runs of bytes, which is most of the work of a halo.
//!
//! If levels come first, a strip across the last axis is thousands of runs of an item or two.
//! Calling `memcpy` for each takes several times as long as moves of a fixed size.

use std::ops::Range;

/// `count` runs of `len` bytes. The first begins at `start`, and each `stride` after the last.
#[derive(Clone, Copy)]
pub(crate) struct Rows {
    pub start: usize,
    pub len: usize,
    pub stride: usize,
    pub count: usize,
}

/// Some bytes, the start of the first run in them, and the stride.
type Spaced<Bytes> = (Bytes, usize, usize);

/// The longest run that is copied without a call.
const SHORT_MAX: usize = 32;

impl Rows {
    pub fn bytes(self) -> usize {
        self.count * self.len
    }

    pub fn runs(self) -> impl Iterator<Item = Range<usize>> {
        let starts = (0..self.count).map(move |row| self.start + row * self.stride);
        starts.map(move |start| start..start + self.len)
    }

    /// Copies these runs of `stored` to `packed`, end to end.
    #[inline]
    pub fn pack(self, stored: &[u8], packed: &mut [u8]) {
        self.copy((packed, 0, self.len), (stored, self.start, self.stride));
    }

    /// The reverse of [`Self::pack`].
    #[inline]
    pub fn unpack(self, packed: &[u8], stored: &mut [u8]) {
        self.copy((stored, self.start, self.stride), (packed, 0, self.len));
    }

    /// Like [`Self::unpack`], but the last of `packed` comes first.
    #[inline]
    pub fn turn(self, packed: &[u8], stored: &mut [u8]) {
        let last = packed.len().wrapping_sub(self.len);
        self.copy((stored, self.start, self.stride), (packed, last, self.len.wrapping_neg()));
    }

    #[inline]
    pub fn fill(self, stored: &mut [u8], byte: u8) {
        match self.len {
            ..=SHORT_MAX => {
                self.copy((stored, self.start, self.stride), (&[byte; SHORT_MAX], 0, 0))
            }
            _ => self.runs().for_each(|run| stored[run].fill(byte)),
        }
    }

    #[inline(always)]
    fn copy(self, to: Spaced<&mut [u8]>, from: Spaced<&[u8]>) {
        // Each arm is compiled for its own length.
        match self.len {
            4 => self.copy_runs(to, from, 4),
            8 => self.copy_runs(to, from, 8),
            16 => self.copy_runs(to, from, 16),
            24 => self.copy_runs(to, from, 24),
            SHORT_MAX => self.copy_runs(to, from, SHORT_MAX),
            len => self.copy_runs(to, from, len),
        }
    }

    #[inline(always)]
    fn copy_runs(self, to: Spaced<&mut [u8]>, from: Spaced<&[u8]>, len: usize) {
        let ((to, mut target, to_stride), (from, mut source, from_stride)) = (to, from);
        for _ in 0..self.count {
            to[target..target + len].copy_from_slice(&from[source..source + len]);
            (target, source) = (target + to_stride, source.wrapping_add(from_stride));
        }
    }
}
