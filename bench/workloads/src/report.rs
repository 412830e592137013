//! What a benchmark prints.

use serde::Serialize;

use crate::LostTime;

/// One run's result and measures. *Timed* steps are those after the warm-up.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// `ring` or `ocean`.
    pub bench: &'static str,
    /// The job's name, unless this is the reference run.
    pub name: Option<String>,
    /// The SHA-256 of the result.
    pub digest: String,
    /// Whether the reference run gave the same digest, if it was asked.
    pub matches_reference: Option<bool>,
    /// `spin`, `wait`, or `none` in the reference run.
    pub kernel: &'static str,
    /// What the figures are: `real`, `emulated` or `reference`.
    pub label: &'static str,
    /// Whether this driver took the job over from an earlier one.
    pub resumed: bool,
    /// How many partitions the job has.
    pub partitions: u64,
    /// The deep state of all partitions together, which is nearly all that a checkpoint holds.
    pub state_mib: f64,
    /// How many checkpoints it saved.
    pub checkpoints_saved: usize,
    /// How many steps it ran, warm-up included.
    pub steps: u64,
    /// How many of them were timed.
    pub timed_steps: u64,
    /// The mean declared time of a task.
    pub task_us: f64,
    /// How many tasks declared time.
    pub tasks: u64,
    /// The most worker cores that the job held, spares included.
    pub cores: u32,
    /// From submit to result.
    pub wall_s: f64,
    /// From the end of the warm-up to the end of the last step.
    pub timed_wall_s: f64,
    /// Over the timed steps.
    pub tasks_per_s: f64,
    /// The timed steps' declared time, over `cores` times `timed_wall_s`.
    pub efficiency: f64,
    /// All declared time, over `cores` times `wall_s`.
    pub goodput: f64,
    /// Where all the core-time went that the job held.
    pub lost_time: LostTime,
    /// The same for the timed steps alone.
    pub timed_lost_time: LostTime,
    /// The CPU time of the leader's process over the timed steps; after a failover, all of it.
    pub leader_cpu_s: f64,
    /// To and from the job's workers, over the timed steps under the last leader.
    pub controller_messages_per_iteration: f64,
    /// The size of those messages.
    pub controller_bytes_per_iteration: f64,
    /// The median time of a timed step. Steps that commit together share their time equally.
    pub iteration_p50_ms: f64,
    /// The 99th percentile of the same.
    pub iteration_p99_ms: f64,
    /// The greatest of the same.
    pub iteration_worst_ms: f64,
    /// The longest time without a commit during the timed steps.
    pub commit_gap_worst_ms: f64,
}

impl std::fmt::Display for Report {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { bench, partitions, steps, tasks, wall_s, label, .. } = self;
        write!(f, "{bench}: {steps} steps on {partitions} partitions, {tasks} tasks, ")?;
        writeln!(f, "in {wall_s:.2} s ({label})")?;
        writeln!(f, "  tasks a second  {:.0}", self.tasks_per_s)?;
        if self.name.is_some() {
            let Self { efficiency, cores, kernel, task_us, .. } = self;
            writeln!(
                f,
                "  efficiency      {efficiency:.3} of {cores} cores, {task_us:.0} us {kernel}"
            )?;
            let Self { goodput, state_mib, checkpoints_saved: saved, .. } = self;
            let size = format!("{state_mib:.0} MiB of state, checkpoints saved: {saved}");
            writeln!(f, "  goodput         {goodput:.3} ({size})")?;
            writeln!(f, "  lost time       {}", self.lost_time)?;
            let Self { iteration_p50_ms: p50, iteration_p99_ms: p99, .. } = self;
            let worst = self.iteration_worst_ms;
            writeln!(f, "  a step          {p50:.2} ms median, {p99:.2} p99, {worst:.2} worst")?;
            let messages = self.controller_messages_per_iteration;
            let bytes = self.controller_bytes_per_iteration;
            writeln!(f, "  controller      {messages:.2} messages and {bytes:.0} bytes a step")?;
        }
        write!(f, "  digest          {}", self.digest)?;
        match self.matches_reference {
            Some(true) => write!(f, "\n  reference       the same, bit for bit"),
            Some(false) => write!(f, "\n  reference       DIFFERENT"),
            None => Ok(()),
        }
    }
}
