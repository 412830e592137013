//! A host process's end of the mailbox: requests become NumPy views, and results become replies.

use std::ffi::OsString;
use std::io::Read;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use pyo3::buffer::PyBuffer;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict, PyFloat, PyTuple};
use pyo3::{IntoPyObjectExt, intern};
use stencil_kernels::FileRequest;
use stencil_kernels::python::{
    Array, CLOSING_TIME_MAX, Given, Mailbox, Neighbour, Output, Reply, Request, kill_with_programs,
};
use stencil_model::{
    Accumulator, Coast, CodeHash, Contributor, Dtype, KernelError, Label, Rectangle, Reduce, Terms,
};

use crate::convert::number;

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
    cells: Option<Rectangle>,
    /// Whether what the task prints and logs is discarded.
    #[pyo3(get)]
    is_muted: bool,
}

/// What a kernel has returned for one reduction.
#[derive(FromPyObject)]
struct Returned<'py>(
    /// A float, or a flat array that holds 64-bit numbers, or bytes that stand for booleans.
    Object<'py>,
    /// The shape of that array.
    Vec<usize>,
    /// Which of those axes are the grid's, if the kernel has said. A subtotal has none.
    Option<Vec<usize>>,
    /// The bin of each term.
    Option<PyBuffer<i64>>,
    /// Which terms a mask hides.
    Option<PyBuffer<u8>>,
);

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
        let (reductions, bins, coast, cells, is_muted) = Default::default();
        Ok(Self {
            mailbox: Mailbox::open(mailbox)?,
            views,
            reductions,
            bins,
            coast,
            cells,
            is_muted,
        })
    }

    /// Makes this process end when its worker does, or says so. If it is idle, it calls `close` first.
    fn follow_worker(&self, close: Py<PyAny>) -> PyResult<()> {
        // A thread that needs no interpreter lock, so that no kernel can outlive its worker.
        let mut lifeline = std::fs::File::open("/dev/stdin")?;
        std::thread::spawn(move || {
            let has_died = lifeline.read_exact(&mut [0]).is_err();
            if IS_IDLE.load(SeqCst) {
                let (tell, closed) = std::sync::mpsc::channel();
                std::thread::spawn(move || {
                    stencil_paths::stop_reporting();
                    Python::attach(|py| tell.send(close.call0(py).is_ok()))
                });
                _ = closed.recv_timeout(CLOSING_TIME_MAX);
            } else if has_died {
                kill_with_programs(std::process::id());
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
        self.is_muted = request.is_muted;
        let arguments = request.arguments.iter().map(|given| self.views.of(py, given, &request));
        let arguments = PyTuple::new(py, arguments.collect::<PyResult<Vec<_>>>()?)?;
        (self.coast, self.cells) = (request.coast.take(), request.cells.take());
        let is_sized =
            |&i: &usize| matches!(request.arguments[i], Given::List(_) | Given::Outbox(..));
        let sized: Vec<usize> = (0..request.arguments.len()).filter(is_sized).collect();
        let place = (request.name, request.partition.0, request.iteration.0);
        let hash = PyBytes::new(py, &request.kernel.0);
        (hash, place, arguments, &self.bins, sized).into_bound_py_any(py)
    }

    /// Replies with the results and the outputs. `has_used_sea` is `None` if the kernel has no task.
    fn done(
        &mut self,
        results: Vec<Returned<'_>>,
        has_used_sea: Option<bool>,
        outputs: Vec<(usize, usize, Bound<'_, PyBytes>)>,
    ) -> PyResult<()> {
        let mut reductions: Vec<_> =
            self.reductions.iter().copied().map(Accumulator::new).collect();
        let mut unused = &mut reductions[..];
        let contributor = Contributor::Python {
            has_task: has_used_sea.is_some(),
            has_used_sea: has_used_sea == Some(true),
        };
        for (result, count) in results.iter().zip(&self.bins) {
            let totals = unused.split_off_mut(..count.unwrap_or(1)).expect("each bin has a total");
            match result.add_to(totals, (self.coast.as_ref(), self.cells.as_ref()), contributor)? {
                Ok(()) => {}
                Err(why) if why.is_ambiguous => return self.ambiguous(&why.message),
                Err(why) => return self.failed(&why.message),
            }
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
        self.coast.as_ref().map(|coast| self.views.sea(py, coast)).transpose()
    }

    /// Whether terms of `shape` that have no label all count.
    fn is_subtotal(&self, shape: Vec<usize>) -> bool {
        self.coast.as_ref().is_none_or(|coast| coast.is_subtotal(&shape))
    }

    /// [`Coast::doubtful_axes`].
    fn doubtful_axes(&self, shape: Vec<usize>) -> Vec<(usize, usize)> {
        self.coast.as_ref().map_or(Vec::new(), |coast| coast.doubtful_axes(&shape))
    }

    /// For each argument of the current task, a bit for each of its axes that is a grid's.
    fn grid_axes(&mut self) -> PyResult<Vec<u32>> {
        let request: Request<'_> = self.mailbox.read().map_err(broken)?;
        let split = |given: &Given| if let Given::Array(array) = given { array.split } else { 0 };
        Ok(request.arguments.iter().map(split).map(u32::from).collect())
    }

    /// What each of the current task's reductions is: `sum`, `min` or `max`. Each bin is one.
    fn reductions(&self) -> Vec<String> {
        self.reductions.iter().map(Reduce::to_string).collect()
    }

    fn failed(&mut self, why: &str) -> PyResult<()> {
        self.mailbox.post(&Reply::Failed(why)).map_err(broken)
    }

    fn ambiguous(&mut self, why: &str) -> PyResult<()> {
        self.mailbox.post(&Reply::Ambiguous(why)).map_err(broken)
    }

    fn unlike(&mut self, difference: &str, variables: Vec<(String, String)>) -> PyResult<()> {
        self.mailbox.post(&Reply::Unlike { difference, variables }).map_err(broken)
    }

    fn outdated(&mut self) -> PyResult<()> {
        self.mailbox.post(&Reply::Outdated).map_err(broken)
    }

    /// Gets a piece of the job's code from the worker, in the middle of a task.
    fn piece<'py>(&mut self, py: Python<'py>, hash: [u8; 32]) -> PyResult<Bound<'py, PyBytes>> {
        self.mailbox.post(&Reply::NeedsCode(CodeHash(hash))).map_err(broken)?;
        py.detach(|| while !self.mailbox.wait() {});
        let request: Request<'_> = self.mailbox.read().map_err(broken)?;
        Ok(PyBytes::new(py, request.code))
    }
}

/// Gives `Host` a static method for each of these expressions.
macro_rules! static_methods {
    ($($name:ident($($argument:ident: $kind:ty),*) -> $result:ty = $body:expr;)*) => {
        #[pymethods]
        impl Host {$(
            #[staticmethod]
            fn $name($($argument: $kind),*) -> $result { $body }
        )*}
    };
}

static_methods! {
    report_paths_to(address: &str) -> bool = stencil_paths::report_to(address);
    pause_notes(is_paused: bool) -> bool = stencil_paths::set_paused(is_paused);
    report_open_files() -> u64 = stencil_paths::report_open_files();
    newest_log() -> u64 = stencil_paths::newest_log();
    declare_paths(paths: Vec<OsString>, is_read_only: bool) -> bool =
        FileRequest::Uses { paths, is_read_only }.send();
    clear_folder(folder: OsString) -> bool = FileRequest::Clear(folder).send();
    exempt_folder(folder: OsString) -> bool = FileRequest::Exempt(folder).send();
    lack_folder(why: String) -> bool = FileRequest::LackFolder(why).send();
    begin_set_up(number: u64) -> bool = FileRequest::BeginSetUp(number).send();
    end_set_up() -> bool = FileRequest::EndSetUp.send();
    set_trial(is_trial: bool) -> bool = FileRequest::SetTrial(is_trial).send();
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
                let sea = task.coast.as_ref().map(|coast| self.sea(py, coast)).transpose()?;
                let place = (task.partition.0, task.iteration.0, spans, sea);
                classes.call_method1(intern!(py, "Task"), place)
            }
            Given::Random(stream) => {
                classes.call_method1(intern!(py, "generator"), stream.key_and_counter())
            }
        }
    }

    /// [`Coast::sea`], as an array of booleans.
    fn sea<'py>(&self, py: Python<'py>, coast: &Coast) -> PyResult<Object<'py>> {
        let mut is_sea = vec![0_u8; coast.extent().iter().product()];
        coast.sea().into_iter().for_each(|run| is_sea[run].fill(1));
        self.ndarray.bind(py).call1((coast.extent(), "?", PyBytes::new(py, &is_sea)))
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

