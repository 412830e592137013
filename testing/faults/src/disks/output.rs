//! Follows the files in which a node keeps what its workers print.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use stencil_programs::{FIRST_TASK, WRONG_INPUT};

pub(super) struct Output {
    folder: PathBuf,
    /// How much of each file has been read.
    offsets: BTreeMap<PathBuf, u64>,
}

impl Output {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, offsets: BTreeMap::new() }
    }

    /// The instrumented kernels' lines since the last call, each after its worker's index.
    pub fn news(&mut self) -> Vec<(u32, String)> {
        let paths = self.folder.read_dir().into_iter().flatten().flatten().map(|file| file.path());
        let mut news = Vec::new();
        for path in paths {
            let Some(worker) = worker_of(&path) else { continue };
            let offset = self.offsets.entry(path.clone()).or_default();
            let text = whole_lines(&path, offset).unwrap_or_default();
            let is_news = |line: &&str| line.contains(WRONG_INPUT) || line.starts_with(FIRST_TASK);
            news.extend(text.lines().filter(is_news).map(|line| (worker, line.to_owned())));
        }
        news
    }
}

fn worker_of(path: &Path) -> Option<u32> {
    path.file_name()?.to_str()?.strip_prefix("worker-")?.strip_suffix(".out")?.parse().ok()
}

fn whole_lines(path: &Path, offset: &mut u64) -> std::io::Result<String> {
    let (mut file, mut bytes) = (File::open(path)?, Vec::new());
    if file.metadata()?.len() < *offset {
        *offset = 0;
    }
    file.seek(SeekFrom::Start(*offset))?;
    file.read_to_end(&mut bytes)?;
    bytes.truncate(bytes.iter().rposition(|&byte| byte == b'\n').map_or(0, |last| last + 1));
    *offset += bytes.len() as u64;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}
