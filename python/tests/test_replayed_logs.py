"""A replay may give a log other names."""

import os
import signal
import time
from pathlib import Path
from typing import Any

import pytest
from support import Cluster, wait_for
from test_rollback_of_files import Lab, lab  # noqa: F401
from test_rollback_of_inodes import add, save_after
from test_task_files import harmed, in_own_folder, with_no_compiled_code  # noqa: F401

import stencil
from stencil import TASK, write
from stencil._shipping.files import unobserved

PARTITIONS = 8


def begin_log(task: Any, u: Any) -> None:
    with open(f"draft{task.partition}", "a") as file:
        print("head", file=file, flush=True)
        os.replace(file.name, f"log{task.partition}")
        # A write asks again whether its attempt is over, once the last answer is 0.1 s old.
        time.sleep(0.15)
        print("tail", file=file)


def add_line(task: Any, u: Any) -> None:
    add(f"log{task.partition}", "a", "line")()


@unobserved()
def lose_one_worker(cluster: Cluster, name: str) -> None:
    workers = [it for it in cluster.status()["processes"] if it["role"] == "worker" and it["job"]]
    os.kill(workers[0]["pid"], signal.SIGKILL)
    wait_for(lambda: cluster.events(name, "resumed"))


def test_a_worker_that_survives_loses_no_line(harmed: Cluster) -> None:  # noqa: F811
    with stencil.Job(cluster=harmed.folder, checkpoint_every=3600) as job:
        u = job.grid((PARTITIONS,), (PARTITIONS,)).field("u")
        job.launch(begin_log, TASK, write(u))
        job.launch(add_line, TASK, write(u))
        u.fetch()
        lose_one_worker(harmed, job.name)
    assert {Path(f"log{it}").read_text() for it in range(PARTITIONS)} == {"head\ntail\nline"}


@pytest.mark.parametrize("other", ["archive", "snapshot"])
def test_a_new_log_may_get_a_second_name(lab: Lab, other: str) -> None:  # noqa: F811
    with lab.open() as job:
        save_after(job, lambda: None)
        job.launch(add("log", "a", "a"))
        job.launch(lambda: os.link("log", other))
        lab.u.fetch()
        lab.roll_back()
    assert Path("log").read_text() == "a" and os.path.samefile("log", other)
