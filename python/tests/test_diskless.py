"""Clusters whose folders are on a file system in memory."""

import json
import os
import re
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest
from support import Cluster, run, start, wait_for

import stencil
from stencil import write

WARNING = "will not outlive a power cut"


@pytest.fixture
def in_memory():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        yield Path(folder)


def limits(folder):
    """How many bytes of fields each worker of a cluster may hold."""
    with stencil.Job("probe", cluster=folder) as job:
        job.grid((4, 4), (2, 2)).field("u").fetch()
        answer = json.loads(run("why", "probe", "--cluster", folder, "--json")[0])
    return [each["field_bytes_max"] for each in answer["memory"]]


def memory_bytes():
    return 1024 * int(re.search(r"MemTotal: +(\d+)", Path("/proc/meminfo").read_text())[1])


def test_a_cluster_in_memory_says_so_leaves_room_and_still_recovers(in_memory):
    def count(u):
        u += 1

    with Cluster(in_memory, machines=4, cores=1) as cluster:
        assert WARNING in cluster.run("up")[1]
        assert 0 < 8 * sum(limits(in_memory)) < 0.9 * memory_bytes()
        with stencil.Job("kept", cluster=in_memory, checkpoint_every=0.1) as job:
            u = job.grid((8, 8), (2, 2)).field("u")
            for step in job.steps():
                job.launch(count, write(u))
                job.wait()
                if step > 3 and cluster.job("kept")["checkpoint"]:
                    break
            os.kill(cluster.pids("worker")[0], signal.SIGKILL)
            assert (u.fetch() == step + 1).all() and cluster.events("kept", "resumed")


def test_a_quiet_node_in_memory_warns_and_one_on_a_disk_does_not(tmp_path, in_memory):
    if subprocess.check_output(["stat", "-fc%T", tmp_path], text=True).strip() == "tmpfs":
        pytest.skip("the temporary folder is not on a disk")
    with Cluster(tmp_path, machines=1, cores=1) as cluster:
        assert WARNING not in cluster.run("up")[1]
        (on_disk,) = limits(tmp_path)
        where = ["--cluster", tmp_path, "--data", in_memory, "--machine=diskless"]
        node = start("node", *where, "--cores=1", "--quiet")
        try:
            wait_for(lambda: cluster.pids("worker", machine="diskless"))
            assert sorted(limits(tmp_path)) == [on_disk // 45 * 11, on_disk]
        finally:
            node.terminate()
        assert WARNING in node.communicate()[1]
