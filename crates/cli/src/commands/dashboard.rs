//! `stencil dashboard`.

use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};

use serde_json::json;
use stencil_dashboard::Config;

use crate::{ClusterArg, Context, Error, Result, host};

const TOKEN_LENGTH_MIN: usize = 16;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Where to serve, with port 0 for any
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:8780")]
    listen: SocketAddr,
    /// Demand the token in this file, as Prometheus needs [default: a random one]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    #[command(flatten)]
    cluster: ClusterArg,
}

pub(crate) fn run(args: Args, context: &Context) -> Result<()> {
    let cluster = args.cluster.connect()?;
    let token = match &args.token_file {
        Some(path) => read_token(path)?,
        None => format!("{:032x}", rand::random::<u128>()),
    };
    let listener = TcpListener::bind(args.listen).map_err(|error| {
        Error::bad_input(format!(
            "cannot listen on {}: {error}; pick another --listen",
            args.listen
        ))
    })?;
    let address = listener.local_addr().map_err(Error::failed)?;
    let host = match address.ip().is_unspecified() {
        true => {
            format!("{}:{}", host::name(), address.port())
        }
        false => address.to_string(),
    };
    // A token from a file is meant to last, so it stays out of logs.
    let shown = args.token_file.is_none().then_some(&token);
    let is_local = shown.is_some() && address.ip().is_loopback();
    let url = format!("http://{host}/{}", shown.map_or(String::new(), |t| format!("?token={t}")));
    context.emit(&json!({ "url": url, "port": address.port() }), || {
        format!(
            "The dashboard is at {url}\nPrometheus can scrape http://{host}/metrics, with the token"
        )
    });
    stencil_dashboard::serve(listener, Config { cluster, token, is_local }).map_err(Error::failed)
}

fn read_token(path: &Path) -> Result<String> {
    let bad = |why: String| Error::bad_input(format!("the token in {}: {why}", path.display()));
    let text = std::fs::read_to_string(path).map_err(|error| bad(error.to_string()))?;
    let token = text.trim();
    if token.len() < TOKEN_LENGTH_MIN || !token.bytes().all(|byte| byte.is_ascii_alphanumeric()) {
        return Err(bad(format!(
            "it must be {TOKEN_LENGTH_MIN} or more letters and digits; try `openssl rand -hex 16`"
        )));
    }
    Ok(token.to_owned())
}
