//! The worker's side of `stencil.h`.
//!
//! A call that is wrong does not return: it unwinds through the kernel to [`call`]. So kernels need
//! no error handling, and never see a null pointer.
#![allow(unsafe_code)]

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ffi::{CStr, c_char, c_int};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use stencil_model::{
    Accumulator, Buffer, Coast, Contributor, Distribution, Dtype, KernelError, Label, Layout, Link,
    RandomStream, Task, Terms, TopologyId, messages,
};

use super::guard::Loan;
use super::{canaries, reads, stops};
use crate::signature::AXES_MAX;
use crate::signature::{Argument, Signature, readers};
use crate::view::View;

/// `STENCIL_INTERFACE_VERSION`. Each version only adds calls, so older libraries still work.
pub const INTERFACE_VERSION: c_int = 4;
/// `STENCIL_OK`. It is not zero, which is what a function that gave up half way tends to return.
const OK: c_int = 0x600D;
/// In place of whether an array is written: Fortran asks if an outbox has the type that it sends.
const TO_SEND: c_int = 2;
/// The most axes that Fortran gives an array.
const TERM_AXES_MAX: usize = 15;

thread_local! {
    /// The shapes of the unlabelled arrays that this thread's last task contributed on a coast.
    pub(super) static SHAPES: RefCell<Vec<Vec<usize>>> = const { RefCell::new(Vec::new()) };
    /// Whether this thread runs a trial, in which only those shapes matter.
    pub(super) static IS_TRIAL: Cell<bool> = const { Cell::new(false) };
}

pub type Entry = unsafe extern "C-unwind" fn(&mut Call<'_, '_>) -> c_int;

/// `stencil_task`, followed by what kernels cannot see.
#[repr(C)]
pub struct Call<'a, 'b> {
    partition: i64,
    iteration: i64,
    /// The number that the kernel gives its first argument: 1 if it is written in Fortran.
    first: i64,
    table: Table,
    signature: &'a Signature,
    task: &'a mut Task<'b>,
    loan: Loan,
    /// The generators that the kernel has used, by argument.
    generators: BTreeMap<c_int, RandomStream>,
    /// The noise and the arrays of parameters that it has been shown, by argument.
    made: BTreeMap<c_int, (View, Buffer)>,
    /// What its reductions leave out, if anything.
    coast: Option<Coast>,
    /// The shape of the terms that it is about to contribute and their number of axes, if it has said.
    shape_of_terms: ([usize; TERM_AXES_MAX], usize),
    /// What those terms are, if it has said. Axes are numbered as the kernel does.
    label: Option<Label>,
    is_trial: bool,
}

/// `stencil_array`.
#[repr(C)]
struct Array {
    data: *mut u8,
    stored: *mut u8,
    shape: [i64; AXES_MAX],
    stride: [i64; AXES_MAX],
    origin: [i64; AXES_MAX],
    margin: [i64; AXES_MAX],
    has_halos: i64,
    neighbour: i64,
    side: i64,
}

/// `stencil_calls`.
#[repr(C)]
struct Table {
    array: extern "C-unwind" fn(&mut Call, c_int, c_int, c_int, c_int) -> Array,
    real: extern "C-unwind" fn(&mut Call, c_int) -> f64,
    integer: extern "C-unwind" fn(&mut Call, c_int) -> i64,
    contribute: unsafe extern "C-unwind" fn(&mut Call, c_int, *const f64, i64),
    resize: extern "C-unwind" fn(&mut Call, c_int, i64),
    neighbours: extern "C-unwind" fn(&mut Call, c_int) -> c_int,
    halo: extern "C-unwind" fn(&mut Call, c_int, c_int, c_int, c_int) -> Array,
    reader: extern "C-unwind" fn(&mut Call, c_int, c_int, &mut i64) -> i64,
    send: unsafe extern "C-unwind" fn(&mut Call, c_int, c_int, *const u8, i64),
    fail: unsafe extern "C-unwind" fn(&mut Call, *const c_char),
    contribute_integers: unsafe extern "C-unwind" fn(&mut Call, c_int, *const i64, i64, c_int),
    random: unsafe extern "C-unwind" fn(&mut Call, c_int, c_int, *mut f64, i64),
    contribute_binned:
        unsafe extern "C-unwind" fn(&mut Call, c_int, c_int, *const u64, i64, *const c_int, i64),
    shape_terms: unsafe extern "C-unwind" fn(&mut Call, *const i64, c_int),
    label_terms: unsafe extern "C-unwind" fn(&mut Call, *const c_int, c_int),
}

