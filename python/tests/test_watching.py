"""What those who watch a Python job are told about it."""

import json
import os
import re
import signal
import time

import numpy as np
from support import run, wait_for

import stencil
from stencil import write


def test_steps_tell_every_leader_how_long_the_job_is(own_cluster):
    with stencil.Job("counted", cluster=own_cluster.folder) as job:
        for step in job.steps(7):
            if step == 2:
                wait_for(lambda: own_cluster.job("counted").get("iterations") == 7)
                os.kill(own_cluster.pids("controller", leader=True)[0], signal.SIGKILL)
                wait_for(lambda: own_cluster.events("counted", "leader_changed"))
                wait_for(lambda: own_cluster.job("counted").get("iterations") == 7)


HELD = []


def slow(u):
    time.sleep(0.05)


def greedy(u):
    if not HELD:
        HELD.append(np.ones(200 << 20, np.uint8))


def test_why_ranks_kernels_and_counts_the_memory_of_their_processes(own_cluster):
    stencil.scratch(HELD)
    with stencil.Job("ranked", cluster=own_cluster.folder) as job:
        u = job.grid((8, 8), tiles=(2, 2)).field("u")
        for _ in job.steps(12):
            job.launch(greedy, u)
            job.launch(slow, write(u))
        job.wait()

        def whole_answer():
            answer = json.loads(own_cluster.run("why", "ranked", "--json")[0])
            return all(each["resident_bytes"] for each in answer["memory"]) and answer

        answer = wait_for(whole_answer)
        text = own_cluster.run("why", "ranked")[0]
    assert re.search(r"^slow +[\d.]+% +[\d.]+m?s$", text, re.M), text
    assert re.search(r"^m3/0 +[\d.]+ MiB +\d+ \w+ +[\d.]+ \w+$", text, re.M), text
    times = {each["kernel"]: each["iteration_ns"] for each in answer["kernels"]}
    assert times.keys() == {"slow", "greedy"} and times["slow"] >= 45e6
    assert [*times.values()] == sorted(times.values(), reverse=True)
    assert all(each["resident_bytes"] > 200 << 20 for each in answer["memory"])


def test_a_size_that_outranks_the_cluster_in_the_environment_says_so(cluster, tmp_path):
    (script := tmp_path / "nothing.py").write_text("")
    variables = os.environ | {"STENCIL_CLUSTER": str(cluster.folder)}
    errors = run("run", script, "--workers=3", env=variables)[1]
    assert f"does not use {cluster.folder}" in errors and "Job(workers=N)" in errors
    assert run("run", script, env=variables)[1] == ""
