//! Checks the cores' signals in every interleaving that the memory model allows, with loom. Each
//! check also runs on a copy with one ordering weakened, where it must fail.

macro_rules! checks {
    ($name:ident, AcqRel = $acq_rel:ident, Acquire = $acquire:ident, SeqCst = $seq_cst:ident) => {
        #[path = "../src/engine"]
        #[allow(dead_code, non_upper_case_globals, non_snake_case, clippy::duplicate_mod)]
        mod $name {
            mod atomic {
                pub use loom::sync::atomic::{AtomicU32, AtomicU64, fence};
                pub mod Ordering {
                    use std::sync::atomic::Ordering as Real;
                    pub const Relaxed: Real = Real::Relaxed;
                    pub const AcqRel: Real = Real::$acq_rel;
                    pub const Acquire: Real = Real::$acquire;
                    pub const SeqCst: Real = Real::$seq_cst;
                }
            }
            mod signals;

            use loom::sync::Arc;
            use loom::thread::spawn;

            use self::signals::{Signals, Status, Tally};

            /// Exactly one partition is the last, and whoever sees the count end sees all the terms.
            pub fn tally() {
                loom::model(|| {
                    let tally = Arc::new(Tally::default());
                    tally.reset(2);
                    let cores = [1, 2].map(|term| {
                        let tally = tally.clone();
                        spawn(move || tally.pass([term, 0, 0]))
                    });
                    assert!(tally.sums().is_none_or(|sums| sums == [3, 0, 0]));
                    let [first, second] = cores.map(|core| core.join().unwrap());
                    assert_ne!(first, second);
                });
            }

            /// Core 1 goes to sleep while core 0 queues work on `queue`, and then starts a task.
            pub fn work_wakes(queue: usize) {
                loom::model(move || {
                    let signals = Arc::new(Signals::new(2));
                    signals.set_spinning(1, true);
                    let other = signals.clone();
                    let sleeper = spawn(move || other.try_sleep(1, true));
                    signals.show(queue, 1, 0);
                    let mut is_woken = false;
                    signals.wake_needed(|_, _| is_woken = true);
                    assert!(!sleeper.join().unwrap() || is_woken);
                });
            }

            /// Core 1 goes to sleep while core 0 stops watching the network.
            pub fn network_is_watched() {
                loom::model(|| {
                    let signals = Arc::new(Signals::new(2));
                    (0..2).for_each(|core| signals.set_spinning(core, true));
                    let other = signals.clone();
                    let sleeper = spawn(move || other.try_sleep(1, false));
                    signals.set_spinning(0, false);
                    signals.wake_needed(|_, _| {});
                    sleeper.join().unwrap();
                    assert_eq!(signals.status(1), Status::Spinning);
                });
            }
        }
    };
}

checks!(real, AcqRel = AcqRel, Acquire = Acquire, SeqCst = SeqCst);
checks!(no_release, AcqRel = Relaxed, Acquire = Acquire, SeqCst = SeqCst);
checks!(no_acquire, AcqRel = AcqRel, Acquire = Relaxed, SeqCst = SeqCst);
checks!(weak_fence, AcqRel = AcqRel, Acquire = Acquire, SeqCst = AcqRel);

#[test]
fn the_signals_are_sound() {
    real::tally();
    (0..2).for_each(real::work_wakes);
    real::network_is_watched();
}

#[test]
#[should_panic(expected = "assertion failed: tally.sums()")]
fn a_count_that_releases_nothing_is_caught() {
    no_release::tally();
}

#[test]
#[should_panic(expected = "assertion failed: tally.sums()")]
fn a_read_that_acquires_nothing_is_caught() {
    no_acquire::tally();
}

#[test]
#[should_panic(expected = "is_woken")]
fn a_weak_fence_loses_a_wake_up() {
    weak_fence::work_wakes(1);
}

#[test]
#[should_panic(expected = "Asleep")]
fn a_weak_fence_leaves_the_network_unwatched() {
    weak_fence::network_is_watched();
}
