//! Waiting for non-blocking calls, and testing them.

use super::prelude::*;
use crate::pending::Pending;

impl Pending {
    /// Gives the program a request for this.
    pub(super) fn defer(self, mpi: &mut Mpi, request: Out<Request>) -> Result {
        request.set(mpi.requests.add(self));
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

/// The index of each request that is not null, and whether it is complete.
fn progress(mpi: &Mpi, requests: &[Request]) -> Result<Vec<(usize, bool)>> {
    let active = requests.iter().enumerate().filter(|it| *it.1 != REQUEST_NULL);
    active.map(|(index, &it)| Ok((index, mpi.requests.get(it)?.is_done()))).collect()
}

fn poll_all(mpi: &mut Mpi, requests: &[Request], flag: Out<Flag>) -> Result<bool> {
    poll(mpi, flag, |mpi| Ok(progress(mpi, requests)?.iter().all(|it| it.1)))
}

pub fn wait(mpi: &mut Mpi, request: Out<Request>, status: Out<Status>) -> Result {
    status.set(match request.replace(REQUEST_NULL) {
        REQUEST_NULL => Status::EMPTY,
        request => mpi.requests.remove(request)?.wait(&mut mpi.matcher)?,
    });
    Ok(())
}

pub fn waitall(
    mpi: &mut Mpi,
    (count, all): Requests,
    array_of_statuses: OutArray<Status>,
) -> Result {
    (0..natural(count)?).try_for_each(|it| wait(mpi, all.at(it), array_of_statuses.at(it)))
}

/// Takes the first request that is known to be complete, after a standstill if none is.
pub fn waitany(
    mpi: &mut Mpi,
    (count, all): Requests,
    index: OutIndex,
    status: Out<Status>,
) -> Result {
    let requests = all.read(count)?;
    let chosen = loop {
        let active = progress(mpi, &requests)?;
        match active.iter().find(|it| it.1 || active.len() == 1) {
            None if !active.is_empty() => mpi.matcher.settle(false)?,
            found => break found.map(|it| it.0),
        }
    };
    index.set(chosen);
    status.set(Status::EMPTY);
    chosen.map_or(Ok(()), |it| wait(mpi, all.at(it), status))
}

pub fn test(mpi: &mut Mpi, request: Out<Request>, flag: Out<Flag>, status: Out<Status>) -> Result {
    if poll_all(mpi, &[request.get()], flag)? { wait(mpi, request, status) } else { Ok(()) }
}

pub fn testall(
    mpi: &mut Mpi,
    (count, all): Requests,
    flag: Out<Flag>,
    array_of_statuses: OutArray<Status>,
) -> Result {
    match poll_all(mpi, &all.read(count)?, flag)? {
        true => waitall(mpi, (count, all), array_of_statuses),
        false => Ok(()),
    }
}
