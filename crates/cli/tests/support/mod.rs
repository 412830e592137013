//! Driving the real command from tests.

// Each test program uses its own part of this.
#![allow(dead_code)]

use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use stencil_cli::{Program, Shape, TemporaryCluster};

/// Only a hang takes this long, however loaded the machine.
const TIMEOUT: Duration = Duration::from_secs(120);

pub fn program() -> Program {
    Program::new([env!("CARGO_BIN_EXE_stencil")])
}

/// The command with these space-separated words, unaffected by the developer's own settings.
pub fn stencil(words: &str) -> Command {
    let mut command = program().command();
    command.env("STENCIL_CONFIG", "").env_remove("STENCIL_CLUSTER").env_remove("STENCIL_JOB");
    command.args(words.split_whitespace()).stdin(Stdio::null());
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

/// Runs a command that must succeed, and parses each line that it prints.
#[track_caller]
pub fn json_lines(command: &mut Command) -> Vec<Value> {
    parse(&command.output().unwrap())
}

#[track_caller]
fn parse(output: &Output) -> Vec<Value> {
    assert!(output.status.success(), "{output:?}");
    let text = String::from_utf8_lossy(&output.stdout);
    text.lines().map(|line| serde_json::from_str(line).expect(line)).collect()
}

/// Runs a command that must exit with `code`, and say `words`.
#[track_caller]
pub fn fails(command: &mut Command, code: i32, words: &str) {
    let output = Background::start(command).output();
    assert_eq!(output.status.code(), Some(code), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains(words), "no `{words}` in {output:?}");
}

/// The digest of a benchmark's reference run.
pub fn reference(bench: &str) -> Value {
    json_lines(&mut stencil(&format!("{bench} --reference --json")))[0]["digest"].clone()
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < TIMEOUT, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

pub fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

pub fn is_alive(pid: u32) -> bool {
    std::fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| !stat.contains(") Z "))
}

/// A command that runs beside the test, prints little, and is killed if the test fails.
pub struct Background(Option<Child>);

impl Background {
    pub fn start(command: &mut Command) -> Self {
        Self(Some(command.spawn().unwrap()))
    }

    pub fn pid(&self) -> u32 {
        self.0.as_ref().unwrap().id()
    }

    #[track_caller]
    pub fn output(mut self) -> Output {
        eventually("the command ends", || self.0.as_mut().unwrap().try_wait().unwrap().is_some());
        self.0.take().unwrap().wait_with_output().unwrap()
    }

    #[track_caller]
    pub fn digest(self) -> Value {
        parse(&self.output())[0]["digest"].clone()
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        if let Some(mut child) = self.0.take() {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

/// Three controllers and four machines of one worker.
pub fn small_cluster() -> TemporaryCluster {
    TemporaryCluster::start(&program(), &Shape::new(4, 1, 2)).unwrap()
}

/// A cluster, by its folder.
#[derive(Clone, Copy)]
pub struct Lab<'a>(pub &'a Path);

impl Lab<'_> {
    pub fn command(self, words: &str) -> Command {
        let mut command = stencil(&format!("--json {words}"));
        command.env("STENCIL_CLUSTER", self.0);
        command
    }

    #[track_caller]
    pub fn ask(self, words: &str) -> Vec<Value> {
        json_lines(&mut self.command(words))
    }

    pub fn start(self, words: &str) -> Background {
        Background::start(&mut self.command(words))
    }

    /// What `status` lists, or nothing if it fails.
    pub fn processes(self) -> Vec<Value> {
        let output = self.command("status").output().unwrap();
        let status: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        status["processes"].as_array().cloned().unwrap_or_default()
    }

    pub fn pids_where(self, wanted: impl Fn(&Value) -> bool) -> Vec<u32> {
        let processes = self.processes().into_iter().filter(wanted);
        processes.map(|process| process["pid"].as_u64().unwrap() as u32).collect()
    }

    /// What `status` lists when there is a leader that has heard from everyone. A busy host can
    /// cause an election at any time.
    #[track_caller]
    pub fn settled(self) -> Vec<Value> {
        let mut listed = Vec::new();
        eventually("a leader knows every process", || {
            listed = self.processes();
            listed.iter().any(|process| process["leader"] == true)
                && listed.iter().all(|process| process["connected"] == true)
        });
        listed
    }

    #[track_caller]
    pub fn leader(self) -> u32 {
        let leader = self.settled().into_iter().find(|process| process["leader"] == true);
        leader.unwrap()["pid"].as_u64().unwrap() as u32
    }

    pub fn pids(self, role: &str) -> Vec<u32> {
        self.pids_where(|process| process["role"] == role)
    }

    /// The job's events of one kind so far, or none if they cannot be had. To show that there are
    /// none, use [`Self::count_events`].
    pub fn events(self, job: &str, kind: &str) -> Vec<Value> {
        let output = self.command(&format!("events {job}")).output().unwrap();
        let events = if output.status.success() { parse(&output) } else { Vec::new() };
        events.into_iter().filter(|event| event["event"] == kind).collect()
    }

    /// How many events of one kind the job has had. It fails if the cluster does not say.
    #[track_caller]
    pub fn count_events(self, job: &str, kind: &str) -> usize {
        let events = self.ask(&format!("events {job}"));
        events.iter().filter(|event| event["event"] == kind).count()
    }

    #[track_caller]
    pub fn await_event(self, job: &str, kind: &str) {
        eventually(&format!("{job} has a `{kind}` event"), || !self.events(job, kind).is_empty());
    }
}
