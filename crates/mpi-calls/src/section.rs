//! A Fortran array whose elements are not next to each other, such as `a(1, :)`.
//!
//! gfortran passes a copy of it, which it copies back and frees as the call returns. A nonblocking
//! call writes later, so its buffer must move back with the copy.
#![allow(unsafe_code)]

use std::cell::{Cell, RefCell};
use std::mem::ManuallyDrop;
use std::rc::{Rc, Weak};

const FREED: &str = "the buffer of a nonblocking call was freed before the call had completed. \
    gfortran does that to a component of an array, such as `cells%heat`, since it passes a copy. \
    Use a plain array, and assign it after the wait";

/// How gfortran, from version 8 on, describes an array. Its axes follow.
#[repr(C)]
struct Descriptor {
    first: *mut u8,
    _offset: isize,
    element_bytes: usize,
    _version: i32,
    rank: u8,
    _kind: [u8; 3],
    _span: isize,
}

#[derive(Clone)]
struct Section {
    first: *mut u8,
    /// The address of its copy.
    copy: usize,
    /// The length of each stretch that has no gap.
    run_bytes: usize,
    /// The count and the stride in bytes of each axis along which those repeat, the fastest first.
    axes: Vec<(usize, isize)>,
}

impl Section {
    fn bytes(&self) -> usize {
        self.axes.iter().fold(self.run_bytes, |bytes, it| bytes * it.0)
    }

    /// Visits the real address and length of each part of a range of the copy.
    fn for_each_run(&self, start: usize, length: usize, mut visit: impl FnMut(*mut u8, usize)) {
        let (mut at, end) = (start - self.copy, start - self.copy + length);
        while at < end {
            let (mut run, within) = (at / self.run_bytes, at % self.run_bytes);
            let (mut offset, length) = (within as isize, (self.run_bytes - within).min(end - at));
            for &(count, stride) in &self.axes {
                offset += (run % count) as isize * stride;
                run /= count;
            }
            visit(self.first.wrapping_offset(offset), length);
            at += length;
        }
    }
}

/// Where a buffer has gone. There are several moves if it was a section of a section's copy.
pub(crate) struct Moves {
    start: Cell<usize>,
    sections: RefCell<Vec<Section>>,
    /// Whether the program has freed the block that begins there.
    is_freed: Cell<bool>,
}

thread_local! {
    /// This is never dropped, since exit handlers may copy sections.
    static FOLLOWED: ManuallyDrop<RefCell<Vec<Weak<Moves>>>> = ManuallyDrop::default();
}

impl Moves {
    pub fn follow(start: *mut u8) -> Rc<Self> {
        let (sections, is_freed) = Default::default();
        let moves = Rc::new(Self { start: start.addr().into(), sections, is_freed });
        FOLLOWED.with(|followed| {
            let mut followed = followed.borrow_mut();
            if followed.len() == followed.capacity() {
                followed.retain(|it| it.strong_count() > 0);
            }
            followed.push(Rc::downgrade(&moves));
        });
        moves
    }

    pub fn has_any(&self) -> bool {
        self.is_freed.get() || !self.sections.borrow().is_empty()
    }

    /// Visits the present address and length of each part of a range that the call was given.
    pub fn for_each_run(&self, start: *mut u8, length: usize, visit: Visit<'_>) {
        if self.is_freed.get() && length > 0 {
            stencil_mpi_rank::refuse(FREED);
        }
        visit_moved(&self.sections.borrow(), start, length, visit);
    }
}

type Visit<'a> = &'a mut dyn FnMut(*mut u8, usize);

fn visit_moved(sections: &[Section], start: *mut u8, length: usize, visit: Visit<'_>) {
    let Some((section, later)) = sections.split_first() else { return visit(start, length) };
    section.for_each_run(start.addr(), length, |at, length| visit_moved(later, at, length, visit));
}

/// Notes that the program frees `block`. It may be a copy that gfortran took back in a loop of its own.
#[cfg_attr(not(mpi_library), allow(dead_code))]
pub(crate) fn on_free(block: usize) {
    FOLLOWED.with(|followed| {
        for moves in followed.borrow().iter().filter_map(Weak::upgrade) {
            moves.is_freed.update(|is_freed| is_freed || moves.start.get() == block);
        }
    });
}

/// Copies a section's elements back, and moves each buffer that begins among them.
///
/// # Safety
/// The addresses must be those of a descriptor, and of a copy of what that describes.
#[cfg_attr(not(mpi_library), allow(dead_code))]
pub(crate) unsafe fn copy_back(descriptor: *const u8, mut copy: *const u8) {
    let descriptor = descriptor.cast::<Descriptor>();
    // SAFETY: the caller's promise. Each axis is a stride and two bounds.
    let (it, axes): (_, &[[isize; 3]]) = unsafe {
        let axes = descriptor.add(1).cast();
        (&*descriptor, std::slice::from_raw_parts(axes, (*descriptor).rank.into()))
    };
    if copy.is_null() || copy == it.first || axes.iter().any(|[_, lower, upper]| upper < lower) {
        return;
    }
    let (first, run_bytes) = (it.first, it.element_bytes);
    let mut section = Section { first, copy: copy.addr(), run_bytes, axes: Vec::new() };
    for &[stride, lower, upper] in axes {
        let (count, stride) = (upper.abs_diff(lower) + 1, stride * it.element_bytes as isize);
        if section.axes.is_empty() && stride == section.run_bytes as isize {
            section.run_bytes *= count;
        } else if count > 1 {
            section.axes.push((count, stride));
        }
    }
    section.for_each_run(section.copy, section.bytes(), |at, length| {
        // SAFETY: the caller's promise.
        unsafe { at.copy_from(copy, length) };
        copy = copy.wrapping_add(length);
    });
    FOLLOWED.with(|followed| {
        let is_inside = |it: &Rc<Moves>| (section.copy..copy.addr()).contains(&it.start.get());
        for moves in followed.borrow().iter().filter_map(Weak::upgrade).filter(is_inside) {
            section.for_each_run(moves.start.get(), 1, |at, _| moves.start.set(at.addr()));
            moves.sections.borrow_mut().push(section.clone());
        }
    });
}
