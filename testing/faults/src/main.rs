//! The `stencil-lab` command.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use clap::Parser;
use stencil_cli::Program;
use stencil_faults::measure::{Benchmark, measure};
use stencil_faults::{AS_STENCIL, check, disks, kernels, lab, record};

/// Audits a running cluster against Stencil's promises. See docs/testing.md.
#[derive(Parser)]
enum Command {
    /// Load the cluster, and log what its clients send and get
    Record {
        /// The cluster's folder
        #[arg(long, value_name = "DIR")]
        cluster: PathBuf,
        /// Where to write history-SEED.jsonl
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
        /// When to stop making work, unless a file `stop` appears in `--out` first. Every fault
        /// should be healed soon after
        #[arg(long)]
        seconds: u64,
        #[command(flatten)]
        load: record::Load,
    },
    /// Log the checkpoint copies of one node, until killed. Start it again after a power loss
    Disks {
        /// The node's data folder, which need not exist yet
        #[arg(long, value_name = "DIR")]
        data: PathBuf,
        /// The node's machine name
        #[arg(long)]
        machine: String,
        /// Where to append to disks-MACHINE.jsonl
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// Hold the logs against the promises. Exits with 1 if one is broken
    Check {
        /// Searched to any depth for history-*.jsonl, disks-*.jsonl and faults*.log
        #[arg(required = true, value_name = "DIR")]
        folders: Vec<PathBuf>,
        /// How far the machines' clocks may disagree
        #[arg(long, default_value_t = 100)]
        skew_ms: u64,
        /// Some clocks were set wrong by whole days. The recording must be shorter than one
        #[arg(long)]
        wrong_days: bool,
    },
    /// Time a fault on a cluster of its own, on this host
    Measure {
        benchmark: Benchmark,
        /// The state of each partition
        #[arg(long, default_value_t = 8192)]
        partition_bytes: u64,
        /// For the cluster's disks. Its subfolder `lab` is emptied
        #[arg(long, value_name = "DIR")]
        scratch: PathBuf,
    },
}

fn main() -> anyhow::Result<ExitCode> {
    if std::env::args().nth(1).as_deref() == Some(AS_STENCIL) {
        let this = Program::new([std::env::current_exe()?, AS_STENCIL.into()]);
        let args = std::env::args_os().skip(1);
        return Ok(stencil_cli::main_as(this, args, kernels::registry()).into());
    }
    match Command::parse() {
        Command::Record { cluster, out, seconds, load } => {
            let recording = record::Recording::start(&cluster, &out, load)?;
            let end = Instant::now() + Duration::from_secs(seconds);
            while Instant::now() < end && !out.join("stop").exists() {
                std::thread::sleep(Duration::from_millis(100));
            }
            recording.finish();
        }
        Command::Disks { data, machine, out } => {
            disks::watch(&data, &machine, &out, &AtomicBool::new(false))?;
        }
        Command::Check { folders, skew_ms, wrong_days } => {
            let report =
                check::check(&folders, check::Clocks { skew_us: skew_ms * 1000, wrong_days })?;
            println!("{report}");
            return Ok(ExitCode::from(u8::from(!report.verdict.is_ok())));
        }
        Command::Measure { benchmark, partition_bytes, scratch } if lab::is_inside() => {
            println!("{}", measure(benchmark, partition_bytes, &scratch.join("lab"))?);
        }
        Command::Measure { .. } => {
            let sandbox = lab::Sandbox::find();
            anyhow::ensure!(
                sandbox.has_namespaces(),
                "this needs nftables, iproute2 and namespaces"
            );
            let status = sandbox.command().args(std::env::args_os().skip(1)).status()?;
            return Ok(ExitCode::from(u8::from(!status.success())));
        }
    }
    Ok(ExitCode::SUCCESS)
}
