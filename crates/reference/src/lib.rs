//! The single-process run that defines a job's right answers.
//!
//! It runs each statement as it comes, and shares no scheduling code with the cluster. Keep it
//! obviously right: its only concession to speed is that the tasks of one large launch, which
//! cannot see each other, run on several threads.

mod launch;
mod observe;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use stencil_model::files::FileUse;
use stencil_model::*;

pub use self::observe::{Observer, Saved, Schedule};

/// The process that made the first job. A child that it forks inherits its pool, but no threads.
static POOL_OWNER: OnceLock<u32> = OnceLock::new();

/// A job's whole state, in one process.
pub struct Reference {
    loader: Arc<dyn KernelLoader>,
    structure: Structure,
    /// By [`KernelId`].
    kernels: Vec<Arc<dyn Kernel>>,
    partitions: BTreeMap<PartitionId, Partition>,
    /// By [`ValueId`].
    values: Vec<Scalar>,
    iteration: Iteration,
    schedule: Schedule,
    has_threads: bool,
    observer: Option<Box<dyn Observer>>,
    files: Vec<FileUse>,
}

#[derive(Default)]
struct Partition {
    /// By [`FieldId`].
    fields: Vec<Arc<Buffer>>,
    /// By [`TopologyId`].
    links: Vec<Vec<Link>>,
    checks: RectangleChecks,
}

impl Reference {
    /// A job with nothing declared yet.
    pub fn new(loader: Arc<dyn KernelLoader>) -> Self {
        Self {
            loader,
            structure: Structure::default(),
            kernels: Vec::new(),
            partitions: BTreeMap::new(),
            values: Vec::new(),
            iteration: Iteration(0),
            schedule: Schedule::default(),
            has_threads: *POOL_OWNER.get_or_init(std::process::id) == std::process::id(),
            observer: None,
            files: Vec::new(),
        }
    }

    /// Runs the job's next statement. After a failure the state means nothing.
    pub fn run(&mut self, statement: &Statement) -> Result<(), Failure> {
        let next_value = ValueId(self.values.len() as u64);
        self.structure.check(statement, next_value).map_err(invalid)?;
        match statement {
            Statement::Change(change) => self.change(change)?,
            Statement::Upload(field, slices) => self.upload(*field, slices),
            Statement::Block(block) => self.run_block(block)?,
            Statement::Import { iteration, .. } => self.iteration = *iteration,
            Statement::Fetched(_) | Statement::RestartPoint(_) => {}
            Statement::Files(_) | Statement::Finish => {}
        }
        self.observer.as_ref().map_or(Ok(()), |observer| observer.on_statement(self, statement))
    }

    /// What has been declared.
    pub fn structure(&self) -> &Structure {
        &self.structure
    }

    /// The selected items as they are now.
    pub fn fetch(&self, selection: &Selection) -> Result<Pieces, ModelError> {
        self.structure.check_fetch(selection)?;
        let all = || self.partitions.keys().copied().collect();
        let piece = |id| {
            let stored = &self.partitions[&id].fields[selection.field.index()];
            (id, selection.read(self.structure.schema(), id, stored))
        };
        Ok(selection.partitions.clone().unwrap_or_else(all).into_iter().map(piece).collect())
    }

    /// Every value made so far, by [`ValueId`].
    pub fn values(&self) -> &[Scalar] {
        &self.values
    }

    /// The number that `arg` stands for.
    pub fn scalar(&self, arg: &Arg) -> Scalar {
        match *arg {
            Arg::Literal(scalar) => scalar,
            Arg::Value(value) => self.values[value.index()],
        }
    }

    /// The names of the built-in kernels.
    pub fn builtins(&self) -> Vec<String> {
        self.loader.builtins()
    }

    /// The files that tasks have used since the last call.
    pub fn take_files(&mut self) -> Vec<FileUse> {
        std::mem::take(&mut self.files)
    }

    /// How many iterations have ended.
    pub fn iteration(&self) -> Iteration {
        self.iteration
    }

