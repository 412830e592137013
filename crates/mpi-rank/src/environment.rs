//! Keeps the environment variables that a rank has not read out of its image.
//!
//! Each variable is moved to addresses that images leave alone. Its name decides which, so a restored
//! rank finds its new process's value in the same place. [`read`] copies one back, since the program
//! may keep the pointer, and must go on seeing the value that it has used.

use std::ffi::{CStr, c_char};
use std::io;

use stencil_mpi_image::RESERVED;
use xxhash_rust::xxh3::xxh3_64;

use crate::shared::VARIABLE;

/// Linux starts no program with a longer variable.
const SLOT_BYTES: usize = 128 << 10;
const SLOTS: usize = 1 << 22;
const START: usize = RESERVED.end - SLOTS * SLOT_BYTES;

unsafe extern "C" {
    static mut environ: *mut *mut c_char;
}

/// The C library's list, without the null pointer at its end.
unsafe fn entries() -> &'static mut [*mut c_char] {
    // SAFETY: a rank has one thread, and the caller keeps no earlier result.
    unsafe {
        if environ.is_null() {
            return &mut [];
        }
        let len = (0..).take_while(|&index| !environ.add(index).read().is_null()).count();
        std::slice::from_raw_parts_mut(environ, len)
    }
}

/// Reads a string by single bytes. Wider registers would keep pieces, and spill them to the stack.
unsafe fn bytes(text: *const c_char) -> impl Iterator<Item = u8> {
    // SAFETY: it stops at the string's end.
    (0..)
        .map(move |index| unsafe { text.add(index).read_volatile() } as u8)
        .take_while(|&it| it != 0)
}

/// Returns false if the address is taken.
fn map(address: usize, len: usize) -> io::Result<bool> {
    let access = libc::PROT_READ | libc::PROT_WRITE;
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED_NOREPLACE;
    // SAFETY: the mapping replaces no other.
    if unsafe { libc::mmap(address as _, len, access, flags, -1, 0) } as usize == address {
        return Ok(true);
    }
    let error = io::Error::last_os_error();
    if error.kind() == io::ErrorKind::AlreadyExists { Ok(false) } else { Err(error) }
}

/// Moves the variables off the stack.
///
/// # Safety
/// `list` must be the environment with which the process began, and nothing may have used it yet.
pub unsafe fn set_aside(list: *mut *mut c_char) -> io::Result<()> {
    // SAFETY: each entry is a string that the process owns, and its slot has room for it.
    unsafe {
        // The C library does the same, but only later.
        environ = list;
        for entry in entries() {
            let name = Vec::from_iter(bytes(*entry).take_while(|&it| it != b'='));
            if name == VARIABLE.as_bytes() {
                continue;
            }
            let (mut slot, len) = (xxh3_64(&name) as usize % SLOTS, bytes(*entry).count());
            while !map(START + slot * SLOT_BYTES, len + 1)? {
                slot = (slot + 1) % SLOTS;
            }
            let old = std::mem::replace(entry, (START + slot * SLOT_BYTES) as _);
            for index in 0..len {
                entry.add(index).write(old.add(index).read_volatile());
                old.add(index).write_volatile(0);
            }
        }
    }
    Ok(())
}

fn is_set_aside(entry: *mut c_char) -> bool {
    (START..RESERVED.end).contains(&entry.addr())
}

/// In a restored rank, drops the unread variables that its new process lacks.
pub fn drop_missing() {
    // SAFETY: the list only gets shorter, and `map` makes sure that an entry can be read.
    unsafe {
        let (all, mut kept) = (entries(), 0);
        for index in 0..all.len() {
            let entry = std::mem::take(&mut all[index]);
            if !is_set_aside(entry) || map(entry.addr(), 1).is_ok_and(|_| *entry != 0) {
                all[kept] = entry;
                kept += 1;
            }
        }
    }
}

/// Does the work of `getenv`, and makes the variable a part of the rank's image.
///
/// # Safety
/// As for `getenv`.
pub unsafe fn read(name: *const c_char) -> *mut c_char {
    // SAFETY: the name and the entries are strings, and the copy is never freed.
    unsafe {
        let (wanted, len) = (|| bytes(name).chain([b'=']), bytes(name).count() + 1);
        let Some(entry) = entries().iter_mut().find(|it| bytes(**it).take(len).eq(wanted())) else {
            return std::ptr::null_mut();
        };
        if is_set_aside(*entry) {
            *entry = CStr::from_ptr(*entry).to_owned().into_raw();
        }
        entry.add(len)
    }
}
