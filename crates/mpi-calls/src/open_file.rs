//! A file as one rank sees it through MPI-IO.

use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::rc::Rc;
use std::{fs::File, io};

use crate::Result;
use crate::elements::Element;
use crate::layout::Layout;

pub(crate) struct OpenFile {
    file: File,
    path: PathBuf,
    /// The rank sees the bytes that `view` selects, when it is repeated from `origin` on.
    origin: i64,
    view: Rc<Layout>,
    /// How many of those bytes it has passed.
    position: usize,
}

impl OpenFile {
    pub fn new(file: File, path: PathBuf) -> Self {
        let view = Layout::of_element(Element::Opaque(1)).into();
        Self { file, path, origin: 0, view, position: 0 }
    }

    pub fn set_view(&mut self, origin: i64, view: Rc<Layout>) {
        (self.origin, self.view, self.position) = (origin, view, 0);
    }

    pub fn write(&mut self, data: &[u8]) -> Result {
        self.pass(data.len(), |file, range, offset| file.write_all_at(&data[range], offset))
    }

    pub fn read(&mut self, into: &mut [u8]) -> Result {
        self.pass(into.len(), |file, range, offset| file.read_exact_at(&mut into[range], offset))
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
