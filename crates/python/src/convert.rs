//! Handles, names and errors, between Python and Rust.

use std::cell::Cell;
use std::sync::Arc;

use pyo3::IntoPyObjectExt;
use pyo3::exceptions::PyKeyboardInterrupt;
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyInt};
use stencil_client::{self as client, Exit, Interrupt};
use stencil_model::{Arithmetic, Dtype, PartitionId, Reduce, Scalar};

pyo3::import_exception!(stencil.errors, JobFailed);
pyo3::import_exception!(stencil.errors, BadInput);
pyo3::import_exception!(stencil.errors, Refused);
pyo3::import_exception!(stencil.errors, OutcomeUnknown);

macro_rules! handles {
    ($($name:ident($inner:ty)),*) => {$(
        #[pyclass(frozen, from_py_object, module = "stencil._native")]
        #[derive(Clone, Copy)]
        pub struct $name(pub $inner);
    )*};
}
handles!(
    Field(client::FieldRef),
    Topology(client::TopologyRef),
    Subset(client::SubsetRef),
    Value(client::Value),
    Variable(client::Variable)
);

#[pymethods]
impl Topology {
    /// Its number in its job.
    fn number(&self) -> u32 {
        self.0.id().0
    }
}

#[pymethods]
impl Value {
    /// Its number in its job.
    fn number(&self) -> u64 {
        self.0.id().0
    }

    /// The number of the scope after which it cannot be used, or 0.
    fn scope(&self) -> u64 {
        self.0.scope().map_or(0, |scope| scope.0)
    }
}

/// The reverse of [`operand`].
pub fn from_operand(py: Python<'_>, param: client::Param) -> PyResult<Bound<'_, PyAny>> {
    match param {
        client::Param::Value(value) => Value(value).into_bound_py_any(py),
        client::Param::Literal(scalar) => number(py, scalar),
    }
}

/// A `bool`, an `int` or a `float`.
pub fn number(py: Python<'_>, scalar: Scalar) -> PyResult<Bound<'_, PyAny>> {
    match (scalar.boolean(), scalar.integer()) {
        (Some(truth), _) => truth.into_bound_py_any(py),
        (_, Some(integer)) => integer.into_bound_py_any(py),
        _ if scalar.has_overflowed() => py.get_type::<PyInt>().call1((scalar.f64(),)),
        _ => scalar.f64().into_bound_py_any(py),
    }
}

/// A value, a boolean, an integer or a float.
pub fn operand(given: &Bound<'_, PyAny>) -> PyResult<client::Param> {
    if let Ok(value) = given.cast::<Value>() {
        return Ok(value.get().0.into());
    }
    if let Ok(truth) = given.cast::<PyBool>() {
        return Ok(Scalar::from(truth.is_true()).into());
    }
    if !given.is_instance_of::<PyInt>() {
        return Ok(given.extract::<f64>()?.into());
    }
    let exact = given.extract::<i128>().map(Scalar::from);
    Ok(exact.or_else(|_| given.extract().map(Scalar::overflowed))?.into())
}

pub fn partitions(ids: Vec<u32>) -> Vec<PartitionId> {
    ids.into_iter().map(PartitionId).collect()
}

pub fn dtype(name: &str) -> PyResult<Dtype> {
    let found = Dtype::ALL.into_iter().find(|dtype| dtype.name() == name);
    found.ok_or_else(|| BadInput::new_err(format!("fields cannot hold {name}")))
}

pub fn reduce(name: &str) -> PyResult<Reduce> {
    let unknown = |_| BadInput::new_err(format!("reduce is 'sum', 'min' or 'max', not '{name}'"));
    name.parse().map_err(unknown)
}

pub fn arithmetic(name: &str) -> PyResult<Arithmetic> {
    name.parse().map_err(|_| BadInput::new_err(format!("values cannot {name}")))
}

thread_local! {
    /// What a signal handler raised while this thread waited.
    static RAISED: Cell<Option<PyErr>> = const { Cell::new(None) };
}

/// Ends a wait if a signal handler raises, as the one for Ctrl-C does.
pub fn on_signal() -> Interrupt {
    on_signal_or(None)
}

/// The same, and also if a call of `check` raises.
pub fn on_signal_or(check: Option<Py<PyAny>>) -> Interrupt {
    Arc::new(move || {
        let call = |py: Python<'_>| check.iter().try_for_each(|it| it.call0(py).map(drop));
        let raised = Python::attach(|py| py.check_signals().and_then(|()| call(py))).err();
        raised.map(|error| RAISED.set(Some(error))).is_some()
    })
}

/// Calls `start`, whose threads will never take Ctrl-C. A thread that is just starting can snatch
/// it from the main thread, which then sleeps on.
#[allow(unsafe_code)]
pub fn deaf_to_interrupt<T>(start: impl FnOnce() -> T) -> T {
    // SAFETY: sets of signals are plain data, and both outlive the calls that are given them.
    let before = unsafe {
        let (mut interrupt, mut before) = (std::mem::zeroed(), std::mem::zeroed());
        libc::sigemptyset(&mut interrupt);
        libc::sigaddset(&mut interrupt, libc::SIGINT);
        libc::pthread_sigmask(libc::SIG_BLOCK, &interrupt, &mut before);
        before
    };
    let started = start();
    // SAFETY: as above.
    unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, &before, std::ptr::null_mut()) };
    started
}

/// Makes a call that may wait, while other Python threads run.
pub fn blocking<T: Send>(call: impl FnOnce() -> client::Result<T> + Send) -> PyResult<T> {
    Python::attach(|py| {
        py.detach(call).map_err(|error| match error {
            client::Error::Interrupted => RAISED.take().unwrap_or(PyKeyboardInterrupt::new_err(())),
            // Ctrl-C also kills the reference run's host, so a pending interrupt is reported instead
            // of that failure.
            _ => py.check_signals().err().unwrap_or(exception(error.exit(), error.to_string())),
        })
    })
}

pub fn exception(exit: Exit, text: String) -> PyErr {
    match exit {
        Exit::BadInput => BadInput::new_err(text),
        Exit::Refused => Refused::new_err(text),
        Exit::Unknown => OutcomeUnknown::new_err(text),
        Exit::Failed | Exit::Interrupted => JobFailed::new_err(text),
    }
}
