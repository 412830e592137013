//! The collectives that move data without combining it.

use super::prelude::*;
use crate::communicator::Topology;
use crate::layout::Buffer;
use crate::pending::Pending;
use crate::trees::{Exchange, check_size};

/// How a call divides memory into a part for each peer.
#[derive(Clone, Copy)]
enum Parts {
    /// Every peer has the same part.
    Shared(Sent),
    /// Parts of one count follow each other.
    Even(Sent),
    /// Each has a count, and a displacement in items.
    Varied(SendParts),
    /// Each has a count, a displacement in bytes, and a datatype.
    Typed(SendTyped),
}

impl Parts {
    fn is_in_place(self) -> bool {
        let (Self::Shared((data, ..))
        | Self::Even((data, ..))
        | Self::Varied((data, ..))
        | Self::Typed((data, ..))) = self;
        data.is_in_place()
    }

    fn get(self, mpi: &Mpi, index: usize) -> Result<Buffer> {
        Ok(match self {
            Self::Shared(items) => mpi.buffer(items)?,
            Self::Even(items @ (_, count, _)) => {
                mpi.buffer(items)?.shifted_by_items(index as isize * count as isize)
            }
            Self::Varied((data, counts, starts, datatype)) => mpi
                .buffer((data, counts.get(index), datatype))?
                .shifted_by_items(starts.get(index) as isize),
            Self::Typed((data, counts, starts, datatypes)) => mpi
                .buffer((data, counts.get(index), datatypes.get(index)))?
                .shifted_by_bytes(starts.get(index) as isize),
        })
    }
}

/// Begins a collective in which a part goes between each pair of ranks that `is_route` accepts.
fn begin(
    mpi: &mut Mpi,
    comm: Comm,
    sent: Parts,
    received: Parts,
    is_route: impl Fn(usize, usize) -> bool,
) -> Result<Exchange> {
    let (rank, size) = mpi.comms.get(comm).map(|it| (it.rank, it.size()))?;
    let (mut sends, mut receives) = (Vec::new(), Vec::new());
    for peer in 0..size {
        if is_route(rank, peer) {
            sends.push((peer, sent.get(mpi, peer)?));
        }
        if is_route(peer, rank) {
            receives.push((peer, received.get(mpi, peer)?));
        }
    }
    mpi.collective(comm)?.exchange(sends, receives)
}

fn to_root(mpi: &mut Mpi, sent: Parts, received: Parts, (root, comm): Root) -> Result {
    let root = mpi.comms.get(comm)?.check_rank(root)?;
    let is_route = |from, to| to == root && !(from == root && sent.is_in_place());
    begin(mpi, comm, sent, received, is_route)?.wait(&mut mpi.matcher)
}

fn from_root(mpi: &mut Mpi, sent: Parts, received: Parts, (root, comm): Root) -> Result {
    let root = mpi.comms.get(comm)?.check_rank(root)?;
    let is_route = |from, to| from == root && !(to == root && received.is_in_place());
    begin(mpi, comm, sent, received, is_route)?.wait(&mut mpi.matcher)
}

fn all_to_all(mpi: &mut Mpi, sent: Parts, received: Parts, comm: Comm) -> Result {
    let sent = if sent.is_in_place() { received } else { sent };
    begin(mpi, comm, sent, received, |_, _| true)?.wait(&mut mpi.matcher)
}

fn gather_to_all(mpi: &mut Mpi, sent: Parts, received: Parts, comm: Comm) -> Result {
    let (rank, size) = mpi.comms.get(comm).map(|it| (it.rank, it.size()))?;
    let own = if sent.is_in_place() { received } else { sent }.get(mpi, rank)?;
    let parts = (0..size).map(|it| received.get(mpi, it)).collect::<Result<Vec<_>>>()?;
    check_size(own.size(), parts[rank].size())?;
    let all = mpi.collective(comm)?.concatenate(own.pack().into())?;
    check_size(all.len(), parts.iter().map(Buffer::size).sum())?;
    let mut start = 0;
    for part in parts {
        part.unpack(&all[start..]);
        start += part.size();
    }
    Ok(())
}

