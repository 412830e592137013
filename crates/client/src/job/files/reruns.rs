//! Tells the [`Rewind`] and the [repeated logs](super::repeats) how far the driver has come.

use std::sync::Arc;

use super::trail::moment_of;
use super::{Files, Rewind};
use crate::{Job, Result};

impl Job {
    /// Keeps copies of the driver's files for its reruns, and puts back those of earlier drivers.
    /// Call it before [`Job::watch_files`].
    pub fn rewind_files(&mut self, rewind: &Arc<Rewind>) -> Result<()> {
        let past = self.backend()?.past();
        let ahead = past.newest_point.as_ref().map(|it| moment_of(it.at.iteration));
        let is_rerun = self.driver_number()?.number > 1;
        let job = self.incarnation().map(|it| (it.0, &self.files.watch));
        match rewind.open(job, is_rerun, ahead.filter(|&it| it > 0)) {
            Ok(following) => self.files.following = following,
            Err(path) => self.refuse_once(&path, "has begun another job")?,
        }
        Ok(())
    }

    /// Like [`Job::is_catching_up`], for a script that may then leave out changes to its files.
    pub fn tell_if_catching_up(&mut self) -> Result<bool> {
        self.settle_files();
        self.files.watch.trail.keep_repeated_lines();
        if let Some(Err(path)) = self.files.following.as_ref().map(|it| it.on_guard()) {
            self.refuse_once(&path, "now asks `job.is_catching_up`")?;
        }
        Ok(self.is_catching_up())
    }

    fn refuse_once(&mut self, path: &str, what: &str) -> Result<()> {
        self.refuse(format!(
            "`{path}` was put back for a rerun, but the script {what}. The file is now as the \
             earlier run left it, so run the script again"
        ))
    }

    pub(in crate::job) fn settle_files(&self) {
        self.files.following.iter().for_each(|it| it.settle(|| self.is_catching_up()));
    }

    pub(in crate::job) fn rewind_to_loop(&mut self, has_skipped: bool) -> Result<()> {
        if has_skipped {
            self.drop_repeated_lines();
            self.files.watch.trail.on_skipped();
        }
        match self.files.following.as_ref().map(|it| it.on_loop(has_skipped)) {
            Some(Err(path)) => self.refuse_once(&path, "keeps it open while it skips steps"),
            _ => Ok(()),
        }
    }

    pub(in crate::job) fn before_restart_point(&mut self) {
        let Some((issued, accepted)) = self.session().map(|it| (it.issued(), it.accepted())) else {
            return;
        };
        self.settle_files();
        let Files { following, points, .. } = &mut self.files;
        while points.get(1).is_some_and(|it| it.0 < accepted) {
            points.pop_front();
        }
        let logged = points.front().filter(|it| it.0 < accepted).map_or(0, |it| it.1);
        following.iter().for_each(|it| it.before_point(logged));
        points.push_back((issued, moment_of(self.iteration)));
    }

    /// Notes that a log had this length after the steps that this driver skips.
    pub fn note_skipped_lines(&mut self, path: &str, len: u64) {
        self.drop_repeated_lines();
        self.files.watch.trail.expect_repeats(path, len);
    }

    /// Drops what this driver has added to its logs again. Returns those that may get more such
    /// lines, each with the length that it would have after an unbroken run.
    pub fn drop_repeated_lines(&mut self) -> Vec<(String, u64)> {
        let Files { known, watch, .. } = &self.files;
        watch.trail.drop_repeats(|path| {
            let uses = known.path(path);
            uses.is_read || uses.changed.is_some()
        })
    }

    pub(in crate::job) fn after_iteration(&mut self) {
        self.settle_files();
        if self.files.watch.trail.are_repeats_due() {
            self.drop_repeated_lines();
        }
    }
}
