//! The marks that drivers leave before they change a file, and where those are kept.
//!
//! A mark lies on the file system of its file, so every machine that sees one sees the other.

use std::fs::{self, DirBuilder, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use stencil_durable::{Draft, seal, sync_changes, unseal};
use stencil_paths::Reading;
use stencil_paths::stores::if_there;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64, xxh3_128};

/// The digest of a path at which there is nothing.
pub(super) const ABSENT: u64 = u64::MAX;
/// A larger file is known by its length and time.
const HASHED_BYTES_MAX: u64 = 1 << 20;

/// What a path holds. One that ends in a slash stands for the names in that folder.
#[derive(Clone, Copy, Debug)]
pub(super) struct Found {
    pub len: u64,
    pub digest: u64,
    pub changed_ms: u64,
}

impl Found {
    /// A log is known by its length, since to hash it each time would cost ever more.
    pub fn at(path: &str, is_log: bool) -> Self {
        let Ok(status) = fs::metadata(path) else {
            return Self { len: ABSENT, digest: ABSENT, changed_ms: 0 };
        };
        let digest = if path.ends_with('/') {
            let names = fs::read_dir(path).into_iter().flatten().flatten();
            let names = names.map(|it| it.file_name().into_encoded_bytes());
            names.filter(|it| !it.starts_with(b".stencil")).fold(0, |all, it| all ^ xxh3_64(&it))
        } else if is_log || !status.is_file() {
            status.len()
        } else if status.len() > HASHED_BYTES_MAX {
            xxh3_64(format!("{} {:?}", status.len(), status.modified()).as_bytes())
        } else {
            hash(path)
        };
        Self { len: status.len(), digest, changed_ms: changed_ms(&status) as u64 }
    }

    /// The hash of all its bytes. A large file is read now.
    pub fn hash(self, path: &str) -> u64 {
        if self.len > HASHED_BYTES_MAX { hash(path) } else { self.digest }
    }
}

fn changed_ms(status: &fs::Metadata) -> i64 {
    status.ctime() * 1000 + status.ctime_nsec() / 1_000_000
}

/// How far the clock that stamps the files beside a `mark` is ahead of this process's, if it differs.
pub(super) fn skew_ms(mark: &Path) -> Option<i64> {
    /// Files are stamped by a clock that stands still for up to so long.
    const TICK_MS: i64 = 20;
    let now = || Some(SystemTime::now().duration_since(UNIX_EPOCH).ok()?.as_millis() as i64);
    let before = now()?;
    fs::set_permissions(mark, mark.metadata().ok()?.permissions()).ok()?;
    let stamp = changed_ms(&mark.metadata().ok()?);
    (!(before - TICK_MS..=now()?).contains(&stamp)).then_some(stamp - before + TICK_MS)
}

pub(super) fn hash(path: &str) -> u64 {
    let Ok(file) = Reading::open(path.as_ref()) else { return ABSENT };
    let (mut file, mut hasher) = (BufReader::new(file), Xxh3Default::new());
    while let Ok(part @ [_, ..]) = file.fill_buf() {
        let len = part.len();
        hasher.update(part);
        file.consume(len);
    }
    hasher.digest()
}

/// What a job's drivers found at one path before their first change and before their last.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Mark {
    /// It had this digest until the moment of the first change.
    pub first: u64,
    pub first_until: u64,
    /// It had this one from a moment until that of the last change.
    pub last: u64,
    pub since: u64,
    pub until: u64,
    /// Whether a driver of the job had made the file.
    pub is_made: bool,
    /// Whether the last change was made in place, or only added to it.
    pub is_update: bool,
    pub is_log: bool,
    /// Whether a rerun has added to it what it held already.
    pub is_doubled: bool,
    /// Whether the driver has only read it, after unobserved code had changed it as the script began.
    pub is_unseen: bool,
}

impl Mark {
    /// The digests and moments after a change at `now`, to a file that had the digest `last`.
    pub fn for_change(earlier: Option<Self>, last: u64, now: u64) -> Self {
        let (first, first_until, since) = earlier.map_or((last, now, 0), |it| {
            (
                it.first,
                it.first_until,
                if it.last == last { it.since } else { it.until.saturating_add(1) },
            )
        });
        Self { first, first_until, last, since: since.min(now), until: now, ..Self::default() }
    }

    /// Whether `found` may show a change that an earlier driver made at the moment `now` or later.
    pub fn is_ahead(&self, found: Found, now: u64) -> bool {
        let is = |digest| digest == found.digest || digest == found.len;
        let is_as_then =
            now <= self.first_until && is(self.first) || now >= self.since && is(self.last);
        self.is_doubled || now <= self.until && !is_as_then
    }

    /// One that is there but cannot be read stands for changes at all moments, to unknown contents.
    pub fn load(file: &Path) -> Option<Self> {
        let unknown =
            || file.exists().then_some([ABSENT - 1, 0, ABSENT - 1, u64::MAX, u64::MAX, 0]);
        load_words(file).or_else(unknown).map(Self::from_words)
    }

    pub fn save(&self, file: &Path) -> io::Result<()> {
        save_words(&self.words(), file)
    }

