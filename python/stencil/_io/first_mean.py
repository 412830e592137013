"""Checks the default start of a first mean whose times are dates.

That is the date in their units, but a run may begin at any later one.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from math import isclose
from typing import Any

from stencil.errors import BadInput

_PACE_RATIO_MAX = 1.25
"""One sample for each month takes up to 31/28 times as long as the next."""
_UNITS = 1, 24, 60, 24 * 60, 3600, 24 * 3600
"""How many of a time step's units there may be in one of the times', or the reverse."""


@dataclass
class _Mean:
    count: int = 0
    weight: float = 0.0
    """The sum of the weights that were plain numbers."""
    values: list[Any] = field(default_factory=list)
    """The other weights, which only the workers knew."""
    end: Any = None


class FirstMean:
    """Compares the time that the first record's samples took with that of the second's."""

    def __init__(self, path: str, start_given_end: Callable[[float], float | None]) -> None:
        self._path, self._start_given_end = path, start_given_end
        self._ended: list[_Mean] = []
        self._open = _Mean()

    @property
    def has_both(self) -> bool:
        return len(self._ended) == 2

    def sample(self, weight: Any) -> None:
        """`weight` is a float or a value."""
        if not self.has_both:
            self._open.count += 1
            if isinstance(weight, float):
                self._open.weight += weight
            else:
                self._open.values.append(weight)

    def write(self, time: Any) -> None:
        """`time` is a float or a value."""
        if not self.has_both:
            self._open.end = time
            self._ended.append(self._open)
            self._open = _Mean()

    def judge(self, read: Callable[[Any], float | None]) -> bool:
        """Fails if the first mean cannot have begun at 0. Returns whether that is settled.

        `read` gives a value's number, or None if that would have to be waited for.
        """
        if not self.has_both:
            return False
        first, second = self._ended
        if not (first.values or all(isinstance(it.end, float) for it in self._ended)):
            # The workers choose the steps, and no weight says how long those were.
            return True
        numbers = []
        for each in reversed([first.end, second.end, *first.values, *second.values]):
            if (number := each if isinstance(each, float) else read(each)) is None:
                return False
            numbers.append(number)
        end, time, *weights = reversed(numbers)
        if self._start_given_end(end) is None:
            return True
        split = len(first.values)
        weight, later = first.weight + sum(weights[:split]), second.weight + sum(weights[split:])
        if first.values and not _is_duration(later, time - end):
            return True  # Such a weight, as a volume, says nothing of the steps.
        shares = first.count / second.count, weight / later if later else float("nan")
        # The periods of samples and records need not fit, so the first may have one fewer.
        slack = _PACE_RATIO_MAX * (first.count + 1) / first.count
        if all(0 < slack * it * (time - end) < end for it in shares):
            raise BadInput(
                f"the first mean in {self._path} begins at 0 by default, but at the pace of the "
                f"second its samples began at about {end - shares[1] * (time - end):.6g}; give "
                "job.output its time as start=, and overwrite=True unless that is 0"
            )
        return True


def _is_duration(weight: float, span: float) -> bool:
    pairs = (weight, span), (span, weight)
    return any(isclose(one, it * other, rel_tol=1e-4) for one, other in pairs for it in _UNITS)
