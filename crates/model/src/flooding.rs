//! Tests that land is not the reason for a task's minimum or maximum.
//!
//! A run on other tiles cannot show that, since every tiling has a coast. So the task is also run
//! on copies of its fields in which each land cell holds what one of the sea cells does. A kernel
//! that leaves land out then gives all the terms that it gave before, and perhaps more.

use std::cmp::Ordering;
use std::sync::Arc;

use crate::{Accumulator, Buffer, Coast, FieldId, Kernel, KernelError, Reduce, Task, Topology};

/// Runs `task`, and fails if one of its extremes is lost when its land is flooded.
pub fn run_and_flood(task: &mut Task<'_>, kernel: &dyn Kernel) -> Result<(), KernelError> {
    let flooded = reduce_flooded(task, kernel);
    kernel.run(task)?;
    let totals = task.reductions.iter().zip(flooded.unwrap_or_default());
    for ((given, flooded), &(reduce, _)) in totals.zip(&task.launch.reductions) {
        let beyond = match reduce {
            Reduce::Sum => continue,
            Reduce::Min => Ordering::Less,
            Reduce::Max => Ordering::Greater,
        };
        if given.finish()?.compare(flooded.finish()?) == Some(beyond) {
            return Err(format!(
                "what it gives to the {reduce} includes land; contribute one array with a term for \
                 each cell, from which Stencil leaves land out, or skip the cells on land"
            )
            .into());
        }
    }
    Ok(())
}

/// What `task` contributes with its land flooded, if it has a coast and can run like that.
fn reduce_flooded(task: &Task<'_>, kernel: &dyn Kernel) -> Option<Vec<Accumulator>> {
    task.reductions.iter().find(|total| !total.is_sum())?;
    let coast = Coast::of(task).filter(Coast::has_land)?;
    let sea = coast.sea();
    let source = sea.first()?.start;
    let is_land = |cell: &usize| !sea.iter().any(|run| run.contains(cell));
    let land = Vec::from_iter((0..coast.extent().iter().product()).filter(is_land));
    let flood = |(&field, stored): (&FieldId, &Buffer)| {
        let mut copy = stored.clone();
        // Sea cells may read land through margins.
        let tile = task.tile(field).filter(|_| !task.launch.shows_margins(field));
        if let Some(tile) = tile.filter(|it| it.extent[..it.axes] == *coast.extent()) {
            let bytes = |cell: usize| tile.bytes_of(std::slice::from_ref(&(cell..cell + 1)), 0);
            let sources = bytes(source);
            for (from, to) in land.iter().flat_map(|&cell| sources.iter().zip(bytes(cell))) {
                copy.copy_within(from.clone(), to.start);
            }
        }
        copy
    };
    let fields = task.launch.reads.iter().chain(&task.launch.writes);
    let mut copies = fields.zip(task.stored()).map(flood);
    let reads = Vec::from_iter(copies.by_ref().take(task.reads.len()).map(Arc::new));
    let (mut writes, mut reductions) = (Vec::from_iter(copies), task.reductions.to_vec());
    let mut schema = task.schema.clone();
    for topology in &mut schema.topologies {
        if let Topology::Grid(grid) = topology {
            grid.land = None;
        }
    }
    let mut trial = Task {
        reads: &reads,
        writes: &mut writes,
        reductions: &mut reductions,
        schema: &schema,
        ..*task
    };
    kernel.run(&mut trial).and_then(|()| trial.check_terms()).ok()?;
    Some(reductions)
}
