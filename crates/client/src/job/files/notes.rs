//! Turns the driver's uses of files into the notes that the controllers judge.

use stencil_model::{DriverUse, FileNote, Statement};
use stencil_protocol::client::TaskUses;

use super::access::{FileAccess, Stamp};
use super::trail::Conflict;
use super::{Files, REMEMBERED_MAX};
use crate::session::Cause;
use crate::{Job, Result};

/// A use that is made so often with no wait between is stated as lasting, and then costs nothing.
const REPEATS_MAX: u32 = 8;
const LAST_WRITTEN_MAX: usize = 32;

impl Files {
    fn on_use(&mut self, path: &str, access: FileAccess, is_repeated: bool) {
        let uses = self.known.path(path);
        if access >= FileAccess::Replace && is_repeated && uses.changed.is_some() {
            self.rewritten.insert(path.into());
        }
        if access == FileAccess::Replace {
            self.last_written.retain(|it| it != path);
            self.last_written.push_front(path.into());
            self.last_written.truncate(LAST_WRITTEN_MAX);
        }
    }
}

impl Job {
    /// Like [`Self::state_uses`], and says that none of them is repeated unless it is stated again.
    pub(in crate::job) fn end_lasting_uses(&mut self) -> Result<()> {
        self.files.watch.end_lasting();
        self.files.repeats.clear();
        self.state_uses()
    }

