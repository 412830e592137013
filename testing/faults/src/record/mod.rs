//! Concurrent clients, which log all that they send and get.
//!
//! One long random program runs throughout, and has its partitions moved. Ocean jobs, which bring
//! real state and work for the balancer, short random programs and Python solvers come and go
//! beside it.

mod drivers;
mod observer;
mod python;
mod requests;
mod work;

use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Result;
use stencil_checker::{Client, Fact, JobFact};
use stencil_client::Cluster;
use stencil_client::protocol::status::Role;

pub use self::drivers::LEAD_MAX;
use crate::log::Log;

/// What to put on the cluster.
#[derive(Clone, Debug, clap::Parser)]
#[command(args_override_self = true)]
pub struct Load {
    /// Decides the programs and names the jobs. Use another for each recording of one cluster
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Workers for the long job. 0 leaves it out [default: half of all]
    #[arg(long, value_name = "N")]
    pub long_workers: Option<u32>,
    /// Spares for the long job
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub spares: u32,
    /// Workers for ocean jobs. 0 leaves them out [default: a fifth of all, and at least 2]
    #[arg(long, value_name = "N")]
    pub ocean_workers: Option<u32>,
    /// Workers for short random programs. 0 leaves them out
    #[arg(long, value_name = "N", default_value_t = 2)]
    pub short_workers: u32,
    /// Workers for jobs with Python kernels. They need `STENCIL_PYTHON`, here and on the nodes
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub python_workers: u32,
    /// Workers for Python jobs with large automatic tiles, dead fields and declared state
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub model_workers: u32,
    /// Give the random programs fields that checkpoints leave out
    #[arg(long)]
    pub dead_fields: bool,
    /// Give the random programs branches, breaks and histories
    #[arg(long)]
    pub branches: bool,
    /// Give the random programs' fields unsplit axes anywhere, their own halos and padded views
    #[arg(long)]
    pub layouts: bool,
    /// Move the partitions of ocean jobs and of those large Python jobs too
    #[arg(long)]
    pub move_large: bool,
    /// The state of each ocean partition
    #[arg(long, value_name = "MIB", default_value_t = 1.0)]
    pub state_mib: f64,
    /// The time between checkpoints
    #[arg(long, value_name = "MS", default_value_t = 1000)]
    pub checkpoint_every_ms: u64,
    /// How long jobs and requests have to end, once no more work is made
    #[arg(long, value_name = "SECONDS", default_value_t = 180)]
    pub timeout: u64,
}

/// Clients at work.
pub struct Recording {
    recorder: Arc<Recorder>,
    long_job: String,
    threads: Vec<JoinHandle<()>>,
}

/// What the clients share.
struct Recorder {
    /// Waits for a leader until the recording's timeout has run out.
    cluster: Cluster,
    load: Load,
    log: Log,
    clients: AtomicU32,
    is_held: AtomicBool,
    makes_moves: AtomicBool,
    /// Set once no more work is to be made.
    deadline: Arc<OnceLock<Instant>>,
}

