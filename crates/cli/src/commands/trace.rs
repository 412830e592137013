//! `stencil trace`, which writes the Trace Event format that Perfetto opens.

use std::collections::BTreeSet;
use std::fs::Permissions;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use serde_json::json;
use stencil_client::words::count;
use stencil_model::Iteration;
use stencil_protocol::WorkerName;
use stencil_protocol::trace::{TRACE_MS_MAX, Trace, Window};

use crate::{ClusterArg, Context, Error, Result};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The job's name
    name: String,
    /// How long to record
    #[arg(long, default_value_t = 1.0, value_parser = seconds)]
    seconds: f64,
    /// Wait for this iteration, and start there [default: start now]
    #[arg(long, value_name = "N")]
    from_iteration: Option<u64>,
    /// Record only these workers, such as m0/0,m3/1 [default: all]
    #[arg(long, value_name = "WORKERS", value_delimiter = ',', value_parser = super::options::worker_name)]
    only: Vec<WorkerName>,
    /// The file to write [default: NAME.trace.json]
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    #[command(flatten)]
    cluster: ClusterArg,
}

pub(crate) fn run(mut args: Args, context: &Context) -> Result<()> {
    let path = args.output.unwrap_or_else(|| format!("{}.trace.json", args.name).into());
    let unwritable = |error| Error::bad_input(format!("cannot write {}: {error}", path.display()));
    let folder = path.parent().filter(|folder| *folder != Path::new("")).unwrap_or(Path::new("."));
    // The umask decides who may read it, as for any other file.
    let file =
        tempfile::Builder::new().permissions(Permissions::from_mode(0o666)).tempfile_in(folder);
    let file = file.map_err(unwritable)?;

    let from = Iteration(args.from_iteration.unwrap_or(0));
    let window = Window { from, duration_ms: (args.seconds * 1e3).ceil() as u32 };
    args.only.sort();
    args.only.dedup();
    let mut traces = Vec::new();
    let keep = |worker: &WorkerName, trace| traces.push((worker.clone(), trace));
    let silent = args.cluster.connect()?.trace(&args.name, window, args.only, keep)?;
    if traces.is_empty() {
        return Err(Error::failed("no worker answered, since the leader changed; try again"));
    }
    traces.sort_by(|a, b| a.0.cmp(&b.0));
    write(BufWriter::new(file.as_file()), &traces).map_err(unwritable)?;
    file.persist(&path).map_err(|error| unwritable(error.error))?;

    let is_cut_short = traces.iter().any(|(_, trace)| trace.is_cut_short);
    if is_cut_short {
        context.note(
            "The buffers filled up early. For a longer window, name some workers with --only.",
        );
    }
    if !silent.is_empty() {
        context.note(format_args!("{} did not answer.", count(silent.len() as u32, "worker")));
    }
    let tasks: usize = traces.iter().map(|(_, trace)| trace.spans.len()).sum();
    let summary = json!({
        "file": path.display().to_string(), "tasks": tasks, "workers": traces.len(),
        "silent": silent.len(), "cut_short": is_cut_short,
    });
    context.emit(&summary, || {
        format!("Wrote {tasks} tasks to {}. Open it at https://ui.perfetto.dev.", path.display())
    });
    Ok(())
}

/// A worker becomes a process, and a core one of its threads.
fn write(mut out: impl Write, traces: &[(WorkerName, Trace)]) -> io::Result<()> {
    let opened = traces.iter().map(|(_, trace)| trace).filter(|trace| !trace.spans.is_empty());
    let zero_us = opened.map(|trace| trace.opened_us).min().unwrap_or(0);
    writeln!(out, "{{\"traceEvents\":[")?;
    let mut separator = "";
    let mut emit = |event: serde_json::Value| {
        writeln!(out, "{}{event}", std::mem::replace(&mut separator, ","))
    };
    let mut tid = traces.len();
    for (pid, (worker, trace)) in (1..).zip(traces) {
        let name = json!({ "name": format!("worker {worker}") });
        emit(json!({ "ph": "M", "name": "process_name", "pid": pid, "args": name }))?;
        let offset_us = trace.opened_us.saturating_sub(zero_us) as f64;
        for core in trace.spans.iter().map(|span| span.core).collect::<BTreeSet<_>>() {
            tid += 1;
            let name = json!({ "name": format!("core {core}") });
            emit(
                json!({ "ph": "M", "name": "thread_name", "pid": pid, "tid": tid, "args": name }),
            )?;
            for span in trace.spans.iter().filter(|span| span.core == core) {
                emit(json!({
                    "ph": "X", "name": trace.kernels.get(span.kernel as usize),
                    "pid": pid, "tid": tid,
                    "ts": offset_us + span.start_ns as f64 / 1e3,
                    "dur": span.duration_ns as f64 / 1e3,
                    "args": { "partition": span.partition, "iteration": span.iteration },
                }))?;
            }
        }
    }
    writeln!(out, "]}}")?;
    out.flush()
}

fn seconds(text: &str) -> std::result::Result<f64, String> {
    let most = f64::from(TRACE_MS_MAX) / 1e3;
    let seconds = text.parse().ok().filter(|seconds| (0.001..=most).contains(seconds));
    seconds.ok_or(format!("it must be a number from 0.001 to {most}"))
}
