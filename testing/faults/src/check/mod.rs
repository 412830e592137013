//! Merges the logs of an audit into histories, and checks those.

mod calendar;
mod copies;
mod faults;
mod first_tasks;
mod machines;
mod report;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use stencil_checker::{Fact, History, JobFact};
use stencil_client::protocol::status::Event;
use stencil_client::protocol::{MachineName, WorkerName};
use stencil_programs::{FirstTask, WRONG_INPUT};

use self::calendar::Calendar;
use self::copies::Evidence;
use self::faults::Faults;
use self::first_tasks::Recoveries;
use self::machines::Machines;
pub use self::report::Report;
use crate::{log, record};

/// How the machines' clocks may differ from the recorder's.
#[derive(Clone, Copy)]
pub struct Clocks {
    /// By this much.
    pub skew_us: u64,
    /// By whole days as well.
    pub wrong_days: bool,
}

/// Checks the logs in `folders`.
pub fn check(folders: &[PathBuf], Clocks { skew_us, wrong_days }: Clocks) -> Result<Report> {
    let files: Vec<_> = folders.iter().flat_map(|folder| files_in(folder)).collect();
    let named = |start, end| {
        files.iter().filter(move |path| {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            (name.split(['-', '.']).next(), name.rsplit('.').next()) == (Some(start), Some(end))
        })
    };
    let histories = named("history", "jsonl").map(|path| Ok(History { facts: log::read(path)? }));
    let histories = histories.collect::<Result<Vec<_>>>()?;
    ensure!(!histories.is_empty(), "there is no history-*.jsonl in {folders:?}");
    let ends = histories[0].facts.first().zip(histories[0].facts.last()).filter(|_| wrong_days);
    let calendar = Calendar { middle_us: ends.map(|(first, last)| first.0.midpoint(last.0)) };
    let (mut machines, mut faults) = (Machines::default(), Faults::default());
    named("disks", "jsonl").try_for_each(|path| machines.add_file(path, calendar))?;
    named("faults", "log").try_for_each(|path| faults.add_file(path, calendar))?;
    let mut report = Report::default();
    report.count("machines watched", machines.watched.len() as u64);
    report.count("copies seen", machines.stays.values().map(|stays| stays.len() as u64).sum());
    report.count("copies deleted before they could be read", machines.glimpsed);
    faults.facts().for_each(|(_, fact)| report.count_fact(&fact));
    report.judge(&machines_history(&machines, &faults, skew_us));
    for mut history in histories {
        let last = history.facts.last().map(|(_, fact)| fact);
        ensure!(last == Some(&Fact::Fault(record::END.into())), "a recording has not ended");
        history.facts.pop();
        let (machines, faults) = (&machines, &faults);
        let evidence = Evidence { machines, faults, connected: Vec::new(), skew_us, trusted: 0 };
        let disk_facts = disk_facts(&history, evidence, calendar, &mut report);
        history.facts.extend(disk_facts.into_iter().map(|fact| (u64::MAX, fact)));
        report.count_all(&history);
        history.facts.extend(faults.facts());
        let long_job = history.facts.iter().find_map(|(_, fact)| match fact {
            Fact::Job(name, _) if name.starts_with("long-") => Some(name.clone()),
            _ => None,
        });
        long_job.iter().for_each(|job| history.facts.extend(faults.obligations(job)));
        history.facts.sort_by_key(|(at, _)| *at);
        report.judge(&history);
    }
    Ok(report)
}

fn files_in(folder: &Path) -> Vec<PathBuf> {
    let Ok(entries) = folder.read_dir() else { return vec![folder.to_owned()] };
    entries.flatten().flat_map(|entry| files_in(&entry.path())).collect()
}

/// What is wrong on the machines, whichever job it concerns.
fn machines_history(machines: &Machines, faults: &Faults, skew_us: u64) -> History {
    let mut history = History::default();
    for (worker, line) in machines.printed.iter().filter(|(_, line)| line.contains(WRONG_INPUT)) {
        let wrong = vec![format!("on {worker}: {line}")];
        history.about(0, "some job", JobFact::Inputs { checked: 0, wrong });
    }
    for (machine, pack, seen) in &machines.unsound {
        if !faults.damaged(machine, *seen.start(), seen.end() + skew_us) {
            let torn = JobFact::Torn(pack.to_string(), MachineName(machine.clone()));
            history.about(*seen.end(), &format!("job {}", pack.job), torn);
        }
    }
    history
}

/// What the machines saw of this history's jobs.
fn disk_facts<'a>(
    history: &'a History,
    mut evidence: Evidence<'a>,
    calendar: Calendar,
    report: &mut Report,
) -> Vec<Fact> {
    let Evidence { machines, skew_us, .. } = evidence;
    let (mut ids, mut events) = (BTreeMap::new(), BTreeMap::<_, BTreeMap<_, _>>::new());
    let (mut lists, mut dead_fields) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
    for (at, fact) in &history.facts {
        match fact {
            Fact::Job(name, JobFact::Workers(recoveries, workers)) => {
                lists.entry(name).or_default().push((*recoveries, workers));
            }
            Fact::Job(name, JobFact::DeadFields(dead)) => {
                _ = dead_fields.insert(name, dead.clone())
            }
            Fact::Connected(nodes) => evidence.connected.push((*at, nodes)),
            Fact::Job(name, JobFact::Id(id)) => _ = ids.insert(name, *id),
            Fact::Job(name, JobFact::Event { event, .. }) => {
                let time_ms = calendar.correct(event.time_ms * 1000) / 1000;
                events
                    .entry(name)
                    .or_default()
                    .insert(event.index, Event { time_ms, ..event.clone() });
            }
            _ => {}
        }
    }
    let first_tasks = first_tasks(machines, calendar);
    let mut facts = Vec::new();
    for (name, id) in ids {
        let events: Vec<_> = events.remove(name).unwrap_or_default().into_values().collect();
        let seed = name.rsplit('-').next().and_then(|seed| seed.parse().ok());
        let ours = seed.and_then(|seed| first_tasks.get(&seed)).map_or(&[][..], Vec::as_slice);
        let recoveries = Recoveries::new(&events, lists.remove(name).unwrap_or_default(), skew_us);
        let (ran, stragglers) = recoveries.testify(ours);
        report.count("first tasks of workers that slept through a recovery", stragglers);
        let all = evidence
            .testify(id, &dead_fields.remove(name).unwrap_or_default(), &events)
            .into_iter()
            .chain(ran);
        facts.extend(all.map(|fact| Fact::Job(name.clone(), fact)));
        report.count("packs rebuilt after damage", evidence.rebuilt(id));
    }
    report.count("packs with a copy taken on trust, from an unwatched machine", evidence.trusted);
    facts
}

/// By their programs' seeds.
fn first_tasks(
    machines: &Machines,
    calendar: Calendar,
) -> BTreeMap<u64, Vec<(&WorkerName, FirstTask)>> {
    let mut tasks = BTreeMap::<_, Vec<_>>::new();
    for (worker, line) in &machines.printed {
        if let Ok(task) = line.parse::<FirstTask>() {
            let at_us = calendar.correct(task.at_us);
            tasks.entry(task.seed).or_default().push((worker, FirstTask { at_us, ..task }));
        }
    }
    tasks
}
