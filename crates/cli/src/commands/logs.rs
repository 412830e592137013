//! `stencil logs`.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde_json::{Map, Value, json};
use stencil_protocol::status::JobState;

use crate::{ClusterArg, Context, Error, Result};

const POLL: Duration = Duration::from_millis(300);
/// A driver prints its results after its job has ended, so following goes on until it is quiet.
const QUIET_POLLS: u32 = 5;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Show what this job's kernels and submitted driver printed lately. Without a job, show the
    /// logs of the cluster's processes on this host
    #[arg(value_name = "JOB")]
    job: Option<String>,
    /// The cluster's folder [env: STENCIL_CLUSTER]
    #[arg(long, value_name = "DIR")]
    cluster: Option<PathBuf>,
    /// Show the logs in one controller's or node's folder
    #[arg(long, value_name = "DIR", conflicts_with = "job")]
    data: Option<PathBuf>,
    /// Go on as more is written
    #[arg(long, short)]
    follow: bool,
}

pub(crate) fn run(args: Args, context: &Context) -> Result<()> {
    let folder = args.data.or(args.cluster);
    let folder = folder.ok_or_else(|| Error::bad_input("give --cluster DIR, or --data DIR"))?;
    match &args.job {
        Some(name) => job_output(&ClusterArg { folder }, name, args.follow, context),
        None => process_logs(&folder, args.follow, context),
    }
}

fn job_output(cluster: &ClusterArg, name: &str, follow: bool, context: &Context) -> Result<()> {
    let cluster = cluster.connect()?;
    let is_over = || {
        let is_live = |state: &JobState| !matches!(state, JobState::Ended(_));
        let status = cluster.status().ok().filter(|status| status.leader.is_some());
        status.is_some_and(|status| {
            !status.jobs.iter().any(|job| job.name == name && is_live(&job.state))
        })
    };
    let (mut next, mut quiet_polls) = (0, 0);
    loop {
        let entries = cluster.logs(name, next)?;
        quiet_polls = if entries.is_empty() { quiet_polls + 1 } else { 0 };
        for entry in entries {
            next = entry.index + 1;
            for text in entry.text.lines() {
                let line =
                    json!({ "time_ms": entry.time_ms, "source": entry.source, "text": text });
                context.emit(&line, || format!("[{}] {text}", entry.source));
            }
        }
        if !follow || (quiet_polls > 0 && quiet_polls % QUIET_POLLS == 0 && is_over()) {
            return Ok(());
        }
        std::thread::sleep(POLL);
    }
}

/// Merges the logs in `folder` and in the folders inside it, by time.
fn process_logs(folder: &Path, follow: bool, context: &Context) -> Result<()> {
    let mut offsets = BTreeMap::new();
    loop {
        let homes = entries(folder).chain([folder.to_owned()]);
        let files = homes.flat_map(|home| entries(&home.join("logs")));
        let mut records = Vec::new();
        for path in files.filter(|path| path.extension().is_some_and(|ending| ending == "log")) {
            let _ = read_more(&path, offsets.entry(path.clone()).or_default(), &mut records);
        }
        if offsets.is_empty() {
            return Err(Error::bad_input(format!(
                "there are no logs in {}; name a job, or give a controller's or node's --data folder",
                folder.display()
            )));
        }
        records.sort_by(|a, b| text_of(a, "timestamp").cmp(text_of(b, "timestamp")));
        records.iter().for_each(|record| context.emit(record, || to_text(record)));
        if !follow {
            return Ok(());
        }
        std::thread::sleep(POLL);
    }
}

fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    folder.read_dir().into_iter().flatten().flatten().map(|entry| entry.path())
}

type Record = Map<String, Value>;

fn read_more(path: &Path, offset: &mut u64, records: &mut Vec<Record>) -> std::io::Result<()> {
    let name = |path: Option<&Path>| path?.file_stem()?.to_str().map(String::from);
    let process = [path.ancestors().nth(2), Some(path)].map(|part| name(part).unwrap_or_default());
    let mut file = File::open(path)?;
    // A shorter file has been rotated.
    *offset = if file.metadata()?.len() < *offset { 0 } else { *offset };
    file.seek(SeekFrom::Start(*offset))?;
    let (mut reader, mut line) = (BufReader::new(file), Vec::new());
    while reader.read_until(b'\n', &mut line)? > 0 && line.ends_with(b"\n") {
        *offset += line.len() as u64;
        if let Ok(mut record) = serde_json::from_slice::<Record>(&line) {
            record.insert("process".into(), json!(process.join("/")));
            records.push(record);
        }
        line.clear();
    }
    Ok(())
}

fn text_of<'a>(record: &'a Record, key: &str) -> &'a str {
    record.get(key).and_then(Value::as_str).unwrap_or_default()
}

fn to_text(record: &Record) -> String {
    const HEAD: [&str; 4] = ["timestamp", "level", "process", "message"];
    let [time, level, process, message] = HEAD.map(|key| text_of(record, key));
    let details =
        record.iter().filter(|(key, _)| !HEAD.contains(&key.as_str()) && *key != "target");
    let details: String = details.map(|(key, value)| format!(" {key}={value}")).collect();
    format!("{time} {level:5} {process:14} {message}{details}")
}
