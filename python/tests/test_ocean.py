"""The ocean example conserves, and matches its MPI version bit for bit, whatever happens to it."""

import math
import os
import signal
import sys

import numpy as np
import pytest
from support import HERE, finish, run, start, wait_for

FOLDER = HERE.parent.parent / "examples" / "ocean"
LEVELS, STEPS, LONG = 6, 12, 600
"""A step of the grid of two degrees is an hour."""


def script(steps, *more):
    return FOLDER / "ocean.py", "--", "--degrees=2", f"--levels={LEVELS}", f"--hours={steps}", *more


@pytest.fixture(scope="module")
def example():
    sys.path.insert(0, str(FOLDER))
    import mpi_ocean
    import world

    yield mpi_ocean, world.World(2.0, LEVELS), world.digest
    sys.path.remove(str(FOLDER))
    del sys.modules["mpi_ocean"], sys.modules["world"]


@pytest.fixture(scope="module")
def under_mpi(example):
    """Gives the final state as planes: eta, and then the levels of u, v, temperature and salt."""
    mpi_ocean, world, _ = example
    # Ranks may outnumber the cores.
    options = ["--oversubscribe", "--bind-to", "none", "--mca", "mpi_yield_when_idle", "1"]
    return lambda steps, ranks=1, **more: mpi_ocean.run(world, ranks, steps, 0, options, **more)[2]


@pytest.fixture(scope="module")
def expected(example, under_mpi):
    return f"digest {example[2]([under_mpi(STEPS)])}"


def test_mpi_gives_the_same_bits_on_several_blocks(under_mpi):
    assert under_mpi(3, ranks=6).tobytes() == under_mpi(3).tobytes()


def test_so_does_the_tuned_mpi_driver(under_mpi):
    driver = FOLDER / "../../bench/mpi/tuned_ocean/driver.cpp", "-lstdc++"
    assert under_mpi(3, ranks=5, driver=driver).tobytes() == under_mpi(3).tobytes()


def test_water_crosses_the_fold_and_none_is_lost(example, under_mpi):
    def totals(planes):
        volume = world.area * world.dz[:, None, None] * (planes[-LEVELS:] > 0)
        volume[0] += world.area * planes[0]
        return math.fsum(volume.flat), math.fsum((volume * planes[-LEVELS:]).flat)

    world, first, last = example[1], under_mpi(0), under_mpi(LONG)
    np.testing.assert_allclose(totals(last), totals(first), rtol=1e-14)
    on_fold = last[1 + LEVELS : 1 + 2 * LEVELS, -1]
    np.testing.assert_array_equal(on_fold, -on_fold[:, ::-1])
    assert on_fold.max() > 1e-3
    # Nothing forces the salt, so advection and mixing must make no new extremes.
    before, after = (planes[-LEVELS:][first[-LEVELS:] > 0] for planes in (first, last))
    assert before.min() <= after.min() and after.max() <= before.max()


@pytest.mark.parametrize("tiles", [(), ("--tiles", 1, 1), ("--tiles", 5, 7), ("--tiles", 12, 25)])
def test_any_tiles_give_the_bits_of_mpi(where, expected, tiles):
    assert expected in run("run", *where, *script(STEPS, *tiles))[0]


def test_so_do_a_move_a_killed_worker_and_an_export_to_other_tiles(
    own_cluster, example, under_mpi, tmp_path
):
    def after(kind, action):
        seen = len(own_cluster.events("ocean", kind))
        action()
        wait_for(lambda: driver.poll() is not None or len(own_cluster.events("ocean", kind)) > seen)

    line, stop = (
        ["run", HERE / "endless_ocean.py", "--cluster", own_cluster.folder],
        tmp_path / "stop",
    )
    driver = start(*line, "--name", "ocean", "--", stop, LEVELS)
    try:
        wait_for(lambda: own_cluster.job("ocean").get("iteration", 0) > 3)
        after("patched", lambda: own_cluster.run("move", "ocean", "--count", 2))
        after("checkpoint_saved", lambda: None)
        after("resumed", lambda: os.kill(own_cluster.pids("worker")[0], signal.SIGKILL))
        leader = own_cluster.pids("controller", leader=True)[0]
        after("leader_changed", lambda: os.kill(leader, signal.SIGKILL))
        own_cluster.run("export", "ocean", tmp_path / "export")
        after("committed", lambda: None)
    finally:
        stop.touch()
    steps, digest = finish(driver)[0].split()
    assert digest == example[2]([under_mpi(int(steps))])
    stop.write_text(steps)
    resumed, _ = run(*line, "--resume-from", tmp_path / "export", "--", stop, LEVELS, 2, 3)
    assert resumed.split() == [steps, digest]
