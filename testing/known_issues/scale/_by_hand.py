"""A cluster of real controller and node processes on the loopback, for the repros in this folder."""

import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from contextlib import contextmanager
from pathlib import Path

import numpy as np

STENCIL = os.environ.get("STENCIL_PROGRAM") or str(Path(sys.executable).with_name("stencil"))

# A slow job with a checkpoint every second. Its arguments are the steps, and a file for its result.
MODEL = '''
import sys, time
import numpy as np
import stencil
from stencil import halo, write

def relax(u, step):
    time.sleep(0.004)
    new = (u[:-2, 1:-1] + u[2:, 1:-1] + u[1:-1, :-2] + u[1:-1, 2:] + u[1:-1, 1:-1] + step) % 1009
    u[1:-1, 1:-1] = new
    return new.sum()

with stencil.Job(checkpoint_every=1) as job:
    start = np.arange(256.0).reshape(16, 16)
    u = job.grid(start.shape, tiles=(2, 2), periodic=(True, True)).field("u", start)
    for step in job.steps(int(sys.argv[1])):
        total = job.launch(relax, write(halo(u)), step, reduce="sum")
        if step % 5 == 0:
            float(total)
    result = u.fetch()
if len(sys.argv) > 2:
    np.save(sys.argv[2], result)
'''


def expected(steps):
    """What MODEL gives, by plain NumPy."""
    u = np.arange(256.0).reshape(16, 16)
    for step in range(steps):
        u = (np.roll(u, 1, 0) + np.roll(u, -1, 0) + np.roll(u, 1, 1) + np.roll(u, -1, 1) + u + step) % 1009
    return u


class NoSetUp(Exception):
    """The case could not be set up."""


def until(check, seconds, pause=0.2):
    """The first true value of `check()`, or None once the time is up."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if found := check():
            return found
        time.sleep(pause)
    return None


def need(check, seconds, what):
    found = until(check, seconds)
    if not found:
        raise NoSetUp(f"gave up waiting for {what}")
    return found


class Cluster:
    """Controllers are c0, c1 and so on, and nodes m0, m1 and so on. With `shared`, cN is on machine mN."""

    def __init__(self, controllers=3, nodes=4, shared=False):
        self.root = Path(tempfile.mkdtemp(prefix="log"))
        self.folder, self.shared = self.root / "cluster", shared
        self.ip = "127.%d.%d.%d" % tuple(random.randrange(2, 250) for _ in range(3))
        self.controllers = [f"c{i}" for i in range(controllers)]
        self.nodes = [f"m{i}" for i in range(nodes)]
        self.processes, self.data, self.at_exit = {}, {}, []
        self.env = {**os.environ, "STENCIL_CONFIG": "", "STENCIL_CLUSTER": str(self.folder), "OPENBLAS_NUM_THREADS": "1"}
        (self.root / "model.py").write_text(MODEL)

    def __enter__(self):
        self.ok("init", "--controllers", ",".join(map(self.address, self.controllers)))
        return self

    def __exit__(self, *_):
        self.kill(*list(self.processes))
        for step in reversed(self.at_exit):
            step()
        if os.environ.get("KEEP"):
            print("kept", self.root)
        else:
            time.sleep(0.5)
            shutil.rmtree(self.root, ignore_errors=True)

    def address(self, name):
        return f"{self.ip}:{7070 + int(name[1:])}"

    def data_of(self, name):
        return self.data.get(name, self.root / name)

    def spawn(self, name, *words, program=STENCIL, **options):
        with open(self.root / f"{name}.out", "ab") as out:
            self.processes[name] = subprocess.Popen(
                [program, *map(str, words)], env=self.env, cwd=self.root, stdin=subprocess.DEVNULL,
                stdout=out, stderr=out, start_new_session=True, **options)
        return self.processes[name]

    def output(self, name):
        return (self.root / f"{name}.out").read_text(errors="replace")

    def start(self, *names, extra=(), **options):
        for name in names:
            common = ["--data", self.data_of(name), "--quiet", *extra]
            if name[0] == "c":
                machine = "m" + name[1:] if self.shared else name
                self.spawn(name, "controller", "--advertise", self.address(name), "--machine", machine, *common, **options)
            else:
                self.spawn(name, "node", "--machine", name, "--cores", 1, "--no-pin", "--memory", "1G", *common, **options)

    def up(self):
        """Starts everything, and waits until it is whole and has chosen its witnesses."""
        self.start(*self.controllers, *self.nodes)
        wanted = min(7, len(self.nodes)) if len(self.controllers) > 1 else 0

        def ready():
            status = self.status()
            workers = [p for p in status["processes"] if p["role"] == "worker"]
            return (status["leader"] and not status["waiting"] and not status["silent"]
                    and len(workers) == len(self.nodes) and len(status["witnesses"]) >= wanted)
        need(ready, 90, "the cluster to form")

    def signal(self, name, number):
        try:
            os.killpg(self.processes[name].pid, number)
        except ProcessLookupError:
            pass

    def kill(self, *names):
        names = [name for name in names if name in self.processes]
        for name in names:
            if self.processes[name].poll() is None:
                self.signal(name, signal.SIGKILL)
        for name in names:
            self.processes.pop(name).wait()

    def back_up(self, *names):
        """Copies the folders of controllers as they are at one moment."""
        for name in names:
            self.signal(name, signal.SIGSTOP)
        time.sleep(0.05)
        for name in names:
            shutil.copytree(self.data_of(name), self.root / f"{name}.copy")
        for name in names:
            self.signal(name, signal.SIGCONT)

    def wipe(self, *names):
        for name in names:
            shutil.rmtree(self.data_of(name))

    def restore(self, *names):
        self.wipe(*names)
        for name in names:
            shutil.copytree(self.root / f"{name}.copy", self.data_of(name))

    def cli(self, *words, timeout=60):
        return subprocess.run([STENCIL, *map(str, words)], env=self.env, cwd=self.root, text=True,
                              capture_output=True, timeout=timeout)

    def ok(self, *words, **options):
        done = self.cli(*words, **options)
        if done.returncode:
            raise NoSetUp(f"stencil {' '.join(map(str, words))} exited with {done.returncode}: {done.stderr.strip()}")
        return done.stdout

    def status(self):
        out = self.cli("status", "--json").stdout
        return json.loads(out) if out.strip() else dict(leader=None, processes=[], jobs=[], waiting=[], silent=["all"], witnesses=[], excluded=[])

    def leader(self):
        address = need(lambda: self.status()["leader"], 60, "a leader")
        return f"c{int(address.rsplit(':', 1)[1]) - 7070}"

    def job(self, name):
        """The newest job of this name, or {}."""
        jobs = [job for job in self.status()["jobs"] if job["name"] == name]
        return max(jobs, key=lambda job: job["id"], default={})

    def drive(self, name, steps, *options):
        """Runs MODEL's driver in the background. It is the process `name`, and writes `name`.npy."""
        return self.spawn(name, "run", "model.py", "--name", name, *options, "--", steps, f"{name}.npy")

    def saved_job(self, name="sea", steps=1_000_000):
        """Starts a job, and waits for a checkpoint beyond its start."""
        driver = self.drive(name, steps)
        need(lambda: self.job(name).get("checkpoint"), 90, "a checkpoint")
        return driver

    def advances(self, name, seconds):
        """Whether the job is seen at two different iterations within this time."""
        seen = set()

        def check():
            seen.add(self.job(name).get("iteration"))
            return len(seen - {None}) > 1
        return bool(until(check, seconds, 0.5))

    def remarks(self):
        status = self.status()
        return f"leader {status['leader']}; " + "; ".join(sorted({it["reason"] for it in status["waiting"]}))


