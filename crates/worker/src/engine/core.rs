//! Runs one task. All copying and all user code happen here, while the engine is free for others.

use std::mem::take;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use stencil_model::{
    Accumulator, Buffer, Failure, Halo, Iteration, KernelError, Launch, PartitionId, Place, Scalar,
    Schema, Task, depends_on_tiles, halo, messages,
};
use stencil_protocol::peer::{Content, Header};
use stencil_protocol::worker::WorkerFault;
use stencil_protocol::{Assignment, RankId, Tick};

use super::context::Context;
use super::land::HiddenLand;
use super::load::TIGHT_SLACK;
use super::partition::Partition;
use super::splitting::TaskKind;
use super::splitting::edges::{self, HaloHash};
use super::tape::{Exchange, Stamp};
use super::{frame, partition_transfer};

/// A halo travels in one frame of the mesh, which holds 1 GiB with its header.
const HALO_BYTES_MAX: usize = 1000 << 20;

/// A task, and the scratch memory that one thread reuses from task to task.
///
/// A task is a launch in one partition together with the sends that follow it; or sends alone; or
/// a partition's departure. The core owns the partition meanwhile. On automatic tiles a task may
/// also compute only the [edges](TaskKind::Edges) of a launch.
#[derive(Default)]
pub struct Core {
    pub(super) context: Option<Arc<Context>>,
    pub(super) wiring: u64,
    pub(super) id: PartitionId,
    pub(super) partition: Option<Box<Partition>>,
    pub(super) stamp: Stamp,
    pub(super) iteration: Iteration,
    pub(super) launch: Option<Arc<Launch>>,
    pub(super) params: Vec<Scalar>,
    pub(super) sends: Vec<(Exchange, Stamp)>,
    pub(super) departs_to: Option<RankId>,
    pub(super) slack: f32,
    pub(super) task_kind: TaskKind,
    /// The last send that the edges of this launch have made already, and the hash of their halos.
    pub(super) sent_early: Option<(Tick, HaloHash)>,
    /// How long the core was idle before the task.
    pub(super) waited: Duration,
    /// One for each link of each send, and perhaps spare ones after those.
    pub(super) outgoing: Vec<Halo>,
    /// The size of all the halos that the task made, if it made any.
    pub(super) sent_bytes: Option<u64>,
    pub(super) reductions: Vec<Accumulator>,
    pub(super) fault: Option<WorkerFault>,
    reads: Vec<Arc<Buffer>>,
    writes: Vec<Buffer>,
    halos: Vec<Vec<Halo>>,
    held: Vec<usize>,
    hidden_land: HiddenLand,
    header: Vec<u8>,
}

impl Core {
    /// The assignment whose task this is.
    pub fn assignment(&self) -> Option<Assignment> {
        self.context.as_ref().map(|context| context.assignment)
    }

    /// Changes whenever the links that earlier tasks used may have been closed.
    pub fn wiring(&self) -> u64 {
        self.wiring
    }

    /// The kernel that the task runs, if any, and where.
    pub fn place(&self) -> Option<(&str, PartitionId, Iteration)> {
        let (context, launch) = (self.context.as_ref()?, self.launch.as_ref()?);
        Some((&context.schema.kernel(launch.kernel).name, self.id, self.iteration))
    }

    /// What the task does of its launch.
    pub fn task_kind(&self) -> TaskKind {
        self.task_kind
    }

    /// Notes how long the core was idle before the task that it has been given.
    pub fn set_waited(&mut self, waited: Duration) {
        self.waited = waited;
    }

    /// The id of that kernel.
    pub fn kernel(&self) -> Option<stencil_model::KernelId> {
        self.launch.as_ref().map(|launch| launch.kernel)
    }

    /// The other workers that the task may send halos to.
    pub(crate) fn destinations(&self) -> impl Iterator<Item = SocketAddr> {
        let sender = self.partition.as_ref().filter(|_| !self.sends.is_empty());
        let peers = sender.into_iter().flat_map(|partition| partition.peers());
        peers.filter_map(|peer| self.context.as_ref()?.addresses.get(peer).copied())
    }

    /// How long the task took last time, if it has run before.
    pub(crate) fn forecast(&self) -> Option<Duration> {
        let Some(launch) = &self.launch else { return Some(Duration::ZERO) };
        let partition = self.partition.as_ref()?;
        match self.task_kind {
            TaskKind::Whole => partition.carried_state.load.latest(launch.kernel),
            TaskKind::Edges => partition.splitting.edges_time(launch.kernel),
        }
    }

