//! The state that takes the place of the process's own while a program's operator runs.

use std::cell::RefCell;
use std::mem::ManuallyDrop;
use std::rc::Rc;

use crate::Mpi;

thread_local! {
    static INNER: ManuallyDrop<RefCell<Option<Rc<RefCell<Mpi>>>>> =
        const { ManuallyDrop::new(RefCell::new(None)) };
}

pub(crate) fn within_operator<T>(inner: Option<Rc<RefCell<Mpi>>>, run: impl FnOnce() -> T) -> T {
    let outer = INNER.with(|it| it.replace(inner));
    let result = run();
    INNER.with(|it| it.replace(outer));
    result
}

pub(crate) fn current() -> Option<Rc<RefCell<Mpi>>> {
    INNER.with(|it| it.borrow().clone())
}
