//! The events, and when each is over.

use std::str::FromStr;

use stencil_protocol::client::{Moves, Request};
use stencil_protocol::node::{FromNode, WorkerEnd};
use stencil_protocol::status::{self, EventKind};

use super::Cost;
use super::driver::Driver;
use super::ocean::JOB;
use super::rig::{Input, Rig};
use crate::Result;
use crate::codec::encode;

/// In virtual time.
const EVENT_MS_MAX: u64 = 1_000_000;

/// Something that happens to the cluster.
#[derive(Clone, Copy, Debug)]
pub enum Event {
    /// The first machines connect.
    Connect,
    /// The job starts, and commits its first step.
    Start,
    /// So many seconds pass.
    Run(u32),
    /// The next checkpoint is saved.
    Save,
    /// An operator moves so many partitions.
    Move(u32),
    /// The driver overwrites one tile.
    Upload,
    /// One worker ends, its node starts another, and the job rolls back.
    Crash,
    /// So many machines are lost, and the job rolls back.
    Kill(u32),
    /// The same, for all the machines of one zone.
    Zone,
    /// So many machines join, and the last is given partitions.
    Join(u32),
    /// So many machines are told to stop, and the leader lets them.
    Drain(u32),
    /// The follower takes over, and commits a step.
    Failover,
    /// The leader's state is copied and encoded.
    Snapshot,
    /// An operator asks for the cluster's status.
    Status,
}

impl FromStr for Event {
    type Err = String;

    fn from_str(text: &str) -> std::result::Result<Self, String> {
        let (name, count) = text.split_once(':').unwrap_or((text, "1"));
        let count = count.parse().ok().filter(|it| (1..=100_000).contains(it));
        let count = count.ok_or("give a number from 1 to 100000 after the colon")?;
        Ok(match name {
            "run" => Self::Run(count),
            "save" => Self::Save,
            "move" => Self::Move(count),
            "upload" => Self::Upload,
            "crash" => Self::Crash,
            "kill" => Self::Kill(count),
            "zone" => Self::Zone,
            "join" => Self::Join(count),
            "drain" => Self::Drain(count),
            "failover" => Self::Failover,
            "snapshot" => Self::Snapshot,
            "status" => Self::Status,
            _ => return Err(format!("no event is called `{name}`; --help lists them")),
        })
    }
}

impl Rig {
    /// Makes it happen, and gives its cost.
    pub(super) fn go_through(&mut self, event: Event) -> Result<Cost> {
        let (began_ms, steps) = (self.now_ms, self.committed());
        let name = format!("{event:?}").to_lowercase().replace('(', ":").replace(')', "");
        let outcome = self.cause(event);
        for event in self.job_events(self.next_event).into_iter().filter(|_| self.args.trace) {
            self.next_event = event.index + 1;
            let (seconds, what) = (event.time_ms as f64 / 1e3, format!("{:?}", event.kind));
            eprintln!("{seconds:.1} s, step {}: {what:.230}", event.iteration);
        }
        outcome.map_err(|why| format!("{name}: {why}"))?;
        Ok(Cost {
            event: name,
            virtual_ms: self.now_ms - began_ms,
            steps: self.committed() - steps,
            step_us: self.workers.step_us as u64,
            ..std::mem::take(&mut self.cost)
        })
    }

