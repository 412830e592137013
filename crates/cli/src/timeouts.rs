//! The options and the file that set a cluster's [`Timeouts`].

use std::io;
use std::path::Path;
use std::time::Duration;

use stencil_protocol::Timeouts;

use crate::{Error, Result, folder, private};

const FILE: &str = "timeouts.toml";
const HEADING: &str = "Failure detection";

/// Changes to the timeouts in a cluster's folder.
#[derive(clap::Args)]
pub(crate) struct Options {
    /// How often processes show that they are alive. Failover takes about five [default: 200ms]
    #[arg(long, help_heading = HEADING, value_name = "TIME", value_parser = humantime::parse_duration)]
    heartbeat: Option<Duration>,
    /// The silence after which a machine counts as failed [default: 3s]
    #[arg(long, help_heading = HEADING, value_name = "TIME", value_parser = humantime::parse_duration)]
    failure_timeout: Option<Duration>,
}

impl Options {
    /// The timeouts in `cluster`, with these options applied.
    pub fn resolve(&self, cluster: &Path) -> Result<Timeouts> {
        let old = read(cluster)?;
        let ms = |time: Duration| u64::try_from(time.as_millis()).unwrap_or(u64::MAX);
        let heartbeat_ms = self.heartbeat.map_or(old.heartbeat_ms(), ms);
        let failure_ms = self.failure_timeout.map_or(old.failure_ms(), ms);
        Timeouts::new(heartbeat_ms, failure_ms).map_err(Error::bad_input)
    }

    /// Writes the resolved timeouts to `cluster`, and returns whether they changed.
    pub fn save(&self, cluster: &Path) -> Result<bool> {
        let (old, new) = (read(cluster)?, self.resolve(cluster)?);
        if new != old {
            let text = toml::to_string(&new).expect("two numbers make a table");
            folder::replace(&private::create(cluster)?.join(FILE), text.trim_end())?;
        }
        Ok(new != old)
    }
}

/// The timeouts in a cluster's folder, or the defaults if it has none.
pub(crate) fn read(cluster: &Path) -> Result<Timeouts> {
    let path = cluster.join(FILE);
    let bad = |why: String| Error::bad_input(format!("cannot use {}: {why}", path.display()));
    match std::fs::read_to_string(&path) {
        Ok(text) => toml::from_str(&text).map_err(|error| bad(error.message().to_owned())),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Timeouts::default()),
        Err(error) => Err(bad(error.to_string())),
    }
}
