"""Reports a line of the script that keeps waiting for the workers while they have nothing queued.

Each such wait idles every core for a round trip through the controllers' log. The test counts waits
and uses no clock, so a small reference run gives the same advice as the real job.
"""

import sys

from stencil import _native
from stencil._capture.origin import users_frames

STALLS_MAX = 16
"""A line is reported once it has waited so often, with no whole iteration between two waits."""

AS_A_CONDITION = (
    "`if`, `while`, `and`, `or` and Python's own `min` and `max` wait for a value. np.minimum, "
    "np.maximum, `&`, `|`, job.when and job.repeat do not"
)
AS_A_NUMBER = (
    "Pass the value on as it is, without float() or math functions; arithmetic, np.sqrt and "
    "np.minimum do not wait. To print it, do so less often, or keep it and print it later"
)
AS_A_FETCH = "Fetch less often, use a reduction, or let the workers write job.output"

_streaks: dict[tuple[str, int], tuple[int, int]] = {}
"""For each line, the iteration of its latest wait, and how many it has made in a row."""


def begin_job() -> None:
    """Forgets the waits of earlier jobs, but not which lines have been reported."""
    for line in [line for line, (_, count) in _streaks.items() if count < STALLS_MAX]:
        del _streaks[line]


def note(job: _native.Job, advice: str) -> None:
    """Counts a wait against the script's current line. No line is reported twice."""
    if (frame := next(users_frames(), None)) is None:
        return
    line, iteration = (frame.f_code.co_filename, frame.f_lineno), job.iteration()
    latest, count = _streaks.get(line, (0, 0))
    count = count + 1 if count >= STALLS_MAX or 0 <= iteration - latest <= 1 else 1
    _streaks[line] = iteration, count
    if count == STALLS_MAX:
        problem = "this line waits for the workers in every step, and they then wait for the driver"
        # This is only advice, so it must not be a warning, which a script may make an error.
        print(f"{line[0]}:{line[1]}: {problem}. {advice}", file=sys.stderr)
