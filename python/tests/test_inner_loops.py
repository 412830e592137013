"""A block's temporary may be assigned in an inner loop."""

import ast
from typing import Any

import pytest

import stencil
from stencil._lints.liveness import Liveness


def halve(u: Any) -> Any:
    u *= 0.5
    return u.max()


def test_two_sweeps_in_a_round(job: stencil.Job) -> None:
    u = job.grid((4,), tiles=(2,)).field("u", 64.0)
    with job.repeat(max_rounds=20) as loop:
        for _colour in ("red", "black"):
            top = job.launch(halve, stencil.write(u), reduce="max")
        loop.break_if(top < 2)
    assert u.fetch().max() == 1


def test_a_loop_that_does_not_run_assigns_nothing(job: stencil.Job) -> None:
    u, sweeps, carried = job.grid((4,), tiles=(2,)).field("u", 64.0), 1, 0
    with pytest.raises(stencil.BadInput, match="carried"), job.repeat(max_rounds=20) as loop:
        for _ in range(sweeps - 1):
            carried = 0
        carried += 1
        loop.break_if(job.launch(halve, stencil.write(u), reduce="max") < 2)


def test_a_variable_number_of_sweeps(job: stencil.Job) -> None:
    u, sweeps = job.grid((4,), tiles=(2,)).field("u", 64.0), 2
    with job.repeat(max_rounds=20) as loop:
        for _ in range(sweeps):
            top = job.launch(halve, stencil.write(u), reduce="max")
        loop.break_if(top < 2)
    assert u.fetch().max() == 1


@pytest.mark.parametrize(
    ("loop", "may_skip"),
    [
        ("for i in range(2): x = 1", False),
        ("for i in [a, *b]: x = 1", False),
        ("while True:\n x = 1\n if a: break", False),
        ("for i in range(2, 2): x = 1", True),
        ("for i in range(n): x = 1", True),
        ("for i in [*b]: x = 1", True),
        ("for i in (1, 2):\n if a: continue\n x = 1", True),
        ("while True:\n if a: break\n x = 1", True),
    ],
)
def test_only_a_loop_that_may_skip_leaves_a_variable_live(loop: str, may_skip: bool) -> None:
    body = ast.parse(f"{loop}\nprint(x)").body
    assert ("x" in Liveness(body).before[body[0]]) == may_skip
