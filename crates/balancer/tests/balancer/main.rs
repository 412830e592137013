//! The balancer, on a task-by-task model of a running job.

mod planners;
mod requirements;
mod run;
mod sickness;
mod study;
mod world;
