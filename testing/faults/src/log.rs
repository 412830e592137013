//! Files of timed JSON lines that survive the death of their writer.

use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The wall clock, in microseconds since 1970.
pub fn now_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as u64)
}

/// A file that is being appended to.
pub struct Log(Mutex<File>);

impl Log {
    /// Opens or makes the file, and its folder.
    pub fn append_to(path: &Path) -> Result<Self> {
        std::fs::create_dir_all(path.parent().unwrap_or(path))?;
        let file = File::options().create(true).append(true).open(path);
        Ok(Self(Mutex::new(file.with_context(|| format!("cannot open {}", path.display()))?)))
    }

    /// Adds an entry, or else returns false, as on a full disk. Times rise down the file.
    pub fn add(&self, entry: &impl Serialize) -> bool {
        let mut file = self.0.lock();
        let line = serde_json::to_string(&(now_us(), entry)).expect("entries are plain data");
        file.write_all((line + "\n").as_bytes()).is_ok()
    }
}

/// The entries of a log, without any that a crash or a full disk cut short.
pub fn read<T: DeserializeOwned>(path: &Path) -> Result<Vec<(u64, T)>> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut entries = Vec::new();
    for line in bytes.split(|&byte| byte == b'\n') {
        match serde_json::from_slice(line) {
            Ok(entry) => entries.push(entry),
            Err(error) if error.is_data() => anyhow::bail!("in {}: {error}", path.display()),
            Err(_) => {}
        }
    }
    Ok(entries)
}
