//! `stencil submit`.

use std::path::{Component, Path, PathBuf};

use stencil_client::{Cluster, job_spec};
use stencil_protocol::client::RetryKey;
use stencil_protocol::node::Driver;

use super::requests::KeyArg;
use super::resume::{await_import, find_origin};
use super::run::DriverArgs;
use super::wait;
use crate::{ClusterArg, Context, Error, Exit, Result};

/// The files travel in the controllers' log, which is no place for data sets.
const FILE_BYTES_MAX: usize = 16 << 20;

const EXAMPLES: &str = "\
Examples:
  stencil submit model.py --cluster lab --file physics -- --years 10
  stencil submit --cluster lab --name long -- stencil bench ocean --grid 40x30 --steps 40000";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Args {
    /// A Python driver. Without one, the words after `--` are the whole command
    #[arg(value_name = "SCRIPT.py", required_unless_present = "words")]
    script: Option<PathBuf>,
    #[command(flatten)]
    cluster: ClusterArg,
    /// The job's name [default: the script's or the command's]
    #[arg(long)]
    name: Option<String>,
    /// A file or folder that the driver needs. May be repeated
    #[arg(long = "file", value_name = "PATH")]
    files: Vec<PathBuf>,
    /// Wait for this many workers and use no more [default: all that no other job wants]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    workers: Option<u32>,
    /// A job of higher priority starts first, and does not shrink for a lower one
    #[arg(long, value_name = "N", default_value_t = 0, allow_negative_numbers = true)]
    priority: i32,
    /// Hold this many more workers idle, to replace lost ones
    #[arg(long, value_name = "N", default_value_t = 0)]
    spares: u32,
    /// Then follow the job as `stencil wait` does. Ctrl-C leaves it running
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    driver: DriverArgs,
    #[command(flatten)]
    key: KeyArg,
    /// The script's arguments, or a command. `stencil` there means the cluster's own program
    #[arg(last = true, value_name = "ARGS")]
    words: Vec<String>,
}

pub(crate) fn run(args: Args, context: &Context) -> Result<()> {
    let name = job_name(&args)?;
    let mut driver = Driver { files: Vec::new(), command: args.words.clone() };
    let mut script_folder = PathBuf::new();
    if let Some(script) = &args.script {
        let file = remote_name(script, &script_folder)?;
        script_folder = Path::new(&file).with_file_name("");
        attach(&mut driver, script, file.clone())?;
        let here = std::env::current_dir().map_err(Error::bad_input)?.display().to_string();
        let runner = ["stencil", "run", &file, "--name", &name, "--submitted-from", &here];
        let number = args.driver.number.job_number.map(|number| format!("--job-number={number}"));
        let same = args.driver.number.same_script.then(|| "--same-script".into());
        let trust = args.driver.number.trust_export.then(|| "--trust-export".into());
        let options = [number, same, trust]
            .into_iter()
            .flatten()
            .chain(args.driver.cpu.word())
            .chain(["--".into()]);
        driver.command.splice(..0, runner.map(String::from).into_iter().chain(options));
    } else if args.driver.cpu.word().is_some() {
        return Err(Error::bad_input("--cpu is for a script; give it to the command itself"));
    } else if args.driver.number.job_number.is_some() {
        return Err(Error::bad_input(
            "--job-number is for a script; give it to the command itself",
        ));
    }
    for path in &args.files {
        attach(&mut driver, path, remote_name(path, &script_folder)?)?;
    }
    let mut spec = job_spec(&name);
    (spec.workers, spec.spares, spec.priority) = (args.workers, args.spares, args.priority);
    spec.driver_grace_ms = args.driver.grace.ms();
    spec.debug_folder = args.driver.debug.prepare()?;
    let cluster = args.cluster.connect()?;
    let accepted = match &args.driver.resume.resume_from {
        None => args.key.apply(context, |key| cluster.submit(spec, driver, key))?,
        Some(from) => {
            let origin = find_origin(from, Some(&name))?;
            let accepted =
                args.key.apply(context, |key| cluster.resume(spec, origin, Some(driver), key))?;
            await_import(&cluster, &name, &accepted)?.inspect(|resumed| context.note(resumed));
            accepted
        }
    };
    let text = format!("Submitted {name}. Follow it with `stencil wait` or `stencil logs`.");
    accepted.report(context, &text);
    if args.wait { wait(&cluster, &name, accepted.key, context) } else { Ok(()) }
}

