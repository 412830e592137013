//! The methods of the client's `Job`, for Python.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use bytes::Bytes;
use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use pyo3::types::PyBytes;
use stencil_client::protocol::client::Claim;
use stencil_client::protocol::environment::NOTE;
use stencil_client::{self as client, KernelRef, Monitor, bar};
use stencil_kernels::debug::DebugLoader;
use stencil_kernels::{DriverContext, KeptFiles, Loader};
use stencil_model::{
    Axis, CHECKSUM_KERNEL, CodeHash, Debugging, Edit, Fold, Grid, Indices, Iteration, KernelLoader,
    KernelSource, KernelSpec, Land, Layout, Orientation, PartitionId, Reduce, Registry, Tiled,
};

use crate::convert::*;
use crate::files::{self, Unobserved};
use crate::launch::Launch;
use crate::process::{Unforked, exit_now, on_exit};

type Object<'py> = Bound<'py, PyAny>;
type Edges = Vec<(Topology, u32, u32)>;

/// A piece of up to this size may be a mark, which a driver leaves for those that follow it.
const MARK_BYTES_MAX: usize = 64;
/// Whether each tile has sea; the grid's shape; and whether each cell is land, and is inland.
type Mask<'py> = (Vec<bool>, Vec<u64>, Option<Bound<'py, PyBytes>>, Option<Bound<'py, PyBytes>>);
/// A field's name, the names of its axes, and whether it is scratch.
type Named = (String, Vec<String>, bool);
type Pieces<'py> = Vec<(u32, Bound<'py, PyBytes>)>;
/// An export's author, iteration, fields and driver's state; whether the job has gone beyond it;
/// whether it may hold launches of the next iteration; and its folder.
type Exported<'py> = (Option<[u64; 2]>, u64, Vec<String>, Bound<'py, PyBytes>, bool, bool, String);
type Place = (String, Option<u32>, Option<String>, bool);

/// How long an exiting process waits to hear that its job has finished. It no longer hears Ctrl-C.
const FINISH_AT_EXIT_MAX: Duration = Duration::from_secs(60);

#[pyclass(frozen)]
pub struct Job {
    driver: Unforked<Arc<Mutex<Driver>>>,
    monitor: Monitor,
    claim: Option<Claim>,
}

#[pyclass(frozen)]
struct Bookmark(client::Bookmark);

struct Driver {
    job: client::Job,
    checksum: Option<KernelRef>,
    /// The moment, the field and the range of partitions of a fetch that has not returned.
    unanswered: Option<(u64, client::FieldRef, (u32, u32))>,
    bar: Option<bar::Following>,
    /// Whether a call has said that the job has failed or refused its driver.
    has_raised_end: bool,
}

impl Job {
    pub fn new(name: &str, mut job: client::Job) -> Self {
        job.set_interrupt(on_signal());
        let monitor = job.monitor();
        // Kernels' log records are written to this pipe, and `_capture/log_records.py` reads them.
        let pipe = std::env::var_os("STENCIL_LOG_PIPE");
        let records = pipe.and_then(|path| std::fs::File::options().write(true).open(path).ok());
        let bar = Some(deaf_to_interrupt(|| bar::follow(name, monitor.clone(), records)));
        let claim = job.claim().cloned();
        let driver = Unforked::new(Arc::new(Mutex::new(Driver {
            job,
            checksum: None,
            unanswered: None,
            bar,
            has_raised_end: false,
        })));
        Self { driver, monitor, claim }
    }

    /// What this driver had on its cluster, even if it has left the job since.
    pub fn claim(&self) -> Option<Claim> {
        self.claim.clone()
    }

