"""A worker stays within the memory that the documents tell its operator to allow."""

from pathlib import Path

import numpy as np
import pytest
from support import Cluster

import stencil
from stencil import TASK, halo, write

MIB = 1 << 20


@pytest.fixture
def one_worker(tmp_path):
    with Cluster(tmp_path / "cluster", machines=1, cores=2) as cluster:
        yield cluster


def resident_mib(cluster):
    (pid,) = cluster.pids("worker")
    return int(Path(f"/proc/{pid}/status").read_text().split("VmRSS:")[1].split()[0]) / 1024


def allowed_mib(state, record=0):
    return (2.2 * state + 3 * record) / MIB + 100


@pytest.mark.parametrize("tiles", [(4, 4), (20, 20)], ids=["large tiles", "small tiles"])
def test_records_of_output_do_not_make_a_worker_grow(one_worker, tmp_path, tiles):
    with stencil.Job(cluster=one_worker.folder) as job:
        u = job.grid((1600, 1600), tiles, periodic=True).field("u")
        output = job.output(tmp_path / "run.zarr", u)
        for step in job.steps(24):
            job.launch(lambda _: None, write(halo(u)))
            output.write(time=step)
        job.wait()
        assert resident_mib(one_worker) < allowed_mib(8 * 1600**2, record=8 * 1600**2)


def test_a_list_that_passes_from_partition_to_partition_leaves_no_memory_behind(one_worker):
    def pass_on(task, cloud, outbox):
        is_first = task.iteration == task.partition == 0
        outbox.send((1,), np.ones(MIB) if is_first else cloud.items)

    def take_in(cloud, inbox):
        cloud.items = inbox[(-1,)]

    with stencil.Job(cluster=one_worker.folder) as job:
        cloud, post = job.list("cloud"), job.grid([32], [32], periodic=True).messages("post")
        for _ in job.steps(32):
            job.launch(pass_on, TASK, write(cloud), write(post))
            job.launch(take_in, write(cloud), halo(post))
        assert float(job.launch(lambda cloud: cloud, cloud, reduce="sum")) == MIB
        assert resident_mib(one_worker) < allowed_mib(8 * MIB)
