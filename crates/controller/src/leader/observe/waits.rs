//! Describes what workers say that they wait for.

use stencil_protocol::RankId;
use stencil_protocol::worker::{Cause, Wait};

use crate::state::Job;

pub fn name_of(job: &Job, rank: RankId) -> String {
    job.allocation.get(rank).map_or("a former worker".into(), |rank| rank.info.name.to_string())
}

pub fn describe(job: &Job, rank: RankId, wait: &Wait) -> String {
    let name = |rank: &RankId| name_of(job, *rank);
    let who = match wait.partition {
        Some(partition) => format!("partition {partition} on worker {}", name(&rank)),
        None => format!("worker {}", name(&rank)),
    };
    let kernel = wait.kernel.as_ref().map_or("a kernel".into(), |kernel| format!("`{kernel}`"));
    let what = match &wait.cause {
        Cause::Running | Cause::Resident => format!("is running {kernel}"),
        Cause::Core => format!("waits for a core to run {kernel}"),
        Cause::Halo { field, partition: from, rank: on } => {
            format!("waits for a halo of `{field}` from partition {from} on worker {}", name(on))
        }
        Cause::Value => format!("waits for a reduced value to run {kernel}"),
        Cause::Reduction(on) => format!("waits for worker {} in a reduction", name(on)),
        Cause::Move(from) => format!("waits for its data to move from worker {}", name(from)),
        Cause::Restore => "is being restored from the checkpoint".into(),
        Cause::Grant => "waits for the controller's next grant".into(),
    };
    format!("{who}, which {what}")
}
