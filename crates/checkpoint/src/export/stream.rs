//! Reads large arrays a little at a time, so that an export or a resume needs little memory.

use std::fs::File;
use std::io::Read;
use std::ops::Range;
use std::path::Path;

use stencil_protocol::PackId;
use stencil_zarr::Region;

use super::checksums::Checksums;
use super::files::{blame, mismatch};
use super::{Result, unusable};
use crate::pack::{CHUNK_BYTES, Damage, Entry};
use crate::{Disk, Store, StoreError};

/// Divides `region` into *slabs*: small parts that follow each other in row-major order.
pub(super) fn slabs(region: &Region, item_bytes: usize) -> impl Iterator<Item = Region> + use<> {
    let (ranges, mut room) = (region.to_ranges(), (CHUNK_BYTES / item_bytes.max(1)).max(1) as u64);
    let mut steps = region.shape().to_vec();
    for step in steps.iter_mut().rev() {
        *step = room.min(*step).max(1);
        room /= *step;
    }
    let counts = region.shape().iter().zip(&steps).map(|(len, &step)| len.div_ceil(step));
    Region::new_with_shape(counts.collect()).indices().into_iter().map(move |slab| {
        let axes = ranges.iter().zip(&steps).zip(slab);
        axes.map(|((all, step), nth)| {
            all.start + nth * step..all.end.min(all.start + (nth + 1) * step)
        })
        .into()
    })
}

/// Replaces a block with the next, or empties it at the end. The last call tests the checksum.
type Refill<'a> = Box<dyn FnMut(&mut Vec<u8>) -> Result<()> + 'a>;

/// Bytes that are read from start to end. None can be trusted until [`Self::finish`] has succeeded.
pub(super) struct Stream<'a> {
    pub len: u64,
    refill: Refill<'a>,
    block: Vec<u8>,
    /// Where the block and the data begin, among all the bytes that `refill` gives.
    block_start: u64,
    data_start: u64,
}

impl<'a> Stream<'a> {
    /// One field of one partition of a pack.
    pub fn of_pack(
        store: &'a Store<impl Disk>,
        pack: PackId,
        entry: (Entry, Range<u64>),
    ) -> Result<Self> {
        let (len, (mut reader, start)) = (entry.0.2, store.read_one(pack, entry)?);
        let refill = move |block: &mut Vec<u8>| {
            reader.next_chunk()?.unwrap_or_default().clone_into(block);
            Ok(())
        };
        Ok(Self::new(start, len, Box::new(refill)))
    }

    /// A file that should have `len` bytes, and then their checksum, which any `listed` ones must include.
    pub fn of_file(path: &Path, len: u64, listed: Option<&'a Checksums>) -> Result<Self> {
        let (path, file) = (path.to_owned(), File::open(path).map_err(|why| blame(path, why))?);
        let (mut left, mut sum) = (len, 0);
        let refill = move |block: &mut Vec<u8>| {
            block.clear();
            let wanted = if left == 0 { CHUNK_BYTES as u64 } else { left.min(CHUNK_BYTES as u64) };
            block.reserve(wanted as usize);
            let count =
                (&file).take(wanted).read_to_end(block).map_err(|why| unusable(&path, why))?;
            let is_at_end = left == 0;
            let is_sound = if is_at_end {
                std::mem::take(block) == u32::to_le_bytes(sum)
            } else {
                (left, sum) = (left - count as u64, crc32c::crc32c_append(sum, block));
                count > 0
            };
            match listed.filter(|_| is_at_end) {
                _ if !is_sound => Err(mismatch(&path)),
                Some(listed) => listed.admit(&path, sum),
                None => Ok(()),
            }
        };
        Ok(Self::new(0, len, Box::new(refill)))
    }

    fn new(data_start: u64, len: u64, refill: Refill<'a>) -> Self {
        Self { len, refill, block: Vec::new(), block_start: 0, data_start }
    }

    /// The items of `part`, if the stream holds those of `whole`. They must follow all that was read.
    pub fn read(&mut self, part: &Region, whole: &Region, item_bytes: usize) -> Result<Vec<u8>> {
        let inside = part.relative_to(whole.start()).expect("the stream has the part");
        let runs = inside.contiguous_linearised_indices(whole.shape()).expect("it has the part");
        let (mut items, size) =
            (Vec::with_capacity(part.num_elements_usize() * item_bytes), item_bytes as u64);
        for (first, count) in runs {
            let (mut at, end) =
                (self.data_start + first * size, self.data_start + (first + count) * size);
            while at < end {
                let block_end = self.block_start + self.block.len() as u64;
                if at < block_end {
                    let [from, to] =
                        [at, end.min(block_end)].map(|it| (it - self.block_start) as usize);
                    items.extend_from_slice(&self.block[from..to]);
                    at = block_end;
                } else if !self.advance()? {
                    return Err(StoreError::from(Damage::Length).into());
                }
            }
        }
        Ok(items)
    }

    /// Reads the rest, and so tests the checksum.
    pub fn finish(mut self) -> Result<()> {
        while self.advance()? {}
        Ok(())
    }

    fn advance(&mut self) -> Result<bool> {
        self.block_start += self.block.len() as u64;
        (self.refill)(&mut self.block)?;
        Ok(!self.block.is_empty())
    }
}
