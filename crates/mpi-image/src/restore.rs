//! Replaces this process by the one in an image.
//!
//! No ordinary code can run while the program and its libraries are unmapped. So the work is first
//! planned as a list of system calls. A few instructions, copied to addresses that neither process
//! uses, make those calls and then return into the saved stack.

use std::convert::Infallible;
use std::ops::Range;
use std::os::fd::{AsRawFd, RawFd};

use anyhow::{Context, Result, ensure};
use libc::{MAP_ANONYMOUS, MAP_FIXED, MAP_NORESERVE, MAP_PRIVATE, PROT_READ, PROT_WRITE, c_long};
use memmap2::Mmap;

use crate::format::{Image, Source};
use crate::maps::{self, ADDRESS_END, PAGE};
use crate::{RESERVED, attributes, checked, descriptors, machine, vdso};

/// Linux maps nothing near here unasked.
const SCRATCH_START: usize = 0x1000_0000_0000;
const FAILURE: [u8; 58] = *b"stencil: the kernel refused to restore the rank's memory.\n";

/// A system call, and the result with which it succeeds.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct Step {
    number: c_long,
    arguments: [usize; 6],
    result: usize,
}

impl Step {
    pub fn new(number: c_long, given: &[usize], result: usize) -> Self {
        let mut arguments = [0; 6];
        arguments[..given.len()].copy_from_slice(given);
        Self { number, arguments, result }
    }
}

/// What the plan and the restored process need from the process that makes the plan.
#[repr(C)]
pub struct Handover {
    /// A `prctl_mm_map`.
    bounds: [usize; 13],
    scratch: Range<usize>,
    vdso: vdso::Entries,
    failure: [u8; FAILURE.len()],
}

impl Handover {
    /// Frees the plan, and returns where this kernel's vDSO has its functions.
    ///
    /// # Safety
    /// `address` must be what `machine::suspend` has just returned.
    pub unsafe fn receive(address: usize) -> vdso::Entries {
        // SAFETY: `restore` wrote it there, and nothing else refers to the scratch area.
        unsafe {
            let Self { scratch, vdso, .. } = (address as *const Self).read();
            libc::munmap(scratch.start as _, scratch.len());
            vdso
        }
    }
}

pub fn restore(fd: RawFd) -> Result<Infallible> {
    attributes::check_support()?;
    let _blocked = stencil_mpi_files::BlockedSignals::default();
    attributes::check_is_alone()?;
    // SAFETY: nothing changes an image once it has been written.
    let image = Image::decode(&unsafe { Mmap::map(fd) }.context("reading its image")?)?;
    let layout = &image.layout;
    layout.fingerprint.processor.check()?;
    let files = Result::<Vec<_>>::from_iter(layout.fingerprint.files.iter().map(|it| it.open()))?;
    let mut loading = load(&image, fd, &Vec::from_iter(files.iter().map(AsRawFd::as_raw_fd)));
    let others = descriptors::list()?.into_iter().filter(|&it| it > libc::STDERR_FILENO);
    loading.extend(others.map(|it| Step::new(libc::SYS_close, &[it as usize], 0)));
    loading.push(machine::set_thread_pointer(layout.thread_pointer));

    let mut listing = Vec::new();
    maps::read(&mut listing)?;
    let present = maps::parse(&listing)?;
    let kernels = Vec::from_iter(present.iter().filter(|it| it.is_kernels()).map(|it| &it.range));
    let vdso = kernels.first().zip(kernels.last()).map_or(0..0, |(a, b)| a.start..b.end);
    // The code, the handover, the steps that are added below, and the rest. The vDSO follows them.
    let scratch_bytes = 3 * PAGE + size_of_val(&*loading).next_multiple_of(PAGE);
    let used = present.iter().map(|it| &it.range).chain(layout.regions.iter().map(|it| &it.range));
    let spare = find_room(used.cloned().collect(), scratch_bytes + vdso.len())?;
    let scratch = spare.start..spare.start + scratch_bytes;
    let moved = |address: usize| address - vdso.start + scratch.end;

    let mut bounds = [0; 13];
    bounds[..11].copy_from_slice(&layout.bounds);
    // No auxiliary vector, and a descriptor of -1 for the program, which leave both as they are.
    bounds[12] = 0xffff_ffff << 32;
    let entries = vdso::entries()?.map(|it| it.map(moved));
    let handover = Handover { bounds, scratch: scratch.clone(), vdso: entries, failure: FAILURE };

    let flags = (libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED) as usize;
    let mut steps = Vec::from_iter(kernels.iter().map(|it| {
        let target = moved(it.start);
        Step::new(libc::SYS_mremap, &[it.start, it.len(), it.len(), flags, target], target)
    }));
    let cleared = gaps(vec![spare, RESERVED]);
    steps.extend(cleared.iter().map(|it| Step::new(libc::SYS_munmap, &[it.start, it.len()], 0)));
    steps.extend(loading);
    let (option, part) = (libc::PR_SET_MM as usize, libc::PR_SET_MM_MAP as usize);
    let arguments = [option, part, scratch.start + PAGE, size_of_val(&bounds)];
    steps.push(Step::new(libc::SYS_prctl, &arguments, 0));
    carry_out(&steps, handover, layout.stack_pointer)
}

