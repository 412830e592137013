"""Fetches and uploads: of parts of a field, of any size, and across the death of their driver."""

import os
import signal

import numpy as np
import pytest
from support import Cluster, finish, start

import stencil
from stencil import TASK, write

KEYS = [
    2,
    -1,
    np.int64(3),
    (2, slice(3, 5)),
    (10, 12, 3),
    (slice(None), 0),
    (..., 1),
    (4, ..., 2),
    (...,),
    (),
    (slice(1, None, 4), slice(None, None, 5), slice(1, 3)),
    (slice(None, None, -1), slice(9, 2, -3)),
    (slice(5, 5), 1),
    slice(7, 700),
]


def test_indexing_gives_what_numpy_gives(job):
    random = np.random.default_rng(0)
    sea = random.random((11, 13)) < 0.8
    sea[:3, :4] = False
    values = random.random((11, 13, 4))
    u = job.grid(sea.shape, (3, 3), mask=sea).field("u", values)
    values[~sea] = np.nan
    for key in KEYS:
        got = u[key]
        assert type(got) is type(values[key])
        np.testing.assert_array_equal(got, values[key], strict=True)


def test_indexing_fetches_only_what_it_names(job):
    class Counting:
        def __init__(self, native):
            self.native, self.sizes = native, []

        def __getattr__(self, name):
            return getattr(self.native, name)

        def fetch(self, *arguments):
            pieces = self.native.fetch(*arguments)
            self.sizes += [len(piece) for _, piece in pieces]
            return pieces

    u = job.grid((400, 8), (2, 2)).field("u", 1.0)
    job._native = counting = Counting(job._native)
    assert u[2, 3:6].tolist() == [1, 1, 1]
    job._native = counting.native
    assert counting.sizes == [8, 16]


def test_bad_indices_are_refused_and_the_job_goes_on(job):
    u = job.grid((4, 4), (2, 2)).field("u", 1.0)
    for key in ([0, 1], np.ones((4, 4), bool), True, None, 1.5):
        with pytest.raises(stencil.BadInput, match="integers, slices"):
            u[key]
    for key in (4, (0, 0, 0), (..., ...)):
        with pytest.raises(IndexError):
            u[key]
    with pytest.raises(TypeError):
        iter(u)
    assert u[3, 3] == 1


def count_up(u, task):
    u[...] = np.arange(task.index[0].start, task.index[0].stop)


def test_a_partition_larger_than_any_frame_is_fetched(cluster):
    with stencil.Job(cluster=cluster.folder) as job:
        u = job.grid((35_000_000,), (1,)).field("u")
        job.launch(count_up, write(u), TASK)
        assert np.array_equal(u.fetch(), np.arange(35_000_000))


def test_pieces_of_many_slices_are_uploaded(job):
    random = np.random.default_rng(0)
    values = random.random((3, 1501, 2401))
    grid = job.grid(values.shape[1:], (1, 2), halo=2, dims=("y", "x"))
    u = grid.field("u", values, dims=("z", "y", "x"))
    items, array = job.list("items"), job.array("array", 2**21)
    pieces = [random.random(2**21), random.random(2**21)]
    for field in (items, array):
        field.upload([np.ones(2**21)] * 2)
        field.upload(pieces)
        np.testing.assert_array_equal([*field.fetch().values()], pieces)
    assert np.array_equal(u.fetch(), values)


FETCHER = """
import hashlib, os, sys, numpy as np, stencil
def stir(u, amount):
    u[...] = np.sin(u + amount)
with stencil.Job(checkpoint_every=2) as job:
    u = job.grid((1100, 2400), (2, 1)).field("u", np.random.default_rng(0).random((1100, 2400)))
    state = stencil.State(mean=0.0, digest=b"")
    for step in job.steps(12, state) if sys.argv[1] == "declared" else job.steps(12):
        job.launch(stir, stencil.write(u), state.mean)
        job.wait()
        if str(step) in sys.argv[2:]:
            os._exit(7)
        fetched = u.fetch() if step % 3 else u[100:, ::2]
        state.mean = fetched.mean()
        state.digest = hashlib.sha256(state.digest + fetched.tobytes()).digest()
    print(state.digest.hex())
"""


@pytest.mark.parametrize(("machines", "loop"), [(4, "plain"), (4, "declared"), (1, "plain")])
def test_drivers_die_before_their_fetches_are_stored(tmp_path, machines, loop):
    (script := tmp_path / "fetcher.py").write_text(FETCHER)
    expected = finish(start("run", script, "--reference", "--", loop))[0]
    with Cluster(tmp_path / "cluster", machines, cores=1) as cluster:

        def drive(*fatal_steps):
            where = ["--cluster", cluster.folder, "--name", "fetcher"]
            return start("run", script, *where, "--", loop, *fatal_steps)

        finish(drive(3), code=7)
        finish(drive(6), code=7)
        # This one loses its leader and a worker while it catches up.
        driver = drive(9)
        for pid in (*cluster.pids("controller", leader=True), cluster.pids("worker")[0]):
            os.kill(pid, signal.SIGKILL)
        finish(driver, code=7)
        assert finish(drive())[0] == expected
        reasons = [event["reason"] for event in cluster.events("fetcher", "resumed")]
        assert any("fetch again" in reason for reason in reasons), "no answer was lost"
