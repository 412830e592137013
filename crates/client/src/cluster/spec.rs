//! What a job asks for: the defaults, and what its driver's environment adds.

use stencil_protocol::client::JobSpec;
use stencil_protocol::{JobId, MachineName};

/// What a job called `name` asks for unless told otherwise: every free worker, templates, load
/// balancing, and checkpoints that lose at most a minute of work.
pub fn job_spec(name: impl Into<String>) -> JobSpec {
    JobSpec {
        name: name.into(),
        templates: true,
        balance: true,
        record_page_bytes: stencil_protocol::record::PAGE_BYTES,
        is_cap_firm: true,
        ..JobSpec::default()
    }
}

/// Fills in what `spec` leaves open from the variables that `stencil run`, nodes and batch scripts set.
pub(super) fn with_environment(spec: JobSpec) -> JobSpec {
    let submission = spec.submission.clone().or_else(|| submission(&spec.name));
    let grace_s = || std::env::var("STENCIL_DRIVER_GRACE").ok()?.parse::<f64>().ok();
    let driver_grace_ms = spec.driver_grace_ms.or_else(|| Some((grace_s()? * 1e3) as u64));
    let debug_folder = spec.debug_folder.clone().or(std::env::var("STENCIL_DEBUG_FOLDER").ok());
    // A job that was made from an export for this driver may have ended since.
    let is_rerun = spec.is_rerun || std::env::var("STENCIL_RESUMED").as_ref() == Ok(&spec.name);
    let has_epilogue = submission.is_some();
    let ghost_zones =
        spec.ghost_zones.or_else(|| std::env::var("STENCIL_GHOST_ZONES").ok()?.parse().ok());
    with_rerun(JobSpec {
        submission,
        driver_grace_ms,
        debug_folder,
        is_rerun,
        has_epilogue,
        ghost_zones,
        ..spec
    })
}

/// Has the job's files follow this process's umask.
pub(super) fn with_umask(spec: JobSpec) -> JobSpec {
    JobSpec { umask: Some(stencil_paths::umask::own()), ..spec }
}

/// Notes if a batch script is running this process again.
pub(super) fn with_rerun(spec: JobSpec) -> JobSpec {
    let is_rerun = spec.is_rerun || std::env::var_os("STENCIL_RERUN").is_some_and(|it| it == "1");
    JobSpec { is_rerun, ..spec }
}

/// The job that a node started this process for, and that node's machine, if the job has this name.
pub(super) fn submission(name: &str) -> Option<(JobId, MachineName)> {
    std::env::var("STENCIL_JOB").ok().filter(|given| given == name)?;
    let submission = std::env::var("STENCIL_SUBMISSION").ok()?;
    let (job, machine) = submission.split_once('@')?;
    Some((JobId(job.parse().ok()?), MachineName(machine.to_owned())))
}
