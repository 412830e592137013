//! The `stencil` command.

mod allocator;

// It takes a third off the CPU that a patch costs: see journal/patch-cost.md.
#[global_allocator]
static ALLOCATOR: allocator::Allocator = allocator::Allocator;

fn main() -> std::process::ExitCode {
    stencil_cli::main(std::env::args_os(), stencil_cli::Registry::default()).into()
}