    /// Takes the uses that the watch has been told of. They come after all that has been launched.
    pub(in crate::job) fn state_uses(&mut self) -> Result<()> {
        self.check_updates()?;
        if self.files.watch.trail.is_due() {
            self.check_trail()?;
        }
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
                known: self.files.before_uses.until,
                is_lasting: true,
            });
        }
        let (mut has_changed_input, mut read_result) = (false, None);
        // What follows the last entry of an export's record is new, though its fields are not loaded.
        let is_repeating = self.session().is_some_and(|it| it.has_entries_ahead());
        let place = self.session().and_then(|it| it.replayed_place()).filter(|_| is_repeating);
        for ((path, access), before) in self.files.watch.take() {
            let uses = self.files.known.path(&path);
            self.files.on_use(&path, access, place.is_some());
            let is_change = access > FileAccess::Update
                || access == FileAccess::Update && Stamp::of(&path) != before;
            if is_change {
                self.files.watch.trail.after_change(&path);
                self.files.updates.on_change_by_driver(&path);
            }
            self.check_found(&path, access)?;
            let is_stated = is_change && place.is_none() && self.id().is_some();
            let exported = &self.files.watch.exported;
            let is_input = uses.is_read || exported.names(&path);
            if matches!(access, FileAccess::Update | FileAccess::Add)
                && let Some(base) = exported.take_base(&path, is_stated)
                && (is_stated && is_input)
            {
                self.files.notes.push(FileNote::InPlace { path: path.clone(), base });
            }
            if is_stated {
                // To hash a log each time would cost ever more.
                let Files { known, tools, .. } = &mut self.files;
                let version = if access != FileAccess::Add || is_input {
                    known.on_stated(&path, tools.version);
                    (tools.version)(&path)
                } else {
                    known.on_unstated(&path);
                    None
                };
                let how =
                    if access == FileAccess::Add { DriverUse::Added } else { DriverUse::Written };
                has_changed_input |= uses.is_read || uses.is_written;
                let is_shared = uses.is_read || uses.changed.is_some();
                if !is_shared {
                    self.count_repeat(&path, access);
                }
                self.state_use(path, how(version));
            } else if access == FileAccess::Add {
                self.state_addition_to_exported(&path);
            } else if !is_change {
                let is_log = uses.changed.is_some() && access == FileAccess::Read;
                read_result = read_result.or((uses.is_written || is_log).then(|| path.clone()));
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
        self.check_trail()?;
        read_result.map_or(Ok(()), |path| self.check_no_replay(&path))?;
        self.save_after_change(has_changed_input)
    }

    /// Refuses a driver that has found another version of `path` than plain execution would.
    fn check_found(&mut self, path: &str, access: FileAccess) -> Result<()> {
        self.check_not_outdated(path, access)?;
        self.check_as_left(path, access)?;
        self.check_as_exported(path, access)?;
        self.check_no_repeats(path, access)
    }

    /// States the files that were still being written when they were stated. The rerun of a finished
    /// job may replace only the versions that the job knows.
    pub(in crate::job) fn state_final_versions(&mut self) {
        for path in std::mem::take(&mut self.files.last_written) {
            let uses = self.files.known.path(&path);
            let is_shared = uses.is_read || uses.changed.is_some();
            if !(is_shared
                || self.is_catching_up()
                || self.id().is_none()
                || self.files.known.is_as_stated(&path))
            {
                let version = (self.files.tools.version)(&path);
                self.state_use(path, DriverUse::Written(version));
            }
        }
    }

    /// Notes the files that the process has made before [`Job::watch_files`].
    pub fn note_made(&mut self, made: Vec<String>) {
        self.files.rewritten.extend(made);
    }

    /// Call it before the job finishes, which is the last chance to refuse a repeated update.
    pub(in crate::job) fn check_repeated_updates(&mut self) -> Result<()> {
        self.files.watch.trail.compare_repeated(true);
        self.check_trail()
    }

    /// Refuses a driver that has found a file as an earlier one left it, and not as that found it.
    pub(super) fn check_trail(&mut self) -> Result<()> {
        self.check_updates()?;
        // A task of this driver's may have written it again, as after a retry.
        let end = self.backend()?.past().end.record;
        let is_inherited =
            |(path, _): &(String, _)| self.files.known.path(path).changed < Some(end);
        let Some((path, why)) = self.files.watch.trail.take_conflict().filter(is_inherited) else {
            return Ok(());
        };
        let what = match why {
            Conflict::ExportedInput => {
                let why = format!(
                    "tasks have read `{path}`, which the exported script went on to replace. Put it \
                     back as it was and resume again, or give each version of a file a name of its own"
                );
                return self.fail_over_files(why);
            }
            Conflict::Read if path.ends_with('/') => format!(
                "lists `{path}`, in which its earlier run later made or removed files. Give each \
                 version of a file a name of its own, and open it by that name; or write to \
                 another folder"
            ),
            Conflict::Read => format!(
                "uses `{path}`, which its earlier run read or may have updated, and which has \
                 changed since. Give each version of a file a name of its own, or have the script \
                 make it anew, as by copying an original"
            ),
            Conflict::Doubled => format!(
                "reads `{path}`, to which it has added the same steps twice. Read that log outside \
                 the script, or have the script make it anew, or give each step's file a name of \
                 its own"
            ),
            Conflict::Misled => format!(
                "has asked whether `{path}` exists, which its earlier run changed after it had \
                 asked. Keep that fact in a variable, or give each version of a file a name of its \
                 own"
            ),
            Conflict::Exported => format!(
                "reads `{path}`, which the exported script had read, and has replaced since. Put it \
                 back as it was, or give each version of a file a name of its own"
            ),
            Conflict::Unseen => format!(
                "uses `{path}`, which a program or compiled code changes as the script starts, and \
                 may have changed twice. Have the script make it anew, as by copying an original, \
                 and start the script with `stencil run`"
            ),
            Conflict::Updated => format!(
                "has repeated an update of `{path}`, which changed the file again, so it may now \
                 hold a record twice. Write records by their step's index, or give each version of \
                 a file a name of its own, or use `job.output`"
            ),
        };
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
            && (changed >= place
                || changed_by_driver > place && !self.files.rewritten.contains(path))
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

    /// Refuses to read a log that a rollback could not cut back.
    pub(super) fn check_no_repeats(&mut self, path: &str, access: FileAccess) -> Result<()> {
        if access != FileAccess::Read || !self.files.known.path(path).has_repeats {
            return Ok(());
        }
        self.refuse(format!(
            "the script reads `{path}`, which holds some lines twice: a rollback or a resume could \
             not tell its tasks' lines from others. Read it only once the job has ended, or give each partition \
             a file to which nothing else adds. The job is kept; run the mended script again"
        ))
    }

    /// Refuses to go on if tasks may have been writing `path` again while the script read it.
    fn check_no_replay(&mut self, path: &str) -> Result<()> {
        let Files { known, writers, changers, .. } = &self.files;
        let end = if known.path(path).is_written { *writers } else { *changers };
        if self.session().is_none_or(|it| it.is_saved(end)) {
            return Ok(());
        }
        self.confirm_driver()?;
        let attempt = self.session().and_then(|it| it.steady_attempt());
        if attempt.is_some() && attempt == self.files.before_uses.attempt {
            return Ok(());
        }
        self.refuse(format!(
            "the job was rolled back while the script read `{path}`, so tasks may have been writing \
             that again. The job is kept; run the script again under the same name"
        ))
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
        self.note(FileNote::Used { path, how, known: self.files.before_uses.until, is_lasting });
    }

    pub(super) fn note(&mut self, note: FileNote) {
        // A driver that is catching up issues nothing, so its notes add up.
        if !(self.on_cluster.is_some() && self.files.notes.contains(&note)) {
            self.files.notes.push(note);
        }
    }

    pub(super) fn release_inputs(&mut self) {
        self.files.known.look_at_inputs(self.files.tools.version);
        self.files.is_released = true;
    }

    pub(super) fn state_changed_inputs(&mut self) -> Result<()> {
        if self.id().is_none() || self.is_catching_up() {
            return Ok(());
        }
        let (changed, is_certain) = self.files.known.changed_inputs(self.files.tools.version);
        changed.into_iter().for_each(|(path, how)| self.state_use(path, how));
        self.save_after_change(is_certain)
    }

    /// Saves at once if the script has changed a file that a rollback would have tasks use again.
    /// Until then, such a rollback fails the job.
    fn save_after_change(&mut self, has_changed: bool) -> Result<()> {
        let is_late =
            has_changed && self.session().is_some_and(|it| !it.is_saved(self.files.readers));
        self.files.changes_unannounced |= is_late;
        self.save(has_changed, has_changed)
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
