//! Names the place when a native kernel ends the reference run's process, which nobody supervises.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::c_int;
use std::io::{Cursor, Write};
use std::sync::OnceLock;

use stencil_model::{Place, Task};

use crate::signals::{FAULTS, signal_name};

/// A task may run in a copy of its library in which no other kernel has run.
const ADVICE: &str = "if it uses variables that another kernel sets or allocates, do that in `stencil_init`, or in a launch with numbers alone";

thread_local! {
    /// The task that this thread is running, or null.
    static PLACE: Cell<*const Place> = const { Cell::new(std::ptr::null()) };
}

/// What was done about each of the [`FAULTS`] before.
static EARLIER: OnceLock<[libc::sigaction; FAULTS.len()]> = OnceLock::new();

/// While this lives, a fault or a call to `exit` on this thread is blamed on its task.
pub struct Running(#[allow(dead_code, reason = "it is read through PLACE")] Box<Place>);

impl Running {
    pub fn begin(kernel: &str, task: &Task<'_>) -> Self {
        EARLIER.get_or_init(install);
        let (partition, iteration) = (Some(task.partition), task.iteration);
        let place = Box::new(Place { kernel: kernel.to_owned(), partition, iteration });
        PLACE.set(&raw const *place);
        Self(place)
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        PLACE.set(std::ptr::null());
    }
}

fn install() -> [libc::sigaction; FAULTS.len()] {
    // SAFETY: zeros are a valid `sigaction`, and the handlers neither allocate nor block.
    unsafe {
        libc::atexit(on_exit);
        FAULTS.map(|signal| {
            let [mut new, mut old]: [libc::sigaction; 2] = std::mem::zeroed();
            (new.sa_sigaction, new.sa_flags) = (on_fault as *const () as usize, libc::SA_ONSTACK);
            libc::sigaction(signal, &new, &mut old);
            old
        })
    }
}

extern "C" fn on_fault(signal: c_int) {
    blame_task(signal_name(signal));
    let mut earlier = FAULTS.iter().zip(EARLIER.get().into_iter().flatten());
    if let Some((_, action)) = earlier.find(|(fault, _)| **fault == signal) {
        // SAFETY: no task is to blame, so this hands the signal back to whoever had it before.
        unsafe {
            libc::sigaction(signal, action, std::ptr::null_mut());
            libc::raise(signal);
        }
    }
}

extern "C" fn on_exit() {
    blame_task("it called exit or stop");
}

/// Ends the process, if this thread is in a task.
fn blame_task(how: &str) {
    // SAFETY: it is set only while its `Running` lives.
    let Some(place) = (unsafe { PLACE.get().as_ref() }) else { return };
    let mut words = Cursor::new([0; 640]);
    _ = writeln!(words, "error: {place} crashed the reference run ({how}); {ADVICE}");
    // SAFETY: both calls may be made in a signal handler, and that much of the buffer is written.
    unsafe {
        libc::write(
            libc::STDERR_FILENO,
            words.get_ref().as_ptr().cast(),
            words.position() as usize,
        );
        libc::_exit(1);
    }
}
