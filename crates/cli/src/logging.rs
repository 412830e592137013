//! Where a process's log goes.

use tracing_subscriber::EnvFilter;

/// Sends warnings to the terminal. `STENCIL_LOG` asks for more, such as `debug`.
pub(crate) fn to_terminal() {
    let log = tracing_subscriber::fmt().with_env_filter(filter("warn"));
    let _ = log.with_writer(std::io::stderr).try_init();
}

fn filter(default: &str) -> EnvFilter {
    EnvFilter::try_from_env("STENCIL_LOG").unwrap_or_else(|_| EnvFilter::new(default))
}
