//! The built-in kernel whose residents are ranks.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytemuck::{Pod, Zeroable};
use parking_lot::Mutex;
use stencil_model::files::Lineage;
use stencil_model::resident::{Peers, Resident};
use stencil_model::{
    Buffer, FieldId, Iteration, Kernel, KernelError, PartitionId, Registry, ResidentKernel, Serial,
    Task,
};
use stencil_mpi_image::roll_back;
use stencil_mpi_rank::shared::{Order, Round};

use crate::failure::Failure;
use crate::host::Host;
use crate::process::Process;
use crate::relay::{Location, Relay};
use crate::{output, spawn};

/// The kernel's name. Each launch writes the field of images, and its first parameter is one of the
/// three phases below. No task of a phase may begin until all those of the one before have ended.
pub const NAME: &str = "mpi";
/// Starts the processes that are missing, and undoes what lost attempts did to files.
pub const START: u64 = 0;
/// Has the new processes open their files.
pub const OPEN: u64 = 1;
/// Runs the ranks, with the second parameter as their budget. It writes what they print to a second
/// field, and reduces whether they have ended and a hash of what they have sent.
pub const RUN: u64 = 2;

/// Adds the kernel to those that workers have.
pub fn register(registry: &mut Registry) {
    registry.add_configured(NAME, |config| {
        let program = postcard::from_bytes(config).map_err(|error| error.to_string())?;
        let host = Host::new(program).map_err(|error| Failure::from(error).on_worker())?;
        Ok(Ranks { host: host.into(), here: Mutex::default(), latest: Mutex::default() })
    });
}

/// One worker's ranks. A rollback loads the kernel afresh, so this lasts for one attempt.
struct Ranks {
    host: Arc<Host>,
    here: Mutex<BTreeMap<u32, Weak<SharedProcess>>>,
    /// The latest iteration to be run, and whether the program ended in it.
    latest: Mutex<Option<(Iteration, Result<bool, KernelError>)>>,
}

/// `None` for a rank that had ended when it was saved.
type SharedProcess = Mutex<Option<Process>>;

/// What a rank's field begins with. Its image follows, unless it has ended.
#[derive(Clone, Copy, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
struct SavedBy {
    job: u64,
    attempt: u64,
    /// The place in that job's record of the last iteration that the rank had run.
    place: u64,
}

struct Rank {
    id: u32,
    field: FieldId,
    saved_by: SavedBy,
    host: Arc<Host>,
    process: Arc<SharedProcess>,
}

impl Resident for Rank {
    fn field(&self) -> FieldId {
        self.field
    }

    fn save(&self) -> Result<Buffer, KernelError> {
        let saved_by = SavedBy { place: self.host.place.load(Relaxed), ..self.saved_by };
        let mut bytes = Buffer::from(bytemuck::bytes_of(&saved_by));
        if let Some(process) = self.process.lock().as_mut().filter(|it| !it.has_ended()) {
            process.save(&mut bytes).map_err(Failure::on_worker)?;
        }
        Ok(bytes)
    }

    fn bytes(&self) -> u64 {
        self.host.image_bytes[self.id as usize].load(Relaxed)
    }

    fn take_busy(&self) -> Duration {
        Duration::from_nanos(self.host.segment().slot(self.id).busy_ns.swap(0, Relaxed))
    }
}

impl Ranks {
    /// Starts the task's rank from its field. Rank 0 first undoes what lost attempts did to files.
    fn start(&self, task: &mut Task<'_>, lineage: Lineage) -> Result<Rank, Failure> {
        let (id, host, stored) =
            (task.partition.0, &self.host, std::mem::take(&mut task.writes[0]));
        let saved_by = SavedBy { job: lineage.job, attempt: lineage.attempt.into(), place: 0 };
        if id == 0 {
            let earlier = stored.get(..size_of::<SavedBy>()).map(bytemuck::pod_read_unaligned);
            undo_files(Path::new(&host.program.folder), lineage, earlier)?;
        }
        let process = Arc::new(Mutex::new(match stored.get(size_of::<SavedBy>()..) {
            Some([]) => None,
            image => Some(Process::start(host, id, image.unwrap_or_default())?),
        }));
        self.here.lock().insert(id, Arc::downgrade(&process));
        Ok(Rank { id, field: task.launch.writes[0], saved_by, host: host.clone(), process })
    }

