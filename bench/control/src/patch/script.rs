//! The job that is patched: a grid, and a step of four stages that each exchange halos.

use stencil_model::{
    Block, Body, Change, Channel, Declaration, Dtype, Edit, Field, FieldId, Grid, KernelSource,
    KernelSpec, Launch, Layout, Op, PartitionId, Registry, Statement, Task, Topology, TopologyId,
};

const KERNEL: &str = "nothing";
const STAGES: usize = 4;

pub fn kernels() -> Registry {
    let mut kernels = Registry::default();
    kernels.add(KERNEL, |_: &mut Task<'_>| Ok(()));
    kernels
}

/// A grid that is nearly square, with land at the end of its last row.
pub fn declarations(partitions: u32) -> Vec<Statement> {
    let columns = partitions.isqrt();
    let grid = Grid::new(&[partitions.div_ceil(columns), columns]);
    let layout = Layout::Array { dtype: Dtype::U64, shape: vec![1] };
    let kernel = KernelSpec {
        name: KERNEL.into(),
        source: KernelSource::Builtin,
        config: Default::default(),
    };
    let changes = [
        Change::Declare(Declaration::Topology(Topology::Grid(grid))),
        Change::Edit(Edit { add: (0..partitions).map(PartitionId).collect(), ..Edit::default() }),
        Change::Declare(Declaration::Field(Field::new("state", layout))),
        Change::Declare(Declaration::Kernel(kernel)),
    ];
    changes.map(Statement::Change).into()
}

pub fn step() -> Statement {
    let (field, topology) = (FieldId(0), TopologyId(0));
    let halos = vec![Channel { field, topology }];
    let stage = Op::Launch(Launch { writes: vec![field], halos, ..Launch::default() });
    let body = Body { ops: vec![stage; STAGES], registers: 0 };
    Statement::Block(Block { body, args: Vec::new(), ends_iteration: true, ..Block::default() })
}
