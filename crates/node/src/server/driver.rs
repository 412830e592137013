//! One run of a submitted driver.

use std::ffi::OsString;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Write};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Component, Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use rustix::io::Errno;
use rustix::process::{Signal, set_parent_process_death_signal};
use stencil_net::{Access, Role};
use stencil_protocol::Incarnation;
use stencil_protocol::node::{Driver, DriverEnd, DriverRefusal, DriverStart, Printer};
use tokio::process::{Child, Command};

use super::refusals::Refusals;
use super::{Config, Shared, output};
use crate::crash::DeathWatch;
use crate::startup;

/// What a shell exits with when its command was killed by SIGKILL or SIGTERM.
const SHELL_KILLED: [i32; 2] = [137, 143];
const BAD_INPUT: i32 = 2;
/// Keeps a driver that is killed at once, or cannot be started here, from spinning.
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// A driver goes to another machine if this one's disk has not taken its files in this time.
const DISK_WAIT: Duration = Duration::from_secs(15);

/// Runs the driver and reports its end. Dropping this kills the driver and all that it started.
pub(super) async fn run(shared: Arc<Shared>, start: DriverStart, controllers: Vec<String>) {
    let (job, name) = (start.job, start.name.clone());
    let program = start.driver.command.first().cloned().unwrap_or_default();
    let end = live(&shared, start, controllers).await.unwrap_or_else(|error| {
        tracing::error!(job = name, %error, "cannot run a driver");
        let why = format!("cannot run `{program}` on {}: {error}", shared.config.machine);
        if is_machines_fault(&error) {
            DriverEnd::NoRoom
        } else {
            DriverEnd::Exited(BAD_INPUT, why)
        }
    });
    if !matches!(end, DriverEnd::Exited(..)) {
        tokio::time::sleep(RETRY_DELAY).await;
    }
    let report = move |server: &mut super::Server| {
        server.drivers.remove(&job);
        server.node.on_driver_ended(job, end);
    };
    shared.tell(report).await;
}

/// A shortage on this machine, or a failing disk, is not the job's fault.
fn is_machines_fault(error: &io::Error) -> bool {
    let shortages =
        [Errno::NOSPC, Errno::DQUOT, Errno::NOMEM, Errno::AGAIN, Errno::MFILE, Errno::NFILE];
    let failures = [Errno::ROFS, Errno::IO, Errno::STALE, Errno::UCLEAN, Errno::TIMEDOUT];
    Errno::from_io_error(error).is_some_and(|it| shortages.contains(&it) || failures.contains(&it))
}

async fn live(
    shared: &Arc<Shared>,
    start: DriverStart,
    controllers: Vec<String>,
) -> io::Result<DriverEnd> {
    let DriverStart { job, incarnation, name, driver, has_finished, umask, variables } = start;
    let home = shared.config.data_dir.join("drivers").join(job.to_string());
    let mut command = command(&shared.config, &driver.command, has_finished)?;
    if let Some(mut variables) = variables {
        let own = std::env::vars_os().map(|(name, value)| (name.into_vec(), value.into_vec()));
        let own = own.collect();
        variables.release_secrets(&own, |name| names(&driver, name));
        let restored = match variables.restore(&own) {
            Ok(restored) => restored.into_iter(),
            Err(secret) => return Ok(DriverEnd::LacksSecret(secret)),
        };
        let in_os = |(name, value)| (OsString::from_vec(name), OsString::from_vec(value));
        command.env_clear().envs(restored.map(in_os));
    }
    startup::prepare_on_node(command.as_std_mut())?;
    command.env(DriverRefusal::PIPE_VARIABLE, home.join("refusals"));
    let (for_thread, folder) = (shared.clone(), home.clone());
    let prepare = async {
        let turn = shared.preparing.clone().lock_owned().await;
        tokio::task::spawn_blocking(move || {
            let _turn = turn;
            claim(&folder, incarnation)?;
            write_files(&for_thread.config, &folder, &driver, &controllers)?;
            Refusals::create(&folder.join("refusals"))
        })
        .await?
    };
    let refusals =
        tokio::time::timeout(DISK_WAIT, prepare).await.map_err(|_| Errno::TIMEDOUT)??;

    let (lifeline, killer) = start_group_killer(shared).await?;
    command.process_group(killer.id().unwrap_or_default() as i32).stdin(Stdio::null());
    command.kill_on_drop(true);
    let umask = stencil_paths::umask::on_behalf_of(umask.as_ref());
    // The group's killer may be killed together with the node, as `stencil down` does. The signal comes when
    // this thread ends, and the node's event loop keeps to one thread.
    // SAFETY: between fork and exec it makes two system calls, and allocates nothing.
    #[allow(unsafe_code)]
    unsafe {
        command.pre_exec(move || {
            rustix::process::umask(umask.into());
            Ok(set_parent_process_death_signal(Some(Signal::KILL))?)
        })
    };
    command.current_dir(home.join("work")).env("STENCIL_OWN_FOLDER", home.join("work"));
    command.env("STENCIL_CLUSTER", home.join("cluster")).env("STENCIL_JOB", &name);
    command.env("STENCIL_SUBMISSION", format!("{job}@{}", shared.config.machine));
    // The processes of one run settle among themselves which of them takes the name.
    command.env("STENCIL_JOB_FAMILY", format!("{}:{name}", RandomState::new().hash_one(job.0)));
    command.env("STENCIL_FINISHED", if has_finished { "1" } else { "" });
    command.env("STENCIL_CONFIG", "");
    let log = home.join("output.log");
    let output = output::capture(shared, &mut command, Printer::Driver(job), log)?;
    let death_watch = DeathWatch::new();
    let mut child = shared.launcher.spawn(command).await?;
    tracing::info!(job = name, pid = child.id(), folder = %home.display(), "started a driver");
    let status = child.wait().await?;
    drop(lifeline);

    let death = death_watch.examine(status, false, None);
    tracing::info!(job = name, how = death.how, "a driver ended");
    let tail = output.tail().await;
    Ok(match status.code().filter(|code| !SHELL_KILLED.contains(code)) {
        Some(code) => match refusals.last().filter(|_| code != 0) {
            Some(refusal) => DriverEnd::Refused(refusal, code, tail),
            None => DriverEnd::Exited(code, tail),
        },
        None if status.code().is_none() && death.self_inflicted => DriverEnd::Crashed(death.how),
        None => DriverEnd::Killed,
    })
}

