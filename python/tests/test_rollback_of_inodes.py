"""A rollback puts back what belongs to a file and not to its name."""

import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest
from test_rollback_of_files import Lab, known_issue, lab  # noqa: F401
from test_task_files import harmed, in_own_folder, with_no_compiled_code  # noqa: F401

import stencil
from stencil import write


def save_after(job: stencil.Job, kernel: Callable[[], Any]) -> None:
    """A wait saves a checkpoint if tasks have read a file."""

    def read_too() -> None:
        Path("input").read_text()
        kernel()

    Path("input").touch()
    job.launch(read_too)
    job.wait()


def add(name: str, mode: str, letter: str) -> Any:
    def kernel() -> None:
        with open(name, mode) as file:
            file.seek(0, os.SEEK_END)
            file.write(letter)

    return kernel


@pytest.mark.parametrize("uses", ["x a y a", "y r+ x r+", "x a y r+", "y r+ x a"])
def test_a_file_may_be_changed_under_two_names(lab: Lab, uses: str) -> None:  # noqa: F811
    with lab.open() as job:
        save_after(job, lambda: (Path("x").write_text("a"), os.link("x", "y")))
        job.launch(add(*uses.split()[:2], "b"))
        job.launch(add(*uses.split()[2:], "c"))
        lab.u.fetch()
        lab.roll_back()
    assert Path("x").read_text() == "abc" and os.path.samefile("x", "y")


@known_issue("Change through a new hard link")
def test_or_under_one_that_a_task_has_just_given_it(lab: Lab) -> None:  # noqa: F811
    with suppress(stencil.JobFailed), lab.open() as job:
        save_after(job, lambda: Path("x").write_text("a"))
        job.launch(lambda: os.link("x", "y"))
        job.launch(add("y", "r+", "b"))
        lab.roll_back()
    assert (job._state, Path("x").read_text()) == ("finished", "ab")


def test_a_huge_log_is_known_again_once_it_is_cut_back(lab: Lab) -> None:  # noqa: F811
    def make() -> None:
        with open("huge", "w") as file:
            file.truncate(size)

    def read_and_add(u: Any) -> None:
        with open("huge", "rb") as file:
            u += len(file.read(1))
        add("huge", "a", "b")()

    size = (256 << 20) + 1
    with lab.open() as job:
        save_after(job, make)
        job.launch(read_and_add, write(lab.u))
        lab.roll_back()
        assert lab.u.fetch().tolist() == [1]
    assert os.path.getsize("huge") == size + 1
    os.remove("huge")
