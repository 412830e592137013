//! Runs a process's native code on one thread at a time, once its instances share a
//! [plugin](super::plugins), whose statics may be scratch space.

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

/// Has all later code take turns, and waits for the turn of the code that calls this.
pub fn begin() {
    ARE_NEEDED.store(true, Relaxed);
    _ = OWN.try_with(|own| {
        if let Thread::Running(turn @ None) = &mut *own.borrow_mut() {
            *turn = Some(TURN.lock());
        }
    });
}
