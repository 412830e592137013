//! `stencil why`.

use serde_json::json;

use super::options::JobArg;
use crate::{Context, Result};

pub(crate) fn run(job: JobArg, context: &Context) -> Result<()> {
    let why = job.cluster.connect()?.why(&job.name)?;
    context.emit(&json!({ "job": job.name, "why": why }), || &why);
    Ok(())
}
