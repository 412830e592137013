//! Combines two ranks' values.

use crate::Result;
use crate::arguments::UserFunction;
use crate::elements::Operator;
use crate::handles::Datatype;
use crate::layout::Buffer;

/// What an `MPI_Op` stands for.
#[derive(Clone, Copy)]
pub(crate) enum Combiner {
    Predefined(Operator),
    User(UserFunction),
}

/// Runs a program's own operator, and gives its calls something to act on.
pub(crate) type OperatorScope = Box<dyn Fn(&dyn Fn() -> Vec<u8>) -> Vec<u8>>;

/// An operator, with the shape of the values that it combines.
pub(crate) struct Reduction {
    pub combiner: Combiner,
    pub datatype: Datatype,
    /// This rank's contribution.
    pub input: Buffer,
    pub scope: OperatorScope,
}

impl Reduction {
    /// Combines two packed values. `left` comes from the lower ranks.
    pub fn combine(&self, left: Vec<u8>, mut right: Vec<u8>) -> Result<Vec<u8>> {
        ensure!(left.len() == right.len(), "the ranks passed different counts or datatypes");
        let operator = match self.combiner {
            Combiner::Predefined(operator) => operator,
            Combiner::User(function) => {
                let apply = || self.input.apply(function, self.datatype.into(), [&left, &right]);
                return Ok((self.scope)(&apply));
            }
        };
        let done = self.input.element().and_then(|it| it.combine(operator, &left, &mut right));
        ensure!(done.is_some(), "Stencil does not provide this operator for this datatype");
        Ok(right)
    }
}
