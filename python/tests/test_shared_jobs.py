"""Grids with their own tiles and masks share a job, and each behaves as it would alone."""

import numpy as np
import pytest
import xarray
from support import run

import stencil
from stencil import TASK, halo, out, write

SEA = np.ones((96, 128), bool)
SEA[:70, :85] = False
OCEAN, AIR = (np.random.default_rng(0).random(shape) for shape in (SEA.shape, (48, 80)))


def smooth(u):
    u[1:-1, 1:-1] = 1 + (u[:-2, 1:-1] + u[2:, 2:] + u[1:-1, :-2] + u[1:-1, 2:]) / 4


def double(u, twice):
    twice[...] = 2 * u + 1


def serial(u, sea, steps):
    for _ in range(steps):
        u = np.pad(np.where(sea, u, 0), 1, "wrap")
        u = 1 + (u[:-2, 1:-1] + u[2:, 2:] + u[1:-1, :-2] + u[1:-1, 2:]) / 4
    return np.where(sea, u, np.nan)


def declare(job, ocean_tiles, air_tiles, is_air_first=False):
    both = [("t", OCEAN, ocean_tiles, SEA), ("q", AIR, air_tiles, None)]
    fields = {
        name: job.grid(first.shape, tiles, periodic=True, mask=sea).field(name, first)
        for name, first, tiles, sea in (both[::-1] if is_air_first else both)
    }
    return fields["t"], fields["q"]


@pytest.mark.parametrize("is_air_first", [False, True])
@pytest.mark.parametrize(
    "tiles", [[(3, 4), (3, 4)], [(3, 4), (2, 1)], [(2, 2), (3, 3)], ["auto", "auto"]], ids=str
)
def test_each_grid_has_its_own_launches_sums_and_output(job, tiles, is_air_first, tmp_path):
    t, q = declare(job, *tiles, is_air_first)
    outputs = [job.output(tmp_path / "t.nc", t), job.output(tmp_path / "q.zarr", q, mean=True)]
    for _ in job.steps(4):
        for field in (t, q):
            job.launch(smooth, write(halo(field)))
    outputs[1].sample()
    for field, output, first, sea in zip((t, q), outputs, (OCEAN, AIR), (SEA, True), strict=True):
        wanted = serial(first, sea, 4)
        np.testing.assert_array_equal(field.fetch(), wanted)
        assert job.launch(np.ones_like, field, reduce="sum") == np.isfinite(wanted).sum()
        assert field.min() == np.nanmin(wanted)
        output.write()
        output.flush()
        with xarray.open_dataset(output.path) as written:
            np.testing.assert_array_equal(written[field.name][0], wanted)


def test_a_grid_may_join_after_the_first_has_run(job):
    t = job.grid(SEA.shape, (3, 4), periodic=True, mask=SEA).field("t", OCEAN)
    for tiles in ((1, 1), (4, 4), (5, 5)):
        job.launch(smooth, write(halo(t)))
        job.grid(AIR.shape, tiles)
    np.testing.assert_array_equal(t.fetch(), serial(OCEAN, SEA, 3))


def test_subsets_loops_and_scratch_fields_keep_to_their_grid(job):
    t, _ = declare(job, (3, 4), (4, 4))
    work, some = t.grid.field("work", scratch=True), job.subset([0, 2, 3, 15])
    with job.repeat(1) as loop:
        job.launch(double, t, out(work))
        job.launch(smooth, write(halo(work)))
        ids = job.launch(lambda task, _: 1 << task.partition, TASK, t, over=some, reduce="sum")
        loop.until(ids > 0)
    assert ids == 0b1100
    np.testing.assert_array_equal(work.fetch(), serial(2 * OCEAN + 1, SEA, 1))
    job.end_iteration()
    work.upload(OCEAN)
    assert work.max() == OCEAN[SEA].max()
    # A list lies in every partition, so a launch on one grid does not overwrite all of it.
    listed = job.list("listed", scratch=True)
    job.launch(lambda *_: None, t, out(listed))
    with pytest.raises(stencil.BadInput, match="is a scratch field"):
        listed.fetch()


def test_what_would_show_another_grids_tiles_is_refused():
    with stencil.Job(reference=True) as job:
        t, q = declare(job, (3, 4), (3, 4))
        job.launch(lambda _: None, halo(q.grid.messages("air mail")))
        with pytest.raises(stencil.BadInput, match="`sea mail` cannot go through this grid"):
            job.launch(lambda _: None, halo(t.grid.messages("sea mail")))
        job.edit(remove=[11])
        with pytest.raises(stencil.BadInput, match="partition 11, which an edit has removed"):
            job.grid(AIR.shape, (4, 4))
        assert job.partitions == [*range(11)]


RESUMED = """import os, subprocess, sys, stencil
def step(u):
    u += 1
with stencil.Job() as job:
    u = job.grid((6,), (int(sys.argv[2]),), mask=[*map(int, sys.argv[1])]).field("u", 5.0)
    job.grid((6,), (3,))
    for _ in job.steps(3, stencil.State()):
        job.launch(step, stencil.write(u))
    job.wait()
    if sys.argv[3:]:
        line = "-m", "stencil", "export", job.name, "export", "--cluster", sys.argv[3]
        subprocess.run([sys.executable, *line], check=True)
    print("total", u.sum())
"""


def test_a_resume_cannot_open_land_that_was_exported_as_zeros(cluster, tmp_path):
    (tmp_path / "shared.py").write_text(RESUMED)
    line = "run", "shared.py", "--cluster", cluster.folder
    run(*line, "--", "001111", 3, cluster.folder, cwd=tmp_path)
    line = *line, "--resume-from", "export", "--"
    assert "total 32" in run(*line, "001111", 6, cwd=tmp_path)[0]
    assert "has sea in the cells [0:2]" in run(*line, "011111", 3, cwd=tmp_path, code=2)[1]
