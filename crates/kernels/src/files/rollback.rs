//! Undoes all that earlier attempts have noted in one store since the saved checkpoint.
//!
//! No note goes until every path is back and on disk, so a rollback that is cut short can be repeated.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Permissions};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use procfs::process::{FDPermissions, FDTarget, Process, all_processes};
use stencil_durable::sync_changes;
use stencil_model::files::Lineage;
use stencil_paths::stores::if_there;
use stencil_paths::{Gate, resolve};

use super::copy::{self, Copy, Original, is_writable};
use super::refusal::naming;
use super::spans::{self, Span, Tail};
use super::stores::{self, Generation, name_for};

/// What is noted of one path.
#[derive(Default)]
struct Notes {
    /// Those that are due, the earliest first.
    copies: Vec<Copy>,
    attributes: Vec<Copy>,
    /// These include spans from before the checkpoint.
    spans: Vec<Span>,
}

pub struct Rollback<'a> {
    store: &'a Path,
    gate: &'a Gate,
    lineage: Lineage,
    /// The files that the script has open, and those that other programs here may write.
    held: &'a [String],
    held_here: LazyCell<BTreeSet<PathBuf>>,
    paths: BTreeMap<PathBuf, Notes>,
    /// The lists of spans that are due.
    lists: Vec<PathBuf>,
    /// By inode, the path that each copied file had.
    former_names: BTreeMap<u64, PathBuf>,
}

impl<'a> Rollback<'a> {
    /// Reads the notes of these generations, and changes nothing.
    pub fn plan(
        (store, gate): (&'a Path, &'a Gate),
        generations: &[Generation],
        lineage: Lineage,
        held: &'a [String],
    ) -> io::Result<Self> {
        let (paths, lists, former_names) = Default::default();
        let held_here: LazyCell<_> = LazyCell::new(written_by_strangers);
        let mut plan = Self { store, gate, lineage, held, held_here, paths, lists, former_names };
        for generation in generations {
            for place in generation.notes()? {
                // Damage to what the checkpoint has made obsolete does no harm.
                let is_obsolete = generation.checkpoint < lineage.saved;
                plan.read(place).or_else(|error| if is_obsolete { Ok(()) } else { Err(error) })?;
            }
        }
        plan.join_hard_links();
        for (path, notes) in &mut plan.paths {
            notes.copies.sort_by_key(|it| it.trailer.serial);
            notes.attributes.sort_by_key(|it| it.trailer.serial);
            if let Some(earliest) = notes.copies.first()
                && let Original::File { inode, .. } = earliest.trailer.original
            {
                earliest.verify()?;
                plan.former_names.insert(inode, path.clone());
            }
        }
        Ok(plan)
    }

    /// Gives one name of a file the notes on its contents that were made under its others.
    fn join_hard_links(&mut self) {
        let mut names = BTreeMap::<u64, Vec<PathBuf>>::new();
        for (path, notes) in &self.paths {
            let status = path.symlink_metadata().ok().filter(|it| it.is_file() && it.nlink() > 1);
            let is_of = |copy: &Copy, now: u64| matches!(copy.trailer.original, Original::File { inode, .. } if inode == now);
            if let Some(inode) = status.map(|it| it.ino())
                && notes.copies.iter().all(|it| is_of(it, inode))
            {
                names.entry(inode).or_default().push(path.clone());
            }
        }
        for (first, others) in names.values().filter_map(|it| it.split_first()) {
            for other in others {
                let Notes { copies, spans, .. } = self.paths.entry(other.clone()).or_default();
                let (copies, spans) = (std::mem::take(copies), std::mem::take(spans));
                let joined = self.paths.entry(first.clone()).or_default();
                joined.copies.extend(copies);
                joined.spans.extend(spans);
            }
        }
    }

    fn read(&mut self, place: PathBuf) -> io::Result<()> {
        if stores::is_list_of_spans(self.store, &place) {
            let (path, spans) = spans::read(&place)?;
            if spans.iter().any(|it| it.serial.block >= self.lineage.saved) {
                self.lists.push(place);
            }
            self.paths.entry(path).or_default().spans.extend(spans);
        } else if let Some(copy) = Copy::open(place)?
            && copy.trailer.serial.block >= self.lineage.saved
        {
            let notes = self.paths.entry(copy.path().into()).or_default();
            match copy.trailer.original {
                Original::Attributes { .. } => notes.attributes.push(copy),
                _ => notes.copies.push(copy),
            }
        }
        Ok(())
    }

