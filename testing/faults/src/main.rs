//! The `stencil-lab` command: the program that a lab's processes run, and the benchmarks of faults.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::Parser;
use stencil_cli::Program;
use stencil_faults::measure::{Benchmark, measure};
use stencil_faults::{AS_STENCIL, kernels, lab};

/// Measures what faults cost. See bench/recovery.sh.
#[derive(Parser)]
enum Command {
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
