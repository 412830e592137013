//! What a child prints: all of it to a file, and a bounded amount on to the leader.

use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use stencil_protocol::node::Printer;
use tokio::net::unix::pipe;
use tokio::process::Command;
use tokio::task::JoinHandle;

use super::Shared;
use super::spool::Spool;

const CHUNK_BYTES: usize = 4096;
/// The most that one child may send to the leader in each window.
const WINDOW_BYTES_MAX: usize = 32 << 10;
const WINDOW: Duration = Duration::from_secs(2);
const TAIL_BYTES: usize = 4096;
/// The wait for the last output, which a disk could hold up, or a process that left the child's
/// group could hold open.
const END_WAIT: Duration = Duration::from_secs(2);

/// Points the command's output at a task that ends with it.
pub(super) fn capture(
    shared: &Arc<Shared>,
    command: &mut Command,
    printer: Printer,
    path: PathBuf,
) -> io::Result<Output> {
    let (reader, writer) = io::pipe()?;
    command.stdout(writer.try_clone()?).stderr(writer);
    command.env("PYTHONUNBUFFERED", "1").env("GFORTRAN_UNBUFFERED_PRECONNECTED", "y");
    let pipe = pipe::Receiver::from_owned_fd(reader.into())?;
    let source = Arc::new(Source { pipe, taken: Mutex::default() });
    let relay = Relay {
        shared: shared.clone(),
        printer,
        spool: Spool::to(path.clone()),
        path,
        window_start: Instant::now(),
        window_bytes: 0,
    };
    Ok(Output { relay: tokio::spawn(relay.run(source.clone())), source })
}

/// A child's output. It is still passed on when this is dropped.
pub(super) struct Output {
    source: Arc<Source>,
    relay: JoinHandle<()>,
}

impl Output {
    /// The last lines of a child that has ended, even if they could not be passed on yet.
    pub async fn tail(self) -> String {
        _ = tokio::time::timeout(END_WAIT, self.relay).await;
        let left = rustix::io::ioctl_fionread(&self.source.pipe).unwrap_or_default();
        _ = self.source.read(left as usize);
        String::from_utf8_lossy(&self.source.taken().tail).trim_end().to_owned()
    }
}

/// The pipe, which never blocks, and what has been taken from it.
struct Source {
    pipe: pipe::Receiver,
    taken: Mutex<Taken>,
}

#[derive(Default)]
struct Taken {
    /// What has not been passed on.
    pending: Vec<u8>,
    tail: Vec<u8>,
}

impl Source {
    fn taken(&self) -> MutexGuard<'_, Taken> {
        self.taken.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn read(&self, bytes_max: usize) -> io::Result<usize> {
        let (mut taken, mut bytes) = (self.taken(), vec![0; bytes_max]);
        let count = rustix::io::read(&self.pipe, &mut bytes)?;
        taken.pending.extend(&bytes[..count]);
        taken.tail.extend(&bytes[..count]);
        let excess = taken.tail.len().saturating_sub(TAIL_BYTES);
        taken.tail.drain(..excess);
        Ok(count)
    }

    /// The next whole lines, or a part of a long one. `None` at the end.
    async fn next(&self) -> Option<Vec<u8>> {
        loop {
            let mut is_over = self.pipe.readable().await.is_err();
            match self.pipe.try_io(|| self.read(CHUNK_BYTES)) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                count => is_over |= !matches!(count, Ok(1..)),
            }
            let pending = &mut self.taken().pending;
            if is_over {
                return Some(std::mem::take(pending)).filter(|it| !it.is_empty());
            }
            let lines = pending.iter().rposition(|&byte| byte == b'\n').map(|last| last + 1);
            if let Some(end) = lines.or((pending.len() >= CHUNK_BYTES).then_some(pending.len())) {
                return Some(pending.drain(..end).collect());
            }
        }
    }
}

struct Relay {
    shared: Arc<Shared>,
    printer: Printer,
    path: PathBuf,
    spool: Spool,
    window_start: Instant,
    window_bytes: usize,
}

impl Relay {
    async fn run(mut self, source: Arc<Source>) {
        while let Some(bytes) = source.next().await {
            for part in bytes.chunks(2 * CHUNK_BYTES) {
                self.pass_on(part).await;
            }
        }
        self.spool.close().await;
    }

    async fn pass_on(&mut self, bytes: &[u8]) {
        if let Some(text) = self.ration(bytes) {
            let printer = self.printer;
            self.shared.tell(move |server| server.node.on_printed(printer, text)).await;
        }
        self.spool.add(bytes).await;
    }

    fn ration(&mut self, bytes: &[u8]) -> Option<String> {
        if self.window_start.elapsed() >= WINDOW {
            (self.window_start, self.window_bytes) = (Instant::now(), 0);
        }
        if self.window_bytes > WINDOW_BYTES_MAX {
            return None;
        }
        self.window_bytes += bytes.len();
        let text = String::from_utf8_lossy(bytes.strip_suffix(b"\n").unwrap_or(bytes));
        if self.window_bytes > WINDOW_BYTES_MAX {
            let (machine, path) = (&self.shared.config.machine, self.path.display());
            return Some(format!("{text}\n[output cut short; all of it is in {machine}:{path}]"));
        }
        Some(text.into_owned())
    }
}
