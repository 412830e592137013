//! The balancer, on a task-by-task model of a running job.

mod requirements;
mod run;
mod study;
mod world;
