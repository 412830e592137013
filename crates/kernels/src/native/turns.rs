//! Keeps the instances of a process out of each other's way, in the code that they share.
//!
//! Once that includes a [plugin](super::plugins), whose statics may be scratch space, native code runs
//! on one thread at a time. Set-ups may change an installed library, so no task runs beside one.

use std::cell::RefCell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::{Condvar, Mutex, MutexGuard};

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

/// What an instance that links to installed libraries is doing. Set-ups have precedence.
#[derive(Clone, Copy)]
pub enum Phase {
    SetUp,
    Task,
}

/// How many threads have entered each phase. Set-ups that wait count too.
static ENTERED: Mutex<[usize; 2]> = Mutex::new([0; 2]);
static ONE_HAS_LEFT: Condvar = Condvar::new();

/// Keeps other threads from the opposite phase, until it is dropped.
pub struct Entered(Phase);

impl Phase {
    pub fn enter(self) -> Entered {
        let mut entered = ENTERED.lock();
        if let Self::Task = self {
            ONE_HAS_LEFT.wait_while(&mut entered, |it| it[Self::SetUp as usize] > 0);
        }
        entered[self as usize] += 1;
        if let Self::SetUp = self {
            ONE_HAS_LEFT.wait_while(&mut entered, |it| it[Self::Task as usize] > 0);
        }
        Entered(self)
    }
}

impl Drop for Entered {
    fn drop(&mut self) {
        ENTERED.lock()[self.0 as usize] -= 1;
        ONE_HAS_LEFT.notify_all();
    }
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
