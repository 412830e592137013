"""What the driver empties or replaces, the workers do not go on using."""

import collections
import functools
import subprocess

import numpy as np
import pytest
import xarray as xr
from support import Cluster
from test_restart import abandon

import stencil
from stencil.state import _Pacer


@pytest.fixture
def capfd(capfd: pytest.CaptureFixture[str]) -> pytest.CaptureFixture[str]:
    """It leads to all of the tests, which a resumable loop would search in each step."""
    return stencil.scratch(capfd)


def assert_resets(job, kernels, reset):
    """Each kernel remembers the first value that it reads from its tile."""
    u, values = job.grid((4,), (2,)).field("u"), []
    for month in range(4):
        u.upload(float(month))
        reset()
        values += [job.launch(it, u, reduce=how) for it in kernels for how in ("min", "max")]
    assert [*map(float, values)] == [month for month in range(4) for _ in 2 * kernels]


@pytest.mark.parametrize("size", [None, 8])
def test_a_cached_function_that_is_cleared(job, size):
    remembered = functools.lru_cache(size)(lambda: [])
    first = lambda u: remembered().append(u[0]) or remembered()[0]  # noqa: E731
    assert_resets(job, [first, lambda u: first(u)], remembered.cache_clear)


@pytest.mark.parametrize("kind", [dict, collections.OrderedDict, collections.defaultdict])
def test_a_dictionary_that_is_cleared(job, kind):
    class Solver:
        def first(self, u):
            return self.known.setdefault("first", u[0])

    solver = stencil.scratch(Solver())
    solver.known = kind()
    assert_resets(job, [solver.first], solver.known.clear)
    assert not solver.known


@pytest.mark.parametrize("is_named", [False, True])
def test_scratch_that_is_replaced(job, is_named):
    def reset():
        nonlocal seen
        seen = [] if is_named else stencil.scratch([])

    seen = None
    stencil.scratch("seen" if is_named else "another")
    assert_resets(job, [lambda u: seen.append(u[0]) or seen[0]], reset)


def test_an_object_with_a_cached_property_that_is_replaced_by_an_equal_one(job):
    class Forcing:
        @functools.cached_property
        def seen(self):
            return []

    def reset():
        nonlocal forcing
        forcing = Forcing()

    forcing = None
    assert_resets(job, [lambda u: forcing.seen.append(u[0]) or forcing.seen[0]], reset)


def test_a_cache_that_is_left_alone_lasts():
    calls = stencil.scratch({})
    with stencil.Job(reference=True) as job:
        job.graph(1)
        for _ in range(40):
            count = job.launch(lambda: calls.setdefault(len(calls), len(calls)), reduce="max")
        assert count > 0


@pytest.mark.filterwarnings("ignore:the loop changes")
def test_an_unchanged_kernel_with_a_cache_is_not_said_to_differ(cluster, capfd, monkeypatch):
    def drive(steps):
        def solve(u, k):
            u += known.setdefault(0, k[0])

        known = stencil.scratch({})
        job = stencil.Job("cleared", cluster=cluster.folder)
        grid = job.grid((2,), (1,))
        u, k = grid.field("u"), grid.field("k")
        for step in job.steps(steps, stencil.State()):
            k.upload(float(step))
            known.clear()
            job.launch(solve, stencil.write(u), k)
        total = u.fetch()[0] if steps == 9 else job.wait()
        job._launcher.close()
        abandon(job)
        return total

    monkeypatch.setattr(_Pacer, "is_due", lambda *_: True)
    assert (drive(4), drive(9)) == (None, 36)
    cluster.run("cancel", "cleared")
    assert "other code" not in capfd.readouterr().err


@pytest.mark.filterwarnings("ignore:the loop changes")
def test_nor_is_one_that_reads_a_mapped_file(cluster, capfd, tmp_path):
    np.save(tmp_path / "tau.npy", np.ones(1 << 18))
    tau = np.load(tmp_path / "tau.npy", mmap_mode="r")
    for _ in range(2):
        job = stencil.Job("mapped", cluster=cluster.folder)
        job.graph(1)
        for _ in job.steps(2, stencil.State()):
            job.launch(lambda: tau[0], reduce="max")
        job.wait()
        job._launcher.close()
        abandon(job)
    cluster.run("cancel", "mapped")
    assert "other code" not in capfd.readouterr().err


