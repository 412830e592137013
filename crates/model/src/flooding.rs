//! Tests that land is not the reason for a task's minimum or maximum.
//!
//! A run on other tiles cannot show that, since every tiling has a coast. So the task is also run
//! on copies of its fields in which each land cell holds what one of the sea cells does. A kernel
//! that leaves land out then gives all the terms that it gave before, and perhaps more.
//!
//! That does not hold if it sees margins, since its sea cells may read the land beside them. Such a
//! kernel is blamed only if it also gives its extreme on a tile of nothing but land, and if land
//! beyond the reach of any sea cell matters to it.

use std::cmp::Ordering;
use std::sync::Arc;

use crate::{Buffer, Coast, FieldId, Kernel, KernelError, Reduce, Scalar, Task, Tile, Topology};

/// Which of a tile's points a trial overwrites.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Trial {
    /// All the land becomes sea.
    Flooded,
    /// Only the land that sea cells can read does.
    CoastFlooded,
    /// Everything becomes land.
    Drained,
}

/// Runs `task`, and fails if one of its extremes is lost when its land is flooded.
pub fn run_and_flood(task: &mut Task<'_>, kernel: &dyn Kernel) -> Result<(), KernelError> {
    let mut fields = task.launch.reads.iter().chain(&task.launch.writes);
    let sees_margins = fields.any(|&field| task.launch.shows_margins(field));
    let reduce = |trial, with_margins| reduce_in(trial, with_margins, task, kernel);
    let flooded = reduce(Trial::Flooded, false);
    let trials = [Trial::Flooded, Trial::CoastFlooded, Trial::Drained];
    let [all, coast, drained] = trials.map(|it| sees_margins.then(|| reduce(it, true)).flatten());
    kernel.run(task)?;
    for (at, &(reduce, _)) in task.launch.reductions.iter().enumerate() {
        let beyond = match reduce {
            Reduce::Sum => continue,
            Reduce::Min => Ordering::Less,
            Reduce::Max => Ordering::Greater,
        };
        let Ok(given) = task.reductions[at].finish() else { continue };
        let order = |totals: &Option<Vec<Option<Scalar>>>| given.compare(totals.as_ref()?[at]?);
        let is_equal = |totals| order(totals) == Some(Ordering::Equal);
        if order(&flooded) == Some(beyond)
            || order(&all) == Some(beyond) && is_equal(&coast) && is_equal(&drained)
        {
            return Err(format!(
                "what it gives to the {reduce} includes land; contribute one array with a term for \
                 each cell, from which Stencil leaves land out, or skip the cells on land"
            )
            .into());
        }
    }
    Ok(())
}

/// The totals of `task` in a `trial`, if it has a coast and can run like that. The fields whose
/// margins it sees are changed only `with_margins`.
fn reduce_in(
    trial: Trial,
    with_margins: bool,
    task: &Task<'_>,
    kernel: &dyn Kernel,
) -> Option<Vec<Option<Scalar>>> {
    task.reductions.iter().find(|total| !total.is_sum())?;
    let coast = Coast::of(task).filter(Coast::has_land)?;
    let fields = || task.launch.reads.iter().chain(&task.launch.writes);
    let reach =
        fields().filter_map(|&field| task.tile(field)).map(|tile| tile.width as isize).max()?;
    let change = |(&field, stored): (&FieldId, &Buffer)| {
        let mut copy = stored.clone();
        let shows_margins = task.launch.shows_margins(field);
        let tile = task.tile(field).filter(|it| it.cells().extent[..it.axes] == *coast.extent());
        if let Some((tile, (_, grid))) = tile.zip(task.schema.tiled(field))
            && (with_margins || !shows_margins)
        {
            let margin = if shows_margins { tile.width } else { 0 };
            let is_land = |reach| {
                let mut is_land = vec![false; points(&tile, reach).count()];
                let runs = tile.land(grid, &grid.land, reach);
                runs.into_iter().for_each(|run| is_land[run].fill(true));
                is_land
            };
            let (own, around) = (is_land(0), is_land(margin));
            let is_coastal = |point: &[isize]| {
                // The row-major indices of the interior's points that are within reach.
                let near = point.iter().zip(tile.extent).fold(vec![0], |outer, (&at, len)| {
                    let span = (at - reach).max(0) as usize..len.min((at + reach + 1) as usize);
                    outer
                        .iter()
                        .flat_map(|row| span.clone().map(move |it| row * len + it))
                        .collect()
                });
                near.into_iter().any(|at| !own[at])
            };
            let is_changed = |(at, point): &(usize, Vec<isize>)| match trial {
                Trial::Flooded => around[*at],
                Trial::CoastFlooded => around[*at] && is_coastal(point),
                Trial::Drained => !around[*at],
            };
            let bytes = |at, reach| tile.bytes_of(std::slice::from_ref(&(at..at + 1)), reach);
            let source = own.iter().position(|&is_land| is_land == (trial == Trial::Drained));
            let sources = source.map_or(Vec::new(), |at| bytes(at, 0));
            for (at, _) in points(&tile, margin).enumerate().filter(is_changed) {
                for (from, to) in sources.iter().zip(bytes(at, margin)) {
                    copy.copy_within(from.clone(), to.start);
                }
            }
        }
        copy
    };
    let mut copies = fields().zip(task.stored()).map(change);
    let reads = Vec::from_iter(copies.by_ref().take(task.reads.len()).map(Arc::new));
    let (mut writes, mut reductions) = (Vec::from_iter(copies), task.reductions.to_vec());
    let mut schema = task.schema.clone();
    for topology in &mut schema.topologies {
        if let Topology::Grid(grid) = topology {
            grid.land = None;
        }
    }
    let mut task = Task {
        reads: &reads,
        writes: &mut writes,
        reductions: &mut reductions,
        schema: &schema,
        ..*task
    };
    kernel.run(&mut task).and_then(|()| task.check_terms()).ok()?;
    Some(reductions.iter().map(|total| total.finish().ok()).collect())
}

/// The indices of the interior's points and of those within `margin` of it, in row-major order.
fn points(tile: &Tile, margin: usize) -> impl Iterator<Item = Vec<isize>> {
    let lengths = Vec::from_iter(tile.extent[..tile.axes].iter().map(|len| len + 2 * margin));
    (0..lengths.iter().product()).map(move |at: usize| {
        let index =
            |axis: usize| at / lengths[axis + 1..].iter().product::<usize>() % lengths[axis];
        (0..lengths.len()).map(|axis| index(axis) as isize - margin as isize).collect()
    })
}