    /// Calls `last_step` and finishes the job if this process exits with 0, and otherwise fails the
    /// job. `afterwards` is told whether it has finished. The job must have nothing left to do.
    pub fn end_at_exit(
        &self,
        last_step: impl FnOnce() -> client::Result<()> + Send + 'static,
        afterwards: impl FnOnce(bool) + Send + 'static,
    ) -> PyResult<()> {
        let driver = self.own()?.clone();
        on_exit(move |code| {
            let Ok(mut driver) = driver.try_lock().map(Unobserved::new) else { return };
            let Driver { job, bar, .. } = &mut *driver;
            let began = Instant::now();
            job.set_interrupt(Arc::new(move || began.elapsed() > FINISH_AT_EXIT_MAX));
            let error =
                if code == 0 { last_step().and_then(|()| job.finish()).err() } else { None };
            match &error {
                None if code == 0 => job.detach(),
                None => job.fail(format!("SystemExit: {code}")),
                Some(client::Error::Interrupted) => job.detach(),
                Some(error) => job.fail(error.to_string()),
            }
            *bar = None;
            afterwards(code == 0 && error.is_none());
            let (exit, text) = match error {
                None => return,
                Some(client::Error::Interrupted) => (
                    client::Exit::Unknown,
                    "no controller has said that the job has finished; see `stencil jobs`".into(),
                ),
                Some(error) => (error.exit(), error.to_string()),
            };
            eprintln!("error: {text}");
            exit_now(exit as i32);
        });
        Ok(())
    }

    fn own(&self) -> PyResult<&Arc<Mutex<Driver>>> {
        let why = "the job belongs to the process that opened it, and this is a forked child; fetch \
                   in that process, and hand the arrays to the child";
        self.driver.get().ok_or_else(|| BadInput::new_err(why))
    }

    fn driver(&self) -> PyResult<Unobserved<MutexGuard<'_, Driver>>> {
        let busy = |_| BadInput::new_err("the job is in the middle of a call; use one thread");
        self.own()?.try_lock().map(Unobserved::new).map_err(busy)
    }

    pub fn call<T: Send>(
        &self,
        call: impl FnOnce(&mut client::Job) -> client::Result<T> + Send,
    ) -> PyResult<T> {
        let Driver { job, has_raised_end, .. } = &mut *self.driver()?;
        let note_end = |error: &client::Error| {
            use client::Error::{Cancelled, Failed, Refused};
            *has_raised_end |= matches!(error, Failed(_) | Cancelled | Refused(_));
        };
        blocking(|| call(job).inspect_err(note_end))
    }

    /// Makes a call that neither waits nor fails.
    fn at_once<T>(&self, call: impl FnOnce(&mut client::Job) -> T) -> PyResult<T> {
        Ok(call(&mut self.driver()?.job))
    }

    /// Makes no call in the middle of another, as from a signal's handler or a kernel that is checked.
    /// Nor does it repeat the error with which the job has ended.
    fn call_if_free(
        &self,
        call: impl FnOnce(&mut client::Job) -> client::Result<()> + Send,
    ) -> PyResult<()> {
        if self.driver().is_ok_and(|it| !it.has_raised_end) { self.call(call) } else { Ok(()) }
    }

    fn field(&self, named: Named, layout: Layout) -> PyResult<Field> {
        let (name, dims, is_scratch) = named;
        let field = stencil_model::Field { name, layout, dims, is_scratch };
        self.call(|job| job.declare_field(field)).map(Field)
    }
}

#[pymethods]
impl Job {
    #[staticmethod]
    fn reference(name: &str) -> Self {
        crate::start_threads(0);
        let mut loader: Arc<dyn KernelLoader> =
            Arc::new(Loader::for_reference(Registry::default()));
        if let Ok(folder) = std::env::var("STENCIL_DEBUG_FOLDER") {
            let debugging = Debugging { folder, suspects: Vec::new() };
            loader = Arc::new(DebugLoader { inner: loader, debugging });
        }
        Self::new(name, client::Job::reference(loader))
    }

    #[staticmethod]
    fn checked(name: &str, run: &str, recorder: Py<PyAny>, saved: Option<&[u8]>) -> PyResult<Self> {
        Ok(Self::new(name, crate::check::job(run, recorder, saved)?))
    }

