//! The results that a job had written by the time of an export, which names them and does not hold them.

use std::fmt;

use stencil_model::files::Version;
use stencil_model::results::Maker;

use super::{Description, LOAD_KERNEL};

/// One such path. It is written as a line among those of the [`LOAD_KERNEL`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExportedResult<'a> {
    /// It is absolute.
    pub path: &'a str,
    /// What has written there.
    pub maker: Maker,
}

impl<'a> ExportedResult<'a> {
    /// `None` for a line of another kind.
    pub fn parse(line: &'a str) -> Option<Self> {
        let (words, path) = line.split_at(line.find('/')?);
        let tasks =
            |since: &str, version| Some(Maker::Tasks { since: since.parse().ok()?, version });
        let maker = match Vec::from_iter(words.strip_prefix("result ")?.split_whitespace())[..] {
            ["output"] => Maker::Output,
            ["many"] => Maker::ManyTasks,
            ["none"] => Maker::Driver,
            ["log"] => Maker::DriversLog,
            [since] => tasks(since, None)?,
            [since, len] => tasks(since, Some(Version::File { len: len.parse().ok()? }))?,
            [since, len, contents] => {
                let len = len.parse().ok()?;
                let version = match contents.strip_prefix('@') {
                    Some(time) => Version::Large { len, modified_ns: time.parse().ok()? },
                    None => {
                        Version::Contents { len, hash: u128::from_str_radix(contents, 16).ok()? }
                    }
                };
                tasks(since, Some(version))?
            }
            _ => return None,
        };
        Some(Self { path, maker })
    }
}

impl fmt::Display for ExportedResult<'_> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let maker = match self.maker {
            Maker::Output => "output".into(),
            Maker::ManyTasks => "many".into(),
            Maker::Driver => "none".into(),
            Maker::DriversLog => "log".into(),
            Maker::Tasks { since, version } => match version {
                Some(Version::File { len }) => format!("{since} {len}"),
                Some(Version::Contents { len, hash }) => format!("{since} {len} {hash:032x}"),
                Some(Version::Large { len, modified_ns }) => {
                    format!("{since} {len} @{modified_ns}")
                }
                _ => since.to_string(),
            },
        };
        write!(out, "result {maker} {}", self.path)
    }
}

/// Begins the line that lists the jobs from which the exported one descends.
const FOLLOWS: &str = "follows ";
const EARLIER_JOBS_MAX: usize = 1024;

impl Description {
    /// The incarnations of its job and of those that led to it, the newest first.
    pub fn jobs(&self) -> impl Iterator<Item = u64> {
        let lines = self.kernels.get(LOAD_KERNEL).into_iter().flatten();
        let earlier = lines.filter_map(|it| it.strip_prefix(FOLLOWS)).flat_map(|it| it.split(' '));
        self.author.map(|[job, _]| job).into_iter().chain(earlier.filter_map(|it| it.parse().ok()))
    }

    /// The line by which the export of a job that was resumed from this one lists [`Self::jobs`].
    pub fn line_for_successor(&self) -> String {
        let jobs = Vec::from_iter(self.jobs().take(EARLIER_JOBS_MAX).map(|it| it.to_string()));
        format!("{FOLLOWS}{}", jobs.join(" "))
    }

    /// Exports of commit 820d77e4 and earlier name none.
    pub fn results(&self) -> impl Iterator<Item = ExportedResult<'_>> {
        self.kernels
            .get(LOAD_KERNEL)
            .into_iter()
            .flatten()
            .filter_map(|it| ExportedResult::parse(it))
    }
}
