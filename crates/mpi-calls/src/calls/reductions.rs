//! The collectives that combine values. All use the order that `trees` describes.

use std::rc::Rc;

use super::prelude::*;
use crate::layout::Buffer;
use crate::operator_scope::within_operator;
use crate::pending::Pending;
use crate::reduction::{Combiner, OperatorScope, Reduction};

fn reduction(mpi: &Mpi, (sendbuf, recvbuf, count, datatype, op): Operands) -> Result<Reduction> {
    let input =
        mpi.buffer((if sendbuf.is_in_place() { recvbuf } else { sendbuf }, count, datatype))?;
    let combiner = *mpi.operators.get(op)?;
    let inner = matches!(combiner, Combiner::User(_)).then(|| Rc::new(mpi.for_operator().into()));
    let scope: OperatorScope = Box::new(move |apply| within_operator(inner.clone(), apply));
    Ok(Reduction { combiner, datatype, input, scope })
}

fn combine(mpi: &mut Mpi, reduction: &Reduction, comm: Comm) -> Result<Vec<u8>> {
    let own = reduction.input.pack().into();
    mpi.collective(comm)?.combine(own, |left, right| reduction.combine(left, right))
}

/// Where a reduction's result goes.
fn output(mpi: &Mpi, (_, recvbuf, count, datatype, _): Operands) -> Result<Buffer> {
    mpi.buffer((recvbuf, count, datatype))
}

pub fn allreduce(mpi: &mut Mpi, operands: Operands, comm: Comm) -> Result {
    let reduction = reduction(mpi, operands)?;
    output(mpi, operands)?.unpack(&combine(mpi, &reduction, comm)?);
    Ok(())
}

pub fn reduce(mpi: &mut Mpi, operands: Operands, (root, comm): Root) -> Result {
    let own = mpi.comms.get(comm)?;
    if own.check_rank(root)? == own.rank {
        return allreduce(mpi, operands, comm);
    }
    let (sendbuf, _, count, datatype, op) = operands;
    combine(mpi, &reduction(mpi, (sendbuf, sendbuf, count, datatype, op))?, comm).map(drop)
}

pub fn scan(mpi: &mut Mpi, operands: Operands, comm: Comm) -> Result {
    let reduction = reduction(mpi, operands)?;
    output(mpi, operands)?.unpack(&mpi.collective(comm)?.scan(&reduction)?);
    Ok(())
}

/// Each rank sends its value to every rank, so the messages grow as the square of the ranks.
pub fn iallreduce(mpi: &mut Mpi, operands: Operands, comm: Comm, request: Out<Request>) -> Result {
    let reduction = reduction(mpi, operands)?;
    let (result, ranks) = (output(mpi, operands)?, 0..mpi.comms.get(comm)?.size());
    let sends = ranks.clone().map(|to| (to, reduction.input.clone()));
    let exchange = mpi.collective(comm)?.exchange(sends, ranks.map(|from| (from, None)))?;
    Pending::Collective(exchange.reduced(reduction, result)).defer(mpi, request)
}

/// Values are always combined in the order of ranks, so it does not matter whether they commute.
pub fn op_create(mpi: &mut Mpi, user_fn: UserFunction, _commute: Flag, op: Out<Op>) -> Result {
    op.set(mpi.operators.add(Combiner::User(user_fn)));
    Ok(())
}

pub fn op_free(mpi: &mut Mpi, op: Out<Op>) -> Result {
    mpi.operators.remove(op.replace(OP_NULL)).map(drop)
}
