//! The subcommands. Each has its options and a `run` in a file of its own.

mod bench;
mod completions;

use std::path::PathBuf;

use crate::{Context, Result, logging};

const EXIT_CODES: &str = "\
Exit codes: 0 done, 1 job failed, 2 bad input, 3 refused, 4 outcome unknown (retry with --key).";

/// Runs iterative jobs of very many tiny tasks on a cluster, to bit-exact results.
#[derive(clap::Parser)]
#[command(name = "stencil", bin_name = "stencil", version, after_help = EXIT_CODES)]
pub(crate) struct CommandLine {
    /// Print only JSON, one object a line
    #[arg(long, global = true, help_heading = "General")]
    pub json: bool,
    /// A TOML file of defaults [env: STENCIL_CONFIG] [default: ~/.config/stencil/config.toml]
    #[arg(long, global = true, value_name = "FILE", help_heading = "General")]
    config: Option<PathBuf>,
    #[command(subcommand)]
    pub command: Command,
}

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Run a benchmark
    #[command(subcommand)]
    Bench(bench::Bench),
    /// Print a completion script for a shell
    Completions(completions::Args),
}

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
        logging::to_terminal();
        match self {
            Self::Bench(bench) => bench.run(context),
            Self::Completions(args) => completions::run(args),
        }
    }
}
