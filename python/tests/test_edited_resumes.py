"""A resume after the mask, the tiles or the axes have been edited gives NumPy's answer, or none."""

import subprocess
import sys
import time
from contextlib import contextmanager
from functools import partial

import numpy as np
import pytest
import xarray as xr

import stencil

VALUES = np.arange(1.0, 65).reshape(8, 8)
LAT, LON = np.linspace(-70, 70, 8), np.arange(8) * 45.0
EXPORT_WHEN_READY = """
done=$1; shift; trap 'touch "$done"' EXIT
until [ -e "$0" ]; do sleep 0.05; done
"$@"
"""


class Runs:
    """Runs `set_up(job)` and a loop of `work(job, step, made)`, in jobs that resume each other."""

    def __init__(self, cluster, folder):
        self.cluster, self.folder, self.count, self.export = cluster, folder, 0, None

    @contextmanager
    def job(self):
        self.count += 1
        name = f"{self.folder.name}-{self.count}th"
        if self.export:
            self.cluster.run("resume", self.export, "--name", name)
        try:
            with stencil.Job(name, cluster=self.cluster.folder) as job:
                yield job
        finally:
            if self.cluster.job(name)["state"] in ("queued", "running"):
                self.cluster.run("cancel", name)

    def exported(self, set_up, work=lambda *_: None, is_declared=True):
        """Returns the fields of an export from after the loop's first step."""
        with self.job() as job:
            made, folder = set_up(job), self.folder / job.name
            ready, done = (self.folder / f"{job.name} is {it}" for it in ("ready", "done"))
            line = sys.executable, "-m", "stencil", "export", job.name, folder
            shell = "sh", "-c", EXPORT_WHEN_READY, ready, done, *line
            with subprocess.Popen([*shell, "--cluster", self.cluster.folder]) as exporter:
                try:
                    _loop(job, partial(work, job), made, is_declared, ready, done)
                finally:
                    ready.touch()
            assert exporter.returncode == 0
        self.export = folder
        return stencil.open_checkpoint(folder)

    def resumed(self, set_up, work=lambda *_: None, read=lambda it: it.fetch(), is_declared=True):
        steps = stencil.open_checkpoint(self.export).attrs["iteration"] + 1
        with self.job() as job:
            made = set_up(job)
            for step in job.steps(steps, stencil.State() if is_declared else None):
                work(job, step, made)
                job.wait()
            return read(made)


def _loop(job, work, made, is_declared, ready, done):
    for step in job.steps(None, stencil.State() if is_declared else None):
        work(step, made)
        job.wait()
        if step > 0 and not job.is_catching_up:
            ready.touch()
        if done.exists():
            break
        time.sleep(0.02)


@pytest.fixture
def runs(cluster, tmp_path):
    return Runs(cluster, tmp_path)


def without(*boxes):
    sea = np.ones((8, 8), bool)
    for box in boxes:
        sea[box] = False
    return sea


def masked(sea, initial, tiles=(2, 2), **options):
    return lambda job: job.grid((8, 8), tiles, mask=sea, **options).field("u", initial)


def edit_once(**edit):
    def work(job, step, u):
        if step == 0:
            job.edit(**edit)
            job.launch(lambda u: u.fill(7), stencil.write(u))

    return work


@pytest.mark.parametrize("tiles", [(2, 2), (4, 2)])
def test_an_edited_mask_holds_on_any_tiles(runs, tiles):
    runs.exported(masked(without(np.s_[:4, :4]), VALUES))
    sea = without(np.s_[4:, 4:], np.s_[0, :4])
    set_up = masked(sea, -1.0, tiles)
    wanted = np.where(sea, np.where(without(np.s_[:4, :4]), VALUES, -1), np.nan)
    got, total = runs.resumed(set_up, read=lambda u: (u.fetch(), float(u.sum())))
    np.testing.assert_array_equal(got, wanted)
    assert total == np.nansum(wanted)


