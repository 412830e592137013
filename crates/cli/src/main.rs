//! The `stencil` command.

// It takes a third off the CPU that a patch costs: see journal/patch-cost.md.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> std::process::ExitCode {
    stencil_cli::main(std::env::args_os(), stencil_cli::Registry::default()).into()
}
