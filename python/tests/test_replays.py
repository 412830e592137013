"""A replay must give what the driver has already fetched, written or read."""

import os
import signal
import subprocess

import numpy as np
import pytest
from support import wait_for

import stencil
from stencil import write


def noise(u):
    u[...] = np.frombuffer(os.urandom(u.size), np.uint8).reshape(u.shape)


def ramp(u, task):
    u[...] = task.partition


def roll_back(cluster, job, machine):
    before = len(cluster.events(job.name, "resumed"))
    os.kill(cluster.pids("worker", machine=machine)[0], signal.SIGKILL)
    wait_for(lambda: len(cluster.events(job.name, "resumed")) > before)
    job.launch(lambda: None)
    job.wait()


def test_replays_are_compared_with_what_has_left_the_job(own_cluster, tmp_path):
    def fetched(job, u):
        job.launch(noise, write(u))
        u.fetch()

    def written(job, u):
        output = job.output(tmp_path / "out.zarr", u)
        job.launch(noise, write(u))
        output.write()
        output.flush()

    def read(job, u):
        np.save(tmp_path / "forcing.npy", np.ones(u.shape))
        u.read(tmp_path / "forcing.npy")
        # Nobody waits, and the driver does not see which file this changes.
        np.save(tmp_path / "other.npy", np.zeros(u.shape))
        subprocess.run("sh", input=b"cp other.npy forcing.npy", cwd=tmp_path, check=True)

    cases = (
        (fetched, "`noise`.* not deterministic"),
        (written, "(`noise`|writes u).* not deterministic"),
        (read, r"`read u` reads .*forcing\.npy`, which had other contents"),
    )
    for machine, (script, blamed) in enumerate(cases):
        refusal = pytest.raises(stencil.JobFailed, match=blamed)
        with refusal, stencil.Job(cluster=own_cluster.folder) as job:
            script(job, job.grid((8, 8), (2, 2)).field("u"))
            roll_back(own_cluster, job, f"m{machine}")

    with stencil.Job(cluster=own_cluster.folder) as job:
        u = job.grid((8, 8), (2, 2)).field("u")
        job.launch(ramp, write(u), stencil.TASK)
        before = u.fetch()
        roll_back(own_cluster, job, "m3")
        np.testing.assert_array_equal(u.fetch(), before)
