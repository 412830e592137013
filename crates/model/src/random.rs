//! Random numbers that repeat on replay.
//!
//! The generator is Philox4x64-10 (Salmon and others, 2011), which is counter-based: each draw is a
//! function of where and when it is made, so there is no state to save, move or roll back. Its
//! uniform draws are those of NumPy's `Generator(Philox(key=..., counter=...)).random`.

use std::f64::consts::TAU;

use serde::{Deserialize, Serialize};

use crate::{Grid, Iteration, PartitionId, Rectangle, Tile, Tiled};

/// How many words one value of the counter gives.
const BLOCK_WORDS: u64 = 4;

/// What draws are made from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Distribution {
    /// Uniform from 0 up to, but not including, 1.
    Uniform,
    /// Normal, with mean 0 and variance 1.
    Normal,
}

/// One of 2^256 independent sequences of random numbers, and a position in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RandomStream {
    seed: u64,
    iteration: Iteration,
    /// Tells apart the streams of one iteration.
    number: u64,
    /// `None` for the stream that all partitions share.
    partition: Option<PartitionId>,
    /// How many words have been used.
    position: u64,
}

impl RandomStream {
    /// The stream that every partition shares, for [`Self::fill_tile`].
    pub fn shared(seed: u64, iteration: Iteration, number: u64) -> Self {
        Self { seed, iteration, number, partition: None, position: 0 }
    }

    /// The stream of one partition, which is independent of this one.
    #[must_use]
    pub fn for_partition(self, partition: PartitionId) -> Self {
        Self { partition: Some(partition), ..self }
    }

    /// The key and the counter with which NumPy's `Philox` gives this stream from its start.
    pub fn key_and_counter(&self) -> ([u64; 2], [u64; 4]) {
        let partition = self.partition.map_or(0, |id| u64::from(id.0) + 1);
        ([self.seed, self.iteration.0], [0, self.number, partition, 0])
    }

    /// Overwrites `draws` with the next ones.
    pub fn fill(&mut self, distribution: Distribution, draws: &mut [f64]) {
        let mut block = None;
        let mut uniform = || {
            let offset = self.position % BLOCK_WORDS;
            let words = match block {
                Some(words) if offset != 0 => words,
                _ => *block.insert(self.block(self.position / BLOCK_WORDS)),
            };
            self.position += 1;
            (words[offset as usize] >> 11) as f64 / (1u64 << 53) as f64
        };
        draws.fill_with(|| match distribution {
            Distribution::Uniform => uniform(),
            // Box and Muller's method takes a fixed number of words, so any draw can be found
            // directly. The `libm` crate gives the same bits on every machine.
            Distribution::Normal => {
                (-2.0 * libm::log(1.0 - uniform())).sqrt() * libm::cos(TAU * uniform())
            }
        });
    }

    /// Overwrites `draws` with the items of `cells`, in a global array like `tiled` that is filled
    /// from the start of this stream in row-major order. So they do not depend on the tiling.
    /// On a periodic axis the last face is the first again, and gets the same draw.
    pub fn fill_tile(
        mut self,
        distribution: Distribution,
        (tiled, grid): (&Tiled, &Grid),
        cells: &Rectangle,
        draws: &mut [f64],
    ) {
        let mut all = Rectangle::default();
        all.extent.iter_mut().zip(tiled.cells()).for_each(|(len, cells)| *len = cells as usize);
        let whole = Tile { width: 0, ..tiled.tile(grid, &all) };
        let words_per_draw = if distribution == Distribution::Normal { 2 } else { 1 };
        let own = Tile { width: 0, ..tiled.tile(grid, cells) };
        let wraps = |&axis: &usize| {
            let is_last = own.origin[axis] + own.extent[axis] == whole.extent[axis];
            own.is_staggered[axis] && grid.periodic[axis] && is_last
        };
        let mut boxes = vec![(whole.around(cells, 0), own.around(cells, 0))];
        for axis in (0..own.axes).filter(wraps) {
            for (mut source, mut target) in boxes.clone() {
                (source[axis], target[axis]) = (0..1, own.extent[axis] - 1..own.extent[axis]);
                boxes.push((source, target));
            }
        }
        let item = |byte: usize| byte / tiled.dtype.bytes();
        for (source, target) in boxes {
            let mut starts = Vec::new();
            whole.visit(&source, |bytes| starts.push(item(bytes.start) as u64 * words_per_draw));
            let mut starts = starts.into_iter();
            own.visit(&target, |bytes| {
                self.position = starts.next().expect("both boxes have the same shape");
                self.fill(distribution, &mut draws[item(bytes.start)..item(bytes.end)]);
            });
        }
    }

    fn block(&self, index: u64) -> [u64; 4] {
        const MULTIPLIERS: [u64; 2] = [0xD2E7_470E_E14C_6C93, 0xCA5A_8263_9512_1157];
        const KEY_STEPS: [u64; 2] = [0x9E37_79B9_7F4A_7C15, 0xBB67_AE85_84CA_A73B];
        let (mut key, mut words) = self.key_and_counter();
        // NumPy advances the counter before each block.
        words[0] = index + 1;
        for _ in 0..10 {
            let (low0, high0) = words[0].carrying_mul(MULTIPLIERS[0], 0);
            let (low1, high1) = words[2].carrying_mul(MULTIPLIERS[1], 0);
            words = [high1 ^ words[1] ^ key[0], low1, high0 ^ words[3] ^ key[1], low0];
            key = [0, 1].map(|half| key[half].wrapping_add(KEY_STEPS[half]));
        }
        words
    }
}
