"""Reduced values, and arithmetic on them."""

from __future__ import annotations

import math
import operator
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from numbers import Integral, Real
from typing import Any, NoReturn

import numpy as np
from numpy.lib.mixins import NDArrayOperatorsMixin

from stencil import _native
from stencil._capture.platform import compares_machines
from stencil._driver.notebook import Described
from stencil._lints import aliases, stalls
from stencil.errors import BadInput, Error
from stencil.task import Array

ITEMS_MAX = 10_000
"""The most bins of a reduction, or items of an array in a launch. Each goes through the log."""

made_in_loops: dict[_native.Job, list[Value]] = {}
"""For each job that is in a `for` loop over `Job.repeat`, the values that were made there."""


class Value(Described):
    """A number that the workers will have: a boolean, an exact integer, or a float.

    Passing it to a launch, comparing it or computing with it costs the driver no wait. Nor do
    NumPy's `minimum`, `maximum`, `clip`, `sqrt`, `square`, `abs`, `floor`, `ceil`, `isnan`,
    `isinf`, `isfinite` and logical functions. `float()`, `if`, `while`, Python's `min` and `max`,
    formatting, `round`, `//`, `%`, most powers and other NumPy functions wait for it.

    Types follow NumPy. Arithmetic on integers gives an integer, except for `/`, and one that
    outgrows 64 bits can be read only as a float. Comparisons give booleans. For two of those, `&`,
    `|`, `+` and `*` are logical, and so is `~`; with an integer, a boolean counts as 0 or 1.
    """

    __slots__ = ("_handle", "_job", "_place", "_refusal", "_seen")
    __hash__ = None  # type: ignore[assignment]

    def __init__(self, job: _native.Job, handle: _native.Value) -> None:
        self._handle = handle
        self._begin(job)

    def _begin(self, job: _native.Job) -> None:
        self._job = job
        self._seen: float | None = None
        self._refusal: str | None = None
        """If it may not be used, the reason."""
        self._place = -1
        """Its index in `made_in_loops`, while it is there."""
        if (made := made_in_loops.get(job)) is not None:
            self._place = len(made)
            made.append(self)

    @staticmethod
    def _from_saved(job: _native.Job, saved: _native.Value | float) -> Value:
        """A value from a restart point. One that came with an export is a plain number by now."""
        handle = job.compute("copy", saved, saved) if isinstance(saved, int | float) else saved
        return Value(job, handle)

    def _operand(self) -> _native.Value:
        if self._refusal:
            raise BadInput(self._refusal)
        return self._handle

    def _compute(self, arithmetic: str, first: Value | float, second: Value | float) -> Value:
        if isinstance(second, Vector):
            return NotImplemented  # type: ignore[no-any-return]
        return Value(self._job, self._job.compute(arithmetic, operand(first), operand(second)))

    def _read(self, advice: str) -> tuple[float, bool]:
        handle = self._operand()
        if self._job.would_stall(handle):
            stalls.note(self._job, advice)
        self._seen, has_overflowed = self._job.read(handle)
        return self._seen, has_overflowed

    def _number(self, advice: str = stalls.AS_A_NUMBER) -> float:
        number, has_overflowed = self._read(advice)
        if has_overflowed:
            raise BadInput(
                "this value comes from an integer that has overflowed 64 bits, so it is not "
                "known exactly; take float() of it, or multiply it by 1.0"
            )
        return number

    def __float__(self) -> float:
        return float(self._read(stalls.AS_A_NUMBER)[0])

    def __int__(self) -> int:
        return int(self._number())

    def __index__(self) -> int:
        return int(operator.index(self._number()))  # type: ignore[arg-type]

    def __round__(self, digits: int | None = None) -> float:
        return round(self._number(), digits)

    def __floor__(self) -> int:
        return math.floor(self._number())

    def __ceil__(self) -> int:
        return math.ceil(self._number())

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> Array:
        return np.array(self._number(), dtype)

    def __array_function__(self, function: Any, _: Any, arguments: Any, options: Any) -> Any:
        """NumPy's other functions wait for the value too, if they need its number."""
        if function in (np.ndim, np.shape):
            return function(0)
        plain = getattr(function, "_implementation", function)
        if function is np.clip:
            return plain(*arguments, **options)
        known = {name: _awaited(it) for name, it in options.items()}
        return plain(*map(_awaited, arguments), **known)

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *inputs: Any, **options: Any) -> Any:
        """NumPy's functions wait for the value, unless the workers can compute them."""
        if any(isinstance(each, Vector) for each in inputs):
            return NotImplemented
        are_numbers = all(isinstance(each, Value | Real | np.bool_) for each in inputs)
        if method == "__call__" and are_numbers and not options:
            plain = [each.item() if isinstance(each, np.generic) else each for each in inputs]
            # The workers have no narrow types, such as float32, in which NumPy would give these.
            are_wide = all(getattr(each, "dtype", float) in (float, int, bool) for each in inputs)
            if are_wide and ufunc in _WITHOUT_WAITING_IF_WIDE:
                return self._compute(ufunc.__name__, plain[0], plain[-1])
            if ufunc in _WITHOUT_WAITING:
                return _WITHOUT_WAITING[ufunc](*plain)
        return getattr(ufunc, method)(*map(_awaited, inputs), **options)

    def __bool__(self) -> bool:
        return self._number(stalls.AS_A_CONDITION) != 0

    def __format__(self, spec: str) -> str:
        is_for_floats = "." in spec or spec.endswith(tuple("eEfFgG%"))
        return format(float(self) if is_for_floats else self._number(), spec)

    def __str__(self) -> str:
        return str(self._number())

    def _facts(self) -> dict[str, object]:
        """It does not wait, since loggers and debuggers call `repr` unasked."""
        return {"number": "not read yet" if self._seen is None else self._seen}

    def _repr_pretty_(self, printer: Any, is_cycle: bool) -> None:
        """IPython calls this before `_repr_html_`. A value that a cell shows is waited for."""
        with suppress(Error):
            float(self)
        printer.text(repr(self))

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

    def __pow__(self, other: Value | float) -> Any:
        if (type(other) is int and other == 2) or (type(other) is float and other == 0.5):
            # A worker whose C library gives other powers than the driver's is left out of the job.
            library = self._job.pow_fingerprint() if compares_machines() else 0
            return self._compute("power_two" if other == 2 else "power_half", self, library)
        return self._number() ** _awaited(other)

    def __rpow__(self, other: float) -> Any:
        return other ** self._number()

    def __floordiv__(self, other: Value | float) -> Any:
        return self._number() // _awaited(other)

    def __rfloordiv__(self, other: float) -> float:
        return other // self._number()

    def __mod__(self, other: Value | float) -> Any:
        return self._number() % _awaited(other)

    def __rmod__(self, other: float) -> float:
        return other % self._number()

    def __pos__(self) -> Value:
        return self * 1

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

    def clip(self, min: Any = None, max: Any = None, out: Any = None) -> Any:
        """The nearest number from `min` to `max`. `np.clip` calls this, and so does not wait."""
        if out is not None:
            return np.clip(self._number(), min, max, out)
        clipped: Any = self
        # On a tie these give their second argument, and `np.clip` gives the number itself.
        clipped = clipped if min is None else np.maximum(min, clipped)
        return clipped if max is None else np.minimum(max, clipped)

    def __lt__(self, other: Value | float) -> Value:
        return self._compute("less", self, other)

    def __le__(self, other: Value | float) -> Value:
        return self._compute("less_or_equal", self, other)

    def __gt__(self, other: Value | float) -> Value:
        return self._compute("less", other, self)

    def __ge__(self, other: Value | float) -> Value:
        return self._compute("less_or_equal", other, self)

    def __eq__(self, other: Value | float) -> Value:  # type: ignore[override]
        return self._compute("equal", self, other)

    def __ne__(self, other: Value | float) -> Value:  # type: ignore[override]
        return ~(self == other)

    def __invert__(self) -> Value:
        return self._compute("not", self, self)

    def __and__(self, other: Value | int) -> Value:
        return self._compute("and", self, other)

    def __or__(self, other: Value | int) -> Value:
        return self._compute("or", self, other)

    __rand__ = __and__
    __ror__ = __or__