def test_the_loops_edits_outlast_an_edited_mask_and_bind_the_tiles(runs):
    work, sea = edit_once(add=[0], remove=[1]), without(np.s_[:4, :4], np.s_[4:, 4:])
    runs.exported(masked(without(np.s_[:4, :4]), 1.0), work)
    runs.exported(masked(sea, 1.0), work)
    wanted = np.full((8, 8), np.nan)
    wanted[:, :4] = 7
    np.testing.assert_array_equal(runs.resumed(masked(sea, 1.0), work), wanted)
    with pytest.raises(stencil.BadInput, match="added or removed tile 0; keep the exported tiling"):
        runs.resumed(masked(sea, 1.0, (2, 4)), work)


def test_a_tile_that_became_land_among_ghost_cells_does_not_bind_the_tiles(runs):
    def set_up(sea, tiles):
        return lambda job: job.grid((16,), tiles, mask=sea, ghosts=True).field("u", 1.0)

    runs.exported(set_up(np.arange(16) < 15, (4,)))
    runs.exported(set_up(sea := np.arange(16) < 6, (4,)))
    np.testing.assert_array_equal(runs.resumed(set_up(sea, (2,))), np.where(sea, 1, np.nan))


@pytest.mark.parametrize("is_declared", [True, False])
def test_a_staged_record_is_not_lost_with_its_writers_tile(runs, tmp_path, is_declared):
    def set_up(sea, path):
        def declare(job):
            u = masked(sea, VALUES)(job)
            return job.output(tmp_path / path, u)

        return declare

    def work(job, step, output):
        output.write()

    runs.exported(set_up(without(), "old.zarr"), work, is_declared)
    sea = without(np.s_[4:, :4])
    with pytest.raises(stencil.BadInput, match="has tile 2; name a new folder"):
        runs.resumed(set_up(sea, "old.zarr"), work, id, is_declared)
    runs.resumed(set_up(sea, "new.zarr"), work, id, is_declared)
    got = xr.open_zarr(tmp_path / "new.zarr").u[-1]
    np.testing.assert_array_equal(got, np.where(sea, VALUES, np.nan))


@pytest.mark.parametrize(("axes", "removed"), [(1, [1, 5]), ((0, 1), [4, 5, 7]), (0, [3, 4, 5])])
def test_an_export_has_the_faces_beside_a_removed_tile(runs, axes, removed):
    def set_up(job):
        grid = job.grid((7, 8), (3, 3), periodic=(False, True))
        return grid.field("u", staggered=axes, extra=(2,))

    def work(job, step, u):
        if step == 0:
            values = 1.0 + np.indices(u.shape)[0] * 10 + np.indices(u.shape)[1] % 8
            u.upload(values)
            job.edit(remove=removed)

    with stencil.Job(reference=True) as job:
        work(job, 0, u := set_up(job))
        wanted = u.fetch()
    np.testing.assert_array_equal(runs.exported(set_up, work).u, wanted)
    np.testing.assert_array_equal(runs.resumed(set_up, work), wanted)


def test_fields_that_were_never_written_replace_those_of_the_set_up(runs):
    def set_up(job, initial=None, tiles=(2, 2)):
        u = job.grid((8, 8), tiles).field("u", initial)
        fields = u, u.grid.field("v"), job.array("a", 2), job.list("b")
        job.array("unused", 1)
        if initial:
            job.launch(lambda v, a: v.fill(1) or a.fill(1), *map(stencil.write, fields[1:3]))
            fields[3].upload({0: [1.0]})
        return fields

    def read(fields):
        return [it.fetch() for it in fields[:2]] + [it.fetch()[0] for it in fields[2:]]

    runs.exported(set_up)
    assert not any(map(np.any, runs.resumed(partial(set_up, initial=7.0, tiles=(1, 4)), read=read)))
    # A resume does not write the others, which would then bind the tiles.
    runs.exported(set_up)
    runs.resumed(partial(set_up, tiles=(4, 1)), read=read)


