//! The file by which a driver tells the guard of a submitted command how far it has come.

use stencil_protocol::environment::GUARD_MARK_VARIABLE;

/// Says that the job is open, until it is dropped.
pub(super) struct GuardMark(std::fs::File);

impl GuardMark {
    /// If the file cannot be made, the guard goes on refusing, which loses nothing.
    pub fn if_guarded(is_submitted: bool) -> Option<Self> {
        let path = std::env::var_os(GUARD_MARK_VARIABLE).filter(|_| is_submitted)?;
        std::fs::File::create(path).ok().map(Self)
    }
}

impl Drop for GuardMark {
    fn drop(&mut self) {
        // A file can grow in this way even on a full disk.
        _ = self.0.set_len(1);
    }
}
