//! Runs a workload, and measures it.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use stencil_client::model::Iteration;
use stencil_client::protocol::client::JobSpec;
use stencil_client::protocol::status::{Event, EventKind, Traffic};
use stencil_client::{Cluster, Job, Result, bar};

use crate::save_goal::SaveGoal;
use crate::timeline::Timeline;
use crate::{Burn, LostTime, Pace, Report};

/// A job whose tasks take a declared time.
pub trait Workload {
    /// What it is called.
    fn name(&self) -> &'static str;

    /// How many partitions it has on fixed tiles. Every launch that declares time declares the
    /// mean for each of them, whatever tiles it runs on.
    fn partitions(&self) -> u64;

    /// The deep state of each of those partitions, in MiB.
    fn state_mib(&self) -> f64;

    /// How many launches declare time in the first `steps` steps.
    fn launches(&self, steps: u64) -> u64;

    /// Issues the whole job but its finish, and returns its digest, which does not depend on
    /// `pace`. Calls `reached` before the first step and after each, and ends its steps early if one of
    /// the later calls returns false.
    fn drive(
        &self,
        job: &mut Job,
        pace: Pace,
        steps: u64,
        reached: &mut dyn FnMut(&mut Job) -> Result<bool>,
    ) -> Result<String>;
}

/// A workload, and how to run it.
pub struct Bench<W> {
    /// What to run.
    pub workload: W,
    /// For how many steps, warm-up included.
    pub steps: u64,
    /// It ends early once so many checkpoints are saved. The report says after how many steps.
    pub until_saves: Option<usize>,
    /// How many of them are left out of the steady state.
    pub warmup: u64,
    /// The time that its tasks declare.
    pub pace: Pace,
    /// Whether to show a progress bar and the cluster's notices on stderr.
    pub shows_progress: bool,
}

/// A moment at which everything issued was finished.
#[derive(Clone, Copy)]
struct Mark {
    time: Instant,
    steps: u64,
    traffic: Traffic,
}

/// What is seen of one run.
struct Run {
    digest: String,
    partitions: u64,
    wall: Duration,
    warm: Mark,
    done: Mark,
    timeline: Timeline,
}

impl<W: Workload> Bench<W> {
    /// Runs `workload` for `steps`, a tenth of them as warm-up, with tasks that declare no time.
    pub fn new(workload: W, steps: u64) -> Self {
        let (warmup, pace) = (steps / 10, Pace::default());
        Self { workload, steps, until_saves: None, warmup, pace, shows_progress: false }
    }

    /// Does only the arithmetic, in this process.
    pub fn reference(&self) -> Result<Report> {
        let job = Job::reference(Arc::new(crate::kernels()));
        job.monitor().expect(Some(Iteration(self.steps)));
        let run = self.observe(job, "reference", Pace::default(), Instant::now(), None)?;
        Ok(self.report(run, run_label(None)))
    }

    /// Runs on `cluster`, or carries on if the job that `spec` names is live.
    pub fn run(&self, cluster: &Cluster, spec: JobSpec) -> Result<Report> {
        let (name, submitted) = (spec.name.clone(), Instant::now());
        let job = cluster.open(JobSpec { iterations: Some(Iteration(self.steps)), ..spec })?;
        let resumed = job.is_catching_up();
        let goal = self.until_saves.map(|count| SaveGoal::follow(cluster, &name, count));
        let mut run = self.observe(job, &name, self.pace, submitted, goal)?;
        let (mut counted_from, ended) = (run.warm, SystemTime::now());
        let has_failed_over = run.warm.traffic.term != run.done.traffic.term;
        let events: Vec<Event> = cluster.events(&name, false).collect::<Result<_>>()?;
        let is_save = |event: &&Event| matches!(event.kind, EventKind::CheckpointSaved { .. });
        if resumed && let Some(first) = events.first() {
            let began = SystemTime::UNIX_EPOCH + Duration::from_millis(first.time_ms);
            run.wall = run.wall.max(ended.duration_since(began).unwrap_or_default());
        }
        let took_over = EventKind::LeaderChanged { term: run.done.traffic.term };
        if has_failed_over {
            let event = events.iter().find(|event| event.kind == took_over);
            counted_from.steps = event.map_or(run.warm.steps, |event| event.iteration.0);
            counted_from.traffic = Traffic::default();
        }
        let (from, to) = (counted_from.traffic, run.done.traffic);
        let counted_steps = run.done.steps.saturating_sub(counted_from.steps) as f64;
        let per_step = |count: u64| ratio(count as f64, counted_steps);
        Ok(Report {
            name: Some(name),
            resumed,
            checkpoints_saved: events.iter().filter(is_save).count(),
            leader_cpu_s: to.leader_cpu_ms.saturating_sub(from.leader_cpu_ms) as f64 / 1e3,
            controller_messages_per_iteration: per_step(to.messages - from.messages),
            controller_bytes_per_iteration: per_step(to.bytes - from.bytes),
            ..self.report(run, run_label(Some(self.pace.burn)))
        })
    }

