//! A communicator: its members, its context and its topology.

use std::cell::Cell;
use std::rc::Rc;

use crate::Result;
use crate::constants::{ANY_SOURCE, ANY_TAG, ERRORS_ARE_FATAL, PROC_NULL};
use crate::handles::Errhandler;
use crate::matching::{Envelope, Pattern};

/// The world ranks of a group's members, in the group's order.
pub(crate) type Members = Rc<[u32]>;

/// A communicator uses this many contexts: for messages, collectives and `MPI_Comm_create_group`.
pub(crate) const CONTEXTS: u64 = 3;

#[derive(Clone, Default)]
pub(crate) enum Topology {
    #[default]
    None,
    Cartesian(Grid),
    Graph {
        sources: Vec<i32>,
        destinations: Vec<i32>,
    },
}

#[derive(Clone, Copy)]
pub(crate) struct Axis {
    pub length: i32,
    pub is_periodic: bool,
}

/// A Cartesian topology. The last axis varies fastest.
#[derive(Clone)]
pub(crate) struct Grid(pub Vec<Axis>);

impl Grid {
    pub fn coordinates(&self, mut rank: i32) -> Vec<i32> {
        let mut coordinates = vec![0; self.0.len()];
        for (coordinate, axis) in coordinates.iter_mut().zip(&self.0).rev() {
            (*coordinate, rank) = (rank % axis.length, rank / axis.length);
        }
        coordinates
    }

    pub fn rank(&self, coordinates: &[i32]) -> Option<i32> {
        self.0.iter().zip(coordinates).try_fold(0, |rank, (axis, &coordinate)| {
            let wrapped = coordinate.rem_euclid(axis.length);
            (axis.is_periodic || wrapped == coordinate).then_some(rank * axis.length + wrapped)
        })
    }

    pub fn neighbour(&self, rank: usize, axis: usize, distance: i32) -> i32 {
        let mut coordinates = self.coordinates(rank as i32);
        coordinates[axis] += distance;
        self.rank(&coordinates).unwrap_or(PROC_NULL)
    }
}

pub(crate) struct Communicator {
    pub members: Members,
    pub rank: usize,
    pub topology: Topology,
    pub handler: Cell<Errhandler>,
    context: u64,
    collectives_begun: Cell<i32>,
}

impl Communicator {
    /// Returns `None` if this process, whose world rank is `own`, is not a member.
    pub fn new(members: Members, own: u32, context: u64, topology: Topology) -> Option<Rc<Self>> {
        let rank = members.iter().position(|&it| it == own)?;
        let (handler, collectives_begun) = (ERRORS_ARE_FATAL.into(), 0.into());
        Some(Rc::new(Self { members, rank, topology, handler, context, collectives_begun }))
    }

    /// A communicator for one collective of some members, in which the others take no part.
    pub fn subset(&self, members: Members) -> Option<Rc<Self>> {
        Self::new(members, self.members[self.rank], self.context + 1, Topology::None)
            .inspect(|it| it.handler.set(self.handler.get()))
    }

    pub fn size(&self) -> usize {
        self.members.len()
    }

    pub fn check_rank(&self, rank: i32) -> Result<usize> {
        let size = self.size();
        ensure!((rank as usize) < size, "there is no rank {rank} in a communicator of {size}");
        Ok(rank as usize)
    }

    pub fn grid(&self) -> Result<&Grid> {
        match &self.topology {
            Topology::Cartesian(grid) => Ok(grid),
            _ => Err("the communicator has no Cartesian topology".into()),
        }
    }

    /// The envelope of a message from this rank.
    pub fn envelope(&self, tag: i32) -> Result<Envelope> {
        ensure!(tag >= 0, "the tag {tag} is negative");
        Ok(Envelope { context: self.context, source: self.rank as i32, tag })
    }

    /// The envelope of this rank's messages in the next collective. The tag counts collectives.
    pub fn next_collective(&self) -> Envelope {
        let tag = self.collectives_begun.get();
        self.collectives_begun.set(tag.wrapping_add(1) & i32::MAX);
        Envelope { context: self.context + 1, source: self.rank as i32, tag }
    }

    /// Returns `None` for `MPI_PROC_NULL`.
    pub fn pattern(&self, source: i32, tag: i32) -> Result<Option<Pattern>> {
        let stream = match source {
            PROC_NULL => return Ok(None),
            ANY_SOURCE => None,
            _ => Some(self.members[self.check_rank(source)?]),
        };
        ensure!(tag >= 0 || tag == ANY_TAG, "the tag {tag} is negative");
        Ok(Some(Pattern { context: self.context, tag, stream }))
    }
}
