//! Gives every task the default floating-point modes, which round to nearest and keep subnormal
//! numbers, unless its library's set-up has asked for others.
//!
//! The modes belong to a thread. A kernel can change them, and so can merely loading a library that
//! was linked with `-ffast-math`. Later tasks would then depend on which thread ran them.
#![allow(unsafe_code)]

use std::ffi::c_int;

/// Room for `fenv_t`, which takes 32 bytes on x86-64 and less elsewhere.
type Modes = [u64; 16];

/// `FE_DFL_ENV`.
const DEFAULT: *const Modes = std::ptr::without_provenance(usize::MAX);

unsafe extern "C" {
    fn fegetenv(to: &mut Modes) -> c_int;
    fn fesetenv(from: *const Modes) -> c_int;
}

/// Puts the calling thread in the default modes.
pub fn reset() {
    // SAFETY: the C library knows this address, and Rust's own code assumes these modes.
    unsafe { fesetenv(DEFAULT) };
}

/// The modes in which a library's code starts: the default ones, or those that its set-up left.
#[derive(Clone, Copy, Default)]
pub(crate) struct StartingModes(Option<Modes>);

impl StartingModes {
    /// Starts `action` in these modes, and afterwards puts back those that the thread had.
    pub fn isolated<T>(&self, action: impl FnOnce() -> T) -> T {
        #[cfg(target_arch = "x86_64")]
        if let (before, wanted) = (x86::Registers::current(), x86::Registers::of(self.0.as_ref()))
            && before.x87 == wanted.x87
        {
            wanted.load_sse();
            let result = action();
            if x86::Registers::current().x87 != before.x87 {
                self.enter();
            }
            before.load_sse();
            return result;
        }
        let before = Self::of_this_thread();
        self.enter();
        let result = action();
        before.enter();
        result
    }

    fn enter(&self) {
        // SAFETY: `fegetenv` filled them, or they are the default.
        unsafe { fesetenv(self.0.as_ref().map_or(DEFAULT, std::ptr::from_ref)) };
    }

    /// Those that the calling thread is in.
    pub fn of_this_thread() -> Self {
        Self(Some(current()))
    }
}

fn current() -> Modes {
    let mut modes = Modes::default();
    // SAFETY: there is room, and it is aligned.
    unsafe { fegetenv(&mut modes) };
    modes
}

/// The C library's calls save and load the whole state of the x87 unit, which is slow, and which
/// hardly any kernel changes.
#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::asm;

    const X87_FLAGS: u16 = 0xFF;

    pub struct Registers {
        /// The control word, and the exception flags of the status word.
        pub x87: [u16; 2],
        sse: u32,
    }

    impl Registers {
        pub fn current() -> Self {
            let (mut control, mut status, mut sse) = (0_u16, 0_u16, 0_u32);
            // SAFETY: each instruction only stores a register in a variable of its size.
            unsafe {
                asm!(
                    "fnstcw [{}]", "fnstsw [{}]", "stmxcsr [{}]",
                    in(reg) &mut control, in(reg) &mut status, in(reg) &mut sse,
                    options(nostack, preserves_flags),
                );
            }
            Self { x87: [control, status & X87_FLAGS], sse }
        }

        /// Those in a `fenv_t`, or else the default ones.
        pub fn of(modes: Option<&super::Modes>) -> Self {
            modes.map_or(Self { x87: [0x037F, 0], sse: 0x1F80 }, |&[first, _, _, last, ..]| Self {
                x87: [first as u16, (first >> 32) as u16 & X87_FLAGS],
                sse: (last >> 32) as u32,
            })
        }

        pub fn load_sse(&self) {
            // SAFETY: the register has held this value before, or it is the default.
            unsafe { asm!("ldmxcsr [{}]", in(reg) &self.sse, options(nostack, preserves_flags)) };
        }
    }
}
