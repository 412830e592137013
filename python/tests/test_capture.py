"""A kernel sees what plain Python would see at its launch, or is refused with the reason."""

import collections
import decimal
import enum
import functools
import importlib
import os
import random
import sys
import threading
import time
import warnings
from dataclasses import asdict, dataclass
from types import MappingProxyType, SimpleNamespace

import numba
import numpy as np
import pandas as pd
import pytest
import scipy.constants
import scipy.sparse
import xarray as xr
from support import is_running, run, wait_for

import stencil
from stencil import TASK, write
from stencil._capture.origin import is_users
from stencil._shipping import snapshots

CASES = []


def case(make):
    """Adds a case: a generator that yields a kernel, changes what it reaches, and yields again."""
    CASES.append(make)
    return make


def assert_like_plain_python(job, kernels):
    """Launches without waiting, so that the workers run long after each change."""
    pairs = [(job.launch(kernel, reduce="max"), float(np.max(kernel()))) for kernel in kernels]
    wanted = [plain for _, plain in pairs]
    assert len(set(wanted)) > 1, "the case changes nothing"
    assert [float(value) for value, _ in pairs] == wanted


@case
def computed_keys():
    rates, level = {f"level{n}": 1.0 for n in range(500)}, 7
    yield (kernel := lambda: rates[f"level{level}"])
    rates["level7"] = 2.0
    yield kernel
    level = 8
    yield kernel


@case
def nested_containers():
    layers, options, weights, seas = (SimpleNamespace(depth=1),), {"start": 10}, [[100]], {1000}
    queue, ordered, raw = collections.deque([1]), collections.OrderedDict(a=1), bytearray(1)

    def kernel():
        return sum(
            [layers[0].depth, *weights[0], *seas, *queue, *ordered.values(), *raw], **options
        )

    yield kernel
    for change in (
        lambda: setattr(layers[0], "depth", 2),
        lambda: options.update(start=20),
        lambda: weights[0].append(100),
        lambda: seas.add(2000),
        lambda: queue.append(5),
        lambda: ordered.update(b=7),
        lambda: raw.append(9),
    ):
        change()
        yield kernel


