//! What a driver's calls mean, worked out by hand and run on the reference.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use stencil_client::model::{Arithmetic::*, *};
use stencil_client::{Error, FieldRef, Job, Launch, Misuse, TopologyRef, Value};

fn job() -> Job {
    let mut kernels = Registry::default();
    kernels.add("sum", |task: &mut Task<'_>| {
        let neighbours = task.halos.iter().flatten().map(|halo| halo.data.as_slice::<f64>()[0]);
        let own = &mut task.writes[0].as_mut_slice::<f64>()[0];
        *own += neighbours.chain(task.params.iter().map(|param| param.f64())).sum::<f64>();
        task.reductions.iter_mut().for_each(|reduction| reduction.add(*own));
        Ok(())
    });
    kernels.add("fail", |task: &mut Task<'_>| match task.partition.0 {
        0 => Ok(()),
        _ => panic!("out of range"),
    });
    Job::reference(Arc::new(kernels))
}

/// A row of partitions that hold one number each, and a launch that adds to it.
fn row(job: &mut Job, numbers: &[f64]) -> (FieldRef, TopologyRef, Launch) {
    let row = job.grid(Grid::new(&[numbers.len() as u32])).unwrap();
    let field = job.array("number", Dtype::F64, &[1]).unwrap();
    let pieces = (0..).zip(numbers).map(|(id, n)| (PartitionId(id), n.to_le_bytes().to_vec()));
    job.upload(field, pieces).unwrap();
    (field, row, Launch::new(job.builtin("sum").unwrap()).writes(field))
}

fn numbers(job: &mut Job, field: FieldRef) -> Vec<f64> {
    let number = |piece: &[u8]| f64::from_le_bytes(piece.try_into().unwrap());
    job.fetch(field).unwrap().iter().map(|(_, piece)| number(piece)).collect()
}

fn read(job: &mut Job, value: Value) -> f64 {
    job.read(value).unwrap().f64()
}

#[track_caller]
fn assert_misuse<T>(outcome: Result<T, Error>, words: &str) {
    let error = outcome.err().expect("the call is rejected");
    assert!(error.to_string().contains(words) && error.exit() as u8 == 2, "{error}");
}

#[test]
fn every_task_reads_the_state_from_before_its_launch() {
    // Enough partitions for the reference to use several threads.
    let mut job = job();
    let before: Vec<_> = (0..200).map(|n| f64::from(n * n)).collect();
    let (field, row, add) = row(&mut job, &before);
    job.launch(&add.halos(field, row)).unwrap();
    let near = |at: usize| before[at.saturating_sub(1)..200.min(at + 2)].iter().sum();
    assert_eq!(numbers(&mut job, field), (0..200).map(near).collect::<Vec<f64>>());
}

#[test]
fn a_subset_reads_from_outside_and_reduces_only_inside() {
    let mut job = job();
    let (field, row, add) = row(&mut job, &[1.0, 10.0, 100.0, 1000.0]);
    let subset = job.subset([1, 2, 9].map(PartitionId)).unwrap();
    let add = add.over(subset).halos(field, row).reduce(Reduce::Sum).reduce(Reduce::Min);
    let values = job.launch(&add).unwrap();
    assert_eq!([read(&mut job, values[0]), read(&mut job, values[1])], [1221.0, 111.0]);
    assert_eq!(numbers(&mut job, field), [1.0, 111.0, 1110.0, 1000.0]);
}

#[test]
fn a_partition_that_is_added_again_starts_afresh() {
    let mut job = job();
    let (field, row, add) = row(&mut job, &[1.0, 10.0, 100.0]);
    let add = add.halos(field, row);
    job.edit(Edit { remove: vec![PartitionId(1)], ..Edit::default() }).unwrap();
    job.launch(&add).unwrap();
    assert_eq!(numbers(&mut job, field), [1.0, 100.0]);
    job.add_partitions([PartitionId(1)]).unwrap();
    job.launch(&add).unwrap();
    assert_eq!(numbers(&mut job, field), [1.0, 101.0, 100.0]);
}

