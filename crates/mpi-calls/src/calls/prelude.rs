//! What each module of calls uses.

pub(super) use crate::{Mpi, Result, arguments::*, constants::*, handles::*};

/// Declares tuples. The bindings take the names of their members from here.
macro_rules! tuples {
    ($($(#[$doc:meta])* $name:ident { $($member:ident: $type:ty),* })*) => {
        $($(#[$doc])* pub type $name = ($($type),*);)*
    };
}

tuples! {
    /// A buffer, with the count and the datatype of its items.
    Sent { buf: Choice, count: i32, datatype: Datatype }
    Received { buf: OutChoice, count: i32, datatype: Datatype }
    Broadcast { buffer: OutChoice, count: i32, datatype: Datatype }
    /// The same, in a call that has both.
    SendBuf { sendbuf: Choice, sendcount: i32, sendtype: Datatype }
    RecvBuf { recvbuf: OutChoice, recvcount: i32, recvtype: Datatype }
    /// A buffer, with a count and a displacement for each peer.
    Scattered { sendbuf: Choice, sendcounts: Array<i32>, displs: Array<i32>, sendtype: Datatype }
    Gathered { recvbuf: OutChoice, recvcounts: Array<i32>, displs: Array<i32>, recvtype: Datatype }
    /// The same, in a call that has both.
    SendParts { sendbuf: Choice, sendcounts: Array<i32>, sdispls: Array<i32>, sendtype: Datatype }
    RecvParts { recvbuf: OutChoice, recvcounts: Array<i32>, rdispls: Array<i32>, recvtype: Datatype }
    /// The same, with a datatype for each peer.
    SendTyped { sendbuf: Choice, sendcounts: Array<i32>, sdispls: Array<i32>, sendtypes: Array<Datatype> }
    RecvTyped { recvbuf: OutChoice, recvcounts: Array<i32>, rdispls: Array<i32>, recvtypes: Array<Datatype> }
    /// A reduction's input and output, their count and datatype, and its operator.
    Operands { sendbuf: Choice, recvbuf: OutChoice, count: i32, datatype: Datatype, op: Op }
    /// The other end of a message.
    Dest { dest: i32, tag: i32, comm: Comm }
    Source { source: i32, tag: i32, comm: Comm }
    /// Both halves of `MPI_Sendrecv`.
    SendHalf { sendbuf: Choice, sendcount: i32, sendtype: Datatype, dest: i32, sendtag: i32 }
    RecvHalf { recvbuf: OutChoice, recvcount: i32, recvtype: Datatype, source: i32, recvtag: i32, comm: Comm }
    /// A communicator, and how a call selects the members of a new one.
    ByGroup { comm: Comm, group: Group, tag: i32 }
    ByType { comm: Comm, split_type: i32, key: i32, info: Info }
    /// The program's arguments, which only C passes.
    Words { argc: OnlyInC, argv: OnlyInC }
    /// The root of a collective, and its communicator.
    Root { root: i32, comm: Comm }
    /// A group, a count, and so many of its ranks, or ranges of them.
    RankList { group: Group, n: i32, ranks: Array<i32> }
    RangeList { group: Group, n: i32, ranges: Ranges }
    /// The same, in a call that has two groups.
    FirstRanks { group1: Group, n: i32, ranks1: Array<i32> }
    SecondRanks { group2: Group, ranks2: OutArray<i32> }
    /// A count, and so many requests.
    Requests { count: i32, array_of_requests: OutArray<Request> }
    /// The same, in `MPI_Waitsome`, and the count and the indexes of those that it completes.
    Awaited { incount: i32, array_of_requests: OutArray<Request> }
    Completed { outcount: Out<i32>, array_of_indices: OutIndexes, array_of_statuses: OutArray<Status> }
    /// Whether all requests are complete, and their statuses.
    Tested { flag: Out<Flag>, array_of_statuses: OutArray<Status> }
    /// A rank's neighbours in a graph.
    Sources { indegree: i32, sources: Array<i32>, sourceweights: Array<i32> }
    Destinations { outdegree: i32, destinations: Array<i32>, destweights: Array<i32> }
    /// The axes of a grid, as a call reads them and as one writes them.
    Axes { ndims: i32, dims: Array<i32>, periods: Array<Flag>, reorder: Flag }
    OutAxes { maxdims: i32, dims: OutArray<i32>, periods: OutArray<Flag> }
    /// The room for a rank's place in a grid.
    Place { maxdims: i32, coords: OutArray<i32> }
    /// An array's axes, and a box within it.
    Subarray { ndims: i32, array_of_sizes: Array<i32>, array_of_subsizes: Array<i32>, array_of_starts: Array<i32>, order: i32 }
    /// A step along an axis, and the ranks at that distance on both sides.
    Shift { direction: i32, disp: i32, rank_source: Out<i32>, rank_dest: Out<i32> }
    /// The bounds of a datatype, as a call sets them and as one tells them.
    Bounds { oldtype: Datatype, lb: Aint, extent: Aint }
    OutBounds { lb: Out<Aint>, extent: Out<Aint> }
    /// A file, and how to open it.
    Opening { comm: Comm, filename: Text, amode: i32, info: Info }
    /// The part of a file that a rank sees.
    View { disp: Offset, etype: Datatype, filetype: Datatype, datarep: Text }
    /// A datatype, and one that is made from it.
    Derived { oldtype: Datatype, newtype: Out<Datatype> }
    /// How many blocks a datatype has, and the length of all or of each.
    Blocks { count: i32, blocklength: i32 }
    /// The same, with where each block begins, and perhaps its datatype.
    EvenBlocks { count: i32, blocklength: i32, array_of_displacements: Array<i32> }
    Indexed { count: i32, array_of_blocklengths: Array<i32>, array_of_displacements: Array<i32> }
    Fields { count: i32, array_of_blocklengths: Array<i32>, array_of_displacements: Array<Aint>, array_of_types: Array<Datatype> }
}