_WITHOUT_WAITING_IF_WIDE = np.minimum, np.maximum, np.floor, np.ceil
_WITHOUT_WAITING: dict[np.ufunc, Any] = {
    np.add: operator.add,
    np.subtract: operator.sub,
    np.multiply: operator.mul,
    np.divide: operator.truediv,
    np.absolute: abs,
    np.fabs: lambda value: abs(value * 1.0),
    np.negative: operator.neg,
    np.positive: operator.pos,
    np.square: lambda value: value * value,
    np.sqrt: Value.sqrt,
    np.isnan: lambda value: value * 1.0 != value * 1.0,
    np.isinf: lambda value: abs(value) == math.inf,
    np.isfinite: lambda value: abs(value) < math.inf,
    np.logical_and: lambda first, second: (first != 0) & (second != 0),
    np.logical_or: lambda first, second: (first != 0) | (second != 0),
    np.logical_not: lambda value: value == 0,
    np.less: operator.lt,
    np.less_equal: operator.le,
    np.greater: operator.gt,
    np.greater_equal: operator.ge,
    np.equal: operator.eq,
    np.not_equal: operator.ne,
    np.bitwise_and: operator.and_,
    np.bitwise_or: operator.or_,
    np.invert: operator.invert,
}


def _widened(item: Any) -> Any:
    """`item` as NumPy would promote it beside a vector, whose items have 64 bits."""
    if isinstance(item, np.generic | np.ndarray) and item.dtype.kind in "iufc":
        return item.astype(np.promote_types(item.dtype, np.int64))[()]
    return item


