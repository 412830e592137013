//! A non-blocking call that the program has not waited for yet.

use std::rc::Rc;

use crate::Result;
use crate::arguments::Status;
use crate::matching::{Matcher, Receive};
use crate::trees::Exchange;

/// What a request stands for.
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
