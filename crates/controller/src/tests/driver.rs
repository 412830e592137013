//! A scripted driver, which checks that what it hears is never taken back.

use stencil_model::{PartitionId, Statement, StatementId, ValueId};
use stencil_protocol::client::*;

use super::world::World;
use crate::{ConnId, Outgoing};
use stencil_fixtures as fixtures;

pub struct Driver {
    pub conn: ConnId,
    key: RetryKey,
    spec: JobSpec,
    /// Once it has opened its job.
    pub claim: Option<Claim>,
    pub issued: Vec<Statement>,
    blocks: u64,
    pub progress: Progress,
    pub values: u64,
    pub fetched: Vec<PartitionId>,
    pub fetches_done: u32,
    pub record: bytes::BytesMut,
    pub notices: Vec<String>,
    pub refusal: Option<Refusal>,
    pub outcome: Option<Outcome>,
    pub input_check: Option<(u64, Vec<(String, stencil_model::files::Version)>)>,
    /// Whether it ignores what it is sent.
    pub is_deaf: bool,
}

impl Driver {
    /// Opens a job, and declares a grid of this many rows of four tiles.
    pub fn open(world: &mut World, spec: JobSpec, rows: u32) -> Self {
        Self::start(world, spec, rows, false)
    }

    pub fn start(world: &mut World, spec: JobSpec, rows: u32, is_deaf: bool) -> Self {
        let mut driver = Self {
            conn: ConnId(0),
            key: RetryKey(world.fresh().into()),
            spec,
            claim: None,
            issued: fixtures::preamble(rows, 4),
            blocks: 0,
            progress: Progress::default(),
            values: 0,
            fetched: Vec::new(),
            fetches_done: 0,
            record: Default::default(),
            notices: Vec::new(),
            refusal: None,
            outcome: None,
            input_check: None,
            is_deaf,
        };
        driver.connect(world);
        driver
    }

    pub fn connect(&mut self, world: &mut World) {
        let open = || Request::Open(self.key, self.spec.clone());
        self.conn = world.send(self.claim.clone().map_or_else(open, Request::Reconnect));
        match world.reply(self.conn) {
            // A real driver catches up by itself, and hears only of the values after those.
            Some(Reply::Opened(Opened { job, past, .. })) => {
                self.claim = Some(Claim { job, driver: self.key, name: self.spec.name.clone() });
                self.progress.accepted = self.progress.accepted.max(past.logged);
                self.values = self.values.max(past.end.value.0);
            }
            Some(Reply::Refused(refusal)) => return self.refusal = Some(refusal),
            other => panic!("unexpected: {other:?}"),
        }
        let first = self.progress.accepted;
        self.say(world, FromDriver::Watch(ValueId(self.values)));
        let unlogged = self.issued.get(first.index()..).unwrap_or_default().to_vec();
        self.say(world, FromDriver::Issue(first, unlogged));
    }

    pub fn say(&mut self, world: &mut World, message: FromDriver) {
        world.controller.on_driver(self.conn, message);
        self.listen(world);
    }

    pub fn issue(&mut self, world: &mut World, statements: Vec<Statement>) {
        let first = self.next();
        self.issued.extend_from_slice(&statements);
        self.say(world, FromDriver::Issue(first, statements));
    }

    pub fn next(&self) -> StatementId {
        StatementId(self.issued.len() as u64)
    }

    pub fn iterate(&mut self, world: &mut World, count: u64) {
        self.blocks += count;
        self.issue(world, (self.blocks - count..self.blocks).map(fixtures::iteration).collect());
    }

    /// Issues an iteration every tick for this long.
    pub fn run(&mut self, world: &mut World, ms: u64) {
        for _ in 0..ms / crate::TICK_MS {
            if world.clients[&self.conn].1 {
                self.connect(world);
            }
            self.iterate(world, 1);
            world.run(crate::TICK_MS);
        }
        self.listen(world);
    }

    /// Finishes the job, and checks that every iteration was committed with its value.
    pub fn finish(&mut self, world: &mut World) {
        self.run(world, crate::TICK_MS);
        self.issue(world, vec![Statement::Finish]);
        world.run(5000);
        self.listen(world);
        assert_eq!(self.outcome, Some(Outcome::Finished));
        assert_eq!((self.progress.iterations.0, self.values), (self.blocks, self.blocks));
        let events = world.events(&self.spec.name);
        let committed =
            events.iter().filter(|e| e.kind == stencil_protocol::status::EventKind::Committed);
        assert!(committed.is_sorted_by(|a, b| a.iteration < b.iteration));
    }

    pub fn listen(&mut self, world: &mut World) {
        world.settle();
        for message in
            world.clients.get_mut(&self.conn).unwrap().0.drain(..).filter(|_| !self.is_deaf)
        {
            let Outgoing::Driver(message) = message else { panic!("unexpected: {message:?}") };
            match message {
                ToDriver::Progress(progress) => {
                    assert!(progress.committed >= self.progress.committed);
                    assert_eq!(progress.first_value.0, self.values);
                    for value in &progress.values {
                        assert_eq!(value.u64(), self.values);
                        self.values += 1;
                    }
                    self.progress = progress;
                }
                ToDriver::Fetched { slices, is_last: last, .. } => {
                    self.fetched.extend(slices.iter().map(|slice| slice.partition));
                    self.fetches_done += u32::from(last);
                }
                ToDriver::Record(_, bytes) => self.record.extend(bytes),
                ToDriver::Notice(text) => self.notices.push(text),
                ToDriver::Refused(refusal) => self.refusal = Some(refusal),
                ToDriver::Ended(outcome) => self.outcome = Some(outcome),
                ToDriver::CheckInputs(number, files) => self.input_check = Some((number, files)),
                ToDriver::Traffic(_)
                | ToDriver::Resources(_)
                | ToDriver::WantPage(_)
                | ToDriver::Files(_)
                | ToDriver::Controllers(_) => {}
            }
        }
    }

    pub fn has_heard(&self, text: &str) -> bool {
        self.notices.iter().any(|notice| notice.contains(text))
    }
}
