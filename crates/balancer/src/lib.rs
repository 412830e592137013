//! Moves partitions so that every rank takes the same wall-clock time for an iteration.
//!
//! The [`Balancer`] belongs to the leader, does no I/O, and is deterministic. It works in five
//! steps, each in its own module:
//!
//! 1. `window` compares the ranks' task time over the same iterations, from the reports that they
//!    send anyway. An even job never gets beyond this step.
//! 2. `sample` collects what each partition costs, once an imbalance has lasted long enough.
//! 3. `speed` separates slow machines from costly partitions.
//! 4. `plan` hands compact groups of partitions from the busiest ranks to those with room.
//! 5. `policy` makes the patch if it saves more time than it takes, and `trial` undoes it if the
//!    job has become slower.
//!
//! `journal/refining-balancer.md` has the measurements behind the design and its constants.

mod plan;
mod policy;
mod sample;
mod speed;
mod trial;
mod window;

pub use policy::{Advice, Balancer, Situation};
