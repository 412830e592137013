"""A driver that is run again is refused if its kernels capture other data, which is named."""

import dataclasses
import functools
import os
import random
from pathlib import PurePath
from time import time
from types import SimpleNamespace

import numpy as np
import pandas
import pytest
import xarray as xr
import zarr
from numpy import random as chance
from numpy.random import normal
from scipy.interpolate import CubicSpline
from scipy.spatial import KDTree
from scipy.stats import norm
from test_restart import abandon

import stencil
from stencil import write
from stencil._shipping import contents, reruns
from stencil.state import _Pacer


def add(u, amount):
    u += amount


@pytest.fixture(autouse=True)
def free_the_workers(cluster):
    """Jobs that a test has abandoned would hold up the next."""
    yield
    cluster.cancel_all()


def in_a_copied_distribution():
    @dataclasses.dataclass
    class Settings:
        noise: object

    settings = Settings(norm(0, 1))
    return lambda: dataclasses.asdict(settings)["noise"].rvs()


def drawn_into_a_cache(draw):
    (cached := functools.cache(draw))()
    return cached


def sampled():
    return float(pandas.Series(range(1000)).sample().iloc[0])


def gain_of(cached):
    return lambda: cached().gain


def in_base_36(cached):
    return lambda: int(cached(), 36)


def field_of(cached):
    return lambda: cached()["f1"][0]


def letter_of(cached):
    return lambda: float(cached().tobytes())


def midpoint_of(cached):
    return lambda: float(cached()(0.5))


def sampled_spline():
    return CubicSpline([0, 1 + sampled()], [0, 1])


def sampled_letters():
    return np.array(list(str(sampled())), "S1")


PADDED = np.dtype("i1,f8", align=True)
DRAWS = {
    "copied": in_a_copied_distribution,
    "scipy": lambda: drawn_into_a_cache(lambda: norm.rvs()),
    "numpy": lambda: drawn_into_a_cache(lambda: np.random.rand()),
    "python": lambda: drawn_into_a_cache(lambda: random.gauss(0, 1)),
    "alias": lambda: drawn_into_a_cache(lambda: chance.normal()),
    "method": lambda: drawn_into_a_cache(lambda: normal()),
    "package": lambda: drawn_into_a_cache(sampled),
    "reseeded": lambda: (drawn_into_a_cache(sampled), np.random.seed(0))[0],
    "object": lambda: gain_of(drawn_into_a_cache(lambda: SimpleNamespace(gain=sampled()))),
    "records": lambda: field_of(drawn_into_a_cache(lambda: np.array([(1, sampled())], PADDED))),
    "letters": lambda: letter_of(drawn_into_a_cache(sampled_letters)),
    "knots": lambda: midpoint_of(drawn_into_a_cache(sampled_spline)),
    "word": lambda: in_base_36(drawn_into_a_cache(lambda: np.base_repr(int(sampled()), 36))),
}


@pytest.mark.parametrize("kind", DRAWS)
def test_a_rerun_is_refused_for_another_seed_of_a_global_generator(cluster, kind):
    def drive(steps, seed):
        np.random.seed(seed)
        random.seed(seed)
        noise = DRAWS[kind]()
        job = stencil.Job(f"seed {kind}", cluster=cluster.folder)
        try:
            u = job.grid((4,), (2,)).field("u")
            for _ in job.steps(steps):
                job.launch(lambda u: add(u, noise()), write(u))
            return u.fetch()[0] == 2 * noise() if steps == 2 else job.wait()
        finally:
            job._launcher.close()
            abandon(job)

    drive(1, seed=1)
    with pytest.raises(stencil.Error, match="diverged"):
        drive(2, seed=2)
    assert drive(2, seed=1)


