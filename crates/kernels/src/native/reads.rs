//! Notices a system call that is refused because it would store to an input.
//!
//! Linux does not signal such a store to the read-only view. It returns `EFAULT`, which a kernel may
//! ignore, and a later call may overwrite. So the functions that read data into memory note it.
//! Those that installed libraries call are replaced by `stencil_paths`.
#![allow(unsafe_code)]

use std::cell::Cell;

thread_local! {
    static WAS_REFUSED: Cell<bool> = const { Cell::new(false) };
}

/// Runs `action`. Also returns whether it gave a system call a bad address.
pub fn watching<T>(action: impl FnOnce() -> T) -> (T, bool) {
    // SAFETY: it is this thread's own variable.
    unsafe { *libc::__errno_location() = 0 };
    WAS_REFUSED.set(false);
    stencil_paths::take_refusal();
    let result = noted(action());
    (result, WAS_REFUSED.get() | stencil_paths::take_refusal())
}

fn noted<T>(result: T) -> T {
    if std::io::Error::last_os_error().raw_os_error() == Some(libc::EFAULT) {
        WAS_REFUSED.set(true);
    }
    result
}

/// The address of the replacement for the function called `name`, if it has one.
pub fn address_of(name: &str) -> Option<usize> {
    macro_rules! wrap {
        ($($function:ident($($argument:ident),* $(; $($more:ident),*)?) $(| $alias:literal)*),* $(,)?) => {
            match name {
                $(stringify!($function) $(| $alias)* => {
                    #[allow(clippy::unnecessary_cast)]
                    unsafe extern "C-unwind" fn wrapper(
                        $($argument: usize),* $($(, $more: usize)*)?
                    ) -> isize {
                        // SAFETY: each argument is an integer or a pointer, and is passed on.
                        let result = unsafe { libc::$function($($argument as _),* $($(, $more)*)?) };
                        noted(result) as isize
                    }
                    Some(wrapper as *const () as usize)
                })*
                _ => None,
            }
        };
    }
    wrap!(
        read(file, data, len),
        pread(file, data, len, offset) | "pread64",
        readv(file, parts, count),
        preadv(file, parts, count, offset) | "preadv64",
        fread(data, size, count, stream) | "fread_unlocked",
        recv(socket, data, len, flags),
        recvfrom(socket, data, len, flags, address, address_len),
        recvmsg(socket, message, flags),
        getrandom(data, len, flags),
        getentropy(data, len),
        syscall(number; a, b, c, d, e, f),
    )
}
