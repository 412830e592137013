//! Jobs with Python kernels. Their drivers, and their reference runs, are `solver.py`.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, ExitStatus, Stdio};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

use stencil_checker::{Answers, Client, Fact, JobFact};
use stencil_client::model::Iteration;
use stencil_client::protocol::client::Outcome;
use stencil_client::protocol::status::JobState;

use super::{Recorder, drivers};

const SOLVER: &str = include_str!("solver.py");
/// The exit codes for "refused" and "unknown", after which a driver is run again.
const TRY_AGAIN: [i32; 2] = [3, 4];

/// Runs the job with this number to its end, on the cluster that `folder` describes.
pub(super) fn run(recorder: &Recorder, folder: &Path, number: u64) {
    let load = &recorder.load;
    let name = &format!("python-{}.{number}", load.seed);
    let solver = || {
        let mut command = Command::new(std::env::var("STENCIL_PYTHON").unwrap_or("python3".into()));
        command.args(["-c", SOLVER, name, &number.to_string(), &load.python_workers.to_string()]);
        command.arg((load.checkpoint_every_ms as f64 / 1e3).to_string());
        command
    };
    std::thread::scope(|scope| {
        scope.spawn(|| reference(recorder, name, &mut solver()));
        let (mut death, mut follower) = ((number % 3 == 1).then_some(5 + number % 10), None);
        loop {
            let (client, mut lines, death) = (recorder.new_client(), 0, death.take());
            let status = listen(recorder, solver().arg(folder), |line| {
                follower.get_or_insert_with(|| scope.spawn(|| drivers::follow(recorder, name)));
                recorder.note(fact(name, line, client));
                lines += 1;
                death != Some(lines)
            });
            if !is_to_run_again(recorder, name, status) {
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
    let mut answers = Answers::default();
    let status = listen(recorder, solver, |line| {
        if let Fact::Job(_, JobFact::Data(label, digest)) = fact(name, line, 0) {
            answers.data.insert(label, digest);
        }
        true
    });
    assert!(status.success(), "the reference run failed; does STENCIL_PYTHON have Stencil?");
    recorder.about(name, JobFact::Reference(answers));
}

/// If not, logs how the job ended.
fn is_to_run_again(recorder: &Recorder, name: &str, status: ExitStatus) -> bool {
    if status.success() {
        recorder.about(name, JobFact::Ended(Outcome::Finished));
    } else if recorder.is_out_of_time() {
        drivers::explain_wait(recorder, name);
    } else if status.code().is_some_and(|code| !TRY_AGAIN.contains(&code)) {
        recorder.note(Fact::Surprise(format!("the driver of `{name}` ended with {status}")));
    } else {
        // Its finish may have been accepted, and then another driver would start a new job.
        let status = std::iter::repeat_with(|| recorder.cluster.status()).map_while(Result::ok);
        let mut jobs = status.filter(|status| status.leader.is_some()).take(1).flat_map(|s| s.jobs);
        return !jobs.any(|job| job.name == name && matches!(job.state, JobState::Ended(_)));
    }
    false
}

/// Shows `hear` each line that a process prints. Kills it if that says no, or time runs out.
fn listen(
    recorder: &Recorder,
    command: &mut Command,
    mut hear: impl FnMut(&str) -> bool,
) -> ExitStatus {
    let mut child = command.stdout(Stdio::piped()).spawn().expect("set STENCIL_PYTHON to a Python");
    let (output, (sender, lines)) = (child.stdout.take().expect("it is piped"), channel());
    let forward = move |line| sender.send(line);
    std::thread::spawn(|| {
        BufReader::new(output).lines().map_while(Result::ok).try_for_each(forward)
    });
    loop {
        let goes_on = match lines.recv_timeout(Duration::from_millis(100)) {
            Ok(line) => hear(&line),
            Err(RecvTimeoutError::Timeout) => !recorder.is_out_of_time(),
            Err(RecvTimeoutError::Disconnected) => return child.wait().expect("it is a child"),
        };
        if !goes_on {
            let _ = child.kill();
        }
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
