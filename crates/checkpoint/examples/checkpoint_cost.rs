//! Measures what saving and restoring one worker's shard costs, over loopback to three stores.
//!
//! `checkpoint_cost FOLDER [PARTITIONS] [KIB_EACH] [DEADLINE_MS] [ROUNDS]`. The CPU time is that of the
//! whole process, so of the writer and all three holders, but not of the kernel's own threads.

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use rustix::time::{ClockId, clock_gettime};
use stencil_checkpoint::{StoreServer, plain_write, read_packs, write_shard};
use stencil_model::{Buffer, FieldId, PartitionId};
use stencil_net::Access;
use stencil_protocol::node::StoreOrder;
use stencil_protocol::worker::{PackRead, ShardWrite};
use stencil_protocol::{CheckpointId, JobId, PackId, ShardId};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let args: Vec<_> = std::env::args().collect();
    let number = |at: usize, default| args.get(at).map_or(Ok(default), |arg| arg.parse::<u32>());
    let folder = tempfile::tempdir_in(Path::new(args.get(1).ok_or("name a folder")?))?;
    let (count, bytes) = (number(2, 20)?, number(3, 16 << 10)? as usize * 1024);
    let gib = f64::from(count) * bytes as f64 / f64::from(1 << 30);
    let (access, _) = Access::generate()?;
    let mut stores = Vec::new();
    for name in ["a", "b", "c"] {
        let path = folder.path().join(name);
        stores.push(StoreServer::start(&path, "127.0.0.1:0".parse()?, &access).await?);
    }
    let holders: Vec<_> = stores.iter().map(StoreServer::local_addr).collect();
    let fill = |id| (PartitionId(id), Arc::new(Buffer::from(&vec![id as u8 | 1; bytes][..])));
    let state: Vec<_> = (0..count).map(fill).collect();
    let (job, shard, field) = (JobId(1), ShardId(0), FieldId(0));
    let mut saved = None;
    for checkpoint in (0..number(5, 3)?.into()).map(CheckpointId) {
        let write = plain_write(checkpoint, shard, vec![field], &holders);
        let write = ShardWrite { deadline_ms: number(4, 0)?, ..write };
        measure(
            "save",
            gib,
            write_shard(&access, Default::default(), job, &write, vec![(field, state.clone())]),
        )
        .await?;
        let old = saved.replace(PackId { job, checkpoint, shard, field });
        stores.iter().for_each(|store| store.obey(StoreOrder::Delete(old.into_iter().collect())));
    }
    let partitions = (0..count).map(PartitionId).collect();
    let read =
        [PackRead { pack: saved.ok_or("no rounds")?, partitions, holders, is_first_own: true }];
    measure("restore", gib, read_packs(&access, Default::default(), &read))
        .await
        .map_err(|_| "unreadable")?;
    Ok(())
}

async fn measure<T>(what: &str, gib: f64, work: impl Future<Output = T>) -> T {
    let cpu_s = || {
        let time = clock_gettime(ClockId::ProcessCPUTime);
        time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
    };
    let (began, cpu_before_s) = (Instant::now(), cpu_s());
    let outcome = work.await;
    let (wall_s, per_gib) = (began.elapsed().as_secs_f64(), (cpu_s() - cpu_before_s) / gib);
    println!("{what}: {wall_s:.2} s, {per_gib:.2} CPU s/GiB");
    outcome
}
