//! The jobs of `stencil run --check`: reference runs that report to a Python `Recorder`.

use std::sync::Arc;

use pyo3::prelude::*;
use pyo3::types::PyBytes;
use stencil_client::{self as client, ReferenceBackend};
use stencil_kernels::Loader;
use stencil_model::{
    Accumulator, Failure, FieldId, Launch, PartitionId, Registry, RestartPoint, Statement,
};
use stencil_reference::{Observer, Reference, Saved, Schedule};

use crate::convert::{BadInput, number};
use crate::start_threads;

/// Each thread of the isolated run has a Python process.
const THREADS_MAX: usize = 8;

/// A job of the run called `run`. `saved` is what an earlier process gave to `Recorder.stop`.
pub fn job(run: &str, recorder: Py<PyAny>, saved: Option<&[u8]>) -> PyResult<client::Job> {
    start_threads(std::thread::available_parallelism().map_or(1, usize::from).min(THREADS_MAX));
    let recorder = Arc::new(recorder);
    let (server, builtins) = (recorder.clone(), Registry::default());
    let serve = move |mailbox: &str, arena: &str| {
        let served = Python::attach(|py| server.call_method1(py, "serve", (mailbox, arena)));
        served.map(drop).map_err(|error| error.to_string().into())
    };
    let schedule = match run {
        "serial" => Schedule::InOrder,
        "isolated" => Schedule::Concurrent,
        "repeated" => Schedule::Repeated,
        "shuffled" => Schedule::Shuffled,
        _ => Schedule::Sampled,
    };
    let loader = match schedule {
        Schedule::Concurrent => Loader::for_isolated_run(builtins),
        Schedule::Sampled => Loader::for_reference(builtins),
        _ => Loader::for_serial_run(builtins, Box::new(serve)),
    };
    let loader = Arc::new(loader);
    let reporter = Reporter { recorder, loader: loader.clone() };
    let saved = saved.map(postcard::from_bytes::<(Saved, RestartPoint)>).transpose();
    let saved = saved.map_err(|error| BadInput::new_err(error.to_string()))?;
    let reference = Reference::observed(loader, schedule, Box::new(reporter));
    Ok(client::Job::over(Box::new(ReferenceBackend::for_check(reference, 0, saved))))
}

struct Reporter {
    recorder: Arc<Py<PyAny>>,
    loader: Arc<Loader>,
}

impl Reporter {
    fn report(&self, call: impl FnOnce(&Bound<'_, PyAny>) -> PyResult<()>) -> Result<(), Failure> {
        Python::attach(|py| call(self.recorder.bind(py)))
            .map_err(|e| Failure::Driver(e.to_string()))
    }
}

impl Observer for Reporter {
    fn on_launch(
        &self,
        job: &Reference,
        launch: &Launch,
        terms: &[(PartitionId, Vec<Accumulator>)],
        totals: &[Accumulator],
    ) -> Result<(), Failure> {
        let kernel = &job.structure().schema().kernel(launch.kernel).name;
        let changed = self.loader.changed_variables();
        self.report(|recorder| {
            let py = recorder.py();
            let numbers = |sums: &[Accumulator]| {
                let finish = |sum: &Accumulator| number(py, sum.finish().unwrap_or_default());
                sums.iter().map(finish).collect::<PyResult<Vec<_>>>()
            };
            let terms = terms.iter().map(|(id, sums)| Ok((id.0, numbers(sums)?)));
            // Stencil's own kernels that load whole tiles reduce to checksums, which follow the tiling.
            let totals = numbers(if launch.whole_tiles { &[] } else { totals })?;
            let reduced = (terms.collect::<PyResult<Vec<_>>>()?, totals);
            let outputs = (kernel, job.iteration().0, pieces(py, job, &launch.writes), reduced);
            recorder.call_method1("on_outputs", outputs)?;
            recorder.call_method1("on_changes", (kernel, job.iteration().0, changed)).map(drop)
        })
    }

    fn on_statement(&self, job: &Reference, statement: &Statement) -> Result<(), Failure> {
        let iteration = job.iteration().0;
        self.report(|recorder| {
            if let Statement::Upload(field, _) = statement {
                let fields = pieces(recorder.py(), job, &[*field]);
                recorder.call_method1("on_outputs", ("upload", iteration, fields))?;
            } else if let Statement::RestartPoint(point) = statement
                && recorder.call_method1("on_restart_point", (iteration,))?.is_truthy()?
            {
                let saved = postcard::to_stdvec(&(job.save(), point)).expect("it always encodes");
                recorder.call_method1("stop", (PyBytes::new(recorder.py(), &saved),))?;
            }
            Ok(())
        })
    }
}

/// Each field's name, and its contents by partition.
type Fields<'py> = Vec<(String, Vec<(u32, Bound<'py, PyBytes>)>)>;

fn pieces<'py>(py: Python<'py>, job: &Reference, fields: &[FieldId]) -> Fields<'py> {
    let named = |&field: &FieldId| {
        let pieces = job
            .fetch(&stencil_model::Selection::whole(field, None))
            .expect("its statement was checked");
        let pieces = pieces.iter().map(|(id, piece)| (id.0, PyBytes::new(py, piece)));
        (job.structure().schema().field(field).name.clone(), pieces.collect())
    };
    fields.iter().map(named).collect()
}
