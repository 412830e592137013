//! `stencil run`: becomes a Python driver.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use stencil_client::Cluster;
use stencil_kernels::python::interpreter;

use super::cpu::CpuArg;
use super::debug::DebugArg;
use super::options::{DriverGraceArg, JobNumberArg};
use super::resume::{ResumeArg, resume_for_driver};
use crate::{Context, Error, Result, Target};

const HAS_PACKAGE: &str = "import importlib.util as u; exit(not u.find_spec('stencil._driver'))";

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The driver, which opens a `stencil.Job`
    #[arg(value_name = "SCRIPT.py")]
    script: PathBuf,
    /// The job's name. If the driver dies, run it again under the same one
    #[arg(long)]
    name: Option<String>,
    /// Run a small case several times, with no cluster, and report a breach of the kernel contract
    #[arg(long, conflicts_with_all = ["cluster", "reference", "Shape", "resume_from", "debug"])]
    check: bool,
    /// Where the relative paths of input and output start
    #[arg(long, hide = true)]
    submitted_from: Option<PathBuf>,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    driver: DriverArgs,
    /// Given to the script
    #[arg(last = true, value_name = "ARGS")]
    args: Vec<OsString>,
}

// The options that `stencil submit` has too.
#[derive(clap::Args)]
pub(super) struct DriverArgs {
    #[command(flatten)]
    pub grace: DriverGraceArg,
    #[command(flatten)]
    pub resume: ResumeArg,
    #[command(flatten)]
    pub number: JobNumberArg,
    #[command(flatten)]
    pub debug: DebugArg,
    #[command(flatten)]
    pub cpu: CpuArg,
}

/// Replaces this process, so that signals and the exit code need no passing on.
pub(crate) fn run(mut args: Args, context: &Context) -> Result<()> {
    if let Err(error) = std::fs::read(&args.script) {
        return Err(Error::bad_input(format!("cannot read {}: {error}", args.script.display())));
    }
    check_package()?;
    let cluster = args.target.running_cluster(context);
    if let Some(from) = &args.driver.resume.resume_from {
        let needs_one = || {
            Error::bad_input("--resume-from needs --cluster, and no size; `stencil up` starts one")
        };
        let cluster = Cluster::connect(cluster.ok_or_else(needs_one)?)?;
        args.name = Some(resume_for_driver(&cluster, from, args.name.as_deref(), context)?);
    }
    let mut python = Command::new(interpreter());
    stencil_node::startup::prepare(&mut python).map_err(cannot_start)?;
    args.driver.cpu.apply(&mut python)?;
    match args.check {
        true => {
            python.args(["-P", "-m", "stencil._check", if context.json { "json" } else { "text" }])
        }
        false => python.args(["-P", "-m", "stencil._driver.run"]),
    };
    python.arg(&args.script).args(&args.args);
    match args.driver.resume.resume_from.and(args.name.as_ref()) {
        Some(name) => python.env("STENCIL_RESUMED", name),
        None => python.env_remove("STENCIL_RESUMED"),
    };
    python.envs(args.name.map(|name| ("STENCIL_JOB", name))).env_remove("STENCIL_JOB_NAMER");
    python.envs(args.driver.number.same_script.then_some(("STENCIL_SAME_SCRIPT", "1")));
    python.envs(args.driver.number.trust_export.then_some(("STENCIL_TRUST_EXPORT", "1")));
    python.envs(
        args.driver.number.job_number.map(|number| ("STENCIL_JOB_NUMBER", number.to_string())),
    );
    python.envs(args.driver.debug.prepare()?.map(|folder| ("STENCIL_DEBUG_FOLDER", folder)));
    python.envs(args.submitted_from.map(|folder| ("STENCIL_SUBMITTED_FROM", folder)));
    python.envs(
        args.driver.grace.driver_grace.map(|seconds| ("STENCIL_DRIVER_GRACE", seconds.to_string())),
    );
    match cluster {
        Some(folder) => python.env("STENCIL_CLUSTER", folder),
        None if args.target.reference => python.env("STENCIL_REFERENCE", "1"),
        None => {
            let shape = &args.target.shape;
            let sizes = [shape.controllers, shape.machines, shape.workers, shape.cores];
            let sizes = sizes.map(|size| size.map_or(String::new(), |size| size.to_string()));
            python.env_remove("STENCIL_CLUSTER").env("STENCIL_SHAPE", sizes.join(","))
        }
    };
    Err(cannot_start(python.exec()))
}

fn cannot_start(error: std::io::Error) -> Error {
    Error::failed(format!("cannot start Python: {error}"))
}

fn check_package() -> Result<()> {
    let python = interpreter();
    let why = match Command::new(&python).args(["-P", "-c", HAS_PACKAGE]).output() {
        Ok(output) if output.status.success() => return Ok(()),
        Ok(_) => "does not have the stencil package".to_owned(),
        Err(error) => format!("cannot be run ({error})"),
    };
    Err(Error::bad_input(format!(
        "`{}` {why}; run `pip install .` in Stencil's source with Python 3.11 or later, or set \
         STENCIL_PYTHON to a Python that has it",
        python.display()
    )))
}
