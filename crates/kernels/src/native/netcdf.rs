//! Syncs the classic NetCDF files that an instance keeps open for writing.
//!
//! Those of NetCDF-4 are left alone, since a worker that is killed while it syncs one can leave it
//! unreadable (`journal/bugs/engine-3-classic-netcdf.md`).
#![allow(unsafe_code)]

use std::ffi::c_int;
use std::ptr::null_mut;

use libloading::os::unix::Library;

const CLASSIC: c_int = 1;
const READ_ONLY: c_int = -37;

/// One instance's own copy of the library.
pub struct NetCdf {
    count: unsafe extern "C" fn() -> c_int,
    format: unsafe extern "C" fn(c_int, *mut c_int, *mut c_int) -> c_int,
    set_fill: unsafe extern "C" fn(c_int, c_int, *mut c_int) -> c_int,
    sync: unsafe extern "C" fn(c_int) -> c_int,
}

impl NetCdf {
    pub fn new(library: &Library) -> Option<Self> {
        // SAFETY: the library gives them these types.
        unsafe {
            Some(Self {
                count: *library.get("count_NCList").ok()?,
                format: *library.get("nc_inq_format_extended").ok()?,
                set_fill: *library.get("nc_set_fill").ok()?,
                sync: *library.get("nc_sync").ok()?,
            })
        }
    }

    /// The instance must be loaded, and nothing else may be using its copy of the library.
    pub unsafe fn sync(&self) {
        // SAFETY: the caller sees to that, and a number that is not in use gives an error.
        unsafe {
            let with_format = |file| {
                let (mut format, mut mode) = (0, 0);
                ((self.format)(file, &mut format, &mut mode) == 0).then_some((file, format))
            };
            // NetCDF numbers its open files so.
            let open = (1..1 << 15).map(|number| number << 16).filter_map(with_format);
            for (file, format) in open.take((self.count)() as usize) {
                // There is no such fill mode, so this changes nothing. A sync would make a reader
                // read its header again. A file that is being defined refuses one.
                if format == CLASSIC && (self.set_fill)(file, -1, null_mut()) != READ_ONLY {
                    (self.sync)(file);
                }
            }
        }
    }
}
