//! Names the place when a native kernel ends the reference run's process, which nobody supervises.
#![allow(unsafe_code)]

use std::ffi::c_int;

use parking_lot::Mutex;
use stencil_model::{Place, Task};

use crate::python::{FAULTS, signal_name};

/// The start of the message for the task that is running; empty between tasks.
static WORDS: Mutex<String> = Mutex::new(String::new());

/// While this lives, a fault or a call to `exit` is blamed on its task.
pub struct Running([libc::sigaction; FAULTS.len()]);

impl Running {
    pub fn begin(kernel: &str, task: &Task<'_>) -> Self {
        static AT_EXIT: std::sync::Once = std::sync::Once::new();
        // SAFETY: the handler is a plain function that lives as long as the process.
        AT_EXIT.call_once(|| _ = unsafe { libc::atexit(on_exit) });
        let (partition, iteration) = (Some(task.partition), task.iteration);
        let place = Place { kernel: kernel.to_owned(), partition, iteration };
        *WORDS.lock() = format!("error: {place} crashed the reference run (");
        // SAFETY: zeros are a valid `sigaction`, and the handler neither allocates nor blocks.
        Self(FAULTS.map(|signal| unsafe {
            let [mut new, mut old]: [libc::sigaction; 2] = std::mem::zeroed();
            new.sa_sigaction = on_fault as *const () as usize;
            new.sa_flags = libc::SA_ONSTACK | libc::SA_RESETHAND;
            libc::sigaction(signal, &new, &mut old);
            old
        }))
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        WORDS.lock().clear();
        for (signal, old) in FAULTS.into_iter().zip(&self.0) {
            // SAFETY: this puts back what the kernel gave us.
            unsafe { libc::sigaction(signal, old, std::ptr::null_mut()) };
        }
    }
}

extern "C" fn on_fault(signal: c_int) {
    fail(signal_name(signal));
}

extern "C" fn on_exit() {
    fail("it called exit or stop");
}

fn fail(how: &str) {
    let Some(words) = WORDS.try_lock().filter(|words| !words.is_empty()) else { return };
    // SAFETY: both calls may be made in a signal handler, and each part is a live string.
    unsafe {
        for part in [words.as_str(), how, ")\n"] {
            libc::write(libc::STDERR_FILENO, part.as_ptr().cast(), part.len());
        }
        libc::_exit(1);
    }
}
