"""Faults may cost time, but never change an answer or show a reader a bad record."""

import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
import xarray
from support import HERE, Cluster, children, finish, is_running, run, start, wait_for

import stencil

SCRIPT, NAME = HERE / "long_job.py", "long"


def records(folder):
    return xarray.open_zarr(folder / "out.zarr", chunks=None).load().drop_attrs()


@pytest.fixture(scope="module")
def reference(tmp_path_factory):
    folder = tmp_path_factory.mktemp("reference")
    return run("run", SCRIPT, "--reference", "--", folder)[0], records(folder)


class Victim:
    """The long job, with a reader that checks every state of its output that it can catch."""

    def __init__(self, cluster, folder, reference):
        self.cluster, self.folder, self.driver = cluster, folder, None
        self.printed, self.records = reference
        self.shown, self.done = 0, threading.Event()
        self.reader = ThreadPoolExecutor().submit(self.read_until_done)
        (folder / ".stencil-slow").touch()

    def read_until_done(self):
        while not self.done.wait(0.05):
            if (self.folder / "out.zarr/zarr.json").exists():
                seen = records(self.folder)
                assert len(seen.time) >= self.shown
                assert seen.identical(self.records.isel(time=slice(len(seen.time))))
                self.shown = len(seen.time)

    def drive(self, *options):
        where = ["--cluster", self.cluster.folder, "--name", NAME]
        self.driver = start("run", SCRIPT, *where, *options, "--", self.folder)

    def let_it_progress(self):
        """Waits for another checkpoint and another record."""
        wait_for(lambda: self.cluster.job(NAME))
        saved, shown = len(self.events("checkpoint_saved")), self.shown
        wait_for(lambda: self.reader.done() or self.shown > shown)
        assert not self.reader.done(), self.reader.exception()
        wait_for(lambda: len(self.events("checkpoint_saved")) > saved)

    def events(self, kind):
        return self.cluster.events(NAME, kind)

    def hurry(self):
        (self.folder / ".stencil-slow").unlink(missing_ok=True)

    def check(self):
        self.hurry()
        if self.driver:
            assert finish(self.driver)[0] == self.printed
        self.cluster.run("wait", NAME)
        self.done.set()
        self.reader.result()
        assert records(self.folder).identical(self.records)


@pytest.fixture
def victim(own_cluster, tmp_path, reference):
    victim = Victim(own_cluster, tmp_path, reference)
    yield victim
    victim.done.set()
    if victim.driver:
        victim.driver.kill()


def kill(*pids):
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)


def test_killed_and_paused_workers_and_moves(victim):
    cluster = victim.cluster
    victim.drive()
    victim.let_it_progress()
    (worker,) = cluster.pids("worker", machine="m1")
    hosts = wait_for(lambda: children(worker))
    kill(worker)
    wait_for(lambda: not any(map(is_running, hosts)))
    victim.let_it_progress()
    cluster.run("move", NAME, "--count", 3)
    victim.let_it_progress()
    (worker,) = cluster.pids("worker", machine="m2")
    os.kill(worker, signal.SIGSTOP)
    time.sleep(6)
    with suppress(ProcessLookupError):
        os.kill(worker, signal.SIGCONT)
    victim.let_it_progress()
    # At full speed it spends its time inside the loops.
    victim.hurry()
    kill(*cluster.pids("worker", machine="m0"))
    victim.check()
    assert victim.events("resumed") and victim.events("patched")


def test_a_job_whose_script_is_killed_releases_its_workers_and_is_resumed(victim):
    victim.drive("--driver-grace", 1)
    victim.let_it_progress()
    victim.driver.kill()
    wait_for(lambda: victim.cluster.job(NAME)["state"] == "suspended")
    victim.drive()
    victim.check()


def test_killed_python_processes(victim):
    victim.drive()
    for _ in range(2):
        victim.let_it_progress()
        kill(*(host for worker in victim.cluster.pids("worker") for host in children(worker)))
    victim.check()


def test_frozen_python_processes(victim):
    victim.drive()
    victim.let_it_progress()
    (worker,) = victim.cluster.pids("worker", machine="m1")
    hosts = wait_for(lambda: children(worker))
    for host in hosts:
        os.kill(host, signal.SIGSTOP)
    victim.check()
    assert any("was frozen" in event["reason"] for event in victim.events("resumed"))
    assert not any(map(is_running, hosts))


