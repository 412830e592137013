//! Shows which paths a process and its programs use (`journal/preloaded-library.md`).
//!
//! A small library in C, which this crate embeds, replaces each function of the C library that
//! takes a path. Before such a call goes on, it asks an [`Observer`], which may note the call, deny
//! it, or give it another path. Code that takes no path never meets it.
//!
//! Start a process with [`preload`]. It notes nothing until it calls [`Observer::observe_process`]
//! or [`Observer::observe_thread`]. The programs that it then starts report to the same observer.

pub mod access_lists;
mod exemptions;
#[cfg(any(test, fuzzing))]
#[path = "tests/fuzzing.rs"]
pub mod fuzzing;
mod gate;
mod library;
pub mod notes;
mod observer;
mod reading;
mod shadow;
mod starts;
pub mod stores;
pub mod umask;
mod versions;
mod wire;

pub use exemptions::{is_exempt, resolve};
pub use gate::Gate;
pub use library::{
    attach, newest_log, preload, report_open_files, report_to, send, set_paused, stop_reporting,
    take_refusal, unobserved,
};
pub use observer::{Handler, Observer};
pub use reading::Reading;
pub use shadow::private_place;
pub use versions::{HASHED_BYTES_MAX, Versions, size_of_data};
pub use wire::{Access, Answer, Call, Notice};
