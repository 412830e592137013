//! Fails a task that changes one of its inputs (`journal/sealed-inputs.md`).
//!
//! One rule holds: whenever any address of an input is writable, its task has a hash of it, and compares
//! that at its end. An input has two addresses:
//!
//! - A worker lends it through the arena's read-only view. A store there has it hashed, opens the view
//!   and proceeds. So a kernel that only stores back what was there passes, as Fortran's copy-out must.
//! - Its other address is writable unless it is [sealed](Seal). A store to a sealed block fails the task.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::c_int;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

use crossbeam_utils::CachePadded;
use stencil_model::{Buffer, Channel, KernelError, Task};
use thread_local::ThreadLocal;
use twox_hash::XxHash3_64;

use super::stops;
use crate::arena::{self, Arena, Seal};

/// A smaller halo is hashed, which costs less than moving it to the arena might.
const SHARED_HALO_BYTES_MIN: usize = 512;
/// In a long job, one task in this many asks whether the signal's handler is still in place.
const REVIEW_INTERVAL: u64 = 1021;
/// Each of a kernel's threads may fault on an input, and again whenever another task closes the view.
/// Faults beyond this many are no stores, but a jump into the data.
const FAULTS_MAX: u32 = 100_000;

const STRAY_STORE: &str = "it wrote to a field or a tile that is not among its outputs, and is read-only; \
    use a pointer only in the task that got it, and check the bounds of its loops";

/// The inputs of each thread's task. These locks are the standard library's, which never allocate,
/// and no thread holds one while it runs a kernel. So the handler may take them.
static RUNNING: ThreadLocal<CachePadded<Mutex<Vec<Input>>>> = ThreadLocal::new();
/// Held to open or close the view.
static VIEW: Mutex<()> = Mutex::new(());
/// Whether a part of the view may be writable.
static IS_OPEN: AtomicBool = AtomicBool::new(false);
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
        let loan = LOAN.replace(Self::NONE);
        let result = run();
        LOAN.set(loan);
        result
    }

    /// Where a kernel finds `buffer`, which belongs to the input with this number.
    pub fn addresses(self, number: usize, buffer: &Buffer) -> Range<usize> {
        let Range { start, end } = addresses(buffer);
        if self.covers(number, buffer) {
            return start + Arena::VIEW_DISTANCE..end + Arena::VIEW_DISTANCE;
        }
        if let Some(seal) = arena::seal_of(buffer) {
            let is_within = |it: &&mut Input| (start..end).contains(&it.addresses.start);
            lock(RUNNING.get_or_default()).iter_mut().filter(is_within).for_each(Input::note_hash);
            seal.open();
        }
        start..end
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
    /// Whether a store has met its seal.
    is_struck: bool,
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

/// What one kernel's tasks have shown.
pub struct Guard {
    /// The inputs that are not lent through the view, as in a [`Loan`].
    writable: AtomicU64,
    /// Whether its library calls only functions that cannot undo a seal, or hide that one has refused a
    /// store. Any other's inputs are opened and hashed.
    may_seal: bool,
    /// How many tasks each thread has begun.
    tasks: ThreadLocal<CachePadded<Cell<u64>>>,
}

impl Guard {
    pub fn new(wants_view: bool, may_seal: bool) -> Self {
        let has_view = wants_view && arena::own().is_ok();
        if has_view {
            EARLIER.get_or_init(|| replace_handler(Some(on_fault)));
        }
        let writable = if has_view { 0 } else { u64::MAX }.into();
        Self { writable, may_seal, tasks: ThreadLocal::new() }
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
        }
        self.lend(task, listed.0);
        let outcome = run(task);
        let changed = self.take_back(listed.0);
        changed.map_or(outcome, |number| Err(refusal(task, number)))
    }

    /// Lists the task's inputs, and hashes those that can be written.
    fn lend(&self, task: &mut Task<'_>, list: &Mutex<Vec<Input>>) {
        let loan = Loan(!self.writable.load(Relaxed));
        LOAN.set(loan);
        for (output, &field) in task.writes.iter_mut().zip(&task.launch.writes) {
            arena::adopt(output, field);
        }
        let mut inputs = lock(list);
        let mut add = |number, buffer: &Buffer, window: Range<usize>| {
            let seal = arena::seal_of(buffer);
            let closes = |it: &Seal| it.try_close(window.len(), || RUNNING.iter().count());
            let is_sealed = self.may_seal && loan.0 & bit(number) != 0 && seal.is_some_and(closes);
            seal.filter(|_| !self.may_seal).into_iter().for_each(Seal::open);
            let addresses = addresses(&buffer[window]);
            let mut input = Input { number, addresses, before: None, faults: 0, is_struck: false };
            // Whoever opens the view from now on finds this input, and hashes it.
            if !is_sealed || IS_OPEN.load(Relaxed) {
                input.note_hash();
            }
            inputs.push(input);
        };
        // Of a tile that runs in bands, a task is given only its own.
        for (number, (stored, &field)) in task.reads.iter().zip(&task.launch.reads).enumerate() {
            add(number, stored, task.window(field, stored.len()));
        }
        // It sees a tile's halos as margins, and uses up messages.
        let is_input = |it: &Channel| {
            !task.schema.fills_margins(*it) && !task.launch.receives.contains(&it.field)
        };
        let channels = (task.reads.len()..).zip(task.halos).zip(&task.launch.halos);
        for ((number, halos), _) in channels.filter(|it| is_input(it.1)) {
            for halo in halos {
                if loan.0 & bit(number) != 0 && halo.data.len() >= SHARED_HALO_BYTES_MIN {
                    _ = arena::share(&halo.data);
                }
                add(number, &halo.data, 0..halo.data.len());
            }
        }
    }

    /// Returns whether this task is due for a check that takes too long for every one.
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
            if input.is_struck || input.before.is_some_and(|before| before != input.hash()) {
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

type Handler = extern "C" fn(c_int, &libc::siginfo_t, &libc::ucontext_t);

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

extern "C" fn on_fault(signal: c_int, info: &libc::siginfo_t, context: &libc::ucontext_t) {
    // SAFETY: a positive code means a real fault, which has an address.
    let address = (info.si_code > 0).then(|| unsafe { info.si_addr() }.addr());
    if address.is_some_and(allow_store) {
        return;
    }
    address.inspect(|&it| refuse_store(it, context));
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

/// If `address` is in a sealed block, fails this thread's task before the store lands. It returns in any
/// other thread, whose store is then a crash.
fn refuse_store(address: usize, context: &libc::ucontext_t) {
    if arena::existing().is_some_and(|it| it.has_address(address)) {
        stops::fail_task(|| {
            for input in lock(RUNNING.get_or_default()).iter_mut() {
                input.is_struck |= input.addresses.contains(&address);
            }
            let mask = &context.uc_sigmask;
            // SAFETY: it is a valid mask. A jump out of the handler would leave the signal blocked.
            unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, mask, std::ptr::null_mut()) };
            STRAY_STORE.to_owned()
        });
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