    /// How long the partition can wait after a task that took `elapsed`, before it holds others up.
    pub(crate) fn slack(&self, elapsed: Duration) -> Duration {
        let scaled =
            |time: Duration, by| Duration::from_nanos((time.as_nanos() as f32 * by) as u64);
        match (self.task_kind, &self.launch, &self.partition) {
            // Halos from edges also have the whole task's time to travel in.
            (TaskKind::Edges, Some(launch), Some(partition)) => {
                let whole = partition.carried_state.load.latest(launch.kernel).unwrap_or(elapsed);
                scaled(whole, self.slack + 1.0)
            }
            _ => scaled(elapsed, self.slack),
        }
    }

    /// Whether the partition can hardly wait at all.
    pub(crate) fn is_tight(&self) -> bool {
        self.slack < TIGHT_SLACK
    }

    /// Runs the task that [`Engine::start`](crate::Engine::start) gave. `send` takes frames for
    /// other workers, each as a header and a payload. It may swap the payload for a spare buffer.
    pub fn execute(&mut self, mut send: impl FnMut(SocketAddr, &[u8], &mut Buffer)) {
        let (Some(context), Some(mut partition)) = (self.context.take(), self.partition.take())
        else {
            panic!("a core was told to execute without a task");
        };
        let mut header = take(&mut self.header);
        let mut post = |to: RankId, Stamp { epoch, tick, .. }, content, payload: &mut Buffer| {
            frame::encode(
                &Header { to: context.assignment_of(to), tick, epoch, content },
                &mut header,
            );
            send(context.addresses[&to], &header, payload);
        };
        if let Some(to) = self.departs_to {
            let mut piece = Buffer::default();
            partition_transfer::send(*partition, |content, bytes| {
                piece.assign(bytes);
                post(to, self.stamp, content, &mut piece);
            });
        } else {
            let count =
                self.sends.iter().map(|&(exchange, _)| partition.links(exchange).0.len()).sum();
            self.outgoing.resize_with(self.outgoing.len().max(count), Halo::default);
            if let Some(launch) = self.launch.take() {
                self.fault = self.run_launch(&context, &launch, &mut partition).err();
                self.launch = Some(launch);
            }
            if self.fault.is_none() {
                self.cut_halos(&context, &mut partition);
                self.fault = self.post_halos(&context, &mut partition, post).err();
            }
            self.partition = Some(partition);
        }
        (self.header, self.context) = (header, Some(context));
    }

    fn run_launch(
        &mut self,
        context: &Context,
        launch: &Launch,
        partition: &mut Partition,
    ) -> Result<(), WorkerFault> {
        let (schema, id, iteration) = (&*context.schema, self.id, self.iteration);
        let place = || place(schema, launch, id, iteration);
        let failed = |error| kernel_failure(place(), error);
        let kernel = context.kernel(launch.kernel).map_err(failed)?;
        self.gather(context, launch, partition).ok_or_else(|| {
            WorkerFault::Inconsistent(format!("{} was about to read stale halos", place()))
        })?;
        let (mut checks, mut splitting) =
            (take(&mut partition.checks), take(&mut partition.splitting));
        let mut task = Task {
            partition: id,
            part: None,
            iteration,
            params: &self.params,
            reads: &self.reads,
            writes: &mut self.writes,
            halos: &self.halos,
            reductions: &mut self.reductions,
            links: partition.all_links(),
            launch,
            schema,
        };
        let mut outcome = Ok(());
        match self.task_kind {
            TaskKind::Whole => outcome = checks.run(&mut task, kernel),
            TaskKind::Edges => {
                let (_, owners) = partition.links(self.sends[0].0);
                let is_remote = |link: usize| owners[link] != context.assignment.rank;
                let (part, outgoing) = (&mut splitting.part, &mut self.outgoing);
                if edges::compute((&task, kernel), part, &self.sends, is_remote, outgoing).is_err()
                {
                    splitting.abandon();
                    self.sends.clear();
                }
            }
        }
        (partition.checks, partition.splitting) = (checks, splitting);
        self.reads.clear();
        self.hidden_land.restore(partition, schema);
        for (&field, buffer) in launch.writes.iter().zip(self.writes.drain(..)) {
            *partition.field_mut(field, schema) = buffer;
        }
        for (&index, halos) in self.held.iter().zip(self.halos.drain(..)) {
            partition.carried_state.held[index].halos = halos;
        }
        outcome.map_err(failed)
    }

