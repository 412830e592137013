//! What ranks print. It is part of an iteration's result, so a replay does not show it again.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::process::Command;

use rustix::fs::OFlags;
use stencil_model::Buffer;

use crate::host::memory_file;

/// A failure shows this much of the end of each of its rank's streams.
const TAIL_BYTES: usize = 4096;
const TAIL_LINES: usize = 20;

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
    pub fn take(&mut self) -> io::Result<Buffer> {
        let (output, errors) = (self.0[0].take()?, self.0[1].take()?);
        if output.is_empty() && errors.is_empty() {
            return Ok(Buffer::default());
        }
        Ok([&(output.len() as u64).to_le_bytes(), &output[..], &errors].concat()[..].into())
    }

    /// The last lines of a rank that has exited, each after a line break.
    pub fn last_lines(&mut self) -> String {
        _ = self.take();
        let last_of = |stream: &Stream| {
            let text = String::from_utf8_lossy(&stream.tail);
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

    fn take(&mut self) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.file.metadata()?.len() as usize];
        if !bytes.is_empty() {
            self.file.read_exact_at(&mut bytes, 0)?;
            self.file.set_len(0)?;
            self.tail.extend(&bytes[bytes.len().saturating_sub(TAIL_BYTES)..]);
            self.tail.drain(..self.tail.len().saturating_sub(TAIL_BYTES));
        }
        Ok(bytes)
    }
}

/// Writes what a rank has printed to this process's own streams. The job outlives their readers.
pub fn show(printed: &[u8]) {
    if let Some((len, text)) = printed.split_first_chunk()
        && let Some((output, errors)) = text.split_at_checked(u64::from_le_bytes(*len) as usize)
    {
        _ = io::stdout().write_all(output).and_then(|()| io::stdout().flush());
        _ = io::stderr().write_all(errors);
    }
}
