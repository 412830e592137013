"""A worker stays within the memory that the documents tell its operator to allow."""

import subprocess
import sys

import numpy as np
import pytest
from support import Cluster, memory_mib

import stencil
from stencil import TASK, halo, write

MIB = 1 << 20


@pytest.fixture
def one_worker(tmp_path):
    with Cluster(tmp_path / "cluster", machines=1, cores=2) as cluster:
        yield cluster


def resident_mib(cluster):
    return memory_mib(*cluster.pids("worker"))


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


def test_wide_halos_and_a_save_together_keep_the_bound(tmp_path):
    def bump(u):
        u[3:-3, 3:-3] = u[:-6, 3:-3] + 1

    with (
        Cluster(tmp_path / "cluster", machines=3, cores=2) as cluster,
        stencil.Job("sea", cluster=cluster.folder, workers=1, checkpoint_every=2) as job,
    ):
        grid = job.grid((192, 192), (8, 8), halo=3, periodic=True, star=True)
        fields = [grid.field(f"f{number}", extra=(75,)) for number in range(10)]
        while len(cluster.events("sea", "checkpoint_saved")) < 6:
            for _ in job.steps(5):
                for field in fields:
                    job.launch(bump, write(halo(field)))
            job.wait()
        peak = max(memory_mib(pid, "VmHWM") for pid in cluster.pids("worker"))
        assert peak < allowed_mib(64 * 30**2 * 75 * 10 * 8)
        assert float(fields[0].sum()) == 192**2 * 75 * job.iteration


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


# With two tiles it exports its job, and with one it is resumed. It prints a worker's peak.
EXPORTED = """
import subprocess, sys
import numpy as np
import stencil

columns, tiles, worker = map(int, sys.argv[1:])
start = np.arange(4096.0 * columns).reshape(4096, columns)
with stencil.Job() as job:
    u = job.grid(start.shape, (1, tiles)).field("u", start if tiles == 2 else None)
    for step in job.steps(2, stencil.State()):
        if step == 1 and tiles == 2:
            job.wait()
            export = [sys.executable, "-m", "stencil", "export", job.name, "export"]
            subprocess.run(export, check=True)
        job.launch(lambda: None)
    job.wait()
    print(open(f"/proc/{worker}/status").read().split("VmHWM:")[1].split()[0])
    assert np.array_equal(u[::61], start[::61])
"""


@pytest.mark.parametrize("columns", [4096, 4099], ids=["even tiles", "uneven tiles"])
def test_large_partitions_are_exported_and_resumed_a_little_at_a_time(
    tmp_path, monkeypatch, columns
):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "model.py").write_text(EXPORTED)
    with Cluster(tmp_path / "first", machines=3, cores=1) as cluster:
        before = {pid: memory_mib(pid, "VmHWM") for pid in cluster.pids("node")}
        cluster.run("run", "model.py", "--", columns, 2, cluster.pids("worker")[0])
        assert max(memory_mib(pid, "VmHWM") - mib for pid, mib in before.items()) < 64
    with Cluster(tmp_path / "second", machines=1, cores=1) as cluster:
        words = "--resume-from", "export", "--", columns, 1, *cluster.pids("worker")
        peak_kib = int(cluster.run("run", "model.py", *words)[0])
        assert peak_kib / 1024 < 128 + 100
        # A fetch has followed.
        assert memory_mib(*cluster.pids("worker"), "VmHWM") < allowed_mib(128 * MIB)


# Its memory is limited, to spare the host.
TOO_LARGE = """
import resource, sys
import numpy as np
import stencil

with stencil.Job(cluster=sys.argv[1]) as job:
    grid = job.grid((1 << 20, 1 << 20), {tiles})
    used = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
    resource.setrlimit(resource.RLIMIT_AS, (used + (1 << 30),) * 2)
    grid.field("u", {number}, dtype=float)
"""


@pytest.mark.parametrize(("tiles", "number"), [((256, 256), "1.0"), ((8, 8), "np.float32(1)")])
def test_a_number_for_a_field_that_cannot_fit_does_not_fill_the_driver(one_worker, tiles, number):
    words = [sys.executable, "-c", TOO_LARGE.format(tiles=tiles, number=number), one_worker.folder]
    last = subprocess.run(words, capture_output=True, text=True).stderr.splitlines()[-1]
    assert "Refused: the job does not fit in memory" in last


@pytest.mark.parametrize("kind", ["float", "np.float32", "int"])
def test_nor_does_an_array(one_worker, kind):
    rows = f"np.broadcast_to(np.arange(1 << 20, dtype={kind}), grid.shape)"
    test_a_number_for_a_field_that_cannot_fit_does_not_fill_the_driver(one_worker, (256, 256), rows)


def test_halos_of_deep_and_flat_fields_do_not_make_a_worker_grow(one_worker):
    with stencil.Job(cluster=one_worker.folder) as job:
        grid = job.grid((192, 192), (6, 6), halo=2, periodic=True)
        fields = [grid.field("deep", extra=(75,)), *(grid.field(f"flat{it}") for it in range(20))]
        for _ in job.steps(200):
            for field in fields:
                job.launch(lambda _: None, write(halo(field)))
        job.wait()
        assert resident_mib(one_worker) < allowed_mib(8 * 36 * 36**2 * 95)


@pytest.mark.parametrize("bulk", ["constants", "bins"])
def test_a_counted_loop_does_not_multiply_a_bulky_launch(one_worker, bulk):
    with stencil.Job(cluster=one_worker.folder) as job:
        u, rounds = job.grid((8,), (2,)).field("u"), job.variable(0)
        with job.repeat(600) as loop:
            if bulk == "bins":
                job.launch(lambda u: (u, u.astype(int)), u, reduce=stencil.Bins(1000))
            else:
                job.launch(lambda _, u: None, np.arange(10_000.0), write(u))
            rounds += 1
            loop.until(rounds >= 600)
        assert int(rounds) == 600
        assert memory_mib(*one_worker.pids("worker"), "VmHWM") < allowed_mib(0)
