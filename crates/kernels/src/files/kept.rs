//! Files as a set-up call first found them, for the processes that repeat it after they change.
//!
//! Workers report what the call has used, and the driver then ships the list, with the contents of
//! the small files. That is a piece of the job's code, so it outlives the driver and is in no
//! fingerprint.

use std::collections::BTreeMap;
use std::os::unix::ffi::OsStringExt;
use std::path::Path;

use serde::{Deserialize, Serialize};
use stencil_model::files::{FileChange, FileUse, Version};
use stencil_model::{CodeHash, Schema};
use stencil_paths::{Access, Versions};

const TAG: &[u8] = b"\0versions of a set-up\0";
const FILE_BYTES_MAX: u64 = 4 << 20;
const JOB_BYTES_MAX: u64 = 16 << 20;

/// The paths that one set-up call has used.
#[derive(Default, Serialize, Deserialize)]
pub struct KeptFiles(BTreeMap<String, Kept>);

#[derive(Serialize, Deserialize)]
pub(super) struct Kept {
    /// `None` if the call changed the path unseen.
    pub found: Option<Version>,
    /// A file's bytes, or a folder's names with slashes between them.
    pub contents: Option<Vec<u8>>,
}

fn header(key: u64) -> Vec<u8> {
    [TAG, &key.to_le_bytes()].concat()
}

impl KeptFiles {
    /// The pieces to ship for the set-up calls among `uses` whose files `schema` does not keep yet.
    pub fn pieces_for(uses: &[FileUse], schema: &Schema) -> Vec<Vec<u8>> {
        let spent: usize = Self::pieces(schema).map(|hash| schema.code[&hash].len()).sum();
        let mut room = JOB_BYTES_MAX.saturating_sub(spent as u64);
        let mut calls = BTreeMap::<u64, Vec<&FileUse>>::new();
        for used in uses.iter().filter(|it| it.change != Some(FileChange::Temporary)) {
            used.set_up.into_iter().for_each(|key| calls.entry(key).or_default().push(used));
        }
        calls.retain(|&key, _| Self::find(schema, key).is_none());
        let pieces = calls.into_iter().map(|(key, uses)| {
            let mut all = Self::default();
            for used in uses {
                all.0.entry(used.path.clone()).or_insert_with(|| Kept::read(used, &mut room));
            }
            postcard::to_extend(&all, header(key)).expect("a list always encodes")
        });
        stencil_paths::unobserved(|| pieces.collect())
    }

    /// The pieces of `schema` that hold kept files.
    pub fn pieces(schema: &Schema) -> impl Iterator<Item = CodeHash> {
        schema.code.iter().filter(|(_, piece)| piece.starts_with(TAG)).map(|(&hash, _)| hash)
    }

    pub(super) fn find(schema: &Schema, key: u64) -> Option<Self> {
        let header = header(key);
        postcard::from_bytes(schema.code.values().find_map(|it| it.strip_prefix(&header[..]))?).ok()
    }

    pub(super) fn get(&self, path: &Path) -> Option<&Kept> {
        self.0.get(&*path.to_string_lossy())
    }
}

impl Kept {
    /// The contents are kept only if this machine still has the version that the call found.
    fn read(used: &FileUse, room: &mut u64) -> Self {
        let (path, found) = (Path::new(&used.path), used.found);
        let contents = match found {
            Some(Version::Contents { len, .. }) if len <= FILE_BYTES_MAX.min(*room) => {
                std::fs::read(path).ok().filter(|it| Versions::hash(&it[..]).ok() == found)
            }
            // The call overwrote it without reading it, so any file will do in its place.
            Some(Version::File { .. }) if used.change.is_some() => Some(Vec::new()),
            Some(Version::File { len }) if len <= FILE_BYTES_MAX.min(*room) => {
                std::fs::read(path).ok().filter(|it| it.len() as u64 == len)
            }
            Some(Version::Names { .. }) => {
                names(path).filter(|_| Some(Versions::default().of(path, Access::List)) == found)
            }
            _ => None,
        };
        *room = room.saturating_sub(contents.as_ref().map_or(0, Vec::len) as u64);
        Self { found, contents }
    }
}

fn names(folder: &Path) -> Option<Vec<u8>> {
    let names = folder.read_dir().ok()?.map(|entry| Some(entry.ok()?.file_name().into_vec()));
    Some(names.collect::<Option<Vec<_>>>()?.join(&b'/'))
}