#[test]
fn values_pass_unread_within_and_between_blocks() {
    let mut job = job();
    let (field, _, add) = row(&mut job, &[1.0, 2.0]);
    let total = job.launch(&add.clone().reduce(Reduce::Sum)).unwrap()[0];
    let square = job.compute(Multiply, total, total).unwrap();
    job.end_iteration().unwrap();
    let less = job.compute(Subtract, square, 0.5).unwrap();
    job.launch(&add.param(total).param(less)).unwrap();
    assert_eq!(numbers(&mut job, field), [12.5, 13.5]);
}

#[test]
fn nested_loops_carry_variables() {
    let mut job = job();
    let (field, _, add) = row(&mut job, &[0.0]);
    let count_up = |job: &mut Job, variable| {
        let before = job.get(variable)?;
        let after = job.compute(Add, before, 1.0)?;
        job.assign(variable, after).map(|()| (before, after))
    };
    let (outer, rounds) = (job.variable(0.0).unwrap(), job.variable(0.0).unwrap());
    let at_first = job.get(rounds).unwrap();
    job.end_iteration().unwrap();
    job.repeat(4, |job, _| {
        let (_, i) = count_up(job, outer)?;
        let inner = job.variable(0.0)?;
        job.repeat(4, |job, _| {
            count_up(job, rounds)?;
            let (before, j) = count_up(job, inner)?;
            job.launch(&add.clone().param(before))?;
            job.compute(Equal, i, j)
        })?;
        job.compute(Equal, i, 4.0)
    })
    .unwrap();
    job.end_iteration().unwrap();
    let at_last = job.get(rounds).unwrap();
    assert_eq!([read(&mut job, at_first), read(&mut job, at_last)], [0.0, 1.0 + 2.0 + 3.0 + 4.0]);
    assert_eq!(numbers(&mut job, field), [1.0 + 3.0 + 6.0]);
}

#[test]
fn a_break_skips_the_rest_of_its_loop_and_of_the_scopes_inside_that() {
    let mut job = job();
    let (field, _, add) = row(&mut job, &[0.0]);
    let (count, mut history) = (job.variable(0.0).unwrap(), None);
    job.repeat(9, |job, outer| {
        // Its limit holds for each time that it runs, not for all together.
        job.repeat(3, |job, inner| {
            let before = job.get(count)?;
            let after = job.compute(Add, before, 1.0)?;
            job.assign(count, after)?;
            let is_large = job.compute(Less, 6.0, after)?;
            job.when(is_large, |job| job.break_if(outer, 1.0))?;
            let half = job.compute(Divide, after, 2.0)?;
            let whole = job.compute(Floor, half, half)?;
            let is_even = job.compute(Equal, half, whole)?;
            job.break_if(inner, is_even)?;
            history = Some(job.record(after, 3)?);
            Ok(0.0)
        })?;
        job.launch(&add.clone().param(10.0))?;
        Ok(0.0)
    })
    .unwrap();
    assert_eq!(job.read_history(&history.unwrap()).unwrap(), [1.0, 3.0, 5.0].map(Into::into));
    assert_eq!(numbers(&mut job, field), [30.0]);
}

#[test]
fn what_a_branch_makes_cannot_be_used_after_it() {
    let (mut job, mut made) = (job(), None);
    job.when(1.0, |job| {
        made = Some((job.compute(Copy, 1.0, 1.0)?, job.variable(1.0)?, job.record(1.0, 0)?));
        Ok(())
    })
    .unwrap();
    let (value, variable, history) = made.unwrap();
    assert_misuse(job.read(value), "this value was made in a branch");
    assert_misuse(job.compute(Add, value, 1.0), "this value was made in a branch");
    assert_misuse(job.get(variable), "this variable was made in a branch");
    assert_misuse(job.break_if(value.scope().unwrap(), 1.0), "this loop has ended");
    assert_misuse(job.read_history(&history), "all but the first 0 were dropped");
    assert_misuse(job.record(1.0, 10_001), "at most 10000 values");
}

#[test]
fn a_loop_that_never_ends_fails_the_job() {
    let mut job = job();
    job.end_iteration().unwrap();
    job.repeat(7, |job, _| job.compute(Less, 2.0, 1.0)).unwrap();
    let expected = Failure::NotConverged { iteration: Iteration(1), rounds: 7 };
    assert!(matches!(job.wait(), Err(Error::Failed(failure)) if failure == expected));
    assert_eq!(job.finish().unwrap_err().exit() as u8, 1, "it stays failed");
}

