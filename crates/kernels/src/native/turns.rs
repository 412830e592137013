//! Runs a process's native code on one thread at a time, once any of it has called `dlopen`.
//!
//! A library that is loaded so has no copy for each instance, and its statics may be scratch space.
#![allow(unsafe_code)]

use std::cell::RefCell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::{Mutex, MutexGuard};

static ARE_NEEDED: AtomicBool = AtomicBool::new(false);
static TURN: Mutex<()> = Mutex::new(());

enum Thread {
    Idle,
    Running(Option<MutexGuard<'static, ()>>),
}

thread_local! {
    static OWN: RefCell<Thread> = const { RefCell::new(Thread::Idle) };
}

/// Runs an instance's code.
pub fn during<T>(action: impl FnOnce() -> T) -> T {
    struct Running;
    impl Drop for Running {
        fn drop(&mut self) {
            OWN.set(Thread::Idle);
        }
    }
    OWN.set(Thread::Running(ARE_NEEDED.load(Relaxed).then(|| TURN.lock())));
    let _running = Running;
    action()
}

/// The address of the replacement for the function called `name`, if it has one.
#[cfg(target_arch = "x86_64")]
pub fn address_of(name: &str) -> Option<usize> {
    extern "C" fn take_turn() -> usize {
        ARE_NEEDED.store(true, Relaxed);
        _ = OWN.try_with(|own| {
            if let Thread::Running(turn @ None) = &mut *own.borrow_mut() {
                *turn = Some(TURN.lock());
            }
        });
        libc::dlopen as *const () as usize
    }

    /// It jumps to the real function, which searches the run path of the file that it returns to.
    // SAFETY: it keeps both arguments, and aligns the stack for its call.
    #[unsafe(naked)]
    extern "C" fn dlopen() {
        std::arch::naked_asm!(
            "push rdi; push rsi; push rax; call {}; pop rcx; pop rsi; pop rdi; jmp rax",
            sym take_turn
        )
    }
    (name == "dlopen").then_some(dlopen as *const () as usize)
}

/// Nothing is replaced here, so turns begin once a library imports `dlopen`.
#[cfg(not(target_arch = "x86_64"))]
pub fn address_of(name: &str) -> Option<usize> {
    ARE_NEEDED.fetch_or(name == "dlopen", Relaxed);
    None
}
