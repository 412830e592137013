//! Merges the logs of an audit into histories, and checks those.

mod calendar;
mod copies;
mod faults;
mod machines;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use stencil_checker::{Fact, History, JobFact, Verdict};
use stencil_client::protocol::MachineName;
use stencil_client::protocol::status::{Event, EventKind};
use stencil_programs::{FirstTask, WRONG_INPUT};

use self::calendar::Calendar;
use self::copies::Evidence;
use self::faults::Faults;
use self::machines::Machines;
use crate::{log, record};

/// What an audit found.
#[derive(Default)]
pub struct Report {
    /// The checker's.
    pub verdict: Verdict,
    /// How often things happened, which shows what the audit reached.
    pub counts: BTreeMap<String, u64>,
}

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
        let testimony = testimony(&history, evidence, calendar, &mut report);
        history.facts.extend(testimony.into_iter().map(|fact| (u64::MAX, fact)));
        report.count_all(&history);
        history.facts.extend(faults.facts());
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
    let wrong = machines.printed.iter().filter(|line| line.contains(WRONG_INPUT));
    history.about(0, "any job", JobFact::Inputs { checked: 0, wrong: wrong.cloned().collect() });
    for (machine, pack, seen) in &machines.unsound {
        if !faults.damaged(machine, *seen.start(), seen.end() + skew_us) {
            let torn = JobFact::Torn(pack.to_string(), MachineName(machine.clone()));
            history.about(*seen.end(), &format!("job {}", pack.job), torn);
        }
    }
    history
}

/// What the machines saw of this history's jobs.
fn testimony<'a>(
    history: &'a History,
    mut evidence: Evidence<'a>,
    calendar: Calendar,
    report: &mut Report,
) -> Vec<Fact> {
    let Evidence { machines, skew_us, .. } = evidence;
    let (mut ids, mut events) = (BTreeMap::new(), BTreeMap::<_, BTreeMap<_, _>>::new());
    for (at, fact) in &history.facts {
        match fact {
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
    let correct = |task: FirstTask| FirstTask { at_us: calendar.correct(task.at_us), ..task };
    let first_tasks: Vec<_> =
        machines.printed.iter().flat_map(|l| l.parse()).map(correct).collect();
    let mut facts = Vec::new();
    for (name, id) in ids {
        let events: Vec<_> = events.remove(name).unwrap_or_default().into_values().collect();
        let seed = name.rsplit('-').next().and_then(|seed| seed.parse().ok());
        let ours = first_tasks.iter().filter(|task| Some(task.seed) == seed);
        let ran: Vec<_> = ours.filter_map(|task| recovery_of(task, &events, skew_us)).collect();
        let all = evidence.testify(id, &events).into_iter().chain(ran);
        facts.extend(all.map(|fact| Fact::Job(name.clone(), fact)));
        report.count("packs rebuilt after damage", evidence.rebuilt(id));
    }
    report.count("packs with a copy taken on trust, from an unwatched machine", evidence.trusted);
    facts
}

/// The recovery that a task ran after, if any. Where the clocks leave it in doubt,
/// the later one: no checkpoint can be saved in so short a time.
fn recovery_of(task: &FirstTask, events: &[Event], skew_us: u64) -> Option<JobFact> {
    let before = events.iter().filter(|event| event.time_ms * 1000 <= task.at_us + skew_us);
    before.rev().find_map(|event| match event.kind {
        EventKind::Resumed { local: true, .. } => {
            Some(JobFact::Replayed(event.index, task.iteration))
        }
        EventKind::Resumed { attempt, .. } => Some(JobFact::Ran(attempt, task.iteration)),
        _ => None,
    })
}

impl Report {
    fn judge(&mut self, history: &History) {
        let Verdict { violations, checked } = stencil_checker::check(history);
        self.verdict.violations.extend(violations);
        for (promise, count) in checked {
            *self.verdict.checked.entry(promise).or_default() += count;
        }
    }

    fn count(&mut self, what: &str, times: u64) {
        *self.counts.entry(what.to_owned()).or_default() += times;
    }

    fn count_all(&mut self, history: &History) {
        let (mut counted, mut recovering) = (BTreeSet::new(), BTreeSet::new());
        for (_, fact) in &history.facts {
            match fact {
                Fact::Job(job, JobFact::Event { event, .. })
                    if counted.insert((job, event.index)) =>
                {
                    self.count(&format!("events: {}", first_word(&event.kind)), 1);
                    self.count_event(job, &event.kind);
                    match event.kind {
                        EventKind::Resumed { .. } if !recovering.insert(job) => {
                            self.count("recoveries before the last one had caught up", 1);
                        }
                        EventKind::Committed => _ = recovering.remove(job),
                        _ => {}
                    }
                }
                _ => self.count_fact(fact),
            }
        }
    }

    fn count_event(&mut self, job: &str, event: &EventKind) {
        let kind = job.split('-').next().unwrap_or_default();
        let what = match event {
            EventKind::Patched { reason, .. } => {
                let causes = ["a user asked", "balancing", "the driver changed"];
                let cause = causes.into_iter().find(|cause| reason.starts_with(cause));
                format!("patched, {}", cause.unwrap_or("workers came or went"))
            }
            EventKind::Resumed { local, .. } => {
                if *local {
                    self.count("local recoveries", 1);
                }
                "recovered".into()
            }
            EventKind::CheckpointSaved { .. } => "saved".into(),
            EventKind::Finished => "finished".into(),
            _ => return,
        };
        self.count(&format!("{kind} jobs: {what}"), 1);
    }

    fn count_fact(&mut self, fact: &Fact) {
        let what = match fact {
            Fact::Fault(words) => format!("faults: {}", words.split(' ').next().unwrap_or("")),
            Fact::Answered(_, answer) => format!("requests: {answer:?}"),
            Fact::Job(_, JobFact::Reference(_)) => "jobs".into(),
            Fact::Job(_, JobFact::Value(..) | JobFact::Data(..)) => "answers".into(),
            Fact::Job(_, JobFact::Rounds(rounds)) => return self.count("solver rounds", *rounds),
            Fact::Job(_, JobFact::Ran(..)) => "first tasks after a rollback".into(),
            Fact::Job(_, JobFact::Replayed(..)) => "first tasks after a local recovery".into(),
            _ => return,
        };
        self.count(&what, 1);
    }
}

fn first_word(kind: &EventKind) -> String {
    format!("{kind:?}").split(' ').next().unwrap_or_default().to_owned()
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.counts.iter().try_for_each(|(what, count)| writeln!(f, "{count:>9}  {what}"))?;
        self.verdict.fmt(f)
    }
}