const TABLE: Table = Table {
    array,
    real,
    integer,
    contribute,
    resize,
    neighbours,
    halo,
    reader,
    send,
    fail,
    contribute_integers,
    random,
    contribute_binned,
    shape_terms,
    label_terms,
};

/// Runs one task.
pub fn call(entry: Entry, signature: &Signature, task: &mut Task<'_>) -> Result<(), KernelError> {
    let (partition, iteration) = (task.partition.0.into(), task.iteration.0 as i64);
    let coast = if task.reductions.is_empty() { None } else { Coast::of(task) };
    SHAPES.with_borrow_mut(Vec::clear);
    let (generators, made) = Default::default();
    signature.written().for_each(|index| canaries::plant(task, index));
    let mut call = Call {
        partition,
        iteration,
        first: 0,
        table: TABLE,
        signature,
        loan: Loan::of(task),
        task,
        generators,
        made,
        coast,
        shape_of_terms: Default::default(),
        label: None,
        is_trial: IS_TRIAL.get(),
    };
    // SAFETY: the library was built for this version of the interface. The rest is up to its author.
    // On Linux, `catch_unwind` keeps no state that a jump over it would lose.
    let kernel = || unsafe { entry(&mut call) };
    // SAFETY: as above.
    let run = || unsafe { stops::catch(|| catch_unwind(AssertUnwindSafe(kernel))) };
    let (outcome, gave_bad_address) = reads::watching(run);
    if gave_bad_address {
        return Err("it gave a system call a bad address, such as that of an input, which is \
                    read-only; to read a file into a field, launch it with write(field)"
            .into());
    }
    match outcome? {
        Ok(OK) => signature.written().try_for_each(|index| canaries::check(call.task, index)),
        Ok(code) => Err(format!("it returned {code} instead of STENCIL_OK").into()),
        Err(why) => Err(*why.downcast::<KernelError>().unwrap_or_else(|bug| resume_unwind(bug))),
    }
}

fn abandon(why: impl Into<KernelError>) -> ! {
    resume_unwind(Box::new(why.into()))
}

impl Call<'_, '_> {
    /// The index of the thing that the kernel calls `number`, out of `count`.
    fn pick(&self, what: &str, number: c_int, count: usize) -> usize {
        let index = usize::try_from(i64::from(number) - self.first).ok().filter(|&i| i < count);
        let first = self.first;
        index.unwrap_or_else(|| {
            abandon(format!("it asked for {what} {number}, but has {count}, counted from {first}"))
        })
    }

    fn argument(&self, number: c_int) -> Argument {
        self.signature.arguments[self.pick("argument", number, self.signature.arguments.len())]
    }

    fn mistaken(&self, number: c_int, wanted: &str) -> ! {
        let name = |field| &self.task.schema.field(field).name;
        let launch = self.task.launch;
        let given = match self.argument(number) {
            Argument::Read { index, .. } => format!("`{}`, read-only", name(launch.reads[index])),
            Argument::Write { index, .. } => format!("`{}`", name(launch.writes[index])),
            Argument::Outbox { index, .. } => format!("outbox `{}`", name(launch.writes[index])),
            Argument::Halos { index, .. } => {
                format!("the halos of `{}`", name(launch.halos[index].field))
            }
            Argument::Real { .. } => "a float".to_owned(),
            Argument::Integer { .. } => "an integer".to_owned(),
            Argument::Array { .. } => "an array of numbers, read-only".to_owned(),
            Argument::Task => "TASK".to_owned(),
            Argument::Random { .. } => "a random generator".to_owned(),
            Argument::Noise { .. } => "noise, read-only".to_owned(),
        };
        abandon(format!("it takes argument {number} as {wanted}, but was launched with {given}"))
    }

