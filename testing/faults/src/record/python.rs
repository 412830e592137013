//! Jobs with Python kernels. Their drivers, and their reference runs, are `solver.py` and `model.py`.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{Command, ExitStatus, Stdio};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

use rustix::process::Signal;
use stencil_checker::{Answers, Client, Fact, JobFact};
use stencil_client::model::{FieldId, Iteration};
use stencil_client::protocol::client::Outcome;
use stencil_client::protocol::status::JobState;

use super::{Recorder, drivers};

/// A kind of job.
#[derive(Clone, Copy)]
pub(super) struct Script {
    /// How its jobs' names begin.
    kind: &'static str,
    source: &'static str,
    /// The driver of one job in this many is killed, and run again.
    dies_one_in: u64,
}

pub(super) const SOLVER: Script =
    Script { kind: "python", source: include_str!("solver.py"), dies_one_in: 3 };
pub(super) const MODEL: Script =
    Script { kind: "model-dead", source: include_str!("model.py"), dies_one_in: 1 };

/// How a process ended.
#[derive(Debug, PartialEq, Eq)]
enum End {
    Finished,
    /// By the recorder.
    Killed,
    /// In any other way, for which there is no excuse.
    Failed(ExitStatus),
}

/// Runs the job with this number to its end, on the cluster that `folder` describes.
pub(super) fn run(recorder: &Recorder, folder: &Path, script: Script, workers: u32, number: u64) {
    let load = &recorder.load;
    let name = &format!("{}-{}.{number}", script.kind, load.seed);
    let solver = || {
        let mut command = Command::new(std::env::var("STENCIL_PYTHON").unwrap_or("python3".into()));
        command.args(["-c", script.source, name, &number.to_string(), &workers.to_string()]);
        command.arg((load.checkpoint_every_ms as f64 / 1e3).to_string());
        command
    };
    std::thread::scope(|scope| {
        scope.spawn(|| reference(recorder, name, &mut solver()));
        let dies = number % script.dies_one_in == 1 % script.dies_one_in;
        let (mut death, mut follower) = (dies.then_some(5 + number % 10), None);
        loop {
            let (client, mut lines, death) = (recorder.new_client(), 0, death.take());
            let end = listen(
                solver().arg(folder),
                || recorder.is_out_of_time(),
                |line| {
                    follower.get_or_insert_with(|| scope.spawn(|| drivers::follow(recorder, name)));
                    recorder.note(fact(name, line, client));
                    lines += 1;
                    death != Some(lines)
                },
            );
            if !is_to_run_again(recorder, name, end) {
                break;
            }
            recorder.note(Fact::Fault(format!("driver of {name} dies")));
        }
        let mut events = recorder.cluster.events(name, false);
        drivers::log_events(recorder, name, events.by_ref().map_while(Result::ok));
        events.job().into_iter().for_each(|id| recorder.about(name, JobFact::Id(id)));
    });
}

fn reference(recorder: &Recorder, name: &str, solver: &mut Command) {
    let (mut answers, mut dead) = (Answers::default(), BTreeSet::new());
    let end = listen(
        solver,
        || recorder.is_out_of_time(),
        |line| {
            if let Fact::Job(_, JobFact::Data(label, digest)) = fact(name, line, 0) {
                answers.data.insert(label, digest);
            }
            if let ["dead", iteration, field] = line.split(' ').collect::<Vec<_>>()[..] {
                dead.insert((
                    Iteration(iteration.parse().unwrap()),
                    FieldId(field.parse().unwrap()),
                ));
            }
            true
        },
    );
    assert_eq!(end, End::Finished, "the reference run failed; does STENCIL_PYTHON have Stencil?");
    recorder.about(name, JobFact::DeadFields(dead));
    recorder.about(name, JobFact::Reference(answers));
}

/// If not, logs how the job ended.
fn is_to_run_again(recorder: &Recorder, name: &str, end: End) -> bool {
    match end {
        End::Finished => recorder.about(name, JobFact::Ended(Outcome::Finished)),
        End::Failed(status) => {
            recorder.note(Fact::Surprise(format!("the driver of `{name}` ended with {status}")));
            // Its workers would be held for ever.
            let _ = recorder.cluster.cancel(name, Default::default());
        }
        End::Killed if recorder.is_out_of_time() => drivers::explain_wait(recorder, name),
        End::Killed => {
            // Its finish may have been accepted, and then another driver would start a new job.
            let status = std::iter::repeat_with(|| recorder.cluster.status()).map_while(Result::ok);
            let mut jobs =
                status.filter(|status| status.leader.is_some()).take(1).flat_map(|s| s.jobs);
            return !jobs.any(|job| job.name == name && matches!(job.state, JobState::Ended(_)));
        }
    }
    false
}

/// Shows `hear` each line that a process prints. Kills it if that says no, or time runs out.
fn listen(
    command: &mut Command,
    is_out_of_time: impl Fn() -> bool,
    mut hear: impl FnMut(&str) -> bool,
) -> End {
    let mut child = command.stdout(Stdio::piped()).spawn().expect("set STENCIL_PYTHON to a Python");
    let (output, (sender, lines)) = (child.stdout.take().expect("it is piped"), channel());
    let forward = move |line| sender.send(line);
    std::thread::spawn(|| {
        BufReader::new(output).lines().map_while(Result::ok).try_for_each(forward)
    });
    let mut was_killed = false;
    loop {
        let goes_on = match lines.recv_timeout(Duration::from_millis(100)) {
            Ok(line) => hear(&line),
            Err(RecvTimeoutError::Timeout) => !is_out_of_time(),
            Err(RecvTimeoutError::Disconnected) => break,
        };
        was_killed |= !goes_on && child.kill().is_ok();
    }
    match child.wait().expect("it is a child") {
        status if status.success() => End::Finished,
        status if was_killed && status.signal() == Some(Signal::KILL.as_raw()) => End::Killed,
        status => End::Failed(status),
    }
}

fn fact(name: &str, line: &str, client: Client) -> Fact {
    let (words, number) = line.rsplit_once(' ').unwrap_or_default();
    let fact = match (words, words.strip_prefix("data "), number.parse()) {
        ("committed", _, Ok(count)) => JobFact::Progress { client, iterations: Iteration(count) },
        ("rounds", _, Ok(count)) => JobFact::Rounds(count),
        (_, Some(label), Ok(digest)) => JobFact::Data(label.into(), digest),
        _ => return Fact::Surprise(format!("the driver of `{name}` printed `{line}`")),
    };
    Fact::Job(name.into(), fact)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The recorder kills a script that prints anything.
    fn end_of(script: &str) -> End {
        listen(Command::new("sh").args(["-c", script]), || false, |_| false)
    }

    #[test]
    fn only_the_recorders_own_kill_is_excused() {
        assert_eq!(end_of("true"), End::Finished);
        assert_eq!(end_of("echo; exec sleep 600"), End::Killed);
        for script in ["ulimit -c 0; kill -ABRT $$", "kill -KILL $$", "exit 3", "exit 4"] {
            assert!(matches!(end_of(script), End::Failed(_)), "{script}");
        }
    }
}
