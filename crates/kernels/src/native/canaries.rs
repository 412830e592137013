//! Canaries: known bytes just before and after each output, which show that a kernel has overrun it.
#![allow(unsafe_code)]

use stencil_model::{KernelError, Task};

use crate::arena::{self, FENCE_BYTES};

type Canary = [u64; FENCE_BYTES / size_of::<u64>()];

/// Where the canaries of the output at `index` lie, and what they hold. Only the arena has room.
fn of(task: &Task<'_>, index: usize) -> impl Iterator<Item = (*mut Canary, Canary)> {
    let bytes = &task.writes[index][..];
    let (start, arena) = (bytes.as_ptr().addr(), arena::existing().filter(|it| it.holds(bytes)));
    let places = arena.map(|_| [start - FENCE_BYTES, start + bytes.len()]);
    places.into_iter().flatten().map(|place| {
        // It depends on its place, since a kernel may copy what lies beyond another array. As floats
        // it is small and finite, so that arithmetic changes it.
        let noise = (place as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15).rotate_left(32);
        (place as _, [noise & 0x00FF_FFFF_00FF_FFFF | 0x3000_0000_3000_0000; _])
    })
}

pub fn plant(task: &mut Task<'_>, index: usize) {
    // A mutable borrow opens its seal.
    _ = task.writes[index].as_mut_ptr();
    // SAFETY: the output's block owns these bytes, which are not among its contents.
    of(task, index).for_each(|(place, canary)| unsafe { place.write_unaligned(canary) });
}

pub fn check(task: &Task<'_>, index: usize) -> Result<(), KernelError> {
    // SAFETY: as above.
    let is_dead = |(place, canary): (*mut Canary, _)| unsafe { place.read_unaligned() } != canary;
    let Some(side) = of(task, index).position(is_dead) else { return Ok(()) };
    let name = &task.schema.field(task.launch.writes[index]).name;
    let side = ["before the start", "beyond the end"][side];
    Err(format!("it wrote {side} of `{name}`; check the bounds of its loops").into())
}
