//! Saves and restores real processes. This program is both the tests and the ranks that they start.
#![allow(unsafe_code)]

mod backups;
mod files;
mod job;
#[cfg(target_arch = "x86_64")]
mod late;
mod modes;
mod operations;
mod process;

use std::fs::File;
use std::os::fd::{AsRawFd, IntoRawFd};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use libtest_mimic::{Arguments, Trial};
use stencil_mpi_image::{self as image, Saved};
use tempfile::TempDir;

const NOBODY: u32 = 65534;

/// Pairs each function with its name.
#[macro_export]
macro_rules! named {
    ($($function:ident),* $(,)?) => { &[$((stringify!($function), $function)),*] };
}
type Functions = &'static [(&'static str, fn())];

fn main() {
    if let Some(path) = std::env::var_os("RANK_IMAGE") {
        fail(&image::restore(File::open(path).unwrap().as_raw_fd()));
    }
    if let Ok(role) = std::env::var("RANK_ROLE") {
        return process::ROLES.iter().chain(job::ROLES).find(|it| it.0 == role).unwrap().1();
    }
    let tests = process::TESTS.iter().chain(files::TESTS).chain(modes::TESTS).chain(backups::TESTS);
    #[cfg(target_arch = "x86_64")]
    let tests = tests.chain(late::TESTS);
    let trials = tests.map(|&(name, test)| {
        let run = move || {
            test();
            Ok(())
        };
        Trial::test(name, run).with_ignored_flag(cfg!(not(target_arch = "x86_64")))
    });
    libtest_mimic::run(&Arguments::from_args(), trials.collect()).exit();
}

fn fail(why: &str) -> ! {
    eprintln!("{why}");
    std::process::exit(1)
}

/// A folder that ranks can write to.
fn folder() -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    std::fs::set_permissions(&folder, PermissionsExt::from_mode(0o777)).unwrap();
    folder
}

/// Starts this program in a role, as an ordinary user if one can reach the folder.
fn rank(role: &str, folder: &Path) -> Command {
    let mut command = Command::new("/proc/self/exe");
    command.env("RANK_ROLE", role).current_dir(folder);
    let is_open = |it: &Path| it.metadata().unwrap().permissions().mode() & 1 == 1;
    // SAFETY: it takes no arguments.
    if unsafe { libc::geteuid() } == 0 && folder.ancestors().all(is_open) {
        command.uid(NOBODY).gid(NOBODY);
    }
    image::configure(&mut command).unwrap();
    command
}

fn save_as(path: impl AsRef<Path>) -> Saved {
    let fd = File::create(path).unwrap().into_raw_fd();
    let saved = image::save(fd).unwrap_or_else(|why| fail(&why));
    if saved == Saved::Written {
        // SAFETY: only the process that wrote the image has it open.
        unsafe { libc::close(fd) };
    }
    saved
}

/// What a command prints if it succeeds, or else its errors.
fn outcome(command: &mut Command) -> Result<String, String> {
    let output = command.output().unwrap();
    let [said, errors] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    if output.status.success() { Ok(said) } else { Err(format!("{}: {errors}", output.status)) }
}

#[track_caller]
fn assert_refused(command: &mut Command, words: &str) {
    let why = outcome(command).expect_err(words);
    assert!(why.contains(words), "`{words}` is not in: {why}");
}
