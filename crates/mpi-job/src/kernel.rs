//! The built-in kernel whose residents are ranks.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use stencil_model::files::Lineage;
use stencil_model::resident::{Peers, Resident};
use stencil_model::{
    Buffer, FieldId, Iteration, Kernel, KernelError, PartitionId, Registry, ResidentKernel, Task,
};
use stencil_mpi_files as files;
use stencil_mpi_image::Fingerprint;
use stencil_mpi_rank::shared::{Order, Round, Slot};

use crate::failure::Failure;
use crate::host::Host;
use crate::process::Process;
use crate::relay::Relay;
use crate::{output, spawn};

/// The kernel's name. Each launch writes the field of images, and its first parameter is one of the
/// four phases below. No task of a phase may begin until all those of the one before have ended.
pub const NAME: &str = "mpi";
/// Finds out whether the ranks that have no process can be restored here, and changes no file.
pub const CHECK: u64 = 3;
/// Undoes what lost attempts did to files.
pub const UNDO: u64 = 0;
/// Starts the processes that are missing, and has them open their files.
pub const OPEN: u64 = 1;
/// Runs the ranks, with the second parameter as their budget. It writes what they print to a second
/// field, and reduces whether they have ended and a hash of what they have sent.
pub const RUN: u64 = 2;

/// Adds the kernel to those that workers have.
pub fn register(registry: &mut Registry) {
    registry.add_configured(NAME, |config| {
        let (program, first_job, mailbox): (_, _, OsString) =
            postcard::from_bytes(config).map_err(|error| error.to_string())?;
        let host = Host::new(program).map_err(|error| Failure::from(error).on_worker())?;
        let (host, mailbox) = (host.into(), files::Mailbox(mailbox.into()));
        let (ids, attempt, is_live, here, latest) = Default::default();
        Ok(Ranks { host, first_job, mailbox, ids, attempt, is_live, here, latest })
    });
}

/// One worker's ranks. A rollback loads the kernel afresh, so this lasts for one attempt.
struct Ranks {
    host: Arc<Host>,
    /// The first of the jobs that have led to this one by exports.
    first_job: u64,
    mailbox: files::Mailbox,
    /// The id of the store of the ranks' files, and this job's in that.
    ids: OnceLock<(u64, u64)>,
    /// That store's number for this attempt, once [`UNDO`] has settled it.
    attempt: OnceLock<u64>,
    /// Whether it has passed the last iteration of which earlier attempts have records of clocks.
    is_live: AtomicBool,
    here: Mutex<BTreeMap<u32, Weak<SharedProcess>>>,
    /// The latest iteration to be run.
    latest: Mutex<Option<(Iteration, Stepped)>>,
}

/// Whether the program ended in an iteration, and for how long the ranks ran.
type Stepped = Result<(bool, Duration), Failure>;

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

