//! The part of MPI-IO that reads or writes a distributed array as one file.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use super::prelude::*;
use crate::communicator::Communicator;
use crate::open_file::OpenFile;
use crate::trees::Collective;

fn synchronize(mpi: &mut Mpi, comm: &Communicator) -> Result {
    Collective::begin(&mut mpi.matcher, comm).concatenate(Vec::new()).map(drop)
}

/// Ends a read or a write. No rank returns before all have done their part.
fn complete(mpi: &mut Mpi, fh: File, size: usize, status: Out<Status>) -> Result {
    status.set(Status::new(ANY_SOURCE, ANY_TAG, size));
    let comm = mpi.files.get(fh)?.0.clone();
    synchronize(mpi, &comm)
}

pub fn file_open(mpi: &mut Mpi, (comm, filename, amode, _): Opening, fh: Out<File>) -> Result {
    let options = MODE_CREATE | MODE_EXCL | MODE_APPEND | MODE_DELETE_ON_CLOSE | MODE_UNIQUE_OPEN;
    let (access, has) = (amode & !options, |flag| amode & flag != 0);
    ensure!(!has(MODE_SEQUENTIAL), "Stencil has none of the calls that MPI_MODE_SEQUENTIAL allows");
    ensure!([MODE_RDONLY, MODE_WRONLY, MODE_RDWR].contains(&access), "there is no mode {amode}");
    let (comm, path) =
        (mpi.comms.get(comm)?.clone(), PathBuf::from(OsStr::from_bytes(filename.get())));
    // The rank may change its working directory before it closes the file.
    let path = std::path::absolute(&path).unwrap_or(path);
    let open = |may_create: bool| {
        let mut options = fs::File::options();
        options.read(access != MODE_WRONLY).write(access != MODE_RDONLY).create(may_create);
        options.create_new(may_create && has(MODE_EXCL));
        options.open(&path).map_err(|error| format!("{}: {error}", path.display()))
    };
    // Only the first rank creates the file, after all have arrived and before the others open it.
    synchronize(mpi, &comm)?;
    let first = (comm.rank == 0).then(|| open(has(MODE_CREATE))).transpose()?;
    synchronize(mpi, &comm)?;
    let file = first.map_or_else(|| open(false), Ok)?;
    let mut position = 0;
    if has(MODE_APPEND) {
        position = file.metadata().map_err(|error| format!("{}: {error}", path.display()))?.len();
        // No rank writes before all have seen the length.
        synchronize(mpi, &comm)?;
    }
    fh.set(mpi.files.add((comm, OpenFile::new(file, path, amode, position as usize))));
    Ok(())
}

pub fn file_set_view(mpi: &mut Mpi, fh: File, view: View, _info: Info) -> Result {
    let (disp, etype, filetype, datarep) = view;
    ensure!(datarep.get().eq_ignore_ascii_case(b"native"), "Stencil provides only \"native\" data");
    ensure!(disp >= 0, "the displacement {disp} is negative");
    mpi.datatypes.get(etype)?;
    mpi.files.get_mut(fh)?.1.set_view(disp, mpi.datatypes.get(filetype)?.clone());
    Ok(())
}

pub fn file_write_all(mpi: &mut Mpi, fh: File, items: Sent, status: Out<Status>) -> Result {
    let buffer = mpi.buffer(items)?;
    let data = buffer.pack();
    mpi.files.get_mut(fh)?.1.write(&data)?;
    complete(mpi, fh, data.len(), status)
}

pub fn file_read_all(mpi: &mut Mpi, fh: File, items: Received, status: Out<Status>) -> Result {
    let buffer = mpi.buffer(items)?;
    let mut data = vec![0; buffer.size()];
    let size = mpi.files.get_mut(fh)?.1.read(&mut data)?;
    data.truncate(size);
    buffer.unpack(&data);
    complete(mpi, fh, data.len(), status)
}

pub fn file_close(mpi: &mut Mpi, fh: Out<File>) -> Result {
    let (comm, file) = mpi.files.remove(fh.replace(FILE_NULL))?;
    let doomed = (file.mode & MODE_DELETE_ON_CLOSE != 0).then(|| file.path.clone());
    file.close()?;
    if let Some(path) = doomed {
        synchronize(mpi, &comm)?;
        if comm.rank == 0 {
            fs::remove_file(&path).map_err(|error| format!("{}: {error}", path.display()))?;
        }
    }
    synchronize(mpi, &comm)
}