def drive_with(cluster, name, steps, amount):
    job = stencil.Job(name, cluster=cluster.folder)
    try:
        u = job.grid((4,), (2,)).field("u")
        for _ in job.steps(steps):
            job.launch(lambda u: add(u, amount()), write(u))
        return u.fetch()[0] if steps == 2 else job.wait()
    finally:
        job._launcher.close()
        abandon(job)


@pytest.mark.parametrize("accident", [time, lambda: Solver().work, lambda: f"/{os.urandom(4)}"])
def test_so_it_is_for_an_accident_beside_such_a_draw_unless_that_is_declared(cluster, accident):
    def drive(steps, declare=lambda it: it):
        def noise():
            return np.random.default_rng(1).integers(3, 4), accident()

        cached = declare(drawn_into_a_cache(noise))
        return drive_with(cluster, "accident", steps, lambda: cached()[0])

    drive(1)
    with pytest.raises(stencil.Error, match=r"diverged.*write stencil.scratch\(noise\)"):
        drive(2)
    assert drive(2, stencil.scratch) == 6


def test_a_refusal_names_what_differs_and_an_export_lets_the_job_go_on(cluster, tmp_path):
    def drive(steps):
        solver, rate = Solver(), 3.0
        return drive_with(cluster, "unset", steps, lambda: rate + solver.work.size)

    drive(1)
    with pytest.raises(stencil.Error, match=r"is `solver.work` in the kernel.*export the job"):
        drive(2)
    cluster.run("export", "unset", tmp_path / "export")
    cluster.run("cancel", "unset")
    cluster.run("resume", tmp_path / "export")
    assert drive(2) == 14


@pytest.mark.parametrize(
    ("onset", "blamed"), [(0, "first launch is `rate` in"), (1, "may differ, is `rate`, `step` in")]
)
def test_what_varies_in_every_run_is_not_said_to_differ(cluster, onset, blamed):
    def drive(other):
        job = stencil.Job("blamed", cluster=cluster.folder)
        try:
            u = job.grid((4,), (2,)).field("u")
            for step in job.steps(3):
                rate = other if step >= onset else "1"
                job.launch(lambda u: add(u, int(rate) * step), write(u))  # noqa: B023
            job.wait()
        finally:
            job._launcher.close()
            abandon(job)

    drive("1")
    with pytest.raises(stencil.Error, match=blamed):
        drive("2")


def test_a_declared_buffer_and_an_unseeded_global_generator_are_not_compared(cluster):
    for steps in 1, 2:
        np.random.set_bit_generator(np.random.MT19937())
        stencil.scratch((solver := Solver()).work)
        total = drive_with(cluster, "declared", steps, lambda it=solver: norm.cdf(0) + it.work.size)
    assert total == 9


def test_nor_is_a_tree_that_only_kernels_make(cluster):
    for steps in 1, 2:
        tree = functools.cache(lambda: KDTree(np.arange(400.0).reshape(200, 2)))
        total = drive_with(cluster, "tree", steps, lambda it=tree: it().query((-3, -3))[0])
    assert total == 10


@pytest.fixture
def every_step_is_saved(monkeypatch):
    monkeypatch.setattr(_Pacer, "is_due", lambda *_: True)


def drive_past_a_cache(cluster, steps, seed, body, is_lazy=False):
    """The loop draws, so a driver that skips steps meets the cache with other generators."""
    np.random.seed(seed)
    cached = functools.cache(body) if is_lazy else drawn_into_a_cache(body)
    job = stencil.Job("skipping draws", cluster=cluster.folder)
    try:
        u = job.grid((4,), (2,)).field("u")
        for _ in job.steps(steps, stencil.State()):
            cached(), np.random.rand()
            job.launch(lambda u: add(u, cached()[0]), write(u))
            job.wait()
            job.launch(lambda u: add(u, -cached()[0] + 1), write(u))
        return u.fetch()[0] if steps == 4 else job.wait()
    finally:
        job._launcher.close()
        abandon(job)


