"""Random programs leave the files and the answer of a serial run, whatever strikes their tasks.

`GENERATED_FIRST` and `HISTORIES_COUNT` choose the seeds. `python/root_tests` adds power cuts.
"""

import json
import os
import signal
from collections.abc import Callable
from contextlib import ExitStack, chdir, suppress
from pathlib import Path

import file_histories as histories
import pytest
from support import Cluster, children, finish, start, wait_for

FIRST = int(os.environ.get("GENERATED_FIRST", 0))
ONCE_FAILED = 11, 13, 19
SEEDS = sorted({*range(FIRST, FIRST + int(os.environ.get("HISTORIES_COUNT", 6))), *ONCE_FAILED})

Fault = Callable[[int, int], bool]
"""Takes the fault's number and its worker's id. Says whether it has ended the driver."""


def compare(seed: int, cluster: Cluster, work: Path, apart: Path, fault: Fault) -> None:
    """Runs a seed in `work`, which has been prepared. No fault may reach the folder `apart`."""
    histories.prepare(serial := apart / "serial")
    with chdir(serial):
        wanted = histories.run_serially(seed)
    (signals := apart / ".stencil-signals").mkdir()
    line = "run", "--cluster", cluster.folder, "--name", "history", histories.__file__
    driver = start(*line, "--", seed, signals, cwd=work)
    try:
        for number in range(histories.FAULTS):
            stop = signals / f"stop-{number}"
            wait_for(lambda: stop.is_symlink() or driver.poll() is not None)  # noqa: B023
            if stop.is_symlink() and fault(number, int(os.readlink(stop))):
                finish(driver, -signal.SIGKILL)
                driver = start(*line, "--", seed, signals, cwd=work)
            (signals / f"go-{number}").touch()
        answer = json.loads(finish(driver)[0])
    finally:
        driver.kill()
    assert histories.files_in(work) == histories.files_in(serial)
    assert answer == wanted


def send(number: int, pids: list[int]) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


@pytest.mark.parametrize("seed", SEEDS)
def test_kills_and_pauses(seed: int, tmp_path: Path) -> None:
    """A worker that is paused at one fault wakes at the next, in the midst of a later attempt."""
    paused: list[int] = []

    def fault(number: int, worker: int) -> bool:
        send(signal.SIGCONT, paused)
        if (seed + number) % histories.FAULTS:
            send(signal.SIGKILL, [worker])
        else:
            [node] = [it for it in nodes if worker in children(it)]
            paused.extend([*children(worker), worker, node])
            send(signal.SIGSTOP, paused)
        return False

    histories.prepare(work := tmp_path / "work")
    with Cluster(tmp_path / "cluster", machines=4, cores=1) as cluster, ExitStack() as stack:
        stack.callback(send, signal.SIGCONT, paused)
        nodes = cluster.pids("node")
        compare(seed, cluster, work, tmp_path, fault)
