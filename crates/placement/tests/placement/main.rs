//! Placement, seen from outside: what ranks are told, and what that costs.

mod jobs;
mod layout;
mod plans;
mod rebuild;
