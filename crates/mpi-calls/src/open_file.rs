//! A file as one rank sees it through MPI-IO.

use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::rc::Rc;
use std::{fs::File, io};

use crate::Result;
use crate::constants::MODE_RDONLY;
use crate::elements::Element;
use crate::layout::Layout;

pub(crate) struct OpenFile {
    file: File,
    pub path: PathBuf,
    /// The sum of `MPI_MODE_` flags with which it was opened.
    pub mode: i32,
    /// The rank sees the bytes that `view` selects, when it is repeated from `origin` on.
    origin: i64,
    view: Rc<Layout>,
    /// How many of those bytes it has passed.
    position: usize,
}

impl OpenFile {
    pub fn new(file: File, path: PathBuf, mode: i32, position: usize) -> Self {
        let view = Layout::of_element(Element::Opaque(1)).into();
        Self { file, path, mode, origin: 0, view, position }
    }

    pub fn set_view(&mut self, origin: i64, view: Rc<Layout>) {
        (self.origin, self.view, self.position) = (origin, view, 0);
    }

    pub fn write(&mut self, data: &[u8]) -> Result {
        self.pass(data.len(), |file, range, offset| file.write_all_at(&data[range], offset))
    }

    /// Returns how many bytes came before the end of the file.
    pub fn read(&mut self, into: &mut [u8]) -> Result<usize> {
        let mut filled = 0;
        self.pass(into.len(), |file, range, offset| {
            while range.contains(&filled) {
                let offset = offset + (filled - range.start) as u64;
                match file.read_at(&mut into[filled..range.end], offset) {
                    Ok(0) => break,
                    Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                    count => filled += count?,
                }
            }
            Ok(())
        })?;
        self.position -= into.len() - filled;
        Ok(filled)
    }

    /// Makes the rank's writes durable. A file server may report their failure only now.
    pub fn close(self) -> Result {
        let synced = if self.mode & MODE_RDONLY == 0 { self.file.sync_all() } else { Ok(()) };
        match synced {
            // It is a device, such as `/dev/null`.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(()),
            other => other.map_err(|error| format!("{}: {error}", self.path.display())),
        }
    }

    /// Passes the next `size` bytes of the view. `access` gets each piece's range within those
    /// bytes, and its offset in the file.
    fn pass(
        &mut self,
        size: usize,
        mut access: impl FnMut(&File, Range<usize>, u64) -> io::Result<()>,
    ) -> Result {
        ensure!(size == 0 || self.view.size > 0, "the file's view is empty");
        let period = self.view.size.max(1);
        let origin = self.origin + (self.position / period) as i64 * self.view.extent as i64;
        let (first, mut passed, mut result) = (self.position % period, 0, Ok(()));
        self.view.for_each_run((first + size).div_ceil(period), |start, length| {
            let (from, to) = (passed.max(first), (passed + length).min(first + size));
            if from < to && result.is_ok() {
                let offset = origin + start as i64 + (from - passed) as i64;
                result = access(&self.file, from - first..to - first, offset as u64);
            }
            passed += length;
        });
        self.position += size;
        result.map_err(|error| format!("{}: {error}", self.path.display()))
    }
}
