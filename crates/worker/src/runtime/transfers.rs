//! Writes and reads checkpoints in the background.

use stencil_checkpoint::{read_packs, write_shard};
use stencil_net::Access;
use stencil_protocol::worker::{PackRead, ShardWrite};
use stencil_protocol::{JobId, Timeouts};
use tokio::runtime::{Builder, Handle};
use tokio::task::AbortHandle;

use crate::{PacksRead, ShardData};

const THREADS_MAX: usize = 4;

pub struct Transfers {
    access: Access,
    timeouts: Timeouts,
    runtime: Handle,
    save: Option<AbortHandle>,
    restore: Option<AbortHandle>,
}

impl Transfers {
    pub fn new(access: Access, timeouts: Timeouts, cores: usize) -> std::io::Result<Self> {
        // A worker may have more cores than CPUs. More threads would only delay the node's heartbeat.
        let cpus = std::thread::available_parallelism().map_or(cores, usize::from);
        let runtime = Builder::new_multi_thread()
            .worker_threads(THREADS_MAX.min(cores).min(cpus))
            .thread_name("checkpoints")
            .enable_all()
            .build()?;
        let handle = runtime.handle().clone();
        // It serves until the process ends. To drop it would block, which an async caller may not.
        std::mem::forget(runtime);
        Ok(Self { access, timeouts, runtime: handle, save: None, restore: None })
    }

    pub fn save(
        &mut self,
        job: JobId,
        write: ShardWrite,
        data: ShardData,
        on_failure: impl FnOnce(String) + Send + 'static,
    ) {
        let (access, timeouts) = (self.access.clone(), self.timeouts);
        // The controller orders a checkpoint only when the one before is saved or given up.
        // A read goes on: a move may be waiting for it.
        self.save.take().iter().for_each(AbortHandle::abort);
        let save = self.runtime.spawn(async move {
            let outcome = write_shard(&access, timeouts, job, &write, data).await;
            outcome.unwrap_or_else(|error| on_failure(error.to_string()))
        });
        self.save = Some(save.abort_handle());
    }

    pub fn restore(&mut self, reads: Vec<PackRead>, then: impl FnOnce(PacksRead) + Send + 'static) {
        let (access, timeouts) = (self.access.clone(), self.timeouts);
        let restore = async move { then(read_packs(&access, timeouts, &reads).await) };
        self.restore = Some(self.runtime.spawn(restore).abort_handle());
    }

    /// Runs `then` on a thread that no task holds up.
    pub fn soon(&self, then: impl FnOnce() + Send + 'static) {
        self.runtime.spawn(async move { then() });
    }

    /// Runs `work` on a thread that holds up nothing else. A core must not start that thread, which
    /// would be pinned to the same CPU.
    pub fn slowly(&self, work: impl FnOnce() + Send + 'static) {
        self.soon(|| _ = tokio::task::spawn_blocking(work));
    }

    pub fn cancel(&mut self, keep_saving: bool) {
        self.restore.take().iter().for_each(AbortHandle::abort);
        if let Some(save) = self.save.take().filter(|_| !keep_saving) {
            save.abort();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::sync::mpsc;

    use stencil_model::{FieldId, PartitionId};
    use stencil_protocol::{CheckpointId, PackId, ShardId};

    use super::*;

    #[test]
    fn a_read_for_a_move_ends_although_a_save_begins_meanwhile() {
        let (access, _) = Access::generate().unwrap();
        let mut transfers = Transfers::new(access, Timeouts::default(), 1).unwrap();
        let (job, checkpoint) = (JobId(0), CheckpointId(1));
        let pack = PackId { job, checkpoint, shard: ShardId(0), field: FieldId(0) };
        let silent = TcpListener::bind("127.0.0.1:0").unwrap();
        let (partitions, holders) = (vec![PartitionId(0)], vec![silent.local_addr().unwrap()]);
        let read = PackRead { pack, partitions, holders, is_first_own: false };
        let (tell, outcome) = mpsc::channel();
        transfers.restore(vec![read], move |read| tell.send(read.err()).unwrap());
        transfers.save(job, ShardWrite::default(), Vec::new(), drop);
        drop(silent);
        assert_eq!(outcome.recv(), Ok(Some(pack)));
    }
}