def test_killing_the_python_of_one_task_again_and_again_fails_no_job(own_cluster, tmp_path):
    # A rollback undoes what tasks have done in any other folder.
    folder, kills = str(tmp_path / ".stencil-started"), 5
    os.mkdir(folder)

    def waits_to_be_killed(task):
        started = Path(folder, f"{os.getpid()}.pid")
        if len(list(Path(folder).glob("*.pid"))) < kills:
            started.touch()
            time.sleep(1000)

    def drive():
        with stencil.Job(cluster=own_cluster.folder) as job:
            job.graph(1)
            job.launch(waits_to_be_killed, stencil.TASK)

    killed = set()
    with ThreadPoolExecutor() as pool:
        driver = pool.submit(drive)
        while len(killed) < kills and not driver.done():
            for started in set(Path(folder).glob("*.pid")) - killed:
                kill(int(started.stem))
                killed.add(started)
            time.sleep(0.05)
        driver.result()


def test_a_killed_driver_and_leader_and_machine(victim):
    cluster = victim.cluster
    victim.drive()
    victim.let_it_progress()
    victim.driver.kill()
    victim.drive()
    victim.let_it_progress()
    victim.driver.kill()
    machine = cluster.pids("node", machine="m3") + cluster.pids("worker", machine="m3")
    kill(*wait_for(lambda: cluster.pids("controller", leader=True)), *machine)
    victim.drive()
    victim.let_it_progress()
    victim.check()


def test_a_paused_driver_that_wakes_after_it_was_replaced(victim):
    victim.drive()
    victim.let_it_progress()
    old = victim.driver
    old.send_signal(signal.SIGSTOP)
    try:
        victim.drive()
        victim.let_it_progress()
    finally:
        old.send_signal(signal.SIGCONT)
    finish(old, code=3)
    victim.check()


def test_a_submitted_driver_is_run_again(victim):
    victim.cluster.run("submit", SCRIPT, "--name", NAME, "--", victim.folder)
    victim.let_it_progress()
    started = [pid for node in victim.cluster.pids("node") for pid in children(node)]
    (driver,) = [pid for pid in started if b"_run" in Path(f"/proc/{pid}/cmdline").read_bytes()]
    kill(driver)
    victim.let_it_progress()
    victim.check()


def test_only_a_submitted_driver_waits_for_a_leader_to_open_its_job(own_cluster, monkeypatch):
    monkeypatch.setenv("STENCIL_CLUSTER", str(own_cluster.folder))
    monkeypatch.setenv("STENCIL_JOB", NAME)
    command = [sys.executable, "-c", "import stencil; stencil.Job()"]
    kill(*own_cluster.pids("controller"))
    with subprocess.Popen(command, env=os.environ | {"STENCIL_SUBMISSION": "0@m0"}) as submitted:
        try:
            assert b"Traceback" in subprocess.run(command, capture_output=True).stderr
            with pytest.raises(subprocess.TimeoutExpired):
                submitted.wait(10)
        finally:
            submitted.kill()


READS_ANY_VARIABLE = """
import os, sys, time
import stencil

def option(name):
    return float(os.environ.get(name, 0))

def force(u):
    u += option("RATE") + option("EXTRA")

def pause(place):
    if place == sys.argv[2]:
        machine = os.environ["STENCIL_SUBMISSION"].partition("@")[2]
        print(os.getpid(), file=open(f"{sys.argv[1]}/{machine}", "w"), flush=True)
        while not os.path.exists(f"{sys.argv[1]}/go"):
            time.sleep(0.05)

if sys.argv[3] == "c":
    force = stencil.build(f"{sys.argv[1]}/force.c").force
with stencil.Job(workers=1) as job:
    # Each node keeps its own value of this variable.
    u = job.grid((8,), (1,)).field("u", option("XDG_OFFSET"))
    for step in job.steps(6, stencil.State() if sys.argv[3] == "state" else None):
        job.launch(force, stencil.write(u))
        job.wait()
        pause(f"step {step}")
    last = u.fetch()
pause("end")
print(last[0], os.environ["A_TOKEN"], file=open(f"{sys.argv[1]}/answer", "w"))
"""
FORCE = """#include <stdlib.h>
#include "stencil.h"
int force(stencil_task *task) {
  *(double *)stencil_write(task, 0, STENCIL_F64, 1).data += atof(getenv("RATE"));
  return STENCIL_OK;
}
"""


