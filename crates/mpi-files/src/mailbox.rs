//! What a job's driver and its workers tell each other apart from the controllers' log.
//!
//! ```text
//! mailbox-ID-SECRET/
//!     variables              the ranks' environment variables, which may be secrets too
//!     printed-EPOCH-RANK     what a rank printed in the iteration that failed, which has no result
//!     export-…, saved-…      the driver's marks, if the workers may belong to another account
//! ```
//!
//! It lies in the driver's store, which no other account can list. So only those who are told its name
//! can enter it, and the log has that name but nothing of its contents.
//!
//! Workers of another account trust no store of the driver's. They make their own, and copy the marks.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use stencil_durable::Draft;

use crate::exports;
use crate::store::{PREFIX, Store, entries, if_there, is_own, is_there, make_folder, sync, unless};

/// Values by their names.
pub type Variables = BTreeMap<OsString, OsString>;

/// One job's mailbox, by its path.
pub struct Mailbox(pub PathBuf);

/// The driver's side.
impl Mailbox {
    /// [Enters](crate::enter) a job, and gives its mailbox.
    /// The job keeps its first driver's variables, and those that the job `first` had besides.
    pub fn prepare(
        working_directory: &Path,
        first: u64,
        job: u64,
        given: &[(OsString, OsString)],
    ) -> Result<Self> {
        let root = exports::enter(working_directory, first, job, |root| {
            let mailbox = Self::find(root, job)?.map_or_else(|| Self::make(root, job), Ok)?;
            let status = working_directory.metadata()?;
            // Ranks of another account could not work there otherwise.
            if status.mode() & 0o022 != 0 || !is_own(&status) {
                fs::set_permissions(&mailbox.0, Permissions::from_mode(0o777))?;
                fs::set_permissions(root, Permissions::from_mode(0o711))?;
            }
            let inherited = Self::find(root, first)?.filter(|_| job != first);
            let mut variables = inherited.map(|it| it.variables()).transpose()?.unwrap_or_default();
            variables.extend(given.iter().cloned());
            let draft = mailbox.draft("variables", &postcard::to_stdvec(&variables)?)?;
            Ok(unless(ErrorKind::AlreadyExists, draft.create()).and_then(|()| sync(root))?)
        })?;
        Self::find(&root, job)?.with_context(|| format!("`{}` is damaged", root.display()))
    }

    fn find(root: &Path, job: u64) -> io::Result<Option<Self>> {
        Ok(entries(root, "mailbox")?.into_iter().find(|it| it.0[0] == job).map(|it| Self(it.1)))
    }

    fn make(root: &Path, job: u64) -> io::Result<Self> {
        let mut secret = [0; 16];
        File::open("/dev/urandom")?.read_exact(&mut secret)?;
        let path = root.join(format!("mailbox-{job}-{:032x}", u128::from_ne_bytes(secret)));
        make_folder(&path).map(|()| Self(path))
    }

    /// The job's mailbox, if workers of another account can enter it.
    pub(crate) fn find_open(root: &Path, job: u64) -> io::Result<Option<PathBuf>> {
        Ok(Self::find(root, job)?.filter(Self::is_open).map(|it| it.0))
    }

    fn is_open(&self) -> bool {
        self.0.metadata().is_ok_and(|it| it.mode() & 0o007 != 0)
    }

    fn draft(&self, name: &str, bytes: &[u8]) -> io::Result<Draft> {
        let draft = Draft::new(&self.0.join(name), 0o600)?;
        if self.is_open() || !is_own(&self.0.metadata()?) {
            draft.file().set_permissions(Permissions::from_mode(0o644))?;
        }
        draft.file().write_all(bytes).map(|()| draft)
    }

    /// What the ranks printed in an epoch that failed, in their order.
    pub fn last_words(&self, epoch: u64) -> io::Result<Vec<Vec<u8>>> {
        let mut found = entries(&self.0, "printed")?;
        found.retain(|(numbers, place)| numbers[0] == epoch && place.extension().is_none());
        found.iter().map(|it| fs::read(&it.1)).collect()
    }
}

/// The workers' side.
impl Mailbox {
    /// What the ranks' environment has beyond their workers'.
    pub fn variables(&self) -> Result<Variables> {
        let bytes = fs::read(self.0.join("variables")).with_context(|| self.why_closed())?;
        postcard::from_bytes(&bytes)
            .with_context(|| format!("`{}` is damaged", self.store().display()))
    }

    /// Leaves one rank's part of the [`Self::last_words`].
    pub fn leave_last_words(&self, epoch: u64, rank: u32, text: &[u8]) -> io::Result<()> {
        self.draft(&format!("printed-{epoch}-{rank}"), text)?.replace_without_syncing_folder()
    }

    /// Whether the driver belongs to another account.
    pub fn is_foreign(&self) -> Result<bool> {
        Ok(!is_own(&self.0.metadata().with_context(|| self.why_closed())?))
    }

    /// Enters a foreign job in this account's store, under these ids. Its driver cannot delete that,
    /// so this deletes those of earlier jobs whose drivers have deleted their own.
    pub fn prepare_own_store(&self, working_directory: &Path, first: u64, job: u64) -> Result<()> {
        let root = exports::enter(working_directory, first, job, |root| {
            Ok(unless(ErrorKind::AlreadyExists, symlink(self.store(), root.join("driver")))?)
        })?;
        for entry in root.parent().into_iter().flat_map(fs::read_dir).flatten().flatten() {
            let name = entry.file_name();
            if let Some(digits) = name.to_str().and_then(|it| it.strip_prefix(PREFIX))
                && let (Ok(id), link) =
                    (u64::from_str_radix(digits, 16), entry.path().join("driver"))
                && is_there(&link)
                && matches!(if_there(link.metadata()), Ok(None))
            {
                exports::forget(working_directory, id);
            }
        }
        Ok(())
    }

    /// Moves the driver's marks to the workers' store.
    pub fn take_marks(&self, working_directory: &Path, first: u64, attempt: u64) -> Result<()> {
        let root = Store::find(working_directory, first, attempt)?.root;
        // An epoch is released only after the exports before it have been marked.
        let saved = entries(&self.0, "saved")?;
        for (kind, marks) in [("export", entries(&self.0, "export")?), ("saved", saved)] {
            for ([series, epoch, _], place) in marks {
                let key = if kind == "saved" { exports::generation_of(attempt) } else { series };
                exports::mark(&root, kind, key, epoch)?;
                if_there(fs::remove_file(place))?;
            }
        }
        Ok(())
    }

    fn store(&self) -> &Path {
        self.0.parent().unwrap_or(&self.0)
    }

    fn why_closed(&self) -> String {
        format!(
            "this attempt is over, or not all machines share `{}`; if the nodes have an account of \
             their own, let it write to the working directory before you start the job",
            self.store().display()
        )
    }
}
