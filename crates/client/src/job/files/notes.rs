//! Turns the driver's uses of files into the notes that the controllers judge.

use stencil_model::files::Breach;
use stencil_model::{DriverUse, FileNote, Statement};
use stencil_protocol::client::TaskUses;

use super::REMEMBERED_MAX;
use super::access::{FileAccess, Stamp};
use crate::session::Cause;
use crate::{Job, Result};

/// A use that is made so often with no wait between is stated as lasting, and then costs nothing.
const REPEATS_MAX: u32 = 8;
/// So many of the files that the script has written last are stated again if they change unseen.
const LAST_WRITTEN_MAX: usize = 1024;

impl Job {
    /// Like [`Self::state_uses`], and says that none of them is repeated unless it is stated again.
    pub(in crate::job) fn end_lasting_uses(&mut self) -> Result<()> {
        self.files.watch.end_lasting();
        self.files.repeats.clear();
        self.state_uses()
    }

    /// Takes the uses that the watch has been told of. They come after all that has been launched.
    pub(in crate::job) fn state_uses(&mut self) -> Result<()> {
        self.check_rule()?;
        if self.files.watch.is_empty() || self.block.is_in_loop() {
            return Ok(());
        }
        self.cut_if_free(Cause::Unasked)?;
        if self.files.watch.take_unobserved_code() {
            self.check_observed(
                "has compiled code, or a running program, that can open files",
                false,
            )?;
            self.note(FileNote::Unobserved {
                known: self.files.known_before_uses,
                is_lasting: true,
            });
        }
        // What follows the last entry of an export's record is new, though its fields are not loaded.
        let is_repeating = self.session().is_some_and(|it| it.has_entries_ahead());
        let place = self.session().and_then(|it| it.replayed_place()).filter(|_| is_repeating);
        self.files.watch.rule.lock().settle();
        for ((path, access), before) in self.files.watch.take() {
            let uses = self.files.known.path(&path);
            let is_updated = access == FileAccess::Update && Stamp::of(&path) != before;
            let is_change = access > FileAccess::Update || is_updated;
            // Under plain `python`, nothing shows beforehand that NetCDF or SQLite will write.
            if is_updated && self.files.watch.rule.lock().has_read(&path) {
                self.files.watch.rule.lock().on_breach(Breach::Updates, &path);
            }
            self.check_not_outdated(&path, access)?;
            if is_change && place.is_none() && self.id().is_some() {
                if !uses.is_read && uses.changed.is_none() {
                    self.count_repeat(&path, access);
                }
                match access {
                    FileAccess::Add => self.state_use(path, DriverUse::Added(None)),
                    _ => self.state_written(path),
                }
            } else if !is_change {
                // The job never forgets such a path, so a rerun is not refused for its neighbours.
                let is_of_set_up = !self.has_resumable_loop
                    && place.is_none()
                    && self.files.read_in_set_up.len() < REMEMBERED_MAX
                    && self.files.read_in_set_up.insert(path.clone());
                if is_of_set_up
                    || self.files.may_be_running
                    || self.session().is_some_and(|it| !it.is_idle())
                {
                    if uses.changed.is_none() {
                        self.count_repeat(&path, access);
                    }
                    self.state_use(path, DriverUse::Read);
                }
            }
        }
        self.check_rule().and_then(|()| self.check_trail())
    }

    /// Refuses a script that has tried to break the rule for files. A job that has begun without it
    /// is kept for the mended script.
    pub(super) fn check_rule(&mut self) -> Result<()> {
        let Some(why) = self.files.watch.rule.lock().broken.take() else { return Ok(()) };
        if !self.may_be_repeating() {
            self.fail(why.clone());
        }
        self.refuse(why)
    }

    /// States the version that tasks must find at `path`.
    fn state_written(&mut self, path: String) {
        let (last, version) = (&mut self.files.last_written, (self.files.tools.version)(&path));
        last.retain(|it| it.0 != path);
        last.push_front((path.clone(), Some(Stamp::of(&path))));
        last.truncate(LAST_WRITTEN_MAX);
        self.state_use(path, DriverUse::Written(version));
    }

    /// The files that the script has written last, that no task has used, and whose versions the job
    /// does not know. They were still being written, or an unobserved program has finished them.
    fn unknown_versions(&self) -> Vec<usize> {
        let is_unknown = |(path, stamp): &(String, _)| {
            let TaskUses { is_read, changed, .. } = self.files.known.path(path);
            !is_read && changed.is_none() && *stamp != Some(Stamp::of(path))
        };
        let all = self.files.last_written.iter().enumerate().filter(|_| !self.is_catching_up());
        all.filter(|it| is_unknown(it.1)).map(|it| it.0).collect()
    }

