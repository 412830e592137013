"""Each mistake gives one clear error that names the place."""

import ctypes
import os
import signal
import sys
from contextlib import contextmanager
from types import ModuleType

import numpy as np
import pytest
from support import HERE, run

import stencil
from stencil import TASK, halo, write


@pytest.fixture
def fails(venue):
    """Gives a job at iteration 2 and a field, and expects it to fail with all of `phrases`."""

    @contextmanager
    def expecting(*phrases):
        with pytest.raises(stencil.JobFailed) as caught, stencil.Job(**venue) as job:
            u = job.grid((4, 4), (2, 1)).field("u", 1.0)
            list(job.steps(2))
            yield job, u
        for phrase in (*phrases, "iteration 2"):
            assert phrase in str(caught.value)

    return expecting


def test_an_exception_comes_with_its_traceback(fails):
    def melt(task):
        return 1 / (task.partition - 1)

    phrases = ["kernel `melt` in partition 1", "ZeroDivisionError", 'test_bad_input.py", line']
    with fails(*phrases, "return 1 / (task.partition - 1)") as (job, _):
        job.launch(melt, TASK, reduce="sum")


def test_a_very_long_error_is_cut_short(venue):
    def ramble():
        raise ValueError("and so on " * 100_000 + "to the end")

    with pytest.raises(stencil.JobFailed) as caught, stencil.Job(**venue) as job:
        job.graph(1)
        job.launch(ramble)
    text = str(caught.value)
    assert len(text) < 70_000
    assert "in ramble" in text and text.endswith("to the end")


def test_a_write_to_an_input(fails):
    def scribble(u):
        u[0] = 0

    with fails("`scribble`", "read-only", "write(field)") as (job, u):
        job.launch(scribble, halo(u))


def test_an_input_cannot_be_made_writable(fails):
    with fails("WRITEABLE") as (job, u):
        job.launch(lambda u: u.setflags(write=True), u)


def test_a_module_that_workers_lack(fails, monkeypatch):
    rare = ModuleType("only_on_the_driver")
    monkeypatch.setitem(sys.modules, rare.__name__, rare)
    with fails("module `only_on_the_driver`", os.uname().nodename) as (job, _):
        job.launch(lambda: rare.work())


def test_a_segmentation_fault_under_python(fails):
    def peek(task):
        if task.partition == 1:
            ctypes.string_at(0)

    with fails("kernel `peek` in partition 1", "segmentation fault") as (job, _):
        job.launch(peek, TASK)


@pytest.mark.parametrize(
    ("kernel", "reduce", "phrase"),
    [
        (lambda u: u * np.nan, "sum", "NaN to a sum"),
        (lambda u: np.nan, "max", "NaN to a max"),
        (lambda u: u * 1e308, "sum", "overflows"),
        (lambda u: u, None, "nothing takes it"),
        (lambda u: None, "sum", "must return 1"),
        (lambda u: u * 1j, "sum", "complex128"),
        (lambda: None, None, "takes 0 positional arguments"),
        (lambda u: sys.exit(), None, "SystemExit"),
        (lambda u: os._exit(0), None, "made its Python process exit"),
    ],
)
def test_bad_results(fails, kernel, reduce, phrase):
    with fails("`<lambda>`", phrase) as (job, u):
        job.launch(kernel, u, reduce=reduce)


def test_a_result_of_the_wrong_shape(fails):
    with fails("shape (3, 6), not (2, 4)") as (_, u):
        u.map_overlap(lambda u: u[1:])


def test_a_masked_result(fails):
    with fails("masked items") as (_, u):
        u.map_overlap(lambda u: np.ma.masked_greater(u, 0))


def test_a_masked_upload(job):
    grid, depth = job.grid((2,), (2,)), np.ma.masked_greater([1, 1e36], 10)
    with pytest.raises(stencil.BadInput, match="masked items"):
        grid.field("depth", depth)
    assert grid.field("whole", np.ma.array([1, 2])).fetch().tolist() == [1, 2]


@pytest.mark.parametrize(
    ("items", "phrase"),
    [([1, 2**31], "cannot take 2147483648"), (np.ma.masked_equal([1, 2], 2), "masked items")],
)
def test_items_that_a_list_cannot_hold(fails, items, phrase):
    with fails(phrase) as (job, _):
        job.launch(lambda got: setattr(got, "items", items), write(job.list("got", np.int32)))


def test_a_loop_that_never_converges(fails):
    with fails("not converged after 7 rounds") as (job, u), job.repeat(7) as loop:
        loop.until(u.max() < 0)


