"""Turns a call with positional arguments into a launch."""

from __future__ import annotations

import warnings
from collections import Counter
from collections.abc import Callable
from functools import lru_cache, partial
from numbers import Integral, Real
from typing import TYPE_CHECKING, Any, NamedTuple, TypeAlias

import numpy as np

from stencil import _native, _shipping
from stencil._watching import watch
from stencil.draws import Draws, Form
from stencil.errors import BadInput
from stencil.fields import Adapted, Field, TiledField, Use
from stencil.library import NativeKernel
from stencil.task import TASK, TaskMark
from stencil.values import Value

if TYPE_CHECKING:
    from stencil.topologies import Subset, Topology

Kernel: TypeAlias = Callable[..., Any] | NativeKernel
"""A Python function, a Numba function, or a function in a `Library`."""

_PREPARED_MAX = 4096
_VERSIONS_BEFORE_WARNING = 50


Argument: TypeAlias = Field | Use | Value | float | np.number[Any] | TaskMark | Draws


def write(field: Field | Use) -> Use:
    """Lets the kernel change `field`. A list arrives as a `List`, and messages as an `Outbox`."""
    use = _use(field, "write")
    if use.through is not None and not isinstance(use.field, TiledField):
        raise BadInput(f"halos of `{use.field.name}` are read-only; pass it to write() by itself")
    return Use(use.field, True, use.through)


def halo(field: Field | Use, through: Topology | None = None) -> Use:
    """Gives the kernel what its neighbours hold of `field`, as it was before the launch.

    A tiled field arrives padded with them, and with zeros for land and beyond closed edges. Any
    other arrives as a dict from neighbour to array; say `through` which grid or graph. Of
    messages, it holds those that were sent to this partition and that it has not yet received.
    """
    use = _use(field, "halo")
    if isinstance(through, Integral):
        raise BadInput(f"the depth of halos is the grid's; declare job.grid(..., halo={through})")
    through = through or use.field._topology
    if through is None:
        raise BadInput(f"say whose halos of `{use.field.name}` to read: halo(field, grid_or_graph)")
    padded = Use(use.field, False, through)
    return write(padded) if use.writes else padded


def _use(field: Field | Use, caller: str) -> Use:
    if isinstance(field, Field):
        return Use(field, False, None)
    if isinstance(field, Use):
        return field
    raise BadInput(f"{caller}() takes a field, not {type(field).__name__}")


class _Prepared(NamedTuple):
    launch: _native.Launch
    is_current: Callable[[], bool]


class Launcher:
    """Prepares each distinct launch once, so that repeating it costs a look-up."""

    def __init__(self, job: _native.Job) -> None:
        self._job = job
        self._prepared: dict[tuple[Any, ...], _Prepared] = {}
        self._versions: Counter[str] = Counter()
        self._shipped: set[int] = set()

    def launch(
        self, kernel: Kernel, arguments: tuple[Any, ...], reduce: Any, over: Subset | None
    ) -> list[_native.Value]:
        """Issues one launch, and returns its reduced values."""
        key: list[Any] = [kernel, reduce, over]
        params: list[Any] = []
        for argument in arguments:
            kind = _kind(type(argument))  # type: ignore[arg-type]
            if kind is Draws:
                key.append(argument.form)
                params += argument.seed, self._job.next_random_stream()
                continue
            key.append(kind or argument)
            if kind is Value:
                params.append(argument._operand())
            elif kind:
                params.append(kind(argument))
        prepared = self._prepared.get(tuple(key))
        if prepared is None or not prepared.is_current():
            if len(self._prepared) >= _PREPARED_MAX:
                self._prepared.clear()
            prepared = self._prepared[tuple(key)] = self._prepare(*key)
        return self._job.launch(prepared.launch, params)

    def _prepare(self, kernel: Kernel, reduce: Any, over: Subset | None, *kinds: Any) -> _Prepared:
        launch = _native.Launch([reduce] if isinstance(reduce, str) else list(reduce or ()))
        if over is not None:
            launch.over(over._handle)
        for kind in kinds:
            if isinstance(kind, Field | Use):
                use = _use(kind, "launch")
                use.field._bind(launch, use)
            elif isinstance(kind, Form):
                launch.random(kind.like._handle if kind.like else None, kind.is_normal)
            elif kind is TASK:
                launch.task()
            else:
                launch.param(integer=kind is int)
        if isinstance(kernel, NativeKernel):
            return _Prepared(launch, kernel._declare(self._job, launch))
        function = kernel.function if isinstance(kernel, Adapted) else kernel
        name = _name(function)
        self._job.declare(launch, name, self._serialise(name, kernel, function))
        return _Prepared(launch, watch(function))

    def _serialise(self, name: str, kernel: Callable[..., Any], function: Any) -> bytes:
        if not callable(function):
            raise BadInput(f"a kernel must be a function, not {type(function).__name__}")
        try:
            code = _shipping.dumps(kernel, function.func if type(function) is partial else function)
        except Exception as error:
            raise BadInput(f"cannot ship the kernel `{name}`: {error}") from error
        if hash(code) not in self._shipped:
            self._shipped.add(hash(code))
            self._versions[name] += 1
            if self._versions[name] == _VERSIONS_BEFORE_WARNING:
                advice = "is shipped again and again, which is slow; pass what changes as arguments"
                warnings.warn(f"the kernel `{name}` {advice}", stacklevel=5)
        return code


@lru_cache
def _kind(kind: type) -> Any:
    """What sort of parameter an argument of this type is, or None if it is no parameter."""
    if issubclass(kind, Field | Use | TaskMark):
        return None
    if kind is Draws:
        return Draws
    for parent, sort in ((Value, Value), (Integral, int), (np.bool_, int), (Real, float)):
        if issubclass(kind, parent):
            return sort
    raise BadInput(
        f"a launch takes fields, numbers, values and TASK, not {kind.__name__}; "
        "put data in a field, or bind it with functools.partial"
    )


def _name(function: Any) -> str:
    named = function.func if isinstance(function, partial) else function
    return str(getattr(named, "__name__", type(named).__name__))
