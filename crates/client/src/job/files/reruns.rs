//! Tells the [`Rewind`] and the [repeated logs](super::repeats) how far the driver has come.

use std::sync::Arc;

use stencil_model::Iteration;

use super::trail::moment_of;
use super::{Files, Rewind};
use crate::{Job, Result};

impl Job {
    /// Keeps copies of the driver's files for its reruns, and puts back those of earlier drivers.
    /// Call it before [`Job::watch_files`].
    pub fn rewind_files(&mut self, rewind: &Arc<Rewind>) -> Result<()> {
        let past = self.backend()?.past();
        let export = past.origin.as_ref().map(|it| &it.contents.description);
        let cut = export.filter(|it| it.restart_point.is_some()).map(|it| Iteration(it.iteration));
        let ahead = past.newest_point.as_ref().map(|it| it.at.iteration).or(cut).map(moment_of);
        let exported = export.and_then(|it| it.author).map(|[job, _]| job);
        let is_rerun = self.driver_number()?.number > 1;
        let job = self.incarnation().map(|it| (it.0, &self.files.watch));
        match rewind.open(job, exported, is_rerun, ahead.filter(|&it| it > 0)) {
            Ok(following) => self.files.following = following,
            Err(path) => self.refuse_once(&path, "has begun another job")?,
        }
        Ok(())
    }

    /// How far the script has come. It grows with each op and each iteration.
    pub fn moment(&self) -> u64 {
        self.files.watch.trail.moment()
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
            Some(Err(path)) => {
                self.refuse_once(&path, "skips steps whose changes cannot be given to it")
            }
            _ => Ok(()),
        }
    }

    pub(in crate::job) fn before_restart_point(&mut self) {
        let Some((issued, settled)) = self.session().map(|it| (it.issued(), it.settled())) else {
            return;
        };
        self.settle_files();
        let Files { following, points, .. } = &mut self.files;
        while points.get(1).is_some_and(|it| it.0 < settled) {
            points.pop_front();
        }
        let committed = points.front().filter(|it| it.0 < settled).map_or(0, |it| it.1);
        following.iter().for_each(|it| it.before_point(committed));
        points.push_back((issued, moment_of(self.iteration)));
    }

    /// A resumed job may not finish before its driver knows which inputs its tasks have read.
    pub(in crate::job) fn hear_of_last_inputs(&mut self) -> Result<()> {
        if self.files.may_be_running && self.origin().is_some() && !self.is_catching_up() {
            self.cut("finish")?;
            self.backend()?.wait()?;
            self.learn_of_files();
        }
        Ok(())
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
            uses.is_read || uses.changed.is_some() || watch.exported.names(path)
        })
    }

    pub(in crate::job) fn after_iteration(&mut self) {
        self.settle_files();
        if self.files.watch.trail.are_repeats_due() {
            self.drop_repeated_lines();
        }
    }
}
