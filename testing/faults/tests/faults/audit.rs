//! A lab under load, with its clients and disks on record.

use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;

use clap::Parser;
use rustix::process::Signal;
use stencil_checker::{Fact, JobFact, Promise};
use stencil_client::protocol::WorkerName;
use stencil_client::protocol::status::{EventKind, JobStatus};
use stencil_faults::check::{Clocks, Report, check};
use stencil_faults::disks::{self, Pack};
use stencil_faults::lab::{Lab, Shape, eventually};
use stencil_faults::record::{LEAD_MAX, Load, Recording};

/// One host has one clock. This allows for the leader reading it a little before it acts.
const CLOCKS: Clocks = Clocks { skew_us: 100_000, wrong_days: false };

/// Options that leave out all but the long job.
pub const LONG_JOB_ONLY: &str = "--ocean-workers 0 --short-workers 0 --spares 0";

pub struct Audit {
    lab: Lab,
    pub recording: Recording,
    watchers: Vec<JoinHandle<()>>,
    stop: Arc<AtomicBool>,
}

impl Deref for Audit {
    type Target = Lab;

    fn deref(&self) -> &Lab {
        &self.lab
    }
}

fn folder() -> PathBuf {
    let name = std::env::var(crate::SCENARIO).unwrap().replace("::", "-");
    let seed = std::env::var("STENCIL_SOAK_SEED").unwrap_or_default();
    Path::new(env!("CARGO_TARGET_TMPDIR")).join("faults").join(name + &seed)
}

pub fn load(options: &str) -> Load {
    let usual = "load --checkpoint-every-ms 300 --state-mib 0.1";
    let more = std::env::var("STENCIL_FAULT_LOAD").unwrap_or_default();
    Load::parse_from([usual, options, &more].into_iter().flat_map(str::split_whitespace))
}

impl Audit {
    /// Five machines under the whole load, once the long job has saved a checkpoint.
    pub fn usual() -> Self {
        Self::saved(Shape::new(5, 2), "")
    }

    pub fn saved(shape: Shape, options: &str) -> Self {
        let audit = Self::start(shape, options);
        audit.await_checkpoint();
        audit
    }

    pub fn start(shape: Shape, options: &str) -> Self {
        let lab = Lab::start(env!("CARGO_BIN_EXE_stencil-lab").as_ref(), &folder(), shape);
        let stop = Arc::new(AtomicBool::new(false));
        let watch = |machine: &String| {
            let (data, out) = (lab.data(machine), lab.audit_folder());
            let (machine, stop) = (machine.clone(), stop.clone());
            std::thread::spawn(move || disks::watch(&data, &machine, &out, &stop).unwrap())
        };
        let watchers = lab.machines.iter().map(watch).collect();
        let recording = Recording::start(&lab.cluster_folder(), &lab.audit_folder(), load(options));
        Self { lab, recording: recording.unwrap(), watchers, stop }
    }

    /// Adds to the history.
    pub fn about(&self, job: &str, fact: JobFact) {
        self.recording.note(Fact::Job(job.to_owned(), fact));
    }

    /// The long job, once it is as wanted.
    #[track_caller]
    pub fn await_long(&self, what: &str, wanted: impl Fn(&JobStatus) -> bool) -> JobStatus {
        self.await_job(self.recording.long_job(), what, wanted)
    }

    pub fn long(&self) -> JobStatus {
        self.await_long("has workers", |job| !job.workers.is_empty())
    }

    /// One of the long job's workers that holds partitions.
    pub fn rank(&self, which: usize) -> WorkerName {
        let job = self.await_long("is placed", |job| job.workers.iter().any(|w| w.1 > 0));
        job.workers.iter().filter(|worker| worker.1 > 0).cycle().nth(which).unwrap().0.clone()
    }

    pub fn signal_worker(&self, worker: &WorkerName, signal: Signal) {
        let pids = self.pids_with(&worker.machine.0, &worker.to_string());
        self.signal(&format!("worker {worker}"), &pids, signal);
    }

