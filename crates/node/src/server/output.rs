//! What a child prints: all of it to a file, and a bounded amount on to the leader.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use stencil_protocol::node::Printer;
use tokio::fs::File;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::unix::pipe;
use tokio::process::Command;
use tokio::task::JoinHandle;

use super::Shared;

const CHUNK_BYTES: usize = 4096;
/// The most that one child may send to the leader in each window.
const WINDOW_BYTES_MAX: usize = 32 << 10;
const WINDOW: Duration = Duration::from_secs(2);
const TAIL_BYTES: usize = 4096;

/// Points the command's output at a task that ends with it, and then yields the last lines.
pub(super) fn capture(
    shared: &Arc<Shared>,
    command: &mut Command,
    printer: Printer,
    path: PathBuf,
) -> io::Result<JoinHandle<String>> {
    let (reader, writer) = io::pipe()?;
    command.stdout(writer.try_clone()?).stderr(writer);
    command.env("PYTHONUNBUFFERED", "1").env("GFORTRAN_UNBUFFERED_PRECONNECTED", "y");
    let reader = pipe::Receiver::from_owned_fd(reader.into())?;
    let relay = Relay {
        shared: shared.clone(),
        printer,
        path,
        file: None,
        window_start: Instant::now(),
        window_bytes: 0,
        tail: Vec::new(),
    };
    Ok(tokio::spawn(relay.run(reader)))
}

struct Relay {
    shared: Arc<Shared>,
    printer: Printer,
    path: PathBuf,
    /// Opened at the first output, since most workers have none.
    file: Option<File>,
    window_start: Instant,
    window_bytes: usize,
    tail: Vec<u8>,
}

impl Relay {
    async fn run(mut self, mut reader: pipe::Receiver) -> String {
        let mut pending = Vec::with_capacity(CHUNK_BYTES);
        while let Ok(1..) = reader.read_buf(&mut pending).await {
            let lines = pending.iter().rposition(|&byte| byte == b'\n').map(|last| last + 1);
            if let Some(end) = lines.or((pending.len() >= CHUNK_BYTES).then_some(pending.len())) {
                self.pass_on(&pending[..end]).await;
                pending.drain(..end);
            }
        }
        if !pending.is_empty() {
            self.pass_on(&pending).await;
        }
        String::from_utf8_lossy(&self.tail).trim_end().to_owned()
    }

    async fn pass_on(&mut self, bytes: &[u8]) {
        self.tail.extend(bytes);
        self.tail.drain(..self.tail.len().saturating_sub(TAIL_BYTES));
        if let Some(text) = self.ration(bytes) {
            let printer = self.printer;
            self.shared.tell(move |server| server.node.on_printed(printer, text)).await;
        }
        // A full disk must not stop the child.
        if let Err(error) = self.write(bytes).await {
            tracing::debug!(path = %self.path.display(), %error, "cannot keep a child's output");
        }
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

    async fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(File::options().create(true).append(true).open(&self.path).await?),
        };
        file.write_all(bytes).await?;
        file.flush().await
    }
}
