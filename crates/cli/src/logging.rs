//! Where a process's log goes. `STENCIL_LOG` chooses how much, such as `debug`.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder};
use tracing_subscriber::prelude::*;
use tracing_subscriber::{EnvFilter, fmt};

use crate::{Result, folder, private};

/// A log file that grows beyond this is renamed to `.old`, and a new one is begun.
const FILE_BYTES_MAX: u64 = 32 << 20;
const QUEUED_LINES_MAX: usize = 4096;

/// Sends warnings to the terminal.
pub(crate) fn to_terminal() {
    let log = tracing_subscriber::fmt().with_env_filter(filter("warn,openraft=off"));
    let _ = log.with_writer(io::stderr).try_init();
}

/// Writes JSON lines to `logs/NAME.log` in a data folder, and with `echo` text to standard error.
pub(crate) fn to_folder(data: &Path, name: &str, echo: bool) -> Result<()> {
    let path = private::create(&data.join("logs"))?.join(format!("{name}.log"));
    let file = Rotating::open(path).map_err(|error| folder::unwritable(data, &error))?;
    let json = fmt::layer().json().flatten_event(true).with_span_list(false);
    let text = echo.then(|| fmt::layer().with_ansi(false).with_writer(in_background(io::stderr())));
    let log = tracing_subscriber::registry().with(filter("info,openraft=off"));
    let _ = log.with(json.with_writer(in_background(file))).with(text).try_init();
    Ok(())
}

fn filter(default: &str) -> EnvFilter {
    EnvFilter::try_from_env("STENCIL_LOG").unwrap_or_else(|_| EnvFilter::new(default))
}

/// Hands lines to a thread of their own. If the disk is stuck, lines are dropped, so that logging
/// never delays a heartbeat.
fn in_background(sink: impl Write + Send + 'static) -> NonBlocking {
    let (writer, guard) =
        NonBlockingBuilder::default().buffered_lines_limit(QUEUED_LINES_MAX).finish(sink);
    // The thread lasts as long as the process.
    std::mem::forget(guard);
    writer
}

/// A log file that is replaced when it grows too long.
struct Rotating {
    path: PathBuf,
    file: File,
}

impl Rotating {
    fn open(path: PathBuf) -> io::Result<Self> {
        Ok(Self { file: File::options().create(true).append(true).open(&path)?, path })
    }
}

impl Write for Rotating {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if self.file.metadata()?.len() > FILE_BYTES_MAX {
            fs::rename(&self.path, self.path.with_extension("old"))?;
            *self = Self::open(self.path.clone())?;
        }
        self.file.write(line)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