@pytest.mark.parametrize(
    ("place", "kernel"), [("step 3", "py"), ("step 3", "state"), ("step 3", "c"), ("end", "py")]
)
def test_a_submitted_driver_that_moves_gets_its_first_variables_on_a_node_with_its_secrets(
    tmp_path, monkeypatch, place, kernel
):
    (tmp_path / "model.py").write_text(READS_ANY_VARIABLE)
    monkeypatch.setenv("RATE", "1")
    (tmp_path / "force.c").write_text(FORCE)
    monkeypatch.setenv("A_TOKEN", "first")
    with Cluster(tmp_path / "cluster", machines=1, cores=1) as cluster:
        cluster.run("submit", tmp_path / "model.py", "--name", "job", "--", tmp_path, place, kernel)
        wait_for((tmp_path / "m0").exists)
        for machines, token in (2, "other"), (3, "first"):
            monkeypatch.setenv("A_TOKEN", token)
            monkeypatch.setenv("RATE", str(machines))
            monkeypatch.setenv("EXTRA", "100")
            cluster.run("up", "--machines", machines, "--cores", 1)
        kill(*cluster.pids("node", machine="m0"))
        wait_for(lambda: not is_running(int((tmp_path / "m0").read_text())))
        (tmp_path / "go").touch()
        cluster.run("wait", "job")
    assert (tmp_path / "answer").read_text() == "6.0 first\n"


def test_a_submitted_job_fails_and_names_a_secret_that_no_node_has(tmp_path, monkeypatch):
    (tmp_path / "model.py").write_text(READS_ANY_VARIABLE)
    monkeypatch.setenv("RATE", "1")
    monkeypatch.setenv("A_TOKEN", "first")
    with Cluster(tmp_path / "cluster", machines=1, cores=1) as cluster:
        submit_and_move(cluster, tmp_path, [{"A_TOKEN": "other"}] * 2, "step 3", "py", saves=True)
        assert "the secret `A_TOKEN`" in "".join(cluster.run("wait", "job", code=1))
        cluster.run("up")
        cluster.run("retry", "job")
        cluster.run("wait", "job")
    assert (tmp_path / "answer").read_text() == "6.0 first\n"


LEAVES_OUTPUT_UNREAD = """
import atexit, os, subprocess, sys
if "XDG_OFFSET" in os.environ:
    open(f"{sys.argv[1]}/diverged", "w").close()
    if sys.argv[4] == "held":
        wait = f"while [ -e {sys.argv[1]}/hold ]; do sleep 0.1; done"
        subprocess.Popen(wait, shell=True, start_new_session=True)
    elif sys.argv[4] == "hung":
        # To open a pipe that nobody reads hangs, as a disk can.
        os.mkfifo("../output.log")
        print("begun")
    else:
        atexit.register(print, "more\\n" * 5000)
"""


@pytest.mark.parametrize("output", ["held", "hung", "buried"])
def test_a_submitted_drivers_refusal_is_known_whatever_becomes_of_its_output(
    tmp_path, monkeypatch, output
):
    (tmp_path / "model.py").write_text(LEAVES_OUTPUT_UNREAD + READS_ANY_VARIABLE)
    (tmp_path / "hold").touch()
    monkeypatch.setenv("RATE", "1")
    monkeypatch.setenv("A_TOKEN", "own")
    with Cluster(tmp_path / "cluster", machines=1, cores=1) as cluster:
        try:
            submit_and_move(cluster, tmp_path, [{"XDG_OFFSET": "2"}, {}], "step 3", "py", output)
            cluster.run("wait", "job")
        finally:
            (tmp_path / "hold").unlink()
    assert (tmp_path / "diverged").exists()
    assert (tmp_path / "answer").read_text() == "6.0 own\n"


QUOTES_A_REFUSAL = """
import os, sys
import stencil

def option(name):
    return float(os.environ[name])

def force(u):
    u += option("RATE")

folder, words, lines, fault = sys.argv[1:]
print(words, "\\nmore" * int(lines))
assert fault != "fails early"
with stencil.Job(workers=1) as job:
    job.launch(force, stencil.write(job.grid((8,), (1,)).field("u")))
    job.wait()
    if "killed" in fault and not os.path.exists(f"{folder}/killed"):
        open(f"{folder}/killed", "w").close()
        os.kill(os.getpid(), 9)
print("result", file=open(f"{folder}/results", "a"), flush=True)
assert "fails late" not in fault
"""
DIVERGED = "this driver diverged from its job's record"


