//! The part of an MPI rank that lies under the MPI calls (`journal/mpi-ranks.md`).
//!
//! It gives each ordered pair of ranks a stream of bytes. A read names its sender and blocks, and
//! nothing tells whether bytes have come yet. So the ranks form a Kahn network, and all that they
//! compute is independent of timing.
//!
//! So is the place where each stops at the end of an iteration: at the first send after its logical
//! time has reached the iteration's budget, or at a read from a rank that has stopped. Its worker
//! may then ask for its image, which includes the messages that are on their way to it.
//!
//! Only one thread of a process may call these functions, and only after [`start`].
#![allow(unsafe_code)]

mod clocks;
mod environment;
mod inbox;
mod process;
mod rank;
pub mod shared;

use std::cell::UnsafeCell;
use std::ffi::{c_char, c_int};

pub use self::clocks::{CLOCKS, repeatable};
pub use self::environment::read as read_variable;
pub use self::process::{abort, refuse};
use self::rank::Rank;

struct Global(UnsafeCell<Option<Rank>>);

// SAFETY: a rank has one thread, since the start of another is refused.
unsafe impl Sync for Global {}

static RANK: Global = Global(UnsafeCell::new(None));

fn with<T>(act: impl FnOnce(&mut Rank) -> T) -> T {
    // SAFETY: there is one thread, and no method of `Rank` comes back here.
    act(unsafe { &mut *RANK.0.get() }.as_mut().expect("`start` runs before the program"))
}

/// Joins the job, or becomes the rank whose image the worker has given.
///
/// # Safety
/// It must be called as an entry of `.preinit_array`, and so before any constructor. A restore would
/// otherwise run those again, and nothing would watch what they do to files.
pub unsafe extern "C" fn start(_: c_int, _: *mut *mut c_char, variables: *mut *mut c_char) {
    // SAFETY: the caller's promise.
    unsafe { environment::set_aside(variables) }
        .unwrap_or_else(|error| refuse(&format!("cannot map the environment: {error}")));
    let (id, segment) = process::attach();
    let rank = Rank::start(id, segment);
    // SAFETY: there is one thread, and it is not inside `with`.
    unsafe { *RANK.0.get() = Some(rank) };
}

/// This rank's number.
pub fn rank() -> u32 {
    with(|rank| rank.id)
}

/// How many ranks the job has.
pub fn size() -> u32 {
    with(|rank| rank.segment.size())
}

/// Appends to the stream to a rank, which may be this one. It never waits for that rank to read.
pub fn send(to: u32, parts: &[&[u8]]) {
    with(|rank| rank.send(to, parts))
}

/// Waits for the next bytes of the stream from a rank, which must all belong to one [`send`].
/// If a standstill comes first, it reads nothing, and gives what [`settle`] would.
pub fn recv(from: u32, into: &mut [u8]) -> Result<(), Vec<usize>> {
    with(|rank| rank.recv(from, into))
}

/// Waits for a *standstill*, in which every rank waits here or in [`recv`], or has ended. Returns how
/// many bytes from each rank were then unread. Timing has no part in that.
///
/// The job fails as deadlocked if no rank has sent, received or ended since the last standstill, unless
/// one `is_polling`, and so will carry on even if it finds no message.
pub fn settle(is_polling: bool) -> Vec<usize> {
    with(|rank| rank.settle(is_polling))
}

/// Takes as much logical time as a short send, so the iteration may end here.
pub fn tick() {
    with(|rank| rank.spend(1))
}

/// Notes that the process may now exit without failing the job.
pub fn finalize() {
    with(Rank::finalize)
}
