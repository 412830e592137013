"""The driver's own variables, which restart points save so that a rerun can skip finished steps."""

from __future__ import annotations

import itertools
import math
import os
import time
import warnings
from collections import deque
from collections.abc import Iterator
from types import FrameType, SimpleNamespace
from typing import Any, NoReturn

from stencil._driver import halting, naming
from stencil._driver.core import JobCore
from stencil._shipping import files
from stencil._state.carried import Surroundings
from stencil._state.effects import Effects
from stencil._state.graphs import NamedGraphs
from stencil._state.points import Codec, Unsaved
from stencil._state.ties import Pathless
from stencil.errors import BadInput, Refused
from stencil.fields import TiledField

# Restart points are this far apart in the workers' time, or take this share of it.
_PERIOD_S = 0.25
_COST_SHARE = 0.02
# Waits for disks and for background work may take this share of the driver's time.
_WAIT_SHARE = 0.1
# A point that is slower than so many before it may be chance, and counts as the slowest of those.
_POINTS_COMPARED = 8


class State(SimpleNamespace):
    """The variables that a driver's main loop carries from step to step. Give it to `Job.steps`::

        state = stencil.State(time=0.0, peaks=[], rng=np.random.default_rng(1))
        for step in job.steps(100_000, state):
            state.time += dt

    A driver that is run again, or resumed from an export, then begins at the newest saved step with
    these variables as they were there.

    It may hold anything that can be pickled, and also fields, values and variables. A `Variable`,
    list, dict, set, deque, array, random generator or plain object that is given here is restored
    in place, so other names for it stay valid; and so is whatever it holds that has another name.
    Such an object, like a model's, may also refer to
    the job, its grids and its libraries. The generators of `random` and NumPy are saved unasked.
    """

    def __delattr__(self, name: str) -> NoReturn:
        raise BadInput(f"`{name}` cannot be deleted from the state; set it to None")


class _Pacer:
    """Spaces restart points evenly in the workers' time, although the driver runs far ahead."""

    def __init__(self, job: JobCore) -> None:
        self._job = job
        self._start_s, self._first = time.monotonic(), job.iteration
        self._next_step, self._next_s = 0, 0.0
        self._periods_s = deque([0.0], maxlen=_POINTS_COMPARED)
        # For tests: points fall on the same steps in every run. It is off by default, since nothing
        # then bounds their cost or the time between them (journal/quick-ci.md).
        self._is_by_step = os.environ.get("STENCIL_POINTS_BY_STEP") == "1"

    def is_due(self, step: int) -> bool:
        is_checked = self._job._recorder is not None
        return is_checked or step >= self._next_step or time.monotonic() >= self._next_s

    def on_point(self, step: int, began_s: float, waited_s: float) -> None:
        if self._is_by_step:
            self._next_step, self._next_s = step + 1 + step // 8, math.inf
            return
        now_s = time.monotonic()
        worked_s = now_s - began_s - waited_s
        wanted_s = max(worked_s / _COST_SHARE, waited_s / _WAIT_SHARE)
        period_s = max(_PERIOD_S, min(wanted_s, max(self._periods_s)))
        self._periods_s.append(wanted_s)
        rate = max(self._job.committed - self._first, 0) / max(now_s - self._start_s, period_s)
        self._next_step, self._next_s = step + max(1, int(rate * period_s)), now_s + 4 * period_s


def resumable_steps(
    job: JobCore, count: int | None, state: State, caller: FrameType
) -> Iterator[int]:
    """The steps of a loop with restart points. `caller` is the frame that asked for them."""
    if not isinstance(state, State):
        raise BadInput(f"steps takes a stencil.State, not {type(state).__name__}")
    return _steps(job, count, state, Surroundings(caller, state))


