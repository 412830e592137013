//! The device and the inode under which a rank sees each file.
//!
//! Fortran and HDF5 know their open files by those numbers. But a restored rank may have a copy of its
//! file, or another machine's number for the device. So `stat` goes on giving the first numbers.
#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

/// A device and an inode.
pub type Identity = (u64, u64);

/// For the real identity of each file that was opened again, the one that the rank knows.
fn aliases() -> MutexGuard<'static, BTreeMap<Identity, Identity>> {
    static ALIASES: Mutex<BTreeMap<Identity, Identity>> = Mutex::new(BTreeMap::new());
    ALIASES.lock().expect("a panic ends a rank")
}

/// The identity that the rank sees. No two files have the same, although inodes are used again.
pub fn shown(real: Identity) -> Identity {
    let aliases = aliases();
    aliases.get(&real).copied().unwrap_or_else(|| {
        let mut free = real;
        while aliases.values().any(|it| *it == free) {
            free.1 = free.1.wrapping_sub(1 << 56);
        }
        free
    })
}

/// Forgets the files of the process that saved the rank.
pub fn clear() {
    aliases().clear();
}

/// Has the rank see a file as the one that it has replaced, once its calls are [watched](crate::watch).
pub fn show_as(real: Identity, known: Identity) {
    let mut aliases = aliases();
    aliases.retain(|_, it| *it != known);
    aliases.insert(real, known);
}

pub(crate) fn are_all_real() -> bool {
    aliases().iter().all(|(real, known)| real == known)
}

/// Changes the result of a call like `stat`, or of `statx` if it `is_extended`.
///
/// # Safety
/// The kernel must just have written that result at `address`.
pub(crate) unsafe fn translate(address: usize, is_extended: bool) {
    if is_extended {
        // SAFETY: the caller's promise.
        let it = unsafe { &mut *(address as *mut rustix::fs::Statx) };
        let (device, inode) =
            shown((libc::makedev(it.stx_dev_major, it.stx_dev_minor), it.stx_ino));
        (it.stx_dev_major, it.stx_dev_minor) = (libc::major(device), libc::minor(device));
        it.stx_ino = inode;
    } else {
        // SAFETY: the caller's promise.
        let it = unsafe { &mut *(address as *mut libc::stat) };
        (it.st_dev, it.st_ino) = shown((it.st_dev, it.st_ino));
    }
}
