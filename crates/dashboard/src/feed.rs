//! Caches the cluster's answers. An answer is asked for again only when it is needed and has grown
//! old.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use stencil_client::model::PartitionId;
use stencil_client::protocol::status::{Event, EventKind};
use stencil_client::protocol::status_snapshot::{Map, StatusSnapshot};
use stencil_client::{Cluster, Status};

/// A page asks once a second. This is a little less, so that each request gets a fresh answer.
const STATUS_SNAPSHOT_AGE_MAX: Duration = Duration::from_millis(900);
/// Costly answers are kept for longer: the status lists every process, and `why` asks every worker
/// that lags.
const COSTLY_AGE_MAX: Duration = Duration::from_millis(2500);
const TIMEOUT: Duration = Duration::from_secs(2);
const PROGRESS_POINTS_MAX: usize = 1024;
const EVENTS_MAX: usize = 500;

/// The cached answers of one cluster. Its methods block, and callers who want the same answer share
/// one request.
pub(crate) struct Feed {
    cluster: Cluster,
    status: Mutex<Cached<Status>>,
    /// The cached answers about each job in the status, by the job's name.
    jobs: Mutex<BTreeMap<String, Arc<JobFeed>>>,
}

#[derive(Default)]
struct JobFeed {
    record: Mutex<Cached<Record>>,
    why: Mutex<Cached<String>>,
}

/// The last answer. It is kept when a later request fails.
pub(crate) struct Cached<T> {
    pub value: Option<T>,
    /// Why the last request failed, if it did.
    pub error: Option<String>,
    asked: Option<Instant>,
}

/// All that a job's status snapshots have said so far. Each holds only what is new since the last.
pub(crate) struct Record {
    pub latest: StatusSnapshot,
    pub map: Map,
    pub loads: HashMap<PartitionId, u64>,
    /// Pairs of a time in milliseconds and the iteration committed then. They are thinned evenly,
    /// but the latest commit is always last.
    pub progress: Vec<(u64, u64)>,
    progress_gap_ms: u64,
    /// The iteration of the export that the job began from. Progress starts there, since the jump
    /// to it is no measure of speed.
    imported: u64,
    /// The latest events, other than commits.
    pub events: VecDeque<Event>,
}

impl Feed {
    pub fn new(cluster: Cluster) -> Self {
        Self {
            cluster: cluster.with_timeout(TIMEOUT),
            status: <_>::default(),
            jobs: <_>::default(),
        }
    }

    pub fn with_status<R>(&self, look: impl FnOnce(&Cached<Status>) -> R) -> R {
        let mut status = self.status.lock();
        status.refresh(COSTLY_AGE_MAX, |kept| {
            let mut fresh = self.cluster.status()?;
            if let Some(earlier) = kept.take_if(|_| fresh.leader.is_none()) {
                (fresh.jobs, fresh.excluded) = (earlier.jobs, earlier.excluded);
            }
            let fresh = kept.insert(fresh);
            let mut jobs = self.jobs.lock();
            let feed = |name: &String| (name.clone(), jobs.get(name).cloned().unwrap_or_default());
            *jobs = fresh.jobs.iter().map(|job| &job.name).map(feed).collect();
            Ok(())
        });
        look(&status)
    }

    pub fn with_job<R>(&self, name: &str, look: impl FnOnce(&Cached<Record>) -> R) -> Option<R> {
        let job = self.job(name)?;
        let mut record = job.record.lock();
        record.refresh(STATUS_SNAPSHOT_AGE_MAX, |kept| {
            let status_snapshot =
                self.cluster.status_snapshot(name, kept.as_ref().map(|kept| kept.latest.known))?;
            let same =
                kept.take().filter(|kept| kept.latest.known.job == status_snapshot.known.job);
            *kept = Some(Record::extend(same, status_snapshot));
            Ok(())
        });
        Some(look(&record))
    }

    pub fn why(&self, name: &str) -> Option<String> {
        let job = self.job(name)?;
        let mut why = job.why.lock();
        why.refresh(COSTLY_AGE_MAX, |kept| self.cluster.why(name).map(|why| *kept = Some(why)));
        why.error.clone().or(why.value.clone())
    }

    fn job(&self, name: &str) -> Option<Arc<JobFeed>> {
        let find = || self.jobs.lock().get(name).cloned();
        find().or_else(|| self.with_status(|_| find()))
    }
}

impl<T> Default for Cached<T> {
    fn default() -> Self {
        Self { value: None, error: None, asked: None }
    }
}

impl<T> Cached<T> {
    fn refresh(
        &mut self,
        age_max: Duration,
        ask: impl FnOnce(&mut Option<T>) -> stencil_client::Result<()>,
    ) {
        if self.asked.is_none_or(|asked| asked.elapsed() >= age_max) {
            self.error = ask(&mut self.value).err().map(|error| error.to_string());
            self.asked = Some(Instant::now());
        }
    }
}

impl Record {
    fn extend(earlier: Option<Self>, mut status_snapshot: StatusSnapshot) -> Self {
        let (events, loads) = (
            std::mem::take(&mut status_snapshot.events),
            std::mem::take(&mut status_snapshot.loads),
        );
        let map = status_snapshot.map.take();
        let mut record = match earlier {
            Some(earlier) => Self { latest: status_snapshot, ..earlier },
            None => Self {
                latest: status_snapshot,
                map: Map::default(),
                loads: HashMap::new(),
                progress: Vec::new(),
                progress_gap_ms: 100,
                imported: 0,
                events: VecDeque::new(),
            },
        };
        record.loads.extend(loads);
        if let Some(map) = map {
            let partitions = map.shares.iter().flat_map(|share| &share.1);
            record.loads = partitions.filter_map(|p| Some((*p, *record.loads.get(p)?))).collect();
            record.map = map;
        }
        events.into_iter().for_each(|event| record.note(event));
        record
    }

    fn note(&mut self, event: Event) {
        if matches!(event.kind, EventKind::Imported { .. }) {
            self.imported = event.iteration.0;
        }
        if event.kind == EventKind::Committed && event.iteration.0 >= self.imported {
            if let [.., before, last] = self.progress[..]
                && last.0 < before.0 + self.progress_gap_ms
            {
                self.progress.pop();
            }
            if self.progress.len() == PROGRESS_POINTS_MAX {
                self.progress = self.progress.iter().copied().step_by(2).collect();
                let span_ms = event.time_ms.saturating_sub(self.progress[0].0);
                self.progress_gap_ms = span_ms / self.progress.len() as u64;
            }
            self.progress.push((event.time_ms, event.iteration.0));
        } else if event.kind != EventKind::Committed {
            if self.events.len() == EVENTS_MAX {
                // Routine events are dropped first, so that a month of checkpoints does not push
                // out a recovery.
                let is_routine = |event: &Event| {
                    matches!(
                        event.kind,
                        EventKind::CheckpointSaved { .. } | EventKind::Patched { .. }
                    )
                };
                let older = self.events.iter().take(EVENTS_MAX * 3 / 4).position(is_routine);
                self.events.remove(older.unwrap_or(0));
            }
            self.events.push_back(event);
        }
    }
}
