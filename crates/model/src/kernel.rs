//! What a kernel is, and what one of its tasks sees.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use crate::files::{FileUse, Lineage, Umask};
use crate::resident::{Peers, Resident};
use crate::{
    Accumulator, Buffer, FieldId, Halo, Iteration, KernelError, KernelSource, KernelSpec, Launch,
    Layout, Link, PartitionId, Place, RandomStream, Rectangle, Scalar, Schema, Tile,
};

/// The name of the built-in kernel that hashes a field before it leaves the job, so that a replay
/// can be compared with it.
pub const CHECKSUM_KERNEL: &str = "stencil.checksum";

/// One launch in one partition. The lists follow the order of the same lists in the [`Launch`].
/// In a tiled field with halos, the margins have been filled and [land](crate::StoredLand) is zero.
pub struct Task<'a> {
    /// Where it runs.
    pub partition: PartitionId,
    /// Its cells, if it runs on only a [`Part`](crate::Part) of a tile. `partition` may then be
    /// the number of another tile.
    pub part: Option<&'a Rectangle>,
    /// Whether `part` is a band of whole rows that is computed in place. The fields then hold the
    /// whole tile, and the task's share of each is its [window](Self::window).
    pub is_in_place: bool,
    /// Whether what it prints is discarded, because it repeats another worker's task in a ghost zone.
    pub is_muted: bool,
    /// When it runs.
    pub iteration: Iteration,
    /// Where it stands in its job, if a rollback can repeat it.
    pub lineage: Option<&'a Lineage>,
    /// The launch's parameters.
    pub params: &'a [Scalar],
    /// The fields that it only reads.
    pub reads: &'a [Arc<Buffer>],
    /// The fields that it changes in place. Only lists and outboxes may change size.
    pub writes: &'a mut [Buffer],
    /// For each channel, a halo from each neighbour that this partition reads, in key order.
    pub halos: &'a [Vec<Halo>],
    /// The reductions that it contributes to.
    pub reductions: &'a mut [Accumulator],
    /// The partition's links in every topology, by [`TopologyId`](crate::TopologyId).
    pub links: &'a [Vec<Link>],
    /// The launch, which says which fields these are.
    pub launch: &'a Launch,
    /// The job's schema, which says what shape the fields have.
    pub schema: &'a Schema,
}