@pytest.mark.parametrize(
    ("name", "phrase"),
    [
        ("absent", "no symbol `absent`"),
        ("step", "no symbol `step`"),
        ("returns_zero", "returned 0"),
        ("gives_up", "the ice has melted"),
        ("scribbles", "wrote to `u`, which is read-only"),
        ("c_shift", "argument 0 as an array to write, but was launched with `u`, read-only"),
        ("f_shift", "argument 1 as an array to write"),
    ],
)
def test_native_mistakes(fails, library, name, phrase):
    with fails(f"kernel `{name}`", phrase) as (job, u):
        job.launch(getattr(library, name), u)


def test_a_late_write_to_an_input(venue, library):
    refusal = pytest.raises(stencil.JobFailed, match=r"iteration 37.*wrote to `u`")
    with refusal, stencil.Job(**venue) as job:
        u = job.grid((4, 4), (2, 1)).field("u")
        for _ in job.steps(50):
            job.launch(library.scribbles_late, u)


def test_a_write_to_a_halo(venue, library):
    refusal = pytest.raises(stencil.JobFailed, match="wrote to a halo of `u`")
    with refusal, stencil.Job(**venue) as job:
        ring = job.graph(2, [(0, 1), (1, 0)])
        job.launch(library.scribbles_on_a_halo, halo(job.array("u", (1,)), ring))


@pytest.mark.parametrize("name", ["c_shift", "f_shift"])
@pytest.mark.parametrize(
    ("options", "phrase"),
    [({"dtype": np.float32}, "rather than 2-D float32"), ({"extra": [3]}, "rather than 3-D")],
)
def test_a_native_kernel_given_another_dtype_or_shape(fails, library, name, options, phrase):
    with fails("2-D float64", phrase, "`odd`") as (job, u):
        job.launch(getattr(library, name), write(u.grid.field("odd", **options)))


@pytest.mark.parametrize(
    ("source", "phrase"),
    [
        ("int stencil_interface_version(void) { return 99; }", "interface version 99"),
        ("", "no interface version"),
        ("int gone(void); int use(void) { return gone(); }", "undefined symbol: gone"),
    ],
)
def test_a_library_that_does_not_fit(fails, tmp_path, source, phrase):
    (tmp_path / "old.c").write_text(source + "int kernel(void *task) { return 0x600D; }")
    with fails("`kernel`", phrase) as (job, _):
        job.launch(stencil.build(tmp_path / "old.c").kernel)


def test_a_kernel_that_always_kills_its_python(own_cluster):
    def greedy(task):
        if task.partition == 1:
            os.kill(os.getpid(), signal.SIGKILL)

    place = "kernel `greedy` in partition 1 at iteration 0 crashed"
    with (
        pytest.raises(stencil.JobFailed, match=place),
        stencil.Job(cluster=own_cluster.folder) as job,
    ):
        job.graph(3)
        job.launch(greedy, TASK)


@pytest.mark.parametrize("kernel", ["crashes", "exits"])
@pytest.mark.parametrize("on_cluster", [False, True])
def test_a_native_kernel_that_ends_its_process(tmp_path, kernel, on_cluster):
    (tmp_path / "crash.py").write_text(f"""
import stencil
with stencil.Job() as job:
    job.graph(3)
    job.launch(stencil.build({str(HERE / "kernels.c")!r}).{kernel})
""")
    where = ["--machines=3", "--cores=1"] if on_cluster else ["--reference"]
    _, errors = run("run", tmp_path / "crash.py", *where, code=1)
    assert f"kernel `{kernel}` in partition 1 at iteration 0 crashed" in errors