    fn from_words(words: [u64; 6]) -> Self {
        let [first, first_until, last, since, until, flags] = words;
        let [is_made, is_update, is_log, is_doubled, is_unseen] =
            [1, 2, 4, 8, 16].map(|bit| flags & bit != 0);
        Self {
            first,
            first_until,
            last,
            since,
            until,
            is_made,
            is_update,
            is_log,
            is_doubled,
            is_unseen,
        }
    }

    fn words(&self) -> [u64; 6] {
        let flags = [self.is_unseen, self.is_doubled, self.is_log, self.is_update, self.is_made];
        let flags = flags.into_iter().fold(0, |all, it| all << 1 | u64::from(it));
        [self.first, self.first_until, self.last, self.since, self.until, flags]
    }
}

pub(super) fn load_words<const N: usize>(file: &Path) -> Option<[u64; N]> {
    let bytes = fs::read(file).ok()?;
    // The marks of a cluster of format 3 are the bare words.
    let bytes = if bytes.len() == 8 * N { &bytes } else { unseal(&mut &bytes[..])? };
    let words: [[u8; 8]; N] = bytes.as_chunks().0.try_into().ok()?;
    Some(words.map(u64::from_le_bytes))
}

/// They are on disk before the change that they tell of can be.
pub(super) fn save_words(words: &[u64], file: &Path) -> io::Result<()> {
    let bytes = seal(&Vec::from_iter(words.iter().flat_map(|it| it.to_le_bytes())));
    // So few bytes are overwritten whole or not at all, and that takes only one sync.
    if let Some(mut file) = if_there(File::options().write(true).open(file))? {
        return file.write_all(&bytes).and_then(|()| file.sync_data());
    }
    let draft = Draft::new(file, 0o600)?;
    draft.file().write_all(&bytes)?;
    draft.replace()
}

/// Makes a folder of marks and the user's store around it, durably.
pub(super) fn make_folder(folder: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    sync_changes(folder.ancestors().take(2))
}

pub(super) type FindStore = fn(&Path) -> Option<PathBuf>;

/// `find` is that of [`Stores`].
pub(super) fn place_of_mark(find: FindStore, job: u64, path: &str) -> Option<PathBuf> {
    let name = format!("{job}/{:032x}", xxh3_128(path.as_bytes()));
    Some(find(stencil_model::folder_of(path).as_ref())?.join(name))
}

/// Where one job keeps its marks.
#[derive(Clone, Debug)]
pub(super) struct Stores {
    pub job: u64,
    /// The job from whose export it was resumed, and then those that had led to that one.
    pub exported: Vec<u64>,
    /// Gives the user's folder for the marks of the files in a folder.
    pub find: FindStore,
    /// A folder that links to each store, so that it can be deleted.
    pub links: PathBuf,
}

impl Stores {
    pub fn file_for(&self, path: &str) -> Option<PathBuf> {
        place_of_mark(self.find, self.job, path)
    }

    /// Keeps the mark of an input that the script replaces, with the digest that it has left if that
    /// is known yet. An export outlasts its job, so this does too. Each path has only one.
    pub fn save_for_resumes(&self, path: &str, mark: &Mark, left: Option<u64>) -> io::Result<()> {
        let Some(file) = self.lasting_file_for(path) else { return Ok(()) };
        let head = [self.job, *self.exported.first().unwrap_or(&self.job), left.unwrap_or(ABSENT)];
        let words = [&head[..], &mark.words()].concat();
        save_words(&words, &file).or_else(|error| {
            make_folder(file.parent().ok_or(error)?)?;
            save_words(&words, &file)
        })
    }

    /// Whether `path` is as an exported job, or another resume of it, left it at `now` or later.
    /// A user who has edited it since has chosen that version.
    pub fn is_ahead_of_export(&self, path: &str, found: impl Fn() -> Found, now: u64) -> bool {
        let load = || {
            let [job, parent, left, mark @ ..] = load_words::<9>(&self.lasting_file_for(path)?)?;
            [job, parent]
                .iter()
                .any(|it| self.exported.contains(it))
                .then(|| (left, Mark::from_words(mark), found()))
        };
        !self.exported.is_empty()
            && load().is_some_and(|(left, mark, found)| {
                [ABSENT, found.digest].contains(&left) && mark.is_ahead(found, now)
            })
    }

    pub fn lasting_file_for(&self, path: &str) -> Option<PathBuf> {
        let file = self.file_for(path)?;
        Some(file.parent()?.with_file_name("replaced").join(file.file_name()?))
    }

    pub fn load(&self, file: &Path) -> Option<Mark> {
        Mark::load(file).inspect(|_| file.parent().into_iter().for_each(|it| self.link(it)))
    }

    fn link(&self, store: &Path) {
        let name = xxh3_128(store.as_os_str().as_encoded_bytes());
        _ = fs::create_dir_all(&self.links);
        _ = symlink(store, self.links.join(format!("{name:032x}")));
    }

    pub fn make(&self, store: &Path) -> io::Result<()> {
        self.link(store);
        if store.exists() { Ok(()) } else { make_folder(store) }
    }

    pub fn save(&self, mark: &Mark, file: &Path) -> io::Result<()> {
        file.parent().filter(|_| !file.exists()).map_or(Ok(()), |store| self.make(store))?;
        mark.save(file)
    }
}
