//! A host process's end of the mailbox: requests become NumPy views, and results become replies.

use std::io::Read;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use pyo3::buffer::PyBuffer;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict, PyFloat, PyTuple};
use pyo3::{IntoPyObjectExt, intern};
use stencil_kernels::python::{
    Array, CLOSING_TIME_MAX, Given, Mailbox, Neighbour, Output, Reply, Request,
};
use stencil_model::{Accumulator, Coast, CodeHash, Dtype, Reduce};

use crate::convert::{BadInput, number};

type Object<'py> = Bound<'py, PyAny>;

/// Whether this process waits for a task, so that no kernel is using its files.
static IS_IDLE: AtomicBool = AtomicBool::new(false);

/// Takes tasks from a worker. Each `next` is followed by `done` or `failed`.
#[pyclass]
pub struct Host {
    mailbox: Mailbox,
    views: Views,
    reductions: Vec<Reduce>,
    bins: Vec<Option<usize>>,
    /// The land in the current task's tile.
    coast: Option<Coast>,
}

/// What makes a kernel's arguments.
struct Views {
    ndarray: Py<PyAny>,
    dtypes: Vec<Py<PyAny>>,
    /// The arena, read-only and writable.
    memory: [Py<PyAny>; 2],
    /// The module `stencil.task`.
    classes: Py<PyModule>,
}

#[pymethods]
impl Host {
    #[new]
    fn new(py: Python<'_>, mailbox: &str, memory: [Py<PyAny>; 2]) -> PyResult<Self> {
        let numpy = py.import("numpy")?;
        let dtype = |dtype: &Dtype| numpy.call_method1("dtype", (dtype.name(),));
        let views = Views {
            ndarray: numpy.getattr("ndarray")?.unbind(),
            dtypes: Dtype::ALL.iter().map(|d| Ok(dtype(d)?.unbind())).collect::<PyResult<_>>()?,
            memory,
            classes: py.import("stencil.task")?.unbind(),
        };
        let (reductions, bins, coast) = Default::default();
        Ok(Self { mailbox: Mailbox::open(mailbox)?, views, reductions, bins, coast })
    }

    /// Makes this process end when its worker does, or says so. If it is idle, it calls `close` first.
    fn follow_worker(&self, close: Py<PyAny>) -> PyResult<()> {
        // A thread that needs no interpreter lock, so that no kernel can outlive its worker.
        let mut lifeline = std::fs::File::open("/dev/stdin")?;
        std::thread::spawn(move || {
            _ = lifeline.read_exact(&mut [0]);
            if IS_IDLE.load(SeqCst) {
                let (tell, closed) = std::sync::mpsc::channel();
                std::thread::spawn(move || Python::attach(|py| tell.send(close.call0(py).is_ok())));
                _ = closed.recv_timeout(CLOSING_TIME_MAX);
            }
            std::process::exit(0);
        });
        // If the system refuses the filter, the worker has already logged a warning.
        _ = stencil_forensics::tripwire::arm();
        Ok(())
    }

    /// Takes the mailbox back from a forked child, which has replied and ended.
    fn follow_child(&mut self) {
        self.mailbox.skip_to_next_request();
    }

