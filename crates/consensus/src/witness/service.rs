//! The witness that runs on every node: one small durable record, and a connection to each controller.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use stencil_net::{Access, Service, connect_within};
use stencil_protocol::FailureDomain;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::error::Fault;
use crate::raft::store::SmallFile;
use crate::rejoin::{Founding, History, Position, Standing};
use crate::witness::{WitnessHello, WitnessQuery, WitnessRecord};
use crate::{Address, GroupId, WitnessId};

const DIAL_TIMEOUT: Duration = Duration::from_secs(3);
const REDIAL_MIN: Duration = Duration::from_millis(20);
pub(super) const REDIAL_MAX: Duration = Duration::from_secs(1);
/// After its disk has failed, a node is no witness for this long.
const REST_AFTER_DISK_FAULT: Duration = Duration::from_secs(10);
/// A cluster changes its group id only when it is founded anew.
const GROUP_IDS_MAX: usize = 8;

/// What a node needs to act as a witness for the controllers.
#[derive(Clone)]
pub struct WitnessConfig {
    /// The file that holds its record; made if missing.
    pub file: PathBuf,
    /// The machine that it runs on.
    pub machine: String,
    /// Which machines that may fail with.
    pub domain: FailureDomain,
    /// The controllers' addresses.
    pub controllers: Vec<Address>,
    /// The cluster's credentials.
    pub access: Access,
}

/// Offers this node as a witness to every controller, until the future is dropped.
///
/// It writes to its disk when it learns of a new log, and for every commit if the leader has chosen it
/// as one of a few witnesses. Commits wait for that, so one thread of its own receives, syncs and answers.
pub async fn serve_witness(config: WitnessConfig) -> Infallible {
    let (_running, dropped) = oneshot::channel::<()>();
    let start = |runtime: Runtime| {
        std::thread::Builder::new().name("witness".into()).spawn(move || {
            runtime.spawn(serve(config));
            _ = runtime.block_on(dropped);
        })
    };
    if let Err(error) = Builder::new_current_thread().enable_all().build().and_then(start) {
        tracing::warn!(%error, "this node cannot be a witness");
    }
    std::future::pending().await
}

async fn serve(config: WitnessConfig) -> Infallible {
    loop {
        let Err(error) = serve_until_disk_fault(&config).await;
        tracing::warn!(%error, file = %config.file.display(), "this node cannot be a witness");
        sleep(REST_AFTER_DISK_FAULT).await;
    }
}

async fn serve_until_disk_fault(config: &WitnessConfig) -> Result<Infallible, Fault> {
    let records = Records::open(&config.file)?;
    let (learnt, mut addresses) = mpsc::unbounded_channel();
    let (id, records) = (records.stored.id.on(&config.machine), Mutex::new(records));
    let witness = Arc::new(Witness { config: config.clone(), id, records, learnt });
    config.controllers.iter().for_each(|address| witness.learn(address.clone()));
    let (mut dialled, mut sessions) = (BTreeSet::new(), JoinSet::new());
    loop {
        tokio::select! {
            Some(address) = addresses.recv() => if dialled.insert(address.clone()) {
                sessions.spawn(witness.clone().stay_connected(address));
            },
            Some(disk_fault) = sessions.join_next() => return Err(disk_fault?.into()),
        }
    }
}

struct Witness {
    config: WitnessConfig,
    id: WitnessId,
    records: Mutex<Records>,
    learnt: mpsc::UnboundedSender<Address>,
}

impl Witness {
    fn learn(&self, controller: Address) {
        let _ = self.learnt.send(controller);
    }

    /// Returns only when the disk fails.
    async fn stay_connected(self: Arc<Self>, address: Address) -> io::Error {
        let mut delay = REDIAL_MIN;
        loop {
            match self.answer_queries(&address, &mut delay).await {
                Ok(disk_fault) => return disk_fault,
                Err(error) => tracing::trace!(address, %error, "a witness's connection ended"),
            }
            sleep(delay).await;
            delay = REDIAL_MAX.min(delay * 3 / 2);
        }
    }