    /// Waits until the long job has committed work that it has yet to do, as promise 9 says it must.
    #[track_caller]
    pub fn await_progress(&self) {
        self.note("calm");
        // More than a driver's lead, so it was issued after now.
        let far = self.long().iteration.0 + LEAD_MAX + 1;
        self.await_long("goes on", |job| job.iteration.0 > far);
    }

    /// Waits until the long job has saved work that it has yet to do.
    #[track_caller]
    pub fn await_checkpoint(&self) {
        self.note("calm");
        let far = self.long().iteration.0 + LEAD_MAX + 1;
        self.await_long("saves a checkpoint", |job| job.checkpoint.is_some_and(|at| at.0 > far));
    }

    /// Does `harm`, and waits until the long job has rolled back.
    #[track_caller]
    pub fn roll_back<T>(&self, harm: impl FnOnce() -> T) -> T {
        let before = self.long().attempt;
        let done = harm();
        self.await_long("rolls back", |job| job.attempt > before);
        done
    }

    /// Kills a worker of the long job, and waits for the rollback.
    #[track_caller]
    pub fn lose_rank(&self, which: usize) {
        self.roll_back(|| self.signal_worker(&self.rank(which), Signal::KILL));
    }

    /// Kills them all, and waits for the rollback.
    #[track_caller]
    pub fn lose_every_worker(&self) {
        self.roll_back(|| {
            let all = self.machines.iter().flat_map(|machine| self.pids_with(machine, "worker"));
            self.signal("every worker", &all.collect::<Vec<_>>(), Signal::KILL);
        });
    }

    /// The long job's events so far.
    pub fn events(&self) -> Vec<EventKind> {
        let events = self.cluster.events(self.recording.long_job(), false);
        events.map(|event| event.unwrap().kind).collect()
    }

    /// Returns just after the long job's next checkpoint is acknowledged, with its id.
    pub fn await_acknowledgement(&self) -> u64 {
        let name = self.recording.long_job();
        let past = self.cluster.events(name, false).last().unwrap().unwrap().index;
        let events = self.cluster.events(name, true).map(Result::unwrap);
        let saved = events.filter(|event| event.index > past).find_map(|event| match event.kind {
            EventKind::CheckpointSaved { checkpoint, .. } => Some(checkpoint.0),
            _ => None,
        });
        saved.expect("the job ended")
    }

    /// Holds the drivers until the long job's checkpoint has all that it did. Returns its packs.
    pub fn hold_still(&self) -> Vec<Pack> {
        self.note("hold the drivers");
        self.recording.hold(true);
        let look = || {
            let job = self.await_long("is all saved", |job| job.checkpoint == Some(job.iteration));
            (job.iteration, self.packs(job.id.0))
        };
        eventually("the checkpoint stays as it is", || {
            let before = look();
            std::thread::sleep(std::time::Duration::from_secs(1));
            let is_newest = |old: &Pack| {
                !before.1.iter().any(|p| p.field == old.field && p.checkpoint > old.checkpoint)
            };
            (look() == before && before.1.iter().all(is_newest)).then_some(before.1)
        })
    }

    /// Ends the load, and holds the record against the promises.
    pub fn conclude(self) -> Report {
        self.recording.hold(false);
        self.note("calm");
        self.recording.finish();
        self.stop.store(true, Ordering::Relaxed);
        self.watchers.into_iter().for_each(|watcher| watcher.join().unwrap());
        let report = check(&[self.lab.audit_folder()], CLOCKS).unwrap();
        eprintln!("{report}");
        assert!(report.verdict.is_ok(), "a promise is broken");
        for promise in [
            Promise::Results,
            Promise::Checkpoints,
            Promise::Order,
            Promise::Requests,
            Promise::Liveness,
        ] {
            assert!(report.verdict.checked.contains_key(&promise), "{promise:?} went unchecked");
        }
        assert!(report.counts.contains_key("answers"), "no answer was compared");
        assert_eq!(self.lab.dead(), [""; 0], "these ended by themselves");
        self.lab.hosts().for_each(|host| self.lab.assert_no_crash(host));
        drop(self.lab);
        // A small disk is still mounted, so its empty folder stays.
        let _ = std::fs::remove_dir_all(folder());
        report
    }
}
