//! Fails a task that changes one of its inputs (`journal/input-guard.md`).
//!
//! Each input is hashed before and after its task. With [`MAY_SKIP`], one is left out if the task should
//! have no writable address for it:
//!
//! - A worker lends it through the arena's read-only view. A store there has it hashed, opens the view
//!   and proceeds. So a kernel that only stores back what was there passes, as Fortran's copy-out must.
//! - It lies in another region of the arena than all that the task may write, so no index reaches it.
//! - No earlier task has left a pointer. The library's memory is as it was set up, no field has been
//!   seen to hold an address, and [other memory](leftovers) is cleared.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{LazyLock, Mutex, MutexGuard, OnceLock, PoisonError};

use crossbeam_utils::CachePadded;
use stencil_model::{Buffer, Dtype, KernelError, Task};
use thread_local::ThreadLocal;
use twox_hash::XxHash3_64;

use super::leftovers::{self, ARE_CLEARED};
use crate::arena::{self, Arena, region_bit};

/// A smaller halo is hashed, which costs less than moving it to the arena might.
const SHARED_HALO_BYTES_MIN: usize = 512;
/// To hash less than this takes no longer than to clear the stack.
const UNHASHED_BYTES_MIN: usize = 16 << 10;
/// In a long job, one task in this many asks whether the signal's handler is still in place, and is
/// checked in full.
const REVIEW_INTERVAL: u64 = 1021;
/// Each of a kernel's threads may fault on an input, and again whenever another task closes the view.
/// Faults beyond this many are no stores, but a jump into the data.
const FAULTS_MAX: u32 = 100_000;

/// Whether hashes may be skipped. Memory-bound kernels then take 0.6 to 0.8 of the time. It is off by default,
/// since a few stray writes that hashing catches then pass. Turn it on for a model that has run cleanly without
/// it (`journal/unhashed-inputs.md`).
pub static MAY_SKIP: LazyLock<bool> =
    LazyLock::new(|| std::env::var_os("STENCIL_SKIP_INPUT_HASHES").is_some_and(|it| it == "1"));
/// The inputs of each thread's task. These locks are the standard library's, which never allocate,
/// and no thread holds one while it runs a kernel. So the handler may take them.
static RUNNING: ThreadLocal<CachePadded<Mutex<Vec<Input>>>> = ThreadLocal::new();
/// Held to open or close the view.
static VIEW: Mutex<()> = Mutex::new(());
/// Whether a part of the view may be writable.
static IS_OPEN: AtomicBool = AtomicBool::new(false);
/// Whether a task has stored an output's address in a field, where any library may find it.
static HAS_STORED_ADDRESS: AtomicBool = AtomicBool::new(false);
/// What handled the signal before.
static EARLIER: OnceLock<libc::sigaction> = OnceLock::new();

thread_local! {
    static LOAN: Cell<Loan> = const { Cell::new(Loan::NONE) };
}

/// Which of a task's reads, and then of its channels, are lent through the view. The last bit stands
/// for all further ones.
#[derive(Clone, Copy)]
pub struct Loan(u64);

impl Loan {
    pub const NONE: Self = Self(0);

    /// That of the task which this thread is running.
    pub fn of(task: &Task<'_>) -> Self {
        if is_on_copies(task) { Self::NONE } else { LOAN.get() }
    }

    /// Runs this thread's task again with writable inputs. An installed library's system call on the
    /// view is refused unseen, but here it changes an input's hash.
    pub fn suspended<T>(run: impl FnOnce() -> T) -> T {
        hash_inputs();
        let loan = LOAN.replace(Self::NONE);
        let result = run();
        LOAN.set(loan);
        result
    }

    /// Where a kernel finds `buffer`, which belongs to the input with this number.
    pub fn addresses(self, number: usize, buffer: &Buffer) -> Range<usize> {
        leftovers::without_trace(&|| {
            let distance = if self.covers(number, buffer) { Arena::VIEW_DISTANCE } else { 0 };
            let Range { start, end } = addresses(buffer);
            start + distance..end + distance
        })
    }

