//! Runs one task. All copying and all user code happen here, while the engine is free for others.

mod call;
mod land;
mod sends;
mod testing;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;
use stencil_model::files::FileUse;
use stencil_model::{
    Accumulator, Buffer, Halo, Iteration, KernelId, Launch, PartitionId, Place, Scalar, Serial,
};
use stencil_protocol::peer::Content;
use stencil_protocol::worker::WorkerFault;
use stencil_protocol::{Assignment, RankId};

use self::call::KernelCall;
use self::sends::Sends;
use super::context::Context;
use super::load::TIGHT_SLACK;
use super::partition::Partition;
use super::residents::{self, Network};
use super::splitting::edges::{self, EarlyEdges};
use super::tape::{Stamp, Tape, Work};
use super::{TaskKind, frame};

/// A task of at least this length is long. Looking at every core's queue then costs little beside it.
const LONG_TASK: Duration = Duration::from_micros(200);

/// What the engine expects of a task, by which the runtime decides when its halos must leave.
#[derive(Clone, Copy, Default)]
pub(super) struct Forecast {
    /// How long such a task took last time, if one has run.
    pub length: Option<Duration>,
    /// How long its launch takes on the whole tile.
    pub launch_length: Duration,
    /// The partition's [slack](super::load::WorkerLoad::slack).
    pub slack: f32,
    /// How much longer it would take on another core than the one that ran the partition last.
    pub core_change_cost: Duration,
}

/// A launch, with the values of its parameters.
struct Bound {
    launch: Arc<Launch>,
    params: SmallVec<[Scalar; 4]>,
    iteration: Iteration,
    serial: Serial,
    /// Which step of its template it is, if it is in a stretch.
    step: u32,
}

/// One task, and the scratch memory that one thread reuses from task to task.
///
/// [`Engine::start`](crate::Engine::start) gives it a task and that task's partition.
/// [`Self::execute_observed`] then needs nothing else, and [`Engine::finish`](crate::Engine::finish) takes
/// the partition back.
#[derive(Default)]
pub struct Core {
    /// Which of the worker's cores it is.
    index: usize,
    /// Whether it has left the engine something to do.
    pub(crate) has_news: bool,
    /// Whether its latest kernel took less than [`LONG_TASK`].
    runs_short_tasks: bool,
    context: Option<Arc<Context>>,
    kind: TaskKind,
    id: PartitionId,
    /// `None` between tasks.
    partition: Option<Box<Partition>>,
    /// The stamp of the task's first step.
    stamp: Stamp,
    /// Empty unless the task runs a kernel.
    launches: Vec<Bound>,
    /// The names of the kernels, if there are several.
    fused_name: String,
    forecast: Forecast,
    /// How long the core was idle before the task.
    waited: Duration,
    fault: Option<WorkerFault>,
    call: KernelCall,
    sends: Sends,
    header: Vec<u8>,
    /// Without this it cannot run resident kernels.
    pub(crate) network: Option<Box<dyn Network>>,
}

impl Core {
    /// The worker's core with this number. The default is core 0.
    pub fn new(index: usize) -> Self {
        Self { index, ..Self::default() }
    }

    /// The assignment whose task this is.
    pub fn assignment(&self) -> Option<Assignment> {
        self.context.as_ref().map(|context| context.assignment)
    }

    /// Changes whenever the links that earlier tasks used may have been closed.
    /// A link is dialled again only for a new run, or for a rank that is new in the run.
    pub(crate) fn wiring(&self) -> Option<(u64, usize)> {
        self.context.as_ref().map(|context| (context.serial, context.addresses.len()))
    }

    /// Whether its latest kernel was long, or it has run none.
    pub(crate) fn runs_long_tasks(&self) -> bool {
        !self.runs_short_tasks
    }

    /// What a task like its latest would lose by changing cores.
    pub(crate) fn core_change_cost(&self) -> Duration {
        self.forecast.core_change_cost
    }

    /// What the task does.
    pub fn task_kind(&self) -> TaskKind {
        self.kind
    }

    /// The first kernel that the task runs, if any.
    pub fn kernel(&self) -> Option<KernelId> {
        self.launches().next().map(|launch| launch.kernel)
    }