    fn change(&mut self, change: &Change) -> Result<(), Failure> {
        self.structure.apply(change);
        let (structure, schema) = (&self.structure, self.structure.schema());
        if let Change::Declare(Declaration::Kernel(spec)) = change {
            let loaded = self.loader.load(spec, schema);
            self.kernels.push(loaded.map_err(|error| failure(spec, None, self.iteration, error))?);
        }
        self.partitions.retain(|id, _| structure.partitions().contains(id));
        for &id in structure.partitions() {
            let Partition { fields, links, .. } = self.partitions.entry(id).or_default();
            let missing = (fields.len() as u32..schema.fields.len() as u32).map(FieldId);
            fields.extend(missing.map(|field| Arc::new(schema.initial(field, id))));
            let new: Vec<_> = structure.topologies().map(|t| structure.links(id, t)).collect();
            messages::follow_edit(schema, fields.iter_mut().map(Some), links, &new);
            *links = new;
        }
        Ok(())
    }

    fn upload(&mut self, field: FieldId, slices: &[Slice]) {
        for slice in slices {
            let partition = self.partitions.get_mut(&slice.partition).expect("it was checked");
            let stored = Arc::make_mut(&mut partition.fields[field.index()]);
            slice.upload(self.structure.schema(), field, stored);
        }
    }

    fn run_block(&mut self, block: &Block) -> Result<(), Failure> {
        let args: Vec<Scalar> = block.args.iter().map(|arg| self.scalar(arg)).collect();
        let mut registers = vec![Scalar::default(); block.body.registers as usize];
        // For each open scope, where its body starts and how many rounds it has run.
        let mut loops: Vec<(usize, u32)> = Vec::new();
        let mut next = 0;
        while let Some(op) = block.body.ops.get(next) {
            next += 1;
            let scalar = |operand: &Operand| match *operand {
                Operand::Arg(index) => args[index as usize],
                Operand::Register(register) => registers[register.index()],
                Operand::Constant(scalar) => scalar,
            };
            match op {
                Op::Launch(launch) => {
                    let params: Vec<Scalar> = launch.params.iter().map(scalar).collect();
                    let results = self.run_launch(launch, &params)?;
                    for ((_, out), result) in launch.reductions.iter().zip(results) {
                        registers[out.index()] = result;
                    }
                }
                Op::Compute(Compute { arithmetic, operands: [a, b], out }) => {
                    registers[out.index()] = arithmetic.apply(scalar(a), scalar(b));
                }
                Op::Begin => loops.push((next, 0)),
                Op::End(Until { done, rounds_max }) => {
                    let (start, rounds_before) = loops.pop().expect("the block was checked");
                    let rounds = rounds_before + 1;
                    if scalar(done).is_true() {
                        continue;
                    }
                    if rounds >= *rounds_max {
                        return Err(Failure::NotConverged { iteration: self.iteration, rounds });
                    }
                    loops.push((start, rounds));
                    next = start;
                }
                Op::Break(Break { condition, depth }) if scalar(condition).is_true() => {
                    // Pass over ops until the scope at that depth has ended.
                    while loops.len() > *depth as usize {
                        match block.body.ops[next] {
                            Op::Begin => loops.push((next, 0)),
                            Op::End(_) => drop(loops.pop()),
                            _ => {}
                        }
                        next += 1;
                    }
                }
                Op::Break(_) => {}
                Op::Record(record) => {
                    let (slot, count) = record.next(registers[record.count.index()]);
                    if let Some(slot) = slot {
                        registers[slot.index()] = scalar(&record.value);
                    }
                    registers[record.count.index()] = count;
                }
            }
        }
        self.values.extend(registers);
        if block.ends_iteration {
            self.iteration = self.iteration.next();
        }
        Ok(())
    }
}

fn invalid(error: ModelError) -> Failure {
    Failure::Invalid(error.to_string())
}

fn failure(
    kernel: &KernelSpec,
    partition: Option<PartitionId>,
    iteration: Iteration,
    error: KernelError,
) -> Failure {
    error.at(Place { kernel: kernel.name.clone(), partition, iteration })
}
