//! Describes a task's arguments by their places in the arena.

use stencil_model::{
    Buffer, FieldId, KernelError, Layout, PartitionId, Rectangle, Side, Task, Topology, TopologyId,
};

use super::{Array, Given, Neighbour, arena};
use crate::signature::{Argument, Signature, readers};
use crate::view::View;

pub fn arguments(
    signature: &Signature,
    task: &mut Task<'_>,
    made: &mut Vec<Buffer>,
) -> Result<Vec<Given>, KernelError> {
    for (written, &field) in task.writes.iter_mut().zip(&task.launch.writes) {
        arena::adopt(written, field);
        // Asking for a mutable pointer makes the buffer free any private copy that it had before it
        // was shared.
        _ = written.as_mut_ptr();
    }
    signature.arguments.iter().map(|&argument| given(argument, task, made)).collect()
}

fn given(
    argument: Argument,
    task: &Task<'_>,
    made: &mut Vec<Buffer>,
) -> Result<Given, KernelError> {
    let launch = task.launch;
    let field = |field: FieldId, buffer: &Buffer, padded| {
        array(&View::of(task, field, buffer.len(), padded)?, buffer, padded)
    };
    Ok(match argument {
        Argument::Read { index, padded } => {
            Given::Array(field(launch.reads[index], &task.reads[index], padded)?)
        }
        Argument::Write { index, padded } => {
            let id = launch.writes[index];
            let array = Array { writable: true, ..field(id, &task.writes[index], padded)? };
            let is_list = matches!(task.schema.field(id).layout, Layout::List(_));
            if is_list { Given::List(array) } else { Given::Array(array) }
        }
        Argument::Outbox { topology, dtype, .. } => {
            let keys = readers(task, topology).map(|link| neighbour(task, topology, link.key()));
            Given::Outbox(dtype, keys.collect())
        }
        Argument::Halos { index, dtype } => {
            let halos = task.halos[index].iter().map(|halo| {
                let view = View::of_halo(task, index, dtype, halo.data.len());
                let key = neighbour(task, launch.halos[index].topology, halo.key());
                Ok((key, array(&view, &halo.data, false)?))
            });
            Given::Halos(halos.collect::<Result<_, KernelError>>()?)
        }
        Argument::Real { index } | Argument::Integer { index } => Given::Number(task.params[index]),
        Argument::Random { index } => {
            Given::Random(task.random(index).for_partition(task.partition))
        }
        Argument::Noise { .. } | Argument::Array { .. } => {
            let (view, items) = View::made_for(task, argument)?;
            Given::Array(array(&view, made.push_mut(items), false)?)
        }
        Argument::Task => {
            let Rectangle { origin, extent } = task.cells().unwrap_or_default();
            let spans = origin.into_iter().zip(extent).filter(|&(_, cells)| cells > 0);
            Given::Task(spans.map(|(start, cells)| (start, start + cells)).collect())
        }
    })
}

fn array(view: &View, buffer: &Buffer, padded: bool) -> Result<Array, KernelError> {
    let offset = arena::share(buffer)? + if padded { 0 } else { view.interior_offset() };
    let strides = view.strides();
    let axes = (0..view.axes).map(|axis| {
        let len = if padded { view.padded(axis) } else { view.shape[axis] };
        (len, strides[axis] * view.dtype.bytes())
    });
    Ok(Array {
        offset,
        dtype: view.dtype,
        writable: false,
        axes: axes.collect(),
        split: view.split,
    })
}

fn neighbour(task: &Task<'_>, topology: TopologyId, (side, id): (Side, PartitionId)) -> Neighbour {
    match task.schema.topology(topology) {
        Topology::Grid(grid) => Neighbour::Offsets(grid.offsets(side)[..grid.tiles.len()].to_vec()),
        Topology::Graph | Topology::Gather | Topology::Indexed(_) => Neighbour::Partition(id),
    }
}