    /// Lines up the task's inputs, unless a stamp is wrong.
    fn gather(
        &mut self,
        context: &Context,
        launch: &Launch,
        partition: &mut Partition,
    ) -> Option<()> {
        let schema = &*context.schema;
        self.held.clear();
        for &channel in &launch.halos {
            let index = partition.current_halos(channel, context.assignment.attempt)?;
            let is_tiled = schema.tile(channel.field, self.id).is_some();
            if is_tiled {
                partition.prepare_halos(index, launch, schema, &mut self.hidden_land);
            }
            let mut halos = take(&mut partition.carried_state.held[index].halos);
            if !is_tiled && launch.receives.contains(&channel.field) {
                let mailbox = Arc::make_mut(partition.field(channel.field, schema));
                messages::deliver(mailbox, channel.topology, &mut halos);
            }
            self.held.push(index);
            self.halos.push(halos);
        }
        self.reads.extend(launch.reads.iter().map(|&field| partition.field(field, schema).clone()));
        // A field that a checkpoint still shares is copied here, which is all that a checkpoint
        // costs the partition.
        let unshared = |&field| take(partition.field_mut(field, schema));
        self.writes.extend(launch.writes.iter().map(unshared));
        self.reductions.clear();
        self.reductions
            .extend(launch.reductions.iter().map(|&(reduce, _)| Accumulator::new(reduce)));
        Some(())
    }

    /// Fills `outgoing` from the partition's fields, unless the task's edges have filled it.
    fn cut_halos(&mut self, context: &Context, partition: &mut Partition) {
        if self.task_kind == TaskKind::Edges {
            return;
        }
        let mut unused = &mut self.outgoing[..];
        for &(exchange, _) in &self.sends {
            let stored = partition.field(exchange.channel.field, &context.schema).clone();
            let (links, _) = partition.links(exchange);
            let halos;
            (halos, unused) = unused.split_at_mut(links.len());
            halo::cut(&context.schema, exchange.channel, self.id, &stored, links, halos);
        }
    }

    /// Posts the halos for other workers, and leaves the rest in `outgoing` for the engine.
    fn post_halos(
        &mut self,
        context: &Context,
        partition: &mut Partition,
        mut post: impl FnMut(RankId, Stamp, Content, &mut Buffer),
    ) -> Result<(), WorkerFault> {
        let (mut indexes, mut early) = (0.., HaloHash::default());
        self.sent_bytes = None;
        for &(exchange, stamp) in &self.sends {
            let was_sent = self.was_sent_early(&context.schema, exchange, stamp.tick);
            let (links, owners) = partition.links(exchange);
            for ((link, &owner), index) in links.iter().zip(owners).zip(&mut indexes) {
                let halo = &mut self.outgoing[index];
                *self.sent_bytes.get_or_insert(0) += halo.data.len() as u64;
                // Even within this worker, or the job's fate would depend on its placement.
                if halo.data.len() > HALO_BYTES_MAX {
                    return Err(too_large(context, exchange, halo));
                }
                if owner == context.assignment.rank {
                    continue;
                }
                if was_sent || self.task_kind == TaskKind::Edges {
                    early.add(halo);
                }
                if !was_sent {
                    let content =
                        Content::Halo { to: link.neighbour, from: halo.from, side: halo.side };
                    post(owner, stamp, content, &mut halo.data);
                }
            }
        }
        if let (TaskKind::Edges, Some((_, last))) = (self.task_kind, self.sends.last()) {
            partition.splitting.on_edges_sent(last.tick, early);
        } else if let (Some((_, sent)), Some(launch)) = (self.sent_early, &self.launch)
            && sent != early
        {
            let error = depends_on_tiles("its tile's edges came out differently when done alone");
            let place = place(&context.schema, launch, self.id, self.iteration);
            return Err(kernel_failure(place, error));
        }
        Ok(())
    }

    /// Whether the launch's edges have made this send already, for other workers.
    fn was_sent_early(&self, schema: &Schema, exchange: Exchange, tick: Tick) -> bool {
        self.sent_early.is_some_and(|(until, _)| tick <= until)
            && self.launch.as_ref().is_some_and(|l| edges::can_supply(schema, l, exchange))
    }
}

#[cold]
fn place(schema: &Schema, launch: &Launch, partition: PartitionId, iteration: Iteration) -> Place {
    let kernel = schema.kernel(launch.kernel).name.clone();
    Place { kernel, partition: Some(partition), iteration }
}

fn kernel_failure(place: Place, error: KernelError) -> WorkerFault {
    WorkerFault::Failed(error.at(place))
}

#[cold]
fn too_large(context: &Context, exchange: Exchange, halo: &Halo) -> WorkerFault {
    let (name, bytes) = (&context.schema.field(exchange.channel.field).name, halo.data.len());
    WorkerFault::Failed(Failure::Invalid(format!(
        "a halo of `{name}` from partition {} takes {bytes} bytes, and at most {HALO_BYTES_MAX} \
         can be sent; use more partitions, or put only what neighbours need in that field",
        halo.from
    )))
}
