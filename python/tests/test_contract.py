"""Scripts of the kind that scientists write, held to `docs/kernel-contract.md`."""

import collections
import ctypes
import dataclasses
import functools
import io
import json
import logging
import os
import subprocess
import sys
import warnings
from types import SimpleNamespace

import netCDF4
import numpy as np
import pandas as pd
import pytest
import scipy.interpolate
import scipy.sparse
import scipy.stats
import xarray as xr
from support import run

import stencil
from stencil import TASK, write
from stencil._shipping import snapshots

START = np.random.default_rng(5).random((8, 6))
HALVES = (np.s_[:4], np.s_[4:])
has_complained = False


def field(job):
    return job.grid(START.shape, tiles=(2, 1)).field("u", START)


def assert_as_in_plain_python(job, kernel, steps=3):
    """The driver's own calls come last, so that they prepare nothing for the workers'."""
    u, wanted = field(job), START.copy()
    for _ in job.steps(steps):
        job.launch(kernel, write(u))
    got = u.fetch()
    for half in HALVES * steps:
        kernel(wanted[half])
    np.testing.assert_array_equal(got, wanted)


# Each case returns a kernel whose changes are harmless, its declaration, and its refusal without.


def a_work_array():
    spare = np.zeros((4, 6))

    def kernel(u):
        u += np.sqrt(u, out=spare)

    return kernel, spare, r"changed `spare`.*stencil.scratch\(spare\)"


def part_of_a_large_work_array():
    planes = np.zeros((3, 400, 600))

    def kernel(u):
        u += np.sqrt(u, out=planes[1, :4, :6])

    return kernel, planes[1], "changed `planes`"


def a_solver_that_allocates_on_first_use():
    class Damper:
        def __init__(self):
            self.buffer, self.uses = None, 0

        def apply(self, u):
            if self.buffer is None:
                self.buffer = np.zeros_like(u)
            self.uses += 1
            u -= np.multiply(u, 0.25, out=self.buffer)

    damper = Damper()
    return (lambda u: damper.apply(u)), damper, r"`buffer` of `damper`.*scratch\(damper\)"


def a_buffer_of_a_model():
    model = SimpleNamespace(rate=0.5, buffer=np.zeros((4, 6)))

    def kernel(u):
        u += np.multiply(u, model.rate, out=model.buffer)

    return kernel, model.buffer, r"scratch\(model.buffer\)"


def a_global_flag():
    def kernel(u):
        global has_complained
        if not has_complained:
            warnings.warn("some cells are small", stacklevel=1)
            has_complained = True
        u *= 2

    return kernel, "has_complained", r'scratch\("has_complained"\)'


def the_variables_of_a_function():
    weights = None

    def kernel(u, seen={}):  # noqa: B006
        nonlocal weights
        weights = np.arange(6.0) if weights is None else weights
        u += seen.setdefault(u.shape, weights)

    return kernel, kernel, "assigned to `weights`"


def a_table_on_a_class():
    class Tables:
        squares = None

    def kernel(u):
        Tables.squares = np.arange(6.0) ** 2
        u += Tables.squares

    return kernel, Tables, r"`squares` of `Tables`.*scratch\(Tables\)"


def a_dictionary_with_defaults():
    gains = collections.defaultdict(lambda: 2.0)
    return (lambda u: u.__imul__(gains["sea"]).sum() and None), gains, "changed `gains`"


def a_generator_that_each_task_seeds():
    def kernel(u):
        np.random.seed(int(u[0, 0] * 100))
        u += np.random.rand()

    return kernel, np.random, r"stencil.random\(seed\).*scratch\(numpy.random\)"


HARMLESS = [
    a_work_array,
    part_of_a_large_work_array,
    a_solver_that_allocates_on_first_use,
    a_buffer_of_a_model,
    a_global_flag,
    the_variables_of_a_function,
    a_table_on_a_class,
    a_dictionary_with_defaults,
    a_generator_that_each_task_seeds,
]


