//! The library's own heap.
//!
//! What the library allocates differs between a reference run and a cluster, and with each save. In
//! the program's heap that would move the program's arrays, and libraries such as OpenBLAS order their
//! sums by an array's alignment.
//!
//! The C library also allocates for `opendir` and `realpath`. So the build has this library's calls
//! of those lead to the functions here, which are named `stencil_mpi_` and then the same.
#![allow(unsafe_code)]

use std::ffi::{c_char, c_int, c_void};

#[global_allocator]
static HEAP: dlmalloc::GlobalDlmalloc = dlmalloc::GlobalDlmalloc;

/// An open folder, and the entries that have been read from it but not returned.
struct Listing {
    fd: c_int,
    unread: std::ops::Range<usize>,
    buffer: [u64; 1024],
}

#[unsafe(no_mangle)]
unsafe extern "C" fn stencil_mpi_opendir(path: *const c_char) -> Option<Box<Listing>> {
    // SAFETY: the caller gives a string.
    stencil_mpi_fdopendir(unsafe { libc::open(path, libc::O_DIRECTORY | libc::O_CLOEXEC) })
}

#[unsafe(no_mangle)]
extern "C" fn stencil_mpi_fdopendir(fd: c_int) -> Option<Box<Listing>> {
    (fd >= 0).then(|| Box::new(Listing { fd, unread: 0..0, buffer: [0; _] }))
}

#[unsafe(no_mangle)]
extern "C" fn stencil_mpi_dirfd(listing: &Listing) -> c_int {
    listing.fd
}

#[unsafe(no_mangle)]
extern "C" fn stencil_mpi_readdir64(listing: &mut Listing) -> *mut libc::dirent64 {
    let Listing { fd, unread, buffer } = listing;
    // SAFETY: the kernel fills the buffer with whole entries, each of which gives its length.
    unsafe {
        if unread.start == unread.end {
            let len =
                libc::syscall(libc::SYS_getdents64, *fd, buffer.as_mut_ptr(), size_of_val(buffer));
            if len <= 0 {
                // A folder that has been removed merely has no more entries.
                let error = &mut *libc::__errno_location();
                *error = if *error == libc::ENOENT { 0 } else { *error };
                return std::ptr::null_mut();
            }
            *unread = 0..len as usize;
        }
        let entry = buffer.as_mut_ptr().byte_add(unread.start).cast::<libc::dirent64>();
        unread.start += usize::from((*entry).d_reclen);
        entry
    }
}

#[unsafe(no_mangle)]
extern "C" fn stencil_mpi_closedir(listing: Box<Listing>) -> c_int {
    // SAFETY: the listing owns the descriptor.
    unsafe { libc::close(listing.fd) }
}

/// Rust's library copies a resolved path at once, and then frees it.
static mut RESOLVED: [c_char; libc::PATH_MAX as usize] = [0; _];

// The build has these lead to the C library's functions.
unsafe extern "C" {
    fn stencil_mpi_plain_realpath(path: *const c_char, resolved: *mut c_char) -> *mut c_char;
    fn stencil_mpi_plain_free(address: *mut c_void);
}

#[unsafe(no_mangle)]
unsafe extern "C" fn stencil_mpi_realpath(path: *const c_char, _: *mut c_char) -> *mut c_char {
    // SAFETY: the buffer has the size that the call needs, and a rank has one thread.
    unsafe { stencil_mpi_plain_realpath(path, (&raw mut RESOLVED).cast()) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn stencil_mpi_free(address: *mut c_void) {
    if address != (&raw mut RESOLVED).cast() {
        // SAFETY: any other address has come from the C library.
        unsafe { stencil_mpi_plain_free(address) }
    }
}
