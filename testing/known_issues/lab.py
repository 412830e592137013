"""A cluster whose controllers and nodes a script starts and kills one by one."""

import os
import random
import shutil
import signal
import time
from collections.abc import Iterable, Mapping
from pathlib import Path

from kit import Cluster, Process, need, until, write

SLOW_MODEL = """
import time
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
    for step in job.steps(1_000_000):
        total = job.launch(relax, write(halo(u)), step, reduce="sum")
        if step % 5 == 0:
            float(total)
"""


class Lab(Cluster):
    """Controllers are c0 to c2, and nodes m0, m1 and so on. If `is_shared`, cN is on machine mN."""

    controllers = ("c0", "c1", "c2")

    def __init__(self, nodes: int = 4, is_shared: bool = False) -> None:
        super().__init__()
        os.environ["OPENBLAS_NUM_THREADS"] = "1"
        self.nodes, self._is_shared = [f"m{i}" for i in range(nodes)], is_shared
        self._ip = ".".join(["127", *(str(random.randrange(2, 250)) for _ in range(3))])
        self._processes: dict[str, Process] = {}
        self.run("init", "--controllers", ",".join(map(self._address, self.controllers))).checked()

    def _address(self, name: str) -> str:
        return f"{self._ip}:{7070 + int(name[1:])}"

    def data_of(self, name: str) -> Path:
        return self.folder.with_name(name)

    def boot(self, *names: str, env: Mapping[str, str] = {}, options: Iterable[str] = ()) -> None:
        for name in names:
            role = ["node", "--cores", "1", "--no-pin", "--memory", "1G"]
            if name in self.controllers:
                role = ["controller", "--advertise", self._address(name)]
            machine = "m" + name[1:] if self._is_shared else name
            place = "--machine", machine, "--data", self.data_of(name)
            self._processes[name] = self.start(*role, *place, *options, "--quiet", env=env)

    def up(self, env: Mapping[str, str] = {}) -> "Lab":
        """Starts everything, and waits until it is whole and has chosen its witnesses."""
        self.boot(*self.controllers, *self.nodes, env=env)

        def has_formed() -> bool:
            counts = len(self.pids("worker")), len(self.status()["witnesses"])
            return self.is_whole() and min(counts) >= len(self.nodes)

        need(until(has_formed, 90), "the cluster did not form")
        return self

    def is_whole(self) -> bool:
        status = self.status()
        return bool(status["leader"]) and not status["waiting"] and not status["silent"]

    def _signal(self, names: tuple[str, ...], number: int) -> None:
        for name in names:
            self._processes[name].send_signal(number)

    def kill(self, *names: str) -> None:
        self._signal(names, signal.SIGKILL)
        for name in names:
            self._processes[name].wait()

    def back_up(self, *names: str) -> None:
        """Copies the folders of controllers as they are at one moment."""
        self._signal(names, signal.SIGSTOP)
        time.sleep(0.05)
        for name in names:
            shutil.copytree(self.data_of(name), self.data_of(f"{name}.copy"))
        self._signal(names, signal.SIGCONT)

    def wipe(self, *names: str) -> None:
        for name in names:
            shutil.rmtree(self.data_of(name))

    def restore(self, *names: str) -> None:
        self.wipe(*names)
        for name in names:
            shutil.copytree(self.data_of(f"{name}.copy"), self.data_of(name))

    def follower(self) -> str:
        leader = need(until(lambda: self.status()["leader"], 60), "no controller leads")
        return next(name for name in self.controllers if self._address(name) != leader)

    def start_job(self) -> None:
        """Starts the job `sea`, which is slow and saves a checkpoint every second."""
        self.start("run", write("model.py", SLOW_MODEL), "--name", "sea")

    def start_saved_job(self) -> None:
        self.start_job()
        need(until(lambda: self.job("sea").get("checkpoint"), 90), "no checkpoint was saved")

    def advances(self, seconds: float) -> bool:
        """Whether that job is seen at two different iterations within this time."""
        seen = set()

        def has_moved() -> bool:
            seen.add(self.job("sea").get("iteration"))
            return len(seen - {None}) > 1

        return bool(until(has_moved, seconds, 0.5))

    def remarks(self) -> str:
        status = self.status()
        reasons = sorted({it["reason"] for it in status["waiting"]})
        return "; ".join([f"leader {status['leader']}", *reasons])
