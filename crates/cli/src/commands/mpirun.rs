//! `stencil mpirun`: becomes the driver of an MPI program.

use std::ffi::OsString;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use stencil_client::Monitor;
use stencil_model::Failure;
use stencil_mpi_job::{Program, RANKS_MAX, THREAD_COUNTS};
use stencil_protocol::client::PlacementStyle;

use super::bench::job::JobArgs;
use super::resume::ResumeArg;
use crate::{Context, Error, Result};

/// Ranks get this variable without being asked, since their libraries may not be found otherwise.
const LIBRARY_PATH: &str = "LD_LIBRARY_PATH";
/// A reference run holds each rank's two streams, and the file for its images.
const FILES_PER_RANK: u64 = 3;
const ONE_THREAD: &str = "a rank is one thread, so run more ranks instead";
const NOTICE_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// How many ranks to run. There may be more than cores
    #[arg(short = 'n', long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=RANKS_MAX as i64))]
    ranks: u32,
    /// Give the ranks an environment variable, by default with its value here. May be repeated
    #[arg(short = 'x', long = "env", value_name = "NAME[=VALUE]")]
    variables: Vec<String>,
    /// The ranks' working directory, which every machine must share [default: the current one]
    #[arg(long, value_name = "DIR")]
    wdir: Option<PathBuf>,
    #[command(flatten)]
    resume: ResumeArg,
    /// A program that `stencil mpicc` or `stencil mpif90` has linked, and its arguments
    #[arg(required = true, trailing_var_arg = true, value_name = "PROGRAM")]
    command: Vec<OsString>,
    #[command(flatten)]
    job: JobArgs,
}

/// If a rank fails, this exits with that rank's code.
pub(crate) fn run(args: Args, context: &Context) -> Result<()> {
    drive(&args, args.program()?, context).inspect_err(|error| {
        if let Some(code) = stencil_mpi_job::exit_code(&error.message) {
            context.report(error);
            std::process::exit(code.into());
        }
    })
}

fn drive(args: &Args, program: Program, context: &Context) -> Result<()> {
    if args.resume.resume_from.is_some() && !args.job.outlives_command() {
        return Err(Error::bad_input("--resume-from needs --cluster and --name"));
    }
    let Some(site) = args.job.site(context)? else {
        crate::host::require_files(FILES_PER_RANK * u64::from(program.ranks))?;
        return stencil_mpi_job::run_reference(program).map_err(Error::failed);
    };
    let mut spec = args.job.spec("mpi");
    if spec.placement == PlacementStyle::Auto {
        // The controllers see none of the ranks' traffic, and would take it for free.
        spec.placement = PlacementStyle::Compact;
    }
    args.resume.prepare(&site.cluster, &spec.name, context)?;
    spec.is_rerun = args.resume.resume_from.is_some();
    let mut job = site.cluster.open(spec.clone())?;
    let monitor = job.monitor();
    std::thread::spawn(move || show_notices(&monitor));
    stencil_mpi_job::drive(&mut job, &program, &site.cluster, &spec).map_err(|error| match error {
        stencil_client::Error::Failed(Failure::NotDeterministic { place }) => Error::failed(format!(
            "the ranks sent other messages when iteration {} was run again after a failure. They \
             must send nothing that depends on their machine, their process or uninitialised memory",
            place.iteration
        )),
        stencil_client::Error::Failed(Failure::UnlikeMachines { difference, .. }) => {
            Error::failed(format!(
                "no machine has {difference}. Put back the program and the libraries with which \
                 the job began, on the same kind of processor"
            ))
        }
        error => error.into(),
    })
}

/// Shows the cluster's notices. Workers' lines only repeat what the ranks have printed.
fn show_notices(monitor: &Monitor) {
    let mut progress = monitor.progress();
    while !progress.ended {
        progress = monitor.wait_for_change(&progress, NOTICE_INTERVAL);
        for notice in monitor.take_notices().iter().filter(|notice| !notice.starts_with('[')) {
            // One write, so that no line of a rank comes between the text and its end.
            _ = std::io::stderr().write_all(format!("{notice}\n").as_bytes());
        }
    }
}

impl Args {
    fn program(&self) -> Result<Program> {
        let folder = self.wdir.as_deref().unwrap_or(Path::new("."));
        let folder = (folder.join(".").canonicalize()).map_err(|error| {
            Error::bad_input(format!("cannot use {}: {error}", folder.display()))
        })?;
        let mut command = self.command.clone();
        // An export may be of a job that an earlier release began with such a line.
        if command.contains(&":".into()) && self.resume.resume_from.is_none() {
            return Err(Error::bad_input("all ranks of a job run one program, so `:` is refused"));
        }
        command[0] = find_executable(Path::new(&command[0]), &folder)?.into();
        if !std::fs::read(&command[0]).is_ok_and(|bytes| stencil_mpi_job::is_linked(&bytes)) {
            return Err(Error::bad_input(format!(
                "{} lacks Stencil's MPI library; link it with `stencil mpicc` or `stencil mpif90`, \
                 and name the program itself, not a script that runs it",
                command[0].display()
            )));
        }
        let inherited = |name: &str| Some((name.into(), std::env::var_os(name)?));
        let mut variables = Vec::from_iter(inherited(LIBRARY_PATH));
        for word in &self.variables {
            let given = word.split_once('=').map(|(name, value)| (name.into(), value.into()));
            let unset = || Error::bad_input(format!("{word} is not set; write -x {word}=VALUE"));
            variables.push(given.or_else(|| inherited(word)).ok_or_else(unset)?);
        }
        let wants_threads = |(name, count): &&(OsString, OsString)| {
            THREAD_COUNTS.iter().any(|it| name == it) && count != "1"
        };
        if let Some((name, _)) = variables.iter().find(wants_threads) {
            return Err(Error::bad_input(format!("{} must be 1: {ONE_THREAD}", name.display())));
        } else if inherited("OMP_NUM_THREADS").iter().any(|it| wants_threads(&it)) {
            eprintln!("OMP_NUM_THREADS is ignored: {ONE_THREAD}");
        }
        let is_logged = std::env::var_os("STENCIL_SUBMISSION").is_none();
        Ok(Program { ranks: self.ranks, command, folder: folder.into(), variables, is_logged })
    }
}

/// Looks in the ranks' working directory, and then, for a bare name, on the `PATH`.
fn find_executable(name: &Path, folder: &Path) -> Result<PathBuf> {
    let path = std::env::var_os("PATH").filter(|_| name.components().count() == 1);
    let places = [folder.into()].into_iter().chain(path.iter().flat_map(std::env::split_paths));
    let is_executable = |file: &PathBuf| {
        file.metadata().is_ok_and(|it| it.is_file() && it.permissions().mode() & 0o111 != 0)
    };
    let mut files = places.map(|place| folder.join(place).join(name).components().collect());
    files.find(is_executable).ok_or_else(|| {
        Error::bad_input(format!("there is no program {} in {}", name.display(), folder.display()))
    })
}