    async fn answer_queries(
        &self,
        address: &str,
        delay: &mut Duration,
    ) -> Result<io::Error, Fault> {
        let WitnessConfig { access, machine, domain, .. } = &self.config;
        let mut connection =
            connect_within(address, access, Service::Witness, DIAL_TIMEOUT).await?;
        let hello = {
            let (records, machine) = (self.records.lock(), machine.clone());
            let (committed, present) = (records.committed(), records.present);
            WitnessHello { id: self.id, machine, committed, present }
        };
        connection.send(&(hello, domain)).await?;
        // A node that has not been chosen hears nothing at all.
        let mut query: WitnessQuery = connection.recv().await?;
        *delay = REDIAL_MIN;
        loop {
            let WitnessQuery { founding, record, history, controllers, silence_max_ms } = query;
            controllers.into_iter().for_each(|address| self.learn(address));
            let raised = self.records.lock().answer(founding, record, &history);
            match raised {
                Ok(answer) => connection.send(&answer).await?,
                Err(disk_fault) => return Ok(disk_fault),
            }
            query = timeout(Duration::from_millis(silence_max_ms), connection.recv()).await??;
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct WitnessFile {
    id: WitnessId,
    /// Oldest first, by the last commit that each has recorded, or else by its first mark.
    marks: Vec<(GroupId, WitnessRecord)>,
}

struct Records {
    file: SmallFile,
    /// Always durable.
    stored: WitnessFile,
    /// The group that is the cluster's. It follows `stored` in the file, where earlier formats have zeros.
    present: Option<Founding>,
}

impl Records {
    /// A file that is missing or damaged is replaced by that of a new witness.
    fn open(path: &Path) -> io::Result<Self> {
        fs::create_dir_all(path.parent().unwrap_or(path))?;
        let (mut file, found) = SmallFile::open(path)?;
        let new = || WitnessFile { id: WitnessId(rand::random()), marks: Vec::new() };
        let (stored, present): (_, Option<Founding>) = found.unwrap_or_else(|| (new(), None));
        let last = stored.marks.iter().rfind(|(_, record)| record.committed.is_some());
        let present = present
            .or(last.map(|&(group_id, _)| Founding { group_id, standing: Standing::Unrecorded }));
        // What was read may be a write that the last run never synced.
        file.write(&(&stored, present))?;
        Ok(Self { file, stored, present })
    }

    fn committed(&self) -> Vec<(GroupId, Position)> {
        let committed = |of, record: WitnessRecord| self.successor(of).unwrap_or(record).committed;
        self.stored.marks.iter().filter_map(|&(of, it)| Some((of, committed(of, it)?))).collect()
    }

    /// The record of the last recovery before format 4 that has given up this group's logs: one that
    /// began from them, or from any others since they were last recorded here.
    fn successor(&self, group_id: GroupId) -> Option<WitnessRecord> {
        let marks = &self.stored.marks;
        let later = marks.iter().skip_while(|(of, _)| *of != group_id).skip(1);
        let recovered = later.filter(|(it, record)| {
            record.committed.is_some() && marks.iter().any(|(of, _)| it.succeeds(*of))
        });
        let last = recovered.last().or_else(|| marks.iter().rfind(|(it, _)| it.succeeds(group_id)));
        last.map(|(_, record)| *record)
    }

    /// Raises the group's record, unless it objects to that log. Returns it, and the present group.
    fn answer(
        &mut self,
        founding: Founding,
        record: WitnessRecord,
        history: &History,
    ) -> io::Result<(WitnessRecord, Option<Founding>)> {
        let group_id = founding.group_id;
        // Logs that a recovery has given up lack what has been committed since, like any old copies.
        let successor = self.successor(group_id);
        let known = self.stored.marks.iter().find(|(of, _)| *of == group_id);
        let known = successor.or(known.map(|(_, record)| *record)).unwrap_or_default();
        // Even its mark would do harm: the right log would seem old when it is put back.
        if successor.is_some()
            || self.present.is_some_and(|it| it.excludes(founding))
            || known.committed.is_some_and(|it| history.lacks(it))
        {
            return Ok((known, self.present));
        }
        let raised = known.merge(record);
        let is_established = raised.committed.is_some() || founding.standing.is_ordered();
        let present = is_established.then_some(founding).or(self.present);
        if (raised, present) != (known, self.present) {
            let mut new = self.stored.clone();
            match new.marks.iter_mut().find(|(of, _)| *of == group_id) {
                // Logs that were given up can still hold elections, and must not seem newer for that.
                Some((_, record)) if raised.committed == known.committed => *record = raised,
                _ => {
                    new.marks.retain(|(of, _)| *of != group_id);
                    new.marks.drain(..new.marks.len().saturating_sub(GROUP_IDS_MAX - 1));
                    new.marks.push((group_id, raised));
                }
            }
            self.file.write(&(&new, present))?;
            (self.stored, self.present) = (new, present);
        }
        Ok((raised, present))
    }
}
