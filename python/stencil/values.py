"""Reduced values, arithmetic on them, and loops that run on the workers."""

from __future__ import annotations

import sys
from contextlib import suppress
from numbers import Integral, Real
from types import TracebackType
from typing import Any, NoReturn

import numpy as np

from stencil import _native
from stencil._rebinding import Bindings
from stencil.errors import BadInput, Error


class Value:
    """A number that the workers will have: an exact integer, or a float.

    Passing it to a launch, comparing it or computing with it costs the driver no wait. `float()`,
    `if`, `while` and formatting wait for it. As in Python, arithmetic on integers gives an integer,
    except for `/`. One that outgrows 64 bits can be read only as a float.
    """

    __slots__ = ("_handle", "_is_condition", "_job", "_uses")
    __array_ufunc__ = None
    __hash__ = None  # type: ignore[assignment]

    def __init__(self, job: _native.Job, handle: _native.Value) -> None:
        self._job, self._handle = job, handle
        self._is_condition, self._uses = False, 0

    @staticmethod
    def _from_saved(job: _native.Job, saved: _native.Value | float, is_condition: bool) -> Value:
        """A value from a restart point. One that came with an export is a plain number by now."""
        handle = job.compute("copy", saved, saved) if isinstance(saved, int | float) else saved
        value = Value(job, handle)
        value._is_condition = is_condition
        return value

    def _operand(self) -> _native.Value:
        self._uses += 1
        return self._handle

    def _compute(self, arithmetic: str, first: Value | float, second: Value | float) -> Value:
        return Value(self._job, self._job.compute(arithmetic, operand(first), operand(second)))

    def _test(self, arithmetic: str, first: Value | float, second: Value | float) -> Value:
        condition = self._compute(arithmetic, first, second)
        condition._is_condition = True
        return condition

    def _join(self, arithmetic: str, other: Value | int) -> Value:
        """Bitwise for two integers, as in Python, but logical if either is a condition."""
        if self._is_condition or _is_condition(other):
            first, second = (each if _is_condition(each) else each != 0 for each in (self, other))
            return self._test(arithmetic, first, second)
        return self._compute(arithmetic, self, other)

    def _number(self) -> float:
        nearest, exact, has_overflowed = self._job.read(self._operand())
        if has_overflowed:
            raise BadInput(
                "this value comes from an integer that has overflowed 64 bits, so it is not "
                "known exactly; take float() of it, or multiply it by 1.0"
            )
        return nearest if exact is None else exact

    def __float__(self) -> float:
        return self._job.read(self._operand())[0]

    def __int__(self) -> int:
        return int(self._number())

    def __bool__(self) -> bool:
        return self._number() != 0

    def __format__(self, spec: str) -> str:
        is_for_floats = "." in spec or spec.endswith(tuple("eEfFgG%"))
        return format(float(self) if is_for_floats else self._number(), spec)

    def __str__(self) -> str:
        return str(self._number())

    def __reduce__(self) -> NoReturn:
        raise TypeError("it uses a value from outside; pass the value as an argument")

    def __add__(self, other: Value | float) -> Value:
        return self._compute("add", self, other)

    def __sub__(self, other: Value | float) -> Value:
        return self._compute("subtract", self, other)

    def __rsub__(self, other: float) -> Value:
        return self._compute("subtract", other, self)

    def __mul__(self, other: Value | float) -> Value:
        return self._compute("multiply", self, other)

    def __truediv__(self, other: Value | float) -> Value:
        return self._compute("divide", self, other)

    def __rtruediv__(self, other: float) -> Value:
        return self._compute("divide", other, self)

    __radd__ = __add__
    __rmul__ = __mul__

    def __neg__(self) -> Value:
        return self * -1

    def __abs__(self) -> Value:
        return self._compute("abs", self, self)

    def sqrt(self) -> Value:
        """The square root."""
        return self._compute("sqrt", self, self)

    def min(self, other: Value | float) -> Value:
        """The smaller of the two. Unlike Python's `min`, it does not wait."""
        return self._compute("min", self, other)

    def max(self, other: Value | float) -> Value:
        """The larger of the two. Unlike Python's `max`, it does not wait."""
        return self._compute("max", self, other)

    def __lt__(self, other: Value | float) -> Value:
        return self._test("less", self, other)

    def __le__(self, other: Value | float) -> Value:
        return self._test("less_or_equal", self, other)

    def __gt__(self, other: Value | float) -> Value:
        return self._test("less", other, self)

    def __ge__(self, other: Value | float) -> Value:
        return self._test("less_or_equal", other, self)

    def __eq__(self, other: Value | float) -> Value:  # type: ignore[override]
        return self._test("equal", self, other)

    def __ne__(self, other: Value | float) -> Value:  # type: ignore[override]
        return ~(self == other)

    def __invert__(self) -> Value:
        return self == 0.0

    def __and__(self, other: Value | int) -> Value:
        return self._join("and", other)

    def __or__(self, other: Value | int) -> Value:
        return self._join("or", other)

    __rand__ = __and__
    __ror__ = __or__