    /// Runs all this worker's ranks through the iteration, unless an earlier task of it has.
    fn advance(
        &self,
        task: &Task<'_>,
        order: Order,
        peers: &mut dyn Peers,
    ) -> Result<bool, KernelError> {
        let mut latest = self.latest.lock();
        if let Some((_, outcome)) = latest.as_ref().filter(|it| it.0 == task.iteration) {
            return outcome.clone();
        }
        let worker_of = |id| (id != task.partition).then(|| peers.worker_of(id)).flatten();
        let workers = Vec::from_iter((0..self.host.program.ranks).map(PartitionId).map(worker_of));
        let local = (0..).zip(&workers).filter(|(_, worker)| worker.is_none());
        let local: Vec<_> = local.map(|(id, _)| self.process(id)).collect::<Result<_, _>>()?;
        let mut locked = Vec::from_iter(local.iter().map(|process| process.lock()));
        let mut processes = locked.iter_mut().map(|process| Location::Local(process.as_mut()));
        let locate =
            |worker: Option<u32>| worker.map(Location::Remote).or_else(|| processes.next());
        let locations = workers.into_iter().filter_map(locate).collect();

        let order = Order { budget: task.params[1].u64(), ..order };
        let outcome = Relay::new(self.host.segment(), locations, Some(peers)).run(order);
        latest.insert((task.iteration, outcome.map_err(Failure::on_worker))).1.clone()
    }

    fn process(&self, id: u32) -> Result<Arc<SharedProcess>, KernelError> {
        self.here.lock().get(&id).and_then(Weak::upgrade).ok_or("its attempt has ended".into())
    }
}

/// Puts the program's files back as they were when rank 0 was saved, unless it has only moved.
fn undo_files(folder: &Path, lineage: Lineage, saved_by: Option<SavedBy>) -> Result<(), String> {
    let Lineage { job, attempt, serial, .. } = lineage;
    if saved_by.is_none_or(|by| (by.job, by.attempt) != (job, attempt.into())) {
        // The files of a rank that may be alive would have to be copied.
        spawn::after_kills(|| ());
        roll_back(folder, job, attempt, serial.block)?;
    }
    if let Some(exported) = saved_by.filter(|by| by.job != job) {
        // That job may have run on. If this cannot be undone, the ranks refuse the changed files.
        _ = roll_back(folder, exported.job, u32::MAX, exported.place + 1);
    }
    Ok(())
}

impl ResidentKernel for Ranks {
    fn run(
        &self,
        task: &mut Task<'_>,
        resident: &mut Option<Box<dyn Resident>>,
        peers: &mut dyn Peers,
    ) -> Result<(), KernelError> {
        let (id, lineage) = (task.partition.0, *task.lineage.ok_or("it needs a worker")?);
        let Lineage { job, attempt, serial: Serial { block: place, .. }, saved, .. } = lineage;
        self.host.place.store(place, Relaxed);
        let (action, round, attempt) = (Order::RUN, Round::first(task.iteration.0), attempt.into());
        let order = Order { action, round, budget: 0, job, attempt, place, saved };
        let has_ended = match task.params[0].u64() {
            START if resident.is_some() => return Ok(()),
            START => {
                *resident = Some(Box::new(self.start(task, lineage).map_err(Failure::on_worker)?));
                return Ok(());
            }
            OPEN => {
                let open =
                    |process: &mut Process| process.open_files(order).map_err(Failure::on_worker);
                return self.process(id)?.lock().iter_mut().try_for_each(open);
            }
            _ => self.advance(task, order, peers)?,
        };
        if let Some(process) = &mut *self.process(id)?.lock() {
            task.writes[1] = process.streams.take().map_err(|it| Failure::from(it).on_worker())?;
            if self.host.program.is_logged {
                output::show(&task.writes[1]);
            }
            self.host.image_bytes[id as usize].store(process.private_bytes(), Relaxed);
        }
        task.reductions[0].add_boolean(has_ended);
        // A rank that had ended gives zero. The shift leaves room for the sum.
        task.reductions[1].add_integer(self.host.segment().slot(id).hash.swap(0, Relaxed) >> 12);
        Ok(())
    }
}

impl Kernel for Ranks {
    fn run(&self, _: &mut Task<'_>) -> Result<(), KernelError> {
        Err("MPI ranks cannot be run as single tasks, or with STENCIL_DEBUG_FOLDER set".into())
    }

    fn as_resident(&self) -> Option<&dyn ResidentKernel> {
        Some(self)
    }
}