    /// Lets tasks find any version of those.
    pub(super) fn take_back_versions(&mut self) {
        for index in self.unknown_versions() {
            if self.files.last_written[index].1.take().is_some() {
                self.state_use(self.files.last_written[index].0.clone(), DriverUse::Added(None));
            }
        }
    }

    /// The rerun of a finished job may replace only the versions that the job knows.
    pub(in crate::job) fn state_final_versions(&mut self) {
        // Each moves to the front, which leaves the later ones where they are.
        for index in self.unknown_versions() {
            self.state_written(self.files.last_written[index].0.clone());
        }
    }

    /// Refuses a driver that has found a name as an earlier one left it, and not as that found it.
    pub(super) fn check_trail(&mut self) -> Result<()> {
        let Some(what) = self.files.watch.trail.take_conflict() else { return Ok(()) };
        self.refuse(format!(
            "the script is being run again, and {what}. The mended script can continue the job"
        ))
    }

    /// Refuses to repeat steps with unobserved code, which may find the files of later tasks or, if
    /// it `is_repeated`, what it did itself in the earlier run.
    pub(super) fn check_observed(&mut self, what: &str, is_repeated: bool) -> Result<()> {
        let is_rerun = self.session().is_some_and(|it| it.repeated_until().is_some());
        let is_exposed = is_repeated || self.files.known.has_writers();
        if self.files.known.unobserved_since_ms.is_none() || !is_rerun || !is_exposed {
            return Ok(());
        }
        self.refuse(format!(
            "the script is being run again, and {what}. Under plain `python`, Stencil cannot see \
             whether that uses files which later steps have changed. Start the script with \
             `stencil run`, and the job's name as `--name`, to continue the job"
        ))
    }

    /// Refuses a driver that is run again, if it would find a later version than its predecessor did.
    pub(super) fn check_not_outdated(&mut self, path: &str, access: FileAccess) -> Result<()> {
        let TaskUses { changed, changed_by_driver, .. } = self.files.known.path(path);
        // A script may well look for old results as it starts.
        let is_compared = access > FileAccess::Look || self.files.has_begun();
        if let Some(changed) = changed.filter(|_| is_compared && access <= FileAccess::Update)
            && let Some(place) = self.session().and_then(|it| it.replayed_place())
            && (changed >= place || changed_by_driver > place && access > FileAccess::Look)
        {
            return self.refuse(format!(
                "this driver is catching up with an earlier one, and looks at `{path}`, which \
                 later steps have changed since. Give each version of a file a name of its own, \
                 or return what the script needs as a value. To go on with this job, look at it \
                 only `if not job.is_catching_up`"
            ));
        }
        Ok(())
    }

    /// Counts a use that conflicts with none of the tasks', and makes it lasting if it is frequent.
    fn count_repeat(&mut self, path: &str, access: FileAccess) {
        let has_room = self.files.repeats.len() < REMEMBERED_MAX;
        if has_room && access != FileAccess::Update && !self.is_catching_up() {
            let count = self.files.repeats.entry((path.into(), access)).or_default();
            *count += 1;
            if *count >= REPEATS_MAX {
                self.files.watch.make_lasting(path.into(), access);
            }
        }
    }

    pub(super) fn state_use(&mut self, path: String, how: DriverUse) {
        let is_lasting = self.files.watch.is_lasting(&path, how);
        self.note(FileNote::Used { path, how, known: self.files.known_before_uses, is_lasting });
    }

    pub(super) fn note(&mut self, note: FileNote) {
        // A driver that is catching up issues nothing, so its notes add up.
        if !(self.on_cluster.is_some() && self.files.notes.contains(&note)) {
            self.files.notes.push(note);
        }
    }

    /// Issues the notes that must precede the next block or other statement.
    pub(in crate::job) fn issue_file_notes(&mut self) -> Result<()> {
        if self.files.notes.is_empty() && self.files.awaited.is_empty() {
            return Ok(());
        }
        self.make_room()?;
        let awaited = std::mem::take(&mut self.files.awaited);
        if self.is_catching_up() {
            return Ok(());
        }
        let mut notes = std::mem::take(&mut self.files.notes);
        notes.extend((!awaited.is_empty()).then_some(FileNote::Awaited(awaited)));
        // The reference run has no races.
        if self.id().is_none() { Ok(()) } else { self.backend()?.issue(Statement::Files(notes)) }
    }
}
