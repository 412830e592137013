//! Runs a kernel without its library's [siblings](super::sibling), if they cannot share their files.
//!
//! Libraries that each set a common one up, so that it allocates the same array twice, would be no
//! program together. Each then has its own copy (`journal/bugs/common-library-is-set-up-twice.md`).

use std::sync::{Arc, OnceLock};

use stencil_model::{KernelError, Task};

use super::Callable;
use super::library::Library;

type Loaded = (Arc<Library>, Callable);

/// What Fortran says when it is set up twice. That depends on no machine, so every copy meets it.
const CONFLICT: &str = "already allocated variable";

/// Whether it is such a failure of `stencil_init` or a set-up call, which come before a task's work.
pub fn is_conflict(error: &KernelError) -> bool {
    let text = error.to_string();
    (text.starts_with("its set-up call") || text.starts_with("its library's `stencil_init`"))
        && text.contains(CONFLICT)
}

/// One kernel, in a library that is loaded only if it is needed.
pub struct Apart {
    load: Box<dyn Fn() -> Result<Loaded, KernelError> + Send + Sync>,
    loaded: OnceLock<Loaded>,
}

impl Apart {
    pub fn new(load: impl Fn() -> Result<Loaded, KernelError> + Send + Sync + 'static) -> Self {
        Self { load: Box::new(load), loaded: OnceLock::new() }
    }

    pub fn load(&self) -> Result<Loaded, KernelError> {
        (self.load)()
    }

    /// Runs one task `together` with the siblings, unless that meets a conflict, or has met one.
    pub fn run(
        &self,
        task: &mut Task<'_>,
        together: impl FnOnce(&mut Task<'_>) -> Result<(), KernelError>,
    ) -> Result<(), KernelError> {
        let (library, kernel) = match self.loaded.get() {
            Some(loaded) => loaded,
            None => match together(task) {
                Err(why) if is_conflict(&why) => {
                    let loaded = self.load()?;
                    self.loaded.get_or_init(|| loaded)
                }
                outcome => return outcome,
            },
        };
        library.run(kernel, task)
    }
}
