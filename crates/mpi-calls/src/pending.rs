//! What a request stands for.

use std::rc::Rc;

use crate::Result;
use crate::arguments::Status;
use crate::constants::{ANY_TAG, PROC_NULL};
use crate::layout::Buffer;
use crate::matching::{Matcher, Pattern, Receive, Route};
use crate::trees::Exchange;

pub(crate) const FROM_NOBODY: Status = Status::new(PROC_NULL, ANY_TAG, 0);

/// A send or a receive whose arguments have been checked. `MPI_PROC_NULL` has no other end.
#[derive(Clone)]
pub(crate) enum Transfer {
    Send(Buffer, Option<Route>),
    Receive(Buffer, Option<Pattern>),
}

impl Transfer {
    pub fn start(self, matcher: &mut Matcher) -> Result<Pending> {
        Ok(match self {
            Self::Send(buffer, route) => {
                route.inspect(|&(to, envelope)| matcher.send(to, envelope, &buffer.pack()));
                Pending::Done(Status::EMPTY)
            }
            Self::Receive(buffer, Some(it)) => Pending::Receive(matcher.post(it, Some(buffer))?),
            Self::Receive(_, None) => Pending::Done(FROM_NOBODY),
        })
    }
}

/// The object behind an `MPI_Request`.
pub(crate) struct Operation {
    /// Only a persistent request can be inactive.
    pub active: Option<Pending>,
    /// What each `MPI_Start` begins, if the request is persistent.
    pub persistent: Option<Transfer>,
}

/// A non-blocking call that the program has not waited for yet.
pub(crate) enum Pending {
    Done(Status),
    Receive(Rc<Receive>),
    Collective(Exchange),
}

impl Pending {
    pub fn wait(self, matcher: &mut Matcher) -> Result<Status> {
        match self {
            Self::Done(status) => Ok(status),
            Self::Receive(receive) => Ok(matcher.wait(&receive)?.0),
            Self::Collective(exchange) => exchange.wait(matcher).map(|()| Status::EMPTY),
        }
    }

    pub fn is_done(&self) -> bool {
        match self {
            Self::Done(_) => true,
            Self::Receive(receive) => receive.is_done(),
            Self::Collective(exchange) => exchange.is_done(),
        }
    }
}