def main(case):
    """`case` returns whether the promise held, and what was seen."""
    try:
        held, text = case()
    except NoSetUp as error:
        print("NO SET-UP:", error)
        sys.exit(2)
    except Exception:
        traceback.print_exc()
        print("NO SET-UP: the script failed")
        sys.exit(2)
    print(("HELD: " if held else "BROKEN: ") + " ".join(text.split()))
    sys.exit(0 if held else 1)


CONTROL = "--control" in sys.argv
"""With `--control`, a repro leaves out its trigger, and must then hold."""


def wrong_clock(cluster, seconds):
    """The environment of a process whose wall clock is off. It needs Debian's libfaketime."""
    found = sorted(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    if not found:
        raise NoSetUp("libfaketime is not installed")
    return cluster.env | {"LD_PRELOAD": str(found[0]), "FAKETIME": f"{0 if CONTROL else seconds:+d}",
                          "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


@contextmanager
def clock_off_by(cluster, seconds):
    """Processes that are started in this block have a wrong wall clock."""
    before, cluster.env = cluster.env, wrong_clock(cluster, seconds)
    try:
        yield
    finally:
        cluster.env = before


def lead_with_clock_ahead(c, seconds):
    """Starts the cluster so that its leader's clock is ahead, and returns that leader's name."""
    with clock_off_by(c, seconds):
        c.start(*c.controllers)
    c.start(*c.nodes)
    need(lambda: len(c.status()["witnesses"]) == len(c.nodes), 60, "the cluster to form")
    leader = c.leader()
    for name in c.controllers:
        if name != leader:
            c.kill(name)
            c.start(name)
            time.sleep(3)
            need(lambda: not (it := c.status())["waiting"] and not it["silent"], 60, f"{name} to return")
    if c.leader() != leader:
        raise NoSetUp("the leader changed")
    return leader
