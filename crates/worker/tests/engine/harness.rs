//! Engines, joined by hand, with a stand-in for the controller.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use stencil_model::*;
use stencil_placement::{Capacity, Placement};
use stencil_protocol::worker::*;
use stencil_protocol::*;
use stencil_template::{Template, TemplateId};
use stencil_worker::{Action, Core, Engine, TaskKind};

pub const FIELD: FieldId = FieldId(0);

/// A job whose one kernel adds the halos of `FIELD`, and one, to `FIELD`.
pub struct Harness {
    structure: Structure,
    pub workers: Vec<Worker>,
    attempt: Attempt,
    granted: Position,
    pub epoch: Epoch,
}

pub struct Worker {
    pub engine: Engine,
    pub core: Core,
    pub told: Vec<FromWorker>,
    /// Frames that the test has yet to deliver, and to whom.
    pub sent: Vec<(usize, Vec<u8>)>,
}

fn address(rank: RankId) -> SocketAddr {
    ([127, 0, 0, 1], rank.0 as u16).into()
}

fn add_halos(task: &mut Task<'_>) -> Result<(), KernelError> {
    let halos: u64 = task.halos[0].iter().map(|halo| halo.data.as_slice::<u64>()[0] % 1000).sum();
    task.writes[0].as_mut_slice::<u64>()[0] += halos + 1;
    Ok(())
}

/// The same, in a library with thread-local variables.
struct Bound;

impl Kernel for Bound {
    fn run(&self, task: &mut Task<'_>) -> Result<(), KernelError> {
        add_halos(task)
    }

    fn is_bound_to_threads(&self) -> bool {
        true
    }
}

/// Finds a kernel by its name, whatever its source.
struct Loader(Registry);

impl KernelLoader for Loader {
    fn load(&self, spec: &KernelSpec, schema: &Schema) -> Result<Arc<dyn Kernel>, KernelError> {
        self.0.load(&KernelSpec { source: KernelSource::Builtin, ..spec.clone() }, schema)
    }

    fn builtins(&self) -> Vec<String> {
        self.0.builtins()
    }
}

impl Harness {
    pub fn new(workers: u32, topology: Topology, edit: Edit) -> Self {
        Self::with_cores(workers, 1, topology, edit)
    }

    pub fn with_cores(workers: u32, cores: u32, topology: Topology, edit: Edit) -> Self {
        Self::with_kernel(("add", KernelSource::Builtin), workers, cores, topology, edit)
    }

    pub fn with_kernel(
        (name, source): (&str, KernelSource),
        workers: u32,
        cores: u32,
        topology: Topology,
        edit: Edit,
    ) -> Self {
        let layout = match &topology {
            Topology::Grid(grid) if grid.auto => {
                Layout::Tiled(Tiled::new(Dtype::U64, (TopologyId(0), grid), &[16, 16]))
            }
            _ => Layout::Array { dtype: Dtype::U64, shape: vec![1] },
        };
        let kernel = KernelSpec { name: name.into(), source, config: Vec::new().into() };
        let mut structure = Structure::default();
        structure.apply(&Change::Declare(Declaration::Topology(topology)));
        structure.apply(&Change::Declare(Declaration::Field(Field::new("u", layout))));
        structure.apply(&Change::Declare(Declaration::Kernel(kernel)));
        structure.apply(&Change::Edit(edit));
        let workers = (0..workers).map(|index| Worker::new(index, cores)).collect();
        let mut harness =
            Self { structure, workers, attempt: Attempt(0), granted: Position(0), epoch: Epoch(1) };
        harness.begin_attempt();
        harness
    }

    /// Assigns every worker afresh, with fields as declared.
    pub fn begin_attempt(&mut self) {
        (self.attempt, self.granted) = (self.attempt.next(), Position(1));
        let ranks = || (0..self.workers.len() as u32).map(RankId);
        let addresses: Vec<_> = ranks().map(|rank| (rank, address(rank))).collect();
        let fresh = ranks()
            .map(|m| (m, Capacity { cores: 1, memory_bytes: u64::MAX, machine: 0 }))
            .collect();
        let halos = vec![Channel { field: FIELD, topology: TopologyId(0) }];
        let launch = Launch { writes: vec![FIELD], halos, ..Launch::default() };
        let template =
            Arc::new(Template::compile(&Body { ops: vec![Op::Launch(launch)], registers: 0 }));
        for (rank, share) in
            Placement::default().restart(&self.structure, &BTreeSet::new(), &fresh).unwrap()
        {
            let (assignment, schema) =
                (self.assignment(rank.index()), self.structure.schema().clone());
            let join = Join {
                incarnation: Default::default(),
                debugging: None,
                umask: None,
                published_until: 0,
                exported_results: Default::default(),
                assignment,
                position: Position(0),
                schema,
                templates: vec![template.clone()],
                restore: Vec::new(),
            };
            self.workers[rank.index()].engine.on_leader(ToWorker::Join(Box::new(join)));
            let patch = Patch { share, addresses: addresses.clone(), refresh: Vec::new() };
            self.grant_to(rank.index(), Position(0), vec![Order::Patch(Box::new(patch))]);
        }
    }

