//! A Fortran array whose elements are not next to each other, such as `a(1, :)`.
#![allow(unsafe_code)]

/// How gfortran, from version 8 on, passes an array of any rank. Its axes follow.
#[repr(C)]
struct Descriptor {
    first: *mut u8,
    _offset: isize,
    element_bytes: usize,
    _version: i32,
    rank: u8,
    _kind: [u8; 3],
    /// The unit of the strides, in bytes.
    span: isize,
}

#[derive(Clone)]
pub(crate) struct Section {
    /// The length of each stretch that has no gap.
    run_bytes: usize,
    /// The count and the stride in bytes of each axis along which those repeat, the fastest first.
    axes: Vec<(usize, isize)>,
}

impl Section {
    /// The address of a described array's first element, and where the others lie if there are gaps.
    ///
    /// # Safety
    /// The address must be that of a descriptor.
    pub unsafe fn read(descriptor: *const u8) -> (*mut u8, Option<Self>) {
        let descriptor = descriptor.cast::<Descriptor>();
        // SAFETY: the caller's promise. Each axis is a stride and two bounds.
        let (it, axes): (_, &[[isize; 3]]) = unsafe {
            let axes = descriptor.add(1).cast();
            (&*descriptor, std::slice::from_raw_parts(axes, (*descriptor).rank.into()))
        };
        let mut section = Self { run_bytes: it.element_bytes, axes: Vec::new() };
        for &[stride, lower, upper] in axes {
            let (count, stride) = (upper - lower + 1, stride * it.span.max(it.element_bytes as _));
            // An array of assumed size has no gaps, and gives a negative count.
            if count < 1 || it.element_bytes == 0 {
                return (it.first, None);
            } else if section.axes.is_empty() && stride == section.run_bytes as isize {
                section.run_bytes *= count as usize;
            } else if count > 1 {
                section.axes.push((count as usize, stride));
            }
        }
        (it.first, Some(section).filter(|it| !it.axes.is_empty()))
    }

    /// Visits the real offset and length of each part of a range of the elements' bytes.
    pub fn for_each_run(&self, start: usize, length: usize, mut visit: impl FnMut(isize, usize)) {
        let (mut at, end) = (start, start + length);
        while at < end {
            let (mut run, within) = (at / self.run_bytes, at % self.run_bytes);
            let (mut offset, length) = (within as isize, (self.run_bytes - within).min(end - at));
            for &(count, stride) in &self.axes {
                offset += (run % count) as isize * stride;
                run /= count;
            }
            visit(offset, length);
            at += length;
        }
    }
}
