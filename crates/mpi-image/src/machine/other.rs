//! Other processors than x86-64, on which images are refused before any of this is needed.

use crate::Processor;
use crate::restore::Step;

pub const IS_SUPPORTED: bool = false;
pub const VDSO_FUNCTIONS: [(&std::ffi::CStr, libc::c_long); 0] = [];

pub fn processor() -> Processor {
    Processor { maker: std::env::consts::ARCH.into(), instructions: Default::default() }
}

pub fn thread_pointer() -> usize {
    unreachable!()
}

pub fn set_thread_pointer(_pointer: usize) -> Step {
    unreachable!()
}

pub fn suspend(_write: &mut dyn FnMut(usize)) -> usize {
    unreachable!()
}

pub fn interpreter() -> &'static [u8] {
    unreachable!()
}

pub fn jump_to(_target: usize) -> Vec<u8> {
    unreachable!()
}

pub fn system_call(_number: libc::c_long) -> Vec<u8> {
    unreachable!()
}