    /// Describes the array at `stored`, if it has the dtype and the axes that the kernel expects.
    #[inline]
    fn describe(&self, number: c_int, expected: [c_int; 2], view: &View, stored: *mut u8) -> Array {
        let [dtype, axes] = expected;
        let stored_as = if view.dtype == Dtype::Bool { Dtype::U8 } else { view.dtype };
        // With no dtype it wants only the geometry.
        if let Some(&dtype) = Dtype::ALL.get(dtype as usize)
            && (dtype, axes as usize) != (stored_as, view.axes)
        {
            let (wanted, given) = (dtype.name(), view.dtype.name());
            self.mistaken(
                number,
                &format!("{axes}-D {wanted} rather than {}-D {given}", view.axes),
            );
        }
        let (data, zeros) = (stored.wrapping_add(view.interior_offset()), [0; AXES_MAX]);
        let mut array = Array {
            data,
            stored,
            shape: zeros,
            stride: zeros,
            origin: zeros,
            margin: zeros,
            has_halos: 0,
            neighbour: -1,
            side: 0,
        };
        for (axis, stride) in view.strides().into_iter().enumerate().take(view.axes) {
            (array.shape[axis], array.stride[axis]) = (view.shape[axis] as i64, stride as i64);
            (array.origin[axis], array.margin[axis]) =
                (view.origin[axis] as i64, view.margin[axis] as i64);
        }
        array
    }

    /// Adds `terms` to a reduction. If there is one for each cell or item of a tile, land is left out.
    /// For a reduction to a vector, `bins` holds the bin of all the terms, or that of each.
    fn contribute<T: Copy + Default + PartialEq>(
        &mut self,
        number: c_int,
        terms: &[T],
        bins: Option<&[c_int]>,
        add: impl Fn(&mut Accumulator, T),
    ) {
        let counts = &self.signature.bins;
        let index = self.pick("reduction", number, counts.len());
        match (bins, counts[index]) {
            (None, Some(_)) => abandon(format!("it gave no bin, but reduction {number} has bins")),
            (Some(bins), _) if bins.len() != 1 && bins.len() != terms.len() => {
                abandon(format!("it gave {} bins for {} terms", bins.len(), terms.len()))
            }
            _ => {}
        }
        let (count, axes) = ([terms.len()], std::mem::take(&mut self.shape_of_terms.1));
        let shape = &self.shape_of_terms.0[..axes];
        let is_shaped = axes > 0 && shape.iter().product::<usize>() == terms.len();
        let shape = if is_shaped { shape } else { &count };
        let mut label = self.label.take();
        if let (Some(Label::GridAxes(split)), 1) = (&mut label, self.first) {
            *split = split.iter().rev().map(|&axis| shape.len().wrapping_sub(axis)).collect();
        }
        if label.is_none() && shape.len() > 1 && (self.coast.is_some() || self.is_trial) {
            SHAPES.with_borrow_mut(|shapes| shapes.push(shape.to_vec()));
        }
        if self.is_trial {
            return;
        }
        let cells = label.as_ref().and_then(|_| self.task.cells());
        let start: usize = counts[..index].iter().map(|count| count.unwrap_or(1)).sum();
        let totals = &mut self.task.reductions[start..][..counts[index].unwrap_or(1)];
        let terms = Terms {
            items: terms,
            shape,
            label: label.as_ref(),
            contributor: Contributor::Native,
            bins,
            first_bin: self.first,
            hidden: None,
        };
        let place = (self.coast.as_ref(), cells.as_ref());
        terms.add_to(totals, place, add).unwrap_or_else(|why| abandon(why));
    }

    fn outbox(&self, number: c_int) -> (usize, TopologyId, Dtype) {
        match self.argument(number) {
            Argument::Outbox { index, topology, dtype } => (index, topology, dtype),
            _ => self.mistaken(number, "an outbox"),
        }
    }

    fn reader(&self, topology: TopologyId, number: c_int) -> Link {
        let index = self.pick("reader", number, readers(self.task, topology).count());
        *readers(self.task, topology).nth(index).expect("it was counted")
    }
}

