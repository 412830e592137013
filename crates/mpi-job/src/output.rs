//! What ranks print. It is part of an iteration's result, so a replay does not show it again.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::time::{Duration, Instant};

use rustix::fs::{FileType, OFlags, fstat};
use rustix::io::Errno;
use stencil_model::Buffer;

use crate::host::memory_file;

/// A failure shows this much of the end of each of its rank's streams.
const TAIL_BYTES: usize = 4096;
const TAIL_LINES: usize = 20;
const FULL_DISK_PATIENCE: Duration = Duration::from_secs(10);
const ROOM_POLL: Duration = Duration::from_millis(2);

/// The length of the standard output, and the milliseconds for which the ranks ran.
type Header = [u32; 2];

/// One rank's standard output and standard error.
pub struct Streams([Stream; 2]);

struct Stream {
    file: File,
    tail: Vec<u8>,
}

impl Streams {
    pub fn attach(command: &mut Command) -> io::Result<Self> {
        let (output, errors) = (Stream::new()?, Stream::new()?);
        command.stdout(output.file.try_clone()?).stderr(errors.file.try_clone()?);
        Ok(Self([output, errors]))
    }

    /// Encodes what the rank has printed since the last call, for [`show`]. It must not be running.
    /// The result also tells for how long the ranks `ran`, unless that is zero.
    pub fn take(&mut self, ran: Duration) -> io::Result<Buffer> {
        let (output, errors) = (self.0[0].take()?, self.0[1].take()?);
        if output.is_empty() && errors.is_empty() && ran.is_zero() {
            return Ok(Buffer::default());
        }
        let header: Header =
            [output.len() as u128, ran.as_millis()].map(|it| it.try_into().unwrap_or(u32::MAX));
        Ok([bytemuck::bytes_of(&header), &output, &errors].concat()[..].into())
    }

    /// The last lines of a rank that has exited, each after a line break.
    pub fn last_lines(&self) -> String {
        let last_of = |stream: &Stream| {
            let tail = stream.tail_with(&stream.pending().unwrap_or_default());
            let text = String::from_utf8_lossy(&tail);
            let lines = text.lines().skip(text.lines().count().saturating_sub(TAIL_LINES));
            String::from_iter(lines.flat_map(|line| ["\n  ", line]))
        };
        self.0.iter().map(last_of).collect()
    }
}

impl Stream {
    fn new() -> io::Result<Self> {
        let file = memory_file("stencil-mpi-output")?;
        rustix::fs::fcntl_setfl(&file, OFlags::APPEND)?;
        Ok(Self { file, tail: Vec::new() })
    }

    fn pending(&self) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.file.metadata()?.len() as usize];
        self.file.read_exact_at(&mut bytes, 0).map(|()| bytes)
    }

    fn tail_with(&self, more: &[u8]) -> Vec<u8> {
        let mut tail = [&self.tail, &more[more.len().saturating_sub(TAIL_BYTES)..]].concat();
        tail.split_off(tail.len().saturating_sub(TAIL_BYTES))
    }

    fn take(&mut self) -> io::Result<Vec<u8>> {
        let bytes = self.pending()?;
        if !bytes.is_empty() {
            self.file.set_len(0)?;
            self.tail = self.tail_with(&bytes);
        }
        Ok(bytes)
    }
}

fn decode(printed: &[u8]) -> Option<(Duration, &[u8], &[u8])> {
    let (header, text) = printed.split_at_checked(size_of::<Header>())?;
    let [len, ms]: Header = bytemuck::pod_read_unaligned(header);
    let (output, errors) = text.split_at_checked(len as usize)?;
    Some((Duration::from_millis(ms.into()), output, errors))
}

/// The time that [`Streams::take`] was given.
pub fn running_time(printed: &[u8]) -> Duration {
    decode(printed).unwrap_or_default().0
}

/// Writes what a rank has printed to this process's own streams. The job outlives their readers, and
/// waits for a while if their disk is full.
pub fn show(printed: &[u8]) -> Result<(), String> {
    write_both(printed, FULL_DISK_PATIENCE)
        .map_err(|error| format!("cannot write what the ranks have printed: {error}"))
}

/// The same, for a worker's log, which need not be complete.
pub fn log(printed: &[u8]) {
    _ = write_both(printed, Duration::ZERO);
}

fn write_both(printed: &[u8], patience: Duration) -> io::Result<()> {
    let (_, output, errors) = decode(printed).unwrap_or_default();
    write(io::stdout().lock(), output, patience)?;
    write(io::stderr().lock(), errors, patience)
}

fn write(stream: impl AsFd, mut bytes: &[u8], patience: Duration) -> io::Result<()> {
    let began = Instant::now();
    while !bytes.is_empty() {
        match rustix::io::write(&stream, bytes) {
            Ok(count) => bytes = &bytes[count..],
            Err(Errno::PIPE) => break,
            // A terminal that has been closed gives this.
            Err(Errno::IO) if !FileType::from_raw_mode(fstat(&stream)?.st_mode).is_file() => break,
            Err(Errno::INTR | Errno::AGAIN) => std::thread::sleep(ROOM_POLL),
            Err(Errno::NOSPC | Errno::DQUOT) if began.elapsed() < patience => {
                std::thread::sleep(ROOM_POLL)
            }
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}
