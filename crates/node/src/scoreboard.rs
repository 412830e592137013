//! What each of a worker's cores is running, in memory that outlives the worker.
//!
//! The worker writes and its node reads, but names a task only once the worker is dead. So plain stores are
//! enough. A wild kernel can scribble here too, so the reader trusts nothing. A worker that crashes in
//! a kernel appends a backtrace to the file, after the slots.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::sync::{Once, OnceLock};

use rustix::fs::{MemfdFlags, memfd_create};
use rustix::mm::{MapFlags, ProtFlags, mmap};
use stencil_forensics::{faults, tripwire};
use stencil_model::{Iteration, PartitionId, Place};
use stencil_protocol::JobId;

/// The words of one core's slot. Its size keeps cores off each other's cache lines.
const SLOT_WORDS: usize = 32;
const STATE: usize = 0;
const THREAD: usize = 1;
const JOB: usize = 2;
const PARTITION: usize = 3;
const ITERATION: usize = 4;
const NAME_BYTES: usize = 5;
const NAME: usize = 6;
const NAME_BYTES_MAX: usize = (SLOT_WORDS - NAME) * 8;

const BACKTRACE_BYTES_MAX: usize = 4096;

const IDLE: u64 = 0;
const RUNNING: u64 = 1;
const GUILTY: u64 = 2;

/// The worker's side of the board.
#[derive(Clone, Copy)]
pub struct Scoreboard {
    slots: &'static [[AtomicU64; SLOT_WORDS]],
    /// Open for appending.
    file: &'static File,
}

/// This process's board, if it is a worker.
pub(crate) static BOARD: OnceLock<Scoreboard> = OnceLock::new();

/// Prepares the calling thread to run tasks, if this process is a worker. It gets a stack for the
/// handlers, and also marks its task if it sends the process a fatal signal.
fn prepare_thread() {
    static WARNING: Once = Once::new();
    if BOARD.get().is_none() {
        return;
    }
    faults::reserve_handler_stack();
    if let Err(error) = tripwire::arm() {
        WARNING.call_once(
            || tracing::warn!(%error, "a kernel that kills this worker will go unnamed"),
        );
    }
}

thread_local! {
    /// First read as a core begins its first task.
    static THIS_THREAD: u64 = {
        prepare_thread();
        thread_id()
    };
}

fn thread_id() -> u64 {
    rustix::thread::gettid().as_raw_pid() as u64
}

impl Scoreboard {
    /// Maps the board for the rest of the process's life.
    #[allow(unsafe_code)]
    pub(crate) fn map(file: File) -> io::Result<Self> {
        let file = &*Box::leak(Box::new(file));
        let bytes = file.metadata()?.len() as usize;
        let (access, anywhere) = (ProtFlags::READ | ProtFlags::WRITE, std::ptr::null_mut());
        // SAFETY: the mapping is new, page-aligned, as long as the file, and never unmapped. Any
        // bits are a valid `AtomicU64`, and the node never writes to the file or resizes it.
        let slots = unsafe {
            let start = mmap(anywhere, bytes, access, MapFlags::SHARED, file, 0)?;
            std::slice::from_raw_parts(start.cast(), bytes / (SLOT_WORDS * 8))
        };
        Ok(Self { slots, file })
    }

    /// Records that the calling thread, as this core, begins a task.
    pub fn begin(
        &self,
        core: usize,
        job: JobId,
        kernel: &str,
        partition: PartitionId,
        iteration: Iteration,
    ) {
        let slot = &self.slots[core];
        let name = &kernel.as_bytes()[..kernel.len().min(NAME_BYTES_MAX)];
        for (word, bytes) in slot[NAME..].iter().zip(name.chunks(8)) {
            word.store(bytes.iter().rev().fold(0, |sum, &b| sum << 8 | u64::from(b)), Relaxed);
        }
        slot[NAME_BYTES].store(name.len() as u64, Relaxed);
        slot[THREAD].store(THIS_THREAD.with(|id| *id), Relaxed);
        slot[JOB].store(job.0, Relaxed);
        slot[PARTITION].store(partition.0.into(), Relaxed);
        slot[ITERATION].store(iteration.0, Relaxed);
        slot[STATE].store(RUNNING, Release);
    }

    /// Records that this core's task has returned.
    pub fn end(&self, core: usize) {
        self.slots[core][STATE].store(IDLE, Relaxed);
    }

