//! Notes the files that tasks use, and holds tasks to the rules for them
//! (`journal/one-rule-for-files.md`).
//!
//! Each thread that runs tasks has an [observer](stencil_paths::Observer). Native kernels, the
//! thread's Python host and their programs all report to it, and a [monitor] answers them.

mod additions;
mod claim;
mod context;
mod drafts;
#[cfg(any(test, fuzzing))]
#[path = "tests/fuzzing.rs"]
pub mod fuzzing;
mod kept;
mod ledger;
mod monitor;
mod observed;
mod overlay;
mod programs;
mod repeat;
mod request;
mod stores;
pub(crate) mod thread;

pub(crate) use self::context::JobFiles;
pub use self::context::{AttemptCheck, IS_READ_BY_SCRIPT};
pub use self::kept::KeptFiles;
pub(crate) use self::monitor::Occasion;
pub(crate) use self::observed::Observed;
pub use self::request::FileRequest;
pub(crate) use self::stores::forget_copies;
pub use self::stores::{
    delete_copies, list_copies_in, mark_copies_as_of, mark_store, store_of_marks,
};
pub use self::thread::{check_attempts_with, is_current, is_over};