@pytest.mark.parametrize("is_lazy", [False, True])
def test_a_driver_that_skips_steps_is_refused_for_another_cached_draw(
    cluster, every_step_is_saved, is_lazy
):
    body = (lambda: [sampled()]) if is_lazy else lambda: (sampled(), time())
    drive_past_a_cache(cluster, 3, 1, body, is_lazy)
    with pytest.raises(stencil.Error, match="diverged"):
        drive_past_a_cache(cluster, 4, 1 if is_lazy else 2, body, is_lazy)


class Solver:
    def __init__(self):
        self.allocate()

    def allocate(self):
        self.work = np.empty(4)
        self.work.view("u1")[:] = list(os.urandom(32))


@pytest.mark.parametrize(
    "body",
    [
        lambda: (0.5, stencil.scratch([os.urandom(8)])),
        lambda: (sampled(), norm.rvs()),
    ],
)
def test_but_not_with_the_same_seed(cluster, every_step_is_saved, body):
    drive_past_a_cache(cluster, 3, 1, body)
    assert drive_past_a_cache(cluster, 4, 1, body) == 4


def with_unused_bytes():
    """Equal arrays, but for their padding and what lies beyond their items."""
    records, longer = np.zeros(4, PADDED), np.ones(4)
    records.view("u1")[1:8] = list(os.urandom(7))
    longer[3] = int.from_bytes(os.urandom(4))
    return 0.5, records, longer[:3]


def test_nor_for_the_unused_bytes_of_a_cached_result(cluster, every_step_is_saved):
    drive_past_a_cache(cluster, 3, 1, with_unused_bytes)
    assert drive_past_a_cache(cluster, 4, 1, with_unused_bytes) == 4


def test_nor_for_other_calls_than_its_predecessor_began_with(cluster, every_step_is_saved):
    def drive(steps):
        np.random.seed(1)
        number = functools.cache(lambda path: float(path.name))
        job = stencil.Job("cached by path", cluster=cluster.folder)
        u = job.grid((4,), (2,)).field("u")
        for step in job.steps(steps, stencil.State()):
            number(path := PurePath("/", str(step))), np.random.rand()
            job.launch(lambda u: add(u, number(path)), write(u))
            job.wait()
        total = u.fetch()[0] if steps == 4 else None
        job._launcher.close()
        abandon(job)
        return total

    drive(3)
    assert drive(4) == 6


def test_nor_for_a_cached_object_that_its_state_holds(cluster, every_step_is_saved):
    def drive(steps):
        np.random.seed(1)
        model = functools.cache(lambda: SimpleNamespace(age=0.0))
        job = stencil.Job("cached model", cluster=cluster.folder)
        u = job.grid((4,), (2,)).field("u")
        kernel = lambda u: add(u, model().age)  # noqa: E731
        for _ in job.steps(steps, stencil.State(model=model())):
            model().age += 1.0 + 0 * np.random.rand()
            job.launch(kernel, write(u))
            job.wait()
        total = u.fetch()[0] if steps == 4 else None
        job._launcher.close()
        abandon(job)
        return total

    drive(3)
    assert drive(4) == 10


def through_a_cache(_):
    @functools.cache
    def read():
        return {"tau": xr.load_dataset("forcing.nc").tau.values[0]}

    read()
    return lambda: read()["tau"]


def in_a_cached_object(_):
    class Forcing:
        def __init__(self):
            self.tau = xr.load_dataset("forcing.nc").tau.values[0]

    read = functools.cache(lambda: Forcing())
    read()
    return lambda: read().tau


def held(array):
    return lambda: array.values


FORCINGS = {
    "loaded": lambda _: held(xr.load_dataset("forcing.nc").tau[0]),
    "on demand": lambda folder: held(xr.open_dataset(folder / "forcing.nc").tau[0]),
    "another year": lambda folder: held(xr.open_dataset("years.nc").tau[int(folder.name == "b")]),
    "zarr": lambda folder: held(xr.open_zarr(folder / "forcing.zarr", chunks=None).tau[0]),
    "in blocks": lambda folder: held(xr.open_dataset(folder / "forcing.nc").tau[0]),
    "cached": through_a_cache,
    "cached object": in_a_cached_object,
}


