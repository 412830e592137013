//! Measures what a driver pays for an iteration of four launches, whatever the partition count.
//!
//! Run it with `cargo run --release -p stencil-client --example issue_cost`.

use std::time::Instant;

use stencil_client::model::*;
use stencil_client::protocol::client::{FromDriver, Progress, ToDriver};
use stencil_client::{Backend, Job, Launch, Monitor, Result, Session};

const ITERATIONS: u32 = 500_000;

/// A real session, whose leader commits each batch as soon as it is encoded.
struct Instantly(Session);

impl Backend for Instantly {
    fn make_room(&mut self) -> Result<()> {
        while self.0.unsent() >= 64
            && let Some(message) = self.0.poll()
        {
            std::hint::black_box(stencil_net::Frame::encode(&message).ok());
            if let FromDriver::Issue(first, statements) = message {
                let committed = StatementId(first.0 + statements.len() as u64);
                let progress = Progress { accepted: committed, committed, ..Progress::default() };
                self.0.on_message(ToDriver::Progress(progress));
            }
        }
        Ok(())
    }

    fn issue(&mut self, statement: Statement) -> Result<()> {
        self.0.issue(statement);
        Ok(())
    }

    fn read(&mut self, _: ValueId) -> Result<Scalar> {
        Ok(Scalar::default())
    }

    fn fetch(&mut self, _: Selection) -> Result<Pieces> {
        Ok(Pieces::new())
    }

    fn wait(&mut self) -> Result<()> {
        Ok(())
    }

    fn fail(&mut self, _: String) {}

    fn monitor(&self) -> Monitor {
        Monitor::default()
    }

    fn builtins(&self) -> Option<Vec<String>> {
        None
    }
}

fn main() -> Result<()> {
    for tiles in [[8, 5], [200, 120], [2000, 1200]] {
        let mut session = Session::default();
        session.on_opened(Default::default());
        let mut job = Job::over(Box::new(Instantly(session)));
        let grid = job.grid(Grid::new(&tiles))?;
        let (field, kernel) = (job.array("field", Dtype::F64, &[1])?, job.builtin("any")?);
        let start = Instant::now();
        for _ in 0..ITERATIONS {
            for stage in 0..4_u64 {
                job.launch(&Launch::new(kernel).writes(field).halos(field, grid).param(stage))?;
            }
            job.end_iteration()?;
        }
        let (partitions, each) = (job.structure().partitions().len(), start.elapsed() / ITERATIONS);
        println!("{partitions:>9} partitions: {each:.2?} an iteration");
    }
    Ok(())
}