@case
def arrays_of_every_size_and_layout():
    for size in (3, 100, 1500):
        for make in (lambda a: a, lambda a: a.T, lambda a: a[::-1, ::2], lambda a: a[:, 1]):
            whole = np.zeros((size, 200))
            part = make(whole)
            yield (kernel := functools.partial(np.sum, part))
            for row in (0, size // 2, size - 1):
                whole[row, :2] += 1
                yield kernel


@case
def arrays_of_other_types():
    masked, things = np.ma.array([1.0, 2.0], mask=[0, 1]), np.array([1, 2.0], object)
    days, table = np.zeros(2, "datetime64[D]"), np.zeros(2, [("rate", "f4")])
    sparse = scipy.sparse.csr_array(np.eye(3))

    def kernel():
        parts = (masked, things, days.astype(int), table["rate"], sparse)
        return sum(part.sum() for part in parts) + days.ndim

    yield kernel
    for change in (
        lambda: masked.__setitem__(1, 5.0),
        lambda: masked.__setitem__(0, np.ma.masked),
        lambda: things.__setitem__(0, 30),
        lambda: days.__iadd__(100),
        lambda: setattr(days, "shape", (1, 2)),
        lambda: table["rate"].fill(1000),
        lambda: sparse.data.fill(7),
    ):
        change()
        yield kernel


@case
def an_array_that_a_system_call_fills():
    forcing = np.zeros(100_000, np.uint8).repeat(4)
    yield (kernel := lambda: forcing.any())
    with open("/dev/urandom", "rb", buffering=0) as source:
        source.readinto(forcing[200_000:200_100])
    yield kernel


@case
def pandas_and_xarray():
    table = pd.DataFrame({"rate": [1.0, 2.0], "name": ["a", "b"]})
    data = xr.Dataset({"wind": ("x", np.zeros(50_000))}, {"x": np.arange(50_000)}, {"gain": 1})

    def kernel():
        return table["rate"][table["name"] == "a"].sum() + data.wind.sel(x=9).item() * data.gain

    yield kernel
    for change in (
        lambda: table.loc.__setitem__((0, "rate"), 10.0),
        lambda: table.loc.__setitem__((1, "name"), "a"),
        lambda: data["wind"].__setitem__(9, 100.0),
        lambda: data.attrs.update(gain=2),
        lambda: table.__setitem__("rate", [3.0, 4.0]),
    ):
        change()
        yield kernel


@case
def a_time_axis():
    wind = xr.DataArray(np.ones(3), {"time": pd.date_range("2000", periods=3)})
    yield (kernel := lambda: wind.sel(time="2000-01-02").item())
    wind[1] = 4
    yield kernel


@case
def views_of_containers():
    rates, raw = {"a": 1}, bytearray(1)
    fixed, values, window = MappingProxyType(rates), rates.values(), memoryview(raw)
    yield (kernel := lambda: fixed["a"] + 10 * sum(values) + 100 * window[0])
    rates["a"] = 2
    yield kernel
    raw[0] = 3
    yield kernel


@case
def defaults_partials_and_helpers():
    def helper(a=1.0, *, b=10.0):
        return a + b + helper.c

    helper.c = 100.0
    yield (kernel := functools.partial(lambda d: helper() + d, d=1000.0))
    helper.__defaults__ = (2.0,)
    yield kernel
    helper.__kwdefaults__["b"] = 20.0
    yield kernel
    helper.c = 200.0
    yield kernel
    kernel.keywords["d"] = 2000.0
    yield kernel


@case
def objects_and_classes():
    class Tide(enum.Enum):
        LOW, HIGH = 1, 2

    class Base:
        gravity = 9.0

        def extra(self):
            return 0

    @dataclass(slots=True)
    class Physics:
        rate: float

    @dataclass
    class Model(Base):
        physics: Physics
        tide: Tide

        @functools.cached_property
        def area(self):
            return 1000

        def __call__(self):
            return self.gravity * self.physics.rate + self.tide.value + self.extra() + self.area

    yield (model := Model(Physics(1.0), Tide.LOW))
    for owner, name, value in (
        (model.physics, "rate", 2.0),
        (Base, "gravity", 10.0),
        (Model, "gravity", 11.0),
        (model, "gravity", 12.0),
        (model, "tide", Tide.HIGH),
        (Base, "extra", lambda self: 100),
    ):
        setattr(owner, name, value)
        yield model


@case
def reflection():
    @dataclass
    class Rates:
        first: float = 1.0

    class Model:
        pass

    rates, model, name = Rates(), Model(), "".join(["le", "vel"])
    vars(model).update({name: 10.0, "lock": threading.Lock()})
    yield (kernel := lambda: sum(asdict(rates).values()) + getattr(model, name))
    rates.first = 2.0
    yield kernel
    setattr(model, name, 20.0)
    yield kernel


@case
def a_new_closure_at_every_launch():
    for step in (0, 1, 255, 256, 70_000, 2**40, -0.5, 1.5):
        yield lambda step=step: step


@case
def results_that_are_cached_already():
    for cache in (functools.cache, functools.lru_cache(4), functools.lru_cache(4, typed=True)):
        options = cache(lambda name, level=0: {"dt": 1.0})
        yield (kernel := lambda of=options: of("sea")["dt"] + 10 * of("ice", level=2)["dt"])
        options("sea")["dt"] = 2.0
        options("ice", level=2)["dt"] = 3.0
        yield kernel
        options.cache_clear()
        yield kernel


@case
def attributes_that_no_code_names():
    class Tide:
        __match_args__ = ("".join(["hei", "ght"]),)

    def kernel():
        match tide:
            case Tide(None):
                return 1
        return 2

    tide = Tide()
    for tide.height in (None, 1):
        yield kernel


@case
def objects_that_pickle_would_not_copy_exactly():
    class Quantity(np.ndarray):
        pass

    class Forgetful:
        rate = 1.0

        def __getstate__(self):
            return {}

    class Options(dict):
        __getattr__ = dict.__getitem__

    length, model, options = np.ones(2).view(Quantity), Forgetful(), Options(gain=1)
    for length.unit, model.rate in ((1, 1), (10, 1), (10, 2)):
        yield lambda: length.unit * model.rate * options.gain


@case
def floats_that_change_to_and_from_each_others_values():
    model, fixed, chance = SimpleNamespace(rate=1.0), [2.0], random.Random(0)
    first = second = 1.0

    def kernel():
        return 1000 * first + 100 * second + 10 * model.rate + fixed[0] + 3.0

    for _ in range(150):
        value, which = chance.choice([1.0, 2.0, 3.0, 4.0, 5.0, 6.0, 7]), chance.randrange(7)
        first = value if which in (0, 3, 4) else first
        second = value if which in (1, 3) else second
        model.rate = value if which in (2, 5) else model.rate
        fixed[0] = value if which in (4, 6) else fixed[0]
        yield kernel


@case
def the_order_of_a_set_of_numbers():
    for order in ([8, 16, 24], [24, 8, 16]):
        yield lambda levels=set(order): next(iter(levels))


@case
def a_constant_that_is_set_by_name():
    yield (kernel := lambda: scipy.constants.g)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(scipy.constants, "g", 3.7)
        yield kernel


@case
def numpy_error_handling():
    def kernel():
        try:
            return np.isinf(np.float64(1) / 0)
        except FloatingPointError:
            return 2
        except RuntimeWarning:
            return 3

    for how in ("ignore", "raise", "ignore"):
        with np.errstate(divide=how):
            yield kernel
    with warnings.catch_warnings():
        warnings.simplefilter("error", RuntimeWarning)
        yield kernel


@case
def decimal_precision():
    yield (kernel := lambda: float(decimal.Decimal(1) / 3))
    with decimal.localcontext(prec=2):
        yield kernel


@case
def xarray_options():
    yield (kernel := lambda: len(xr.DataArray([1], attrs={"a": 1}).sum().attrs))
    for keep in (True, False):
        with xr.set_options(keep_attrs=keep):
            yield kernel


@case
def environment():
    name = "viscosity"
    kernels = [
        lambda: float(os.environ.get("VISCOSITY", 1)),
        lambda: float(os.getenv(name.upper(), 2)),
    ]
    with pytest.MonkeyPatch.context() as patch:
        for value in ("5", "6"):
            patch.setenv("VISCOSITY", value)
            yield from kernels
    yield from kernels


def test_captured_data(job, subtests):
    job.graph(1)
    for make in CASES:
        with subtests.test(make.__name__):
            assert_like_plain_python(job, make())


def test_the_working_directory(job, tmp_path, monkeypatch):
    def kernels():
        for rate in (1.0, 2.0):
            (tmp_path / str(rate)).mkdir()
            monkeypatch.chdir(tmp_path / str(rate))
            np.save("rate.npy", rate)
            yield kernel

    def kernel():
        return np.load("rate.npy")

    job.graph(1)
    assert_like_plain_python(job, kernels())


@pytest.fixture
def folder(tmp_path, monkeypatch):
    """Forgets the modules that a test imports from `tmp_path`."""
    yield tmp_path
    for name, module in [*sys.modules.items()]:
        if str(getattr(module, "__file__", "")).startswith(str(tmp_path)):
            del sys.modules[name]


def test_a_package_that_only_the_driver_has(job, folder, monkeypatch):
    # `import_module` reaches all the user's modules, and so whatever other tests have left in them.
    for name, module in [*sys.modules.items()]:
        if is_users(module) and name != "__main__":
            monkeypatch.delitem(sys.modules, name)
    (folder / "sea").mkdir()
    (folder / "sea/__init__.py").write_text("import threading\nLOCK = threading.Lock()\n")
    (folder / "sea/constants.py").write_text("DT = 1.0\n")
    (folder / "sea/late.py").write_text("def step():\n from .constants import DT\n return DT\n")
    monkeypatch.syspath_prepend(folder)
    constants = importlib.import_module("sea.constants")

    def imports_inside():
        from sea import late

        return late.step()

    def kernels():
        for constants.DT in (60.0, 30.0):
            yield imports_inside
            yield lambda: constants.DT
            yield lambda: importlib.import_module("sea.constants").DT

    job.graph(1)
    assert_like_plain_python(job, kernels())


INSTALLED = """
import types
DT, options, settings, _scheme = 1.0, {"gain": 1.0}, types.SimpleNamespace(depth=1.0), None
class Scheme:
    __slots__ = ("order",)
def choose(order):
    global _scheme
    _scheme = Scheme()
    _scheme.order = order
def step():
    return DT * options["gain"] * settings.depth * (_scheme.order if _scheme else 1)
calls = 0
def count():
    global calls
    calls += 1
    return calls
"""


def test_settings_in_an_installed_package(folder, monkeypatch):
    (folder / "site-packages").mkdir()
    (folder / "site-packages/seamodel.py").write_text(INSTALLED)
    monkeypatch.syspath_prepend(folder / "site-packages")
    monkeypatch.setenv("PYTHONPATH", str(folder / "site-packages"), prepend=":")
    import seamodel

    def kernels():
        yield seamodel.step
        seamodel.DT = 2.0
        yield seamodel.step
        seamodel.options["gain"] = 3.0
        yield seamodel.step
        seamodel.settings.depth = 5.0
        yield seamodel.step
        seamodel.choose(7.0)
        yield seamodel.step
        seamodel.choose(11.0)
        yield seamodel.step

    with stencil.Job(reference=True) as job:
        job.graph(1)
        assert_like_plain_python(job, kernels())
    refusal = pytest.raises(stencil.JobFailed, match=r"`seamodel.calls` of the package `seamodel`")
    with refusal, stencil.Job(reference=True) as job:
        job.graph(1)
        job.launch(seamodel.count, reduce="max")


JAX = """
import jax, stencil
third = jax.jit(lambda x: x / 3)
kernel = lambda: float(third(jax.numpy.ones(())))
with stencil.Job() as job:
    job.graph(1)
    for is_on in (False, True):
        jax.config.update("jax_enable_x64", is_on)
        assert job.launch(kernel, reduce="max") == kernel()
        assert (kernel() == 1 / 3) == is_on
"""


def test_the_64_bit_switch_of_jax(tmp_path):
    (tmp_path / "model.py").write_text(JAX)
    run("run", tmp_path / "model.py", "--reference")


def test_a_change_that_numba_would_ignore_is_refused():
    table, step = np.ones(3), 0

    @numba.njit
    def fast(x):
        return x + table[1]

    with stencil.Job(reference=True) as job:
        job.graph(1)
        for step in range(3):
            assert job.launch(lambda: fast(step), reduce="sum") == step + 1  # noqa: B023
        table[1] = 2
        with pytest.raises(stencil.BadInput, match=r"`fast`.*pass it as an argument"):
            job.launch(fast, 1, reduce="sum")


def test_attributes_that_only_the_driver_uses(job):
    class Model:
        def __init__(self):
            self.rate, self.total, self.history = 2.0, None, []

        def kernel(self):
            return self.rate

    job.graph(1)
    model = Model()
    for _ in job.steps(3):
        # No kernel could be shipped with a value.
        model.total = job.launch(model.kernel, reduce="sum")
        model.history.append(float(model.total))
    assert model.history == [2, 2, 2]


def test_a_captured_number_that_changes_keeps_the_template(cluster):
    now, tide = 0.0, np.zeros(20)

    def force(u):
        u += now + tide.sum()

    wanted = np.zeros((4, 4))
    with stencil.Job(cluster=cluster.folder) as job:
        u = job.grid((4, 4), tiles=(2, 2)).field("u")
        for step in job.steps(200):
            now, tide[:] = step * 0.1, np.sin(step + np.arange(20))
            job.launch(force, write(u))
            force(wanted)
        assert np.array_equal(u.fetch(), wanted)
    assert cluster.job(job.name)["traffic"]["blocks_replayed"] > 180


def test_a_large_array_that_keeps_changing_is_not_kept_for_ever(job, monkeypatch):
    monkeypatch.setattr(snapshots, "_SPARE_BYTES", 1 << 20)
    monkeypatch.setattr(snapshots, "_HELD_BYTES_MAX", 20 << 20)
    job._launcher._shipper._allowance = 1 << 20
    forcing, fixed, wanted = np.zeros(1 << 16), np.arange(1 << 16), np.zeros(4)

    def force(u):
        time.sleep(0.002)
        u += forcing[7] * fixed[3]

    u = job.grid((4,), tiles=(4,)).field("u")
    for step in job.steps(100):
        # Every version comes back after it has been discarded.
        forcing[...] = step % 50
        for kernel in (force, lambda u, now=forcing + 0.5: np.add(u, now[0], out=u).fill):
            job.launch(lambda u, kernel=kernel: kernel(u) and None, write(u))
            kernel(wanted)
    assert np.array_equal(u.fetch(), wanted)
    too_large = np.random.default_rng(0).random(3 << 20)
    with pytest.raises(stencil.BadInput, match="put the data in a field"):
        job.launch(lambda: too_large[0], reduce="sum")


def stateful_kernels():
    """Kernels that plain Python would carry state through, and what their refusals say."""
    count, peak, ticks, before, found = 0, 0.0, np.zeros(1), np.zeros((2, 2)), {}
    chance, legacy, log, first = np.random.default_rng(1), random.Random(1), [], {}
    large = np.zeros(100_000)

    def counts(u, task):
        nonlocal count
        count += 1
        u += count == 50

    def tracks(u, task):
        nonlocal peak
        peak = max(peak, u.max())

    def tallies(u, task):
        ticks[0] += 1
        u += ticks[0] == 50

    def remembers(u, task):
        change = u - before
        before[...] = u
        u += change

    def accumulates(u, task):
        large[50_000] += 1
        u += large[50_000]

    def extends(u, task):
        table["total"] = u.sum()

    table = pd.DataFrame({"rate": [1.0]})
    yield extends, "`table`"
    yield counts, "assigned to `count`"
    yield tracks, "assigned to `peak`"
    yield tallies, "`ticks`"
    yield remembers, "`before`"
    yield accumulates, "`large`"
    yield (lambda u, task: u.__iadd__(first.setdefault(0, u.copy())).sum() and None), "`first`"
    yield (lambda u, task: log.append(u.sum())), "`log`"
    yield (lambda u, task: found.update({task.partition: 1})), "`found`"
    yield (lambda u, task: u.fill(chance.random())), "`chance`.*stencil.random"
    yield (lambda u, task: u.fill(legacy.random())), "`legacy`.*stencil.random"
    yield (lambda u, task: u.fill(np.random.rand())), "stencil.random"
    yield (lambda u, task: u.fill(random.random())), "stencil.random"
    assert not log and not found and len(table.columns) == 1


def test_a_kernel_that_carries_state_is_refused(subtests):
    for kernel, reason in stateful_kernels():
        with (
            subtests.test(reason),
            pytest.raises(stencil.JobFailed, match=reason),
            stencil.Job(reference=True) as job,
        ):
            job.launch(kernel, write(job.grid((2, 2), tiles=(1, 1)).field("u", 1.0)), TASK)


def test_a_result_left_under_another_name_is_refused():
    def writing_to(results):
        return lambda: results.update(total=1)

    totals = {}
    refusal = pytest.raises(stencil.JobFailed, match="changed `results`")
    with refusal, stencil.Job(reference=True) as job:
        job.graph(1)
        job.launch(writing_to(totals))
    assert not totals


def test_scratch_buffers_and_caches_keep_working(job):
    scratch, memo, lazy = np.zeros((2, 200, 200)), {}, SimpleNamespace(weights=None, last=None)
    upper = scratch[1]
    stencil.scratch(scratch, memo, lazy, np.random)

    @functools.cache
    def gain(n):
        return np.sqrt(n)

    def step(u, task):
        np.multiply(u, gain(2), out=scratch[1])
        if u.shape not in memo:
            memo[u.shape] = np.ones(u.shape)
        if lazy.weights is None:
            lazy.weights = np.arange(200.0)
        lazy.last = upper + memo[u.shape]
        np.random.seed(task.iteration)
        u[...] = lazy.last + lazy.weights + np.random.rand()
        return u

    wanted = np.random.default_rng(0).random((400, 200))
    u = job.grid(wanted.shape, tiles=(2, 1)).field("u", wanted)
    for iteration in job.steps(20):
        highest = job.launch(step, write(u), TASK, reduce="max")
        noise = np.random.RandomState(iteration).rand()
        wanted = wanted * np.sqrt(2) + 1 + np.arange(200.0) + noise
    assert np.array_equal(u.fetch(), wanted) and highest == wanted.max()


def test_nothing_outlives_its_job(venue):
    def leaves_a_mark():
        is_marked = hasattr(sys, "mark")
        vars(sys)["mark"] = True
        return float(is_marked), float(os.getpid())

    for _ in range(2):
        with stencil.Job(**venue) as job:
            job.graph(1)
            is_marked, pid = map(int, job.launch(leaves_a_mark, reduce=("max", "max")))
        assert not is_marked
        wait_for(lambda pid=pid: not is_running(pid))
