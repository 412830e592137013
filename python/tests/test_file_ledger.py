"""What the controllers know of files outlasts their failures, and stays bounded."""

import os
import signal
from pathlib import Path

import numpy as np
import pytest
from support import wait_for
from test_restart import abandon
from test_task_files import in_own_folder  # noqa: F401

import stencil
from stencil import TASK, write


def force(u, day):
    u += np.load(f"forcing{day}.npy")


def test_a_coupled_job_outlasts_its_controllers_and_workers(own_cluster):
    with stencil.Job(cluster=own_cluster.folder, workers=3) as job:
        u, total = job.grid((6,), (6,)).field("u"), 0
        for day in range(6):
            np.save(f"forcing{day}.npy", day)
            for hour in job.steps(100):
                job.launch(force, write(u), day)
                with open("log", "a") as log:
                    print(hour, file=log)
            victims = wait_for(lambda day=day: own_cluster.pids(("controller", "worker")[day % 2]))
            os.kill(victims[day // 2 % len(victims)], signal.SIGKILL)
            job.launch(lambda u, task, day: np.save(f"{day}-{task.partition}", u), u, TASK, day)
            total += 100 * day
            assert [np.load(f"{day}-{it}.npy")[0] for it in range(6)] == [total] * 6
            own_cluster.run("up")


def test_a_job_that_uses_very_many_paths_saves_and_still_protects_the_oldest(own_cluster):
    def dump(u, task):
        u += 1
        for part in range(100):
            Path(f"{folder}/{task.iteration}-{task.partition}-{part}").write_text("1")

    def drive(job, early=lambda: None):
        u = job.grid((4,), (4,)).field("u", float(Path(folder, "depth").read_text()))
        early()
        for _ in job.steps(14):
            job.launch(dump, write(u), TASK)
        return u.fetch().tolist()

    os.makedirs(folder := os.sep.join(["long" * 60] * 14))
    Path(folder, "depth").write_text("1")
    options = {"name": "many", "cluster": own_cluster.folder, "checkpoint_every": 1e6}
    drive(job := stencil.Job(**options))
    assert 8 in [it["iteration"] for it in own_cluster.events("many", "checkpoint_saved")]
    abandon(job)
    oldest, job = Path(folder, "0-0-0"), stencil.Job(**options)
    with pytest.raises(PermissionError, match="holds results"):
        oldest.unlink()
    with pytest.raises(stencil.Refused, match="later steps"), job:
        drive(job, oldest.read_text)
    with stencil.Job(**options) as job:
        assert drive(job) == [15] * 4