@pytest.mark.filterwarnings("ignore:some cells")
@pytest.mark.parametrize("case", HARMLESS)
def test_a_change_is_refused_by_name_until_it_is_declared(venue, case, monkeypatch):
    monkeypatch.setitem(globals(), "has_complained", False)
    kernel, declaration, refusal = case()
    with pytest.raises(stencil.JobFailed, match=refusal), stencil.Job(**venue) as job:
        job.launch(kernel, write(field(job)))
    assert stencil.scratch(declaration) is declaration
    with stencil.Job(**venue) as job:
        assert_as_in_plain_python(job, kernel)


def test_a_declaration_covers_nothing_else():
    model = SimpleNamespace(buffer=np.zeros(2), total=0.0, options=())
    stencil.scratch(model.buffer, SimpleNamespace(options=()), "total")

    def sums(u):
        model.total += u.sum()

    def configures(u):
        model.options = (1,)

    for kernel, name in ((sums, "total"), (configures, "options")):
        refusal = pytest.raises(stencil.JobFailed, match=f"`{name}` of `model`")
        with refusal, stencil.Job(reference=True) as job:
            job.launch(kernel, field(job))


def test_a_number_cannot_be_declared():
    with pytest.raises(stencil.BadInput, match="name of the variable"):
        stencil.scratch(False)


def late_changes():
    highest, table, data = {}, pd.DataFrame({"rate": [1.0]}), xr.Dataset({"a": ("x", [1.0])})
    large, masked, recent = np.zeros(1 << 14), np.ma.zeros(3), collections.deque()
    yield "highest", lambda u: highest.update(sea=u.max())
    yield "table", lambda u: table.__setitem__("rate", u.max())
    yield "data", lambda u: data.__setitem__("b", u.max())
    yield "large", lambda u: large.put(9000, 1)
    yield "masked", lambda u: masked.__setitem__(1, np.ma.masked)
    yield "recent", lambda u: recent.append(1)


def test_a_change_is_refused_at_the_task_that_makes_it(subtests):
    for name, change in late_changes():

        def kernel(u, task, change=change):
            if task.iteration == 37:
                change(u)

        refusal = pytest.raises(stencil.JobFailed, match=f"iteration 37.*changed `{name}`")
        with subtests.test(name), refusal, stencil.Job(reference=True) as job:
            u = field(job)
            for _ in job.steps(38):
                job.launch(kernel, u, TASK)


def test_reading_needs_no_declaration(job, tmp_path):
    months = pd.date_range("2001", periods=4, freq="MS")
    xr.Dataset({"rain": (("time", "x"), START[:4])}, {"time": months}).to_netcdf(tmp_path / "r.nc")
    on_disk, loaded = xr.open_dataset(tmp_path / "r.nc"), xr.load_dataset(tmp_path / "r.nc")
    series, matrix = pd.Series(np.arange(4.0), months), scipy.sparse.csr_array(np.eye(6))
    points = np.random.default_rng(0).random((9, 2))
    surface = scipy.interpolate.LinearNDInterpolator(points, np.arange(9.0))
    bell, magnitude, level = scipy.stats.norm(), np.vectorize(abs, otypes=[float]), 1.5

    class Basin:
        @functools.cached_property
        def area(self):
            return 3.0

    @functools.cache
    def ramp(size):
        return np.arange(size)

    basin = Basin()

    def kernel(u):
        u += on_disk.rain.sel(time=months[1]).values + on_disk.rain.values[0]
        u += loaded.rain.sel(time="2001-03").values + series.resample("YS").mean().iloc[0]
        u += (matrix @ u[0]) + matrix.max() + surface(points.mean(0)) + bell.cdf(level)
        u += magnitude(-u) + basin.area + ramp(6)

    assert_as_in_plain_python(job, kernel)


def test_files_that_compiled_code_writes_hold_each_step(job, tmp_path):
    spare = stencil.scratch(np.zeros((4, 6)))

    def kernel(u, task):
        u += np.multiply(u, 1, out=spare)
        with netCDF4.Dataset(tmp_path / f"{task.iteration}-{task.partition}.nc", "w") as file:
            file.total = u.sum()

    u = field(job)
    for _ in job.steps(3):
        job.launch(kernel, write(u), TASK)
    job.wait()
    for step, tile in np.ndindex(3, 2):
        with netCDF4.Dataset(tmp_path / f"{step}-{tile}.nc") as file:
            assert file.total == (START[HALVES[tile]] * 2 ** (step + 1)).sum()


