//! `stencil status`.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;
use serde_json::{Value, json};
use stencil_client::Status;
use stencil_client::words::count;
use stencil_protocol::status::{DrainState, Process, Role};

use super::jobs;
use crate::local::{Census, Layout};
use crate::table::{self, optional};
use crate::{ClusterArg, Context, Result};

/// People ask for the status when something is wrong, so it does not wait long.
const TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Serialize)]
struct Row {
    #[serde(flatten)]
    process: Process,
    /// If false, it is running on this host, but the cluster has not heard from it.
    connected: bool,
}

pub(crate) fn run(cluster: ClusterArg, context: &Context) -> Result<()> {
    let asked = cluster.connect()?.with_timeout(TIMEOUT).status_with_leader();
    let census = Layout::read(&cluster.folder)?.map(|_| Census::take(&cluster.folder));
    let mut status = match asked {
        Err(stencil_client::Error::Unreachable(why))
            if census.as_ref().is_some_and(|census| !census.processes.is_empty()) =>
        {
            context.note(format_args!("No controller answers: {why}"));
            Status::default()
        }
        asked => asked?,
    };
    let rows = merge(std::mem::take(&mut status.processes), census);
    context.emit(&to_json(&status, &rows), || to_text(&status, &rows));
    Ok(())
}

/// Adds the local processes that no leader lists, and drops those that have died since.
fn merge(listed: Vec<Process>, census: Option<Census>) -> Vec<Row> {
    let key = |p: &Process| (p.role != Role::Controller, natural(&p.machine.0), p.index);
    let mut rows = BTreeMap::new();
    for process in census.iter().flat_map(|census| census.processes.clone()) {
        rows.insert((key(&process), process.pid), Row { process, connected: false });
    }
    for process in listed {
        let key = (key(&process), process.pid);
        let has_died = census.as_ref().is_some_and(|census| census.has_died(&process));
        if rows.contains_key(&key) || !has_died {
            rows.insert(key, Row { process, connected: true });
        }
    }
    rows.into_values().collect()
}

/// Sorts `m2` before `m10`.
fn natural(name: &str) -> (String, usize, String) {
    (name.trim_end_matches(|c: char| c.is_ascii_digit()).to_owned(), name.len(), name.to_owned())
}

fn to_json(status: &Status, rows: &[Row]) -> Value {
    let excluded = status.excluded.iter().map(|(machine, reason)| {
        let is_safe = status.drains.get(machine) == Some(&DrainState::Safe);
        json!({ "machine": machine, "reason": reason, "safe_to_remove": is_safe })
    });
    let waiting =
        status.waiting.iter().map(|(address, why)| json!({ "address": address, "reason": why }));
    let losses = status.survival.losses.iter().map(|(loss, harms)| {
        json!({ "of": loss.to_string(), "survived": harms.is_empty(), "would_take": harms })
    });
    json!({
        "leader": status.leader,
        "leader_cpu_s": status.leader_cpu.map(|cpu| cpu.as_secs_f64()),
        "processes": rows,
        "jobs": status.jobs.iter().map(jobs::to_json).collect::<Vec<_>>(),
        "excluded": excluded.collect::<Vec<_>>(),
        "witnesses": status.witnesses,
        "copies_min": status.survival.copies_min,
        "disks_min": status.survival.disks_min.min(status.survival.copies_min),
        "losses": losses.collect::<Vec<_>>(),
        "silent": status.silent,
        "waiting": waiting.collect::<Vec<_>>(),
    })
}

fn to_text(status: &Status, rows: &[Row]) -> String {
    let header = ["ROLE", "NAME", "PID", "ADDRESS", "STATE", "FOLDER"];
    let mut sections = vec![table::render(header, rows.iter().map(|row| cells(row, status)))];
    if !status.jobs.is_empty() {
        sections.push(jobs::to_table(&status.jobs));
    }
    sections.extend(Some(status.survival.remarks().join("\n")).filter(|it| !it.is_empty()));
    sections.extend(status.remarks());
    sections.join("\n\n")
}

fn cells(Row { process, connected }: &Row, status: &Status) -> [String; 6] {
    let Process { machine, index, .. } = process;
    let excluded = status.excluded.iter().find(|(excluded, _)| excluded == machine);
    let (role, mut state) = match process.role {
        Role::Controller => {
            ("controller", if process.leader { "leader" } else { "follower" }.into())
        }
        Role::Node if let Some(drain) = status.drains.get(machine) => ("node", drain.to_string()),
        Role::Node => ("node", excluded.map_or("up".into(), |(_, why)| why.clone())),
        Role::Worker => {
            let doing = process.job.as_ref().map_or("idle".into(), |job| format!("runs {job}"));
            ("worker", format!("{doing}, {}", count(process.cores.unwrap_or(0), "core")))
        }
    };
    if index.is_none() {
        state.extend(process.domain.zone.iter().map(|zone| format!(", zone {zone}")));
        state.extend(process.domain.is_durable.then_some(", durable"));
    }
    [
        role.to_owned(),
        index.map_or(machine.to_string(), |index| format!("{machine}/{index}")),
        process.pid.to_string(),
        optional(Some(&process.address).filter(|address| !address.is_empty())),
        if *connected { state } else { "not connected".to_owned() },
        if index.is_some() { String::new() } else { process.data_dir.clone() },
    ]
}
