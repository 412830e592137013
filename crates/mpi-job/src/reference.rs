//! Runs a program on this machine, with no cluster and no images.

use std::sync::Arc;
use std::time::Instant;

use stencil_mpi_rank::shared::{Order, Round};

use crate::failure::Failure;
use crate::host::Host;
use crate::process::Process;
use crate::relay::Relay;
use crate::{Program, output, pace};

/// Runs `program` to its end, and shows what it prints. It defines what a cluster must give.
pub fn run_reference(program: Program) -> Result<(), String> {
    run(program).map_err(|failure| failure.message)
}

fn run(program: Program) -> Result<(), Failure> {
    let host = Arc::new(Host::new(program)?);
    let processes =
        (0..host.program.ranks).map(|rank| Process::start(&host, rank, &[], &Default::default()));
    let mut processes = processes.collect::<Result<Vec<_>, _>>()?;
    let (round, budget, attempt) = (Round::first(0), pace::BUDGET_FIRST, Order::REFERENCE);
    let mut order = Order { action: Order::RUN, round, budget, attempt, ..Order::default() };
    processes.iter_mut().try_for_each(|process| process.open_files(order))?;
    loop {
        let began = Instant::now();
        let ranks = (vec![None; processes.len()], processes.iter_mut().map(Some));
        let outcome = Relay::new(host.segment(), ranks, None).run(order, |_| {});
        let ran = began.elapsed();
        for process in &mut processes {
            process.take_record(&mut Default::default())?;
            output::show(&process.streams.take(ran)?)?;
        }
        if outcome? {
            return Ok(());
        }
        order.round = Round::first(order.round.iteration() + 1);
        order.budget = pace::next_budget(order.budget, ran, ran, pace::ITERATION);
    }
}
