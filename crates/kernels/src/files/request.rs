//! What a Python host tells the worker's monitor of files, besides its calls.

use std::ffi::OsString;

use serde::{Deserialize, Serialize};

/// One such message. Paths are absolute.
#[derive(Debug, Serialize, Deserialize)]
pub enum FileRequest {
    /// The task uses files or folders where the library cannot see it.
    Uses {
        /// The files and folders.
        paths: Vec<OsString>,
        /// Whether the task leaves them unchanged.
        is_read_only: bool,
    },
    /// The task is about to remove this folder with all that it holds, perhaps to make it anew.
    Clear(OsString),
    /// This folder is a compiler's cache.
    Exempt(OsString),
    /// The host is not in the driver's working directory. The text says why, and what to do.
    LackFolder(String),
    /// The set-up function with this key begins.
    BeginSetUp(u64),
    /// It has ended.
    EndSetUp,
    /// A trial of the task's terms, which cannot change files, begins or ends. The answer is whether
    /// the task has changed one, or the trial has tried to.
    SetTrial(bool),
}

impl FileRequest {
    /// Sends it, and returns the answer. Without a monitor, that is false.
    pub fn send(&self) -> bool {
        stencil_paths::send(&postcard::to_stdvec(self).expect("a request always encodes"))
    }
}
