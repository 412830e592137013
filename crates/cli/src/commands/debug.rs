//! `stencil debug`, and the `--debug` of the commands that run a job.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{fs, io};

use serde_json::json;
use stencil_kernels::Loader;
use stencil_kernels::debug::{SavedTask, TASK_EXTENSION};
use stencil_model::KernelSource;

use super::export::utf8;
use crate::{Context, Error, Result};

/// As much as a worker's threads have, since Fortran puts whole arrays there.
const STACK_BYTES: usize = 64 << 20;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// A task that a job with --debug has saved. It holds code, so it must be one that you trust
    #[arg(value_name = "FILE.task")]
    file: PathBuf,
    /// Start neither pdb nor gdb, as when this command runs under a tool of your own
    #[arg(long)]
    no_debugger: bool,
}

pub(crate) fn run(Args { file, no_debugger }: Args, context: &Context) -> Result<()> {
    let task = SavedTask::read(&file).map_err(|error| {
        Error::bad_input(format!("{} is no task that this release saved: {error}", file.display()))
    })?;
    if !no_debugger {
        let mut command = context.program.command();
        if let KernelSource::Python(_) = task.kernel().source {
            command.env("STENCIL_STEP_INTO_KERNEL", "1");
        } else {
            let stop = format!("tbreak {}", task.kernel().name);
            command = Command::new("gdb");
            command.args(["-q", "-ex", "set breakpoint pending on", "-ex", &stop, "-ex", "run"]);
            command.arg("--args").args(context.program.words());
        }
        let error = command.args(["debug", "--no-debugger", "--"]).arg(file).exec();
        let program = command.get_program().display();
        return Err(Error::failed(format!("cannot start {program}: {error}; try --no-debugger")));
    }
    let loader = Loader::for_reference(context.kernels.clone());
    let thread = std::thread::Builder::new().stack_size(STACK_BYTES);
    let thread = thread.spawn(move || task.run(&loader)).map_err(Error::failed)?;
    let (place, found) = thread.join().expect("tasks catch panics").map_err(Error::failed)?;
    context.emit(&json!({ "task": place, "non_finite": found }), || {
        found
            .iter()
            .fold(format!("The {place} ran to its end."), |text, it| format!("{text}\n{it}"))
    });
    Ok(())
}

#[derive(clap::Args)]
pub(crate) struct DebugArg {
    /// Save the task that fails, and the first that makes each field NaN or infinite, for `stencil
    /// debug`. Every machine must reach the folder. Tasks are slower, since each is watched
    #[arg(long, value_name = "DIR", num_args = 0..=1, require_equals = true)]
    #[arg(default_missing_value = "saved-tasks")]
    debug: Option<PathBuf>,
}

impl DebugArg {
    /// Makes the folder if one is wanted, removes the tasks of an earlier run, and returns its full path.
    pub fn prepare(&self) -> Result<Option<String>> {
        let Some(folder) = &self.debug else { return Ok(None) };
        let unusable =
            |error| Error::bad_input(format!("cannot use {}: {error}", folder.display()));
        utf8(&without_tasks(folder).map_err(unusable)?).map(Some)
    }
}

fn without_tasks(folder: &Path) -> io::Result<PathBuf> {
    fs::create_dir_all(folder)?;
    let files = fs::read_dir(folder)?.flatten().map(|entry| entry.path());
    files
        .filter(|it| it.extension() == Some(TASK_EXTENSION.as_ref()))
        .try_for_each(fs::remove_file)?;
    std::path::absolute(folder)
}
