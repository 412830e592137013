//! The `stencil` command.

#[global_allocator]
static ALLOCATOR: stencil_cli::Allocator = stencil_cli::Allocator;

fn main() -> std::process::ExitCode {
    stencil_cli::main(std::env::args_os(), stencil_cli::Registry::default()).into()
}
