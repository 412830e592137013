//! `stencil events`.

use std::time::{Duration, UNIX_EPOCH};

use serde_json::{Value, json};
use stencil_client::words::{self};
use stencil_protocol::status::{Event, EventKind};

use super::options::JobArg;
use crate::{Context, Result};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    job: JobArg,
    /// Go on until the job ends
    #[arg(long, short)]
    follow: bool,
    /// Show each commit, as --json always does
    #[arg(long)]
    all: bool,
}

pub(crate) fn run(args: Args, context: &Context) -> Result<()> {
    let warning = crate::local::one_disk_warning(&args.job.cluster.folder);
    warning.filter(|_| !context.json).inspect(|warning| context.note(warning));
    for event in args.job.cluster.connect()?.events(&args.job.name, args.follow) {
        let event = event?;
        if context.json || args.all || event.kind != EventKind::Committed {
            context.emit(&to_json(&event), || to_text(&event));
        }
    }
    Ok(())
}

/// One flat object: the kind's name in snake case, its details, and the common fields.
pub(super) fn to_json(event: &Event) -> Value {
    let (name, mut object) = match json!(event.kind) {
        Value::Object(tagged) => tagged.into_iter().next().expect("a variant has a name"),
        name => (name.as_str().unwrap_or_default().to_owned(), json!({})),
    };
    let words = name.chars().flat_map(|c| c.is_uppercase().then_some('_').into_iter().chain([c]));
    object["event"] = json!(words.skip(1).collect::<String>().to_lowercase());
    object["iteration"] = json!(event.iteration);
    object["index"] = json!(event.index);
    object["time_ms"] = json!(event.time_ms);
    object
}

pub(super) fn to_text(event: &Event) -> String {
    let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(event.time_ms));
    format!("{time}  iteration {:<7} {}", event.iteration, words::event(&event.kind))
}
