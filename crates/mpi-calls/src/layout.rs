//! Datatypes as lists of byte ranges, and the copying of data into and out of them.
#![allow(unsafe_code)]

use std::borrow::Cow;
use std::rc::Rc;

use crate::Result;
use crate::arguments::{Choice, UserFunction};
use crate::elements::Element;
use crate::section::Moves;

/// Where the bytes of one item of a datatype lie. A message holds them packed, in this order.
#[derive(Clone, Default)]
pub(crate) struct Layout {
    /// Offsets and lengths. None is empty, and none begins where the one before it ends.
    runs: Vec<(isize, usize)>,
    alignment: usize,
    /// Whether the bounds were set by the program. Such bounds override those of other parts.
    is_resized: bool,
    pub size: usize,
    pub lower: isize,
    pub extent: isize,
    /// Only a predefined datatype has one.
    pub element: Option<Element>,
}

/// So many items of a layout, one after another, from an offset in bytes.
pub(crate) type Block<'a> = (isize, usize, &'a Layout);

impl Layout {
    pub fn of_element(element: Element) -> Self {
        let plain = |size: usize| Self {
            runs: vec![(0, size)],
            alignment: size,
            size,
            extent: size as isize,
            ..Self::default()
        };
        let layout = match element.sizes() {
            (size, None) => plain(size),
            (first, Some(second)) => {
                let offset = first.next_multiple_of(second) as isize;
                Self::of_blocks([(0, 1, &plain(first)), (offset, 1, &plain(second))])
            }
        };
        Self { element: Some(element), ..layout }
    }

    pub fn of_blocks<'a>(blocks: impl IntoIterator<Item = Block<'a>>) -> Self {
        let mut whole = Self { alignment: 1, ..Self::default() };
        let mut bounds = None;
        for (offset, count, part) in blocks {
            if count == 0 || part.size == 0 && !part.is_resized {
                continue;
            }
            part.for_each_run(count, |start, length| match whole.runs.last_mut() {
                Some(last) if last.0 + last.1 as isize == offset + start => last.1 += length,
                _ => whole.runs.push((offset + start, length)),
            });
            whole.size += count * part.size;
            whole.alignment = whole.alignment.max(part.alignment);
            if part.is_resized && !whole.is_resized {
                (whole.is_resized, bounds) = (true, None);
            }
            if part.is_resized == whole.is_resized {
                let (first, span) = (offset + part.lower, (count as isize - 1) * part.extent);
                let (lower, upper) = (first + span.min(0), first + span.max(0) + part.extent);
                let (least, most) = bounds.unwrap_or((lower, upper));
                bounds = Some((lower.min(least), upper.max(most)));
            }
        }
        let (lower, upper) = bounds.unwrap_or_default();
        (whole.lower, whole.extent) = (lower, upper - lower);
        if !whole.is_resized {
            whole.extent = (whole.extent as usize).next_multiple_of(whole.alignment) as isize;
        }
        whole
    }

    pub fn resized(self, lower: isize, extent: isize) -> Self {
        Self { lower, extent, is_resized: true, element: None, ..self }
    }

    /// The offset of the data, if `count` items leave no gaps.
    fn dense_start(&self, count: usize) -> Option<isize> {
        let [(start, length)] = self.runs[..] else { return None };
        (count == 1 || count > 1 && length as isize == self.extent).then_some(start)
    }

    /// Visits the offset and length of each range of `count` items, in the order of a message.
    pub fn for_each_run(&self, count: usize, mut visit: impl FnMut(isize, usize)) {
        if let Some(start) = self.dense_start(count) {
            return visit(start, count * self.size);
        }
        for item in 0..count as isize {
            self.runs.iter().for_each(|&(start, length)| visit(item * self.extent + start, length));
        }
    }
}

/// Items in the program's memory. MPI has the program leave them alone while a call uses them.
#[derive(Clone)]
pub(crate) struct Buffer {
    address: *mut u8,
    count: usize,
    layout: Rc<Layout>,
    moves: Option<Rc<Moves>>,
}

