//! A made-up cluster and job.

use std::net::{Ipv4Addr, SocketAddr};

use bytes::Bytes;
use stencil_model::*;
use stencil_protocol::client::JobSpec;
use stencil_protocol::node::{Hello, WorkerProcess};
use stencil_protocol::status::{Process, Role};
use stencil_protocol::worker::WorkerInfo;
use stencil_protocol::{Incarnation, MachineName, WorkerName};

use crate::Controller;

const STAGES: u32 = 4;

/// A controller that has no process, folder or address.
pub fn controller() -> Controller {
    Controller::new(Process {
        role: Role::Controller,
        machine: MachineName("controller".into()),
        pid: 0,
        data_dir: String::new(),
        leader: false,
        address: String::new(),
        index: None,
        cores: None,
        job: None,
    })
}

pub(crate) fn machine_name(machine: u32) -> MachineName {
    MachineName(format!("m{machine}"))
}

pub(crate) fn address(machine: u32, port: u16) -> SocketAddr {
    (Ipv4Addr::from(0x0a00_0000 + machine), port).into()
}

pub(crate) fn worker(machine: u32, index: u32, incarnation: u64) -> WorkerInfo {
    WorkerInfo {
        name: WorkerName { machine: machine_name(machine), index },
        incarnation: Incarnation(incarnation),
        address: address(machine, 1 + index as u16),
        cores: 8,
        memory_bytes: 1 << 35,
    }
}

pub(crate) fn process(worker: &WorkerInfo) -> WorkerProcess {
    WorkerProcess { index: worker.name.index, incarnation: worker.incarnation, pid: 0 }
}

pub(crate) fn node(machine: u32, workers: Vec<WorkerProcess>) -> Hello {
    Hello {
        machine: machine_name(machine),
        incarnation: Incarnation(0),
        store: address(machine, 0),
        pid: 0,
        data_dir: String::new(),
        workers,
        packs: Vec::new(),
        drivers: Vec::new(),
    }
}

pub(crate) fn spec(name: &str) -> JobSpec {
    JobSpec {
        name: name.into(),
        workers: None,
        spares: 0,
        iterations: None,
        checkpoint_every_ms: Some(3_600_000),
        work_lost_max_ms: Some(3_600_000),
        templates: true,
        balance: true,
        placement: Default::default(),
        // Stand-in drivers send no heartbeats.
        driver_grace_ms: Some(u64::MAX),
        record_page_bytes: stencil_protocol::record::PAGE_BYTES,
        submission: None,
    }
}

/// Declares a grid of this many tiles, with a field and a kernel.
pub(crate) fn preamble(rows: u32, columns: u32) -> Vec<Statement> {
    let grid = Grid { periodic: vec![true; 2], ..Grid::new(&[rows, columns]) };
    let field = Field::new("u", Layout::List(Dtype::F64));
    let kernel =
        KernelSpec { name: "step".into(), source: KernelSource::Builtin, config: Bytes::new() };
    let add = (0..rows * columns).map(PartitionId).collect();
    let changes = [
        Change::Declare(Declaration::Topology(Topology::Grid(grid))),
        Change::Edit(Edit { add, ..Edit::default() }),
        Change::Declare(Declaration::Field(field)),
        Change::Declare(Declaration::Kernel(kernel)),
    ];
    changes.map(Statement::Change).into()
}

/// Four stages with halos, and a reduction that steers the fourth iteration after it.
pub(crate) fn iteration(number: u64) -> Statement {
    let stage = |stage| Launch {
        writes: vec![FieldId(0)],
        halos: vec![Channel { field: FieldId(0), topology: TopologyId(0) }],
        params: vec![Operand::Arg(0), Operand::Arg(1)],
        reductions: (stage == STAGES).then_some((Reduce::Sum, Register(0))).into_iter().collect(),
        ..Launch::default()
    };
    let body = Body { ops: (1..=STAGES).map(stage).map(Op::Launch).collect(), registers: 1 };
    let time = Arg::Literal(number.into());
    let steering = number.checked_sub(4).map_or(time, |earlier| Arg::Value(ValueId(earlier)));
    Statement::Block(Block {
        body,
        args: vec![time, steering],
        ends_iteration: true,
        ..Block::default()
    })
}