class _Loop:
    """A resumable loop's restart points. Make it as the loop begins."""

    def __init__(self, job: JobCore, state: State, around: Surroundings) -> None:
        self._job, self._around, self._codec = job, around, Codec(job, state, around)
        self._earlier_jobs = naming.count_jobs()

    def enter(self, count: int | None) -> int:
        """Makes the first point, or goes on from the newest. Returns the first step to run."""
        job, native, pathless = self._job, self._job._native, ""
        for output in job._outputs:
            output._settle()
        if not all(isinstance(field, TiledField) for field in job._fields.values()):
            for grid in job._grids:
                # This declares a topology on first use, which must not lie in skipped steps.
                _ = grid._neighbours
        self.effects = Effects(native)
        self._graphs = NamedGraphs(job, table := self._around.table(), self._around.inside())
        try:
            point = self._codec.encode(0, table, self._of_job())
        except (Pathless, Unsaved) as error:
            point = self._codec.without_state(self._of_job())
            pathless = str(error) if isinstance(error, Pathless) else ""
        del table
        is_rerun = native.is_catching_up()
        newest = native.resume_loop(*point)
        try:
            saved = self._codec.restore(*newest) if newest else {}
            if (first := self._restore(saved) if saved else 0) and count == first:
                self._codec.restore_last_step(saved)
            if count is not None and count < first:
                raise BadInput(
                    f"the loop has {count} steps, but its saved state is from step {first}"
                )
        except Exception as error:
            if is_rerun or isinstance(error, Refused):
                # The mistake is this driver's, so the job waits for another.
                native.leave(None)
            raise
        if pathless and not first:
            self._refuse(pathless)
        self._codec.forget_first()
        files.drop_set_aside()
        job._link_corners()
        for output in job._outputs if newest else ():
            output._begin()
        if count is not None:
            native.expect(job.iteration + count - first)
        # The reference run is never run again, but it finds the same mistakes.
        self._around.remember(job)
        return first

    def save(self, step: int) -> str | None:
        """Makes a restart point, or says why none can be made."""
        around, native = self._around, self._job._native
        if obstacle := around.variables.obstacle() or self.effects.settle():
            return obstacle
        if (obstacle := around.obstacle(table := around.table())) or not around.note_cached(table):
            return obstacle
        if obstacle := self.effects.sync():
            return obstacle
        try:
            native.restart_point(*self._codec.encode(step, table, self._of_job()))
        except (Pathless, Unsaved) as error:
            if isinstance(error, Pathless):
                self._refuse(str(error))
            return str(error)
        except BadInput:
            # The state cannot be pickled, or is too large. A mended script can continue the job.
            self._leave()
            raise
        return None

    def _refuse(self, why: str) -> None:
        """Leaves the job for a mended script, unless an earlier version began it."""
        if not self._codec.is_lenient:
            self._leave()
            raise Refused(f"{why}. The mended script can continue the job") from None

    def _leave(self) -> None:
        """First lets the job have the points that were made, since the next driver needs them."""
        if not self._job._native.is_catching_up():
            self._job._native.wait_for_issued()
        self._job._native.leave(None)

    def _of_job(self) -> dict[str, Any]:
        """What a point holds beside the state."""
        outputs = self._job._outputs
        # A later job must have the same name whether or not these steps are skipped.
        inner_jobs = naming.count_jobs() - self._earlier_jobs
        return self.effects.save() | {
            **self._graphs.save(),
            **({"inner_jobs": inner_jobs} if inner_jobs else {}),
            "outputs": {output._id: output._counts for output in outputs},
            "starts": [output._start for output in outputs if output._is_mean],
        }

    def _restore(self, saved: dict[str, Any]) -> int:
        job = self._job
        self._graphs.check(saved)
        # What the launcher believes that the job holds dates from before the skipped steps.
        job._launcher = job._launcher.after_skipping()
        self.effects.restore(saved)
        naming.count_jobs(saved.get("inner_jobs", 0))
        for output in job._outputs:
            output._restore(saved["outputs"], saved.get("starts", [output._start]))
        return int(saved["step"])


def _steps(job: JobCore, count: int | None, state: State, around: Surroundings) -> Iterator[int]:
    loop = _Loop(job, state, around)
    first = loop.enter(count)
    pacer, has_warned = _Pacer(job), False
    for step in itertools.count(first) if count is None else range(first, count):
        halts = step > first and halting.is_asked(job._native)
        if halts or (step > first and pacer.is_due(step) and not job._native.is_catching_up()):
            began_s = time.monotonic()
            if (obstacle := loop.save(step)) and not has_warned:
                has_warned = True
                consequence = "Until then, a driver that is run again must repeat these steps"
                warnings.warn(f"{obstacle}. {consequence}", stacklevel=2)
            pacer.on_point(step, began_s, loop.effects.waited_s)
        if halts:
            halting.halt(job._native)
        yield step
        job.end_iteration()