    /// Waits for a task: its kernel's hash, its place, its arguments, the number of bins of each
    /// result that it must return, and the positions of its lists and outboxes.
    fn next<'py>(&mut self, py: Python<'py>) -> PyResult<Object<'py>> {
        IS_IDLE.store(true, SeqCst);
        py.detach(|| while !self.mailbox.wait() {});
        IS_IDLE.store(false, SeqCst);
        let mut request: Request<'_> = self.mailbox.read().map_err(broken)?;
        self.reductions = std::mem::take(&mut request.reductions);
        self.bins = std::mem::take(&mut request.bins);
        let arguments = request.arguments.iter().map(|given| self.views.of(py, given, &request));
        let arguments = PyTuple::new(py, arguments.collect::<PyResult<Vec<_>>>()?)?;
        self.coast = request.coast.take();
        let is_sized =
            |&i: &usize| matches!(request.arguments[i], Given::List(_) | Given::Outbox(..));
        let sized: Vec<usize> = (0..request.arguments.len()).filter(is_sized).collect();
        let place = (request.name, request.partition.0, request.iteration.0);
        let hash = PyBytes::new(py, &request.kernel.0);
        (hash, place, arguments, &self.bins, sized).into_bound_py_any(py)
    }

    /// Replies with the terms of each result and their bins, and with the outputs. Terms are a float
    /// or a flat array, which holds 64-bit numbers, or bytes that stand for booleans.
    fn done(
        &mut self,
        results: Vec<(Object<'_>, Option<PyBuffer<i64>>)>,
        outputs: Vec<(usize, usize, Bound<'_, PyBytes>)>,
    ) -> PyResult<()> {
        let mut reductions: Vec<_> =
            self.reductions.iter().copied().map(Accumulator::new).collect();
        let mut unused = &mut reductions[..];
        for ((terms, bins), count) in results.iter().zip(&self.bins) {
            let totals = unused.split_off_mut(..count.unwrap_or(1)).expect("each bin has a total");
            let bins = bins.as_ref().map(|bins| bins.to_vec(terms.py())).transpose()?;
            accumulate(totals, terms, bins.as_deref())?;
        }
        if let Err(why) = reductions.iter().try_for_each(Accumulator::check) {
            return self.failed(&why.message);
        }
        let outputs = outputs.iter().map(|(argument, reader, bytes)| Output {
            argument: *argument,
            reader: *reader,
            bytes: bytes.as_bytes(),
        });
        // The job may end as soon as this is posted.
        IS_IDLE.store(true, SeqCst);
        self.mailbox.post(&Reply::Done(reductions, outputs.collect())).map_err(broken)
    }

    /// Whether each cell of the task's tile is sea, or `None` if all its terms count.
    fn sea<'py>(&self, py: Python<'py>) -> PyResult<Option<Object<'py>>> {
        self.coast.as_ref().map_or(Ok(None), |it| self.views.counted(py, it, it.extent()))
    }

    /// Whether each of the task's terms counts, if they have `shape`; or `None` for a subtotal.
    fn counted<'py>(&self, py: Python<'py>, shape: Vec<usize>) -> PyResult<Option<Object<'py>>> {
        self.coast.as_ref().map_or(Ok(None), |coast| self.views.counted(py, coast, &shape))
    }

    /// What each of the current task's reductions is: `sum`, `min` or `max`. Each bin is one.
    fn reductions(&self) -> Vec<String> {
        self.reductions.iter().map(Reduce::to_string).collect()
    }

    fn failed(&mut self, why: &str) -> PyResult<()> {
        self.mailbox.post(&Reply::Failed(why)).map_err(broken)
    }

    fn unlike(&mut self, difference: &str, variables: Vec<(String, String)>) -> PyResult<()> {
        self.mailbox.post(&Reply::Unlike { difference, variables }).map_err(broken)
    }

    /// Gets a piece of the job's code from the worker, in the middle of a task.
    fn piece<'py>(&mut self, py: Python<'py>, hash: [u8; 32]) -> PyResult<Bound<'py, PyBytes>> {
        self.mailbox.post(&Reply::NeedsCode(CodeHash(hash))).map_err(broken)?;
        py.detach(|| while !self.mailbox.wait() {});
        let request: Request<'_> = self.mailbox.read().map_err(broken)?;
        Ok(PyBytes::new(py, request.code))
    }
}