    pub fn run(&self) -> io::Result<()> {
        let due = Vec::from_iter(self.paths.iter().filter(|it| self.is_due(it.1)));
        // A folder that a task has protected must first let its contents be put back.
        for (path, _) in due.iter().filter(|it| !it.1.attributes.is_empty() && is_folder(it.0)) {
            self.set_mode(path, path.metadata()?.mode() | 0o700);
        }
        // What was removed or renamed comes first. The job might otherwise end after a file had lost
        // its new name, and before it had its old one.
        let missing = Vec::from_iter(due.iter().filter(|it| it.0.symlink_metadata().is_err()));
        let mut done = BTreeSet::new();
        missing.into_iter().chain(&due).try_for_each(|it| self.restore(it.0, &mut done))?;
        due.iter().rev().for_each(|(path, notes)| self.restore_attributes(path, notes));
        sync_changes(due.iter().map(|it| &**it.0))?;

        // A path's earliest copy goes after its others, and before its other notes.
        let notes = due.iter().flat_map(|(_, it)| [&it.copies, &it.attributes]);
        let places = notes.flat_map(|it| it.iter().rev()).map(|it| &it.place).chain(&self.lists);
        places.clone().try_for_each(|it| fs::remove_file(self.gate.to(it)))?;
        sync_changes(places.map(|it| &**it))
    }

    fn is_due(&self, Notes { copies, attributes, spans }: &Notes) -> bool {
        !(copies.is_empty() && attributes.is_empty())
            || spans.iter().any(|it| it.serial.block >= self.lineage.saved)
    }

    fn restore<'b>(&'b self, path: &'b Path, done: &mut BTreeSet<&'b Path>) -> io::Result<()> {
        let Some(notes) = self.paths.get(path) else { return Ok(()) };
        // A folder that has to go sees to its contents first.
        path.parent().iter().try_for_each(|folder| self.restore(folder, done))?;
        if !done.insert(path) {
            return Ok(());
        }
        // Its folder was a link at the checkpoint, so the path now leads to some other file.
        if resolve(path) != path {
            return Ok(());
        }
        let inode = path.symlink_metadata().ok().map(|it| it.ino());
        if let Some(former) = inode.and_then(|it| self.former_names.get(&it)) {
            // One that lies inside it or around it has to wait until the way is clear.
            if former.parent().is_some_and(is_folder) && !path.starts_with(former) {
                self.restore(former, done)?;
            }
        }
        let original = notes.copies.first().map(|it| &it.trailer.original);
        // A folder that is gone comes back with a log's copy, until that log has been cut.
        let may_be_folder = is_folder(path) || inode.is_none();
        if may_be_folder && original.is_some_and(|it| !matches!(it, Original::Folder { .. })) {
            let later = self.paths.range(path.to_owned()..).map(|it| it.0);
            later
                .take_while(|it| it.starts_with(path))
                .try_for_each(|it| self.restore(it, done))?;
            // It stays if it holds anything that no task has put there.
            _ = fs::remove_dir(self.gate.to(path));
        }
        self.restore_contents(path, notes).map_err(|error| naming(path, error))
    }

    fn restore_contents(&self, path: &Path, Notes { copies, spans, .. }: &Notes) -> io::Result<()> {
        let due = spans.iter().copied().filter(|it| it.serial.block >= self.lineage.saved);
        let mut has_writer = due.clone().any(|it| it.has_writer());
        let tail = |undone: Vec<Span>, has_own_time| {
            let Some(status) = if_there(path.symlink_metadata())?.filter(|it| it.is_file()) else {
                return io::Result::Ok(Tail::Clean);
            };
            let modified = status.modified().ok().filter(|_| has_own_time);
            Ok(spans::tail(&undone, spans, status.len(), modified))
        };
        if let Some((earliest, latest)) = copies.first().zip(copies.last()) {
            let later = due.clone().filter(|it| it.serial > latest.trailer.serial);
            let is_foreign = match tail(later.collect(), true)? {
                Tail::Mixed => true,
                Tail::Theirs { is_certain: true, .. } => false,
                Tail::Clean | Tail::Theirs { .. } => latest.is_superseded(),
            };
            if is_foreign {
                self.set_aside(
                    path,
                    0,
                    "something else has changed that file since; that version",
                )?;
            }
            has_writer |= copies.iter().any(|it| Copy::has_writer(&it.place));
            Copy::set_time(&self.gate.to(&latest.place), None)?;
            earliest.put_back(self.gate, std::mem::take(&mut has_writer))?;
        }
        let is_first =
            |it: &Span| copies.first().is_none_or(|copy| it.serial <= copy.trailer.serial);
        let undone = Vec::from_iter(due.filter(is_first));
        match tail(undone.clone(), copies.is_empty())? {
            Tail::Clean => Ok(()),
            Tail::Mixed => stores::note_repeats(self.store, self.gate, path),
            Tail::Theirs { from, is_certain } => {
                if !is_certain && path.metadata()?.len() > from.unwrap_or(0) {
                    let what = "something else may have added to it too; the end that is cut off";
                    self.set_aside(path, from.unwrap_or(0), what)?;
                }
                self.cut(path, from, has_writer)?;
                // A huge file is known by its time.
                if let Some(time) = from.and_then(|len| spans::time_at(&undone, len)) {
                    _ = File::open(self.gate.to(path)).and_then(|it| it.set_modified(time));
                }
                Ok(())
            }
        }
    }

    /// Cuts a file to `len`, or removes it. If a lost task may still add to it, it is replaced by
    /// another, unless someone else has it open too, and would be left with the old one.
    fn cut(&self, path: &Path, len: Option<u64>, has_writer: bool) -> io::Result<()> {
        let (gated, status) = (self.gate.to(path), path.metadata()?);
        let stays = len.is_some() && (!has_writer || status.nlink() > 1)
            || !path.parent().is_some_and(is_writable)
            || self.held.iter().any(|it| path == it)
            || self.held_here.contains(path);
        match len {
            _ if stays => File::options().write(true).open(gated)?.set_len(len.unwrap_or(0)),
            None => fs::remove_file(gated),
            Some(len) => {
                let mut draft = copy::draft_beside(&gated)?;
                io::copy(&mut File::open(path)?.take(len), draft.as_file_mut())?;
                _ = draft.as_file().set_permissions(status.permissions());
                draft.as_file().sync_all()?;
                Ok(draft.persist(gated).map(drop)?)
            }
        }
    }

    /// Only an owner may set permissions and times, so a task cannot have changed another's.
    fn restore_attributes(&self, path: &Path, Notes { copies, attributes, .. }: &Notes) {
        let first = attributes.iter().chain(copies).min_by_key(|it| it.trailer.serial);
        let status = path.symlink_metadata().ok().filter(|it| !it.is_symlink());
        let Some((first, status)) = first.zip(status).filter(|_| resolve(path) == path) else {
            return;
        };
        match first.trailer.original {
            Original::Folder { mode } => self.set_mode(path, mode),
            Original::Attributes { mode, len, modified } => {
                self.set_mode(path, mode);
                if let Some(time) = modified.filter(|_| status.len() == len) {
                    _ = File::open(self.gate.to(path)).and_then(|it| it.set_modified(time));
                }
            }
            _ => {}
        }
    }

    fn set_mode(&self, path: &Path, mode: u32) {
        _ = fs::set_permissions(self.gate.to(path), Permissions::from_mode(mode));
    }

    /// Copies what may not be the job's work out of the way of a replay, and says where it is.
    fn set_aside(&self, path: &Path, from: u64, what: &str) -> io::Result<()> {
        let place = place_aside(self.store, self.lineage, path);
        copy_aside(path, from, self.gate, &place)?;
        eprintln!(
            "warning: a task that wrote `{}` must run again, but {what} is kept as `{}`",
            path.display(),
            place.display()
        );
        Ok(())
    }
}