    fn observe(
        &self,
        mut job: Job,
        name: &str,
        pace: Pace,
        submitted: Instant,
        goal: Option<SaveGoal>,
    ) -> Result<Run> {
        let _bar = self.shows_progress.then(|| bar::follow(name, job.monitor(), None));
        let timeline = Timeline::record(job.monitor());
        let (mut warm, mut done) = (None, None);
        let digest = self.workload.drive(&mut job, pace, self.steps, &mut |job| {
            if job.iteration().0 == self.warmup.min(self.steps) {
                // The timed steps begin with idle workers, so they cannot borrow from the warm-up.
                job.wait()?;
                let traffic = job.traffic()?;
                let steps = job.monitor().progress().iterations.0;
                warm = Some(Mark { time: Instant::now(), steps, traffic });
            }
            let steps = job.iteration().0;
            let has_enough = |goal: &SaveGoal| goal.is_met(job) && steps > self.warmup;
            if steps == self.steps || goal.as_ref().is_some_and(has_enough) {
                job.wait()?;
                done = Some(Mark { time: Instant::now(), steps, traffic: job.traffic()? });
            }
            Ok(done.is_none())
        })?;
        let wall = submitted.elapsed();
        let partitions = job.structure().partitions().len() as u64;
        job.finish()?;
        let (warm, done) = warm.zip(done).expect("a workload reports every step");
        let timeline = timeline.join().expect("it cannot panic");
        Ok(Run { digest, partitions, wall, warm, done, timeline })
    }

    fn report(&self, run: Run, (kernel, label): (&'static str, &'static str)) -> Report {
        let Run { digest, partitions, wall, warm, done, timeline } = run;
        let tasks = |steps| self.workload.launches(steps) * partitions;
        let task_us = self.pace.task_us * (self.workload.partitions() as f64 / partitions as f64);
        let (all_tasks, timed_tasks) = (tasks(done.steps), tasks(done.steps) - tasks(warm.steps));
        let (wall_s, timed_wall_s) = (wall.as_secs_f64(), (done.time - warm.time).as_secs_f64());
        let share_of_cores = |tasks: u64, seconds: f64| {
            ratio(tasks as f64 * task_us / 1e6, f64::from(timeline.cores) * seconds)
        };
        let lost = |time, tasks: u64| LostTime::new(time, tasks as f64 * task_us);
        let spread = timeline.spread((warm.time, warm.steps));
        let ms = |time: Duration| time.as_secs_f64() * 1e3;
        Report {
            bench: self.workload.name(),
            name: None,
            digest,
            matches_reference: None,
            kernel,
            label,
            resumed: false,
            partitions,
            state_mib: self.workload.state_mib() * self.workload.partitions() as f64,
            checkpoints_saved: 0,
            steps: done.steps,
            timed_steps: done.steps - warm.steps,
            task_us,
            tasks: all_tasks,
            cores: timeline.cores,
            wall_s,
            timed_wall_s,
            tasks_per_s: ratio(timed_tasks as f64, timed_wall_s),
            efficiency: share_of_cores(timed_tasks, timed_wall_s),
            goodput: share_of_cores(all_tasks, wall_s),
            lost_time: lost(done.traffic.core_time, all_tasks),
            timed_lost_time: lost(done.traffic.core_time - warm.traffic.core_time, timed_tasks),
            leader_cpu_s: 0.0,
            controller_messages_per_iteration: 0.0,
            controller_bytes_per_iteration: 0.0,
            iteration_p50_ms: ms(spread.median),
            iteration_p99_ms: ms(spread.p99),
            iteration_worst_ms: ms(spread.worst),
            commit_gap_worst_ms: ms(spread.gap),
        }
    }
}

/// What a report calls the kernel, and the figures that came from it.
fn run_label(burn: Option<Burn>) -> (&'static str, &'static str) {
    match burn {
        Some(Burn::Spin) => ("spin", "real"),
        Some(Burn::Wait) => ("wait", "emulated"),
        None => ("none", "reference"),
    }
}

/// Zero where there is nothing to divide by, since JSON has no NaN.
fn ratio(amount: f64, over: f64) -> f64 {
    if over > 0.0 { amount / over } else { 0.0 }
}
