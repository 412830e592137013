//! Evidence of why a process died: a crash, a signal that it sent itself, or the lack of memory.
//!
//! Without such evidence, the process was killed from outside, and the kernel that was running is
//! not to blame.

pub mod backtrace;
pub mod cgroup;
pub mod family;
pub mod faults;
pub mod oom;
pub mod tripwire;
