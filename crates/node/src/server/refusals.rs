//! The pipe through which a submitted driver says that its job has refused it.
//!
//! Its output could not tell, since a script may print anything. The pipe has a name, so that it also
//! serves a driver that the submitted program starts in another process.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use rustix::fs::{CWD, Mode, mkfifoat};
use stencil_protocol::node::DriverRefusal;

/// The node's end of the pipe, for one run of a driver.
pub(super) struct Refusals(File);

impl Refusals {
    /// Replaces any earlier run's pipe.
    pub fn create(path: &Path) -> io::Result<Self> {
        _ = std::fs::remove_file(path);
        mkfifoat(CWD, path, Mode::RUSR | Mode::WUSR)?;
        File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path).map(Self)
    }

    /// The last refusal that the driver has reported. It never waits.
    pub fn last(mut self) -> Option<DriverRefusal> {
        let mut bytes = Vec::new();
        _ = self.0.read_to_end(&mut bytes);
        DriverRefusal::ALL.into_iter().find(|&it| bytes.last() == Some(&(it as u8)))
    }
}
