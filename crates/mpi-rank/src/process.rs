//! What a rank does as a process: it starts, is saved and restored, and fails.

use std::ffi::c_int;
use std::io::Write;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;

use stencil_mpi_image::{self as image, Run, Saved};

use crate::environment;
use crate::shared::{Header, IMAGE_FD, KEEPS_CLOCKS, Order, Report, Segment, VARIABLE, VERSION};

/// The exit code of a rank that Stencil stops.
const REFUSED: c_int = 1;

/// The rank's number and the job's size, once the shared memory is mapped.
static ATTACHED: OnceLock<(u32, u32)> = OnceLock::new();

unsafe extern "C" {
    static stdout: *mut libc::FILE;
}

/// Maps the shared memory. If the worker has given an image, this goes on as that, and never returns.
pub fn attach() -> (u32, Segment<'static>) {
    let text = std::env::var(VARIABLE)
        .unwrap_or_else(|_| refuse("start this program with `stencil mpirun`"));
    let numbers: Vec<u32> = text.split(' ').filter_map(|word| word.parse().ok()).collect();
    let (&[VERSION, id, size], true) = (&numbers[..], text.ends_with(KEEPS_CLOCKS)) else {
        refuse("the program was linked by another release of Stencil; link it again")
    };
    let segment = Segment::attach(size)
        .unwrap_or_else(|error| refuse(&format!("cannot map the memory for messages: {error}")));
    ATTACHED.get_or_init(|| (id, size));
    image::ON_OWN_KILL.get_or_init(|| note_own_signal);
    // SAFETY: these calls take no pointer but the C library's own stream.
    let has_image = unsafe {
        // A line then belongs to the iteration that printed it, and is not lost in a crash.
        libc::setvbuf(stdout, std::ptr::null_mut(), libc::_IOLBF, 0);
        libc::lseek(IMAGE_FD, 0, libc::SEEK_END) > libc::lseek(IMAGE_FD, 0, libc::SEEK_SET)
    };
    if has_image {
        fail(Report::Unlike, REFUSED, &image::restore(IMAGE_FD));
    }
    (id, segment)
}

fn attached() -> Option<(u32, Segment<'static>)> {
    let &(id, size) = ATTACHED.get()?;
    // SAFETY: `attach` has mapped it there for good.
    Some((id, unsafe { Segment::at(image::RESERVED.start as *mut u8, size) }))
}

fn note_own_signal(signal: c_int) {
    if let Some((id, segment)) = attached() {
        segment.slot(id).own_signal.store(signal, Relaxed);
    }
}

/// Writes an image. Returns false, and later true in each process that restores it.
pub fn save() -> bool {
    let is_restored = image::save(IMAGE_FD).unwrap_or_else(|why| refuse(&why)) == Saved::Restored;
    if is_restored {
        environment::drop_missing();
    }
    is_restored
}

/// Obeys [`Order::OPEN`].
pub fn open_files(rank: u32, order: &Order, is_restored: bool) {
    let run = Run { job: order.job, attempt: order.attempt, rank };
    let outcome = match is_restored {
        true => image::reopen(run),
        false => image::begin((order.attempt != Order::REFERENCE).then_some(run)),
    };
    outcome.unwrap_or_else(|why| refuse(&why));
}

/// Ends the job with this exit code.
pub fn abort(code: i32) -> ! {
    fail(Report::Failed, code, "it called MPI_Abort")
}

/// Ends the job, because the program does something that Stencil cannot run.
pub fn refuse(why: &str) -> ! {
    fail(Report::Failed, REFUSED, why)
}

fn fail(report: Report, code: c_int, why: &str) -> ! {
    match attached() {
        None => _ = writeln!(std::io::stderr(), "{why}"),
        Some((from, segment)) => {
            let why = &why.as_bytes()[..why.len().min(segment.packet_bytes_max())];
            let (to, len) = (report as u32, why.len() as u32);
            let header = Header { from, to, len, ..Header::default() };
            while !segment.outbox(from).push(&[bytemuck::bytes_of(&header), why]) {
                std::thread::yield_now();
            }
            segment.common.relay.ring();
        }
    }
    // SAFETY: it takes no pointer.
    unsafe { libc::_exit(code) }
}
