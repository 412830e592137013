//! How far a rerun or a resume has come.

use stencil_model::files::Version;

use crate::Job;

impl Job {
    /// How far the script has come. It grows with each op and each iteration.
    pub fn moment(&self) -> u64 {
        self.files.watch.trail.moment()
    }

    /// Whether an earlier driver may have done what the script does now, if only after its last call.
    pub fn may_be_repeating(&self) -> bool {
        self.session().is_some_and(|it| it.repeated_until().is_some())
    }

    /// The paths that tasks have changed, each with what they left if an earlier driver launched them.
    pub fn left_by_earlier_tasks(&mut self) -> Vec<(String, Option<Version>)> {
        self.learn_of_files();
        let (end, known) =
            (self.backend.as_ref().map(|it| it.past().end.record), &self.files.known);
        let changed =
            known.paths().map(|it| (it, known.path(it))).filter(|it| it.1.changed.is_some());
        changed.map(|(path, it)| (path.clone(), it.left.filter(|_| it.changed < end))).collect()
    }

    /// Whether the script is still where the exported one has been: in its set-up or in repeated steps.
    pub(super) fn is_behind_export(&self) -> bool {
        self.is_before_exported_loop() || self.session().is_some_and(|it| it.has_entries_ahead())
    }
}
