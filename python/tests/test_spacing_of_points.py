"""Where restart points fall. The other tests space them by steps, so these supply a clock."""

from types import SimpleNamespace
from typing import Any

import pytest

from stencil import state


def points(
    monkeypatch: pytest.MonkeyPatch, steps: int, step_s: float, cost_s: float = 0, wait_s: float = 0
) -> list[int]:
    """The steps that get a point, if each is committed before the next begins."""
    clock = SimpleNamespace(now_s=0.0, monotonic=lambda: clock.now_s)
    monkeypatch.setattr(state, "time", clock)
    job: Any = SimpleNamespace(iteration=0, committed=0, _recorder=None)
    pacer, found = state._Pacer(job), []
    for step in range(1, steps):
        job.committed, clock.now_s = step, clock.now_s + step_s
        if pacer.is_due(step):
            began_s, clock.now_s = clock.now_s, clock.now_s + cost_s + wait_s
            pacer.on_point(step, began_s, wait_s)
            found.append(step)
    return found


@pytest.mark.parametrize("step_s", [0, 0.001, 60])
def test_by_step_the_clock_does_not_matter(monkeypatch: pytest.MonkeyPatch, step_s: float) -> None:
    monkeypatch.setenv("STENCIL_POINTS_BY_STEP", "1")
    assert points(monkeypatch, 30, step_s) == [*range(1, 9), 10, 12, 14, 16, 19, 22, 25, 29]


@pytest.mark.parametrize(("step_s", "gap"), [(1 / 1024, 256), (1 / 16, 4), (2, 1)])
def test_by_default_they_are_a_quarter_of_a_second_apart(
    monkeypatch: pytest.MonkeyPatch, step_s: float, gap: int
) -> None:
    monkeypatch.delenv("STENCIL_POINTS_BY_STEP")
    *_, before, last = points(monkeypatch, 2000, step_s)
    assert last - before == gap


@pytest.mark.parametrize(("cost_s", "wait_s", "share"), [(0.1, 0, 0.02), (0, 0.1, 0.1)])
def test_dear_ones_take_only_their_share(
    monkeypatch: pytest.MonkeyPatch, cost_s: float, wait_s: float, share: float
) -> None:
    monkeypatch.delenv("STENCIL_POINTS_BY_STEP")
    spent_s = len(points(monkeypatch, 100_000, 0.01, cost_s, wait_s)) * (cost_s + wait_s)
    assert spent_s / (1000 + spent_s) == pytest.approx(share, rel=0.2)


@pytest.mark.parametrize("waits", [False, True])
@pytest.mark.parametrize("slow", [0, 5])
def test_one_slow_point_does_not_delay_the_next(
    monkeypatch: pytest.MonkeyPatch, slow: int, waits: bool
) -> None:
    monkeypatch.delenv("STENCIL_POINTS_BY_STEP")
    clock = SimpleNamespace(now_s=0.0, monotonic=lambda: clock.now_s)
    monkeypatch.setattr(state, "time", clock)
    job: Any = SimpleNamespace(iteration=0, committed=0, _recorder=None)
    pacer = state._Pacer(job)
    for step in range(slow + 1):
        began_s, clock.now_s = clock.now_s + 1, clock.now_s + 1 + 2 * (step == slow)
        pacer.on_point(step, began_s, (clock.now_s - began_s) * waits)
    clock.now_s += 1
    assert pacer.is_due(slow)
