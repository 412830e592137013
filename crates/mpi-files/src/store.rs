//! The hidden folder from which a job's files can be put back.
//!
//! ```text
//! .stencil-ranks-JOB/
//!     job-GENERATION                 the id of JOB, or of a job that descends from it
//!     mailbox-ID-SECRET/             see `mailbox.rs`
//!     driver                         a link to the driver's store, if that is another account's
//!     resumed-GENERATION-EPOCH       that job began from an export of this epoch
//!     archived                       the outputs that were gone at the last resume
//!     checked                        the ranks would notice that they need one of those
//!     saved-GENERATION-EPOCH         it needs no earlier epoch, but for its exports
//!     export-SERIES-EPOCH            an export needs this epoch
//!     outputs                        what ranks wrote before the first period that remains
//!     attempt-ATTEMPT                the job's own number for its first attempt from this one on
//!     undone-ATTEMPT-EPOCH           that attempt began by going back to this epoch
//!     gate-ATTEMPT                   a link to `/`, for as long as the attempt may change files
//!     stage-ATTEMPT/                 a folder through which it changes names, for as long
//!     store-HASH                     a link to the job's store on another file system
//!     clocks-GENERATION-PART/        see `readings.rs`
//!     period-ATTEMPT-EPOCH/          attempts count from 1 here
//!         name-HASH                  a note of what a path led to when the period began
//!         input-HASH                 a note of the version of a file that was read
//!         turn-HASH                  a note of a link, or of a missing name, on the way to one
//!         held-HASH                  a note of the version of a file that was open when the period began
//!         file-INODE                 a hard link, which keeps a file that loses its name
//!         block-INODE-INDEX          a part of that file, as it was
//!         sum-INODE                  a note of the checksum that all of it had
//!         writer-INODE-MACHINE-PID   a process that can write to that file without passing the gate
//!         copy-INODE-ATTEMPT         the file by which a rollback has replaced that one
//!         outputs-RANK               what a rank had written, as it was at the period's end
//!         part-ID                    a link to the period's folder on another file system
//! ```
//!
//! A note is a symbolic link, since one call makes it whole, and fails if another rank was first.

use std::ffi::{OsStr, OsString};
use std::fs::{self, DirBuilder};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::{Access, AtFlags, CWD, StatxFlags, access, statx};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
pub use stencil_durable::sync_if_stored as sync;
use stencil_model::files::Version;
use stencil_paths::Gate;
pub use stencil_paths::stores::{entries, if_there, unless};
use stencil_paths::stores::{is_trusted, name_for, outermost};

pub const PREFIX: &str = ".stencil-ranks-";
pub const BLOCK_BYTES: u64 = 1 << 20;
/// A period with this entry can be undone only as a whole.
pub const MERGED: &str = "merged";
const TOO_FAR: &str = "the ranks' files can no longer be put back so far; if this is a copy of \
    an export that a later one has replaced, resume from that one";

/// What a path led to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Original {
    Absent,
    Folder {
        mode: u32,
    },
    /// A file, a symbolic link, or anything else that a hard link can keep.
    File(KeptFile),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptFile {
    pub inode: u64,
    pub len: u64,
    pub mode: u32,
    pub modified: std::time::SystemTime,
}

impl KeptFile {
    pub fn of(status: &fs::Metadata) -> io::Result<Self> {
        let (inode, len, mode) = (status.ino(), status.len(), status.mode());
        Ok(Self { inode, len, mode, modified: status.modified()? })
    }

