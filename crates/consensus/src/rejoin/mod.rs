//! The rules that let any disk be empty or an old copy: who may vote, and when a promise counts.
//!
//! They do no I/O and read no clock. They are public so that the simulator can run them
//! (`testing/sim/tests/sim/commit_rules.rs`). `journal/old-disks.md` and `journal/witnesses.md`
//! have the arguments.

#![allow(missing_docs, reason = "only the simulator uses them from outside")]

mod admission;
mod catch_up;
mod founding;
mod history;
mod tally;
mod witness_list;

pub use admission::{PeerReports, Report};
pub use catch_up::CatchUpPoint;
pub use founding::{Founding, Standing};
pub use history::{History, Position};
pub use tally::{Certificate, Promise, Tally, VoterSet};
pub use witness_list::{WitnessList, WitnessLists, WitnessReplies};
