"""Runs the text of a script that has a `State`: in plain Python, or as a driver that may die."""

import itertools
import multiprocessing
import signal
import sys
import types
import uuid
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from pathlib import Path
from typing import Any

import pytest
from support import Cluster

import stencil
from stencil.state import _Pacer

_numbers = itertools.count()
_forks = multiprocessing.get_context("forkserver")
_forks.set_forkserver_preload(["pytest", "stencil.job"])


class Runner:
    """A script has the variables `job`, `State` and `steps`, and must assign `answer`.

    Its errors get the attribute `step`, which is the last that it began, or -1.
    """

    def __init__(self, cluster: Cluster, folder: Path) -> None:
        self._cluster, self._folder, self._name = cluster, folder, f"script {next(_numbers)}"

    def plain(self, text: str, steps: int) -> Any:
        """Its answer with no job."""
        job = types.SimpleNamespace(steps=lambda count, _: range(count))
        return self._run(text, job=job, State=types.SimpleNamespace, steps=steps)

    def drive(self, text: str, steps: int, stops: bool = False) -> Any:
        """Its answer as the next driver of this runner's job, which it leaves if it `stops`."""
        with self._job() as job:
            answer = self._run(text, job=job, State=stencil.State, steps=steps)
            if stops:
                job.wait()
                job._is_open = False
                job._native.leave(None)
        return answer

    def kill(self, text: str, steps: int) -> None:
        """Runs it as the next driver in a process of its own, which is then killed."""
        with ProcessPoolExecutor(1, _forks) as pool, pytest.raises(BrokenProcessPool):
            pool.submit(self._die, text, steps).result()

    def cancel(self) -> None:
        """Ends the job, if a test has failed before that did."""
        if self._cluster.job(self._name).get("state") in ("queued", "running", "suspended"):
            self._cluster.run("cancel", self._name)

    def _die(self, text: str, steps: int) -> None:
        pytest.MonkeyPatch().setattr(_Pacer, "is_due", lambda *_: True)
        with self._job() as job:
            self._run(text, job=job, State=stencil.State, steps=steps)
            job.wait()
            signal.raise_signal(signal.SIGKILL)

    def _job(self) -> stencil.Job:
        job = stencil.Job(self._name, cluster=self._cluster.folder, workers=1)
        job.grid((1,), (1,)).field("u")
        return job

    def _run(self, text: str, **names: Any) -> Any:
        path = self._folder / uuid.uuid4().hex / "script.py"
        path.parent.mkdir()
        path.write_text(text)
        sys.modules["state_script"] = module = types.ModuleType("state_script")
        vars(module).update(names, __file__=str(path))
        try:
            # In a thread of its own, the variables of the test do not count as the script's.
            with ThreadPoolExecutor(1) as pool:
                pool.submit(exec, compile(text, path, "exec"), vars(module)).result()
        except Exception as error:
            vars(error)["step"] = vars(module).get("step", -1)
            raise
        finally:
            del sys.modules["state_script"]
        return module.answer