def labelled(way, **coords):
    """Sets up `u`, on a grid that learns of these axes in one of several ways."""
    array = xr.DataArray(VALUES, coords, tuple(coords))

    def set_up(job):
        u = job.grid((8, 8), (2, 2), coords=coords if way == "declared" else None).field(
            "u", VALUES
        )
        if way == "uploaded":
            u.upload(array)
        elif way == "another's":
            u.grid.field("v", array)
        return u

    return set_up


@pytest.mark.parametrize("way", ["declared", "uploaded", "another's"])
def test_axes_are_exported_with_their_names_and_cannot_change_places(runs, way):
    assert runs.exported(labelled(way, lon=LON, lat=LAT)).u.dims == ("lon", "lat")
    with pytest.raises(stencil.BadInput, match=r"\(Latitude, lon\), and was exported with \(lon,"):
        runs.resumed(labelled(way, Latitude=LAT, lon=LON))


@pytest.mark.parametrize("is_declared", [True, False])
def test_coordinates_may_be_mended_but_not_reversed_or_rolled(runs, is_declared):
    runs.exported(labelled("uploaded", lat=LAT, lon=LON), is_declared=is_declared)
    resumed = partial(runs.resumed, is_declared=is_declared)
    with pytest.raises(stencil.BadInput, match="`lat` of `u` is now descending"):
        resumed(labelled("uploaded", lat=LAT[::-1], lon=LON))
    with pytest.raises(stencil.BadInput, match="seam near -180"):
        resumed(labelled("uploaded", lat=LAT, lon=LON - 180))
    for cells, seam in (4, 180), (1, 315), (-2, 90):
        with pytest.raises(stencil.BadInput, match=f"seam near {seam}"):
            resumed(labelled("uploaded", lat=LAT, lon=np.roll(LON, cells)))
    for mended in ({"latitude": LAT + 1, "lon": LON + 22.5}, {"row": LAT[::-1], "lon": LON / 57}):
        np.testing.assert_array_equal(resumed(labelled("declared", **mended)), VALUES)


@pytest.mark.parametrize(
    ("exported", "mended"),
    [
        (LON, (LON + 180) % 360 - 180),
        (LON - 180, LON + 180),
        (LON + 80, LON + 100),
        ((LON / 10 + 350) % 360, LON / 10 - 10),
        (0 * LON, LON),
        (np.r_[np.nan, LON[1:]], LON),
    ],
)
def test_longitudes_may_be_wrapped_or_mended_in_place(runs, exported, mended):
    def set_up(lon):
        coords = {"lat": LAT, "lon": lon}
        return lambda job: job.grid((8, 8), (2, 2), coords=coords).field("u", VALUES)

    runs.exported(set_up(exported))
    np.testing.assert_array_equal(runs.resumed(set_up(mended)), VALUES)


def test_levels_and_tracers_cannot_change_places(runs):
    def set_up(job, dims=("level", "tracer")):
        grid = job.grid((8,), (2,), dims=["x"])
        return grid.field("u", np.ones((8, 2, 2)), dims=("x", *dims))

    runs.exported(set_up)
    with pytest.raises(stencil.BadInput, match="keep the exported order"):
        runs.resumed(partial(set_up, dims=("tracer", "level")))


@pytest.mark.parametrize("is_declared", [True, False])
def test_a_corner_between_removed_tiles_counts_on_a_star_grid(runs, is_declared):
    def set_up(job):
        return job.grid((4, 4), (2, 2), star=True).field("u", 1.0, staggered=(0, 1))

    work = edit_once(remove=[2, 3])
    runs.exported(set_up, work, is_declared)
    assert runs.resumed(set_up, work, lambda u: float(u.sum()), is_declared) == 7 * 3 * 5
