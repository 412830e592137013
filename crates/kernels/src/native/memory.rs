//! The memory that an instance keeps between tasks: its variables, and the blocks that they lead to.
//!
//! A [`Snapshot`] of it shows whether a task has changed any, and can put it back.
#![allow(unsafe_code)]

use std::collections::BTreeSet;
use std::ops::Range;

use stencil_model::Task;

use super::allocations::Allocations;
use super::statics::{any_word, is_mapped, is_on_heap, may_be_address};
use crate::arena::{self, Arena};
use crate::written_pages::TrackedPages;

/// No snapshot is taken of more than this, since each core would hold two more copies of it.
pub const SNAPSHOT_BYTES_MAX: usize = 16 << 20;
/// In a larger region, Linux is asked which pages have been written.
const COMPARED_BYTES_MAX: usize = 64 << 10;
const CHUNK_BYTES: usize = 4 << 10;
/// An address this near to a local variable is on the same stack.
const STACK_BYTES: usize = 256 << 10;

type Addresses = Range<usize>;

/// What the words of some memory seem to point to, directly or not.
pub struct Reached {
    pub blocks: Vec<Addresses>,
    /// Whether any points to memory that is neither the instance's nor its task's, such as a `FILE`.
    pub has_foreign: bool,
}

impl Reached {
    /// Follows the words in `roots` through the blocks whose addresses are `wanted`.
    ///
    /// # Safety
    /// `roots` must be readable.
    pub unsafe fn from(
        roots: &[Addresses],
        allocations: &Allocations,
        task: &Task<'_>,
        wanted: impl Fn(usize) -> bool,
    ) -> Self {
        let mut reached = Self { blocks: Vec::new(), has_foreign: false };
        let (mut unread, mut seen) = (roots.to_vec(), BTreeSet::new());
        while let Some(range) = unread.pop() {
            let follow = |word| {
                if may_be_address(word) {
                    match allocations.block_at(word) {
                        // An installed library may have freed a block unseen.
                        Some(it) if wanted(it.start) && seen.insert(it.start) && is_mapped(&it) => {
                            unread.push(it.clone());
                            reached.blocks.push(it);
                        }
                        Some(_) => {}
                        None if reached.has_foreign || is_lent(word, task) => {}
                        None => reached.has_foreign = is_on_heap(word),
                    }
                }
                false
            };
            // SAFETY: it is a root, or a block that is still allocated.
            unsafe { any_word(&[range], follow) };
        }
        reached
    }
}

/// Whether `address` is valid only during a task: it is in a field, or on the stack.
fn is_lent(address: usize, task: &Task<'_>) -> bool {
    let in_arena = |it: &Arena| {
        it.has_address(address) || it.has_address(address.wrapping_sub(Arena::VIEW_DISTANCE))
    };
    let mut fields = task.stored().chain(task.halos.iter().flatten().map(|halo| &halo.data));
    arena::existing().is_some_and(in_arena)
        || address.abs_diff((&raw const address).addr()) < STACK_BYTES
        || fields.any(|it| address.wrapping_sub(it.as_ptr().addr()) <= it.len())
}

struct Region {
    start: usize,
    copy: Vec<u8>,
    tracked: Option<TrackedPages>,
}

impl Region {
    fn now(&self) -> &[u8] {
        // SAFETY: the snapshot's maker vouches for variables, and blocks are read only if none was freed.
        unsafe { std::slice::from_raw_parts(self.start as _, self.copy.len()) }
    }

    /// The offsets of the chunks that differ from the copy.
    fn changes(&self) -> impl Iterator<Item = Range<usize>> {
        let written = self.tracked.as_ref().and_then(TrackedPages::all_suspects);
        let whole = written.is_none().then_some(0..self.copy.len());
        let chunks = |run: Range<usize>| {
            run.clone().step_by(CHUNK_BYTES).map(move |at| at..run.end.min(at + CHUNK_BYTES))
        };
        let suspects = written.into_iter().flatten().chain(whole).flat_map(chunks);
        suspects.filter(|it| self.now()[it.clone()] != self.copy[it.clone()])
    }
}

/// An instance's memory, as it was at one moment.
pub struct Snapshot {
    regions: Vec<Region>,
    allocations: Allocations,
}

impl Snapshot {
    /// `None` if there is too much, or if some of it belongs to other code, and so cannot be copied.
    ///
    /// # Safety
    /// `variables` must be writable whenever this is used, and the instance must not be running.
    pub unsafe fn new(
        variables: &[Addresses],
        allocations: &Allocations,
        task: &Task<'_>,
    ) -> Option<Self> {
        let bytes = variables.iter().map(Range::len).sum::<usize>() + allocations.bytes();
        if bytes > SNAPSHOT_BYTES_MAX {
            return None;
        }
        // SAFETY: the caller vouches for them.
        let reached = unsafe { Reached::from(variables, allocations, task, |_| true) };
        let region = |range: &Addresses| {
            // SAFETY: as above, or it is a block that is still allocated.
            let now = unsafe { std::slice::from_raw_parts(range.start as *const u8, range.len()) };
            let tracked = (now.len() > COMPARED_BYTES_MAX).then(|| TrackedPages::within(now));
            Region { start: range.start, copy: now.to_vec(), tracked: tracked.flatten() }
        };
        allocations.mark();
        (!reached.has_foreign).then(|| Self {
            regions: variables.iter().chain(&reached.blocks).map(region).collect(),
            allocations: allocations.clone(),
        })
    }

    pub fn has_changed(&self) -> bool {
        self.allocations.added().is_none()
            || self.regions.iter().any(|region| region.changes().next().is_some())
    }

    /// Undoes all that `task` has done to the memory. Returns false, and changes nothing, if it has
    /// also done what cannot be undone, such as to free an older block or to leave a file open.
    pub fn restore(&self, task: &Task<'_>) -> bool {
        let Some(added) = self.allocations.added() else { return false };
        let (mut places, mut originals) = (Vec::new(), Vec::new());
        for region in &self.regions {
            for offsets in region.changes() {
                places.push(region.start + offsets.start..region.start + offsets.end);
                originals.push(&region.copy[offsets]);
            }
        }
        // SAFETY: the places lie within the regions, and no block of those has been freed. Once they
        // are put back, nothing points to the added blocks.
        unsafe {
            let reached = Reached::from(&places, &self.allocations, task, |it| added.contains(&it));
            // Any other block is known to Fortran's run-time library, which is not put back.
            if reached.has_foreign || reached.blocks.len() != added.len() {
                return false;
            }
            for (place, original) in places.iter().zip(originals) {
                original.as_ptr().copy_to_nonoverlapping(place.start as _, original.len());
            }
            self.allocations.free_added();
        }
        true
    }
}
