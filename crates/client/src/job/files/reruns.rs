//! How far a rerun or a resume has come.

use crate::{Job, Result};

impl Job {
    /// How far the script has come. It grows with each op and each iteration.
    pub fn moment(&self) -> u64 {
        self.files.watch.trail.moment()
    }

    /// Whether an earlier driver may have done what the script does now, if only after its last call.
    pub fn may_be_repeating(&self) -> bool {
        self.session().is_some_and(|it| it.repeated_until().is_some())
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
}
