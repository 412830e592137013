//! Messages from one rank to another. A send has copied its data by the time it returns.

use super::prelude::*;
use super::requests::poll;
use crate::matching::Route;
use crate::pending::{FROM_NOBODY, Operation, Pending, Transfer};

/// The stream and the envelope of a message, unless it is for `MPI_PROC_NULL`.
fn route(mpi: &Mpi, (dest, tag, comm): Dest) -> Result<Option<Route>> {
    let comm = mpi.comms.get(comm)?;
    let route = || Ok((comm.members[comm.check_rank(dest)?], comm.envelope(tag)?));
    (dest != PROC_NULL).then(route).transpose()
}

fn sending(mpi: &Mpi, data: Sent, dest: Dest) -> Result<Transfer> {
    Ok(Transfer::Send(mpi.buffer(data)?, route(mpi, dest)?))
}

fn receiving(mpi: &Mpi, data: Received, (source, tag, comm): Source) -> Result<Transfer> {
    Ok(Transfer::Receive(mpi.buffer(data)?, mpi.comms.get(comm)?.pattern(source, tag)?))
}

pub fn send(mpi: &mut Mpi, data: Sent, dest: Dest) -> Result {
    sending(mpi, data, dest)?.start(&mut mpi.matcher).map(drop)
}

pub fn isend(mpi: &mut Mpi, data: Sent, dest: Dest, request: Out<Request>) -> Result {
    sending(mpi, data, dest)?.start(&mut mpi.matcher)?.defer(mpi, request)
}

/// It works even if the receive has not been posted.
pub fn rsend(mpi: &mut Mpi, data: Sent, dest: Dest) -> Result {
    send(mpi, data, dest)
}

pub fn irsend(mpi: &mut Mpi, data: Sent, dest: Dest, request: Out<Request>) -> Result {
    isend(mpi, data, dest, request)
}

fn persist(transfer: Transfer, mpi: &mut Mpi, request: Out<Request>) -> Result {
    request.set(mpi.requests.add(Operation { active: None, persistent: Some(transfer) }));
    Ok(())
}

pub fn send_init(mpi: &mut Mpi, data: Sent, dest: Dest, request: Out<Request>) -> Result {
    persist(sending(mpi, data, dest)?, mpi, request)
}

pub fn recv_init(mpi: &mut Mpi, data: Received, source: Source, request: Out<Request>) -> Result {
    persist(receiving(mpi, data, source)?, mpi, request)
}

fn send_synchronously(mpi: &mut Mpi, data: Sent, dest: Dest) -> Result<Pending> {
    let buffer = mpi.buffer(data)?;
    let Some(route) = route(mpi, dest)? else { return Ok(Pending::Done(Status::EMPTY)) };
    mpi.matcher.send_synchronously(route, &buffer.pack()).map(Pending::Receive)
}

pub fn ssend(mpi: &mut Mpi, data: Sent, dest: Dest) -> Result {
    send_synchronously(mpi, data, dest)?.wait(&mut mpi.matcher).map(drop)
}

pub fn issend(mpi: &mut Mpi, data: Sent, dest: Dest, request: Out<Request>) -> Result {
    send_synchronously(mpi, data, dest)?.defer(mpi, request)
}

pub fn recv(mpi: &mut Mpi, data: Received, source: Source, status: Out<Status>) -> Result {
    status.set(receiving(mpi, data, source)?.start(&mut mpi.matcher)?.wait(&mut mpi.matcher)?);
    Ok(())
}

pub fn irecv(mpi: &mut Mpi, data: Received, source: Source, request: Out<Request>) -> Result {
    receiving(mpi, data, source)?.start(&mut mpi.matcher)?.defer(mpi, request)
}

pub fn sendrecv(mpi: &mut Mpi, sent: SendHalf, received: RecvHalf, status: Out<Status>) -> Result {
    let (buffer, count, datatype, source, tag, comm) = received;
    send(mpi, (sent.0, sent.1, sent.2), (sent.3, sent.4, comm))?;
    recv(mpi, (buffer, count, datatype), (source, tag, comm), status)
}

pub fn probe(mpi: &mut Mpi, (source, tag, comm): Source, status: Out<Status>) -> Result {
    let pattern = mpi.comms.get(comm)?.pattern(source, tag)?;
    status.set(pattern.map_or(Ok(FROM_NOBODY), |it| mpi.matcher.probe(&it))?);
    Ok(())
}

pub fn iprobe(mpi: &mut Mpi, from: Source, flag: Out<Flag>, status: Out<Status>) -> Result {
    let (source, tag, comm) = from;
    let pattern = mpi.comms.get(comm)?.pattern(source, tag)?;
    let has_come = |mpi: &Mpi| pattern.map_or(Ok(true), |it| Ok(mpi.matcher.peek(&it).is_some()));
    if poll(mpi, flag, has_come)? { probe(mpi, from, status) } else { Ok(()) }
}

pub fn get_count(mpi: &mut Mpi, status: In<Status>, datatype: Datatype, count: Out<i32>) -> Result {
    let (bytes, size) = (status.get().bytes(), mpi.datatypes.get(datatype)?.size);
    count.set(match bytes.checked_rem(size) {
        None => 0,
        Some(0) => (bytes / size).try_into().unwrap_or(UNDEFINED),
        Some(_) => UNDEFINED,
    });
    Ok(())
}
