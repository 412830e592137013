//! Masks by cell.
//!
//! A tile that is all land is left out of the job, and so it reads as zeros, contributes to no
//! reduction, and cannot be fetched. The land cells of the other tiles behave in the same three
//! ways, so that no answer depends on where the tiles' edges fall.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// Row-major indices into a box, in ascending order and without overlap. None spans two rows.
pub(crate) type Runs = Vec<Range<usize>>;

/// The land cells of a grid. Its size is in proportion to the length of the coast.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Land {
    shape: Vec<u64>,
    /// Row-major indices of cells, in ascending order and without overlap.
    runs: Arc<[Range<u64>]>,
}

impl Land {
    /// Takes whether each cell of a grid of `shape` is land, in row-major order.
    pub fn new(shape: &[u64], is_land: impl IntoIterator<Item = bool>) -> Self {
        let mut runs: Vec<Range<u64>> = Vec::new();
        for (cell, _) in (0..).zip(is_land).filter(|&(_, is_land)| is_land) {
            match runs.last_mut() {
                Some(run) if run.end == cell => run.end += 1,
                _ => runs.push(cell..cell + 1),
            }
        }
        Self { shape: shape.to_vec(), runs: runs.into() }
    }

    /// Takes what [`Self::bounds`] gave for a grid of this `shape`, unless it cannot have.
    pub fn from_bounds(shape: Vec<u64>, bounds: &[u64]) -> Option<Self> {
        let runs = bounds.as_chunks().0.iter().map(|&[start, end]| start..end).collect();
        Some(Self { shape, runs }).filter(Self::is_sound)
    }

    /// The row-major indices at which land begins and ends, in turn.
    pub fn bounds(&self) -> Vec<u64> {
        self.runs.iter().flat_map(|run| [run.start, run.end]).collect()
    }

    /// The number of cells on each axis. Every field on the grid has as many.
    pub fn shape(&self) -> &[u64] {
        &self.shape
    }

    /// Whether [`Self::new`] could have made it. One that was decoded may be anything.
    pub(crate) fn is_sound(&self) -> bool {
        let cells = self.shape.iter().try_fold(1_u64, |cells, &len| cells.checked_mul(len));
        let bounds = self.runs.iter().flat_map(|run| [run.start, run.end]);
        cells.is_some_and(|cells| cells < 1 << 62 && bounds.chain([cells]).is_sorted())
    }

    /// The land in a box that has these `spans` of global indices. It may reach past the grid, whose
    /// axes then wrap around if they are `periodic`, and otherwise repeat their end cells.
    pub(crate) fn within(&self, spans: &[Range<i64>], periodic: &[bool]) -> Runs {
        let (last, len) = (spans.len() - 1, |axis: usize| spans[axis].clone().count());
        let global = |axis: usize, local: usize| {
            let (at, cells) = (spans[axis].start + local as i64, self.shape[axis] as i64);
            (if periodic[axis] { at.rem_euclid(cells) } else { at.clamp(0, cells - 1) }) as u64
        };
        let row_start = |mut row: usize| {
            let (mut start, mut stride) = (0, self.shape[last]);
            for axis in (0..last).rev() {
                start += global(axis, row % len(axis)) * stride;
                (row, stride) = (row / len(axis), stride * self.shape[axis]);
            }
            start
        };
        // Each row is looked up in pieces that neither wrap around nor repeat.
        let columns: Vec<_> = (0..len(last)).map(|local| (local, global(last, local))).collect();
        let pieces: Vec<_> = columns.chunk_by(|a, b| a.1 + 1 == b.1).collect();
        let mut found = Vec::new();
        for row in 0..(0..last).map(len).product() {
            for piece in &pieces {
                let (first, start) = (row * len(last) + piece[0].0, row_start(row) + piece[0].1);
                let end = start + piece.len() as u64;
                let local = |cell: u64| first + (cell.clamp(start, end) - start) as usize;
                let runs = &self.runs[self.runs.partition_point(|run| run.end <= start)..];
                let runs = runs.iter().take_while(|run| run.start < end);
                found.extend(runs.map(|run| local(run.start)..local(run.end)));
            }
        }
        found
    }
}

/// The indices that are in both lists.
pub(crate) fn intersection(first: &[Range<usize>], second: &[Range<usize>]) -> Runs {
    let within = |run: &Range<usize>| {
        let Range { start, end } = *run;
        let others = &second[second.partition_point(|other| other.end <= start)..];
        let others = others.iter().take_while(move |other| other.start < end);
        others.map(move |other| other.start.max(start)..other.end.min(end))
    };
    first.iter().flat_map(within).filter(|run| !run.is_empty()).collect()
}

/// The indices that are only in the first list.
pub(crate) fn difference(first: &[Range<usize>], second: &[Range<usize>]) -> Runs {
    let starts = [0].into_iter().chain(second.iter().map(|run| run.end));
    let ends = second.iter().map(|run| run.start).chain([usize::MAX]);
    intersection(first, &Runs::from_iter(starts.zip(ends).map(|(start, end)| start..end)))
}

/// Whether no bit is set. Where levels come first, land is thousands of short runs, and this takes
/// from a third to three quarters of the time of a call to `memcmp` for each (`journal/layouts.md`).
pub(crate) fn all_zero(bytes: &[u8]) -> bool {
    let (words, tail) = bytes.as_chunks();
    let union = |words: &[_]| words.iter().fold(0, |all, &word| all | u64::from_ne_bytes(word));
    words.chunks(64).all(|words| union(words) == 0) && tail.iter().all(|&byte| byte == 0)
}