/// The attempt that saved the task's rank, and its image. A rank that has never run has neither.
fn stored_in<'a>(task: &'a Task<'_>) -> Option<(u64, &'a [u8])> {
    task.writes[0].split_first_chunk().map(|(attempt, image)| (u64::from_ne_bytes(*attempt), image))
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

    fn ids(&self, lineage: &Lineage) -> Result<(u64, u64), Failure> {
        if let Some(&ids) = self.ids.get() {
            return Ok(ids);
        }
        let (mut store, mut job) = (self.first_job, lineage.job);
        if self.mailbox.is_foreign()? {
            // The driver's store has taken the plain id.
            (store, job) = (!store, !job);
            self.mailbox.prepare_own_store(self.folder(), store, job)?;
        }
        Ok(*self.ids.get_or_init(|| (store, job)))
    }

    /// The store's id, and its number for this attempt.
    fn attempt(&self, lineage: &Lineage, phase: u64) -> Result<(u64, u64), Failure> {
        let (store, job) = self.ids(lineage)?;
        if let Some(&attempt) = self.attempt.get() {
            return Ok((store, attempt));
        }
        let is_current = || stencil_kernels::is_current(*lineage);
        let number = files::number_attempt(self.folder(), store, job, lineage.attempt, is_current)?;
        if [OPEN, RUN].contains(&phase) {
            self.attempt.get_or_init(|| number);
        }
        Ok((store, number))
    }

    fn start(&self, id: u32, image: &[u8]) -> Result<Process, Failure> {
        Process::start(&self.host, id, image, &self.mailbox.variables()?)
    }

    /// Checks the image of a rank that an earlier attempt saved.
    fn check(&self, task: &Task<'_>, order: Order) -> Result<(), Failure> {
        let Order { job, attempt, .. } = order;
        let stored = stored_in(task).filter(|it| it.0 != attempt && !it.1.is_empty());
        let Some((saved_by, image)) = stored else { return Ok(()) };
        // If the store cannot tell, then the rollback fails, and says why.
        let will_change = |path: &Path| {
            files::would_put_back(self.folder(), job, task.iteration.0, path).unwrap_or(true)
        };
        let can_be_tried = Fingerprint::of_image(image)?
            .check_machine(will_change)
            .map_err(Failure::of_unlike_machine)?;
        // Another cluster may differ in ways that only a restore shows.
        if can_be_tried && files::generation_of(saved_by) != files::generation_of(attempt) {
            self.start(task.partition.0, image)?;
        }
        Ok(())
    }

    /// Rank 0's part in [`UNDO`]. Unless that rank has a process or has only moved, this puts the
    /// files back as they were when it was saved.
    fn undo(&self, task: &Task<'_>, order: Order, has_process: bool) -> Result<(), Failure> {
        let Order { job, mut attempt, .. } = order;
        let (folder, epoch, saved_by) =
            (self.folder(), task.iteration.0, stored_in(task).map(|it| it.0));
        if let Some(&lineage) = task.lineage.filter(|_| !has_process && saved_by != Some(attempt)) {
            let (own, is_current) =
                (self.ids(&lineage)?.1, || stencil_kernels::is_current(lineage));
            attempt = files::number_rollback(folder, [job, own], lineage.attempt, is_current)?;
            files::check_descent(folder, job, saved_by.unwrap_or(attempt), epoch)?;
            // The files of a rank that may be alive would have to be copied.
            spawn::after_kills(|| ());
            files::fence_neighbours(
                folder,
                job,
                stencil_kernels::mark_store,
                |job, attempt, store| {
                    // A store under another account than its driver's lists the id's complement.
                    let is_over =
                        |job| stencil_kernels::is_over(Lineage { job, attempt, ..lineage }, store);
                    is_over(job) && is_over(!job)
                },
            )?;
            files::roll_back(folder, job, attempt, epoch)?;
        }
        self.mailbox.take_marks(folder, job, attempt)?;
        Ok(files::prune(folder, job, attempt)?)
    }

    /// Starts the task's rank from its field, and has it open its files.
    fn restore(&self, task: &mut Task<'_>, order: Order) -> Result<Rank, Failure> {
        let id = task.partition.0;
        let mut process = match stored_in(task).map(|it| it.1) {
            Some([]) => None,
            image => Some(self.start(id, image.unwrap_or_default())?),
        };
        task.writes[0] = Buffer::default();
        process.iter_mut().try_for_each(|it| it.open_files(order))?;
        let process = Arc::new(Mutex::new(process));
        self.here.lock().insert(id, Arc::downgrade(&process));
        let (field, host) = (task.launch.writes[0], self.host.clone());
        Ok(Rank { id, field, attempt: order.attempt, host, process })
    }

    fn run_rank(
        &self,
        task: &mut Task<'_>,
        order: Order,
        peers: &mut dyn Peers,
    ) -> Result<(), KernelError> {
        // The first task of the iteration runs all ranks, and the others share its outcome.
        let mut latest = self.latest.lock();
        latest.take_if(|it| it.0 != task.iteration);
        let advance = || (task.iteration, self.advance(task, order, peers));
        let outcome = latest.get_or_insert_with(advance).1.clone().map_err(Failure::on_worker);
        let (id, (has_ended, ran)) = (task.partition.0, outcome?);
        drop(latest);
        if let Some(process) = &mut *self.process(id)?.lock() {
            let printed = self.take_printed(process, if id == 0 { ran } else { Duration::ZERO });
            task.writes[1] = printed.map_err(|it| Failure::from(it).on_worker())?;
            self.host.image_bytes[id as usize].store(process.private_bytes(), Relaxed);
        }
        task.reductions[0].add_boolean(has_ended);
        // A rank that had ended gives zero. The shift leaves room for the sum.
        task.reductions[1].add_integer(self.host.segment().slot(id).hash.swap(0, Relaxed) >> 12);
        Ok(())
    }

    /// Runs all this worker's ranks through the iteration.
    fn advance(&self, task: &Task<'_>, order: Order, peers: &mut dyn Peers) -> Stepped {
        let worker_of = |id| (id != task.partition).then(|| peers.worker_of(id)).flatten();
        let workers = Vec::from_iter((0..self.host.program.ranks).map(PartitionId).map(worker_of));
        let local = (0..).zip(&workers).filter(|(_, worker)| worker.is_none());
        let (ids, host) = (Vec::from_iter(local.map(|(id, _)| id)), self.host.clone());
        let local: Vec<_> = ids.iter().map(|&id| self.process(id)).collect::<Result<_, _>>()?;
        let (store, ranks) =
            ((self.folder(), order.job, order.attempt), [ids[0], ids[ids.len() - 1]]);
        let readings =
            files::Readings { store, epoch: task.iteration.0, ranks: ranks.map(u64::from) };
        peers.show_computing(Box::new(move || {
            let computes = |slot: &Slot| slot.bell.is_awake() && !slot.has_ended.load(Relaxed);
            let ids = ids.iter().copied().filter(|&id| computes(host.segment().slot(id)));
            ids.map(PartitionId).collect()
        }));
        let mut locked = Vec::from_iter(local.iter().map(|process| process.lock()));
        let earlier = if self.is_live.load(Relaxed) { None } else { readings.load()? };
        self.is_live.store(earlier.is_none(), Relaxed);
        for process in locked.iter_mut().flat_map(|it| it.as_mut()) {
            earlier.iter().try_for_each(|it| process.give_record(it))?;
        }
        let ranks = (workers, locked.iter_mut().map(|process| process.as_mut()));

        let order = Order { budget: task.params[1].u64(), ..order };
        let (relay, began) = (Relay::new(self.host.segment(), ranks, Some(peers)), Instant::now());
        let outcome = (relay.run(order, |it| self.keep_last_words(task, it))?, began.elapsed());

        // The iteration cannot be committed before this task ends, and so not without its records.
        let mut records = files::Records::new();
        for process in locked.iter_mut().flat_map(|it| it.as_mut()) {
            process.take_record(&mut records)?;
        }
        (!records.is_empty()).then(|| readings.store(&records)).transpose()?;
        Ok(outcome)
    }

    fn take_printed(&self, process: &mut Process, ran: Duration) -> std::io::Result<Buffer> {
        let printed = process.streams.take(ran)?;
        if self.host.program.is_logged {
            output::log(&printed);
        }
        Ok(printed)
    }

    fn keep_last_words(&self, task: &Task<'_>, process: &mut Process) {
        if let Ok(printed) = self.take_printed(process, Duration::ZERO)
            && !printed.is_empty()
            && let Err(error) =
                self.mailbox.leave_last_words(task.iteration.0, process.rank, &printed)
        {
            eprintln!(
                "the last lines of rank {} cannot reach its driver: {}",
                process.rank,
                error.kind()
            );
        }
    }

    fn process(&self, id: u32) -> Result<Arc<SharedProcess>, String> {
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
        let (job, attempt) =
            self.attempt(lineage, task.params[0].u64()).map_err(Failure::on_worker)?;
        let (action, round) = (Order::RUN, Round::first(task.iteration.0));
        let order = Order { action, round, budget: 0, job, attempt };
        let done = match task.params[0].u64() {
            RUN => return self.run_rank(task, order, peers),
            CHECK if resident.is_none() => self.check(task, order),
            UNDO if id == 0 => self.undo(task, order, resident.is_some()),
            OPEN if resident.is_none() => {
                self.restore(task, order).map(|it| *resident = Some(Box::new(it)))
            }
            _ => Ok(()),
        };
        done.map_err(Failure::on_worker)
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
