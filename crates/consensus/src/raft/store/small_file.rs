//! A value of under 512 bytes that is rewritten in place, with one sync and no change of metadata.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::snapshots::checksum;

/// Disks write one sector atomically. If one does not, the checksum shows it.
const SECTOR_BYTES: usize = 512;
const BODY_BYTES: usize = SECTOR_BYTES - 8;

pub(crate) struct SmallFile(File);

impl SmallFile {
    /// Opens or makes the file. Returns its value too, unless that is missing or damaged.
    pub fn open<T: DeserializeOwned>(path: &Path) -> io::Result<(Self, Option<T>)> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        File::open(path.parent().unwrap_or(path))?.sync_all()?;
        let mut sector = [0; SECTOR_BYTES];
        let is_whole = file.read_exact_at(&mut sector, 0).is_ok();
        let (body, sum) = sector.split_at(BODY_BYTES);
        let is_sound = is_whole && sum == checksum(&[body]);
        Ok((Self(file), is_sound.then(|| postcard::from_bytes(body).ok()).flatten()))
    }

    /// Returns once `value` is durable.
    pub fn write(&mut self, value: &impl Serialize) -> io::Result<()> {
        let mut sector = [0; SECTOR_BYTES];
        let (body, sum) = sector.split_at_mut(BODY_BYTES);
        postcard::to_slice(value, body).map_err(io::Error::other)?;
        sum.copy_from_slice(&checksum(&[body]));
        self.0.write_all_at(&sector, 0)?;
        self.0.sync_data()
    }
}
