//! `stencil mpicc`, `stencil mpicxx` and `stencil mpif90`.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;

use stencil_mpi_build::Compiler;
pub(super) use stencil_mpi_build::Language;

use crate::{Error, Result, private_folder};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Print the folder of mpi.h and mpif.h, for a build that runs its own preprocessor
    #[arg(long)]
    include_folder: bool,
    /// The compiler's arguments. With -show among them, print its command line instead
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<OsString>,
}

pub(super) fn run(mut args: Args, language: Language) -> Result<()> {
    let cache = std::env::var_os("XDG_CACHE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    let cache = cache.or_else(|| Some(std::env::home_dir()?.join(".cache")));
    let cache = cache.ok_or_else(|| Error::bad_input("set HOME or XDG_CACHE_HOME"))?;
    let cache = private_folder(&cache.join("stencil-mpi"))?;
    let compiler = Compiler::prepare(language, &cache).map_err(Error::bad_input)?;
    let only_shows = args.arguments.extract_if(.., |it| it == "-show").count() > 0;
    let mut command = compiler.command(&args.arguments).map_err(Error::bad_input)?;
    let program = command.get_program().display().to_string();
    if args.include_folder {
        println!("{}", compiler.include_folder().display());
    } else if only_shows {
        println!(
            "{}",
            command.get_args().fold(program, |line, it| format!("{line} {}", it.display()))
        );
    } else {
        return Err(Error::bad_input(format!("cannot run {program}: {}", command.exec())));
    }
    Ok(())
}
