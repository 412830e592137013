//! The MPI calls. Each `pub fn` in these modules is one: `comm_rank` is `MPI_Comm_rank`.
//!
//! After the state come the standard's parameters, under the standard's names, since Fortran can
//! pass them by keyword. Their types are those of [`arguments`](crate::arguments) and
//! [`handles`](crate::handles). Parameters that often go together are one tuple, of a type that is named here.
//! A comment says only what Stencil adds to the standard's definition.
#![allow(missing_docs, clippy::too_many_arguments)]

pub mod collectives;
pub mod communicators;
pub mod datatypes;
pub mod environment;
pub mod files;
pub mod messages;
pub mod reductions;
pub mod requests;
pub mod topologies;

use crate::arguments::{Array, Choice, OutChoice};
use crate::handles::{Comm, Datatype, Op};

/// A buffer, with the count and the datatype of its items.
type Sent = (Choice, i32, Datatype);
type Received = (OutChoice, i32, Datatype);
/// A buffer, with a count and a displacement for each peer.
type SentParts = (Choice, Array<i32>, Array<i32>, Datatype);
type ReceivedParts = (OutChoice, Array<i32>, Array<i32>, Datatype);
/// A reduction's input and output, their count and datatype, and its operator.
type Operands = (Choice, OutChoice, i32, Datatype, Op);
/// A peer, a tag and a communicator.
type PeerAndTag = (i32, i32, Comm);
/// The root of a collective, and its communicator.
type Root = (i32, Comm);
/// A count, and so many ranks.
type RankList = (i32, Array<i32>);

mod prelude {
    pub(super) use super::{
        Operands, PeerAndTag, RankList, Received, ReceivedParts, Root, Sent, SentParts,
    };
    pub(super) use crate::{Mpi, Result, arguments::*, constants::*, handles::*};
}
