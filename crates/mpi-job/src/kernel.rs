//! The built-in kernel whose residents are ranks.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use stencil_model::files::Lineage;
use stencil_model::resident::{Peers, Resident};
use stencil_model::{
    Buffer, FieldId, Iteration, Kernel, KernelError, PartitionId, Registry, ResidentKernel, Task,
};
use stencil_mpi_files as files;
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
        let (program, first_job) =
            postcard::from_bytes(config).map_err(|error| error.to_string())?;
        let host = Host::new(program).map_err(|error| Failure::from(error).on_worker())?;
        Ok(Ranks {
            host: host.into(),
            first_job,
            attempt: OnceLock::new(),
            here: Mutex::default(),
            latest: Mutex::default(),
        })
    });
}

/// One worker's ranks. A rollback loads the kernel afresh, so this lasts for one attempt.
struct Ranks {
    host: Arc<Host>,
    /// The job that made the store of the ranks' files.
    first_job: u64,
    /// That store's number for this attempt.
    attempt: OnceLock<u64>,
    here: Mutex<BTreeMap<u32, Weak<SharedProcess>>>,
    /// The latest iteration to be run, and whether the program ended in it.
    latest: Mutex<Option<(Iteration, Result<bool, KernelError>)>>,
}

/// `None` for a rank that had ended when it was saved.
type SharedProcess = Mutex<Option<Process>>;

/// A rank's field begins with the attempt that saved it. Its image follows, unless it has ended.
struct Rank {
    id: u32,
    field: FieldId,
    attempt: u64,
    host: Arc<Host>,
    process: Arc<SharedProcess>,
}

impl Resident for Rank {
    fn field(&self) -> FieldId {
        self.field
    }

    fn save(&self) -> Result<Buffer, KernelError> {
        let mut bytes = Buffer::from(bytemuck::bytes_of(&self.attempt));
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
    fn folder(&self) -> &Path {
        self.host.program.folder.as_ref()
    }

    fn attempt(&self, lineage: &Lineage) -> Result<u64, Failure> {
        if let Some(&attempt) = self.attempt.get() {
            return Ok(attempt);
        }
        let Lineage { job, attempt, .. } = *lineage;
        let is_current = || stencil_kernels::is_current(*lineage);
        let number =
            files::number_attempt(self.folder(), self.first_job, job, attempt, is_current)?;
        Ok(*self.attempt.get_or_init(|| number))
    }

    /// Gives the task's partition a process, unless it has one. Rank 0's also sees to the files.
    fn start(
        &self,
        task: &mut Task<'_>,
        attempt: u64,
        resident: &mut Option<Box<dyn Resident>>,
    ) -> Result<(), Failure> {
        if resident.is_none() {
            *resident = Some(Box::new(self.restore(task, attempt)?));
        }
        if task.partition.0 == 0 {
            files::prune(self.folder(), self.first_job, attempt)?;
        }
        Ok(())
    }

    /// Starts the task's rank from its field. Unless it has only moved, rank 0 first puts the files
    /// back as they were when it was saved.
    fn restore(&self, task: &mut Task<'_>, attempt: u64) -> Result<Rank, Failure> {
        let (id, host, stored) =
            (task.partition.0, &self.host, std::mem::take(&mut task.writes[0]));
        let saved_by = stored.get(..size_of::<u64>()).map(bytemuck::pod_read_unaligned);
        if id == 0 && saved_by != Some(attempt) {
            let (folder, epoch) = (self.folder(), task.iteration.0);
            files::check_descent(folder, self.first_job, saved_by.unwrap_or(attempt), epoch)?;
            // The files of a rank that may be alive would have to be copied.
            spawn::after_kills(|| ());
            files::roll_back(folder, self.first_job, attempt, epoch)?;
        }
        let process = Arc::new(Mutex::new(match stored.get(size_of::<u64>()..) {
            Some([]) => None,
            image => Some(Process::start(host, id, image.unwrap_or_default())?),
        }));
        self.here.lock().insert(id, Arc::downgrade(&process));
        Ok(Rank { id, field: task.launch.writes[0], attempt, host: host.clone(), process })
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

impl ResidentKernel for Ranks {
    fn run(
        &self,
        task: &mut Task<'_>,
        resident: &mut Option<Box<dyn Resident>>,
        peers: &mut dyn Peers,
    ) -> Result<(), KernelError> {
        let (id, lineage) = (task.partition.0, task.lineage.ok_or("it needs a worker")?);
        let (job, attempt) = (self.first_job, self.attempt(lineage).map_err(Failure::on_worker)?);
        let (action, round) = (Order::RUN, Round::first(task.iteration.0));
        let order = Order { action, round, budget: 0, job, attempt };
        let has_ended = match task.params[0].u64() {
            START => return self.start(task, attempt, resident).map_err(Failure::on_worker),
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
