//! Decides which arrays among a launch's parameters become part of its block's body.
//!
//! A block's args go to every worker each time that it runs, whereas its body goes once, as a
//! template. So an array that never changes, such as the thickness of each level, belongs in the
//! body. One that changes at every step does not, or its block would never recur.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use stencil_model::{Arg, KernelId};

use super::fingerprint::digest;

/// Digests of the first few arrays that each kernel has been given, by their first parameter.
#[derive(Default)]
pub(super) struct Constants(BTreeMap<(KernelId, usize), BTreeSet<u64>>);

impl Constants {
    /// A step may launch one kernel with several constant arrays. An array that keeps changing
    /// costs this many blocks that run without a template.
    const PER_ARGUMENT: usize = 8;

    /// Whether to treat the `array` among these `params` of `kernel` as constant.
    pub fn admit(&mut self, kernel: KernelId, params: &[Arg], array: &Range<usize>) -> bool {
        let items = &params[array.clone()];
        let (seen, digest) = (self.0.entry((kernel, array.start)).or_default(), digest(items));
        if seen.len() < Self::PER_ARGUMENT {
            seen.insert(digest);
        }
        seen.contains(&digest)
    }
}