impl Views {
    fn of<'py>(&self, py: Python<'py>, given: &Given, task: &Request<'_>) -> PyResult<Object<'py>> {
        let classes = self.classes.bind(py);
        match given {
            Given::Array(array) => self.array(py, array),
            // Unlike Python's own booleans, NumPy's work as masks and with `~`.
            Given::Number(scalar) if let Some(truth) = scalar.boolean() => {
                self.dtypes[Dtype::Bool as usize].bind(py).getattr("type")?.call1((truth,))
            }
            Given::Number(scalar) => number(py, *scalar),
            Given::List(items) => {
                classes.call_method1(intern!(py, "List"), (self.array(py, items)?,))
            }
            Given::Outbox(dtype, readers) => {
                let readers = readers.iter().map(|reader| key(py, reader));
                let readers = readers.collect::<PyResult<Vec<_>>>()?;
                classes
                    .call_method1(intern!(py, "Outbox"), (&self.dtypes[*dtype as usize], readers))
            }
            Given::Halos(halos) => {
                let by_neighbour = PyDict::new(py);
                for (neighbour, array) in halos {
                    by_neighbour.set_item(key(py, neighbour)?, self.array(py, array)?)?;
                }
                Ok(by_neighbour.into_any())
            }
            Given::Task(spans) => {
                let sea =
                    task.coast.as_ref().map_or(Ok(None), |it| self.counted(py, it, it.extent()))?;
                let place = (task.partition.0, task.iteration.0, spans, sea);
                classes.call_method1(intern!(py, "Task"), place)
            }
            Given::Random(stream) => {
                classes.call_method1(intern!(py, "generator"), stream.key_and_counter())
            }
        }
    }

    /// [`Coast::counted`], as an array of booleans.
    fn counted<'py>(
        &self,
        py: Python<'py>,
        coast: &Coast,
        shape: &[usize],
    ) -> PyResult<Option<Object<'py>>> {
        let runs = coast.counted(shape).map_err(|why| BadInput::new_err(why.message))?;
        let Some(runs) = runs else { return Ok(None) };
        let mut counts = vec![0_u8; shape.iter().product()];
        runs.into_iter().for_each(|run| counts[run].fill(1));
        self.ndarray.bind(py).call1((shape, "?", PyBytes::new(py, &counts))).map(Some)
    }

    fn array<'py>(&self, py: Python<'py>, array: &Array) -> PyResult<Object<'py>> {
        let shape = PyTuple::new(py, array.axes.iter().map(|&(len, _)| len))?;
        let strides = PyTuple::new(py, array.axes.iter().map(|&(_, stride)| stride))?;
        let dtype = &self.dtypes[array.dtype as usize];
        let memory = &self.memory[usize::from(array.writable)];
        self.ndarray.bind(py).call1((shape, dtype, memory, array.offset, strides))
    }
}

fn key<'py>(py: Python<'py>, neighbour: &Neighbour) -> PyResult<Object<'py>> {
    match neighbour {
        Neighbour::Partition(id) => id.0.into_bound_py_any(py),
        Neighbour::Offsets(offsets) => Ok(PyTuple::new(py, offsets)?.into_any()),
    }
}

fn accumulate(
    totals: &mut [Accumulator],
    terms: &Object<'_>,
    bins: Option<&[i64]>,
) -> PyResult<()> {
    let py = terms.py();
    if let Ok(term) = terms.cast::<PyFloat>() {
        add_each(totals, &[term.value()], bins, Accumulator::add)
    } else if let Ok(floats) = PyBuffer::<f64>::get(terms) {
        add_each(totals, &floats.to_vec(py)?, bins, Accumulator::add)
    } else if let Ok(signed) = PyBuffer::<i64>::get(terms) {
        add_each(totals, &signed.to_vec(py)?, bins, Accumulator::add_integer)
    } else if let Ok(booleans) = PyBuffer::<u8>::get(terms) {
        add_each(totals, &booleans.to_vec(py)?, bins, |total, term| total.add_boolean(term != 0))
    } else {
        add_each(totals, &PyBuffer::<u64>::get(terms)?.to_vec(py)?, bins, Accumulator::add_integer)
    }
}

fn add_each<T: Copy>(
    totals: &mut [Accumulator],
    terms: &[T],
    bins: Option<&[i64]>,
    add: impl Fn(&mut Accumulator, T),
) -> PyResult<()> {
    for (at, &term) in terms.iter().enumerate() {
        let total = Accumulator::of_bin(totals, bins.map_or(0, |bins| bins[at]), 0);
        add(total.map_err(|why| BadInput::new_err(why.message))?, term);
    }
    Ok(())
}

fn broken(error: impl std::fmt::Display) -> PyErr {
    PyRuntimeError::new_err(format!("cannot talk to the worker: {error}"))
}