#[test]
fn a_failure_names_the_lowest_partition_that_failed() {
    let mut job = job();
    job.grid(Grid::new(&[100])).unwrap();
    let fail = job.builtin("fail").unwrap();
    job.launch(&Launch::new(fail)).unwrap();
    let message = job.end_iteration().unwrap_err().to_string();
    assert_eq!(
        message,
        "kernel `fail` in partition 1 at iteration 0 failed: it panicked: out of range"
    );
}

#[test]
fn a_rejected_call_says_how_to_fix_it_and_changes_nothing() {
    let (mut job, mut other) = (job(), job());
    let (field, _, add) = row(&mut job, &[1.0]);
    let (foreign, _, foreign_add) = row(&mut other, &[1.0]);
    let foreign_value = other.compute(Copy, 1.0, 1.0).unwrap();
    assert_misuse(job.builtin("smu"), "use one of [fail, sum]");
    assert_misuse(job.launch(&foreign_add), "this kernel belongs to another job");
    assert_misuse(job.launch(&add.clone().reads(foreign)), "this field belongs to another job");
    assert_misuse(job.launch(&add.clone().param(5.0).param(foreign_value)), "this value belongs");
    assert_misuse(job.launch(&add.clone().writes(field)), "writes `number` twice");
    assert_misuse(job.masked_grid(Grid::new(&[2, 2]), &[true]), "the grid has 4 tiles");
    assert_misuse(job.grid(Grid::new(&[60_000; 2])), "a grid of 3600000000 tiles");
    assert_misuse(job.upload(field, vec![(PartitionId(0), vec![0; 8]); 2]), "listed twice");
    assert_misuse(job.fetch_from(field, &[PartitionId(4)]), "partition 4 is not in the job");
    assert_misuse(job.end_repeat(1.0, 1), "no repeat loop to end");

    job.begin_repeat().unwrap();
    let total = job.launch(&add.param(1.0).reduce(Reduce::Sum)).unwrap()[0];
    assert_misuse(job.read(total), "inside a repeat loop");
    assert_misuse(job.fetch(field), "cannot fetch inside");
    assert_misuse(job.graph(), "cannot declare something inside");
    assert_misuse(job.end_iteration(), "cannot end an iteration inside");
    assert_misuse(job.finish(), "cannot finish inside");
    job.end_repeat(total, 1).unwrap();

    assert_eq!(numbers(&mut job, field), [2.0]);
    job.finish().unwrap();
    assert_eq!(read(&mut job, total), 2.0, "values outlive the job");
    assert!(matches!(job.end_iteration(), Err(Error::Misuse(Misuse::Closed))));
}

#[test]
fn an_interrupted_upload_is_made_whole_or_not_at_all() {
    for (interrupts, wanted) in [(0..1, Some(0)), (1..2, Some(7)), (1..3, None)] {
        let mut job = job();
        job.grid(Grid::new(&[3])).unwrap();
        let field = job.array("bytes", Dtype::U8, &[1 << 20]).unwrap();
        let calls = AtomicU32::new(0);
        job.set_interrupt(Arc::new(move || {
            // The hook is called at most twenty times a second, and so now before each part.
            std::thread::sleep(Duration::from_millis(60));
            interrupts.contains(&calls.fetch_add(1, Relaxed))
        }));
        let outcome = job.upload(field, (0..3).map(|id| (PartitionId(id), vec![7; 1 << 20])));
        assert!(matches!(outcome, Err(Error::Interrupted)));
        let items = job.fetch(field).ok().map(|all| Vec::from_iter(all.iter().map(|it| it.1[0])));
        assert_eq!(items, wanted.map(|item| vec![item; 3]));
    }
}

#[test]
fn code_that_no_message_could_bring_to_a_new_worker_is_refused() {
    let (mut job, zeros) = (job(), bytes::Bytes::from(vec![0; 32 << 20]));
    let hashes = Vec::from_iter((0..28).map(|n| job.ship(zeros.slice(n..)).unwrap()));
    assert_misuse(job.ship(zeros.slice(28..)), "over 896 MiB");
    job.ship(zeros.clone()).unwrap();
    job.discard(vec![hashes[0]]).unwrap();
    job.ship(zeros.slice(28..)).unwrap();
}
