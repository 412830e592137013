//! Makes system calls that the filter does not trap.
#![allow(unsafe_code)]

use std::arch::naked_asm;

use libc::c_long;

/// A system call that has not been made yet.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct Call {
    pub number: c_long,
    pub arguments: [usize; 6],
}

/// Makes a call whose other arguments are zero.
///
/// # Safety
/// As for [`Call::make`].
pub unsafe fn raw<const N: usize>(number: c_long, given: [usize; N]) -> isize {
    // SAFETY: the caller's promise.
    unsafe { Call::new(number, given).make() }
}

impl Call {
    pub fn new<const N: usize>(number: c_long, given: [usize; N]) -> Self {
        Self { number, arguments: std::array::from_fn(|it| given.get(it).copied().unwrap_or(0)) }
    }

    /// The signal that it sends, if it sends one.
    pub fn signal(&self) -> Option<libc::c_int> {
        let kills = [libc::SYS_kill, libc::SYS_tkill, libc::SYS_tgkill];
        kills.iter().position(|&it| it == self.number).map(|it| self.arguments[it.max(1)] as _)
    }

    /// Returns its result, or its error number negated.
    ///
    /// # Safety
    /// The call must be sound with these arguments.
    pub unsafe fn make(&self) -> isize {
        let ([a, b, c, d, e, f], result) = (self.arguments, &mut 0);
        // SAFETY: the caller's promise. The instruction changes only the registers that are named.
        unsafe {
            std::arch::asm!(
                "call {}", sym unwatched, inlateout("rax") self.number => *result,
                in("rdi") a, in("rsi") b, in("rdx") c, in("r10") d, in("r8") e, in("r9") f,
                lateout("rcx") _, lateout("r11") _,
            );
        }
        *result
    }
}

/// The one place from which the filter lets every call pass.
#[unsafe(naked)]
pub unsafe extern "C" fn unwatched() {
    naked_asm!("syscall", "ret")
}
