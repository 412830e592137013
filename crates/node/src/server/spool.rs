//! Appends a child's output to a file, so that a disk that is full or hangs does not stop the child.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tokio::fs::File;
use tokio::io::AsyncWriteExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::JoinHandle;

/// So much waits in memory for the disk.
const BYTES_MAX: usize = 4 << 20;
/// Beyond that, the child waits for a disk that takes anything within this time.
const DISK_WAIT: Duration = Duration::from_secs(5);

pub(super) struct Spool {
    queue: mpsc::UnboundedSender<(Vec<u8>, Option<OwnedSemaphorePermit>)>,
    room: Arc<Semaphore>,
    /// How much has been left out since the disk last took anything.
    dropped_bytes: usize,
    writer: JoinHandle<()>,
}

impl Spool {
    pub fn to(path: PathBuf) -> Self {
        let (queue, mut queued) = mpsc::unbounded_channel::<(Vec<u8>, _)>();
        let writer = tokio::spawn(async move {
            let (mut file, mut parts) = (None, Vec::new());
            while queued.recv_many(&mut parts, 64).await > 0 {
                let bytes = Vec::from_iter(parts.iter().flat_map(|it| &it.0).copied());
                if let Err(error) = append(&mut file, &path, &bytes).await {
                    tracing::debug!(path = %path.display(), %error, "cannot keep a child's output");
                }
                parts.clear();
            }
        });
        Self { queue, room: Arc::new(Semaphore::new(BYTES_MAX)), dropped_bytes: 0, writer }
    }

    pub async fn add(&mut self, bytes: &[u8]) {
        let wait = if self.dropped_bytes == 0 { DISK_WAIT } else { Duration::ZERO };
        let room = self.room.clone().acquire_many_owned(bytes.len() as u32);
        match tokio::time::timeout(wait, room).await {
            Ok(room) => {
                self.mark_gap();
                _ = self.queue.send((bytes.to_vec(), room.ok()));
            }
            Err(_) => self.dropped_bytes += bytes.len(),
        }
    }

    /// Returns once all is written.
    pub async fn close(mut self) {
        self.mark_gap();
        drop(self.queue);
        _ = self.writer.await;
    }

    fn mark_gap(&mut self) {
        if let count @ 1.. = std::mem::take(&mut self.dropped_bytes) {
            let note = format!("[{count} bytes are missing, since this disk did not answer]\n");
            _ = self.queue.send((note.into_bytes(), None));
        }
    }
}

/// The file is opened at the first output, since most workers have none.
async fn append(file: &mut Option<File>, path: &Path, bytes: &[u8]) -> io::Result<()> {
    let file = match file {
        Some(file) => file,
        none => none.insert(File::options().create(true).append(true).open(path).await?),
    };
    file.write_all(bytes).await?;
    file.flush().await
}

#[cfg(test)]
mod tests {
    use super::*;

    /// To open a pipe that has no reader hangs, as on a frozen disk.
    #[tokio::test]
    async fn output_beyond_the_bound_is_dropped_while_the_disk_hangs_and_the_file_says_so() {
        let folder = tempfile::TempDir::new().unwrap();
        let path = folder.path().join("output.log");
        rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
        let mut spool = Spool::to(path.clone());
        for _ in 0..BYTES_MAX / 4096 + 2 {
            spool.add(&[b'x'; 4096]).await;
        }
        let reader = std::thread::spawn(|| std::fs::read_to_string(path).unwrap());
        spool.close().await;
        let text = reader.join().unwrap();
        assert!(text[BYTES_MAX..].starts_with("[8192 bytes are missing"), "{}", text.len());
    }
}