impl Returned<'_> {
    /// The inner error is the kernel's.
    fn add_to(
        &self,
        totals: &mut [Accumulator],
        place: (Option<&Coast>, Option<&Rectangle>),
        contributor: Contributor,
    ) -> PyResult<Result<(), KernelError>> {
        let (Self(terms, shape, axes, bins, hidden), py) = (self, self.0.py());
        let label = axes.clone().map(|axes| match axes.is_empty() {
            true => Label::Subtotal,
            false => Label::GridAxes(axes),
        });
        let bins = bins.as_ref().map(|bins| bins.to_vec(py)).transpose()?;
        let hidden = hidden.as_ref().map(|hidden| hidden.to_vec(py)).transpose()?;
        let (label, bins, hidden) = (label.as_ref(), bins.as_deref(), hidden.as_deref());
        // Each type of item makes another type of `Terms`, which a closure could not.
        macro_rules! add {
            ($items:expr, $add:expr) => {
                Terms { items: &$items, shape, label, contributor, bins, first_bin: 0, hidden }
                    .add_to(totals, place, $add)
            };
        }
        Ok(if let Ok(term) = terms.cast::<PyFloat>() {
            add!([term.value()], Accumulator::add)
        } else if let Ok(floats) = PyBuffer::<f64>::get(terms) {
            add!(floats.to_vec(py)?, Accumulator::add)
        } else if let Ok(signed) = PyBuffer::<i64>::get(terms) {
            add!(signed.to_vec(py)?, Accumulator::add_integer)
        } else if let Ok(booleans) = PyBuffer::<u8>::get(terms) {
            add!(booleans.to_vec(py)?, |total, term| total.add_boolean(term != 0))
        } else {
            add!(PyBuffer::<u64>::get(terms)?.to_vec(py)?, Accumulator::add_integer)
        })
    }
}

fn broken(error: impl std::fmt::Display) -> PyErr {
    PyRuntimeError::new_err(format!("cannot talk to the worker: {error}"))
}
