//! `stencil why`.

mod account;

use std::time::Duration;

use serde_json::json;
use stencil_client::words::size;
use stencil_protocol::status_snapshot::{KernelTime, WorkerMemory};

use super::options::JobArg;
use crate::{Context, Result, table};

/// How long workers are given to say what their kernels cost.
const ANSWER_DELAY: Duration = Duration::from_millis(250);
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(2);
/// The text shows only the costliest kernels and the fullest workers. JSON has them all.
const ROWS_MAX: usize = 8;

pub(crate) fn run(job: JobArg, context: &Context) -> Result<()> {
    let cluster = job.cluster.connect()?;
    let why = cluster.why(&job.name)?;
    // The first snapshot has the leader ask the workers, and the second brings their answers.
    // Without a leader there are no tables.
    let cluster = cluster.with_timeout(SNAPSHOT_TIMEOUT);
    let snapshot = cluster.status_snapshot(&job.name, None).and_then(|first| {
        std::thread::sleep(ANSWER_DELAY);
        cluster.status_snapshot(&job.name, Some(first.known))
    });
    let (account, kernels, memory) =
        &snapshot.map(|it| (it.account, it.kernels, it.memory)).unwrap_or_default();
    let answer = json!({ "job": job.name, "why": why, "account": account, "kernels": kernels, "memory": memory });
    context.emit(&answer, || {
        let tables =
            [account.as_ref().map(account::render), kernel_table(kernels), memory_table(memory)];
        tables.into_iter().flatten().fold(why, |text, table| format!("{text}\n\n{table}"))
    });
    Ok(())
}

fn kernel_table(kernels: &[KernelTime]) -> Option<String> {
    let total_ns: f64 = kernels.iter().map(|time| time.iteration_ns as f64).sum();
    let rows = kernels.iter().take(ROWS_MAX).map(|KernelTime { kernel, iteration_ns }| {
        let share = format!("{:.1}%", 100.0 * *iteration_ns as f64 / total_ns);
        [kernel.clone(), share, format!("{:.1?}", Duration::from_nanos(*iteration_ns))]
    });
    let header = ["KERNEL", "OF TASK TIME", "A WORKER AND ITERATION"];
    (total_ns > 0.0).then(|| table::render(header, rows))
}

fn memory_table(workers: &[WorkerMemory]) -> Option<String> {
    let rows = workers.iter().take(ROWS_MAX).map(|each| {
        let resident =
            table::optional((each.resident_bytes > 0).then(|| size(each.resident_bytes)));
        [each.worker.clone(), resident, size(each.field_bytes), size(each.field_bytes_max)]
    });
    let header = ["WORKER", "MEMORY", "FIELDS", "LIMIT ON FIELDS"];
    (!workers.is_empty()).then(|| table::render(header, rows))
}
