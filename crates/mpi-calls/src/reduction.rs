//! Combines two ranks' values.

use std::cell::RefCell;
use std::rc::Rc;

use crate::arguments::UserFunction;
use crate::elements::Operator;
use crate::handles::Datatype;
use crate::layout::Buffer;
use crate::{Mpi, Result, entry};

/// What an `MPI_Op` stands for.
#[derive(Clone, Copy)]
pub(crate) enum Combiner {
    Predefined(Operator),
    User(UserFunction),
}

/// An operator, with the shape of the values that it combines.
pub(crate) struct Reduction {
    pub combiner: Combiner,
    pub datatype: Datatype,
    /// This rank's contribution.
    pub input: Buffer,
    /// What the calls of a program's own operator act on.
    pub inner: Option<Rc<RefCell<Mpi>>>,
}

impl Reduction {
    /// Combines two packed values. `left` comes from the lower ranks.
    pub fn combine(&self, left: Vec<u8>, mut right: Vec<u8>) -> Result<Vec<u8>> {
        ensure!(left.len() == right.len(), "the ranks passed different counts or datatypes");
        let operator = match self.combiner {
            Combiner::Predefined(operator) => operator,
            Combiner::User(function) => {
                let apply = || self.input.apply(function, self.datatype.into(), [&left, &right]);
                return Ok(entry::within_operator(self.inner.clone(), apply));
            }
        };
        let done = self.input.element().and_then(|it| it.combine(operator, &left, &mut right));
        ensure!(done.is_some(), "Stencil does not provide this operator for this datatype");
        Ok(right)
    }
}