    fn cause(&mut self, event: Event) -> Result<()> {
        match event {
            Event::Connect => {
                self.add_machines(self.args.machines);
                self.run_for(1000)
            }
            Event::Start => {
                self.driver = Some(Driver::default());
                self.run_steps(1)
            }
            Event::Run(seconds) => self.run_for(u64::from(seconds) * 1000),
            Event::Save => {
                let first = self.job_events(0).last().map_or(0, |it| it.index + 1);
                let is_save =
                    |it: &status::Event| matches!(it.kind, EventKind::CheckpointSaved { .. });
                self.run_until(|rig| rig.job_events(first).iter().any(is_save))?;
                self.run_for(400)
            }
            Event::Move(count) => {
                self.ask(|key| Request::Move { key, name: JOB.into(), moves: Moves::Count(count) });
                self.run_steps(256)
            }
            Event::Upload => {
                let driver = self.driver.as_mut().expect("the job has started");
                driver.add(self.workers.ocean.upload());
                let steps = driver.issued + 1 - driver.committed;
                self.run_steps(steps)
            }
            Event::Crash => self.crash(),
            Event::Kill(count) => self.kill(self.some_machines(count)?),
            Event::Zone if self.args.zones < 2 => Err("it needs --zones 2 or more".into()),
            Event::Zone => self
                .kill((0..self.stores.machines.len()).step_by(self.args.zones as usize).collect()),
            Event::Join(count) => {
                self.add_machines(count);
                let last = self.workers.all.len() - 1;
                self.run_until(|rig| !rig.workers.all[last].logic.partitions.is_empty())
            }
            Event::Drain(count) => self.drain(self.some_machines(count)?),
            Event::Failover => {
                self.fail_over();
                self.run_steps(1)
            }
            Event::Snapshot => {
                let began = (self.meter)();
                let state = self.leader.snapshot();
                self.cost.add_turn("snapshot", (self.meter)() - began);
                self.cost.log_bytes += encode(&state).len() as u64;
                Ok(())
            }
            Event::Status => {
                let answers = self.answers;
                self.ask(|_| Request::Status);
                self.run_until(|rig| rig.answers > answers)
            }
        }
    }

    fn crash(&mut self) -> Result<()> {
        let machine = self.some_machines(1)?[0];
        let (index, ended) = (self.workers_of(machine).start, self.processes(machine).remove(0));
        self.inputs.extend(self.workers.kill(index).map(Input::Closed));
        self.workers.all[index] = self.new_worker(index);
        self.stores.say(machine, 0, FromNode::WorkerEnded(ended, WorkerEnd::default()));
        self.stores.say(machine, 0, FromNode::Workers(self.processes(machine)));
        self.kill(Vec::new())
    }

    fn kill(&mut self, machines: Vec<usize>) -> Result<()> {
        machines.into_iter().for_each(|machine| self.stop(machine));
        self.run_until(|rig| !rig.workers.is_stalled)?;
        self.run_for(1000)
    }

    fn drain(&mut self, machines: Vec<usize>) -> Result<()> {
        for &machine in &machines {
            self.stores.machines[machine].is_leaving = true;
            self.stores.say(machine, 0, FromNode::Leaving);
        }
        self.run_until(|rig| machines.iter().all(|&it| rig.stores.machines[it].may_stop))?;
        machines.into_iter().for_each(|machine| self.stop(machine));
        self.run_for(1000)
    }

    fn stop(&mut self, machine: usize) {
        self.stores.machines[machine].is_down = true;
        self.inputs.extend(self.stores.machines[machine].conn.take().map(Input::Closed));
        for index in self.workers_of(machine) {
            self.inputs.extend(self.workers.kill(index).map(Input::Closed));
        }
    }

    /// So many machines that are up, with consecutive numbers.
    fn some_machines(&self, count: u32) -> Result<Vec<usize>> {
        let machines = self.stores.machines.iter().enumerate();
        let up = Vec::from_iter(machines.filter(|it| !it.1.is_down).map(|it| it.0));
        let chosen = up.get(up.len() / 3..up.len() / 3 + count as usize);
        Ok(chosen.ok_or("at least a third of the machines must stay")?.to_vec())
    }

    fn job_events(&self, first: u64) -> Vec<status::Event> {
        let job = self.driver.as_ref().and_then(|driver| driver.job);
        job.map(|job| self.leader.events(job, first)).unwrap_or_default()
    }

    fn committed(&self) -> u64 {
        self.driver.as_ref().map_or(0, |driver| driver.committed)
    }

    fn run_steps(&mut self, steps: u64) -> Result<()> {
        let until = self.committed() + steps;
        self.run_until(|rig| rig.committed() >= until)
    }

    fn run_for(&mut self, time_ms: u64) -> Result<()> {
        (0..time_ms / stencil_controller::TICK_MS).try_for_each(|_| self.tick())
    }

    fn run_until(&mut self, is_over: impl Fn(&Self) -> bool) -> Result<()> {
        let end_ms = self.now_ms + EVENT_MS_MAX;
        while self.now_ms < end_ms {
            self.tick()?;
            if is_over(self) {
                return Ok(());
            }
        }
        Err(format!("it was not over after {} s of virtual time", EVENT_MS_MAX / 1000).into())
    }
}