impl Recording {
    /// Starts to write `out/history-SEED.jsonl` about the cluster that `folder` describes.
    pub fn start(folder: &Path, out: &Path, load: Load) -> Result<Self> {
        let deadline = Arc::new(OnceLock::new());
        let limit = deadline.clone();
        let cluster = Cluster::connect(folder)?;
        let processes = cluster.status()?.processes;
        let all = processes.iter().filter(|process| process.role == Role::Worker).count() as u32;
        let cluster = cluster.with_timeout(Duration::MAX);
        let cluster = cluster.with_interrupt(Arc::new(move || has_passed(&limit)));
        let log = Log::append_to(&out.join(format!("history-{}.jsonl", load.seed)))?;
        let long = load.long_workers.unwrap_or((all / 2).max(1));
        let ocean = load.ocean_workers.unwrap_or((all / 5).max(2));
        let long_plan = work::long(&load, long);
        let long_job = long_plan.spec.name.clone();
        let recorder = Arc::new(Recorder {
            cluster,
            load,
            log,
            clients: 0.into(),
            is_held: false.into(),
            makes_moves: true.into(),
            deadline,
        });
        let mut recording = Self { recorder, long_job: long_job.clone(), threads: Vec::new() };
        if long > 0 {
            recording.spawn(move |recorder| {
                std::thread::scope(|scope| {
                    let moves = scope.spawn(|| requests::make_moves(recorder, &long_job));
                    let events = drivers::run(recorder, &long_plan);
                    requests::count_moves(recorder, &moves.join().expect("no panic"), &events);
                });
            });
        }
        for (workers, plan) in [
            (ocean, work::ocean as fn(&Load, u32, u64) -> work::Plan),
            (recording.recorder.load.short_workers, work::short),
        ] {
            recording.spawn(move |recorder| {
                for number in (0..).take_while(|_| workers > 0 && !recorder.is_stopping()) {
                    drivers::run(recorder, &plan(&recorder.load, workers, number));
                }
            });
        }
        let Load { python_workers, model_workers, move_large, .. } = recording.recorder.load;
        for (script, workers) in [(python::SOLVER, python_workers), (python::MODEL, model_workers)]
        {
            let folder = folder.to_owned();
            recording.spawn(move |recorder| {
                for number in (0..).take_while(|_| workers > 0 && !recorder.is_stopping()) {
                    python::run(recorder, &folder, script, workers, number);
                }
            });
        }
        if move_large {
            recording.spawn(requests::move_large_partitions);
        }
        recording.spawn(requests::submit_and_cancel);
        Ok(recording)
    }

    /// The name of the job that runs throughout.
    pub fn long_job(&self) -> &str {
        &self.long_job
    }

    /// Adds something that only the caller knows.
    pub fn note(&self, fact: Fact) {
        self.recorder.note(fact);
    }

    /// Has the drivers stop between iterations, or go on.
    pub fn hold(&self, is_held: bool) {
        self.recorder.is_held.store(is_held, Ordering::SeqCst);
    }

    /// Asks for no more of the long job's partitions to be moved.
    pub fn end_moves(&self) {
        self.recorder.makes_moves.store(false, Ordering::SeqCst);
    }

    /// Makes no more work, and waits for what there is to end.
    pub fn finish(self) {
        let timeout = Duration::from_secs(self.recorder.load.timeout);
        self.recorder.deadline.get_or_init(|| Instant::now() + timeout);
        self.threads.into_iter().for_each(|thread| thread.join().expect("a client panicked"));
        self.recorder.note(Fact::Fault(END.into()));
    }

    fn spawn(&mut self, client: impl FnOnce(&Recorder) + Send + 'static) {
        let recorder = self.recorder.clone();
        self.threads.push(std::thread::spawn(move || client(&recorder)));
    }
}

/// The name of a job has this in it if its program has fields that a checkpoint may leave out.
const DEAD_FIELDS: &str = "-dead-";

/// The last words of a whole history.
pub(crate) const END: &str = "the recording is complete";

impl Recorder {
    fn note(&self, fact: Fact) {
        assert!(self.log.add(&fact), "cannot write the history; is the disk full?");
    }

    fn about(&self, job: &str, fact: JobFact) {
        self.note(Fact::Job(job.to_owned(), fact));
    }

    fn new_client(&self) -> Client {
        self.clients.fetch_add(1, Ordering::Relaxed)
    }

    fn is_stopping(&self) -> bool {
        self.deadline.get().is_some()
    }

    fn is_out_of_time(&self) -> bool {
        has_passed(&self.deadline)
    }

    /// The cluster, for one question that is worth asking even when time has run out.
    fn briefly(&self) -> Cluster {
        let cluster = self.cluster.clone().with_interrupt(Arc::new(|| false));
        cluster.with_timeout(Duration::from_secs(2))
    }
}

fn has_passed(deadline: &OnceLock<Instant>) -> bool {
    deadline.get().is_some_and(|deadline| Instant::now() > *deadline)
}
