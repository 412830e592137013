//! Gives jobs ids that no other log gives (`journal/which-log.md`).
//!
//! Workers, stores and nodes outlive a log that is emptied, restored or recovered, and know jobs only by
//! their ids. So each leader's ids begin at random, and the log answers only for those that it gave.

use stencil_protocol::JobId;

use super::State;

/// Two logs give the same id once in 70,000 million jobs. Ids stay exact in JSON's doubles until
/// 130,000 leaders have each begun a job.
pub(super) const JOB_ID_JUMP_BITS: u32 = 36;

impl State {
    /// Passes over so many ids.
    pub(super) fn skip_job_ids(&mut self, count: u64) {
        let first = self.take_unused_skip();
        self.next_job.0 += count;
        self.skipped_jobs.push(first..self.next_job);
    }

    /// The same, in place of any skip since the last job. So only leaders that begin jobs use ids up.
    pub(super) fn redraw_job_ids(&mut self, count: u64) {
        self.next_job = self.take_unused_skip();
        self.skip_job_ids(count);
    }

    /// Whether this log has given this id to a job.
    pub(super) fn has_given(&self, id: JobId) -> bool {
        let next_skip = self.skipped_jobs.get(self.skipped_jobs.partition_point(|it| it.end <= id));
        id < self.next_job && !next_skip.is_some_and(|it| it.contains(&id))
    }

    /// Forgets the skip that no job has followed, if there is one. Returns the id after the last job's.
    fn take_unused_skip(&mut self) -> JobId {
        let unused = self.skipped_jobs.pop_if(|it| it.end == self.next_job);
        unused.map_or(self.next_job, |it| it.start)
    }
}
