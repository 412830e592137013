//! The statements that a driver's calls become.

use std::sync::Arc;

use stencil_client::model::*;
use stencil_client::{Job, Launch, Result};
use stencil_programs::{Call, record};

fn statements(driver: impl FnOnce(&mut Job, Launch) -> Result<()>) -> Vec<Statement> {
    let mut kernels = Registry::default();
    kernels.add("nothing", |_: &mut Task<'_>| Ok(()));
    let calls = record(Arc::new(kernels), |mut job| {
        job.grid(Grid::new(&[10]))?;
        let launch = Launch::new(job.builtin("nothing")?).reduce(Reduce::Sum);
        driver(&mut job, launch)?;
        job.finish()
    });
    let issued = |call| if let Call::Issue(statement) = call { Some(statement) } else { None };
    calls.unwrap().into_iter().filter_map(issued).collect()
}

fn blocks(driver: impl FnOnce(&mut Job, Launch) -> Result<()>) -> Vec<Block> {
    let block =
        |statement| if let Statement::Block(block) = statement { Some(block) } else { None };
    statements(driver).into_iter().filter_map(block).collect()
}

#[test]
fn the_same_calls_make_the_same_body_whatever_their_scalars() {
    let blocks = blocks(|job, launch| {
        let mut last = stencil_client::Param::from(0.0);
        for step in [1.0, 0.0, 2.0, 2.0] {
            last = job.launch(&launch.clone().param(step).param(2.0).param(last))?[0].into();
            job.end_iteration()?;
        }
        Ok(())
    });
    assert_eq!(blocks.len(), 4);
    assert!(blocks.iter().all(|block| block.body == blocks[0].body));
    assert_eq!(blocks[3].args[2], Arg::Value(ValueId(2)));
}

#[test]
fn only_reading_a_value_of_the_open_block_cuts_it() {
    let blocks = blocks(|job, launch| {
        let first = job.launch(&launch)?[0];
        job.read(first)?;
        job.launch(&launch)?;
        job.read(first)?;
        job.launch(&launch)?;
        job.end_iteration()
    });
    let shapes: Vec<_> =
        blocks.iter().map(|block| (block.body.ops.len(), block.ends_iteration)).collect();
    assert_eq!(shapes, [(1, false), (2, true)]);
}

#[test]
fn a_long_block_is_cut_but_never_inside_a_loop() {
    let blocks = blocks(|job, launch| {
        (0..1500).try_for_each(|_| job.launch(&launch).map(drop))?;
        job.begin_repeat()?;
        (0..1500).try_for_each(|_| job.launch(&launch).map(drop))?;
        job.end_repeat(1.0, 1)?;
        job.launch(&launch).map(drop)
    });
    let lengths: Vec<_> = blocks.iter().map(|block| block.body.ops.len()).collect();
    assert_eq!(lengths, [1024, 476 + 1502, 1]);
}

#[test]
fn a_large_upload_goes_in_chunks() {
    let statements = statements(|job, _| {
        let field = job.field("bytes", Layout::List(Dtype::U8))?;
        job.upload(field, (0..10).rev().map(|id| (PartitionId(id), vec![id as u8; 300_000])))
    });
    let chunk = |statement: &Statement| match statement {
        Statement::Upload(_, pieces) => Some(pieces.iter().map(|it| it.partition.0).collect()),
        _ => None,
    };
    let chunks: Vec<Vec<_>> = statements.iter().filter_map(chunk).collect();
    assert_eq!(chunks, [vec![0, 1, 2], vec![3, 4, 5], vec![6, 7, 8], vec![9]]);
}