    /// Has `check` called again and again while this driver waits. What it raises ends the wait.
    fn check_while_waiting(&self, check: Py<PyAny>) -> PyResult<()> {
        self.driver()?.job.set_interrupt(on_signal_or(Some(check)));
        Ok(())
    }

    fn driver_number(&self) -> PyResult<Vec<u64>> {
        let driver = self.call(client::Job::driver_number)?;
        Ok([vec![driver.series, driver.number], driver.earlier_series].concat())
    }

    /// The committed and the expected iterations, and whether the job has ended. Any thread may ask.
    fn progress(&self) -> (u64, Option<u64>, bool) {
        let progress = self.monitor.progress();
        (progress.iterations.0, progress.expected.map(|it| it.0), progress.ended)
    }

    fn expect(&self, iterations: u64) {
        self.monitor.expect(Some(Iteration(iterations)));
    }

    fn auto_tiles(
        &self,
        shape: Vec<u64>,
        width: u32,
        mask: Option<&[u8]>,
        is_compiled: bool,
    ) -> PyResult<Vec<u32>> {
        let cells_max = client::TileCellsMax::of(is_compiled);
        let sea = mask.map_or(client::Sea::Share(1.0), client::Sea::Cells);
        Ok(self.call(|job| job.auto_tiles(&shape, width, sea, cells_max))?.tiles)
    }

    fn grid(
        &self,
        tiling: (Vec<u32>, bool),
        edges: (Vec<bool>, Option<String>),
        width: u32,
        corners: bool,
        mask: Mask<'_>,
    ) -> PyResult<Topology> {
        let ((tiles, auto), (periodic, pivot)) = (tiling, edges);
        let fold = pivot.map(|pivot| if pivot == "T" { Fold::Centres } else { Fold::Faces });
        let (sea, shape, land, inland) = mask;
        let [land, inland] = [land, inland].map(|cells| {
            cells.map(|cells| Land::new(&shape, cells.as_bytes().iter().map(|&it| it != 0)))
        });
        let grid = Grid { tiles, periodic, fold, width, corners, auto, land, inland };
        self.call(|job| job.masked_grid(grid, &sea)).map(Topology)
    }

    /// Declares `grid` again, with no diagonal neighbours and no more partitions.
    fn without_corners(&self, grid: Topology) -> PyResult<Topology> {
        let declare = |job: &mut client::Job| {
            let mut topology = job.structure().schema().topology(grid.0.id()).clone();
            if let stencil_model::Topology::Grid(grid) = &mut topology {
                (grid.corners, grid.land, grid.inland) = (false, None, None);
            }
            job.topology(topology)
        };
        self.call(declare).map(Topology)
    }

    /// Declares the tiles of `grid` again with diagonal neighbours, unless some grid has those.
    fn add_corners(&self, grid: Topology) -> PyResult<()> {
        self.call(|job| {
            let schema = job.structure().schema();
            if let stencil_model::Topology::Grid(grid) = schema.topology(grid.0.id())
                && schema.with_corners(grid).is_none()
            {
                let twin = Grid { corners: true, land: None, inland: None, ..grid.clone() };
                job.topology(stencil_model::Topology::Grid(twin))?;
            }
            Ok(())
        })
    }

