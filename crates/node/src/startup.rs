//! The environment with which every process that runs a user's code begins.

use std::process::Command;

/// Prepares the start of a worker or a driver. The programs that those start inherit what it sets.
pub fn prepare(command: &mut Command) {
    // Strings then hash alike in each run of a driver, and in the hosts of its kernels.
    command.env("PYTHONHASHSEED", "0");
}
