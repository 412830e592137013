//! The thread on which a client's connections are served.

use std::sync::Arc;

use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;

/// A runtime that can be dropped anywhere, even inside the caller's own.
pub(super) struct Background(Option<Runtime>);

/// Background work that is cancelled when this is dropped.
pub(super) struct Running {
    handle: JoinHandle<()>,
    _background: Arc<Background>,
}

impl Background {
    pub fn start() -> std::io::Result<Arc<Self>> {
        let mut builder = Builder::new_multi_thread();
        // A driver's observer of files may wait for these threads, so they must not wait for it.
        builder.on_thread_start(|| _ = stencil_paths::set_paused(true));
        let runtime =
            builder.worker_threads(1).thread_name("stencil-client").enable_all().build()?;
        Ok(Arc::new(Self(Some(runtime))))
    }

    pub fn spawn(self: &Arc<Self>, work: impl Future<Output = ()> + Send + 'static) -> Running {
        let runtime = self.0.as_ref().expect("it is taken only when dropped");
        Running { handle: runtime.spawn(work), _background: self.clone() }
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.handle.abort();
    }
}
