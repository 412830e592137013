//! Tests that a kernel does not depend on a mesh's automatic parts.
//!
//! A task runs again as if its part owned only the first half of its rows. The other half then counts
//! as halo, so nothing moves, and all tables stay valid. The first half must come out the same, but for rounding.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use stencil_model::files::{FileChange, FileUse};
use stencil_model::{
    Buffer, Dtype, FieldId, Kernel, KernelError, PartitionId, Schema, Task, Topology,
};
use thread_local::ThreadLocal;

/// A piece of a job's code that ends with this and the name of a table of numbers says that the
/// parts of that table's mesh are automatic.
const MARK: &str = "automatic parts for\0";
const INTERVAL_MAX: u64 = 1024;

/// A kernel, some of whose tasks on automatic parts are tested.
pub struct Tested {
    kernel: Arc<dyn Kernel>,
    threads: ThreadLocal<RefCell<OfThread>>,
}

#[derive(Default)]
struct OfThread {
    /// How many tasks it has run in each part.
    tasks: BTreeMap<PartitionId, u64>,
    /// The files of a tested task.
    files: Vec<FileUse>,
}

impl Tested {
    pub fn new(kernel: Arc<dyn Kernel>) -> Self {
        Self { kernel, threads: ThreadLocal::new() }
    }

    /// A part's 1st, 2nd, 4th, 8th... task is, down to one in [`INTERVAL_MAX`].
    fn is_due(&self, task: &Task<'_>) -> bool {
        let Task { launch, schema, .. } = *task;
        if launch.whole_tiles || launch.writes.first().and_then(|&it| schema.meshed(it)).is_none() {
            return false;
        }
        let tasks = &mut self.threads.get_or_default().borrow_mut().tasks;
        let nth = *tasks.entry(task.partition).and_modify(|count| *count += 1).or_insert(1);
        (nth.is_power_of_two() || nth.is_multiple_of(INTERVAL_MAX))
            && launch.halos.iter().all(|&channel| schema.fills_margins(channel))
            && launch.reads.iter().chain(&launch.writes).all(|&it| is_automatic(task, it))
    }
}

fn is_automatic(&Task { schema, partition, .. }: &Task<'_>, field: FieldId) -> bool {
    let meshed = schema.mesh_piece(field, partition).and(schema.meshed(field));
    meshed.is_some_and(|(meshed, _)| {
        let mark = format!("{MARK}{}", schema.field(meshed.numbers).name);
        schema.code.values().any(|piece| piece.ends_with(mark.as_bytes()))
    })
}

fn halved(&Task { schema, partition, .. }: &Task<'_>) -> Schema {
    let halve = |topology: &Topology| match topology {
        Topology::Indexed(lists) => Topology::Indexed(lists.halved(partition).into()),
        other => other.clone(),
    };
    Schema {
        topologies: schema.topologies.iter().map(halve).collect(),
        fields: schema.fields.clone(),
        kernels: schema.kernels.clone(),
        code: schema.code.clone(),
        labels: BTreeMap::new(),
    }
}

/// How many of the first bytes of `field` the task may use, and how many of those are its own.
fn usable_and_own_bytes(task: &Task<'_>, schema: &Schema, field: FieldId) -> (usize, usize) {
    let piece = schema.mesh_piece(field, task.partition).expect("the part is on the mesh");
    let is_whole = task.launch.shows_margins(field);
    (if is_whole { piece.stored_bytes() } else { piece.state_bytes() }, piece.state_bytes())
}

/// None, unless the items are floats.
fn floats(dtype: Option<Dtype>, bytes: &[u8]) -> impl Iterator<Item = f64> {
    let of = |wanted| if dtype == Some(wanted) { bytes } else { &[] };
    let singles = of(Dtype::F32).as_chunks().0.iter().map(|&it| f64::from(f32::from_ne_bytes(it)));
    singles.chain(of(Dtype::F64).as_chunks().0.iter().map(|&it| f64::from_ne_bytes(it)))
}

/// Whether the items differ by more than rounding could, given the `largest` number in the task's
/// fields. BLAS rounds a row by its place in the array, although that row uses nothing but itself.
fn differ(dtype: Option<Dtype>, one: &[u8], other: &[u8], largest: f64) -> bool {
    let tolerance = match dtype {
        Some(Dtype::F32) => 1e-4,
        Some(Dtype::F64) => 1e-6,
        _ => return one != other,
    };
    let are_far =
        |(a, b): (f64, f64)| a.is_nan() != b.is_nan() || (a - b).abs() > tolerance * largest;
    floats(dtype, one).zip(floats(dtype, other)).any(are_far)
}

impl Kernel for Tested {
    fn run(&self, task: &mut Task<'_>) -> Result<(), KernelError> {
        if !self.is_due(task) {
            return self.kernel.run(task);
        }
        let (schema, launch) = (&halved(task), task.launch);
        let copy = |(&field, stored): (&FieldId, &Buffer)| {
            let (mut copy, (usable, _)) =
                (stored.clone(), usable_and_own_bytes(task, schema, field));
            copy[usable..].fill(0);
            copy
        };
        let mut copies = launch.reads.iter().chain(&launch.writes).zip(task.stored()).map(copy);
        let reads = &Vec::from_iter(copies.by_ref().take(launch.reads.len()).map(Arc::new));
        let (writes, reductions) = (&mut Vec::from_iter(copies), &mut task.reductions.to_vec());
        self.kernel.run(task)?;
        let files = self.kernel.take_files();
        let is_repeatable =
            files.iter().all(|it| matches!(it.change, None | Some(FileChange::Appended { .. })));
        self.threads.get_or_default().borrow_mut().files.extend(files);
        let fields = launch.reads.iter().chain(&launch.writes).zip(task.stored());
        let sizes =
            fields.flat_map(|(&it, stored)| floats(schema.field(it).layout.dtype(), stored));
        let largest = sizes.map(f64::abs).filter(|it| it.is_finite()).fold(0.0, f64::max);
        let half = &mut Task { is_muted: true, reads, writes, reductions, schema, ..*task };
        // A kernel may fail there because it has captured, or cached, something of its real part.
        if !is_repeatable || self.kernel.run(half).is_err() {
            return Ok(());
        }
        for (&field, (whole, half)) in
            launch.writes.iter().zip(task.writes.iter().zip(&*half.writes))
        {
            let (_, own) = usable_and_own_bytes(task, schema, field);
            if differ(schema.field(field).layout.dtype(), &whole[..own], &half[..own], largest) {
                return Err(format!(
                    "with parts=\"auto\" a kernel must work on any part, but it wrote other values to \
                     `{}` when its part owned fewer rows. Compute each row by gathering from its \
                     neighbours, in fields that are launched with halo(field); or give the mesh a \
                     number of parts",
                    schema.field(field).name
                )
                .into());
            }
        }
        Ok(())
    }

    fn band_bytes(&self) -> Option<usize> {
        self.kernel.band_bytes()
    }

    fn sharer(&self) -> Option<fn(&mut Buffer, FieldId)> {
        self.kernel.sharer()
    }

    fn is_bound_to_threads(&self) -> bool {
        self.kernel.is_bound_to_threads()
    }

    fn take_files(&self) -> Vec<FileUse> {
        let kept = self.threads.get().map(|it| std::mem::take(&mut it.borrow_mut().files));
        let mut files = kept.unwrap_or_default();
        files.append(&mut self.kernel.take_files());
        files
    }
}
