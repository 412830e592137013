//! Which parts of the arena are free, and which of its huge pages may hold memory.
//!
//! A huge page holds memory for all its addresses, so blocks lie close together: each takes the
//! smallest gap that fits, and a freed one merges with the gaps beside it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

pub const HUGE_PAGE_BYTES: usize = 2 << 20;
/// It is a little less than a huge page, so that an empty region keeps only one.
const KEPT_BYTES: usize = HUGE_PAGE_BYTES - (128 << 10);

pub struct Space {
    /// The end of each gap, by its start. No two gaps touch.
    gaps: BTreeMap<usize, usize>,
    /// The length and the start of each gap.
    by_length: BTreeSet<(usize, usize)>,
    /// The numbers of the huge pages that blocks have used since they were last given back.
    used: BTreeSet<usize>,
}

impl Space {
    pub fn new(Range { start, end }: Range<usize>) -> Self {
        let by_length = [(end - start, start)].into();
        Self { gaps: [(start, end)].into(), by_length, used: BTreeSet::new() }
    }

    /// Takes `len` bytes, from a multiple of `align`. Also returns the huge pages that they are the first
    /// to use, as offsets.
    pub fn take(&mut self, len: usize, align: usize) -> Option<(Range<usize>, Range<usize>)> {
        let fits =
            |&&(room, gap): &&(usize, usize)| gap.next_multiple_of(align) + len <= gap + room;
        let &(room, gap) = self.by_length.range((len, 0)..).find(fits)?;
        let start = gap.next_multiple_of(align);
        self.remove_gap(gap..gap + room);
        self.add_gap(gap..start);
        self.add_gap(start + len..gap + room);
        let pages = start / HUGE_PAGE_BYTES..(start + len).div_ceil(HUGE_PAGE_BYTES);
        Some((start..start + len, span(pages.filter(|&page| self.used.insert(page)))))
    }

    /// Frees a block, and returns the huge pages whose memory can now go back, as offsets. The
    /// start of a gap stays, or a block that comes and goes in every task would clear it each time.
    pub fn free(&mut self, block: Range<usize>) -> Range<usize> {
        let before = self.gaps.range(..block.start).next_back().filter(|it| *it.1 == block.start);
        let start = before.map_or(block.start, |(&start, _)| start);
        let end = self.gaps.get(&block.end).copied().unwrap_or(block.end);
        self.remove_gap(start..block.start);
        self.remove_gap(block.end..end);
        self.add_gap(start..end);
        let first = (start + KEPT_BYTES).div_ceil(HUGE_PAGE_BYTES);
        span(self.used.extract_if(first..first.max(end / HUGE_PAGE_BYTES), |_| true))
    }

    fn add_gap(&mut self, gap: Range<usize>) {
        if !gap.is_empty() {
            self.gaps.insert(gap.start, gap.end);
            self.by_length.insert((gap.len(), gap.start));
        }
    }

    fn remove_gap(&mut self, gap: Range<usize>) {
        if self.by_length.remove(&(gap.len(), gap.start)) {
            self.gaps.remove(&gap.start);
        }
    }
}

/// The offsets from the first of these huge pages to the end of the last.
fn span(pages: impl Iterator<Item = usize>) -> Range<usize> {
    let each = pages.map(|page| page * HUGE_PAGE_BYTES..(page + 1) * HUGE_PAGE_BYTES);
    each.reduce(|all, next| all.start..next.end).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    #[test]
    fn blocks_never_overlap_or_lose_their_pages_and_all_space_comes_back() {
        let (mut space, mut live) = (Space::new(0..1 << 40), Vec::<Range<usize>>::new());
        let is_apart = |a: &Range<usize>, b: &Range<usize>| a.end <= b.start || b.end <= a.start;
        for step in 0..20_000_u32 {
            let draw = xxh3_64(&step.to_le_bytes()) as usize;
            if step < 10_000 && draw % 200 >= live.len() {
                let len = 64 + (draw >> 8) % (64 << ((draw >> 40) % 19));
                let align = if draw >> 63 == 0 { 1 } else { 4096 };
                let (block, _) = space.take(len, align).unwrap();
                assert_eq!((block.start % align, block.len()), (0, len));
                assert!(live.iter().all(|it| is_apart(it, &block)));
                live.push(block);
            } else if !live.is_empty() {
                let returned = space.free(live.swap_remove((draw >> 8) % live.len()));
                assert!(live.iter().all(|it| is_apart(it, &returned)));
            }
        }
        assert_eq!((space.gaps, space.used), ([(0, 1 << 40)].into(), [0].into()));
    }
}
