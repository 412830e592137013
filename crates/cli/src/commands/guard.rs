//! Runs a submitted command again after its job has finished (`journal/scripts-to-their-end.md`).
//!
//! The job's tasks do not run again, so the command may not destroy what they wrote on its way back
//! to the job. The preloaded library shows each use of a path by any of its programs.

use std::ffi::OsString;
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::Command;

use rustix::io::Errno;
use stencil_client::{FileAccess, FileWatch, Spared};
use stencil_paths::{Access, Answer, Call, Handler, Observer};
use stencil_protocol::environment::GUARD_MARK_VARIABLE;

use crate::{ClusterArg, Error, Result};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    #[arg(long)]
    name: String,
    #[arg(last = true, required = true)]
    words: Vec<OsString>,
}

struct Guard {
    results: FileWatch,
    mark: PathBuf,
    spared: Spared,
}

impl Handler for Guard {
    fn on_call(&mut self, call: &Call) -> Answer {
        let access = match call.access {
            Access::Read | Access::MoveAway => FileAccess::Read,
            Access::Update => FileAccess::Update,
            Access::Replace => FileAccess::Replace,
            Access::Remove => FileAccess::Remove,
            _ => return Answer::Proceed,
        };
        if !self.results.protects(&call.path.to_string_lossy()) {
            return Answer::Proceed;
        }
        if let Ok(mark) = self.mark.metadata() {
            let Some(why) = self.spared.denial(&call.path, access, mark.len() > 0) else {
                return Answer::Proceed;
            };
            eprintln!("error: {why}");
        } else if call.access == Access::Read || call.path.symlink_metadata().is_err() {
            return Answer::Proceed;
        } else if self.spared.add(&call.path) {
            eprintln!(
                "warning: the command is being run again, so it may not remove or overwrite \
                 `{}`: that holds results of its job which a rerun does not write again. \
                 Clear results before you submit the command, and not in it",
                call.path.display()
            );
        }
        Answer::Deny(Errno::ACCESS.raw_os_error())
    }
}

/// Exits as the command does, and as a shell would if a signal ends that.
pub(crate) fn run(args: Args) -> Result<()> {
    let failed = |error| Error::failed(format!("cannot run the command again: {error}"));
    let results = FileWatch::default();
    results.protect(args.cluster.connect()?.results(&args.name, true)?);
    let mark = args.cluster.folder.join("guard-mark");
    _ = std::fs::remove_file(&mark);
    let mut command = Command::new(&args.words[0]);
    command.args(&args.words[1..]).env(GUARD_MARK_VARIABLE, &mark);
    let guard = Guard { results, mark, spared: Spared::default() };
    let observer = Observer::start_required(guard).map_err(failed)?;
    if !observer.observe_process() {
        return Err(failed(std::io::Error::other("its uses of files cannot be observed")));
    }
    let status = command.status().map_err(failed)?;
    std::process::exit(status.code().unwrap_or_else(|| 128 + status.signal().unwrap_or(0)))
}
