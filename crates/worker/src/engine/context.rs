//! What every task of a run needs, in a form that cores can read without the engine.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use stencil_model::files::Lineage;
use stencil_model::{
    Buffer, CodeHash, Declaration, Iteration, Kernel, KernelError, KernelId, KernelLoader,
    KernelSource, PartitionId, Place, Schema, Serial,
};
use stencil_protocol::peer::{Content, Directory, Header};
use stencil_protocol::{Assignment, Epoch, Incarnation, Position, RankId};

use super::spares::Spares;
use super::tape::Stamp;

type Loaded = OnceLock<Result<Arc<dyn Kernel>, KernelError>>;

/// The frames that have come for one run's resident kernel.
#[derive(Default)]
pub struct KernelFrames {
    pub frames: Mutex<Vec<Buffer>>,
    /// The latest that this worker has heard of, and its epoch.
    pub directory: Mutex<(Option<Epoch>, Directory)>,
    /// Whether the run is over, so that no more will come.
    pub is_closed: AtomicBool,
    pub computing: Mutex<Option<stencil_model::resident::Computing>>,
}

/// The newest context is valid for every unfinished step, because declarations only add to it, and
/// code is discarded only once the earlier steps are done. It is copied if it changes while a core holds it.
#[derive(Clone)]
pub struct Context {
    pub assignment: Assignment,
    /// Tells this run from the worker's others.
    pub serial: u64,
    pub schema: Arc<Schema>,
    pub addresses: BTreeMap<RankId, SocketAddr>,
    /// The kernels of which a task has taken too long for them to be fused.
    pub slow_kernels: BTreeSet<KernelId>,
    pub kernel_frames: Arc<KernelFrames>,
    pub spares: Arc<Spares>,
    incarnation: Incarnation,
    kernels: Vec<Arc<Loaded>>,
    /// Code to drop once every order up to this position is done.
    discarded: BTreeMap<CodeHash, Position>,
    loader: Arc<dyn KernelLoader>,
}

impl Context {
    pub fn new(
        assignment: Assignment,
        incarnation: Incarnation,
        serial: u64,
        schema: Schema,
        loader: Arc<dyn KernelLoader>,
    ) -> Self {
        let kernels = schema.kernels.iter().map(|_| Arc::default()).collect();
        Self {
            assignment,
            serial,
            schema: Arc::new(schema),
            addresses: BTreeMap::new(),
            slow_kernels: BTreeSet::new(),
            kernel_frames: Arc::default(),
            spares: Arc::default(),
            incarnation,
            kernels,
            discarded: BTreeMap::new(),
            loader,
        }
    }

    /// Takes the declaration that is the order at `position`.
    pub fn declare(&mut self, declaration: Declaration, position: Position) {
        match &declaration {
            Declaration::Discard(hashes) => {
                return self.discarded.extend(hashes.iter().map(|&hash| (hash, position)));
            }
            Declaration::Code(code) if !self.discarded.is_empty() => {
                self.discarded.remove(&CodeHash::of(code));
            }
            _ => {}
        }
        Arc::make_mut(&mut self.schema).declare(declaration);
        self.kernels.resize_with(self.schema.kernels.len(), Arc::default);
    }

    /// Drops the code that was discarded before `done`, up to which every partition has come.
    pub fn drop_discarded(self: &mut Arc<Self>, done: Position) {
        if self.discarded.values().any(|&position| position < done) {
            let context = Arc::make_mut(self);
            let due = context.discarded.extract_if(.., |_, position| *position < done);
            let hashes = due.map(|(hash, _)| hash).collect();
            Arc::make_mut(&mut context.schema).declare(Declaration::Discard(hashes));
        }
    }

    /// That of the tasks of one launch.
    pub fn lineage(&self, serial: Serial) -> Lineage {
        Lineage { job: self.incarnation.0, attempt: self.assignment.attempt.0, serial }
    }

    /// Loads the kernel on first use, which may be slow: call it from a core.
    pub fn kernel(&self, id: KernelId) -> Result<&dyn Kernel, KernelError> {
        let load = || self.loader.load(self.schema.kernel(id), &self.schema);
        self.kernels[id.index()].get_or_init(load).as_deref().map_err(Clone::clone)
    }

    /// The kernel's [band size](Kernel::band_bytes), if it has one and has been loaded.
    pub fn band_bytes(&self, id: KernelId) -> Option<usize> {
        self.loaded(id)?.band_bytes()
    }

    /// Whether the kernel is [bound to threads](Kernel::is_bound_to_threads), or may prove to be
    /// once it is known here and loaded.
    pub fn may_be_bound_to_threads(&self, id: KernelId) -> bool {
        let is_native = || matches!(self.schema.kernel(id).source, KernelSource::Native(_));
        id.index() >= self.kernels.len()
            || self.loaded(id).map_or_else(is_native, Kernel::is_bound_to_threads)
    }

    /// The kernel, if it has been loaded.
    pub fn loaded(&self, id: KernelId) -> Option<&dyn Kernel> {
        self.kernels[id.index()].get()?.as_deref().ok()
    }

    /// The header of a frame for another rank of this attempt.
    pub fn header(
        &self,
        rank: RankId,
        Stamp { epoch, tick, .. }: Stamp,
        content: Content,
    ) -> Header {
        Header { to: Assignment { rank, ..self.assignment }, tick, epoch, content }
    }

    /// Names a task, or a whole launch, for a message.
    pub fn place(
        &self,
        kernel: KernelId,
        partition: Option<PartitionId>,
        iteration: Iteration,
    ) -> Place {
        Place { kernel: self.schema.kernel(kernel).name.clone(), partition, iteration }
    }
}