@pytest.mark.parametrize("has_state", [False, True])
@pytest.mark.parametrize("kind", FORCINGS)
@pytest.mark.filterwarnings("ignore:the loop changes", "ignore:Consolidated metadata")
def test_a_rerun_is_refused_for_other_forcing_but_not_for_another_folder(
    cluster, tmp_path, monkeypatch, kind, has_state
):
    def drive(steps, folder, stress, is_read=False):
        (folder := tmp_path / folder).mkdir()
        monkeypatch.chdir(folder)
        data = xr.Dataset({"tau": (("year", "x"), [[1.0, stress]])})
        data.to_netcdf("forcing.nc")
        data.to_zarr("forcing.zarr")
        xr.Dataset({"tau": (("year", "x"), [[1.0, 2.0], [1.0, 3.0]])}).to_netcdf("years.nc")
        tau, undeclared = FORCINGS[kind](folder), []
        if is_read:
            tau()
        job = stencil.Job(f"{kind}{has_state}", cluster=cluster.folder)
        try:
            u = job.grid((4,), (2,)).field("u")
            for step in job.steps(steps, stencil.State() if has_state else None):
                job.launch(lambda u: add(u, tau()), write(u))
                if step >= 2:
                    undeclared.append(step)
            return u.fetch()[1] if steps == 8 else job.wait()
        finally:
            job._launcher.close()
            abandon(job)

    monkeypatch.setattr(_Pacer, "is_due", lambda *_: True)
    if kind == "in blocks":
        monkeypatch.setattr(contents, "_WHOLE_BYTES_MAX", 8)
    drive(5, "a", 2.0)
    with pytest.raises(stencil.Error, match="diverged"):
        drive(8, "b", 3.0)
    assert drive(8, "c", 2.0, is_read=has_state and kind != "in blocks") == 16


@pytest.mark.parametrize("kind", ["large", "huge.nc", "huge.zarr"])
@pytest.mark.filterwarnings("ignore:Consolidated metadata")
def test_a_rerun_is_refused_for_one_other_number_among_many(cluster, tmp_path, monkeypatch, kind):
    def store(stress):
        data = xr.Dataset({"tau": ("day", np.where(np.arange(200) == 100, stress, 1.0))})
        data.to_zarr(path) if kind == "huge.zarr" else data.to_netcdf(path)

    def drive(steps):
        data = xr.open_dataset(path, engine="zarr" if kind == "huge.zarr" else "netcdf4")
        tau = data.tau
        job = stencil.Job(f"one-{kind.replace('.', '-')}", cluster=cluster.folder)
        try:
            u = job.grid((4,), (2,)).field("u")
            for _ in job.steps(steps):
                job.launch(lambda u: add(u, float(tau[100])), write(u))
            return u.fetch()[0] if steps == 8 else job.wait()
        finally:
            job._launcher.close()
            abandon(job)
            data.close()

    monkeypatch.setattr(contents, "_WHOLE_BYTES_MAX", 64)
    if kind != "large":
        monkeypatch.setattr(contents, "_READ_BYTES_MAX", 64)
    path = tmp_path / kind
    store(2.0)
    drive(3)
    path.rename(tmp_path / "first")
    store(3.0)
    with pytest.raises(stencil.Error, match="diverged"):
        drive(8)
    path.rename(tmp_path / "second")
    (tmp_path / "first").rename(path)
    assert drive(8) == 16


