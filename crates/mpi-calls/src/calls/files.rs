//! The part of MPI-IO that reads or writes a distributed array as one file.

use std::ffi::OsStr;
use std::os::unix::{ffi::OsStrExt, fs::FileExt};
use std::path::PathBuf;
use std::rc::Rc;
use std::{fs, io, ops::Range};

use super::prelude::*;
use crate::communicator::Communicator;
use crate::layout::Layout;
use crate::reduction::Element;
use crate::trees::Collective;

pub(crate) struct OpenFile {
    file: fs::File,
    path: PathBuf,
    comm: Rc<Communicator>,
    /// This rank sees the bytes that `view` selects, when it is repeated from `origin` on.
    origin: Offset,
    view: Rc<Layout>,
    /// How many of those bytes it has passed.
    position: usize,
}

fn synchronize(mpi: &mut Mpi, comm: &Communicator) -> Result {
    Collective::begin(&mut mpi.matcher, comm).concatenate(Vec::new()).map(drop)
}

/// Passes the next `size` bytes of the view. `access` gets each piece's range within those bytes,
/// and its offset in the file. No rank returns before all have done their part.
fn transfer(
    mpi: &mut Mpi,
    fh: File,
    size: usize,
    status: Out<Status>,
    mut access: impl FnMut(&fs::File, Range<usize>, u64) -> io::Result<()>,
) -> Result {
    let open = mpi.files.get_mut(fh)?;
    ensure!(size == 0 || open.view.size > 0, "the file's view is empty");
    let (first, end) = (open.position, open.position + size);
    let (mut passed, mut result) = (0, Ok(()));
    open.view.for_each_run(end.div_ceil(open.view.size.max(1)), |start, length| {
        let (from, to) = (passed.max(first), end.min(passed + length));
        if from < to && result.is_ok() {
            let offset = open.origin + start as Offset + (from - passed) as Offset;
            result = access(&open.file, from - first..to - first, offset as u64);
        }
        passed += length;
    });
    result.map_err(|error| format!("{}: {error}", open.path.display()))?;
    open.position = end;
    status.set(Status::new(ANY_SOURCE, ANY_TAG, size));
    let comm = open.comm.clone();
    synchronize(mpi, &comm)
}

pub fn file_open(
    mpi: &mut Mpi,
    comm: Comm,
    filename: Text,
    amode: i32,
    _info: Info,
    fh: Out<File>,
) -> Result {
    let access = amode & !MODE_CREATE;
    ensure!([MODE_RDONLY, MODE_WRONLY, MODE_RDWR].contains(&access), "there is no mode {amode}");
    let (comm, path) =
        (mpi.comms.get(comm)?.clone(), PathBuf::from(OsStr::from_bytes(filename.get())));
    let open = |may_create: bool| {
        let mut options = fs::File::options();
        options.read(access != MODE_WRONLY).write(access != MODE_RDONLY).create(may_create);
        options.open(&path).map_err(|error| format!("{}: {error}", path.display()))
    };
    // Only the first rank creates the file, after all have arrived and before the others open it.
    synchronize(mpi, &comm)?;
    let first = (comm.rank == 0).then(|| open(amode != access)).transpose()?;
    synchronize(mpi, &comm)?;
    let file = first.map_or_else(|| open(false), Ok)?;
    let view = Layout::of_element(Element::Opaque(1)).into();
    fh.set(mpi.files.add(OpenFile { file, path, comm, origin: 0, view, position: 0 }));
    Ok(())
}

pub fn file_set_view(
    mpi: &mut Mpi,
    fh: File,
    disp: Offset,
    etype: Datatype,
    filetype: Datatype,
    datarep: Text,
    _info: Info,
) -> Result {
    ensure!(datarep.get().eq_ignore_ascii_case(b"native"), "Stencil provides only \"native\" data");
    ensure!(disp >= 0, "the displacement {disp} is negative");
    mpi.datatypes.get(etype)?;
    let open = mpi.files.get_mut(fh)?;
    (open.origin, open.view, open.position) = (disp, mpi.datatypes.get(filetype)?.clone(), 0);
    Ok(())
}

pub fn file_write_all(
    mpi: &mut Mpi,
    fh: File,
    buf: Choice,
    count: i32,
    datatype: Datatype,
    status: Out<Status>,
) -> Result {
    let buffer = mpi.buffer(buf, count, datatype)?;
    let data = buffer.pack();
    transfer(mpi, fh, data.len(), status, |file, range, at| file.write_all_at(&data[range], at))
}

/// Reading past the end of the file is an error.
pub fn file_read_all(
    mpi: &mut Mpi,
    fh: File,
    buf: OutChoice,
    count: i32,
    datatype: Datatype,
    status: Out<Status>,
) -> Result {
    let buffer = mpi.buffer(buf, count, datatype)?;
    let mut data = vec![0; buffer.size()];
    transfer(mpi, fh, data.len(), status, |file, range, at| {
        file.read_exact_at(&mut data[range], at)
    })?;
    buffer.unpack(&data);
    Ok(())
}

pub fn file_close(mpi: &mut Mpi, fh: Out<File>) -> Result {
    let OpenFile { file, comm, .. } = mpi.files.remove(fh.replace(FILE_NULL))?;
    drop(file);
    synchronize(mpi, &comm)
}
