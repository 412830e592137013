"""Checks the default start of a first mean whose times are dates.

That is the date in their units, but a run may begin at any later one.
"""

from stencil.errors import BadInput

_PACE_RATIO_MAX = 1.25
"""One sample for each month takes up to 31/28 times as long as the next."""


class FirstMean:
    """Compares the time that the first record's samples took with that of the second's."""

    def __init__(self, path: str) -> None:
        self._path = path
        self._count, self._weight = 0, 0.0
        self._first: tuple[float, int, float] | None = None

    def sample(self, weight: float) -> None:
        """`weight` is NaN if only the workers know it."""
        self._count, self._weight = self._count + 1, self._weight + weight

    def write(self, time: float) -> bool:
        """Fails if the first mean cannot have begun at 0. Returns whether that is settled."""
        if self._first is None:
            self._first, self._count, self._weight = (time, self._count, self._weight), 0, 0.0
            return False
        end, count, weight = self._first
        shares = count / self._count, weight / self._weight if self._weight else float("nan")
        if all(0 < _PACE_RATIO_MAX * it * (time - end) < end for it in shares):
            raise BadInput(
                f"the first mean in {self._path} begins at 0 by default, but at the pace of the "
                f"second its samples began at about {end - shares[1] * (time - end):.6g}; give "
                "job.output its time as start=, and overwrite=True unless that is 0"
            )
        return True
