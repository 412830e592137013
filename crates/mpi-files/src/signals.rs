//! The mask of a rank's signals.
#![allow(unsafe_code)]

pub const SIGSYS_BIT: u64 = 1 << (libc::SIGSYS - 1);

/// Holds back signals until it is dropped, but for the one that reports the process's own calls.
pub struct BlockedSignals(pub(crate) u64);

impl Default for BlockedSignals {
    fn default() -> Self {
        Self(set_mask(!SIGSYS_BIT))
    }
}

impl Drop for BlockedSignals {
    fn drop(&mut self) {
        set_mask(self.0);
    }
}

/// Returns the old mask.
pub fn set_mask(new: u64) -> u64 {
    let (mut old, size) = (0_u64, size_of::<u64>());
    // SAFETY: both sets have the kernel's size.
    unsafe { libc::syscall(libc::SYS_rt_sigprocmask, libc::SIG_SETMASK, &new, &mut old, size) };
    old
}