@pytest.mark.parametrize(
    ("words", "lines", "fault", "code", "results"),
    [
        (DIVERGED, 0, "none", 0, "result\n"),
        (DIVERGED, 2000, "killed", 0, "result\n"),
        (DIVERGED, 0, "killed", 0, "result\n"),
        (DIVERGED, 0, "killed, and fails late", 1, "result\n"),
        (DIVERGED, 2000, "fails late", 1, "result\n"),
        ("the cluster has gone back to an older log", 2000, "fails early", 1, ""),
    ],
)
def test_a_submitted_script_that_only_prints_a_refusal_ends_as_it_would(
    tmp_path, monkeypatch, words, lines, fault, code, results
):
    (script := tmp_path / "model.py").write_text(QUOTES_A_REFUSAL)
    (tmp_path / "results").touch()
    monkeypatch.setenv("RATE", "1")
    with Cluster(tmp_path / "cluster", machines=1, cores=1) as cluster:
        cluster.run("submit", script, "--name", "job", "--", tmp_path, words, lines, fault)
        cluster.run("wait", "job", code=code)
    assert (tmp_path / "results").read_text() == results


def submit_and_move(cluster, folder, others, *args, saves=False):
    """Submits `model.py`, adds a machine with each of these variables, and kills the first."""
    cluster.run("submit", folder / "model.py", "--name", "job", "--", folder, *args)
    wait_for(lambda: (folder / "m0").exists() and (folder / "m0").read_text())
    for machines, variables in enumerate(others, 2):
        cluster.run("up", "--machines", machines, "--cores", 1, env=os.environ | variables)
    if saves:
        cluster.run("export", "job", folder / "export")
    kill(*cluster.pids("node", machine="m0"))
    wait_for(lambda: not is_running(int((folder / "m0").read_text())))
    (folder / "go").touch()


def test_an_export_carries_the_job_and_its_output_to_another_cluster(victim):
    victim.drive()
    victim.let_it_progress()
    victim.cluster.run("export", NAME, victim.folder / "restart")
    victim.let_it_progress()
    victim.cluster.run("cancel", NAME)
    finish(victim.driver, code=1)
    with Cluster(victim.folder / "second", machines=3, cores=1) as victim.cluster:
        victim.drive("--resume-from", victim.folder / "restart")
        victim.check()


def test_a_failed_job_goes_on_from_its_checkpoint_once_it_is_mended(victim):
    (victim.folder / ".stencil-broken").touch()
    victim.drive()
    victim.let_it_progress()
    victim.hurry()
    assert "at iteration 350" in finish(victim.driver, code=1)[1]
    saved = victim.events("checkpoint_saved")[-1]["iteration"]
    (victim.folder / ".stencil-broken").unlink()
    victim.cluster.run("retry", NAME)
    victim.drive()
    victim.check()
    assert victim.events("resumed")[-1]["iteration"] == saved > 0


def cluster_whose_python_first_runs(commands, folder, monkeypatch):
    """One worker with one core. Each start of its Python adds a line to the file `starts`."""
    python = folder / "python"
    python.write_text(
        f'#!/bin/sh\ncd {folder}\necho $$ >> starts\n{commands}\nexec {sys.executable} "$@"\n'
    )
    python.chmod(0o755)
    (folder / "starts").touch()
    monkeypatch.setenv("STENCIL_PYTHON", str(python))
    return Cluster(folder / "cluster", machines=1, cores=1)


def count_partitions(cluster, name):
    with stencil.Job(name, cluster=cluster.folder) as job:
        job.graph(4)
        return int(job.launch(lambda: 1, reduce="sum"))


def test_a_job_that_ends_while_python_starts_leaves_its_worker_to_the_next(tmp_path, monkeypatch):
    gate = "until [ -e go ]; do sleep 0.05; done"
    with cluster_whose_python_first_runs(gate, tmp_path, monkeypatch) as cluster:
        workers = cluster.pids("worker")
        with ThreadPoolExecutor() as pool:
            first = pool.submit(count_partitions, cluster, "first")
            wait_for((tmp_path / "starts").read_text)
            cluster.run("cancel", "first")
            assert first.exception()
        (tmp_path / "go").touch()
        assert count_partitions(cluster, "second") == 4
        assert len((tmp_path / "starts").read_text().split()) == 2
        assert cluster.pids("worker") == workers


def test_killing_python_three_times_as_it_starts_fails_no_job(tmp_path, monkeypatch):
    reaper = "[ $(wc -l < starts) -gt 3 ] || kill -KILL $$"
    with cluster_whose_python_first_runs(reaper, tmp_path, monkeypatch) as cluster:
        assert count_partitions(cluster, "reaped") == 4
