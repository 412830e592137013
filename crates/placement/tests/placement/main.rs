//! Placement, seen from outside: what members are told, and what that costs.

mod balance;
mod dataflow;
mod jobs;
mod layout;
mod network;
mod plans;
mod rebuild;
mod run;