def _awaited(value: Any) -> Any:
    return value._number() if isinstance(value, Value) else value


class Variable(Value):
    """A value that can be set again, to carry it from round to round, or out of a branch.

    `+=`, `-=`, `*=` and `/=` set it too.
    """

    __slots__ = ("_variable", "_was_set")

    def __init__(self, job: _native.Job, initial: Value | float) -> None:
        self._variable, self._was_set = job.variable(operand(initial)), False
        self._begin(job)

    def _operand(self) -> _native.Value:
        if self._refusal:
            raise BadInput(self._refusal)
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
        if mistake := self._refusal or aliases.mistake(self, self._was_set):
            raise BadInput(mistake)
        self._job.assign(self._variable, operand(value))
        self._was_set, self._seen = True, None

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


class Withdrawn(Value):
    """Takes the place of a notebook's variable whose value is not known, and refuses every use."""

    __slots__ = ()

    def __init__(self, job: _native.Job, why: str) -> None:
        self._job, self._refusal = job, why

    def __reduce__(self) -> NoReturn:
        raise BadInput(self._refusal)

    def __getattr__(self, name: str) -> NoReturn:
        raise AttributeError(name) if name[0] == "_" else BadInput(self._refusal)

    def _facts(self) -> dict[str, object]:
        return {"why": self._refusal}


@dataclass(frozen=True)
class Bins:
    """As `reduce=`, makes a launch return a `Vector` of `count` sums, minima or maxima.

    A Python kernel returns a pair: its terms, and the bin of each, counted from 0. The two are
    broadcast together, so `return heat, np.arange(levels)` gives a total for each level.
    """

    count: int
    reduce: str = "sum"

    def __post_init__(self) -> None:
        if not isinstance(self.count, Integral) or not 0 < self.count <= ITEMS_MAX:
            raise BadInput(f"a reduction has from 1 to {ITEMS_MAX:,} bins, not {self.count!r}")


class Vector(NDArrayOperatorsMixin, Described):
    """A row of values, such as the result of a reduction with `Bins`.

    Indexing it, and computing with it item by item, wait only where they would for a `Value`.
    Nor does passing it to a launch, whose kernel gets an array of float64.
    """

    def __init__(self, items: Iterable[Value | float]) -> None:
        self._items = tuple(items)

    def __len__(self) -> int:
        return len(self._items)

    def __iter__(self) -> Iterator[Any]:
        return iter(self._items)

    def __getitem__(self, index: int | slice) -> Any:
        return Vector(self._items[index]) if isinstance(index, slice) else self._items[index]

    def __bool__(self) -> bool:
        return bool(self.fetch())

    def __str__(self) -> str:
        return str(self.fetch())

    def _facts(self) -> dict[str, object]:
        return {"length": len(self)}

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> Array:
        return np.asarray(self.fetch(), dtype)

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *inputs: Any, **options: Any) -> Any:
        if any(isinstance(each, Vector) for each in options.get("out", ())):
            raise BadInput("a vector cannot be changed in place; write `a = a + b`")
        shapes = {(len(each),) if isinstance(each, Vector) else np.shape(each) for each in inputs}
        is_by_item = method == "__call__" and ufunc.nout == 1 and not (options or ufunc.signature)
        has_mask = any(np.ma.is_masked(it) for it in inputs if isinstance(it, np.ndarray))
        known = (each.fetch() if isinstance(each, Vector) else each for each in inputs)
        if has_mask or not is_by_item or shapes - {(), (len(self),)}:
            return getattr(ufunc, method)(*known, **options)
        if ufunc not in _WITHOUT_WAITING and ufunc not in _WITHOUT_WAITING_IF_WIDE:
            # NumPy chooses the types for a lone Python number otherwise than for an array.
            return Vector(ufunc(*known))
        rows = (it if isinstance(it, Vector) or np.ndim(it) else [it] * len(self) for it in inputs)
        return Vector(map(ufunc, *(map(_widened, row) for row in rows)))

    def fetch(self) -> Array:
        """Waits for the values, and returns them."""
        return np.array([_awaited(each) for each in self._items])


def operand(value: Any) -> _native.Value | float:
    """`value` as the native half takes it."""
    if isinstance(value, Value):
        return value._operand()
    if isinstance(value, bool | np.bool_):
        return bool(value)
    if isinstance(value, Integral):
        return int(value)
    if isinstance(value, Real):
        return float(value)
    raise BadInput(f"expected a number or a value, not {type(value).__name__}")