@pytest.mark.filterwarnings("ignore:the loop changes")
def test_nor_is_one_that_captures_an_open_dataset(cluster, capfd, tmp_path):
    xr.Dataset({"tau": ("x", [3.0, 4.0])}).to_netcdf(tmp_path / "tau.nc")
    for steps in 2, 4:
        tau = xr.open_dataset(tmp_path / "tau.nc").tau
        job = stencil.Job("dataset", cluster=cluster.folder)
        job.graph(1)
        for _ in job.steps(steps, stencil.State()):
            assert job.launch(lambda: float(tau[0]), reduce="max") == 3  # noqa: B023
        job.wait()
        job._launcher.close()
        abandon(job)
    cluster.run("cancel", "dataset")
    assert "other code" not in capfd.readouterr().err


@pytest.mark.filterwarnings("ignore:the loop changes")
@pytest.mark.parametrize("gain", [1, 2])
def test_one_with_many_open_datasets_is_said_to_differ_only_if_it_does(
    cluster, capfd, tmp_path, gain
):
    for at in range(20):
        xr.Dataset({"tau": ("x", [at, 0.0])}).to_netcdf(tmp_path / f"{at}.nc")
    for steps, factor in (2, 1), (4, gain):
        taus = [xr.open_dataset(tmp_path / f"{at}.nc").tau for at in range(20)]
        kernel = eval(f"lambda: {factor} * sum(float(it[0]) for it in taus)", {"taus": taus})
        job = stencil.Job("datasets", cluster=cluster.folder)
        job.graph(1)
        for _ in job.steps(steps, stencil.State()):
            job.launch(kernel, reduce="max")
        job.wait()
        if steps == 4:
            assert job.launch(kernel, reduce="max") == 190 * factor
        job._launcher.close()
        abandon(job)
    cluster.run("cancel", "datasets")
    assert ("other code" in capfd.readouterr().err) == (gain == 2)


def test_a_rerun_reads_a_cached_property_afresh(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(_Pacer, "is_due", lambda *_: True)

    class Log:
        @functools.cached_property
        def path(self):
            with open("series", "a") as file:
                file.write("step ")
            return "series"

    def report(u, step):
        with open(log.path, "a") as file:
            file.write(f"{step}")

    with Cluster(tmp_path / "cluster", machines=1, cores=1) as cluster:
        for steps in 3, 6:
            job, log = stencil.Job("log", cluster=cluster.folder), Log()
            u = job.grid((1,), (1,)).field("u")
            for step in job.steps(steps, stencil.State()):
                job.launch(report, stencil.write(u), step)
                job.wait()
            job.wait()
            job._launcher.close()
            abandon(job)
    assert (tmp_path / "series").read_text() == "step 012step 345"


REBUILT = """import ctypes, os, sys, stencil
library = os.path.abspath("libgain.so")
job = stencil.Job("rebuilt")
job.graph(1)
job.setup(lambda: ctypes.CDLL(library))
for _ in job.steps(int(sys.argv[1]), stencil.State()):
    job.launch(lambda: ctypes.CDLL(library).gain(), reduce="max")
job.wait()
os._exit(0)
"""


def test_one_whose_library_was_rebuilt_is_said_to_differ(cluster, tmp_path):
    (tmp_path / "rebuilt.py").write_text(REBUILT)
    library = str(tmp_path / "libgain.so")
    for steps, gain in (2, 1), (4, 1), (6, 2):
        (tmp_path / "gain.c").write_text(f"int gain(void) {{ return {gain}; }}")
        subprocess.run(["cc", "-shared", "-fPIC", tmp_path / "gain.c", "-o", library], check=True)
        _, errors = cluster.run("run", "rebuilt.py", "--", steps, cwd=tmp_path)
        assert ("other code" in errors) == (gain == 2), errors
    cluster.run("cancel", "rebuilt")
