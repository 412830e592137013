//! The size of a local cluster.

use clap::value_parser;

use crate::host::COUNT_MAX;

const HEADING: &str = "Size of the local cluster";

/// The size asked for. What is left out is chosen to fit this host.
#[derive(Clone, Debug, Default, PartialEq, Eq, clap::Args)]
pub struct Shape {
    /// Controllers: 1, 3 or 5. With 3, any one may fail [default: 3]
    #[arg(long, help_heading = HEADING, value_name = "N", value_parser = controller_count)]
    pub controllers: Option<u32>,
    /// Stand-in machines, each with its own folder. Checkpoints need 3 [default: 3 or 4]
    #[arg(long, help_heading = HEADING, value_name = "M", value_parser = value_parser!(u32).range(1..=COUNT_MAX))]
    pub machines: Option<u32>,
    /// Workers on each machine [default: 1]
    #[arg(long, help_heading = HEADING, value_name = "W", value_parser = value_parser!(u32).range(..=COUNT_MAX))]
    pub workers: Option<u32>,
    /// Cores for each worker [default: an even share of this host's]
    #[arg(long, help_heading = HEADING, value_name = "C", value_parser = value_parser!(u32).range(1..=COUNT_MAX))]
    pub cores: Option<u32>,
}

impl Shape {
    /// Three controllers, and `machines` × `workers` workers of `cores` cores.
    pub fn new(machines: u32, workers: u32, cores: u32) -> Self {
        let [machines, workers, cores] = [machines, workers, cores].map(Some);
        Self { controllers: None, machines, workers, cores }
    }

    /// The options that ask for this shape.
    pub(crate) fn options(&self) -> Vec<String> {
        let Self { controllers, machines, workers, cores } = self;
        let names = ["controllers", "machines", "workers", "cores"];
        let values = names.into_iter().zip([controllers, machines, workers, cores]);
        values.filter_map(|(name, value)| Some(format!("--{name}={}", (*value)?))).collect()
    }
}

/// An even number would survive no more losses than one fewer.
pub(crate) const CONTROLLER_COUNTS: [u32; 3] = [1, 3, 5];

fn controller_count(text: &str) -> Result<u32, &'static str> {
    text.parse()
        .ok()
        .filter(|count| CONTROLLER_COUNTS.contains(count))
        .ok_or("it must be 1, 3 or 5")
}