    fn covers(self, number: usize, bytes: &[u8]) -> bool {
        self.0 & bit(number) != 0 && arena::existing().is_some_and(|arena| arena.holds(bytes))
    }
}

fn addresses(bytes: &[u8]) -> Range<usize> {
    let start = bytes.as_ptr().expose_provenance();
    start..start + bytes.len()
}

fn bit(number: usize) -> u64 {
    1 << number.min(63)
}

/// Whether it is an extra run, on short-lived copies of fields. It can harm no input, and the task
/// itself is guarded when it runs.
fn is_on_copies(task: &Task<'_>) -> bool {
    task.part.is_some() && !task.is_in_place
}

struct Input {
    /// Its place among the task's reads, and then its channels.
    number: usize,
    addresses: Range<usize>,
    /// The hash of what it held when the task began, once it can be written.
    before: Option<u64>,
    faults: u32,
}

impl Input {
    fn hash(&self) -> u64 {
        let Range { start, end } = self.addresses;
        // SAFETY: an input is listed only while its task borrows it.
        XxHash3_64::oneshot(unsafe { std::slice::from_raw_parts(start as *const u8, end - start) })
    }

    fn note_hash(&mut self) {
        self.before = self.before.or_else(|| Some(self.hash()));
    }
}

/// Call it before this thread's task runs any code that may have kept a pointer.
pub fn hash_inputs() {
    if ARE_CLEARED.replace(false) {
        lock(RUNNING.get_or_default()).iter_mut().for_each(Input::note_hash);
    }
}

/// Whether this thread's task needs so much memory cleared. It may be hashed instead.
pub fn must_clear(bytes: usize) -> bool {
    if bytes > leftovers::BLOCK_BYTES_MAX.get() {
        hash_inputs();
    }
    ARE_CLEARED.get()
}

/// What one kernel's tasks have shown.
pub struct Guard {
    /// The inputs that are not lent through the view, as in a [`Loan`].
    writable: AtomicU64,
    /// How many tasks each thread has begun.
    tasks: ThreadLocal<CachePadded<Cell<u64>>>,
}

impl Guard {
    pub fn new(wants_view: bool) -> Self {
        let has_view = wants_view && arena::own().is_ok();
        if has_view {
            EARLIER.get_or_init(|| replace_handler(Some(on_fault)));
        }
        Self { writable: if has_view { 0 } else { u64::MAX }.into(), tasks: ThreadLocal::new() }
    }

