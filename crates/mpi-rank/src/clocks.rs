//! Makes the program's readings of clocks repeatable (`journal/mpi-clocks.md`).
//!
//! Each reading is true, and is added to the iteration's *record*, which the worker stores before the
//! iteration is committed. In a replay the worker hands the record back, and the rank takes its
//! readings from there. Records pass through [`IMAGE_FD`], which has no other use while a rank runs.
//!
//! Each clock has a sequence of its own. So a signal handler that asks for the date, at a moment
//! that no replay repeats, does not disturb `MPI_Wtime`. Such a handler is also why a reading neither
//! allocates nor waits for a lock.

use std::io::{Read, Seek, Write};
use std::sync::{Mutex, MutexGuard};

use stencil_mpi_image::borrow_descriptor;

use crate::process::refuse;
use crate::shared::IMAGE_FD;

/// How many clocks can be told apart.
pub const CLOCKS: usize = 32;
/// The buffer is written once it is half full, so it never has to grow.
const BUFFER_BYTES: usize = 8192;

/// One clock's readings. An entry of a record holds a clock, a change of its value, and how many
/// readings in a row gave the new value.
#[derive(Clone, Copy, Default)]
struct Sequence {
    value: i64,
    /// Where the search for its next entry in the given record begins.
    offset: usize,
    /// How many more readings the last entry that was found there stands for.
    repeats: u64,
    /// The change and the count of the new entry, which may still grow.
    open: (i64, u64),
}

/// The present iteration's record.
#[derive(Default)]
pub(crate) struct Record {
    /// Whether each reading is written at once, because the process may exit at any time.
    pub is_unbuffered: bool,
    sequences: [Sequence; CLOCKS],
    given: Vec<u8>,
    buffer: Vec<u8>,
}

/// It is here only while the rank runs, since the worker may use the file otherwise.
static RUNNING: Mutex<Option<Record>> = Mutex::new(None);

pub(crate) fn running() -> MutexGuard<'static, Option<Record>> {
    RUNNING.lock().expect("a panic ends a rank")
}

/// Returns `now`, unless this is a replay, in which it returns what this reading of `clock` gave before.
pub fn repeatable(clock: usize, now: i64) -> i64 {
    let mut running = RUNNING.try_lock().ok();
    let record = running.as_mut().and_then(|it| it.as_mut());
    record.map_or(now, |it| it.replay(clock).unwrap_or_else(|| it.add(clock, now)))
}

impl Record {
    /// Begins an iteration, with what the worker has given.
    pub fn begin(is_unbuffered: bool) -> Self {
        let (mut file, mut given) = (borrow_descriptor(IMAGE_FD), Vec::new());
        file.rewind().and_then(|()| file.read_to_end(&mut given)).expect("the file is in memory");
        Self { is_unbuffered, given, buffer: Vec::with_capacity(BUFFER_BYTES), ..Self::default() }
    }

    fn replay(&mut self, clock: usize) -> Option<i64> {
        let it = &mut self.sequences[clock];
        while it.repeats == 0 {
            let ((found, change, count), rest): ((usize, i64, u64), _) =
                postcard::take_from_bytes(&self.given[it.offset..]).ok()?;
            it.offset = self.given.len() - rest.len();
            if found == clock {
                (it.value, it.repeats) = (it.value.wrapping_add(change), count);
            }
        }
        it.repeats -= 1;
        Some(it.value)
    }

    fn add(&mut self, clock: usize, now: i64) -> i64 {
        let before = std::mem::replace(&mut self.sequences[clock].value, now);
        if now != before {
            self.close_entry(clock);
            self.sequences[clock].open.0 = now.wrapping_sub(before);
        }
        self.sequences[clock].open.1 += 1;
        if self.is_unbuffered || self.buffer.len() > BUFFER_BYTES / 2 {
            self.flush();
        }
        now
    }

    fn close_entry(&mut self, clock: usize) {
        if let (change, count @ 1..) = std::mem::take(&mut self.sequences[clock].open) {
            postcard::to_io(&(clock, change, count), &mut self.buffer).expect("it is in memory");
        }
    }

    /// Puts all readings so far where the worker finds them.
    pub fn flush(&mut self) {
        (0..CLOCKS).for_each(|clock| self.close_entry(clock));
        let written = borrow_descriptor(IMAGE_FD).write_all(&self.buffer);
        written.unwrap_or_else(|error| refuse(&format!("cannot record the time: {error}")));
        self.buffer.clear();
    }
}