    /// The names of its kernels, and where they run.
    pub fn place(&self) -> Option<(&str, PartitionId, Iteration)> {
        let (context, first) = (self.context.as_ref()?, self.launches.first()?);
        let name = match self.kind {
            TaskKind::Fused { .. } => &self.fused_name,
            _ => &context.schema.kernel(first.launch.kernel).name,
        };
        Some((name, self.id, first.iteration))
    }

    /// Notes how long the core was idle before the task that it has been given.
    pub fn set_waited(&mut self, waited: Duration) {
        self.waited = waited;
    }

    /// The other workers that the task may send halos to.
    pub(crate) fn destinations(&self) -> impl Iterator<Item = SocketAddr> {
        let sender = self.partition.as_ref().filter(|_| !self.sends.is_empty());
        let peers = sender.into_iter().flat_map(|partition| partition.peers());
        peers.filter_map(|peer| self.context.as_ref()?.addresses.get(peer).copied())
    }

    /// For how long the partition's resident has computed in the task, if there is a resident.
    pub(crate) fn take_resident_time(&self) -> Option<Duration> {
        Some(self.partition.as_ref()?.residence.as_ref()?.resident.take_busy())
    }

    /// How long the task took last time, if it has run before.
    pub(crate) fn forecast(&self) -> Option<Duration> {
        self.forecast.length
    }

    /// How long the partition can wait after a task that took `elapsed`, before it holds others up.
    pub(crate) fn slack(&self, elapsed: Duration) -> Duration {
        let Forecast { launch_length, slack, .. } = self.forecast;
        let (time, factor) = match self.kind {
            // Halos from edges also have the whole task's time to travel in.
            TaskKind::Edges => (launch_length, slack + 1.0),
            _ => (elapsed, slack),
        };
        Duration::from_nanos((time.as_nanos() as f32 * factor) as u64)
    }

    /// Whether the partition can hardly wait at all.
    pub(crate) fn is_tight(&self) -> bool {
        self.forecast.slack < TIGHT_SLACK
    }

    /// Runs its task. `send` takes frames for other workers, each as a header and a payload, and may
    /// swap the payload for a spare buffer. A fused task tells `on_band` each kernel that it is about to call,
    /// and its iteration, since its own [place](Self::place) depends on timing.
    pub fn execute_observed(
        &mut self,
        on_band: impl FnMut(&str, Iteration),
        mut send: impl FnMut(SocketAddr, &[u8], &mut Buffer),
    ) {
        let (Some(context), Some(mut partition)) = (self.context.take(), self.partition.take())
        else {
            panic!("a core was told to execute without a task");
        };
        let mut header = std::mem::take(&mut self.header);
        let post = |to: RankId, stamp, content, payload: &mut Buffer| {
            frame::encode(&context.header(to, stamp, content), &mut header);
            send(context.addresses[&to], &header, payload);
        };
        self.fault = self.compute(&context, &mut partition, on_band, post).err();
        self.partition = Some(partition);
        (self.header, self.context) = (header, Some(context));
    }

    fn compute(
        &mut self,
        context: &Context,
        partition: &mut Partition,
        on_band: impl FnMut(&str, Iteration),
        post: impl FnMut(RankId, Stamp, Content, &mut Buffer),
    ) -> Result<(), WorkerFault> {
        let Self { call, sends, launches, stamp, network, .. } = self;
        call.files.clear();
        match self.kind {
            TaskKind::Send => residents::save(partition)?,
            TaskKind::Launch if partition.is_copy => {
                call.run_copy(context, partition, &launches[0])?
            }
            TaskKind::Launch | TaskKind::Trial => {
                call.run_tile(context, partition, &launches[0], (*stamp, network.as_deref()))?
            }
            TaskKind::Fused { .. } => call.run_fused(context, partition, launches, on_band)?,
            TaskKind::Edges => {
                if call.run_edges(context, partition, &launches[0], sends)? {
                    return sends.post_edges(context, partition, post);
                }
                partition.early_edges = EarlyEdges::Failed;
                sends.clear();
                return Ok(());
            }
        }
        sends.cut(&context.schema, partition);
        sends.post(context, partition, launches.first(), post)
    }
}

/// The engine's side of a core.
impl Core {
    pub(super) fn index(&self) -> usize {
        self.index
    }