    pub fn run(
        &self,
        task: &mut Task<'_>,
        run: impl FnOnce(&mut Task<'_>) -> Result<(), KernelError>,
    ) -> Result<(), KernelError> {
        /// Forgets the inputs, even if the task panics.
        struct Listed(&'static Mutex<Vec<Input>>);
        impl Drop for Listed {
            fn drop(&mut self) {
                ARE_CLEARED.set(false);
                lock(self.0).clear();
            }
        }
        if is_on_copies(task) {
            return run(task);
        }
        let listed = Listed(RUNNING.get_or_default());
        let is_reviewed = self.count_task();
        // A library may have installed a handler of its own, which would take a store for a crash.
        if is_reviewed && replace_handler(None).sa_sigaction != on_fault as *const () as usize {
            self.writable.store(u64::MAX, Relaxed);
        } else if is_reviewed && *MAY_SKIP {
            leftovers::shrink_stack();
        }
        let has_address = task.params.iter().any(|it| region_bit(it.f64() as usize) != 0);
        let is_watching = *MAY_SKIP && !HAS_STORED_ADDRESS.load(Relaxed);
        self.lend(task, listed.0, is_watching && !is_reviewed && !has_address);
        let outcome = run(task);
        if is_watching && stores_address(task, is_reviewed) {
            HAS_STORED_ADDRESS.store(true, Relaxed);
        }
        let changed = self.take_back(listed.0);
        changed.map_or(outcome, |number| Err(refusal(task, number)))
    }

    /// Lists the task's inputs. If it `may_skip` some, and that costs less, it hashes only those that
    /// its pointers can reach.
    fn lend(&self, task: &mut Task<'_>, list: &Mutex<Vec<Input>>, may_skip: bool) {
        let loan = Loan(!self.writable.load(Relaxed));
        LOAN.set(loan);
        let mut writable_regions = 0;
        for (output, &field) in task.writes.iter_mut().zip(&task.launch.writes) {
            arena::adopt(output, field);
            writable_regions |= region_bit(output.as_ptr().addr());
        }
        let mut inputs = lock(list);
        let mut add = |number, bytes: &[u8]| {
            inputs.push(Input { number, addresses: addresses(bytes), before: None, faults: 0 });
        };
        // Of a tile that runs in bands, a task is given only its own.
        for (number, (stored, &field)) in task.reads.iter().zip(&task.launch.reads).enumerate() {
            add(number, &stored[task.window(field, stored.len())]);
        }
        // It sees a tile's halos as margins, and uses up messages.
        for (number, (halos, channel)) in
            (task.reads.len()..).zip(task.halos.iter().zip(&task.launch.halos))
        {
            if task.schema.fills_margins(*channel) {
                continue;
            }
            for halo in halos {
                if task.launch.receives.contains(&channel.field) {
                    writable_regions |= region_bit(halo.data.as_ptr().addr());
                    continue;
                }
                if loan.0 & bit(number) != 0 && halo.data.len() >= SHARED_HALO_BYTES_MIN {
                    _ = arena::share(&halo.data);
                }
                add(number, &halo.data);
            }
        }
        let lent_writable = inputs.iter().filter(|it| loan.0 & bit(it.number) == 0);
        let reach =
            lent_writable.fold(writable_regions, |all, it| all | region_bit(it.addresses.start));
        let is_safe = |input: &Input| region_bit(input.addresses.start) & !reach != 0;
        let safe_bytes: usize =
            inputs.iter().filter(|it| is_safe(it)).map(|it| it.addresses.len()).sum();
        // Whoever opens the view from now on finds these inputs, and hashes them.
        let skips = may_skip
            && !IS_OPEN.load(Relaxed)
            && safe_bytes >= UNHASHED_BYTES_MIN.max(leftovers::stack_bytes() / 2);
        inputs.iter_mut().filter(|it| !skips || !is_safe(it)).for_each(Input::note_hash);
        ARE_CLEARED.set(skips);
        leftovers::BLOCK_BYTES_MAX.set(4 * safe_bytes);
    }

    /// Returns whether this task is due for the checks that take too long for every one.
    fn count_task(&self) -> bool {
        let tasks = self.tasks.get_or_default();
        tasks.set(tasks.get() + 1);
        matches!(tasks.get(), 1..=4 | 16 | 64 | 256) || tasks.get().is_multiple_of(REVIEW_INTERVAL)
    }

    /// Empties the list, and returns the number of an input that has changed.
    fn take_back(&self, list: &Mutex<Vec<Input>>) -> Option<usize> {
        let (mut changed, mut faulted) = (None, 0);
        for input in lock(list).drain(..) {
            faulted |= if input.faults > 0 { bit(input.number) } else { 0 };
            if input.before.is_some_and(|before| before != input.hash()) {
                changed = changed.or(Some(input.number));
            }
        }
        if faulted != 0 {
            // It would fault in every task, which is slow.
            self.writable.fetch_or(faulted, Relaxed);
            let _view = lock(&VIEW);
            IS_OPEN.store(!arena::existing().is_some_and(Arena::close_view), Relaxed);
        }
        changed
    }
}

/// Whether an output holds an address within one. Unless it `reads_all`, it reads only the types that
/// are wide enough for an address and are not floats, and messages. There, any in an output's region
/// counts, since a pointer may be to an array's end, or be shifted to suit its indices.
fn stores_address(task: &Task<'_>, reads_all: bool) -> bool {
    let Some(arena) = arena::existing() else { return false };
    let is_in_output = |word| task.writes.iter().any(|it| addresses(it).contains(&word));
    let regions = task.writes.iter().fold(0, |all, it| all | region_bit(it.as_ptr().addr()));
    task.launch.writes.iter().zip(&*task.writes).any(|(&field, output)| {
        let dtype = task.schema.field(field).layout.dtype();
        let is_wide = matches!(dtype, None | Some(Dtype::I64 | Dtype::U64));
        let window = if reads_all || is_wide { task.window(field, output.len()) } else { 0..0 };
        let is_near = |word| is_wide && region_bit(word) & regions != 0;
        let is_address = |word| arena.has_address(word) && (is_near(word) || is_in_output(word));
        // An address may begin at any item.
        let (bytes, item) = (&output[window], dtype.map_or(size_of::<usize>(), Dtype::bytes));
        let starts = (0..size_of::<usize>().min(bytes.len())).step_by(item);
        let mut words = starts.flat_map(|start| bytes[start..].as_chunks().0);
        words.any(|&it| is_address(usize::from_ne_bytes(it)))
    })
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn refusal(task: &Task<'_>, number: usize) -> KernelError {
    let name = |field| &task.schema.field(field).name;
    match task.launch.reads.get(number).map(|&field| name(field)) {
        Some(name) => {
            format!("it wrote to `{name}`, which is read-only; launch it with write({name})")
        }
        None => {
            let name = name(task.launch.halos[number - task.reads.len()].field);
            format!("it wrote to a halo of `{name}`, which is read-only")
        }
    }
    .into()
}

type Handler = extern "C" fn(c_int, &libc::siginfo_t, *mut c_void);

/// Returns how a segmentation fault is handled, and then installs `new`, if there is one.
fn replace_handler(new: Option<Handler>) -> libc::sigaction {
    // SAFETY: zeros are a valid `sigaction`, and the handler has the type that C expects.
    unsafe {
        let [mut action, mut old]: [libc::sigaction; 2] = std::mem::zeroed();
        action.sa_sigaction = new.map_or(0, |handler| handler as usize);
        action.sa_flags = libc::SA_ONSTACK | libc::SA_SIGINFO;
        libc::sigaction(libc::SIGSEGV, new.map_or(std::ptr::null(), |_| &action), &mut old);
        old
    }
}

extern "C" fn on_fault(signal: c_int, info: &libc::siginfo_t, context: *mut c_void) {
    // SAFETY: a positive code means a real fault, which has an address.
    if info.si_code > 0 && allow_store(unsafe { info.si_addr() }.addr()) {
        return;
    }
    // SAFETY: this is a crash, so it goes to whoever had the signal before, as Linux would call it.
    unsafe {
        match EARLIER.get().map_or(libc::SIG_DFL, |earlier| earlier.sa_sigaction) {
            libc::SIG_DFL | libc::SIG_IGN => {
                libc::signal(signal, libc::SIG_DFL);
                libc::raise(signal);
            }
            earlier => std::mem::transmute::<usize, Handler>(earlier)(signal, info, context),
        }
    }
}

/// If `address` is in the view of a running task's input, prepares for a store there. Any thread may
/// have made it, since a kernel may start its own.
fn allow_store(address: usize) -> bool {
    let address = address.wrapping_sub(Arena::VIEW_DISTANCE);
    let Some(arena) = arena::existing().filter(|it| it.has_address(address)) else { return false };
    let (_view, mut hit) = (lock(&VIEW), None);
    let was_open = IS_OPEN.swap(true, Relaxed);
    for list in &RUNNING {
        for input in lock(list).iter_mut() {
            // Any task's inputs may lie in the pages that are opened.
            input.note_hash();
            if input.addresses.contains(&address) {
                input.faults += 1;
                hit = (input.faults <= FAULTS_MAX).then(|| input.addresses.clone());
            }
        }
    }
    IS_OPEN.store(was_open || hit.is_some(), Relaxed);
    hit.is_some_and(|addresses| arena.open_view(addresses))
}
