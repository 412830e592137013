//! Keeps account of the blocks that one copy of a library allocates.
//!
//! They are a part of its [memory](super::memory). Also, unloading a library frees none of them, and
//! audits load it again and again. So their pages go back to the system. The blocks themselves stay
//! allocated: if they were freed, the next copy would get them with their contents, and would not be fresh.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{c_char, c_int, c_void};
use std::ops::Range;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

/// Noting a block of this size costs little beside using it.
const LARGE_BYTES: usize = 64 << 10;
/// These functions of the C library keep a block that they are given, or free it.
const TAKERS: [&str; 9] = [
    "setbuf",
    "setvbuf",
    "fmemopen",
    "pthread_setspecific",
    "tss_set",
    "sigaltstack",
    "__cxa_demangle",
    "dlopen",
    "dlsym",
];

#[derive(Default)]
struct Blocks {
    /// The size of each, by its address.
    sizes: BTreeMap<usize, usize>,
    bytes: usize,
    /// Those that were allocated after the mark. `None` if freeing them would not undo all since then.
    added: Option<BTreeSet<usize>>,
}

impl Blocks {
    fn remove(&mut self, address: usize) {
        if let Some(bytes) = self.sizes.remove(&address) {
            self.bytes -= bytes;
            self.added.take_if(|added| !added.remove(&address));
        }
    }
}

/// Those of every copy, for the threads that kernels have started.
static ALL: Mutex<Vec<Weak<Mutex<Blocks>>>> = Mutex::new(Vec::new());

thread_local! {
    /// The blocks of the copy that this thread is running, and whether new ones are noted.
    static OWNER: Cell<(*const Mutex<Blocks>, bool)> = const { Cell::new((std::ptr::null(), false)) };
}

/// The blocks of one loaded copy. There are none unless it is linked to [`address_of`].
#[derive(Clone)]
pub struct Allocations(Arc<Mutex<Blocks>>);

impl Default for Allocations {
    fn default() -> Self {
        let (blocks, mut all) = (Arc::default(), ALL.lock());
        all.retain(|it| it.strong_count() > 0);
        all.push(Arc::downgrade(&blocks));
        Self(blocks)
    }
}

impl Allocations {
    /// Runs the copy's code. Unless it `notes` new blocks, it notes only large ones.
    pub fn during<T>(&self, notes: bool, action: impl FnOnce() -> T) -> T {
        struct Owned;
        impl Drop for Owned {
            fn drop(&mut self) {
                OWNER.set((std::ptr::null(), false));
            }
        }
        OWNER.set((Arc::as_ptr(&self.0), notes));
        let _owned = Owned;
        action()
    }

    pub fn bytes(&self) -> usize {
        self.0.lock().bytes
    }

    /// The block that `address` points into, or just beyond.
    pub fn block_at(&self, address: usize) -> Option<Range<usize>> {
        let blocks = self.0.lock();
        let (&start, &bytes) = blocks.sizes.range(..=address).next_back()?;
        (address <= start + bytes).then_some(start..start + bytes)
    }

    /// Begins to note which blocks are added.
    pub fn mark(&self) {
        self.0.lock().added = Some(BTreeSet::new());
    }

    /// The addresses of those. `None` if an older block has been freed, or a destructor registered.
    pub fn added(&self) -> Option<BTreeSet<usize>> {
        self.0.lock().added.clone()
    }

    /// # Safety
    /// No code may know of the added blocks any more.
    pub unsafe fn free_added(&self) {
        let added = self.added().into_iter().flatten();
        // SAFETY: they are allocated, and the caller vouches for the rest.
        self.during(false, || added.for_each(|address| unsafe { free(address as _) }));
    }

    /// Forgets the blocks that are left.
    ///
    /// # Safety
    /// If it `may_discard` their contents, no code may know of them any more, or have freed one unseen.
    pub unsafe fn close(&self, may_discard: bool) {
        let page = rustix::param::page_size();
        for (address, bytes) in std::mem::take(&mut *self.0.lock()).sizes {
            let pages = address.next_multiple_of(page)..(address + bytes) / page * page;
            if may_discard && !pages.is_empty() {
                // SAFETY: these pages lie within the block, and the caller vouches for the rest.
                unsafe { libc::madvise(pages.start as _, pages.len(), libc::MADV_DONTNEED) };
            }
        }
    }
}

/// Whether a library that imports the function `name` may give a block away through it.
pub fn may_take_blocks(name: &str) -> bool {
    TAKERS.iter().any(|taker| name.contains(taker))
}

/// Whether all the code of a process must agree on the function called `name`.
pub fn is_of_allocator(name: &str) -> bool {
    address_of(name, true).is_some()
        || ["_Zn", "_Zd", "malloc_", "memalign", "valloc"].iter().any(|it| name.starts_with(it))
}

/// Whether the function `name` is one of C++'s that may free what came from `new`, as a string's do.
pub fn may_delete(name: &str) -> bool {
    const STARTS: [&str; 6] = ["_Zn", "_Zd", "_ZNSo", "_ZSt4c", "_ZTI", "_ZTVN10__cxxabiv1"];
    const PARTS: [&str; 6] =
        ["__throw_", "ios_base4Init", "library_init", "__ostream_insert", "_Rb_tree", "_M_widen"];
    name.starts_with("_Z")
        && !STARTS.iter().any(|start| name.starts_with(start))
        && !PARTS.iter().any(|part| name.contains(part))
}

