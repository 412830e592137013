"""Rows that a task appends are there once after a rollback."""

import functools
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from support import Cluster, wait_for
from test_task_files import harmed, in_own_folder, lose_workers  # noqa: F401

import stencil
from stencil import TASK

opened = functools.cache(lambda name: open(name, "a"))  # noqa: SIM115


def add_row(how: str, name: str, row: str) -> None:
    """Each row has the time, so a repeat is no copy."""
    row += f" {time.time_ns()}"
    if how == "shell":
        os.system(f"test -e {name} || echo head >>{name}; echo {row} >>{name}")
    elif how == "kept":
        opened(name).tell() or print("head", file=opened(name))
        print(row, file=opened(name), flush=True)
    else:
        is_new = not os.path.exists(name)
        with open(name, "a") as file:
            print("head\n" * is_new + row, file=file)


def first_words(path: Path) -> list[str]:
    return [it.split()[0] for it in path.read_text().splitlines()]


def stall_once() -> None:
    if not os.path.exists(".stencil-stalled"):
        Path(".stencil-stalled").touch()
        time.sleep(300)


def run_and_harm(cluster: Cluster, tiles: int, kernel: Any, rounds: int = 0) -> None:
    def harm() -> None:
        wait_for(Path(".stencil-stalled").exists)
        lose_workers(cluster, job)

    with ThreadPoolExecutor() as pool, stencil.Job(cluster=cluster.folder) as job:
        harming, u = pool.submit(harm), job.grid((4,), (tiles,)).field("u")
        for _ in job.steps(4):
            if not rounds:
                job.launch(kernel, TASK, 0)
                continue
            count = job.variable(0)
            with job.repeat(rounds + 1) as loop:
                job.launch(kernel, TASK, count)
                count += 1
                loop.until(count >= rounds)
        harming.result()
        u.fetch()


def test_what_another_adds_long_after_a_lost_task_s_row_stays(harmed: Cluster) -> None:  # noqa: F811
    def kernel(task: Any) -> None:
        add_row("reopened", "rows", str(task.iteration))
        task.iteration == 2 and stall_once()

    def add_and_harm() -> None:
        wait_for(Path(".stencil-stalled").exists)
        subprocess.run("sleep 2; echo other >>rows", shell=True, check=True)
        lose_workers(harmed, job)

    with ThreadPoolExecutor() as pool, stencil.Job(cluster=harmed.folder) as job:
        harming, u = pool.submit(add_and_harm), job.grid((4,), (1,)).field("u")
        for _ in job.steps(4):
            job.launch(kernel, TASK)
        harming.result()
        u.fetch()
    assert first_words(Path("rows"))[:5] == ["head", *"012", "other"]


@pytest.mark.parametrize("how", ["reopened", "kept"])
def test_a_lost_task_s_late_row_is_still_its_own(harmed: Cluster, how: str) -> None:  # noqa: F811
    def kernel(task: Any, _: int) -> None:
        add_row(how, "rows", f"{task.iteration}a")
        time.sleep(2 * (task.iteration == 2))
        add_row(how, "rows", f"{task.iteration}b")
        task.iteration == 2 and stall_once()

    run_and_harm(harmed, 1, kernel)
    assert first_words(Path("rows")) == ["head", *(step + it for step in "0123" for it in "ab")]


@pytest.mark.parametrize("how", ["reopened", "kept", "shell"])
@pytest.mark.parametrize("stalled", [0, 2])
def test_a_task_that_is_lost_after_its_row(harmed: Cluster, how: str, stalled: int) -> None:  # noqa: F811
    def kernel(task: Any, _: int) -> None:
        add_row(how, "rows", str(task.iteration))
        task.iteration == stalled and stall_once()

    run_and_harm(harmed, 1, kernel)
    assert first_words(Path("rows")) == ["head", *"0123"]
    kept = (it / f".stencil-marks-{os.geteuid()}/cut{Path.cwd()}/rows" for it in Path.cwd().parents)
    assert first_words(next(filter(Path.exists, kept)))[-1] == str(stalled)


@pytest.mark.parametrize("how", ["reopened", "kept"])
def test_partitions_that_share_a_log_in_a_loop_of_the_workers(harmed: Cluster, how: str) -> None:  # noqa: F811
    def kernel(task: Any, count: int) -> None:
        add_row(how, "rows", f"{task.iteration}{count:.0f}{task.partition}")
        (task.iteration, count, task.partition) == (2, 1, 1) and stall_once()

    Path("rows").write_text("head\n")
    run_and_harm(harmed, 3, kernel, rounds=3)
    wanted = [f"{step}{count}{tile}" for step in range(4) for count in range(3) for tile in "012"]
    assert sorted(first_words(Path("rows"))) == [*wanted, "head"]


def test_a_job_that_ends_during_its_replay_keeps_its_rows(harmed: Cluster) -> None:  # noqa: F811
    def kernel(task: Any) -> None:
        add_row("kept", "rows", str(task.iteration))
        os.path.exists(".stencil-lost") and stall_once()

    with stencil.Job(cluster=harmed.folder, checkpoint_every=3600) as job:
        job.grid((1,), (1,)).field("u")
        for _ in job.steps(3):
            job.launch(kernel, TASK)
        job.wait()
        Path(".stencil-lost").touch()
        lose_workers(harmed, job)
        wait_for(Path(".stencil-stalled").exists)
        lose_workers(harmed, job)
    assert first_words(Path("rows")) == ["head", *"012"]
