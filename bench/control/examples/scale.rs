//! `stencil bench scale` alone, which builds much sooner than the whole command, for profiling.

use clap::Parser;
use stencil_control_bench::{Result, scale};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    args: scale::Args,
}

fn main() -> Result<()> {
    println!("{}", scale::run(Command::parse().args)?);
    Ok(())
}
