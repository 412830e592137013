//! Cartesian and graph topologies. Ranks are never reordered.

use super::communicators::derive;
use super::prelude::*;
use crate::communicator::{Axis, Grid, Topology};

pub fn cart_create(mpi: &mut Mpi, comm_old: Comm, axes: Axes, comm_cart: Out<Comm>) -> Result {
    let (ndims, dims, periods, _reorder) = axes;
    let (all, lengths) = (&mpi.comms.get(comm_old)?.members, dims.read(ndims)?);
    let size = lengths.iter().fold(1_usize, |size, &it| size.saturating_mul(it as usize));
    let ranks = all.len();
    ensure!((1..=ranks).contains(&size), "{ranks} ranks cannot fill a grid of {lengths:?}");
    let axes = lengths.into_iter().zip(periods.read(ndims)?);
    let grid =
        Grid(axes.map(|(length, period)| Axis { length, is_periodic: period != 0 }).collect());
    derive(mpi, comm_old, all[..size].into(), Topology::Cartesian(grid), comm_cart)
}

pub fn cart_coords(mpi: &mut Mpi, comm: Comm, rank: i32, (maxdims, coords): Place) -> Result {
    let comm = mpi.comms.get(comm)?;
    comm.check_rank(rank)?;
    coords.write(comm.grid()?.coordinates(rank).into_iter().take(natural(maxdims)?));
    Ok(())
}

pub fn cart_rank(mpi: &mut Mpi, comm: Comm, coords: Array<i32>, rank: Out<i32>) -> Result {
    let grid = mpi.comms.get(comm)?.grid()?;
    let coordinates = coords.read(grid.0.len() as i32)?;
    let found = grid.rank(&coordinates).map(|it| rank.set(it));
    found.ok_or_else(|| format!("{coordinates:?} is outside the grid"))
}

pub fn cart_get(mpi: &mut Mpi, comm: Comm, axes: OutAxes, coords: OutArray<i32>) -> Result {
    let (own, (maxdims, dims, periods)) = (mpi.comms.get(comm)?, axes);
    let axes = own.grid()?.0.iter().take(natural(maxdims)?);
    dims.write(axes.clone().map(|it| it.length));
    periods.write(axes.map(|it| it.is_periodic.into()));
    cart_coords(mpi, comm, own.rank as i32, (maxdims, coords))
}

pub fn cart_shift(mpi: &mut Mpi, comm: Comm, shift: Shift) -> Result {
    let (direction, disp, rank_source, rank_dest) = shift;
    let (comm, axis) = (mpi.comms.get(comm)?, direction as usize);
    let grid = comm.grid()?;
    ensure!(axis < grid.0.len(), "the grid has no direction {direction}");
    rank_source.set(grid.neighbour(comm.rank, axis, -disp));
    rank_dest.set(grid.neighbour(comm.rank, axis, disp));
    Ok(())
}

/// Gives each prime factor, from the greatest down, to the free axis that is shortest so far.
pub fn dims_create(_: &mut Mpi, nnodes: i32, ndims: i32, dims: OutArray<i32>) -> Result {
    let given = dims.read(ndims)?;
    let free = Vec::from_iter((0..given.len()).filter(|&it| given[it] == 0));
    let fixed = given.iter().fold(1_i32, |product, &it| product.saturating_mul(it.max(1)));
    let fits = nnodes > 0 && nnodes % fixed == 0 && (nnodes == fixed || !free.is_empty());
    ensure!(fits && given.iter().all(|&it| it >= 0), "{nnodes} ranks do not fit {given:?}");
    let (mut rest, mut factors) = (nnodes / fixed, Vec::new());
    while let Some(factor) = (2..=rest).find(|it| rest % it == 0) {
        factors.push(factor);
        rest /= factor;
    }
    let mut lengths = vec![1; free.len()];
    for factor in factors.into_iter().rev() {
        lengths[0] *= factor;
        lengths.sort_unstable();
    }
    free.into_iter().rev().zip(lengths).for_each(|(axis, length)| dims.at(axis).set(length));
    Ok(())
}

pub fn dist_graph_create_adjacent(
    mpi: &mut Mpi,
    comm_old: Comm,
    (indegree, sources, _): Sources,
    (outdegree, destinations, _): Destinations,
    _info: Info,
    _reorder: Flag,
    comm_dist_graph: Out<Comm>,
) -> Result {
    let (sources, destinations) = (sources.read(indegree)?, destinations.read(outdegree)?);
    let members = mpi.comms.get(comm_old)?.members.clone();
    derive(mpi, comm_old, members, Topology::Graph { sources, destinations }, comm_dist_graph)
}