/// The steps that fill an empty address space.
pub fn load(image: &Image, fd: RawFd, files: &[RawFd]) -> Vec<Step> {
    let mut steps = Vec::new();
    for (region, pages) in image.layout.regions.iter().zip(&image.pages) {
        let (flags, file, offset) = match region.source {
            Source::Zeros | Source::Lost => (MAP_PRIVATE | MAP_ANONYMOUS, -1, 0),
            Source::Stack => (MAP_PRIVATE | MAP_ANONYMOUS | libc::MAP_GROWSDOWN, -1, 0),
            Source::File { index, offset, is_shared } => {
                (if is_shared { libc::MAP_SHARED } else { MAP_PRIVATE }, files[index], offset)
            }
        };
        let (start, len, last) = (region.range.start, region.range.len(), region.protection.into());
        let first = if pages.is_empty() { last } else { (PROT_READ | PROT_WRITE) as usize };
        let flags = (flags | MAP_FIXED | MAP_NORESERVE) as usize;
        let arguments = [start, len, first, flags, file as usize, offset as usize];
        steps.push(Step::new(libc::SYS_mmap, &arguments, start));
        steps.extend(pages.iter().map(|it| {
            let arguments = [fd as usize, it.range.start, it.range.len(), it.offset];
            Step::new(libc::SYS_pread64, &arguments, it.range.len())
        }));
        steps
            .extend((first != last).then(|| Step::new(libc::SYS_mprotect, &[start, len, last], 0)));
    }
    steps
}

/// The addresses that are in none of the ranges.
fn gaps(mut used: Vec<Range<usize>>) -> Vec<Range<usize>> {
    used.push(ADDRESS_END..ADDRESS_END);
    used.sort_by_key(|it| it.start);
    let (mut gaps, mut end) = (Vec::new(), 0);
    for range in used {
        gaps.extend((end < range.start).then_some(end..range.start));
        end = end.max(range.end);
    }
    gaps
}

fn find_room(mut used: Vec<Range<usize>>, len: usize) -> Result<Range<usize>> {
    used.extend([0..SCRATCH_START, RESERVED]);
    let gap = gaps(used).into_iter().find(|it| it.len() >= len);
    gap.map(|it| it.start..it.start + len).context("its image leaves no addresses free")
}

fn carry_out(steps: &[Step], handover: Handover, stack_pointer: usize) -> Result<Infallible> {
    type Interpreter =
        unsafe extern "C" fn(*const Step, usize, usize, *const Handover, *const u8, usize) -> !;
    let (code, start, len) =
        (machine::interpreter(), handover.scratch.start, handover.scratch.len());
    assert!(code.len() <= PAGE && 2 * PAGE + size_of_val(steps) <= len);
    let (place, plan) = ((start + PAGE) as *mut Handover, (start + 2 * PAGE) as *mut Step);
    // SAFETY: the new mapping has room for all three. The process has one thread, its signals are
    // blocked, and nothing of its present state is used again.
    unsafe {
        let flags = MAP_PRIVATE | MAP_ANONYMOUS;
        let mapped = libc::mmap(start as _, len, PROT_READ | PROT_WRITE, flags, -1, 0);
        ensure!(mapped as usize == start, "there is no memory for restoring it");
        mapped.cast::<u8>().copy_from_nonoverlapping(code.as_ptr(), code.len());
        place.write(handover);
        plan.copy_from_nonoverlapping(steps.as_ptr(), steps.len());
        checked(libc::mprotect(mapped, PAGE, PROT_READ | libc::PROT_EXEC))?;
        attributes::register_rseq(false).context("leaving the kernel's restartable sequences")?;
        let interpret = std::mem::transmute::<*mut libc::c_void, Interpreter>(mapped);
        let failure = (&raw const (*place).failure).cast();
        interpret(plan, steps.len(), stack_pointer, place, failure, FAILURE.len())
    }
}
