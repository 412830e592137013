"""What a saved checkpoint is worth, on a running cluster."""

import os
import signal
import subprocess
import sys

import numpy as np
import pytest
from support import wait_for

import stencil
from stencil import write


def add(u, depth):
    u += depth


def corrupt(path):
    """Another process does it, since this one is a driver, which may update no file."""
    script = "import sys, numpy; numpy.memmap(sys.argv[1])[-9] ^= 1"
    subprocess.run([sys.executable, "-c", script, path], check=True)


@pytest.mark.parametrize("copies_left", [0, 1])
def test_a_checkpoint_is_not_saved_on_corrupt_inherited_copies(own_cluster, copies_left):
    depth = np.random.default_rng(1).integers(0, 1000, (2048, 2048)).astype(float)
    with stencil.Job("rot", cluster=own_cluster.folder, checkpoint_every=0.2) as job:
        grid = job.grid(depth.shape, tiles=(2, 2))
        constant, u = grid.field("depth", depth), grid.field("u")

        def step_and_save(iteration):
            for _ in job.steps(1):
                job.launch(add, write(u), constant)
            job.wait()
            saved = lambda: own_cluster.events("rot", "checkpoint_saved")  # noqa: E731
            wait_for(lambda: any(event["iteration"] >= iteration for event in saved()))

        step_and_save(1)
        packs = sorted(own_cluster.folder.glob("**/*-f0.pack"), key=lambda path: path.name)
        newest = [path for path in packs if path.name == packs[-1].name]
        assert len(newest) >= 3
        damaged = {}
        for path in newest[copies_left:]:
            corrupt(path)
            damaged[path] = path.read_bytes()
        step_and_save(2)
        assert not any(path.exists() and path.read_bytes() == bad for path, bad in damaged.items())
        os.kill(own_cluster.pids("worker")[0], signal.SIGKILL)
        wait_for(lambda: own_cluster.events("rot", "resumed"))
        assert np.array_equal(u.fetch(), 2 * depth)
