//! Ties each file of an export to its name, and to that export.
//!
//! A file's own checksum covers only its bytes, so a copy that was cut short could leave sound files of
//! two exports in one folder. The seal therefore lists a hash of each file's place and checksum.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use stencil_protocol::export::Description;
use xxhash_rust::xxh3::xxh3_64;

use super::files::{CHECKSUM_BYTES, blame, read_checked, write_checked};
use super::{Result, damaged};

pub(super) const CHECKSUMS: &str = "stencil/checksums";

/// The list of one export.
pub(super) struct Checksums {
    /// [`Description::state_name`].
    state: String,
    /// In ascending order.
    hashes: Vec<[u8; 8]>,
}

impl Checksums {
    /// Lists these files of the export in `folder`.
    pub fn write(folder: &Path, description: &Description, files: &[PathBuf]) -> Result<()> {
        let state = description.state_name();
        let hashes = files.iter().map(|path| Ok(hash(&state, path, stated_checksum(path)?)));
        let mut hashes = hashes.collect::<Result<Vec<_>>>()?;
        hashes.sort_unstable();
        write_checked(&folder.join(CHECKSUMS), hashes.as_flattened())
    }

    pub fn read(folder: &Path, description: &Description) -> Result<Self> {
        let hashes = read_checked(&folder.join(CHECKSUMS))?.as_chunks().0.to_vec();
        Ok(Self { state: description.state_name(), hashes })
    }

    /// Fails unless the file that has this checksum belongs at `path`.
    pub fn admit(&self, path: &Path, checksum: u32) -> Result<()> {
        let found = self.hashes.binary_search(&hash(&self.state, path, checksum));
        found.map(drop).map_err(|_| {
            damaged(path, "it was changed, or the folder holds files of two exports, as after a copy that was cut short")
        })
    }

    /// The same for the checksum at the file's end. It reads none of the data.
    pub fn admit_file(&self, path: &Path) -> Result<()> {
        self.admit(path, stated_checksum(path)?)
    }
}

/// Every file lies directly in one of the export's folders.
fn hash(state: &str, path: &Path, checksum: u32) -> [u8; 8] {
    let place = Vec::from_iter(path.iter().rev().take(2).map(|part| part.to_string_lossy()));
    xxh3_64(format!("{state} {} {checksum}", place.join(" in ")).as_bytes()).to_be_bytes()
}

fn stated_checksum(path: &Path) -> Result<u32> {
    let mut bytes = [0; CHECKSUM_BYTES as usize];
    let read = File::open(path).and_then(|mut file| {
        file.seek(SeekFrom::End(-(CHECKSUM_BYTES as i64)))?;
        file.read_exact(&mut bytes)
    });
    read.map(|()| u32::from_le_bytes(bytes)).map_err(|why| blame(path, why))
}
