//! Reports a native kernel that crashes the reference run, which no node supervises.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::mem::ManuallyDrop;
use std::sync::OnceLock;

use stencil_forensics::{backtrace, faults};
use stencil_model::{Place, Task};

thread_local! {
    /// The task that this thread is running. It has no destructor, since `exit` would run that first.
    static PLACE: Cell<ManuallyDrop<Option<Place>>> = const { Cell::new(ManuallyDrop::new(None)) };
    /// The process in which this thread began its first task. A forked child inherits `PLACE`.
    static PROCESS: u32 = {
        faults::reserve_handler_stack();
        std::process::id()
    };
}

/// The action that each fault had before.
static EARLIER: OnceLock<[(c_int, libc::sigaction); faults::FAULTS.len()]> = OnceLock::new();

/// Calls `run`. If it faults or calls `exit`, the process ends with an error that names the task.
pub fn reporting<T>(kernel: &str, task: &mut Task<'_>, run: impl FnOnce(&mut Task<'_>) -> T) -> T {
    EARLIER.get_or_init(|| faults::install(on_fault, on_exit));
    PROCESS.with(|_| {});
    let (partition, iteration) = (Some(task.partition), task.iteration);
    PLACE.set(ManuallyDrop::new(Some(Place { kernel: kernel.to_owned(), partition, iteration })));
    let outcome = run(task);
    drop(ManuallyDrop::into_inner(PLACE.take()));
    outcome
}

extern "C" fn on_fault(signal: c_int, _: &libc::siginfo_t, _: *mut c_void) {
    blame_task(faults::name(signal).unwrap_or_default());
    if let Some((_, action)) = EARLIER.get().into_iter().flatten().find(|it| it.0 == signal) {
        // SAFETY: no task is to blame, so this hands the signal back to whoever had it before.
        unsafe {
            libc::sigaction(signal, action, std::ptr::null_mut());
            libc::raise(signal);
        }
    }
}

extern "C" fn on_exit() {
    blame_task("a library that it uses called exit");
}

/// Ends the process, if this thread is in a task.
fn blame_task(how: &str) {
    let Some(place) = &*PLACE.take() else { return };
    if PROCESS.with(|id| *id != std::process::id()) {
        return;
    }
    faults::begin_report();
    // This is printed first, since reading a damaged stack can end the process.
    eprint!("error: {place} crashed the reference run: {how}");
    eprintln!("{}", backtrace::of_kernel());
    // SAFETY: it runs no handlers, which could meet what the crash has damaged.
    unsafe { libc::_exit(1) };
}
