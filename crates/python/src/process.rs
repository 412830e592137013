//! What belongs to one process, and what is done as that exits.

use std::ffi::{c_int, c_void};

/// A value that only the process which made it may use or drop. A forked child has none of the
/// threads that serve it, and shares its sockets and its memory for Python kernels.
pub struct Unforked<T> {
    process: u32,
    value: Option<T>,
}

impl<T> Unforked<T> {
    pub fn new(value: T) -> Self {
        Self { process: std::process::id(), value: Some(value) }
    }

    /// `None` in a forked child.
    pub fn get(&self) -> Option<&T> {
        self.value.as_ref().filter(|_| self.process == std::process::id())
    }
}

impl<T> Drop for Unforked<T> {
    fn drop(&mut self) {
        if self.get().is_none() {
            std::mem::forget(self.value.take());
        }
    }
}

type Handler = Box<dyn FnOnce(u8) + Send>;

/// Calls `handler` with the exit code as this process exits. Python has been shut down by then.
#[allow(unsafe_code)]
pub fn on_exit(handler: impl FnOnce(u8) + Send + 'static) {
    unsafe extern "C" {
        fn on_exit(call: extern "C" fn(c_int, *mut c_void), argument: *mut c_void) -> c_int;
    }
    extern "C" fn call(code: c_int, argument: *mut c_void) {
        // SAFETY: this is the box that was leaked below, and each registration is called once.
        let mut own = unsafe { Box::<Unforked<Handler>>::from_raw(argument.cast()) };
        if own.get().is_some()
            && let Some(handler) = own.value.take()
        {
            // This thread's own variables have been destroyed already.
            drop(std::thread::spawn(move || handler(code as u8)).join());
        }
    }
    let own = Box::new(Unforked::<Handler>::new(Box::new(handler)));
    // SAFETY: Python never unloads an extension, so `call` is still there at the exit.
    unsafe { on_exit(call, Box::into_raw(own).cast()) };
}

/// Ends this process with another code, which is all that a handler of its exit can do about that.
#[allow(unsafe_code)]
pub fn exit_now(code: i32) -> ! {
    // SAFETY: it has no preconditions.
    unsafe { libc::_exit(code) }
}