    /// Drops the task and all scratch memory.
    pub(super) fn reset(&mut self) {
        *self = Self { network: self.network.take(), ..Self::new(self.index) };
    }

    /// Takes the task of this `kind` that begins at the partition's cursor.
    pub(super) fn assign(
        &mut self,
        context: &Arc<Context>,
        tape: &Tape,
        mut partition: Box<Partition>,
        kind: TaskKind,
        forecast: Forecast,
    ) {
        assert!(self.partition.is_none(), "a core has one task at a time");
        // Cloning for every task would have all the cores write to one reference count.
        if !self.context.as_ref().is_some_and(|held| Arc::ptr_eq(held, context)) {
            self.context = Some(context.clone());
        }
        let mut cursor = partition.cursor;
        let first = tape.get(cursor).expect("a ready partition is at a step");
        (self.kind, self.id, self.stamp, self.forecast) =
            (kind, partition.id, first.stamp, forecast);
        self.launches.clear();
        self.fused_name.clear();
        let count = if let TaskKind::Fused { launches } = kind { launches } else { 1 };
        for step in tape.from(cursor).take(count) {
            let Work::Launch(launch, params) = &step.work else { break };
            if count > 1 {
                let separator = if self.launches.is_empty() { "" } else { " + " };
                self.fused_name.extend([separator, &context.schema.kernel(launch.kernel).name]);
            }
            let params = params.iter().map(|cell| cell.get().expect("its values are known"));
            let (launch, iteration, serial) = (launch.clone(), step.iteration, step.serial);
            let step = step.stretch.map_or(0, |(_, step)| step);
            self.launches.push(Bound { launch, params: params.collect(), iteration, serial, step });
            cursor = cursor.next();
        }
        partition.sent_until = self.sends.list(tape, cursor);
        if kind == TaskKind::Edges {
            let launch = &self.launches[0].launch;
            self.sends.retain(|exchange| edges::can_supply(&context.schema, launch, exchange));
        }
        self.partition = Some(partition);
    }

    /// Whether the task was given by the run that has this context, or an earlier version of it.
    pub(super) fn belongs_to(&self, context: &Context) -> bool {
        self.context.as_ref().is_some_and(|own| own.serial == context.serial)
    }

    pub(super) fn partition_id(&self) -> PartitionId {
        self.id
    }

    pub(super) fn launches(&self) -> impl ExactSizeIterator<Item = &Launch> + Clone {
        self.launches.iter().map(|bound| &*bound.launch)
    }

    pub(super) fn waited(&self) -> Duration {
        self.waited
    }

    /// Ends a task that took `elapsed`, and returns its partition. After a fault the
    /// core's scratch memory may be in any state, so it is dropped.
    pub(super) fn release(&mut self, elapsed: Duration) -> Result<Box<Partition>, WorkerFault> {
        if !self.launches.is_empty() && self.kind != TaskKind::Edges {
            self.runs_short_tasks = elapsed < LONG_TASK;
        }
        let Some(fault) = self.fault.take() else {
            return Ok(self.partition.take().expect("a core with a task has its partition"));
        };
        self.reset();
        Err(fault)
    }

    /// What the task's last launch has contributed.
    pub(super) fn reductions(&self) -> &[Accumulator] {
        self.call.reductions()
    }

    /// The files that the task has used.
    pub(super) fn take_files(&mut self) -> Vec<FileUse> {
        std::mem::take(&mut self.call.files)
    }

    /// The size of all the halos that the task made, if it made any.
    pub(super) fn sent_bytes(&self) -> Option<u64> {
        self.sends.bytes()
    }

    /// Gives `deliver` each halo for a partition on `rank`, with its reader and its stamp.
    pub(super) fn visit_halos_for(
        &mut self,
        rank: RankId,
        partition: &Partition,
        mut deliver: impl FnMut(PartitionId, Stamp, &mut Halo),
    ) {
        let local = self.sends.outgoing(partition).filter(|outgoing| outgoing.owner == rank);
        local.for_each(|outgoing| deliver(outgoing.reader, outgoing.stamp, outgoing.halo));
    }
}

impl Bound {
    #[cold]
    fn place(&self, context: &Context, partition: PartitionId) -> Place {
        context.place(self.launch.kernel, Some(partition), self.iteration)
    }
}
