//! Messages from one rank to another. A send has copied its data by the time it returns.

use super::prelude::*;
use super::requests::poll;
use crate::pending::Pending;

const FROM_NOBODY: Status = Status::new(PROC_NULL, ANY_TAG, 0);

pub fn send(mpi: &mut Mpi, data: Sent, (dest, tag, comm): Dest) -> Result {
    let (buffer, comm) = (mpi.buffer(data)?, mpi.comms.get(comm)?);
    if dest != PROC_NULL {
        mpi.matcher.send(comm.members[comm.check_rank(dest)?], comm.envelope(tag)?, &buffer.pack());
    }
    Ok(())
}

pub fn isend(mpi: &mut Mpi, data: Sent, dest: Dest, request: Out<Request>) -> Result {
    send(mpi, data, dest)?;
    Pending::Done(Status::EMPTY).defer(mpi, request)
}

fn send_synchronously(mpi: &mut Mpi, data: Sent, (dest, tag, comm): Dest) -> Result<Pending> {
    let (buffer, comm) = (mpi.buffer(data)?, mpi.comms.get(comm)?);
    if dest == PROC_NULL {
        return Ok(Pending::Done(Status::EMPTY));
    }
    let (stream, envelope) = (comm.members[comm.check_rank(dest)?], comm.envelope(tag)?);
    mpi.matcher.send_synchronously(stream, envelope, &buffer.pack()).map(Pending::Receive)
}

pub fn ssend(mpi: &mut Mpi, data: Sent, dest: Dest) -> Result {
    send_synchronously(mpi, data, dest)?.wait(&mut mpi.matcher).map(drop)
}

pub fn issend(mpi: &mut Mpi, data: Sent, dest: Dest, request: Out<Request>) -> Result {
    send_synchronously(mpi, data, dest)?.defer(mpi, request)
}

fn post(mpi: &mut Mpi, data: Sent, (source, tag, comm): Source) -> Result<Pending> {
    let buffer = mpi.buffer(data)?;
    Ok(match mpi.comms.get(comm)?.pattern(source, tag)? {
        Some(pattern) => Pending::Receive(mpi.matcher.post(pattern, Some(buffer))?),
        None => Pending::Done(FROM_NOBODY),
    })
}

pub fn recv(mpi: &mut Mpi, data: Received, source: Source, status: Out<Status>) -> Result {
    status.set(post(mpi, data, source)?.wait(&mut mpi.matcher)?);
    Ok(())
}

pub fn irecv(mpi: &mut Mpi, data: Received, source: Source, request: Out<Request>) -> Result {
    post(mpi, data, source)?.defer(mpi, request)
}

pub fn sendrecv(
    mpi: &mut Mpi,
    sent: SendBuf,
    dest: i32,
    sendtag: i32,
    received: RecvBuf,
    source: i32,
    recvtag: i32,
    comm: Comm,
    status: Out<Status>,
) -> Result {
    send(mpi, sent, (dest, sendtag, comm))?;
    recv(mpi, received, (source, recvtag, comm), status)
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
