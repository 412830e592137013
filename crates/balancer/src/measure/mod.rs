//! What ranks and partitions cost.

mod costs;
mod speed;
mod watch;

pub(crate) use costs::{Costs, Sample};
pub(crate) use watch::{Watch, Window};
