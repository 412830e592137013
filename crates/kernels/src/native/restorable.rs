//! Which functions of the languages' own libraries a [twin](super::twin) may call.
//!
//! A twin repeats a kernel's first call in every task. So what that call acquires must be in the
//! twin's own memory, where it is given back. A descriptor, a thread or a mapping would leak.
#![allow(unsafe_code)]

use super::allocations;

/// Functions of the C library that acquire nothing, or only blocks that are [noted](allocations), or
/// only streams that are [counted](super::printing::open_streams).
const NAMES: &str = "malloc calloc realloc reallocarray aligned_alloc posix_memalign free getline \
    getdelim cxa_atexit cxa_finalize abort exit assert_fail stack_chk_fail stack_chk_guard \
    errno_location tls_get_addr libc_single_threaded getauxval getenv secure_getenv getpid qsort \
    bsearch bcmp bzero abs labs llabs div ldiv time clock clock_gettime gettimeofday sleep usleep \
    nanosleep stdin stdout stderr puts putc putchar fputs fputc fwrite fflush perror fopen fopen64 \
    fclose fread fgets fgetc getc ungetc feof ferror fseek ftell rewind fileno access stat stat64 \
    read write printf fprintf sprintf snprintf vprintf vfprintf vsprintf vsnprintf memcpy memmove \
    memset memcmp memchr stpcpy";
const PARTS: &str = "scanf rand ato ctype_ pthread_mutex_ frexp ldexp modf scalbn copysign isnan \
    isinf finite signbit strto";

/// Whether a library that imports these symbols may have a twin.
pub fn are_all<'a>(mut imports: impl Iterator<Item = &'a str>) -> bool {
    // SAFETY: it is loaded already, and only addresses are taken.
    let Ok(c_library) = (unsafe { libloading::Library::new("libc.so.6") }) else { return false };
    // SAFETY: as above.
    imports.all(|name| match unsafe { c_library.get::<*const ()>(name) } {
        Ok(_) => is_harmless(name.trim_start_matches('_').trim_end_matches("_chk")),
        Err(_) => !allocations::may_delete(name) && !acquires(name),
    })
}

fn is_harmless(name: &str) -> bool {
    NAMES.split(' ').any(|it| it == name)
        || PARTS.split(' ').any(|part| name.contains(part))
        || name.starts_with("str") && !name.contains("dup")
}

/// Whether this function of C++ or Fortran binds something to a thread, or starts a program.
fn acquires(name: &str) -> bool {
    matches!(name, "__cxa_thread_atexit" | "_gfortran_system" | "_gfortran_system_sub")
        || name.starts_with("_gfortran_execute")
}