def test_any_library_writes_in_the_working_directory(job, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    job.launch(lambda u, task: pd.DataFrame(u).to_json(f"{task.partition}.json"), field(job), TASK)
    np.testing.assert_allclose(pd.read_json("1.json"), START[4:])


def with_a_default():
    try:
        return float(np.loadtxt("rate.txt"))
    except Exception:
        return 1.0


RELATIVE = {
    "rate.txt": with_a_default,
    "options": lambda: os.path.exists("options"),
    "depth.nc": lambda: netCDF4.Dataset("depth.nc").depth,
}


@pytest.mark.parametrize("path", RELATIVE)
def test_a_worker_that_lacks_the_working_directory(cluster, tmp_path, monkeypatch, path):
    monkeypatch.setenv("STENCIL_SUBMITTED_FROM", "/only/on/the/login/node")
    np.save(tmp_path / "rate.npy", 2.0)
    refusal = pytest.raises(stencil.JobFailed, match=f"`{path}`.*lacks.*/only/on/the/login/node")
    with refusal, stencil.Job(cluster=cluster.folder) as job:
        job.graph(1)
        assert job.launch(lambda: np.load(tmp_path / "rate.npy"), reduce="max") == 2
        assert job.launch(lambda: warnings.warn("far", stacklevel=1) or 3, reduce="max") == 3
        job.launch(RELATIVE[path], reduce="max")


LOGS = """
import logging, sys, stencil
shape = "%(levelname)s|%(name)s|%(funcName)s|%(message)s"
logging.basicConfig(filename=sys.argv[1], level=logging.INFO, format=shape)
ice = logging.getLogger("model.ice")
def freeze(task):
    ice.debug("step %d", task.iteration)
    logging.info("two\\nlines")
with stencil.Job() as job:
    job.graph(2)
    for step in job.steps(2):
        ice.setLevel([logging.DEBUG, logging.INFO][step])
        job.launch(freeze, stencil.TASK)
"""


@pytest.mark.parametrize("how", ["reference", "run", "submit"])
def test_log_records_reach_the_drivers_handlers(cluster, tmp_path, how):
    (script := tmp_path / "model.py").write_text(LOGS)
    there = ["--cluster", cluster.folder]
    ways = {"reference": ["run", "--reference"], "run": ["run", *there]}
    run(*ways.get(how, ["submit", "--wait", *there]), script, "--", tmp_path / "log")
    assert collections.Counter((tmp_path / "log").read_text().splitlines()) == {
        "DEBUG|model.ice|freeze|step 0": 2,
        "INFO|root|freeze|two": 4,
        "lines": 4,
    }


def test_a_log_record_says_where_it_comes_from(caplog):
    with stencil.Job(reference=True) as job:
        job.graph(1)
        job.launch(lambda: logging.getLogger("sea").error("é" * 9000))
    (record,) = caplog.records
    assert (record.kernel, record.partition, record.iteration) == ("<lambda>", 0, 0)
    assert record.getMessage().startswith("éé")


FORTRAN = """
module tuning
  real(8), parameter :: unit = 1.0d0
  real(8) :: gain = 0.0d0
  real(8), allocatable :: offsets(:)
contains
  real(8) function respond(x)
    real(8), intent(in) :: x
    respond = gain * x * unit
    if (allocated(offsets)) respond = respond + sum(offsets)
  end function
end module
"""

F2PY = """
import stencil, response
from response import tuning
respond = tuning.respond
kernels = [lambda: response.tuning.respond(tuning.unit), lambda: respond(1.0)]
with stencil.Job() as job:
    job.graph(3)
    values, wanted = [], []
    for tuning.gain, tuning.offsets in ((2, None), (3, [10, 20]), (3, [10, 20, 40]), (5, None)):
        values += [job.launch(kernel, reduce="min") for kernel in kernels]
        wanted += [kernel() for kernel in kernels]
    assert [*map(float, values)] == wanted == [2, 2, 33, 33, 73, 73, 5, 5], [*map(float, values)]
"""


def test_a_module_of_f2py_beside_the_script(cluster, tmp_path):
    (tmp_path / "response.f90").write_text(FORTRAN)
    (tmp_path / "model.py").write_text(F2PY)
    tools = os.environ | {"PATH": f"{os.path.dirname(sys.executable)}:{os.environ['PATH']}"}
    build = ["-m", "numpy.f2py", "--backend", "meson", "-c", "response.f90", "-m", "response"]
    subprocess.run([sys.executable, *build], cwd=tmp_path, env=tools, check=True)
    run("run", tmp_path / "model.py", "--cluster", cluster.folder)


def test_a_mapped_file_travels_by_name(job, tmp_path, monkeypatch):
    monkeypatch.setattr(snapshots, "_HELD_BYTES_MAX", 1 << 20)
    values = np.arange(1e6).reshape(1000, 1000)
    np.save(tmp_path / "table.npy", values)
    table = np.load(tmp_path / "table.npy", mmap_mode="r")
    column = np.asarray(table)[::-1, 7]

    def kernel():
        assert not (table.flags.writeable or column.flags.writeable)
        return table[900, 1] + column[0]

    job.graph(2)
    assert job.launch(kernel, reduce="max") == kernel()
    job.wait()
    np.load(tmp_path / "table.npy", mmap_mode="r+")[900, 1] = -1
    assert job.launch(kernel, reduce="max") == kernel()


def test_a_mapped_file_that_has_been_replaced_travels_by_value(job, tmp_path):
    np.save(tmp_path / "table.npy", np.zeros(200_000))
    table = np.load(tmp_path / "table.npy", mmap_mode="r")
    np.save(tmp_path / "other.npy", np.eye(1, 200_000, 600)[0])
    os.replace(tmp_path / "other.npy", tmp_path / "table.npy")
    job.graph(1)
    assert job.launch(lambda: table.sum(), reduce="max") == 0


def test_a_mapped_file_that_a_worker_finds_changed(tmp_path):
    np.save(tmp_path / "table.npy", np.zeros(200_000))
    table = np.load(tmp_path / "table.npy", mmap_mode="r")
    os.link(tmp_path / "table.npy", tmp_path / ".stencil-unwatched")
    spoil = ["truncate", "--size=100", str(tmp_path / ".stencil-unwatched")]
    refusal = pytest.raises(stencil.JobFailed, match=r"table\.npy.*as it was at the launch")
    with refusal, stencil.Job(reference=True) as job:
        job.graph(1)
        with job.repeat(1) as loop:
            job.launch(lambda: subprocess.call(spoil) or None)
            loop.until(job.launch(lambda: table[0], reduce="max") == 0)


def test_a_method_that_only_a_library_calls(job):
    class Encoder:
        def __init__(self, **_):
            self.width, self.history = 3, []

        def iterencode(self, _):
            return "x" * self.width

        def report(self):
            return self.history

    def kernel():
        json.dump(0, text := io.StringIO(), cls=lambda **_: encoder)
        return text.tell()

    encoder = Encoder()
    job.graph(1)
    for encoder.width in (3, 4):
        length = job.launch(kernel, reduce="max")
        assert length == encoder.width
        # A value cannot be pickled, so the driver's own method must stay behind.
        encoder.report().append(length)


def test_what_cannot_be_pickled_is_named_and_a_cached_function_does_instead(job, tmp_path):
    xr.Dataset({"depth": ("x", [7.0])}).to_netcdf(path := tmp_path / "depth.nc")

    @functools.cache
    def opened():
        return netCDF4.Dataset(path)["depth"]

    model = SimpleNamespace(rate=1.0, floor=[opened()])
    job.graph(1)
    with pytest.raises(stencil.BadInput, match=r"captures `floor`.*functools.cache"):
        job.launch(lambda: model.floor[0][0], reduce="max")
    assert job.launch(lambda: opened()[0], reduce="max") == 7


def test_a_growing_container_declares_no_more_and_more_kernels(job, monkeypatch):
    monkeypatch.setattr(snapshots, "_SPARE_BYTES", 20_000)
    job._launcher._shipper._allowance = 20_000
    history, manifests, totals = [], set(), []

    def kernel():
        return sum(history)

    job.graph(2)
    for step in job.steps(300):
        history.append(float(step))
        totals.append(job.launch(kernel, reduce="max"))
        manifests |= {known.snapshot.manifest for known in job._launcher._known.values()}
    assert [*map(float, totals)] == np.cumsum(history).tolist()
    assert len(manifests) < 40 and job._launcher._shipper._held_bytes < 100_000


def test_kernels_see_the_name_of_their_worker(cluster, tmp_path):
    (tmp_path / "name.c").write_text("""#include <stdlib.h>
#include "stencil.h"
int is_named(stencil_task *t) {
    stencil_contribute(t, 0, getenv("STENCIL_WORKER") != 0);
    return STENCIL_OK;
}""")
    native = stencil.build(tmp_path / "name.c").is_named
    in_python = (lambda: "STENCIL_WORKER" in os.environ, lambda: bool(os.getenv("STENCIL_WORKER")))
    with stencil.Job(cluster=cluster.folder) as job:
        job.graph(3)
        assert all(job.launch(kernel, reduce="min") == 1 for kernel in (native, *in_python))


def test_a_set_up_function_fills_a_librarys_registry(job):
    import jax

    @dataclasses.dataclass
    class Rates:
        gain: float

    rates, scale = Rates(2.0), jax.jit(lambda of: of.gain * 3)
    job.setup(lambda: jax.tree_util.register_dataclass(Rates))
    job.graph(2)
    for rates.gain in (2.0, 4.0):
        assert job.launch(lambda: float(scale(rates)), reduce="min") == rates.gain * 3


def test_each_launch_follows_the_set_up_calls_before_it(job):
    import csv

    job.graph(4)
    before, got = csv.field_size_limit(), []
    for limit in (100, 200):
        job.setup(functools.partial(csv.field_size_limit, limit))
        got += [job.launch(lambda: csv.field_size_limit(), reduce=how) for how in ("min", "max")]
    assert [*map(int, got)] == [100, 100, 200, 200]
    job.setup(lambda: csv.field_size_limit(before))
    before += 1
    with pytest.raises(stencil.BadInput, match=r"changed since it was given to job\.setup"):
        job.launch(lambda: None)


def test_a_set_up_function_may_read_a_data_array_without_attributes(job):
    forcing = xr.DataArray([1.0, 2.0], dims="x", coords={"x": [0.0, 5.0]})
    job.graph(2)
    job.setup(lambda: forcing.sizes)
    assert job.launch(lambda: 1, reduce="min") == 1
    forcing.values[0] = 3.0
    with pytest.raises(stencil.BadInput, match=r"changed since it was given to job\.setup"):
        job.launch(lambda: None)


def test_each_process_keeps_the_descriptor_that_its_set_up_call_opened(job, tmp_path):
    (path := tmp_path / "table").write_bytes(b"\7")

    class Table:
        def open(self):
            self.descriptor = os.open(path, os.O_RDONLY)

    table = Table()
    job.graph(2)
    # These give the driver's descriptor a number that no host's has.
    others = [os.open(os.devnull, os.O_RDONLY) for _ in range(64)]
    job.setup(table.open)
    assert int(job.launch(lambda: os.pread(table.descriptor, 1, 0)[0], reduce="max")) == 7
    for descriptor in (*others, table.descriptor):
        os.close(descriptor)


def test_nor_is_it_missed_for_having_the_number_of_a_closed_one(job, tmp_path):
    (path := tmp_path / "table").write_bytes(b"\7")

    class Table:
        def open(self):
            if os.getpid() == driver:
                os.close(last)
            self.descriptor = os.open(path, os.O_RDONLY)

    table, driver = Table(), os.getpid()
    job.graph(2)
    *others, last = (os.open(os.devnull, os.O_RDONLY) for _ in range(64))
    job.setup(table.open)
    assert int(job.launch(lambda: os.pread(table.descriptor, 1, 0)[0], reduce="max")) == 7
    for descriptor in (*others, table.descriptor):
        os.close(descriptor)


def test_a_set_up_function_does_not_undo_what_the_driver_does_after_it(job):
    class Clock:
        def __init__(self):
            self.ticks = 0.0

    class Model:
        def initialise(self):
            self.time, self.history, self.forcing, self.clock = 0.0, [], np.zeros(2000), Clock()
            self.noise, Model.days = np.random.default_rng().random(3), 0
            options.rate = 1.0

        def total(self):
            parts = self.time, *self.history, self.forcing[9], self.clock.ticks, self.noise[0]
            return sum(parts) + self.days + options.rate

    model, options, got, wanted = Model(), Model(), [], []
    job.graph(2)
    job.setup(model.initialise)
    for step in range(1, 4):
        model.time = model.forcing[9] = model.clock.ticks = Model.days = options.rate = float(step)
        model.history.append(step)
        got.append(job.launch(model.total, reduce="min"))
        wanted.append(model.total())
    assert [*map(float, got)] == wanted


def test_nor_does_one_change_an_array_a_second_time(job):
    table = np.ones(2000)
    job.graph(2)
    job.setup(lambda: np.multiply(table, 2, out=table))
    assert job.launch(lambda: table[7], reduce="min") == 2


def test_but_what_ties_a_variable_to_compiled_code_is_made_in_each_process(job):
    class Plan:
        def __init__(self):
            malloc = ctypes.CDLL(None).malloc
            malloc.restype = ctypes.c_void_p
            self.handle, self.work = malloc(8), np.empty(1)
            self.address = self.work.ctypes.data
            ctypes.c_double.from_address(self.handle).value = 3.0

    class Model:
        def initialise(self):
            self.plan, self.time = Plan(), 0.0

        def total(self):
            self.plan.work[0] = self.time
            return sum(
                ctypes.c_double.from_address(it).value
                for it in (self.plan.handle, self.plan.address)
            )

    model = Model()
    job.graph(2)
    job.setup(model.initialise)
    stencil.scratch(model.plan.work)
    for model.time in (1.0, 2.0):
        assert job.launch(model.total, reduce="min") == 3 + model.time


def test_what_is_only_for_show_prevents_no_restart_point(tmp_path):
    from tqdm import tqdm

    xr.Dataset({"wind": ("x", [1.0, 2.0])}, {"x": [5, 6]}).to_netcdf(tmp_path / "wind.nc")
    forcing, loaded = xr.open_dataset(tmp_path / "wind.nc"), xr.load_dataset(tmp_path / "wind.nc")
    figure, elapsed, bar = stencil.scratch({"lines": []}), 0.0, tqdm(total=5)
    stencil.scratch("elapsed")
    with warnings.catch_warnings(action="error"), stencil.Job(reference=True) as job:
        job.graph(1)
        for step in tqdm(job.steps(5, stencil.State()), total=5):
            figure["lines"].append(forcing.wind.sel(x=5).item() + forcing.wind.values[1])
            elapsed += loaded.wind.sel(x=6).item() + step
            bar.update()


def test_but_a_count_of_the_steps_or_a_changed_dataset_does():
    from tqdm import tqdm

    with pytest.warns(match="another iterator"), stencil.Job(reference=True) as job:
        job.graph(1)
        for _ in enumerate(tqdm(job.steps(3, stencil.State()))):
            pass
    totals = xr.Dataset({"rain": ("x", [0.0])})
    with pytest.warns(match="changes `totals`"), stencil.Job(reference=True) as job:
        job.graph(1)
        for _ in job.steps(3, stencil.State()):
            totals.rain.values += 1


def test_nor_does_scratch_hide_a_clock_that_a_kernel_reads():
    model = stencil.scratch(SimpleNamespace(time=0.0, buffer=None))
    with pytest.warns(match="changes `model`"), stencil.Job(reference=True) as job:
        job.graph(1)
        for _ in job.steps(3, stencil.State()):
            job.launch(lambda: setattr(model, "buffer", model.time))
            model.time += 1
