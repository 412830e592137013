"""However a dataset is stored, and in whatever order a script declares things, each value lands at
its own place and time. GENERATED_FIRST and GENERATED_COUNT choose the seeds.
"""

import itertools
import os
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path
from random import Random
from typing import Any

import numpy as np
import pytest
import xarray as xr
from labelled_data import check, save_series, save_weights, stored_somehow
from support import Cluster
from test_output_owners import abandon

import stencil

FIRST, COUNT = int(os.getenv("GENERATED_FIRST", "0")), int(os.getenv("GENERATED_COUNT", "40"))
NUMBERS = itertools.count()
TWO_DAYS = {
    "days since 2000-01-01": (0, 1),
    "hours since 1999-12-31 12": (12, 36),
    "hours since 2000-01-01T06Z": (-6, 18),
    "minutes since 2000-1-1 0:0:0 -6:00": (-360, 1080),
    "hours since 1800-01-01 00:00:0.0": (1753152, 1753176),
}
"""The first two days of 2000, in several units."""


@pytest.fixture(scope="module")
def shared_job() -> Iterator[stencil.Job]:
    """Each job's kernels must import the file libraries anew."""
    with stencil.Job(reference=True) as job:
        yield job


class Script:
    """Its methods declare one thing each, on either of two grids. Some return what to do later."""

    def __init__(self, job: stencil.Job, seed: int, folder: Path) -> None:
        self.job, self.random, self.folder = job, Random(seed), folder
        self.names = (f"v{nth}" for nth in NUMBERS)
        self.extra = (3,) * self.random.randrange(2)
        named = [self.random.choice([None, ("first", "second")]) for _ in range(2)]
        self.grids = [job.grid((8, 8), (2, 2), dims=it) for it in named]
        self.results: list[tuple[Any, float]] = []

    def data(self) -> xr.DataArray:
        return stored_somehow(self.random, bool(self.extra))

    def path(self, end: str = ".nc") -> Path:
        return self.folder / (next(self.names) + end)

    def field(self, grid: Any, day: float = 0) -> Any:
        self.results.append((field := grid.field(next(self.names), extra=self.extra), day))
        return field

    def series(self) -> Path:
        units, data = self.random.choice([*TWO_DAYS]), self.data()
        data = data.transpose(*self.random.sample(data.dims, data.ndim))
        path = save_series(self.path(), data, TWO_DAYS[units], units=units)
        assert xr.load_dataset(path).time[0] == np.datetime64("2000-01-01")
        return path

    def upload(self, grid: Any) -> None:
        self.field(grid).upload(self.data())

    def read(self, grid: Any) -> Any:
        return lambda: self.field(grid, 1).read(self.series(), "v", at=1)

    def forcing(self, grid: Any) -> None:
        weights = save_weights(self.path(), self.data(), self.data())
        options = {"variable": "v", "weights": weights, "extra": self.extra}
        forcing = grid.forcing(self.series(), next(self.names), **options)
        self.results.append((forcing.at(datetime(2000, 1, 1, 6)), 0.25))

    def regridder(self, grid: Any) -> Any:
        (other,) = {*self.grids} - {grid}
        weights = save_weights(self.path(), self.data(), self.data())
        regrid = self.job.regridder(other, grid, weights=weights)

        def use() -> None:
            source, target = self.field(other), self.field(grid)
            source.upload(self.data())
            target.upload(0 * self.data())
            regrid(source, target)

        return use


@pytest.mark.parametrize("seed", range(FIRST, FIRST + COUNT))
def test_each_value_lands_at_its_labels(shared_job: stencil.Job, tmp_path: Path, seed: int) -> None:
    script = Script(shared_job, seed, tmp_path)
    ways = script.upload, script.read, script.forcing, script.regridder
    steps = [(way, grid) for way in ways for grid in script.grids]
    script.random.shuffle(steps)
    for use in filter(None, [way(grid) for way, grid in steps]):
        use()
    for field, day in script.results:
        check(field.to_xarray(), day)


@pytest.mark.parametrize("seed", range(FIRST, FIRST + COUNT))
def test_an_output_has_the_right_labels(shared_job: stencil.Job, tmp_path: Path, seed: int) -> None:
    script = Script(shared_job, seed, tmp_path)
    field, labels = script.field(shared_job.grid((8, 8), (2, 2))), script.data()
    path = script.path(script.random.choice([".nc", ".zarr"]))
    places = {name: it for name, it in labels.coords.items() if name != "depth"}
    output = shared_job.output(path, field, dims=labels.dims[:2], coords=places)
    field.upload(script.data())
    output.write()
    output.flush()
    written = load(path)[field.name][0]
    levels = {"depth": (written.dims[-1], field.to_xarray().depth.values)} if script.extra else {}
    check(written.assign_coords(levels))


def load(path: Path) -> xr.Dataset:
    return xr.load_dataset(path, engine="netcdf4" if path.suffix == ".nc" else "zarr")


@pytest.mark.parametrize("seed", range(FIRST, FIRST + COUNT // 10))
def test_a_resume_keeps_them_or_names_the_change(
    cluster: Cluster, tmp_path: Path, seed: int
) -> None:
    random, name = Random(seed), f"labels-{seed}"
    path = tmp_path / random.choice(["out.nc", "out.zarr"])

    def run(job: stencil.Job, data: xr.DataArray, units: str, days: int) -> None:
        grid = job.grid((8, 8), (2, 2))
        fields = random.sample([grid.field("a", data), grid.field("b", data + 1)], 2)
        output = job.output(path, *fields, attrs={"time": {"units": units}})
        for day in job.steps(days):
            output.write(datetime(2000, 1, 1 + day))
        job.wait()

    data, units = stored_somehow(random, has_depth=True), random.choice([*TWO_DAYS])
    run(job := stencil.Job(name, cluster=cluster.folder, workers=1), data, units, 2)
    abandon(job)
    cluster.run("export", name, tmp_path / "export")
    cluster.run("cancel", name)
    dim = random.choice(data.dims)
    changes = [
        (data.isel({dim: slice(None, None, -1)}), units, "order"),
        (data.roll({dim: 2}, roll_coords=True), units, "order"),
        (data, random.choice(sorted({*TWO_DAYS} - {units})), "units"),
    ]
    for *changed, cause in changes:
        cluster.run("resume", tmp_path / "export", "--name", name)
        refusal = pytest.raises(stencil.BadInput, match=cause)
        with refusal, stencil.Job(name, cluster=cluster.folder, workers=1) as job:
            run(job, *changed, 4)
        if cluster.job(name)["state"] != "failed":
            cluster.run("cancel", name)
    cluster.run("resume", tmp_path / "export", "--name", name)
    with stencil.Job(name, cluster=cluster.folder, workers=1) as job:
        run(job, data, units, 4)
    written = load(path)
    assert (written.time == xr.date_range("2000-01-01", periods=4)).all()
    check(written.a)
    check(written.b, 1)
