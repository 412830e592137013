//! What a machine must have before it can run an image.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use crate::{machine, sentence};

/// A kind of processor. Libraries choose their code by it as they start, and different code may
/// round differently, so an image needs the same kind and not merely a better one.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Processor {
    pub(crate) maker: String,
    pub(crate) instructions: BTreeSet<String>,
}

impl Processor {
    pub(crate) fn check(&self) -> Result<()> {
        let Self { maker, instructions } = machine::processor();
        ensure!(
            self.maker == maker,
            "it began on a {} processor, and this is a {maker}",
            self.maker
        );
        for (relation, more, fewer) in [
            ("lacks", &self.instructions, &instructions),
            ("adds", &instructions, &self.instructions),
        ] {
            let names = Vec::from_iter(more.difference(fewer).map(String::as_str)).join(", ");
            if !names.is_empty() {
                bail!("it began on another kind of processor: this one {relation} {names}");
            }
        }
        Ok(())
    }
}

/// A program, a library or another file that holds some of an image's pages.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MappedFile {
    pub path: OsString,
    pub hash: u128,
}

impl MappedFile {
    pub fn new(path: &Path) -> Result<Self> {
        Ok(Self { path: path.into(), hash: open_and_hash(path)?.1 })
    }

    /// Opens it, if its contents are the same.
    pub fn open(&self) -> Result<File> {
        let (file, hash) = open_and_hash(self.path.as_ref())?;
        ensure!(hash == self.hash, "`{}` is not the file that it began with", self.path.display());
        Ok(file)
    }
}

fn open_and_hash(path: &Path) -> Result<(File, u128)> {
    let both = File::open(path).and_then(|file| hash(&file).map(|hash| (file, hash)));
    both.with_context(|| format!("it needs `{}`", path.display()))
}

/// Remembers its answers, since a rank's libraries are often larger than its image.
fn hash(mut file: &File) -> io::Result<u128> {
    /// A file's device, inode, and time of last change.
    type Stamp = (u64, u64, i64, i64);
    static KNOWN: Mutex<BTreeMap<Stamp, u128>> = Mutex::new(BTreeMap::new());
    let (status, mut known) = (file.metadata()?, KNOWN.lock().expect("hashing does not panic"));
    let stamp = (status.dev(), status.ino(), status.ctime(), status.ctime_nsec());
    if let Some(&hash) = known.get(&stamp) {
        return Ok(hash);
    }
    // A write in the same tick of the file system's clock would not change the stamp.
    let is_settled = status.modified()?.elapsed().is_ok_and(|age| age > Duration::from_secs(2));
    let (mut hasher, mut buffer) = (Xxh3Default::new(), vec![0; 64 << 10]);
    while let count @ 1.. = file.read(&mut buffer)? {
        hasher.update(&buffer[..count]);
    }
    known.extend(is_settled.then(|| (stamp, hasher.digest128())));
    Ok(hasher.digest128())
}

/// The processor, program and libraries that an image needs. [`restore`](crate::restore) checks
/// them too, so this serves to choose a machine beforehand.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    pub(crate) processor: Processor,
    pub(crate) files: Vec<MappedFile>,
}

impl Fingerprint {
    /// Names the first thing that this machine lacks. A file may differ if it `will_change` before the
    /// image is restored. Returns whether none differs.
    pub fn check_machine(&self, will_change: impl Fn(&Path) -> bool) -> Result<bool, String> {
        self.processor.check().map_err(sentence)?;
        let differing = Vec::from_iter(self.files.iter().filter(|it| it.open().is_err()));
        // The second look is for a file that has been put back since the first.
        let mut others = differing.iter().filter(|it| !will_change(it.path.as_ref()));
        others.try_for_each(|it| it.open().map(drop)).map_err(sentence)?;
        Ok(differing.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mismatch_is_named() {
        let library = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&library, "one").unwrap();
        let files = vec![MappedFile::new(library.path()).unwrap()];
        let same = Fingerprint { processor: machine::processor(), files };
        assert_eq!(same.check_machine(|_| false), Ok(true));

        let mut other = same.clone();
        if let Some(name) = other.processor.instructions.pop_first() {
            assert!(other.check_machine(|_| false).unwrap_err().ends_with(&format!("adds {name}")));
        }
        other.processor.instructions.insert("avx1024".into());
        assert!(other.check_machine(|_| false).unwrap_err().ends_with("lacks avx1024"));
        other.processor.maker = "Cray".into();
        assert!(other.check_machine(|_| false).unwrap_err().contains("a Cray processor"));

        std::fs::write(&library, "two").unwrap();
        assert!(
            same.check_machine(|_| false).unwrap_err().contains(library.path().to_str().unwrap())
        );
    }
}
