//! Evidence of who killed a process: itself, or the lack of memory.
//!
//! Without either, a kill came from outside, and says nothing against the kernel that was running.

pub mod family;
pub mod oom;
pub mod tripwire;
