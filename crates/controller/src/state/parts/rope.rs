//! A long list that is cheap to clone, so that a snapshot does not stall the controller.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

const CHUNK: u64 = 1024;

/// Grows at the back and forgets at the front. An item keeps its index for good.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Rope<T> {
    chunks: VecDeque<Arc<Vec<T>>>,
    first: u64,
    end: u64,
}

impl<T: Clone + Default> Rope<T> {
    /// A rope whose first item will have this index.
    pub fn starting_at(index: u64) -> Self {
        let padding = vec![T::default(); (index % CHUNK) as usize];
        let chunks = Some(padding).filter(|it| !it.is_empty()).map(Arc::new).into_iter().collect();
        Self { chunks, first: index, end: index }
    }

    /// The index of the first item that is not forgotten.
    pub fn first(&self) -> u64 {
        self.first
    }

    /// How many items were ever pushed.
    pub fn end(&self) -> u64 {
        self.end
    }

    pub fn push(&mut self, item: T) {
        match self.chunks.back_mut() {
            Some(last) if !self.end.is_multiple_of(CHUNK) => Arc::make_mut(last).push(item),
            _ => self.chunks.push_back(Arc::new(vec![item])),
        }
        self.end += 1;
    }

    pub fn get(&self, index: u64) -> Option<&T> {
        (self.first..self.end).contains(&index).then(|| {
            &self.chunks[(index / CHUNK - self.first / CHUNK) as usize][(index % CHUNK) as usize]
        })
    }

    /// The items from `index` on; none if that one is forgotten.
    pub fn iter_from(&self, index: u64) -> impl Iterator<Item = &T> {
        (index..self.end).map_while(|index| self.get(index))
    }

    /// Drops the items from `index` on.
    pub fn truncate(&mut self, index: u64) {
        self.end = index.clamp(self.first, self.end);
        self.chunks.truncate((self.end.div_ceil(CHUNK) - self.first / CHUNK) as usize);
        if let Some(last) = self.chunks.back_mut().filter(|_| !self.end.is_multiple_of(CHUNK)) {
            Arc::make_mut(last).truncate((self.end % CHUNK) as usize);
        }
    }

    pub fn forget_before(&mut self, index: u64) {
        let first = index.clamp(self.first, self.end);
        self.chunks.drain(..(first / CHUNK - self.first / CHUNK) as usize);
        if let Some(chunk) = self.chunks.front_mut() {
            Arc::make_mut(chunk)[..(first % CHUNK) as usize].fill(T::default());
        }
        self.first = first;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_keep_their_indexes_and_a_clone_is_unchanged() {
        for cut in [0, 1, CHUNK, CHUNK + 7, 3 * CHUNK] {
            let mut rope = Rope::default();
            (0..3 * CHUNK).for_each(|n| rope.push(n));
            let clone = rope.clone();
            rope.forget_before(cut);
            let end = cut.max(2 * CHUNK + cut % 2);
            rope.truncate(end);
            (end..4 * CHUNK + 1).for_each(|n| rope.push(n));
            assert!(rope.iter_from(cut).copied().eq(cut..4 * CHUNK + 1));
            assert!((0..cut).all(|n| rope.get(n).is_none()));
            assert!(clone.iter_from(0).copied().eq(0..3 * CHUNK));
        }
    }
}