impl Buffer {
    pub fn new(data: Choice, count: usize, layout: Rc<Layout>) -> Result<Self> {
        let address = data.address()?;
        Ok(Self { address, count, layout, moves: data.may_move().then(|| Moves::follow(address)) })
    }

    fn moved(&self) -> Option<&Moves> {
        self.moves.as_deref().filter(|it| it.has_any())
    }

    fn dense_start(&self) -> Option<*mut u8> {
        let start = self.layout.dense_start(self.count).filter(|_| self.moved().is_none())?;
        Some(self.address.wrapping_offset(start))
    }

    /// Visits the address and length of each range, in the order of a message.
    fn for_each_run(&self, mut visit: impl FnMut(*mut u8, usize)) {
        let (layout, at) = (&self.layout, |start| self.address.wrapping_offset(start));
        match self.moved() {
            None => layout.for_each_run(self.count, |start, length| visit(at(start), length)),
            Some(moves) => layout.for_each_run(self.count, |start, length| {
                moves.for_each_run(at(start), length, &mut visit)
            }),
        }
    }

    pub fn shifted_by_bytes(self, bytes: isize) -> Self {
        Self { address: self.address.wrapping_offset(bytes), ..self }
    }

    pub fn shifted_by_items(self, items: isize) -> Self {
        let bytes = items * self.layout.extent;
        self.shifted_by_bytes(bytes)
    }

    pub fn size(&self) -> usize {
        self.count * self.layout.size
    }

    pub fn element(&self) -> Option<Element> {
        self.layout.element
    }

    /// The program's own memory, if the data has no gaps.
    pub fn as_dense(&mut self) -> Option<&mut [u8]> {
        let start = self.dense_start()?;
        // SAFETY: the program gave this range to the call.
        Some(unsafe { std::slice::from_raw_parts_mut(start, self.size()) })
    }

    pub fn pack(&self) -> Cow<'_, [u8]> {
        let mut packed = self.gather();
        self.element().inspect(|it| it.clear_padding(&mut packed));
        packed
    }

    fn gather(&self) -> Cow<'_, [u8]> {
        // SAFETY: the program gave each run to the call.
        let run = |start: *mut u8, length| unsafe { std::slice::from_raw_parts(start, length) };
        if let Some(start) = self.dense_start() {
            return run(start, self.size()).into();
        }
        let mut packed = Vec::with_capacity(self.size());
        self.for_each_run(|start, length| packed.extend(run(start, length)));
        packed.into()
    }

    /// Fills the buffer as far as the data reaches.
    pub fn unpack(&self, mut data: &[u8]) {
        self.for_each_run(|start, length| {
            let run;
            (run, data) = data.split_at(length.min(data.len()));
            // SAFETY: the program gave each run to the call.
            unsafe { start.copy_from(run.as_ptr(), run.len()) }
        });
    }

    /// Has the program's function combine two packed values, each laid out as this buffer is.
    pub fn apply(&self, function: UserFunction, datatype: i32, values: [&[u8]; 2]) -> Vec<u8> {
        let Layout { lower, extent, .. } = *self.layout;
        let (mut least, mut most) = (lower, lower + self.count as isize * extent);
        self.layout.for_each_run(self.count, |start, length| {
            (least, most) = (least.min(start), most.max(start + length as isize));
        });
        least -= least.rem_euclid(16);
        let mut storage = [(); 2].map(|()| vec![0_u128; most.abs_diff(least).div_ceil(16)]);
        let [left, right] = [0, 1].map(|side| {
            let address = storage[side].as_mut_ptr().cast::<u8>().wrapping_offset(-least);
            let copy = Self { address, moves: None, ..self.clone() };
            copy.unpack(values[side]);
            copy
        });
        // SAFETY: both copies have room for all the items.
        unsafe { function.call([left.address, right.address], self.count as i32, datatype) };
        right.pack().into_owned()
    }
}