def test_mistakes_in_the_driver_are_refused_at_once_and_harm_nothing(job, tmp_path):
    def read_in_a_loop():
        with job.repeat() as loop:
            loop.until(u.max() > 0)
            with pytest.raises(stencil.BadInput, match="inside a repeat loop"):
                float(u.min())
        raise stencil.BadInput("as expected")

    grid = job.grid((4, 4), (2, 2))
    u, few = grid.field("u", 1.0, dtype=np.float32), job.array("few", 3, np.int32)
    (tmp_path / "bad.c").write_text("nonsense")
    mistakes = {
        r"`u` has shape \(4, 4\), but was given shape \(4, 3\)": lambda: u.upload(
            np.ones((4, 3), "f")
        ),
        "`u` holds float32, but what it was given is float64": lambda: u.upload(np.ones((4, 4))),
        "2 pieces for 4 partitions": lambda: few.upload([1, 2]),
        "cannot hold complex128": lambda: grid.field("z", dtype=complex),
        "already has a field called `u`": lambda: grid.field("u"),
        "cannot be split": lambda: job.grid((2,), (3,)),
        "the mask has shape": lambda: job.grid((4,), (2,), mask=[1, 1, 1]),
        "both reads and writes `u`": lambda: job.launch(print, u, write(u)),
        "not list": lambda: job.launch(print, [1, 2, 3]),
        "must be a function": lambda: job.launch(u),
        "not 'mean'": lambda: job.launch(print, reduce="mean"),
        "does not fit": lambda: job.launch(print, 2**70),
        "uses the field `u` from outside": lambda: job.launch(lambda: u),
        "say whose halos": lambda: halo(few),
        r"job.grid\(..., halo=2\)": lambda: halo(u, 2),
        "a number for each axis": lambda: job.grid((4, 4), 4),
        r"`u` lies on the workers; fetch\(\) it": lambda: np.mean(u),
        "not NetCDF-4": lambda: job.output(tmp_path / "out.nc4", u),
        "days since": lambda: job.output(tmp_path / "out", u).write(np.datetime64("2000-01-01")),
        "partition 9 is not in the job": lambda: few.fetch([9]),
        "not a shared library": lambda: stencil.Library(__file__),
        "bad.c:1": lambda: stencil.build(tmp_path / "bad.c"),
        "as expected": read_in_a_loop,
    }
    for phrase, mistake in mistakes.items():
        with pytest.raises(stencil.BadInput, match=phrase):
            mistake()
    assert float(u.sum()) == 16


def test_a_result_that_would_wrap_around(venue):
    with pytest.raises(stencil.JobFailed, match="cannot take"), stencil.Job(**venue) as job:
        u = job.grid((2,), (1,)).field("u", dtype=np.int32)
        u.map_overlap(lambda u: u.astype(np.int64) + 2**32)


def test_integers_that_a_float_would_round(tmp_path):
    exact = np.array([2**62, -(2**63)])
    with pytest.raises(stencil.JobFailed, match="would round"), stencil.Job(reference=True) as job:
        u = job.grid((2,), (1,)).field("u", exact, dtype=np.float64)
        assert u.fetch().tolist() == exact.tolist()
        for rounded in (2**53 + 1, -(2**53) - 1, 2**63 - 1, 2**64 - 1):
            with pytest.raises(stencil.BadInput, match=f"would round {rounded}"):
                u.upload(np.array([rounded] * 2))
        np.save(tmp_path / "ids.npy", exact + 1)
        u.read(tmp_path / "ids.npy")


def test_masks_on_a_grids_mask_and_inside_a_list():
    row = np.ma.masked_equal([1.0, -999.0], -999)
    with stencil.Job(reference=True) as job:
        with pytest.raises(stencil.BadInput, match="masked items"):
            job.grid((2,), (2,), mask=row != 0)
        grid = job.grid((1, 2), (1, 1))
        with pytest.raises(stencil.BadInput, match="masked items"):
            grid.field("u", [row])


def test_grids_that_disagree_about_land():
    with stencil.Job(reference=True) as job:
        u = job.grid((6,), (3,), mask=[1, 0, 1]).field("u")
        job.grid((12,), (4,), mask=[1, 0, 1, 1])
        assert job.partitions == [0, 2, 3]
        for mask in (None, [1, 0, 0]):
            v = job.grid((12,), (3,), mask=mask).field(f"{mask}")
            with pytest.raises(stencil.BadInput, match="leave out different tiles"):
                job.launch(print, u, v)
        assert u.grid.partitions == [0, 2]


@pytest.mark.parametrize("tiles", [(1100, 1000), (10**6, 10**6), (7,) * 6])
def test_a_grid_that_would_exhaust_the_controllers_is_refused_and_changes_nothing(job, tiles):
    with pytest.raises(stencil.BadInput, match="at most"):
        job.grid(tiles, tiles)
    u = job.grid((64, 64), "auto").field("u", 1.0)
    assert u.sum() == 64 * 64


def test_a_loop_that_would_exhaust_the_controllers_is_refused(job):
    one = job.grid((1,), (1,)).field("u", 1.0).sum()
    with pytest.raises(stencil.BadInput, match="values in one block"), job.repeat() as loop:
        for _ in range(200):
            loop.record(one, 10_000)