    /// Takes how many cells each partition owns, and each sender, reader and list of `u32` indices.
    fn index_lists(
        &self,
        cells: Vec<u32>,
        lists: Vec<(u32, u32, Bound<'_, PyBytes>)>,
    ) -> PyResult<Topology> {
        let lists = lists.iter().map(|(sender, reader, indices)| {
            let indices = indices.as_bytes().as_chunks().0.iter().map(|&it| u32::from_ne_bytes(it));
            (PartitionId(*sender), PartitionId(*reader), indices.collect())
        });
        let lists = stencil_model::IndexLists::new(&cells, lists);
        let lists = lists.ok_or_else(|| BadInput::new_err("a list names an unknown partition"))?;
        self.call(|job| job.topology(stencil_model::Topology::Indexed(lists.into()))).map(Topology)
    }

    fn edges(&self, graph: Topology) -> PyResult<Vec<(u32, u32)>> {
        let driver = self.driver()?;
        let edges = driver.job.structure().edges().filter(|edge| edge.topology == graph.0.id());
        Ok(edges.map(|edge| (edge.from.0, edge.to.0)).collect())
    }

    fn edit(
        &self,
        remove_edges: Edges,
        remove: Vec<u32>,
        add: Vec<u32>,
        add_edges: Edges,
    ) -> PyResult<()> {
        let edge =
            |(graph, from, to): (Topology, _, _)| graph.0.edge(PartitionId(from), PartitionId(to));
        let [remove_edges, add_edges] =
            [remove_edges, add_edges].map(|edges| edges.into_iter().map(edge).collect());
        let [remove, add] = [remove, add].map(partitions);
        self.call(|job| job.edit(Edit { remove_edges, remove, add, add_edges }))
    }

    fn hint_costs(&self, costs: Vec<(u32, f64)>) -> PyResult<()> {
        let costs = costs.into_iter().map(|(id, cost)| (PartitionId(id), cost));
        self.call(|job| job.hint_costs(costs))
    }

    fn tiled(
        &self,
        named: Named,
        items: &str,
        grid: Topology,
        axes: Vec<(u64, String)>,
        margin: (u32, bool, [bool; 2], bool),
    ) -> PyResult<Field> {
        let axis = |(len, kind): (u64, String)| match &*kind {
            "cells" => (len, Axis::Cells),
            "faces" => (len, Axis::Faces),
            _ => (len, Axis::Whole),
        };
        let (shape, axes) = axes.into_iter().map(axis).unzip();
        let (halo, has_ghosts, is_on_far_face, is_vector) = margin;
        let orientation = Orientation { is_on_far_face, is_vector };
        let (dtype, grid) = (dtype(items)?, grid.0.id());
        let tiled = Tiled { dtype, grid, shape, axes, halo, has_ghosts, orientation };
        self.field(named, Layout::Tiled(tiled))
    }

    /// A field with no `numbers` is that table itself.
    fn meshed(
        &self,
        named: Named,
        items: &str,
        mesh: (Topology, Option<Field>, u64),
        shape: Vec<u64>,
        is_table: bool,
    ) -> PyResult<Field> {
        let next =
            stencil_model::FieldId(self.driver()?.job.structure().schema().fields.len() as u32);
        let (lists, numbers, owners_digest) = mesh;
        let (lists, numbers) = (lists.0.id(), numbers.map_or(next, |it| it.0.id()));
        let dtype = dtype(items)?;
        let meshed =
            stencil_model::Meshed { dtype, lists, shape, numbers, owners_digest, is_table };
        self.field(named, Layout::Meshed(meshed))
    }

    fn label(&self, field: Field, labels: Vec<(String, String)>) -> PyResult<()> {
        let label = |(name, order)| stencil_model::AxisLabel { name, order };
        self.call(|job| job.label(field.0, labels.into_iter().map(label).collect()))
    }

    fn local(&self, named: Named, items: &str, shape: Option<Vec<u64>>) -> PyResult<Field> {
        let dtype = dtype(items)?;
        self.field(named, shape.map_or(Layout::List(dtype), |shape| Layout::Array { dtype, shape }))
    }

    /// Keeps `piece` with the job, unless it is there already, and returns its hash.
    fn ship<'py>(&self, py: Python<'py>, piece: &[u8]) -> PyResult<Bound<'py, PyBytes>> {
        let hash = self.call(|job| job.ship(Bytes::copy_from_slice(piece)))?;
        Ok(PyBytes::new(py, &hash.0))
    }

    /// The pieces that describe the job's first driver.
    fn notes(&self) -> PyResult<Vec<Vec<u8>>> {
        let driver = self.driver()?;
        let code = driver.job.structure().schema().code.values();
        Ok(code.filter(|it| it.starts_with(NOTE)).map(|it| it.to_vec()).collect())
    }

    /// Discards the pieces of all snapshots so far. Kernels' sources, kept files and marks stay.
    fn discard_snapshots(&self) -> PyResult<()> {
        self.call(|job| {
            let schema = job.structure().schema();
            let sources = schema.kernels.iter().filter_map(KernelSpec::code).copied();
            let needed: BTreeSet<_> = sources.chain(KeptFiles::pieces(schema)).collect();
            let large = schema
                .code
                .iter()
                .filter(|(_, it)| it.len() > MARK_BYTES_MAX && !it.starts_with(NOTE));
            let gone = large.map(|(&hash, _)| hash).filter(|it| !needed.contains(it)).collect();
            job.discard_inherited(gone)
        })
    }

    /// Gives `launch` its kernel, which is shipped and declared unless it has been.
    fn declare(&self, launch: &mut Launch, name: String, code: &[u8]) -> PyResult<()> {
        let hash = self.call(|job| job.ship(Bytes::copy_from_slice(code)))?;
        let (source, config) = match &launch.native_config {
            Some(config) => {
                self.call(|job| match DriverContext::first_for(hash, job.structure().schema()) {
                    Some(_) => Ok(()),
                    None => job.ship(config.context.as_first_for(hash, NOTE)).map(drop),
                })?;
                (KernelSource::Native(hash), config.encode().into())
            }
            None => (KernelSource::Python(hash), launch.signature.encode().into()),
        };
        launch.set_kernel(self.call(|job| job.kernel(KernelSpec { name, source, config }))?);
        Ok(())
    }

    /// `is_first` is given for a kernel that can use files, and says whether it is new to this driver.
    fn launch(
        &self,
        launch: &Launch,
        params: Vec<Object<'_>>,
        is_first: Option<bool>,
    ) -> PyResult<Vec<Value>> {
        if launch.has_generator() && self.driver()?.job.structure().schema().auto_tiles().is_some()
        {
            let why = "the draws of stencil.random() depend on the tiles, which this job leaves to \
                       Stencil; use stencil.noise(field), which has a draw for each cell";
            return Err(BadInput::new_err(why));
        }
        let launch = launch.with(&params)?;
        let values = self.call(|job| {
            let Some(is_first) = is_first else { return job.launch(&launch) };
            let values = job.launch_with_files(&launch, is_first)?;
            job.wait_for_writers().map(|()| values)
        });
        Ok(values?.into_iter().map(Value).collect())
    }

    fn compute(&self, name: &str, a: Object<'_>, b: Object<'_>) -> PyResult<Value> {
        let (arithmetic, a, b) = (arithmetic(name)?, operand(&a)?, operand(&b)?);
        self.call(|job| job.compute(arithmetic, a, b)).map(Value)
    }

    /// The number, and whether it has overflowed. If so, it is the nearest float.
    fn read<'py>(&self, py: Python<'py>, value: Value) -> PyResult<(Object<'py>, bool)> {
        let scalar = self.call(|job| job.read(value.0))?;
        let known = if scalar.has_overflowed() { scalar.f64().into() } else { scalar };
        Ok((number(py, known)?, scalar.has_overflowed()))
    }

    fn next_random_stream(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        match self.call(client::Job::next_random_stream)? {
            client::Param::Literal(number) => number.u64().into_py_any(py),
            client::Param::Value(value) => Value(value).into_py_any(py),
        }
    }

    fn variable(&self, initial: Object<'_>) -> PyResult<Variable> {
        let initial = operand(&initial)?;
        self.call(|job| job.variable(initial)).map(Variable)
    }

    fn assign(&self, variable: Variable, to: Object<'_>) -> PyResult<()> {
        let to = operand(&to)?;
        self.call(|job| job.assign(variable.0, to))
    }

    fn peek<'py>(&self, py: Python<'py>, variable: Variable) -> PyResult<Object<'py>> {
        from_operand(py, self.call(|job| job.peek(variable.0))?)
    }

    fn resume_loop<'py>(
        &self,
        py: Python<'py>,
        data: &[u8],
        scalars: Vec<Object<'py>>,
    ) -> PyResult<Option<(Bound<'py, PyBytes>, Vec<Object<'py>>)>> {
        let initial = driver_state(data, &scalars)?;
        let Some(saved) = self.call(|job| job.resume_loop(initial))? else { return Ok(None) };
        let scalars = saved.scalars.into_iter().map(|scalar| from_operand(py, scalar));
        Ok(Some((PyBytes::new(py, &saved.data), scalars.collect::<PyResult<_>>()?)))
    }

    fn restart_point(&self, data: &[u8], scalars: Vec<Object<'_>>) -> PyResult<()> {
        let state = driver_state(data, &scalars)?;
        self.call(|job| job.restart_point(state))
    }

    /// The partitions of the export that the job was resumed from.
    fn exported_partitions(&self) -> PyResult<Vec<u32>> {
        let job = &self.driver()?.job;
        Ok(job.origin().map_or(Vec::new(), |it| it.contents.description.graph.partitions.clone()))
    }

    /// What outputs must know of the export that the job was resumed from.
    fn exported<'py>(&self, py: Python<'py>) -> PyResult<Option<Exported<'py>>> {
        let job = &self.driver()?.job;
        Ok(job.origin().map(|origin| {
            let (description, state) =
                (&origin.contents.description, &origin.contents.driver_state);
            let fields = description.fields.iter().map(|field| field.name.clone()).collect();
            let (state, is_passed) = (PyBytes::new(py, state), job.has_gone_beyond_export());
            let (iteration, point) = (description.iteration, description.restart_point.as_ref());
            let has_more = description.inside_iteration
                || point.is_some_and(|point| point.first_iteration == iteration);
            let folder = origin.folder.clone();
            (description.author, iteration, fields, state, is_passed, has_more, folder)
        }))
    }

    /// What that export says of its job: its name, its number and the name that its script asked
    /// for, and whether it is a legacy export.
    fn exported_place(&self) -> PyResult<Option<Place>> {
        let job = &self.driver()?.job;
        Ok(job.origin().map(|origin| {
            let it = &origin.contents.description;
            let asked = it.name_in_script.clone();
            (it.job.clone(), it.number_in_script, asked, it.is_legacy())
        }))
    }

    /// The name of each of that export's labelled fields, and the label of its first axis.
    fn exported_labels(&self) -> PyResult<Vec<(String, String, String)>> {
        let job = &self.driver()?.job;
        let fields = job.origin().into_iter().flat_map(|it| &it.contents.description.fields);
        let labels = fields.filter_map(|it| {
            Some((it.name.clone(), it.dims.first()?.clone(), it.orders.first()?.clone()))
        });
        Ok(labels.collect())
    }

    /// Whether the driver is setting up a job whose export was cut at a restart point.
    fn is_before_restart_point(&self) -> PyResult<bool> {
        let job = &self.driver()?.job;
        let is_at_point = job.origin().is_some_and(|it| it.contents.description.record.is_none());
        Ok(is_at_point && job.is_import_pending())
    }

    fn begin_repeat(&self) -> PyResult<u64> {
        Ok(self.call(client::Job::begin_repeat)?.0)
    }

    fn bookmark(&self, scope: u64) -> PyResult<Bookmark> {
        Ok(Bookmark(self.driver()?.job.bookmark(client::Scope(scope))))
    }

    fn block_fingerprint(&self) -> PyResult<(u32, u32)> {
        let fingerprint = self.driver()?.job.block_fingerprint();
        Ok((fingerprint.code, fingerprint.data))
    }

    #[staticmethod]
    fn pow_fingerprint() -> u64 {
        stencil_model::Arithmetic::pow_fingerprint()
    }

    fn break_if(&self, scope: u64, condition: Object<'_>) -> PyResult<()> {
        let condition = operand(&condition)?;
        self.call(|job| job.break_if(client::Scope(scope), condition))
    }

    /// A new history's count, and then its slots.
    fn record(&self, value: Object<'_>, limit: u32) -> PyResult<Vec<Value>> {
        let value = operand(&value)?;
        let client::History { count, slots } = self.call(|job| job.record(value, limit))?;
        Ok([count].into_iter().chain(slots).map(Value).collect())
    }

    fn end_repeat(&self, done: Object<'_>, max_rounds: u32) -> PyResult<()> {
        let done = operand(&done)?;
        self.call(|job| job.end_repeat(done, max_rounds))
    }

    fn upload(&self, field: Field, pieces: Vec<(u32, PyBackedBytes)>) -> PyResult<()> {
        let pieces =
            pieces.into_iter().map(|(id, piece)| (PartitionId(id), Bytes::from_owner(piece)));
        self.call(|job| job.upload(field.0, pieces))
    }

    /// Puts a hash of `field` in the job's record, so that a replay which changes it fails the job.
    /// With `between`, only the partitions from one id to another count.
    fn checksum(&self, field: Field, between: Option<(u32, u32)>) -> PyResult<Option<Value>> {
        let Driver { job, checksum, .. } = &mut *self.driver()?;
        // The reference run has no replays, and nothing can leave a job from inside a loop.
        if job.id().is_none() || job.is_in_loop() {
            return Ok(None);
        }
        let kernel = match *checksum {
            Some(kernel) => kernel,
            None => *checksum.insert(blocking(|| job.builtin(CHECKSUM_KERNEL))?),
        };
        let (first, last) = between.unwrap_or((0, u32::MAX));
        let launch = client::Launch::new(kernel).reads(field.0).reduce(Reduce::Sum);
        let launch = launch.param(i64::from(first)).param(i64::from(last));
        let values = blocking(|| job.launch(&client::Launch { whole_tiles: true, ..launch }))?;
        Ok(values.first().copied().map(Value))
    }

    fn fetch<'py>(
        &self,
        py: Python<'py>,
        field: Field,
        some: Option<Vec<u32>>,
        indices: Vec<(usize, usize, usize)>,
    ) -> PyResult<Pieces<'py>> {
        let (first, last) =
            some.iter().flatten().fold((u32::MAX, 0), |(a, b), &id| (a.min(id), b.max(id)));
        // A script that was interrupted asks again, and its rerun will ask only once.
        let asked = || PyResult::Ok(Some((self.driver()?.job.moment(), field.0, (first, last))));
        let unanswered = self.driver()?.unanswered;
        if unanswered != asked()? {
            self.checksum(field, some.as_ref().map(|_| (first, last)))?;
        }
        self.driver()?.unanswered = asked()?;
        let indices =
            indices.into_iter().map(|(start, end, step)| Indices { range: start..end, step });
        let pieces =
            self.call(|job| job.fetch_items(field.0, some.map(partitions), indices.collect()))?;
        self.driver()?.unanswered = None;
        Ok(pieces.into_iter().map(|(id, piece)| (id.0, PyBytes::new(py, &piece))).collect())
    }

    fn watch_files(
        &self,
        files: &files::Files,
        was_protected: bool,
        changed: Vec<(String, bool)>,
        unobserved_since_ms: Option<u64>,
        trail: Option<std::path::PathBuf>,
    ) -> PyResult<()> {
        let early = files.earlier_uses();
        let watch = self.call(|job| {
            job.watch_files(files::TOOLS, &changed, unobserved_since_ms, &early, trail)
        })?;
        files.add_job(&watch, was_protected);
        Ok(())
    }

    /// Cuts earlier drivers off from the job's files, and lets later ones cut off this one.
    fn fence_files(&self, files: &files::Files, name: String) -> PyResult<()> {
        let (tenure, place, results) = self.call(|job| {
            let place = (job.incarnation().unwrap_or_default().0, job.driver_number()?.number);
            Ok((job.tenure(), place, job.known_paths()))
        })?;
        tenure.map_or(Ok(()), |tenure| files.add_fence(name, tenure, place, results))
    }

    fn before_file_use(&self, path: &str, access: &str) -> PyResult<()> {
        let access = files::access(access)?;
        self.call_if_free(|job| job.before_file_use(path, access))
    }

    fn before_program(&self, is_observed: bool) -> PyResult<()> {
        self.call_if_free(|job| job.before_program(is_observed))
    }

    fn note_what_tasks_left(&self, files: &files::Files) -> PyResult<()> {
        self.call(|job| Ok(job.left_by_earlier_tasks())).map(|left| files.add_left(left))
    }

    /// Stops driving. With a reason, the job fails unless it has ended. Says if it is known to have.
    fn leave(&self, py: Python<'_>, reason: Option<String>) -> PyResult<bool> {
        let Driver { job, bar, .. } = &mut *self.driver()?;
        Ok(py.detach(|| {
            let has_ended = reason.is_some_and(|reason| job.try_to_fail(reason));
            job.detach();
            *bar = None;
            has_ended
        }))
    }
}