/// Follows the job. Its submission has been applied, so no error may pass for a refusal of that.
fn wait(cluster: &Cluster, name: &str, key: RetryKey, context: &Context) -> Result<()> {
    wait::follow(cluster, name, Some(key), context).map_err(|error| match error {
        stencil_client::Error::Failed(failure) => Error::failed(failure),
        error if matches!(error.exit(), Exit::Refused | Exit::BadInput) => Error::unknown(format!(
            "{name} was submitted, but its end is unknown ({error}); follow it with `stencil wait`"
        )),
        error => error.into(),
    })
}

fn job_name(args: &Args) -> Result<String> {
    if let Some(script) = &args.script {
        let stem = script.file_stem().unwrap_or_default().to_string_lossy();
        return Ok(args.name.clone().unwrap_or(stem.into_owned()));
    }
    match (args.name.as_deref(), inner_name(&args.words)) {
        (Some(outer), Some(inner)) if outer != inner => Err(Error::bad_input(format!(
            "the job is named both `{outer}` and `{inner}`; give --name once"
        ))),
        (Some(name), _) | (_, Some(name)) => Ok(name.to_owned()),
        (None, None) => {
            let last_plain = args.words.iter().take_while(|word| !word.starts_with('-')).last();
            let stem = last_plain.and_then(|word| Path::new(word).file_stem()?.to_str());
            Ok(stem.unwrap_or("job").to_owned())
        }
    }
}

/// The `--name` of a `stencil` command.
fn inner_name(words: &[String]) -> Option<&str> {
    let options = words.strip_prefix(&["stencil".to_owned()])?.split(|word| word == "--").next()?;
    let apart = options.windows(2).find(|pair| pair[0] == "--name").map(|pair| pair[1].as_str());
    apart.or_else(|| options.iter().find_map(|word| word.strip_prefix("--name=")))
}

/// A path below the current folder keeps its place. Any other lands beside the script.
fn remote_name(path: &Path, script_folder: &Path) -> Result<String> {
    let parts: PathBuf = path.components().filter(|part| *part != Component::CurDir).collect();
    if parts.components().all(|part| matches!(part, Component::Normal(_))) {
        Ok(parts.display().to_string())
    } else {
        Ok(script_folder.join(base_name(path)?).display().to_string())
    }
}

fn base_name(path: &Path) -> Result<String> {
    let name = path.file_name().and_then(|name| name.to_str()).map(String::from);
    name.ok_or_else(|| Error::bad_input(format!("cannot send {}; name it in full", path.display())))
}

fn attach(driver: &mut Driver, path: &Path, name: String) -> Result<()> {
    let bad = |error| Error::bad_input(format!("cannot read {}: {error}", path.display()));
    let file = path.metadata().map_err(bad)?;
    if file.is_dir() {
        for entry in path.read_dir().map_err(bad)? {
            let entry = entry.map_err(bad)?.path();
            let inner = base_name(&entry)?;
            if !inner.starts_with('.') && inner != "__pycache__" {
                attach(driver, &entry, Path::new(&name).join(inner).display().to_string())?;
            }
        }
        return Ok(());
    }
    let attached: usize = driver.files.iter().map(|(_, bytes)| bytes.len()).sum();
    if attached + file.len() as usize > FILE_BYTES_MAX {
        return Err(Error::bad_input(format!(
            "with {}, the files come to over {} MiB; put large inputs on storage that the machines share",
            path.display(),
            FILE_BYTES_MAX >> 20
        )));
    }
    let bytes = std::fs::read(path).map_err(bad)?;
    if driver.files.iter().any(|(other, held)| *other == name && *held != bytes) {
        return Err(Error::bad_input(format!(
            "{} and another file would both be `{name}` to the driver; rename one, or send its folder",
            path.display()
        )));
    }
    driver.files.push((name, bytes.into()));
    Ok(())
}