    /// Its length and its time.
    pub fn version(self) -> Version {
        let since = self.modified.duration_since(std::time::UNIX_EPOCH).unwrap_or_default();
        Version::Large { len: self.len, modified_ns: since.as_nanos() as i64 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Period {
    /// It holds no earlier epoch than this.
    pub epoch: u64,
    /// The period with which a store is made belongs to none.
    pub attempt: Option<u64>,
}

impl Period {
    pub fn folder(self, store: &Path) -> PathBuf {
        store.join(format!("period-{}-{}", self.attempt.map_or(0, |it| it + 1), self.epoch))
    }
}

/// A store's periods as seen from one epoch, each in order.
pub struct Periods {
    /// Those that a rollback has undone, and has yet to delete.
    pub undone: Vec<Period>,
    pub earlier: Vec<Period>,
    /// The one that holds the epoch, and the later ones.
    pub due: Vec<Period>,
}

/// One attempt's access to a job's store.
#[derive(Default)]
pub struct Store {
    pub job: u64,
    pub attempt: u64,
    pub root: PathBuf,
}

impl Store {
    pub fn find(working_directory: &Path, job: u64, attempt: u64) -> Result<Self> {
        let root = working_directory.canonicalize().ok().and_then(|it| root_for(&it, job));
        let why =
            || format!("`{}` is no folder that ranks can write to", working_directory.display());
        Ok(Self { job, attempt, root: root.with_context(why)? })
    }

    /// Another way to an absolute path, which closes when a later attempt begins.
    pub fn gated(&self, path: &Path) -> PathBuf {
        self.gate().to(path)
    }

    fn gate(&self) -> Gate {
        Gate::at(self.root.join(format!("gate-{}", self.attempt)))
    }

    pub fn check_gate(&self) -> Result<()> {
        self.gate().check().with_context(|| self.why_closed())
    }

    pub fn why_closed(&self) -> String {
        format!("this attempt is over, or not all machines share `{}`", self.root.display())
    }

    fn gates(&self) -> Result<Vec<([u64; 3], PathBuf)>> {
        entries(&self.root, "gate").with_context(|| self.why_closed())
    }

    /// The last attempt to have [taken over](Self::take_over).
    pub fn latest_attempt(&self) -> Result<Option<u64>> {
        Ok(self.gates()?.last().map(|it| it.0[0]))
    }

    /// Opens this attempt's gate and closes the earlier ones, unless a later attempt has begun.
    pub fn take_over(&self) -> Result<()> {
        let is_latest = || anyhow::Ok(self.latest_attempt()? <= Some(self.attempt));
        ensure!(is_latest()?, self.why_closed());
        self.gate().open()?;
        ensure!(is_latest()?, self.why_closed());
        for (_, gate) in self.gates()?.into_iter().filter(|it| it.0[0] < self.attempt) {
            Gate::at(gate).close()?;
        }
        Ok(())
    }

    /// This store, and the job's stores on other file systems.
    pub fn roots(&self) -> io::Result<Vec<PathBuf>> {
        let others = entries(&self.root, "store")?.into_iter().map(|it| it.1.read_link());
        [Ok(self.root.clone())].into_iter().chain(others).collect()
    }

    pub fn periods(&self, epoch: u64) -> Result<Periods> {
        let (mut undone, mut earlier) = (Vec::new(), Vec::<Period>::new());
        for ([attempt, epoch, _], _) in
            entries(&self.root, "period").with_context(|| self.why_closed())?
        {
            undone.extend(earlier.drain(earlier.partition_point(|it| it.epoch < epoch)..));
            earlier.push(Period { epoch, attempt: attempt.checked_sub(1) });
        }
        let due =
            earlier.split_off(earlier.iter().rposition(|it| it.epoch <= epoch).context(TOO_FAR)?);
        Ok(Periods { undone, earlier, due })
    }

    /// The same, unless the files can no longer be put back to that very epoch.
    pub fn periods_back_to(&self, epoch: u64) -> Result<Periods> {
        let periods = self.periods(epoch)?;
        let is_merged = is_there(&periods.due[0].folder(&self.root).join(MERGED));
        ensure!(periods.due[0].epoch == epoch || !is_merged, TOO_FAR);
        Ok(periods)
    }

    pub fn begin_period(&self, epoch: u64) -> io::Result<Period> {
        let period = Period { epoch, attempt: Some(self.attempt) };
        make_folder(&self.gated(&period.folder(&self.root)))?;
        sync(&self.root).map(|()| period)
    }

    /// Makes the part of a period that lies in the store `root`, unless that is this one.
    pub fn make_part(&self, period: Period, root: &Path) -> io::Result<PathBuf> {
        let (part, main) = (period.folder(root), period.folder(&self.root));
        if part != main {
            self.link(root, &self.root.join(format!("store-{}", name_for(root))))?;
            [root, &part].iter().try_for_each(|it| make_folder(&self.gated(it)))?;
            // It tells this folder from one of the same name on another machine's own disk.
            let random = RandomState::new().hash_one(());
            self.link(format!("part-{random}").as_ref(), &part.join("id"))?;
            part.ancestors().take(3).try_for_each(sync)?;
            self.link(&part, &main.join(part.join("id").read_link()?))?;
            sync(&main)?;
        }
        Ok(part)
    }

    /// Deletes periods.
    pub fn delete(&self, periods: &[Period]) -> io::Result<()> {
        let root = self.gated(&self.root);
        for folder in periods.iter().map(|it| it.folder(&root)) {
            fs::rename(&folder, root.join(format!("deleted-{}", name_for(&folder))))?;
        }
        // This also finishes the work of a process that was killed, or that NFS stopped.
        for (_, folder) in entries(&root, "deleted")? {
            for (_, link) in entries(&folder, "part").unwrap_or_default() {
                _ = link.read_link().and_then(|it| fs::remove_dir_all(self.gated(&it)));
            }
            _ = fs::remove_dir_all(folder);
        }
        Ok(())
    }

    fn link(&self, target: &Path, place: &Path) -> io::Result<()> {
        unless(ErrorKind::AlreadyExists, symlink(target, self.gated(place)))
    }

    /// Notes a `value` for an absolute path at `place`, unless there is a note already.
    pub fn note(&self, place: &Path, path: &Path, value: impl Serialize) -> Result<()> {
        let bytes = postcard::to_stdvec(&value)?;
        let mut text =
            OsString::from(String::from_iter(bytes.iter().map(|it| format!("{it:02x}"))));
        text.push(path);
        Ok(self.link(text.as_ref(), place)?)
    }

    /// Notes that a process of this machine is about to write to a kept file.
    pub fn note_writer(&self, folder: &Path, inode: u64, pid: u32) -> io::Result<()> {
        let name = format!("writer-{inode}-{}-{pid}", this_machine()?);
        self.link("-".as_ref(), &folder.join(name))
    }
}

/// The job's store for the files in `folder`, if the user can write there or anywhere above.
pub fn root_for(folder: &Path, job: u64) -> Option<PathBuf> {
    let name = format!("{PREFIX}{job:016x}");
    let outer = outermost(folder, &name)?;
    // No link or rename can leave a mount, even for another of the same file system.
    let mount = |it: &Path| statx(CWD, it, AtFlags::empty(), StatxFlags::MNT_ID).ok();
    let mounts = folder.ancestors().filter_map(|it| Some((it, mount(it)?.stx_mnt_id)));
    let own = mounts.clone().next().map(|it| it.1);
    if mount(outer.parent()?).map(|it| it.stx_mnt_id) == own {
        return Some(outer);
    }
    let within = mounts.take_while(|it| Some(it.1) == own).map(|it| it.0);
    let writable = within.filter(|it| access(*it, Access::WRITE_OK).is_ok());
    writable.map(|it| it.join(&name)).filter(|it| is_trusted(it)).last()
}

pub fn place_of_note(folder: &Path, kind: &str, path: &Path) -> PathBuf {
    folder.join(format!("{kind}-{}", name_for(path)))
}

pub fn place_of_file(folder: &Path, inode: u64) -> PathBuf {
    folder.join(format!("file-{inode}"))
}

/// The folder to which a period's `part` link leads.
pub fn shared_part(link: &Path) -> Result<PathBuf> {
    let part = link.read_link()?;
    ensure!(
        part.join("id").read_link().is_ok_and(|id| link.ends_with(id)),
        "ranks have changed files under `{}`, which not all machines share",
        part.ancestors().nth(2).unwrap_or(&part).display()
    );
    Ok(part)
}

/// A period's folders on all file systems.
pub fn parts(folder: &Path) -> Result<Vec<PathBuf>> {
    let others = entries(folder, "part")?.into_iter().map(|it| shared_part(&it.1));
    others.chain([Ok(folder.into())]).collect()
}

pub fn read_note<T: DeserializeOwned>(place: &Path) -> Result<Option<(PathBuf, T)>> {
    let Some(text) = if_there(place.read_link())? else { return Ok(None) };
    let decode = |text: &[u8]| {
        let (digits, path) = text.split_at(text.iter().position(|&it| it == b'/')?);
        let byte = |pair| u8::from_str_radix(str::from_utf8(pair).ok()?, 16).ok();
        let bytes = Option::<Vec<_>>::from_iter(digits.chunks(2).map(byte))?;
        Some((OsStr::from_bytes(path).into(), postcard::from_bytes(&bytes).ok()?))
    };
    let note = decode(text.as_os_str().as_bytes());
    note.with_context(|| format!("`{}` is damaged", place.display())).map(Some)
}

/// A number that two processes share if they mean the same by a process id.
pub fn this_machine() -> io::Result<u64> {
    let mut name = fs::read_link("/proc/self/ns/pid")?;
    for file in ["/proc/sys/kernel/random/boot_id", "/proc/sys/kernel/hostname"] {
        name.push(fs::read_to_string(file)?);
    }
    Ok(number_for(&name))
}

/// A hash that fits among the numbers in an entry's name.
pub fn number_for(name: &Path) -> u64 {
    u64::from_str_radix(&name_for(name)[..16], 16).expect("it is hexadecimal")
}

/// Whether it belongs to this process's account.
pub fn is_own(status: &fs::Metadata) -> bool {
    status.uid() == rustix::process::geteuid().as_raw()
}

pub fn is_there(path: &Path) -> bool {
    path.symlink_metadata().is_ok()
}

pub fn make_folder(path: &Path) -> io::Result<()> {
    unless(ErrorKind::AlreadyExists, DirBuilder::new().mode(0o700).create(path))?;
    if is_trusted(path) { Ok(()) } else { Err(ErrorKind::PermissionDenied.into()) }
}
