//! All that the library knows in one rank.

use std::rc::Rc;

use crate::Result;
use crate::arguments::{Choice, ErrorFunction, natural};
use crate::communicator::{CONTEXTS, Communicator, Members, Topology};
use crate::elements::{ELEMENTS, OPERATORS};
use crate::handles::{Comm, Datatype, Errhandler, File, Group, Op, Request, Table};
use crate::layout::{Buffer, Layout};
use crate::matching::Matcher;
use crate::open_file::OpenFile;
use crate::pending::Operation;
use crate::reduction::Combiner;
use crate::trees::Collective;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Phase {
    New,
    Running,
    Finalized,
}

/// One rank's MPI objects. They are ordinary memory, so the rank's image includes them.
pub struct Mpi {
    pub(crate) phase: Phase,
    pub(crate) world_rank: u32,
    /// The first and the latest reading of `MPI_Wtime`, in microseconds since 1970.
    pub(crate) times: Option<(i64, i64)>,
    pub(crate) thread_level: i32,
    /// Greater than every context that this rank has used.
    pub(crate) next_context: u64,
    pub(crate) matcher: Matcher,
    pub(crate) comms: Table<Comm, Rc<Communicator>>,
    pub(crate) groups: Table<Group, Members>,
    pub(crate) datatypes: Table<Datatype, Rc<Layout>>,
    pub(crate) operators: Table<Op, Combiner>,
    pub(crate) requests: Table<Request, Operation>,
    pub(crate) handlers: Table<Errhandler, Option<ErrorFunction>>,
    pub(crate) files: Table<File, (Rc<Communicator>, OpenFile)>,
}

impl Mpi {
    /// The state of one of `size` ranks before `MPI_Init`.
    pub fn new(rank: u32, size: u32) -> Self {
        let comms =
            [((0..size).collect(), 0), ([rank].into(), CONTEXTS)].map(|(members, context)| {
                Communicator::new(members, rank, context, Topology::None)
                    .expect("a rank of the world")
            });
        Self {
            phase: Phase::New,
            world_rank: rank,
            times: None,
            thread_level: crate::constants::THREAD_SINGLE,
            next_context: 2 * CONTEXTS,
            matcher: Matcher::default(),
            comms: Table::new(comms),
            groups: Table::new([Members::default()]),
            datatypes: Table::new(ELEMENTS.iter().map(|it| Rc::new(Layout::of_element(it.1)))),
            operators: Table::new(OPERATORS.iter().map(|it| Combiner::Predefined(it.1))),
            requests: Table::new([]),
            handlers: Table::new([None; 2]),
            files: Table::new([]),
        }
    }

    /// The same objects, for the calls that a program's operator makes in the middle of another.
    pub(crate) fn for_operator(&self) -> Self {
        Self {
            matcher: Matcher::for_operator(),
            comms: self.comms.clone(),
            groups: self.groups.clone(),
            datatypes: self.datatypes.clone(),
            operators: self.operators.clone(),
            handlers: self.handlers.clone(),
            requests: Table::new([]),
            files: Table::new([]),
            ..*self
        }
    }

    pub(crate) fn buffer(
        &self,
        (data, count, datatype): (Choice, i32, Datatype),
    ) -> Result<Buffer> {
        Buffer::new(data, natural(count)?, self.datatypes.get(datatype)?.clone())
    }

    /// The program's own error handler for a communicator. It is given only once, since it may make
    /// a bad call itself.
    pub(crate) fn take_handler(&mut self, comm: Comm) -> Option<ErrorFunction> {
        self.handlers.get_mut(self.comms.get(comm).ok()?.handler.get()).ok()?.take()
    }

    pub(crate) fn collective(&mut self, comm: Comm) -> Result<Collective<'_>> {
        Ok(Collective::begin(&mut self.matcher, self.comms.get(comm)?))
    }
}
