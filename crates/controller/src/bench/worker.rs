//! A worker that follows the protocol and finishes every order at once.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use stencil_model::{PartitionId, Scalar, ValueId};
use stencil_placement::Branch;
use stencil_protocol::worker::*;
use stencil_protocol::{Assignment, Position};

/// Each value is its own id, plus [`Self::bias`].
pub(crate) struct InstantWorker {
    pub info: WorkerInfo,
    pub assignment: Option<Assignment>,
    pub partitions: BTreeSet<PartitionId>,
    pub bias: u64,
    done: Position,
    is_root: bool,
    /// Of each installed template.
    registers: BTreeMap<usize, u32>,
    unlogged: BTreeMap<ValueId, Scalar>,
}

impl InstantWorker {
    pub fn new(info: WorkerInfo) -> Self {
        let (partitions, done, registers, unlogged) = Default::default();
        Self {
            info,
            assignment: None,
            partitions,
            bias: 0,
            done,
            is_root: false,
            registers,
            unlogged,
        }
    }

    pub fn hello(&self) -> FromWorker {
        let assigned = self.assignment.map(|assignment| (assignment, self.done));
        FromWorker::Hello(Box::new(Hello {
            round_trip_us: 0,
            dedicated_to: None,
            worker: self.info.clone(),
            builtins: Vec::new(),
            assigned,
        }))
    }

    /// Its answers to a message.
    pub fn answer(&mut self, message: ToWorker) -> Vec<FromWorker> {
        let mut answers = Vec::new();
        match message {
            ToWorker::Welcome(_) => {
                answers.extend(self.report(self.unlogged.clone().into_iter().collect()));
            }
            ToWorker::Join(join) => {
                *self = Self { bias: self.bias, ..Self::new(self.info.clone()) };
                (self.assignment, self.done) = (Some(join.assignment), join.position);
                self.registers = join.templates.iter().map(|t| t.registers).enumerate().collect();
            }
            ToWorker::Grant(grant) => {
                assert_eq!(
                    (Some(grant.assignment), grant.from),
                    (self.assignment, self.done),
                    "a gap in grants"
                );
                self.unlogged = self.unlogged.split_off(&grant.values_logged);
                let mut values = Vec::new();
                for entry in grant.entries {
                    answers.extend(self.obey(grant.assignment, entry, &mut values));
                }
                self.unlogged.extend(values.iter().copied());
                self.done = grant.until;
                answers.extend(self.report(values));
            }
            ToWorker::Leave(assignment) => {
                self.assignment = self.assignment.filter(|&held| held != assignment)
            }
            ToWorker::Explain(assignment) => {
                answers.push(FromWorker::Waits(assignment, Vec::new()))
            }
            ToWorker::NotLeader(_)
            | ToWorker::Measure(..)
            | ToWorker::Probe(_)
            | ToWorker::Pull(..)
            | ToWorker::Ping
            | ToWorker::TestLink { .. }
            | ToWorker::Trace { .. } => {}
        }
        answers
    }

    fn obey(
        &mut self,
        assignment: Assignment,
        entry: Entry,
        values: &mut Vec<(ValueId, Scalar)>,
    ) -> Option<FromWorker> {
        match entry.order {
            Order::Install(id, template) => {
                _ = self.registers.insert(id.index(), template.registers)
            }
            Order::Instantiate(instance) if self.is_root => {
                let registers = match &instance.plan {
                    Plan::Installed(id) => self.registers[&id.index()],
                    Plan::Once(template) => template.registers,
                };
                let ids = (instance.first_value.0..).take(registers as usize);
                values.extend(ids.map(|id| (ValueId(id), Scalar::from(id + self.bias))));
            }
            Order::Patch(patch) => {
                self.partitions
                    .extend(patch.share.arrivals.iter().map(|arrival| arrival.partition));
                patch
                    .share
                    .departures
                    .iter()
                    .for_each(|(gone, _)| _ = self.partitions.remove(gone));
                if let Some(branch) = patch.share.branch {
                    self.is_root = matches!(branch, Branch::Inside { parent: None, .. });
                }
            }
            Order::Fetch(_, named) => {
                let partitions = named.unwrap_or_else(|| self.partitions.iter().copied().collect());
                let pieces = partitions.into_iter().map(|p| (p, Bytes::new())).collect();
                return Some(FromWorker::Fetched {
                    assignment,
                    position: entry.position,
                    pieces,
                    is_last: true,
                });
            }
            Order::Declare(_)
            | Order::Instantiate(_)
            | Order::Upload(..)
            | Order::Checkpoint(_) => {}
        }
        None
    }

    fn report(&self, values: Vec<(ValueId, Scalar)>) -> Option<FromWorker> {
        let (done, state_bytes) = (self.done, 1024 * self.partitions.len() as u64);
        Some(FromWorker::Report(Report {
            assignment: self.assignment?,
            done,
            values,
            busy_us: done.0,
            ungranted_us: 0,
            state_bytes,
        }))
    }
}