extern "C-unwind" fn array(
    call: &mut Call,
    number: c_int,
    dtype: c_int,
    axes: c_int,
    writes: c_int,
) -> Array {
    if writes == TO_SEND {
        let nothing = View::flat(call.outbox(number).2, 0);
        return call.describe(number, [dtype, axes], &nothing, std::ptr::null_mut());
    }
    let (field, stored, bytes, padded) = match call.argument(number) {
        made @ (Argument::Noise { .. } | Argument::Array { .. }) if writes == 0 => {
            let make = || View::made_for(call.task, made).unwrap_or_else(|why| abandon(why));
            let (view, items) = call.made.entry(number).or_insert_with(make);
            let (view, stored) = (view.clone(), items.as_mut_ptr());
            return call.describe(number, [dtype, axes], &view, stored);
        }
        Argument::Read { index, padded } if writes == 0 => {
            let lent = call.loan.addresses(index, &call.task.reads[index]);
            (call.task.launch.reads[index], lent.start as _, lent.len(), padded)
        }
        Argument::Write { index, padded } => {
            let buffer = &mut call.task.writes[index];
            (call.task.launch.writes[index], buffer.as_mut_ptr(), buffer.len(), padded)
        }
        _ => call.mistaken(number, if writes == 0 { "an array" } else { "an array to write" }),
    };
    let view = View::of(call.task, field, bytes, padded).unwrap_or_else(|why| abandon(why));
    let stored = stored.wrapping_add(call.task.window(field, bytes).start);
    Array { has_halos: padded.into(), ..call.describe(number, [dtype, axes], &view, stored) }
}

extern "C-unwind" fn real(call: &mut Call, number: c_int) -> f64 {
    match call.argument(number) {
        Argument::Real { index } | Argument::Integer { index } => call.task.params[index].f64(),
        _ => call.mistaken(number, "a float"),
    }
}

extern "C-unwind" fn integer(call: &mut Call, number: c_int) -> i64 {
    match call.argument(number) {
        Argument::Real { index } | Argument::Integer { index }
            if let Some(integer) = call.task.params[index].integer() =>
        {
            let too_large =
                |_| abandon(format!("{integer} does not fit in a signed 64-bit integer"));
            i64::try_from(integer).unwrap_or_else(too_large)
        }
        _ => call.mistaken(number, "an integer"),
    }
}

unsafe extern "C-unwind" fn contribute(call: &mut Call, number: c_int, terms: *const f64, n: i64) {
    // SAFETY: the kernel says that there are `n` terms.
    call.contribute(number, unsafe { items(terms, n) }, None, Accumulator::add);
}

unsafe extern "C-unwind" fn contribute_integers(
    call: &mut Call,
    number: c_int,
    terms: *const i64,
    n: i64,
    are_unsigned: c_int,
) {
    // SAFETY: the kernel says that there are `n` terms.
    call.contribute(number, unsafe { items(terms, n) }, None, |total, term| match are_unsigned {
        0 => total.add_integer(term),
        _ => total.add_integer(term as u64),
    });
}

unsafe extern "C-unwind" fn contribute_binned(
    call: &mut Call,
    number: c_int,
    are_integers: c_int,
    terms: *const u64,
    n: i64,
    bins: *const c_int,
    bin_count: i64,
) {
    // SAFETY: the kernel says that there are `n` terms of 64 bits, and `bin_count` bins.
    let (terms, bins) = unsafe { (items(terms, n), items(bins, bin_count)) };
    call.contribute(number, terms, Some(bins), |total, bits| match are_integers {
        0 => total.add(f64::from_bits(bits)),
        _ => total.add_integer(bits as i64),
    });
}

unsafe extern "C-unwind" fn shape_terms(call: &mut Call, shape: *const i64, axes: c_int) {
    // SAFETY: the kernel says that there is a length for each axis.
    let shape = unsafe { items(shape, axes.into()) };
    if shape.len() > TERM_AXES_MAX {
        abandon(format!("it gave terms {axes} axes, but they may have at most {TERM_AXES_MAX}"));
    }
    call.shape_of_terms.0.iter_mut().zip(shape).for_each(|(to, &len)| *to = len as usize);
    call.shape_of_terms.1 = shape.len();
}

unsafe extern "C-unwind" fn label_terms(call: &mut Call, axes: *const c_int, count: c_int) {
    // SAFETY: the kernel says that there are this many axes.
    call.label = Some(match unsafe { items(axes, count.into()) } {
        [] => Label::Subtotal,
        axes => Label::GridAxes(axes.iter().map(|&axis| axis as usize).collect()),
    });
}

