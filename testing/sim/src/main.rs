//! Runs a range of seeds, or one seed with a trace.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;
use stencil_sim::{Setup, run, sweep};

/// Simulate Stencil clusters under faults, and check every promise.
#[derive(Parser)]
struct Args {
    /// The first seed.
    seed: u64,
    /// Run this many seeds, and print counts. Without it, run one and print its trace.
    #[arg(long)]
    count: Option<u64>,
    /// How many threads to run them on [default: one for each core].
    #[arg(long, requires = "count")]
    threads: Option<usize>,
    /// Stop once this many have failed.
    #[arg(long, default_value_t = 20)]
    failures_max: usize,
    /// Trace the frames between workers too.
    #[arg(long, conflicts_with = "count")]
    frames: bool,
    /// Write the history to this file.
    #[arg(long, conflicts_with = "count")]
    history: Option<PathBuf>,
}

fn main() -> std::io::Result<ExitCode> {
    let Args { seed, count, threads, failures_max, frames, history } = Args::parse();
    let has_failed = if let Some(count) = count {
        let threads = threads.unwrap_or(std::thread::available_parallelism()?.get());
        let sweep = sweep(seed..seed + count, threads, failures_max);
        println!("{sweep}");
        !sweep.failures.is_empty()
    } else {
        let report = run(Setup { trace: true, trace_frames: frames, ..Setup::new(seed) });
        history.iter().try_for_each(|path| report.history.save(path))?;
        report.problems.iter().take(10).for_each(|problem| println!("PROBLEM {problem}"));
        println!("seed {seed}: {} problems", report.problems.len());
        !report.problems.is_empty()
    };
    Ok(if has_failed { ExitCode::FAILURE } else { ExitCode::SUCCESS })
}
