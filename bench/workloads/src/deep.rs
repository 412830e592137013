//! Deep state: the bulk of a partition, of which each task rewrites a little.

use std::ops::Range;

use crate::mix::MULTIPLIER;

/// Both workloads have this many tasks in a partition's step.
pub const STAGES: u64 = 4;
/// The deep state is rewritten once in this many steps: within a minute, at up to 60 ms a step.
const SWEEP_STEPS: u64 = 1000;
/// Tasks that are this many turns apart rewrite the same window.
pub const SWEEP_TURNS: u64 = SWEEP_STEPS * STAGES;

/// How many words a deep state of this size has.
pub fn words_in(mib: f64) -> u64 {
    (mib * f64::from(1 << 17)) as u64
}

/// The part of a deep state of `len` words that a partition's task number `turn` rewrites.
pub fn window(len: usize, turn: u64) -> Range<usize> {
    let edge = |turn| (len as u64 * turn / SWEEP_TURNS) as usize;
    edge(turn % SWEEP_TURNS)..edge(turn % SWEEP_TURNS + 1)
}

pub fn stir(words: &mut [u64], inputs: u64) {
    for word in words {
        *word = (*word ^ inputs).wrapping_mul(MULTIPLIER).rotate_left(29);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_sweep_of_steps_rewrites_every_word_once() {
        for len in [0, 7, 131_072] {
            let mut writes = vec![0; len];
            for turn in 123..123 + SWEEP_STEPS * STAGES {
                writes[window(len, turn)].iter_mut().for_each(|count| *count += 1);
            }
            assert!(writes.iter().all(|&count| count == 1));
        }
    }
}