    /// Blames the calling thread's task, and says whether it has one. Safe in a signal handler.
    pub(crate) fn mark_own_task(&self) -> bool {
        let thread = thread_id();
        self.slots.iter().filter(|slot| slot[THREAD].load(Relaxed) == thread).any(blame)
    }

    /// Leaves a backtrace for the node.
    pub(crate) fn add_backtrace(mut self, text: &str) {
        _ = self.file.write_all(text.as_bytes());
    }

    /// Blames every running task. Safe in a signal handler.
    pub(crate) fn blame_all(&self) {
        self.slots.iter().for_each(|slot| _ = blame(slot));
    }
}

fn blame(slot: &[AtomicU64; SLOT_WORDS]) -> bool {
    slot[STATE].compare_exchange(RUNNING, GUILTY, Relaxed, Relaxed).is_ok()
}

/// Makes a blank board.
pub(crate) fn create(cores: u32) -> io::Result<File> {
    let file = File::from(memfd_create("stencil-scoreboard", MemfdFlags::CLOEXEC)?);
    file.set_len(u64::from(cores) * SLOT_WORDS as u64 * 8)?;
    Ok(file)
}

/// Whether any core is in a kernel at this moment.
pub(crate) fn is_in_use(file: &File, cores: u32) -> bool {
    !suspects(file, cores).0.is_empty()
}

/// The tasks that marked themselves as they died, or else all that were running; and which of the two.
pub(crate) fn suspects(file: &File, cores: u32) -> (Vec<(JobId, Place)>, bool) {
    let mut slots = vec![[[0; 8]; SLOT_WORDS]; cores as usize];
    if file.read_exact_at(slots.as_flattened_mut().as_flattened_mut(), 0).is_err() {
        return (Vec::new(), false);
    }
    let in_state = |state: u64| slots.iter().filter(move |slot| slot[STATE] == state.to_le_bytes());
    let is_marked = in_state(GUILTY).next().is_some();
    (in_state(if is_marked { GUILTY } else { RUNNING }).map(task).collect(), is_marked)
}

/// The backtrace that the worker has left, or an empty text.
pub(crate) fn backtrace(file: &File, cores: u32) -> String {
    let mut text = [0; BACKTRACE_BYTES_MAX];
    let len = file.read_at(&mut text, u64::from(cores) * SLOT_WORDS as u64 * 8).unwrap_or(0);
    String::from_utf8_lossy(&text[..len]).into_owned()
}

fn task(slot: &[[u8; 8]; SLOT_WORDS]) -> (JobId, Place) {
    let word = |index: usize| u64::from_le_bytes(slot[index]);
    let name = &slot[NAME..].as_flattened()[..NAME_BYTES_MAX.min(word(NAME_BYTES) as usize)];
    let place = Place {
        kernel: String::from_utf8_lossy(name).into_owned(),
        partition: Some(PartitionId(word(PARTITION) as u32)),
        iteration: Iteration(word(ITERATION)),
    };
    (JobId(word(JOB)), place)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_marked_task_clears_the_other_running_tasks() {
        let file = create(3).unwrap();
        let board = Scoreboard::map(file.try_clone().unwrap()).unwrap();
        let begin =
            move |core, name| board.begin(core, JobId(7), name, PartitionId(5), Iteration(9));
        let names =
            || suspects(&file, 3).0.into_iter().map(|(_, at)| at.kernel).collect::<Vec<_>>();
        begin(0, "a name that is longer than its successor");
        board.end(0);
        assert_eq!(names(), [""; 0]);

        begin(0, "advect_tracers");
        std::thread::spawn(move || begin(2, "bystander")).join().unwrap();
        assert_eq!(names(), ["advect_tracers", "bystander"]);

        board.mark_own_task();
        let [(job, place)] = &suspects(&file, 3).0[..] else { panic!("{:?}", names()) };
        assert_eq!(*job, JobId(7));
        assert_eq!(place.to_string(), "kernel `advect_tracers` in partition 5 at iteration 9");
    }

    #[test]
    fn a_scribbled_length_is_survived() {
        let file = create(1).unwrap();
        let board = Scoreboard::map(file.try_clone().unwrap()).unwrap();
        board.begin(0, JobId(1), &"é".repeat(500), PartitionId(0), Iteration(0));
        board.slots[0][NAME_BYTES].store(u64::MAX, Relaxed);
        assert_eq!(suspects(&file, 1).0[0].1.kernel.len(), NAME_BYTES_MAX);
    }
}
