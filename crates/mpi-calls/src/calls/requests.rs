//! Waiting for non-blocking calls, and testing them.

use super::prelude::*;
use crate::pending::{Operation, Pending};

impl Pending {
    /// Gives the program a request for this.
    pub(super) fn defer(self, mpi: &mut Mpi, request: Out<Request>) -> Result {
        request.set(mpi.requests.add(Operation { active: Some(self), persistent: None }));
        Ok(())
    }
}

/// The rule of every test: the answer is no only if it is still no at the next standstill.
pub(super) fn poll(
    mpi: &mut Mpi,
    flag: Out<Flag>,
    is_ready: impl Fn(&Mpi) -> Result<bool>,
) -> Result<bool> {
    if !is_ready(mpi)? {
        mpi.matcher.settle(true)?;
    }
    is_ready(mpi).inspect(|&it| flag.set(it.into()))
}

/// The index of each request that is active, and whether it is complete.
fn progress(mpi: &Mpi, requests: &[Request]) -> Result<Vec<(usize, bool)>> {
    let mut active = Vec::new();
    for (index, &request) in requests.iter().enumerate().filter(|it| *it.1 != REQUEST_NULL) {
        active.extend(mpi.requests.get(request)?.active.as_ref().map(|it| (index, it.is_done())));
    }
    Ok(active)
}

/// The indexes of the requests that are known to be complete, after a standstill if none is. The
/// only active request counts as complete, and the list is empty only if none is active.
fn await_some(mpi: &mut Mpi, requests: &[Request]) -> Result<Vec<usize>> {
    loop {
        let active = progress(mpi, requests)?;
        let done = active.iter().filter(|it| it.1 || active.len() == 1);
        match Vec::from_iter(done.map(|it| it.0)) {
            done if done.is_empty() && !active.is_empty() => mpi.matcher.settle(false)?,
            done => return Ok(done),
        }
    }
}

pub fn start(mpi: &mut Mpi, request: Out<Request>) -> Result {
    let Operation { active, persistent } = mpi.requests.get_mut(request.get())?;
    let transfer = persistent.clone().ok_or("the request is not persistent")?;
    ensure!(active.is_none(), "the request is still active");
    transfer.start(&mut mpi.matcher).map(|it| *active = Some(it))
}

pub fn startall(mpi: &mut Mpi, (count, all): Requests) -> Result {
    (0..natural(count)?).try_for_each(|it| start(mpi, all.at(it)))
}

/// A message reaches its buffer only when its rank reads from the sender, so a receive that nothing
/// waits for is refused.
pub fn request_free(mpi: &mut Mpi, request: Out<Request>) -> Result {
    match mpi.requests.remove(request.replace(REQUEST_NULL))?.active {
        None | Some(Pending::Done(_)) => Ok(()),
        Some(Pending::Receive(receipt)) if receipt.room().is_none() => Ok(()),
        Some(_) => Err("wait for a receive or a collective before you free its request".into()),
    }
}

fn poll_all(mpi: &mut Mpi, requests: &[Request], flag: Out<Flag>) -> Result<bool> {
    poll(mpi, flag, |mpi| Ok(progress(mpi, requests)?.iter().all(|it| it.1)))
}

pub fn wait(mpi: &mut Mpi, request: Out<Request>, status: Out<Status>) -> Result {
    let active = match request.get() {
        REQUEST_NULL => None,
        handle => match mpi.requests.get_mut(handle)? {
            Operation { active, persistent: Some(_) } => active.take(),
            _ => mpi.requests.remove(request.replace(REQUEST_NULL))?.active,
        },
    };
    status.set(active.map_or(Ok(Status::EMPTY), |it| it.wait(&mut mpi.matcher))?);
    Ok(())
}

pub fn waitall(mpi: &mut Mpi, all: Requests, array_of_statuses: OutArray<Status>) -> Result {
    (0..natural(all.0)?).try_for_each(|it| wait(mpi, all.1.at(it), array_of_statuses.at(it)))
}

/// Takes the first request that is known to be complete, after a standstill if none is.
pub fn waitany(mpi: &mut Mpi, (n, all): Requests, index: OutIndex, status: Out<Status>) -> Result {
    let chosen = await_some(mpi, &all.read(n)?)?.first().copied();
    index.set(chosen);
    status.set(Status::EMPTY);
    chosen.map_or(Ok(()), |it| wait(mpi, all.at(it), status))
}

pub fn waitsome(mpi: &mut Mpi, (count, all): Awaited, completed: Completed) -> Result {
    let (outcount, indexes, statuses) = completed;
    let done = await_some(mpi, &all.read(count)?)?;
    outcount.set(if done.is_empty() { UNDEFINED } else { done.len() as i32 });
    done.into_iter().enumerate().try_for_each(|(place, index)| {
        indexes.at(place).set(Some(index));
        wait(mpi, all.at(index), statuses.at(place))
    })
}

pub fn test(mpi: &mut Mpi, request: Out<Request>, flag: Out<Flag>, status: Out<Status>) -> Result {
    if poll_all(mpi, &[request.get()], flag)? { wait(mpi, request, status) } else { Ok(()) }
}

pub fn testall(mpi: &mut Mpi, (count, all): Requests, (flag, statuses): Tested) -> Result {
    let is_done = poll_all(mpi, &all.read(count)?, flag)?;
    if is_done { waitall(mpi, (count, all), statuses) } else { Ok(()) }
}