impl Task<'_> {
    /// The geometry of `field` as this task has it, if the field is tiled and the task on its grid.
    pub fn tile(&self, field: FieldId) -> Option<Tile> {
        match self.part {
            None => self.schema.tile(field, self.partition),
            Some(cells) => self.schema.part(field, cells),
        }
    }

    /// The cells of its first tiled field, written ones first.
    pub fn cells(&self) -> Option<Rectangle> {
        let mut fields = self.launch.writes.iter().chain(&self.launch.reads);
        fields.find_map(|&field| self.tile(field)).map(|tile| tile.cells())
    }

    /// Where the task's cells and their margins lie, among the `len` stored bytes of `field`.
    pub fn window(&self, field: FieldId, len: usize) -> Range<usize> {
        self.band(field).map_or(0..len, |(tile, band)| tile.band_bytes(band))
    }

    /// The whole tile of `field` and the task's band of it, if the task runs in place on one.
    fn band(&self, field: FieldId) -> Option<(Tile, &Rectangle)> {
        let band = self.part.filter(|_| self.is_in_place)?;
        Some((self.schema.tile(field, self.partition)?, band))
    }

    /// Its fields as they are stored: the reads, and then the writes.
    pub fn stored(&self) -> impl Iterator<Item = &Buffer> {
        self.reads.iter().map(Arc::as_ref).chain(self.writes.iter())
    }

    /// Runs `kernel`. A panic, a bad contribution or a resized array is an error like any other.
    pub fn run(&mut self, kernel: &dyn Kernel) -> Result<(), KernelError> {
        self.run_with(|task| kernel.run(task))
    }

    /// Like [`Self::run`], for a kernel that `call` runs.
    pub fn run_with(
        &mut self,
        call: impl FnOnce(&mut Self) -> Result<(), KernelError>,
    ) -> Result<(), KernelError> {
        if self.params.iter().any(|param| param.has_overflowed()) {
            return Err("it was given an integer that has overflowed 64 bits; multiply the value \
                        by 1.0 if the nearest float will do"
                .into());
        }
        self.clear_outputs();
        let outcome = catch_unwind(AssertUnwindSafe(|| call(self))).map_err(panic_message);
        for (&field, buffer) in self.launch.writes.iter().zip(&*self.writes) {
            let bytes = match self.part.filter(|_| !self.is_in_place) {
                None => self.schema.stored_bytes(field, self.partition),
                Some(_) => self.tile(field).map(|tile| tile.stored_bytes()),
            };
            if bytes.is_some_and(|bytes| bytes != buffer.len()) {
                let name = &self.schema.field(field).name;
                outcome.flatten().map_err(KernelError::shortened)?;
                return Err(format!("it resized the array `{name}`; declare that as a list").into());
            }
        }
        let outcome = outcome.flatten().and_then(|()| self.check_terms());
        outcome.map_err(|error| self.with_non_finite(error).shortened())
    }

    /// Fails if the kernel has contributed a term that a reduction cannot take.
    pub fn check_terms(&self) -> Result<(), KernelError> {
        self.reductions.iter().try_for_each(Accumulator::check)
    }

    /// Adds a line for each of the task's fields that holds a NaN or an infinity.
    fn with_non_finite(&self, mut error: KernelError) -> KernelError {
        let fields = self.launch.reads.iter().chain(&self.launch.writes).zip(self.stored());
        for (&field, stored) in fields.filter(|_| !error.is_machine_unlike) {
            let found = self.first_non_finite(field, stored, None);
            error.message.extend(found.map(|found| format!("\n{found}")));
        }
        error
    }

    /// The stream that the parameters at `index` and the next name: a seed and a stream's number.
    /// Every task of the launch gets the same, until it takes [`RandomStream::for_partition`].
    pub fn random(&self, index: usize) -> RandomStream {
        RandomStream::shared(self.params[index].u64(), self.iteration, self.params[index + 1].u64())
    }

    /// What counts of `field`, given as this task stores it: no margins, zeros for land, and only
    /// one kind of NaN.
    pub fn contents(&self, field: FieldId, stored: &[u8]) -> Buffer {
        let items = match self.tile(field) {
            Some(tile) => {
                self.schema.interior(field, &tile, &stored[self.window(field, stored.len())])
            }
            None => self.schema.without_halo(field, self.partition, stored).into(),
        };
        match self.schema.canonical(field, &items) {
            Cow::Borrowed(_) => items,
            Cow::Owned(changed) => changed[..].into(),
        }
    }

    fn clear_outputs(&mut self) {
        let Launch { writes, outputs, padded, .. } = self.launch;
        for (index, &field) in
            writes.iter().enumerate().filter(|(_, field)| outputs.contains(field))
        {
            // A part leaves its margins alone, since in a band they are other bands' cells.
            let part = self.part.filter(|_| !padded.contains(&field));
            let stored = self.band(field).map(|(whole, _)| whole).or_else(|| self.tile(field));
            let buffer = &mut self.writes[index];
            match (&self.schema.field(field).layout, stored.zip(part)) {
                (Layout::List(_) | Layout::Messages, _) => buffer.clear(),
                (_, Some((tile, part))) => tile.visit(&tile.state(part), |run| buffer[run].fill(0)),
                (_, None) => buffer.fill(0),
            }
        }
    }
}

fn panic_message(panic: Box<dyn std::any::Any + Send>) -> KernelError {
    let text = panic.downcast_ref::<String>().map(String::as_str);
    let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or("no message");
    format!("it panicked: {text}").into()
}

