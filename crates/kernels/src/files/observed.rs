//! A kernel whose tasks are observed.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use stencil_model::files::{FileChange, FileUse};
use stencil_model::{Buffer, FieldId, Kernel, KernelError, Schema, Task};

use super::context::JobFiles;
use super::ledger::Noted;
use super::thread;

thread_local! {
    static UNTAKEN: RefCell<Vec<FileUse>> = const { RefCell::new(Vec::new()) };
}

pub struct Observed {
    kernel: Arc<dyn Kernel>,
    job: Arc<JobFiles>,
    /// What was used while the kernel was loaded. Its first task reports that.
    while_loading: Mutex<Vec<Noted>>,
    has_run: AtomicBool,
}

impl Observed {
    pub fn load(
        job: Arc<JobFiles>,
        schema: &Schema,
        load: impl FnOnce() -> Result<Arc<dyn Kernel>, KernelError>,
    ) -> Result<Self, KernelError> {
        let (kernel, noted) = thread::observe(&job, schema, None, load)?;
        Ok(Self { kernel, job, while_loading: noted.into(), has_run: false.into() })
    }
}

impl Kernel for Observed {
    fn run(&self, task: &mut Task<'_>) -> Result<(), KernelError> {
        let (schema, id) = (task.schema, Some((task.lineage.copied(), task.partition)));
        let run = || thread::with_logs(task.is_muted, || self.kernel.run(task));
        let ((), mut noted) = thread::observe(&self.job, schema, id, run)?;
        // A look at a log would otherwise seem to race with the owners' additions.
        noted.retain(|it| !task.is_muted || it.is_change() || !self.job.is_log(&it.path));
        if !self.has_run.load(Relaxed) {
            noted.append(&mut self.while_loading.lock());
            self.has_run.store(true, Relaxed);
        }
        for used in noted.into_iter().map(|it| it.by(task)) {
            let is_output = matches!(used.change, Some(FileChange::Written | FileChange::Removed));
            if is_output && used.set_up.is_none() && task.part.is_some() {
                return Err(format!(
                    "it writes `{}`, but with automatic tiles it also runs on parts of tiles; give \
                     the grid fixed tiles, or use `job.output`",
                    used.path
                )
                .into());
            }
            UNTAKEN.with_borrow_mut(|all| all.push(used));
        }
        Ok(())
    }

    fn band_bytes(&self) -> Option<usize> {
        self.kernel.band_bytes()
    }

    fn sharer(&self) -> Option<fn(&mut Buffer, FieldId)> {
        self.kernel.sharer()
    }

    fn is_bound_to_threads(&self) -> bool {
        self.kernel.is_bound_to_threads()
    }

    fn take_files(&self) -> Vec<FileUse> {
        UNTAKEN.take()
    }
}
