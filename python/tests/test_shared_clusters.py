"""Jobs share a cluster of real processes, and are steered from the command line and from Python."""

import os
import signal
from pathlib import Path

import pytest
from support import Cluster, is_running, run, wait_for

import stencil

MODEL = """
import hashlib, os, sys, time
import numpy as np
import stencil

def mix(u):
    time.sleep(0.005)
    u[1:-1] = np.sin(u[:-2] + 3 * u[2:]) + u[1:-1] / 2

seed, steps, gate = sys.argv[1:]
with stencil.Job(checkpoint_every=600) as job:
    first = np.random.default_rng(int(seed)).random(96)
    u = job.grid((96,), (12,), periodic=True).field("u", first)
    for _ in job.steps(int(steps)):
        job.launch(mix, stencil.write(stencil.halo(u)))
    digest = hashlib.sha256(u.fetch().tobytes()).hexdigest()
    while not os.path.exists(gate):
        time.sleep(0.1)
    print("digest", digest)
"""


class Lab:
    """Each job stays open until its gate, a file of its name, exists."""

    def __init__(self, cluster: Cluster, folder: Path) -> None:
        self.cluster, self.folder, self.jobs = cluster, folder, stencil.Cluster(cluster.folder)
        self.words: dict[str, list[object]] = {}
        (folder / "model.py").write_text(MODEL)

    def submit(self, name: str, steps: int, *options: object) -> None:
        self.words[name] = [len(self.words), steps, self.folder / name]
        words = "model.py", "--name", name, *options, "--", *self.words[name]
        self.cluster.run("submit", *words, cwd=self.folder)

    def reach(self, name: str, state: str = "running", workers: int | None = None) -> dict:
        def is_there() -> dict | None:
            job = self.jobs.jobs()[name]
            has_begun = state != "running" or job["iteration"] > 0
            is_sized = workers in (None, len(job["workers"]))
            return job if job["state"] == state and has_begun and is_sized else None

        return wait_for(is_there)

    def finish(self, name: str) -> None:
        (self.folder / name).touch()
        wanted, _ = run("run", "model.py", "--reference", "--", *self.words[name], cwd=self.folder)
        self.cluster.run("wait", name)
        assert wanted.startswith("digest")
        wait_for(lambda: wanted.strip() in self.cluster.run("logs", name)[0])

    def assert_no_step_lost(self, name: str) -> None:
        kinds = ("suspended", "resumed")
        left, resumed = ([it["iteration"] for it in self.cluster.events(name, k)] for k in kinds)
        assert left == resumed != []


@pytest.fixture
def lab(own_cluster: Cluster, tmp_path: Path) -> Lab:
    return Lab(own_cluster, tmp_path)


def test_a_default_job_shrinks_for_members_and_grows_back(lab: Lab) -> None:
    lab.submit("long", 100)
    lab.reach("long", workers=4)
    members = {"a": ("--workers", 1), "b": (), "c": ("--workers", 1)}
    for name, options in members.items():
        lab.submit(name, 10, *options)
    for name in ("long", *members):
        lab.reach(name, workers=1)
    lab.submit("d", 10)
    wait_for(lambda: "until other jobs free" in lab.cluster.run("jobs")[0])
    for name in (*members, "d"):
        lab.finish(name)
    lab.reach("long", workers=4)
    lab.finish("long")
    assert lab.cluster.events("long", "resumed") == []


def test_a_job_is_suspended_released_and_resized(lab: Lab) -> None:
    lab.submit("long", 200)
    lab.reach("long", workers=4)
    lab.cluster.run("suspend", "long", "--key", "first")
    job = lab.jobs.jobs()["long"]
    assert (job["state"], job["checkpoint"], job["workers"]) == ("suspended", job["iteration"], [])
    assert "stencil release long" in job["reason"]
    lab.jobs.update("long", workers=2, priority=-3)
    lab.cluster.run("continue", "long")
    lab.jobs.suspend("long", key="first")
    assert lab.reach("long", workers=2)["priority"] == -3
    for asked, workers in ((3, 3), (1, 1), ("all", 4)):
        lab.cluster.run("update", "long", "--workers", asked)
        lab.reach("long", workers=workers)
    lab.finish("long")
    lab.assert_no_step_lost("long")


def test_a_wrong_request_changes_nothing(lab: Lab) -> None:
    lab.submit("long", 10, "--workers", 2)
    lab.reach("long")
    for text, request in {
        "no job called `other`": lambda: lab.jobs.suspend("other"),
        "nobody has suspended": lambda: lab.jobs.release("long"),
        "the cluster has 4": lambda: lab.jobs.update("long", workers=5, priority=7),
        "1 or more": lambda: lab.jobs.update("long", workers=0, priority=7),
        "--workers": lambda: lab.jobs.update("long"),
        "--priority": lambda: lab.jobs.update("long", priority=2**40),
        "whole number": lambda: stencil.Job(priority=0.5, reference=True),
    }.items():
        with pytest.raises((stencil.BadInput, stencil.Refused), match=text):
            request()
    job = lab.jobs.jobs()["long"]
    assert (job["state"], len(job["workers"]), job["priority"]) == ("running", 2, 0)


def test_a_script_of_higher_priority_overtakes_the_queue(lab: Lab) -> None:
    lab.submit("long", 200, "--priority", 1)
    lab.reach("long")
    lab.submit("lower", 10, "--workers", 1)
    wait_for(lambda: "until other jobs free" in lab.cluster.run("jobs")[0])
    with stencil.Job("urgent", cluster=lab.cluster.folder, workers=2, priority=1) as job:
        assert job.grid((8,), (2,)).field("u", 1.0).sum() == 8
        assert lab.jobs.jobs()["lower"]["state"] == "queued"
    lab.finish("long")
    lab.finish("lower")


def test_a_notice_on_a_full_cluster_loses_no_step(lab: Lab) -> None:
    lab.submit("long", 50)
    lab.submit("member", 100, "--workers", 1)
    before = lab.reach("member")
    lab.reach("long", workers=3)
    [node] = lab.cluster.pids("node", machine=before["workers"][0]["worker"].split("/")[0])
    os.kill(node, signal.SIGTERM)
    wait_for(lambda: not is_running(node))
    lab.reach("long", workers=2)
    lab.finish("member")
    lab.finish("long")
    lab.assert_no_step_lost("member")