class Variable(Value):
    """A value that can be set again, to carry it from one round of a loop to the next.

    `+=`, `-=`, `*=` and `/=` set it too.
    """

    __slots__ = ("_variable",)

    def __init__(self, job: _native.Job, initial: Value | float) -> None:
        self._job, self._variable = job, job.variable(operand(initial))
        self._is_condition, self._uses = False, 0

    def _operand(self) -> _native.Value:
        self._uses += 1
        return self._job.get(self._variable)

    def _peek(self) -> Value | float:
        """What it holds now. Unlike `get`, this adds nothing to the job."""
        held = self._job.peek(self._variable)
        return held if isinstance(held, int | float) else Value(self._job, held)

    def get(self) -> Value:
        """What it holds now. A later `set` does not change that."""
        return Value(self._job, self._operand())

    def set(self, value: Value | float) -> None:
        """Makes it hold `value` from here on."""
        self._job.assign(self._variable, operand(value))

    def __iadd__(self, other: Value | float) -> Variable:
        self.set(self + other)
        return self

    def __isub__(self, other: Value | float) -> Variable:
        self.set(self - other)
        return self

    def __imul__(self, other: Value | float) -> Variable:
        self.set(self * other)
        return self

    def __itruediv__(self, other: Value | float) -> Variable:
        self.set(self / other)
        return self


class Loop:
    """A loop that runs on the workers; see `Job.repeat`."""

    def __init__(self, job: _native.Job, max_rounds: int) -> None:
        if not 0 < max_rounds < 2**32:
            raise BadInput(f"max_rounds must be from 1 to 2**32 - 1, not {max_rounds}")
        self._job, self._max_rounds = job, max_rounds
        self._done: _native.Value | float | None = None

    def until(self, done: Value) -> None:
        """Makes this round the last if `done` is true. The round still runs to its end."""
        if not isinstance(done, Value):
            raise BadInput(
                "until needs a value, such as `residual < 1e-9`, and was given a constant"
            )
        if self._done is not None:
            raise BadInput("a loop has one until; join conditions with | or &")
        self._done = operand(done)

    def __enter__(self) -> Loop:
        self._bindings = Bindings(sys._getframe(1), Value)
        self._job.begin_repeat()
        return self

    def __exit__(
        self, kind: type[BaseException] | None, error: object, frames: TracebackType | None
    ) -> None:
        rebound = self._bindings.rebound() if kind is None else None
        del self._bindings
        if kind is None and self._done is not None and not rebound:
            self._job.end_repeat(self._done, self._max_rounds)
            return
        # A driver that catches the error must find itself outside the loop.
        with suppress(Error):
            self._job.end_repeat(1.0, 1)
        if rebound:
            raise BadInput(rebound)
        if kind is None:
            raise BadInput("the loop never calls until, so it could never end")


def _is_condition(value: object) -> bool:
    return value._is_condition if isinstance(value, Value) else isinstance(value, bool | np.bool_)


def operand(value: Any) -> _native.Value | float:
    """`value` as the native half takes it."""
    if isinstance(value, Value):
        return value._operand()
    if isinstance(value, Integral | np.bool_):
        return int(value)
    if isinstance(value, Real):
        return float(value)
    raise BadInput(f"expected a number or a value, not {type(value).__name__}")
