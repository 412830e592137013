//! What a job asks of the cluster.

use serde::{Deserialize, Serialize};
use stencil_model::Iteration;

use crate::*;

/// How long a job keeps its workers without a driver, unless it asks for another time.
pub const DRIVER_GRACE_DEFAULT_MS: u64 = 60_000;

/// How a job's partitions are dealt to its workers. Results never depend on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum PlacementStyle {
    /// Scattered if the round trip and the halos are small, and otherwise compact. The balancer may
    /// change that once it has timed the tasks.
    #[default]
    Auto,
    /// Each worker holds a connected region, so that few halos cross the network.
    Compact,
    /// Each worker holds an even sample of every region, which keeps moving loads even. New
    /// partitions go to the worker that holds fewest.
    Scattered,
}

impl std::str::FromStr for PlacementStyle {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "auto" => Ok(Self::Auto),
            "compact" => Ok(Self::Compact),
            "scattered" => Ok(Self::Scattered),
            _ => Err("write `auto`, `compact` or `scattered`"),
        }
    }
}

/// What a job asks for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobSpec {
    /// Unique among jobs that have not ended.
    pub name: String,
    /// How many workers to wait for. If `None`, all that no other job wants, now or later.
    pub workers: Option<u32>,
    /// How many more to hold idle, to replace lost ones.
    pub spares: u32,
    /// How many iterations the driver expects, for progress bars.
    pub iterations: Option<Iteration>,
    /// A fixed time between checkpoints, in place of the Young/Daly interval.
    pub checkpoint_every_ms: Option<u64>,
    /// The most progress that a failure may undo, whatever that costs. If `None`, the job aims for
    /// a minute as far as that is cheap, and is never held back for a checkpoint.
    pub work_lost_max_ms: Option<u64>,
    /// That of its user, which its files follow. The client fills it in.
    #[serde(default, deserialize_with = "stencil_formats::since::<4, _, _>")]
    pub umask: Option<stencil_model::files::Umask>,
    /// Whether recurring blocks become templates.
    pub templates: bool,
    /// Whether partitions move to even out measured load.
    pub balance: bool,
    /// How its partitions are dealt to the workers.
    pub placement: PlacementStyle,
    /// How long the driver may be gone or frozen before the job saves a checkpoint and releases its
    /// workers. If `None`, [`DRIVER_GRACE_DEFAULT_MS`].
    pub driver_grace_ms: Option<u64>,
    /// Where to save the tasks that go wrong, if the job is being debugged.
    pub debug_folder: Option<String>,
    /// The size of the pages in which its [record](crate::record) moves to the machines' stores.
    pub record_page_bytes: u32,
    /// For a driver that the cluster runs, the job that it was started for, and where. It can open
    /// no other job, and that one only while its machine is the job's host.
    pub submission: Option<(JobId, MachineName)>,
    /// Whether the driver is run again after a kill. If the job has ended meanwhile, the driver is
    /// refused, and does not begin a new job over the results of that one.
    pub is_rerun: bool,
    /// Which of its script's jobs it is, counting from one, if the driver knows that. Zero in a pool.
    pub number_in_script: Option<u32>,
    /// The name that its script asked for, which the command line may have overruled.
    pub name_in_script: Option<String>,
    /// Whether it has its name only because it is its script's first job.
    pub is_named_as_first: bool,
    /// Whether its cap on lost work was set by its user, who is told when it lapses. A command's default was not.
    /// Earlier logs hold an unused flag here, which no command with such a default set.
    #[serde(default, deserialize_with = "stencil_formats::since::<5, _, _>")]
    pub is_cap_firm: bool,
    /// Nothing reads this. It is kept because stored logs hold it.
    pub is_opened_in_loop: bool,
    /// Whether its driver may have work left when the job has finished. A submitted one then records
    /// even its last fetch, and is run again from the record if it is killed before it exits.
    pub has_epilogue: bool,
    /// On automatic tiles, how many launches in a row share one exchange between workers. Results
    /// never depend on it. If `None`, it is chosen for each kernel from the measured delay.
    #[serde(default, deserialize_with = "stencil_formats::since::<2, _, _>")]
    pub ghost_zones: Option<u32>,
    /// A job of higher priority starts first, and does not shrink for a lower one.
    #[serde(default, deserialize_with = "stencil_formats::since::<6, _, _>")]
    pub priority: i32,
}

/// A change to what a live job asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Update {
    /// Stop, save, release the workers, and stay out of the queue.
    Suspend,
    /// Undo that.
    Release,
    /// Replace those fields of its [`JobSpec`] that are given.
    Set { workers: Option<Option<u32>>, priority: Option<i32> },
}

impl JobSpec {
    /// The name of its script's first job, if its own was made from that and its number.
    pub fn first_jobs_name(&self) -> Option<&str> {
        let number = self.number_in_script.filter(|&it| it > 1)?;
        self.name.strip_suffix(&format!("-{number}"))
    }
}