/// The address of the replacement for the function called `name`, if it has one.
pub fn address_of(name: &str, with_new: bool) -> Option<usize> {
    let function = match name {
        "malloc" => malloc as *const (),
        "calloc" => calloc as _,
        "realloc" => realloc as _,
        "reallocarray" => reallocarray as _,
        "aligned_alloc" => aligned_alloc as _,
        "posix_memalign" => posix_memalign as _,
        "getline" => getline as _,
        "getdelim" | "__getdelim" => getdelim as _,
        "__cxa_atexit" => at_exit as _,
        "_Znwm" | "_Znam" if with_new => new as _,
        // Some code gives `delete` what came from `malloc`.
        "free" | "_ZdlPv" | "_ZdaPv" | "_ZdlPvm" | "_ZdaPvm" => free as _,
        _ => return None,
    };
    Some(function as usize)
}

fn with_noting_owner(is_large: bool, action: impl FnOnce(&mut Blocks)) {
    let (owner, notes) = OWNER.get();
    if notes || is_large && !owner.is_null() {
        // SAFETY: `during` borrows it for as long as it is set.
        action(&mut unsafe { &*owner }.lock());
    }
}

fn note(address: *mut c_void, bytes: usize) -> *mut c_void {
    if !address.is_null() {
        with_noting_owner(bytes >= LARGE_BYTES, |blocks| {
            blocks.bytes += bytes;
            blocks.bytes -= blocks.sizes.insert(address as usize, bytes).unwrap_or(0);
            blocks.added.iter_mut().for_each(|added| _ = added.insert(address as usize));
        });
    }
    address
}

fn forget(address: *mut c_void) {
    // SAFETY: `during` borrows it for as long as it is set.
    match unsafe { OWNER.get().0.as_ref() } {
        Some(owner) => owner.lock().remove(address as usize),
        None => {
            let all = ALL.lock();
            all.iter().filter_map(Weak::upgrade).for_each(|it| it.lock().remove(address as usize));
        }
    }
}

unsafe extern "C" fn malloc(bytes: usize) -> *mut c_void {
    // A noted block is cleared, since old pointers in it would be taken for the library's.
    // SAFETY: both take any size.
    unsafe { if OWNER.get().1 { calloc(1, bytes) } else { note(libc::malloc(bytes), bytes) } }
}

/// C++'s own operator is called only if there is no room, so that it throws.
unsafe extern "C-unwind" fn new(bytes: usize) -> *mut c_void {
    // SAFETY: both take any size, and the operator has this type. The caller's library links to it.
    unsafe {
        let address = malloc(bytes.max(1));
        if !address.is_null() {
            return address;
        }
        let library = libloading::Library::new("libstdc++.so.6").ok();
        let find = |it: libloading::Library| {
            Some(*it.get::<unsafe extern "C-unwind" fn(usize) -> *mut c_void>("_Znwm").ok()?)
        };
        library.and_then(find).map_or_else(|| libc::abort(), |real| real(bytes))
    }
}

unsafe extern "C" fn calloc(count: usize, size: usize) -> *mut c_void {
    // SAFETY: it takes any sizes.
    note(unsafe { libc::calloc(count, size) }, count.saturating_mul(size))
}

unsafe extern "C" fn aligned_alloc(alignment: usize, bytes: usize) -> *mut c_void {
    // SAFETY: it takes any sizes.
    note(unsafe { libc::aligned_alloc(alignment, bytes) }, bytes)
}

unsafe extern "C" fn posix_memalign(
    out: *mut *mut c_void,
    alignment: usize,
    bytes: usize,
) -> c_int {
    // SAFETY: the arguments are passed on, and a success has set `out`.
    unsafe {
        let error = libc::posix_memalign(out, alignment, bytes);
        if error == 0 {
            note(*out, bytes);
        }
        error
    }
}

unsafe extern "C" fn realloc(address: *mut c_void, bytes: usize) -> *mut c_void {
    forget(address);
    // SAFETY: the arguments are passed on.
    note(unsafe { libc::realloc(address, bytes) }, bytes)
}

unsafe extern "C" fn reallocarray(address: *mut c_void, count: usize, size: usize) -> *mut c_void {
    // SAFETY: the arguments are passed on. A size that has overflowed is refused.
    unsafe { realloc(address, count.saturating_mul(size)) }
}

unsafe extern "C" fn free(address: *mut c_void) {
    forget(address);
    // SAFETY: the argument is passed on.
    unsafe { libc::free(address) }
}

unsafe extern "C" fn getline(line: &mut *mut c_char, room: &mut usize, file: *mut c_void) -> isize {
    // SAFETY: this is what the function does.
    unsafe { getdelim(line, room, b'\n'.into(), file) }
}

/// The C library may put another block in the place of `line`.
unsafe extern "C" fn getdelim(
    line: &mut *mut c_char,
    room: &mut usize,
    end: c_int,
    file: *mut c_void,
) -> isize {
    unsafe extern "C" {
        fn getdelim(
            line: &mut *mut c_char,
            room: &mut usize,
            end: c_int,
            file: *mut c_void,
        ) -> isize;
    }
    forget(line.cast());
    // SAFETY: the arguments are passed on, and `line` is then null or a block.
    unsafe {
        let len = getdelim(line, room, end, file);
        note(line.cast(), libc::malloc_usable_size(line.cast()).min(*room));
        len
    }
}

/// A destructor would be registered again, and run twice, if its object's memory were put back.
unsafe extern "C" fn at_exit(destructor: usize, object: usize, library: usize) -> c_int {
    unsafe extern "C" {
        fn __cxa_atexit(destructor: usize, object: usize, library: usize) -> c_int;
    }
    with_noting_owner(false, |blocks| blocks.added = None);
    // SAFETY: the arguments are passed on.
    unsafe { __cxa_atexit(destructor, object, library) }
}
