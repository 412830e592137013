//! Carries the refusal of a task through code that returns I/O errors.

use std::io;
use std::path::Path;

/// An error whose text is the whole reason for which a task is refused, with the remedy.
pub fn refusal(why: String) -> io::Error {
    io::Error::new(io::ErrorKind::ResourceBusy, why)
}

/// The refusal for an `error` in copying `path` or putting it back, unless that is one already.
pub fn naming(path: &Path, error: io::Error) -> io::Error {
    refusal(as_refusal(&error).unwrap_or_else(|| {
        format!(
            "`{}` cannot be copied or put back ({error}), as it must be for a task that may run \
             again; free some space on its disk, or use `job.output`",
            path.display()
        )
    }))
}

/// A refusal's text, if `error` is one.
fn as_refusal(error: &io::Error) -> Option<String> {
    error.get_ref().filter(|_| error.kind() == io::ErrorKind::ResourceBusy).map(|it| it.to_string())
}
