//! Moves partitions so that every rank takes the same wall-clock time for an iteration.
//!
//! The [`Balancer`] belongs to the leader, does no I/O, and is deterministic. It works in these
//! steps, each in its own module:
//!
//! 1. `window` compares the ranks' task time over the same iterations, from the reports that they
//!    send anyway. An even job never gets beyond this step.
//! 2. `policy` asks what each partition costs, once an imbalance has lasted long enough.
//! 3. `plan` turns the answers into plans, away from the leader's thread. For that,
//!    `speed` separates slow machines from costly partitions, `model` predicts each rank's time, and
//!    `refine` hands groups of partitions from the busiest ranks to those with room. Where
//!    partitions are few and long, `dataflow` simulates several such placements to choose one.
//! 4. `policy` makes the best patch if it saves more time than `stall` expects it to take, and
//!    `trial` undoes it if the job has become slower. `retreat` does if the moved tasks have.
//!
//! Beside that, `selection` chooses the sick machines that get no work at all. Its choices go through
//! steps 3 and 4 too, and are mostly carried out when the job pauses for a checkpoint.
//!
//! `journal/refining-balancer.md`, `journal/placing-by-measurement.md` and
//! `journal/placing-by-cost.md` have the measurements behind the design and its constants.

mod dataflow;
mod model;
mod plan;
mod policy;
mod refine;
mod retreat;
mod selection;
mod shares;
mod situation;
mod speed;
mod stall;
mod trial;
mod window;

pub use plan::Planner;
pub use policy::{Advice, Balancer};
pub use situation::Situation;
