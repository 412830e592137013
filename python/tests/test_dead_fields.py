"""Outputs and scratch fields. Checkpoints leave out the latter, and no answer shows it."""

import os
import signal

import numpy as np
import pytest
from support import finish, start, wait_for

import stencil
from stencil import halo, out, write


def add(u, amount):
    u += amount


def test_an_output_begins_as_declared(job):
    def append(items):
        items.items = [*items.items, 7]

    u, items = job.grid((4,), (2,)).field("u", 5.0), job.list("items")
    items.upload([[1, 2], [3]])
    job.launch(add, out(u), 1, over=job.subset([1]))
    job.launch(append, out(items))
    assert u.fetch().tolist() == [5, 5, 1, 1]
    assert [each.tolist() for each in items.fetch().values()] == [[7], [7]]


def test_scratch_begins_each_iteration_as_zeros_and_is_never_read_stale(job):
    def accumulate_in_a_loop():
        with job.repeat() as loop:
            job.launch(add, write(work), 1)
            loop.until(work.max() > 2)

    work, half = job.grid((4,), (2,)).field("work", scratch=True), job.subset([0])
    for _ in job.steps(2):
        job.launch(add, write(work), 1)
        accumulate_in_a_loop()
        assert work.fetch().tolist() == [3] * 4
    stale = [work.fetch, work.sum, accumulate_in_a_loop, lambda: work.map_overlap(abs)]
    for is_written_in_half in (False, True):
        if is_written_in_half:
            job.launch(add, write(work), 1, over=half)
            assert job.launch(sum, work, reduce="sum", over=half) == 2
            stale.append(lambda: job.launch(print, halo(work), over=half))
        for mistake in stale:
            with pytest.raises(stencil.BadInput, match="`work` is a scratch field"):
                mistake()


SCRIPT = """
import os, sys, time
import numpy as np
import stencil
from stencil import halo, out, write

def slope(work, old):
    work += old[2:] - old[:-2]

def advance(new, old, work):
    time.sleep(0.004)
    new += (3 * old + work + 1) % 1009

with stencil.Job(checkpoint_every=0.3) as job:
    grid = job.grid((8000,), (4,), periodic=True)
    old, new = grid.field("a", np.arange(8000)), grid.field("b", dtype=int)
    work = grid.field("work", dtype=int, scratch=True)
    while not os.path.exists(sys.argv[1] + ".stop"):
        while job.iteration > job.committed + 200:
            time.sleep(0.01)
        job.launch(slope, write(work), halo(old))
        job.launch(advance, out(new), old, work)
        old, new = new, old
        job.end_iteration()
    np.savez(sys.argv[1], steps=job.iteration, buffers=[old.fetch(), new.fetch()])
"""


def test_a_rollback_needs_only_what_is_live(own_cluster, tmp_path):
    script, where = tmp_path / "model.py", ["--cluster", own_cluster.folder]
    script.write_text(SCRIPT)

    def saved_without_scratch():
        saved = own_cluster.job("first") and own_cluster.events("first", "checkpoint_saved")
        return saved and saved[-1]["left_out"] == [2] and saved[-1]

    driver = start("run", script, *where, "--name", "first", "--", tmp_path / "first")
    assert wait_for(saved_without_scratch)["bytes"] < 2.5 * 8 * 8000
    os.kill(own_cluster.pids("worker")[0], signal.SIGKILL)
    wait_for(lambda: own_cluster.events("first", "resumed"))
    own_cluster.run("export", "first", tmp_path / "export")
    (tmp_path / "first.stop").touch()
    finish(driver)
    result, old = np.load(tmp_path / "first.npz"), np.arange(8000)
    for _ in range(result["steps"]):
        old, new = (3 * old + np.roll(old, -1) - np.roll(old, 1) + 1) % 1009, old
    np.testing.assert_array_equal(result["buffers"], [old, new])