/// Whether a submission spells out the name of a variable. A login's tokens are nothing to any other.
fn names(driver: &Driver, variable: &[u8]) -> bool {
    let words = driver.command.iter().map(|it| it.as_bytes());
    let mut texts = words.chain(driver.files.iter().map(|(_, bytes)| &bytes[..]));
    texts.any(|text| text.windows(variable.len().max(1)).any(|it| it == variable))
}

fn command(config: &Config, words: &[String], has_finished: bool) -> io::Result<Command> {
    let (program, args) = words.split_first().ok_or(io::Error::other("the command is empty"))?;
    // `stencil run` protects a finished job's files by itself. Any other program needs a guard.
    let is_own = program == "stencil";
    let mut command =
        if is_own || has_finished { config.own_command() } else { Command::new(program) };
    if has_finished && !is_own {
        command.args(["guard", "--", program]);
    }
    command.args(args);
    Ok(command)
}

/// Starts a process group that kills itself once the returned pipe closes. So a driver's children
/// do not outlive it or the node, however those end.
async fn start_group_killer(shared: &Shared) -> io::Result<(io::PipeWriter, Child)> {
    let (reader, lifeline) = io::pipe()?;
    let mut command = Command::new("/bin/sh");
    command.args(["-c", "read -r line; kill -9 0"]).stdin(reader).process_group(0);
    Ok((lifeline, shared.launcher.spawn(command).await?))
}

/// Marks `home` as the folder of the job with this incarnation. A log that is new or restored gives
/// ids again, so a folder that another job left there is first renamed.
fn claim(home: &Path, incarnation: Incarnation) -> io::Result<()> {
    let mark = home.join(format!("job-{incarnation}"));
    if mark.try_exists()? {
        return Ok(());
    }
    if std::fs::read_dir(home).is_ok_and(|mut entries| entries.next().is_some()) {
        let mut names = (1..).map(|number| home.with_added_extension(format!("earlier-{number}")));
        std::fs::rename(home, names.find(|name| !name.exists()).unwrap_or_default())?;
    }
    write(&mark, &[])?;
    std::fs::File::open(home)?.sync_all()
}

/// Writes the driver's files, and a cluster folder without the cluster's own credentials. What an
/// earlier run of the same job left in its folder stays.
fn write_files(
    config: &Config,
    home: &Path,
    driver: &Driver,
    controllers: &[String],
) -> io::Result<()> {
    let client = Role::Client.file_name();
    Access::load_from(&config.cluster_dir, Role::Client).map_err(io::Error::other)?;
    write(&home.join("cluster").join(client), &std::fs::read(config.cluster_dir.join(client))?)?;
    write(&home.join("cluster/controllers"), controllers.join("\n").as_bytes())?;
    let work = home.join("work");
    std::fs::create_dir_all(&work)?;
    driver.files.iter().try_for_each(|(name, bytes)| write(&inside(&work, name)?, bytes))
}

fn inside(folder: &Path, name: &str) -> io::Result<PathBuf> {
    if Path::new(name).components().all(|part| matches!(part, Component::Normal(_))) {
        Ok(folder.join(name))
    } else {
        Err(io::Error::other(format!("the file `{name}` lies outside the driver's folder")))
    }
}

/// Owner-only, and executable since a file may be the program.
fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    std::fs::create_dir_all(path.parent().unwrap_or(path))?;
    let mut options = std::fs::File::options();
    options.write(true).create(true).truncate(true).mode(0o700).open(path)?.write_all(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shortage_or_a_failing_disk_does_not_fail_the_job() {
        for error in [Errno::NOSPC, Errno::MFILE, Errno::ROFS, Errno::IO] {
            assert!(is_machines_fault(&error.into()), "{error}");
        }
        assert!(!is_machines_fault(&Errno::NOENT.into()));
    }

    #[test]
    fn a_job_neither_finds_nor_overwrites_the_files_of_another_with_its_id() {
        let drivers = tempfile::TempDir::new().unwrap();
        let result = |folder: &str| drivers.path().join(folder).join("work/result");
        for job in [1, 2, 3] {
            claim(&drivers.path().join("0"), Incarnation(job)).unwrap();
            assert!(!result("0").exists());
            write(&result("0"), &[job as u8]).unwrap();
            claim(&drivers.path().join("0"), Incarnation(job)).unwrap();
        }
        let read = |folder| std::fs::read(result(folder)).unwrap();
        assert_eq!(["0.earlier-1", "0.earlier-2", "0"].map(read), [[1], [2], [3]]);
    }

    #[test]
    fn files_cannot_leave_the_folder() {
        let folder = Path::new("/data/work");
        assert_eq!(inside(folder, "lib/model.py").unwrap(), folder.join("lib/model.py"));
        for name in ["/etc/passwd", "../cluster/client.access", "lib/../../x"] {
            assert!(inside(folder, name).is_err(), "{name}");
        }
    }
}