/// User code. Given the same task it must give the same bits, on any machine and any number of times.
pub trait Kernel: Send + Sync {
    /// Runs one task. Many threads call this at once.
    fn run(&self, task: &mut Task<'_>) -> Result<(), KernelError>;

    /// If it can run [in place](Task::is_in_place) on a band of rows, about how many bytes of its
    /// fields a band should hold. Fewer stay in the cache better, but each call has a cost.
    fn band_bytes(&self) -> Option<usize> {
        None
    }

    /// If it wants fields in [shared memory](crate::SharedMemory), a function that moves one there.
    /// A task only borrows its inputs, so it could copy them but not free them.
    fn sharer(&self) -> Option<fn(&mut Buffer, FieldId)> {
        None
    }

    /// Whether a task can find what earlier ones have wrongly left behind only if it has their thread.
    /// A worker then runs each partition's first task of it on that partition's own core.
    fn is_bound_to_threads(&self) -> bool {
        false
    }

    /// The files that this thread's runs have used since it last asked.
    fn take_files(&self) -> Vec<FileUse> {
        Vec::new()
    }

    /// What a worker calls instead of [`Self::run`], if the kernel keeps state outside its fields.
    fn as_resident(&self) -> Option<&dyn ResidentKernel> {
        None
    }
}

impl<F: Fn(&mut Task<'_>) -> Result<(), KernelError> + Send + Sync> Kernel for F {
    fn run(&self, task: &mut Task<'_>) -> Result<(), KernelError> {
        self(task)
    }
}

/// A kernel that leaves [`Resident`]s in its partitions, and carries their messages.
pub trait ResidentKernel {
    /// Runs one task. If the partition has no `resident`, the field holds what one last saved, and
    /// otherwise it is empty. No frame may be on its way when the last task of a block ends.
    fn run(
        &self,
        task: &mut Task<'_>,
        resident: &mut Option<Box<dyn Resident>>,
        peers: &mut dyn Peers,
    ) -> Result<(), KernelError>;
}

/// Asks that a job's tasks be watched, so that those which go wrong can be run again alone.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Debugging {
    /// Where their inputs are saved. Every machine reaches it under this path.
    pub folder: String,
    /// Tasks that have crashed a worker. These are saved before they run.
    pub suspects: Vec<Place>,
}

/// Turns a declared kernel into one that runs.
pub trait KernelLoader: Send + Sync {
    /// Loads `spec`, whose code is in `schema`. It may be slow, and is called again after a rollback.
    fn load(&self, spec: &KernelSpec, schema: &Schema) -> Result<Arc<dyn Kernel>, KernelError>;

    /// A loader for one job, if this one's kernels would otherwise share state, such as processes,
    /// with another job's.
    fn for_job(&self) -> Option<Arc<dyn KernelLoader>> {
        None
    }

    /// Releases that state, because the job has ended. Its kernels may fail from then on.
    fn close(&self) {}

    /// Whether that state can serve the job's next attempt. It cannot if a rollback will undo changes
    /// to files, which a kernel's cache may remember having made.
    fn survives_rollback(&self, _attempt: u32) -> bool {
        true
    }

    /// Says up to which place tasks have published their files, and for whom this attempt makes files.
    fn begin_attempt(&self, _attempt: u32, _published_until: u64, _umask: Option<&Umask>) {}

    /// Says what tasks may not destroy before the job has loaded its export.
    fn protect_from_set_up(&self, _results: &crate::results::ExportedResults) {}

    /// Deletes what was kept in case the tasks of this [job](Lineage::job) were run again.
    fn forget(&self, _job: u64) {}

    /// The names that [`KernelSource::Builtin`] can have.
    fn builtins(&self) -> Vec<String>;
}

type Factory = dyn Fn(&[u8]) -> Result<Arc<dyn Kernel>, KernelError> + Send + Sync;

/// Kernels that are compiled in, by name.
#[derive(Clone, Default)]
pub struct Registry {
    factories: BTreeMap<String, Arc<Factory>>,
}

impl Registry {
    /// Adds a kernel that has no settings.
    pub fn add(&mut self, name: &str, kernel: impl Kernel + 'static) {
        let kernel: Arc<dyn Kernel> = Arc::new(kernel);
        self.factories.insert(name.to_owned(), Arc::new(move |_| Ok(kernel.clone())));
    }

    /// Adds a kernel that is made from its [`KernelSpec::config`].
    pub fn add_configured<K: Kernel + 'static>(
        &mut self,
        name: &str,
        make: impl Fn(&[u8]) -> Result<K, KernelError> + Send + Sync + 'static,
    ) {
        let factory = move |config: &[u8]| Ok(Arc::new(make(config)?) as Arc<dyn Kernel>);
        self.factories.insert(name.to_owned(), Arc::new(factory));
    }
}

impl KernelLoader for Registry {
    fn load(&self, spec: &KernelSpec, _: &Schema) -> Result<Arc<dyn Kernel>, KernelError> {
        match self.factories.get(&spec.name) {
            Some(make) if spec.source == KernelSource::Builtin => make(&spec.config),
            _ => Err("it is not built into this program".into()),
        }
    }

    fn builtins(&self) -> Vec<String> {
        self.factories.keys().cloned().collect()
    }
}