/// Where a version of `path` is kept for the user. Stencil never deletes it.
pub fn place_aside(store: &Path, lineage: Lineage, path: &Path) -> PathBuf {
    store
        .with_file_name(format!(".stencil-kept-{:016x}", lineage.job))
        .join(Generation::name(lineage))
        .join(name_for(path.parent().unwrap_or(path)))
        .join(path.file_name().unwrap_or_default())
}

/// Copies the bytes of `path` that begin at `from` to such a `place`, durably.
pub fn copy_aside(path: &Path, from: u64, gate: &Gate, place: &Path) -> io::Result<()> {
    let changed = Vec::from_iter(place.ancestors().take(4));
    stores::make_folder(changed[3], changed[1])?;
    let mut source = File::open(path)?;
    source.seek(SeekFrom::Start(from))?;
    io::copy(&mut source, &mut File::create(gate.to(place))?)?;
    sync_changes(changed)
}

pub fn is_folder(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|it| it.is_dir())
}

/// The files that this machine's processes have open for writing, but for workers and their programs.
fn written_by_strangers() -> BTreeSet<PathBuf> {
    let parent = |it: &Process| Process::new(it.stat().ok()?.ppid).ok();
    let is_worker =
        |it: Process| it.environ().is_ok_and(|it| it.keys().any(|it| it == crate::WORKER));
    let mut paths = BTreeSet::new();
    for process in all_processes().into_iter().flatten().flatten() {
        let open = process.fd().into_iter().flatten().flatten();
        let written = open.filter(|it| it.mode().contains(FDPermissions::WRITE));
        let own = Vec::from_iter(written.filter_map(|it| match it.target {
            FDTarget::Path(path) if !path.starts_with("/dev/null") => Some(path),
            _ => None,
        }));
        // One that is exiting has lost its environment and its arguments, but not yet its files.
        let pid = process.pid;
        let is_alive =
            || Process::new(pid).and_then(|it| it.cmdline()).is_ok_and(|it| !it.is_empty());
        if !own.is_empty()
            && !std::iter::successors(Some(process), parent).any(is_worker)
            && is_alive()
        {
            paths.extend(own);
        }
    }
    paths
}