fn with_neighbours(
    mpi: &mut Mpi,
    sent: SendParts,
    into: RecvParts,
    comm: Comm,
) -> Result<Exchange> {
    let own = mpi.comms.get(comm)?;
    let parts = |parts: SendParts, peers: &[i32], swap: usize| -> Result<Vec<_>> {
        let indexes = (0..peers.len()).map(|it| it ^ swap).filter(|&it| peers[it] != PROC_NULL);
        indexes
            .map(|it| Ok((own.check_rank(peers[it])?, Parts::Varied(parts).get(mpi, it)?)))
            .collect()
    };
    let (sends, receives) = match &own.topology {
        Topology::None => return Err("the communicator has no topology".into()),
        Topology::Graph { sources, destinations } => {
            (parts(sent, destinations, 0)?, parts(into, sources, 0)?)
        }
        Topology::Cartesian(grid) => {
            let pair = |axis| [-1, 1].map(|distance| grid.neighbour(own.rank, axis, distance));
            let peers = Vec::from_iter((0..grid.0.len()).flat_map(pair));
            // What is sent down arrives from above, even if one rank is both neighbours.
            (parts(sent, &peers, 0)?, parts(into, &peers, 1)?)
        }
    };
    mpi.collective(comm)?.exchange(sends, receives)
}

pub fn barrier(mpi: &mut Mpi, comm: Comm) -> Result {
    check_size(mpi.collective(comm)?.concatenate(Vec::new())?.len(), 0)
}

pub fn bcast(mpi: &mut Mpi, data: Broadcast, (root, comm): Root) -> Result {
    let (buffer, root) = (mpi.buffer(data)?, mpi.comms.get(comm)?.check_rank(root)?);
    mpi.collective(comm)?.broadcast(&buffer, root)
}

pub fn ibcast(mpi: &mut Mpi, data: Broadcast, (root, comm): Root, request: Out<Request>) -> Result {
    let (data, root) = (Parts::Shared(data), mpi.comms.get(comm)?.check_rank(root)?);
    let exchange = begin(mpi, comm, data, data, |from, to| from == root && to != root)?;
    Pending::Collective(exchange).defer(mpi, request)
}

pub fn gather(mpi: &mut Mpi, sent: SendBuf, received: RecvBuf, root: Root) -> Result {
    to_root(mpi, Parts::Shared(sent), Parts::Even(received), root)
}

pub fn gatherv(mpi: &mut Mpi, sent: SendBuf, received: Gathered, root: Root) -> Result {
    to_root(mpi, Parts::Shared(sent), Parts::Varied(received), root)
}

pub fn scatter(mpi: &mut Mpi, sent: SendBuf, received: RecvBuf, root: Root) -> Result {
    from_root(mpi, Parts::Even(sent), Parts::Shared(received), root)
}

pub fn scatterv(mpi: &mut Mpi, sent: Scattered, received: RecvBuf, root: Root) -> Result {
    from_root(mpi, Parts::Varied(sent), Parts::Shared(received), root)
}

pub fn allgather(mpi: &mut Mpi, sent: SendBuf, received: RecvBuf, comm: Comm) -> Result {
    gather_to_all(mpi, Parts::Shared(sent), Parts::Even(received), comm)
}

pub fn allgatherv(mpi: &mut Mpi, sent: SendBuf, received: Gathered, comm: Comm) -> Result {
    gather_to_all(mpi, Parts::Shared(sent), Parts::Varied(received), comm)
}

pub fn alltoall(mpi: &mut Mpi, sent: SendBuf, received: RecvBuf, comm: Comm) -> Result {
    all_to_all(mpi, Parts::Even(sent), Parts::Even(received), comm)
}

pub fn alltoallv(mpi: &mut Mpi, sent: SendParts, received: RecvParts, comm: Comm) -> Result {
    all_to_all(mpi, Parts::Varied(sent), Parts::Varied(received), comm)
}

pub fn alltoallw(mpi: &mut Mpi, sent: SendTyped, received: RecvTyped, comm: Comm) -> Result {
    all_to_all(mpi, Parts::Typed(sent), Parts::Typed(received), comm)
}

pub fn neighbor_alltoallv(mpi: &mut Mpi, sent: SendParts, into: RecvParts, comm: Comm) -> Result {
    with_neighbours(mpi, sent, into, comm)?.wait(&mut mpi.matcher)
}

pub fn ineighbor_alltoallv(
    mpi: &mut Mpi,
    sent: SendParts,
    into: RecvParts,
    comm: Comm,
    request: Out<Request>,
) -> Result {
    Pending::Collective(with_neighbours(mpi, sent, into, comm)?).defer(mpi, request)
}
