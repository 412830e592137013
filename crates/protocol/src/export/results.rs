//! The results that a job had written by the time of an export, which names them and does not hold them.

use std::collections::BTreeSet;
use std::fmt;

use stencil_model::files::Version;
use stencil_model::results::{ExportedResults, Maker};

use super::{Description, LOAD_KERNEL};

const RESULT: &str = "result ";
const OF_SET_UP: &str = "result set-up ";
/// Begins a further line for a result that more than one launch has written.
const REWRITTEN: &str = "result rewritten ";
/// Begins the line that gives the folder to which the export was written.
pub(super) const WRITTEN_TO: &str = "written to ";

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
        let is_of_set_up = words.starts_with(OF_SET_UP);
        let words = words.strip_prefix(if is_of_set_up { OF_SET_UP } else { RESULT })?;
        let tasks = |since: &str, version| {
            Some(Maker::Tasks { since: since.parse().ok()?, version, is_of_set_up })
        };
        let maker = match Vec::from_iter(words.split_whitespace())[..] {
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

    /// The line which adds that it is one of the [`Description::rewritten_results`].
    pub fn line_if_rewritten(&self) -> String {
        format!("{REWRITTEN}{}", self.path)
    }
}

impl fmt::Display for ExportedResult<'_> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let maker = match self.maker {
            Maker::Output => "output".into(),
            Maker::ManyTasks => "many".into(),
            Maker::Driver => "none".into(),
            Maker::DriversLog => "log".into(),
            Maker::Tasks { since, version, .. } => match version {
                Some(Version::File { len }) => format!("{since} {len}"),
                Some(Version::Contents { len, hash }) => format!("{since} {len} {hash:032x}"),
                Some(Version::Large { len, modified_ns }) => {
                    format!("{since} {len} @{modified_ns}")
                }
                _ => since.to_string(),
            },
        };
        let is_of_set_up = matches!(self.maker, Maker::Tasks { is_of_set_up: true, .. });
        write!(out, "{}{maker} {}", if is_of_set_up { OF_SET_UP } else { RESULT }, self.path)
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

    /// The paths of those that more than one launch has written.
    pub fn rewritten_results(&self) -> BTreeSet<&str> {
        let lines = self.kernels.get(LOAD_KERNEL).into_iter().flatten();
        lines.filter_map(|it| it.strip_prefix(REWRITTEN)).collect()
    }

    /// Those that the launches of its set-up wrote too.
    pub fn results_of_set_up(&self) -> ExportedResults {
        let lines = self.kernels.get(LOAD_KERNEL).into_iter();
        let lines = lines.flat_map(|it| it.range(OF_SET_UP.to_owned()..));
        let lines = lines.take_while(|it| it.starts_with(OF_SET_UP));
        lines
            .filter_map(|it| ExportedResult::parse(it))
            .map(|it| (it.path.into(), it.maker))
            .collect()
    }
}