@pytest.mark.parametrize("kind", ["wrapped", "derived"])
@pytest.mark.filterwarnings("ignore:Consolidated metadata")
def test_the_files_of_large_forcing_are_found_behind_other_objects(tmp_path, monkeypatch, kind):
    def digest():
        store = zarr.storage.WrapperStore(zarr.storage.LocalStore(path.parents[2], read_only=True))
        with xr.open_zarr(store, chunks=None) if kind == "wrapped" else xr.open_dataset(path) as it:
            # What dask joins or computes has no source either.
            return contents.of_variable(it.drop_encoding().tau.variable)

    monkeypatch.setattr(contents, "_READ_BYTES_MAX", 64)
    data = xr.Dataset({"tau": ("day", np.ones(200))})
    path = tmp_path / ("tau/c/0" if kind == "wrapped" else "tau.nc")
    data.to_zarr(tmp_path, mode="w") if kind == "wrapped" else data.to_netcdf(path)
    first = digest()
    assert digest() == first
    os.utime(path, (1, 1))
    assert digest() != first


def test_large_forcing_that_is_in_no_file_is_never_taken_for_the_same(monkeypatch):
    monkeypatch.setattr(contents, "_READ_BYTES_MAX", 64)
    store = zarr.storage.MemoryStore()
    xr.Dataset({"tau": ("day", np.ones(200))}).to_zarr(store, consolidated=False)
    opened = [xr.open_zarr(store, chunks=None, consolidated=False).tau.variable for _ in range(2)]
    assert len({*map(contents.of_variable, 2 * opened)}) == 2


@pytest.mark.parametrize("room", [50, 1000])
def test_a_rerun_is_refused_for_any_of_many_cached_calls(cluster, tmp_path, monkeypatch, room):
    monkeypatch.setattr(reruns, "_RESULTS_MAX", room)

    def drive(steps, stress):
        np.save(tmp_path / "tau.npy", np.where(np.arange(200) == 100, stress, 1.0))
        read = functools.cache(lambda day: np.load(tmp_path / "tau.npy")[day])
        for day in range(200):
            read(day)
        job = stencil.Job("many-calls", cluster=cluster.folder)
        try:
            u = job.grid((4,), (2,)).field("u")
            for _ in job.steps(steps):
                job.launch(lambda u: add(u, read(100)), write(u))
            return u.fetch()[0] if steps == 8 else job.wait()
        finally:
            job._launcher.close()
            abandon(job)

    drive(3, 2.0)
    with pytest.raises(stencil.Error, match="diverged"):
        drive(8, 3.0)
    assert drive(8, 2.0) == 16


def test_a_rerun_is_not_refused_for_what_a_cache_holds_or_has_held(cluster, tmp_path):
    def drive(steps, early):
        @functools.cache
        def read(day):
            return np.load(tmp_path / f"{day}.npy")

        job = stencil.Job("caches", cluster=cluster.folder)
        u = job.grid((4,), (2,)).field("u")
        for step in job.steps(steps):
            np.save(tmp_path / "0.npy", float(step))
            read.cache_clear()
            read(0), read(early)
            job.launch(lambda u: add(u, read(0)), write(u))
        total = u.fetch()[0] if steps == 6 else job.wait()
        job._launcher.close()
        abandon(job)
        return total

    for day in (1, 2):
        np.save(tmp_path / f"{day}.npy", float(day))
    drive(3, 1)
    assert drive(6, 2) == 15


def test_a_rerun_is_not_refused_for_a_cached_work_array(cluster, tmp_path):
    def drive(steps):
        @functools.cache
        def read():
            work = stencil.scratch(np.frombuffer(bytearray(os.urandom(8)), np.int64))
            return np.load(tmp_path / "rate.npy"), work

        job = stencil.Job("handles", cluster=cluster.folder)
        u = job.grid((4,), (2,)).field("u")
        read()
        for _ in job.steps(steps):
            job.launch(lambda u: add(u, read()[0]), write(u))
        total = u.fetch()[0] if steps == 6 else job.wait()
        job._launcher.close()
        abandon(job)
        return total

    np.save(tmp_path / "rate.npy", 2.0)
    drive(3)
    assert drive(6) == 12
