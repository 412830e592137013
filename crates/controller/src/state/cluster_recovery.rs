//! Carries on from a log that may lack the cluster's last commits, after `stencil recover`.
//!
//! Workers may have run orders that this log never saw, and stores may hold packs under ids that it
//! would give out again. So every counter jumps to the wall clock, which is beyond any value that
//! an earlier history can have reached, and every running job rolls back.

use stencil_protocol::CheckpointId;

use super::{Applying, Job, Rollback, State};

impl State {
    pub(super) fn recover(&mut self, cx: &mut Applying) {
        self.next_job.0 = self.next_job.0.max(cx.time_ms);
        self.shelf.iter_mut().for_each(|job| skip_ids(job, cx));
        for id in self.live.keys().copied().collect::<Vec<_>>() {
            self.change_job(id, cx, |job, cx| {
                skip_ids(job, cx);
                if job.started {
                    let reason = "the cluster was recovered from one controller's log".into();
                    job.roll_back(
                        Rollback { lost: [].into(), new_workers: Vec::new(), reason },
                        cx,
                    );
                }
            });
        }
    }
}

fn skip_ids(job: &mut Job, cx: &Applying) {
    job.attempt.0 = job.attempt.0.max((cx.time_ms / 1000) as u32);
    job.manifest.skip_ids_below(CheckpointId(cx.time_ms));
}
