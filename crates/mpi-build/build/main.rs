//! Generates MPI's bindings from the calls' signatures, and builds the library that models link to.

mod c;
mod fortran;
mod signatures;
mod symbols;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs};

type Result<T = ()> = std::result::Result<T, Box<dyn std::error::Error>>;

fn main() -> Result {
    // This script depends on the library's crates, so Cargo also runs it when one of them changes.
    println!("cargo::rerun-if-changed=build");
    let out = PathBuf::from(env::var("OUT_DIR")?);
    let calls = signatures::read(Path::new("../mpi-calls/src/calls"))?;
    fs::write(out.join("mpi.h"), c::header(&calls))?;
    fs::write(out.join("mpif.h"), fortran::header(&calls))?;
    fs::write(out.join("mpi.f90"), fortran::module(&calls, fortran::Handles::Integers))?;
    fs::write(out.join("mpi_f08.f90"), fortran::module(&calls, fortran::Handles::Types))?;
    fs::write(out.join("symbols.rs"), String::from_iter(calls.iter().map(symbols::define)))?;
    build_library(&out)
}

/// Makes an archive of one object, which link-time optimisation has joined with Rust's library.
/// Cargo's own archive would also bring functions such as `cbrt`, which would replace the model's.
fn build_library(out: &Path) -> Result {
    let object = out.join("compiled.o");
    let mut cargo = Command::new(env::var("CARGO")?);
    cargo.args(["rustc", "--package=stencil-mpi-calls", "--offline"]);
    cargo.args([
        "--crate-type=staticlib",
        "--profile=mpi-library",
        "--target",
        &env::var("TARGET")?,
    ]);
    cargo.arg("--target-dir").arg(out.join("target"));
    cargo.args(["--", "--cfg=mpi_library"]).arg(format!("--emit=obj={}", object.display()));
    cargo.env("STENCIL_MPI_SYMBOLS", out.join("symbols.rs")).env_remove("RUSTC_WORKSPACE_WRAPPER");
    run(&mut cargo)?;
    let object = rename_symbols(&object)?;
    run(Command::new("ar").arg("crsD").arg(out.join("libstencil_mpi.a")).arg(object))
}

/// Copies the object, with its calls renamed as `heap.rs` and `system_clocks.rs` in `mpi-calls` describe.
fn rename_symbols(object: &Path) -> Result<PathBuf> {
    let (mut objcopy, copy) = (Command::new("objcopy"), object.with_file_name("stencil_mpi.o"));
    for name in "opendir fdopendir dirfd readdir64 closedir realpath free clock_gettime".split(' ')
    {
        objcopy.arg(format!("--redefine-sym={name}=stencil_mpi_{name}"));
        objcopy.arg(format!("--redefine-sym=stencil_mpi_plain_{name}={name}"));
    }
    for name in ["clock_gettime", "gettimeofday", "time", "clock", "getrusage", "system"] {
        objcopy.arg(format!("--weaken-symbol={name}"));
    }
    run(objcopy.arg(object).arg(&copy)).map(|()| copy)
}

fn run(command: &mut Command) -> Result {
    if command.status()?.success() { Ok(()) } else { Err(format!("{command:?} failed").into()) }
}