    /// Declares a subset, and begins another attempt.
    pub fn declare_subset(&mut self, members: &[u32]) {
        self.structure.apply(&Change::Set(members.iter().copied().map(PartitionId).collect()));
        self.begin_attempt();
    }

    pub fn assignment(&self, worker: usize) -> Assignment {
        Assignment { job: JobId(1), attempt: self.attempt, rank: RankId(worker as u32), origin: 0 }
    }

    pub fn iterations(count: u64) -> Vec<Order> {
        let instance = |iteration| Instance {
            plan: Plan::Installed(TemplateId(0)),
            args: Vec::new(),
            fixups: Vec::new(),
            first_value: ValueId(0),
            iteration: Iteration(iteration),
            record: iteration,
        };
        (0..count).map(instance).map(Order::Instantiate).collect()
    }

    pub fn grant(&mut self, orders: Vec<Order>) {
        (0..self.workers.len())
            .for_each(|worker| self.grant_to(worker, self.granted, orders.clone()));
        self.granted.0 += orders.len() as u64;
    }

    pub fn grant_to(&mut self, worker: usize, from: Position, orders: Vec<Order>) {
        let (assignment, until) = (self.assignment(worker), Position(from.0 + orders.len() as u64));
        let entry = |(at, order)| Entry { position: Position(at), epoch: self.epoch, order };
        let entries = (from.0..).zip(orders).map(entry).collect();
        let grant = Grant {
            lease: None,
            assignment,
            from,
            until,
            values_logged: ValueId(0),
            secured: Default::default(),
            entries: Arc::new(entries),
        };
        self.workers[worker].engine.on_leader(ToWorker::Grant(grant));
        self.workers[worker].engine.catch_up();
    }

    /// Runs tasks and delivers frames until nothing is left to do.
    pub fn settle(&mut self) {
        loop {
            self.workers.iter_mut().for_each(|worker| _ = worker.work());
            let frames: Vec<_> = self.workers.iter_mut().flat_map(|w| w.sent.drain(..)).collect();
            if frames.is_empty() {
                return;
            }
            frames.iter().for_each(|(to, frame)| self.workers[*to].engine.on_peer(frame, None));
        }
    }

    /// Finishes what is granted, and returns `FIELD` in each partition.
    pub fn fetch(&mut self) -> Vec<u64> {
        self.grant(vec![Order::Fetch(Selection::whole(FIELD, None).into())]);
        self.settle();
        let mut pieces = Pieces::new();
        for worker in &mut self.workers {
            while let Some(message) = worker.told.pop() {
                match message {
                    FromWorker::Fetched { slices, .. } => {
                        pieces.extend(slices.into_iter().map(|it| (it.partition, it.bytes)))
                    }
                    FromWorker::Offer { assignment, position, .. } => {
                        worker.engine.on_leader(ToWorker::Pull(assignment, position));
                        worker.work();
                    }
                    _ => {}
                }
            }
        }
        pieces.sort();
        pieces.iter().map(|(_, bytes)| u64::from_le_bytes(bytes[..].try_into().unwrap())).collect()
    }
}

impl Worker {
    fn new(index: u32, cores: u32) -> Self {
        let name = WorkerName { machine: MachineName("m".into()), index };
        let address = address(RankId(index));
        let info =
            WorkerInfo { name, incarnation: Incarnation(0), address, cores, memory_bytes: 0 };
        let mut kernels = Registry::default();
        kernels.add("add", add_halos);
        kernels.add("bound", Bound);
        kernels.add("sweep", crate::fusion::Sweep);
        let mut engine = Engine::new(info, Arc::new(Loader(kernels)));
        engine.hello();
        engine.on_leader(ToWorker::Welcome(Term(2)));
        Self { engine, core: Core::default(), told: Vec::new(), sent: Vec::new() }
    }

    /// Runs tasks until none is ready, and returns how many kernels that was.
    pub fn work(&mut self) -> usize {
        let mut kernels = 0;
        while self.engine.start(&mut self.core) {
            kernels += usize::from(self.core.place().is_some());
            self.core.execute(|to, header, payload| {
                self.sent.push((to.port().into(), [header, payload].concat()))
            });
            let is_edges = self.core.task_kind() == TaskKind::Edges;
            self.core.set_waited(Duration::from_micros(1));
            self.engine
                .finish(&mut self.core, Duration::from_nanos(if is_edges { 10 } else { 1000 }));
        }
        self.engine.check_invariants();
        while let Some(action) = self.engine.poll() {
            if let Action::Tell(message) = action {
                self.told.push(message);
            }
        }
        kernels
    }
}
