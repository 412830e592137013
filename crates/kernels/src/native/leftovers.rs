//! Clears the memory in which a task could find a pointer that an earlier one has left behind.
//!
//! The worker's own code leaves pointers on the stack too. It is all done only for a task whose inputs
//! [are not hashed](super::guard).
#![allow(unsafe_code)]

use std::cell::Cell;

use super::bundle::is_about_files;
use super::statics::is_mapped;

/// The calls that this module makes need far less of the stack than this.
const FRAMES_BYTES: usize = 4 << 10;
/// A stack of this depth is cleared too quickly to be worth shrinking.
const SHALLOW_BYTES: usize = 32 << 10;

thread_local! {
    /// Whether this thread's task must find no leftovers.
    pub static ARE_CLEARED: Cell<bool> = const { Cell::new(false) };
    /// To clear more than this at once would take longer than to hash that task's inputs.
    pub static BLOCK_BYTES_MAX: Cell<usize> = const { Cell::new(0) };
    /// The lowest address of its stack, where that can be cleared.
    static LIMIT: Option<usize> = find_limit().filter(|_| cfg!(target_arch = "x86_64"));
    /// No page of the stack below this address held anything when the thread had had so many page
    /// faults. The address is zero until it is known.
    static USED: Cell<(usize, i64)> = const { Cell::new((0, 0)) };
}

/// Whether the function `name` can give a task what an earlier one has left, and is not cleared. Only
/// those matter that a library with a [snapshot](super::restorable) may call.
pub fn are_kept_by(name: &str) -> bool {
    matches!(name, "strtok" | "aligned_alloc" | "posix_memalign" | "reallocarray")
        || name.starts_with("_Zn") && !matches!(name, "_Znwm" | "_Znam")
        || is_about_files(name)
}

/// About how many bytes [`clear_stack`] would write. If it cannot work, that is more than any input has.
pub fn stack_bytes() -> usize {
    here().saturating_sub(USED.get().0)
}

/// Forgets how deep the stack has been, so that one deep call does not slow all later ones.
pub fn shrink_stack() {
    if stack_bytes() > SHALLOW_BYTES {
        measure(here());
    }
}

/// Call it just before the kernel, from the same function. `must_clear` judges the bytes that it would write.
#[inline(always)]
pub fn clear_stack(must_clear: fn(usize) -> bool) {
    if ARE_CLEARED.get() {
        // Only a page fault can make the stack deeper.
        if faults() != USED.get().1 {
            measure(0);
        }
        if must_clear(stack_bytes()) {
            clear_down_to(USED.get().0);
        }
    }
}

/// Finds something for the kernel, and leaves it no addresses on the stack.
#[inline(never)]
pub fn without_trace<T>(find: &dyn Fn() -> T) -> T {
    // The compiler must not move that function's variables into this frame.
    let found = std::hint::black_box(find)();
    clear_down_to(if ARE_CLEARED.get() { here() - FRAMES_BYTES / 4 } else { usize::MAX });
    found
}

fn find_limit() -> Option<usize> {
    let (mut limit, mut len) = (std::ptr::null_mut(), 0);
    // SAFETY: the attributes are read only once they are filled, and the advice changes no contents.
    unsafe {
        let mut attributes = std::mem::zeroed();
        (libc::pthread_getattr_np(libc::pthread_self(), &mut attributes) == 0).then_some(())?;
        libc::pthread_attr_getstack(&attributes, &mut limit, &mut len);
        libc::pthread_attr_destroy(&mut attributes);
        // Linux could otherwise add pages with no fault.
        libc::madvise(limit, len, libc::MADV_NOHUGEPAGE);
    }
    // The main thread's stack is mapped only as it grows.
    is_mapped(&(limit.addr()..limit.addr() + len)).then_some(limit.addr())
}

/// Gives back the stack's pages below `floor`, and notes the lowest that is still in use.
#[cold]
fn measure(floor: usize) {
    let Some(limit) = LIMIT.with(|it| *it) else { return };
    let (faults, page) = (faults(), rustix::param::page_size());
    let top = (here() - FRAMES_BYTES) / page * page;
    let floor = floor.clamp(limit, top);
    // If the call fails, all count as used.
    let mut pages = vec![1; (top - floor) / page];
    // SAFETY: there is an entry for each page, and no frame lies below the top.
    unsafe {
        libc::mincore(floor as _, top - floor, pages.as_mut_ptr());
        let used = floor + page * pages.iter().take_while(|it| *it & 1 == 0).count();
        // This also drops any that are in swap, and so seem unused.
        let has_dropped = libc::madvise(limit as _, used - limit, libc::MADV_DONTNEED) == 0;
        USED.set((if has_dropped { used } else { limit }, faults));
    }
}

fn faults() -> i64 {
    // SAFETY: zeros are a valid `rusage`, which the call fills.
    unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_THREAD, &mut usage);
        usage.ru_minflt + usage.ru_majflt
    }
}

#[inline(always)]
fn here() -> usize {
    let local = 0_u8;
    (&raw const local).addr()
}

/// A call would put its own frame in the way.
#[inline(always)]
fn clear_down_to(_lowest: usize) {
    // SAFETY: the thread owns that memory, and the compiler keeps nothing below the stack pointer here.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::asm!(
            "mov rcx, rsp", "sub rcx, rdi", "jbe 2f", "rep stosb", "2:",
            inout("rdi") _lowest => _, in("al") 0_u8, out("rcx") _,
        );
    }
}
