//! `stencil completions`.

use clap::CommandFactory;

use super::CommandLine;
use crate::Result;
use crate::context::print_line;

#[derive(clap::Args)]
#[command(after_help = "For bash, add to ~/.bashrc:  source <(stencil completions bash)")]
pub(crate) struct Args {
    /// The shell
    shell: clap_complete::Shell,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut CommandLine::command(), "stencil", &mut script);
    print_line(String::from_utf8_lossy(&script).trim_end());
    Ok(())
}
