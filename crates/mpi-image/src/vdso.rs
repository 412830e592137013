//! Keeps clocks working after a restore, even under another kernel.
//!
//! The C library holds pointers into the vDSO of the kernel on which the rank began. An image has a
//! copy of that code, and a restore overwrites the start of each function by a jump to the new one.

use anyhow::{Result, ensure};

use crate::checked;
use crate::machine::{self, VDSO_FUNCTIONS};
use crate::maps::PAGE;

/// The address of each of [`VDSO_FUNCTIONS`] that the vDSO has.
pub type Entries = [Option<usize>; VDSO_FUNCTIONS.len()];

/// Where the C library believes the functions to be.
pub fn entries() -> Result<Entries> {
    // SAFETY: the names are C strings, and nothing is loaded.
    let entries = unsafe {
        if libc::getauxval(libc::AT_SYSINFO_EHDR) == 0 {
            return Ok(Entries::default());
        }
        let vdso = libc::dlopen(c"linux-vdso.so.1".as_ptr(), libc::RTLD_LAZY | libc::RTLD_NOLOAD);
        ensure!(!vdso.is_null(), "it must be linked to glibc, and without `-static`");
        VDSO_FUNCTIONS
            .map(|it| Some(libc::dlsym(vdso, it.0.as_ptr()) as usize).filter(|&it| it != 0))
    };
    let mut sorted = Vec::from_iter(entries.into_iter().flatten());
    sorted.sort_unstable();
    let has_room = sorted.is_sorted_by(|a, b| a + machine::jump_to(0).len() <= *b);
    ensure!(has_room, "the functions of this kernel's vDSO are too short to redirect");
    Ok(entries)
}

pub fn redirect(old: Entries, new: Entries) -> Result<()> {
    for ((old, new), (_, number)) in old.into_iter().zip(new).zip(VDSO_FUNCTIONS) {
        let Some(old) = old else { continue };
        // Its `getrandom` keeps state in a form that only the first kernel knows.
        let new = new.filter(|_| number != libc::SYS_getrandom);
        let code = new.map_or_else(|| machine::system_call(number), machine::jump_to);
        let (page, len) = ((old - old % PAGE) as *mut libc::c_void, old % PAGE + code.len());
        // SAFETY: the copy is ordinary memory, `entries` has checked the room, and signals are blocked.
        unsafe {
            checked(libc::mprotect(page, len, libc::PROT_READ | libc::PROT_WRITE))?;
            (old as *mut u8).copy_from_nonoverlapping(code.as_ptr(), code.len());
            checked(libc::mprotect(page, len, libc::PROT_READ | libc::PROT_EXEC))?;
        }
    }
    Ok(())
}
