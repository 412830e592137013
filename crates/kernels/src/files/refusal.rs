//! Carries the refusal of a task through code that returns I/O errors.

use std::io;

/// An error whose text is the whole reason for which a task is refused, with the remedy.
pub fn refusal(why: String) -> io::Error {
    io::Error::new(io::ErrorKind::ResourceBusy, why)
}

/// That text, if `error` is such a one.
pub fn as_refusal(error: &io::Error) -> Option<String> {
    error.get_ref().filter(|_| error.kind() == io::ErrorKind::ResourceBusy).map(|it| it.to_string())
}