/// Gives Python these methods of the client's job, each through the function `$how`. One that must
/// convert its arguments or its result has a closure.
macro_rules! forward {
    (@first $first:expr, $($other:expr,)?) => { $first };
    ($how:ident: $($name:ident($($argument:ident: $kind:ty),*) $(-> $result:ty)? $(= $call:expr)?;)*) => {
        #[pymethods]
        #[allow(unused_parens)]
        impl Job {$(
            fn $name(&self, $($argument: $kind),*) -> PyResult<($($result)?)> {
                self.$how(forward!(@first $($call,)? |job| job.$name($($argument),*),))
            }
        )*}
    };
}

forward! { call:
    confirm_driver();
    is_next_recorded() -> bool;
    auto_parts(faces: u64, numbers: &str) -> u32;
    end_iteration();
    wait();
    is_open_block_recorded() -> bool;
    wait_for_issued();
    wait_for_writers();
    wait_for_files();
    note_restorable(path: String);
    missing_results() -> Vec<String>;
    refuse(why: String);
    store_answers() -> bool;
    finish();
    confine(topology: Topology, count: u32, foreign: Vec<u32>) -> () =
        |job| job.confine(topology.0, count, partitions(foreign));
    graph() -> Topology = |job| job.graph().map(Topology);
    gather() -> Topology = |job| job.topology(stencil_model::Topology::Gather).map(Topology);
    subset(ids: Vec<u32>) -> Subset = |job| job.subset(partitions(ids)).map(Subset);
    messages(name: &str) -> Field = |job| job.field(name, Layout::Messages).map(Field);
    discard(hashes: Vec<[u8; 32]>) -> () =
        |job| job.discard(hashes.into_iter().map(CodeHash).collect());
    is_known(value: Value) -> bool = |job| job.is_known(value.0);
    get(variable: Variable) -> Value = |job| job.get(variable.0).map(Value);
    rewind(bookmark: &Bookmark) -> () = |job| job.rewind(&bookmark.0);
}

forward! { at_once:
    is_catching_up() -> bool;
    is_in_loop() -> bool;
    is_before_exported_loop() -> bool;
    begin_after_export(name: String);
    note_difference(text: String);
    may_be_repeating() -> bool;
    note_output(folder: String);
    is_read_by_tasks(path: &str) -> bool;
    is_changed_by_tasks(path: &str) -> bool;
    id() -> Option<u64> = |job| job.id().map(|id| id.0);
    incarnation() -> Option<u64> = |job| job.incarnation().map(|it| it.0);
    partitions() -> Vec<u32> = |job| job.structure().partitions().iter().map(|id| id.0).collect();
    iteration() -> u64 = |job| job.iteration().0;
    has_piece(piece: &[u8]) -> bool = |job| job.has_shipped(piece);
    would_stall(value: Value) -> bool = |job| job.would_stall(value.0);
    skippable_scope() -> u64 = |job| job.skippable_scope().map_or(0, |scope| scope.0);
}

fn driver_state(data: &[u8], scalars: &[Object<'_>]) -> PyResult<client::DriverState> {
    let scalars = scalars.iter().map(operand).collect::<PyResult<_>>()?;
    Ok(client::DriverState { data: Bytes::copy_from_slice(data), scalars })
}