/// The `n` items at `first`, which may be null if there are none.
pub unsafe fn items<'a, T>(first: *const T, n: i64) -> &'a [T] {
    // SAFETY: the caller vouches for them.
    if n > 0 { unsafe { std::slice::from_raw_parts(first, n as usize) } } else { &[] }
}

unsafe extern "C-unwind" fn random(
    call: &mut Call,
    number: c_int,
    is_normal: c_int,
    draws: *mut f64,
    n: i64,
) {
    let Argument::Random { index } = call.argument(number) else {
        call.mistaken(number, "a random generator")
    };
    let fresh = call.task.random(index).for_partition(call.task.partition);
    let distribution = if is_normal == 0 { Distribution::Uniform } else { Distribution::Normal };
    if n > 0 {
        // SAFETY: the kernel says that there is room for `n` draws.
        let draws = unsafe { std::slice::from_raw_parts_mut(draws, n as usize) };
        call.generators.entry(number).or_insert(fresh).fill(distribution, draws);
    }
}

extern "C-unwind" fn resize(call: &mut Call, number: c_int, items: i64) {
    if let Argument::Write { index, .. } = call.argument(number)
        && let Layout::List(dtype) = call.task.schema.field(call.task.launch.writes[index]).layout
    {
        let items = usize::try_from(items).unwrap_or_else(|_| abandon("it gave a negative length"));
        canaries::check(call.task, index).unwrap_or_else(|why| abandon(why));
        call.task.writes[index].resize(items * dtype.bytes());
        return canaries::plant(call.task, index);
    }
    call.mistaken(number, "a list to write")
}

extern "C-unwind" fn neighbours(call: &mut Call, number: c_int) -> c_int {
    match call.argument(number) {
        Argument::Halos { index, .. } => call.task.halos[index].len() as c_int,
        Argument::Outbox { topology, .. } => readers(call.task, topology).count() as c_int,
        _ => call.mistaken(number, "halos or an outbox"),
    }
}

extern "C-unwind" fn halo(
    call: &mut Call,
    number: c_int,
    neighbour: c_int,
    dtype: c_int,
    axes: c_int,
) -> Array {
    let Argument::Halos { index, dtype: given } = call.argument(number) else {
        call.mistaken(number, "halos")
    };
    let halos = &call.task.halos[index];
    let halo = &halos[call.pick("neighbour", neighbour, halos.len())];
    // Messages are used up, so the kernel may change them.
    let is_message = call.task.launch.receives.contains(&call.task.launch.halos[index].field);
    let loan = if is_message { Loan::NONE } else { call.loan };
    let lent = loan.addresses(call.task.reads.len() + index, &halo.data);
    let view = View::of_halo(call.task, index, given, lent.len());
    let array = call.describe(number, [dtype, axes], &view, lent.start as _);
    Array { neighbour: halo.from.0.into(), side: halo.side.0.into(), ..array }
}

extern "C-unwind" fn reader(call: &mut Call, number: c_int, which: c_int, side: &mut i64) -> i64 {
    let link = call.reader(call.outbox(number).1, which);
    *side = link.side.0.into();
    link.neighbour.0.into()
}

unsafe extern "C-unwind" fn send(
    call: &mut Call,
    number: c_int,
    which: c_int,
    data: *const u8,
    bytes: i64,
) {
    let (index, topology, dtype) = call.outbox(number);
    let link = call.reader(topology, which);
    if bytes % dtype.bytes() as i64 != 0 {
        abandon(format!("it sent {bytes} bytes, which are not whole items of {}", dtype.name()));
    }
    if bytes > 0 {
        // SAFETY: the kernel says that there are this many bytes.
        let message = unsafe { std::slice::from_raw_parts(data, bytes as usize) };
        messages::push(&mut call.task.writes[index], link.neighbour, link.side, message);
    }
}

unsafe extern "C-unwind" fn fail(_: &mut Call, message: *const c_char) {
    // SAFETY: the interface asks for a C string.
    abandon(unsafe { CStr::from_ptr(message) }.to_string_lossy().into_owned())
}
