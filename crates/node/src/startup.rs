//! The environment with which every process that runs a user's code begins.

use std::io;
use std::process::Command;

/// Prepares the start of a worker or a driver.
pub fn prepare(command: &mut Command) -> io::Result<()> {
    // Strings then hash alike in each run of a driver, and in the hosts of its kernels.
    command.env("PYTHONHASHSEED", "0");
    stencil_paths::preload(command)
}
