"""Decides whether a kernel may change what it has captured.

Plain Python would carry such a change from tile to tile, and back to the driver. A cluster cannot,
so the change is allowed only if it is a scratch buffer or a cache. That means that no other code
reads it, that it is no counter or flag, and that a task gives the same results with it as without.
"""

import copy
import functools
import gc
import random
import sys
import time
from collections.abc import Iterable, Iterator, Sized
from contextlib import suppress
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any, NoReturn

import numpy as np
from numpy.random import SeedSequence

from stencil._capture.guards import Guards, class_scope, is_cache, is_flat, is_plain, root, slots
from stencil._capture.origin import SHIPPED, is_users_class
from stencil._capture.restoring import ARRAY_LABEL, Withheld
from stencil._hosting.reruns import Budget
from stencil._shipping.pickler import IMMUTABLE, is_compiled
from stencil.errors import BadInput

_UNSET = object()
_NUMBERS = (int, float, complex, np.number, np.bool_)
_STATELESS = (
    *(str, bytes, tuple, frozenset, CodeType, Withheld, functools.partial, property),
    *(classmethod, staticmethod, functools.cached_property, *IMMUTABLE),
)
_GENERATORS = (np.random.BitGenerator, SeedSequence, random.Random)
_READ_ON_DEMAND = ("xarray.backends", "xarray.core.indexing", "xarray.coding")
"""The modules of objects that open files and keep what they have read."""
_QUICK_BYTES = 64 << 10

_KEEP_STATE = "keep state in a field, return results with reduce=, or make the variable local"
_DRAW_NUMBERS = (
    "to draw random numbers, launch with the argument `stencil.random(seed)`, which gives each "
    "task a generator of its own"
)


class Watch:
    """Notices changes to the objects of a loaded kernel."""

    def __init__(
        self,
        objects: list[Any],
        exposed: tuple[str, ...],
        shared: Any,
        arrays: dict[str, Any],
        tallies: tuple[str, ...],
    ) -> None:
        self._tallies = tallies
        self._objects, self._exposed, self._shared = objects, set(exposed), shared
        self._quick, self._slow = Guards(), Guards()
        self._slow_budget: Budget | None = None
        # Each variable's name, its dictionary or cell or object, and its first value.
        self._variables: list[tuple[str, Any, Any]] = []
        self._variables += [(label, arrays, array) for label, array in arrays.items()]
        self._containers: list[tuple[Any, Any]] = []
        self._labels: dict[int, Any] = {}
        self.changed: list[Any] = []
        """The objects that have been seen to change."""
        # Reading a library's object, such as a DataFrame, may fill its caches.
        library = (each for each in objects if not _has_variables(type(each)))
        states = [
            each if type(each) is dict else vars(each)
            for each in library
            if type(each) is dict or (is_plain(type(each)) and type(each).__dictoffset__)
        ]
        caches = {id(state[key]) for state in states for key in state if is_cache(key)}
        lazy = (each for each in objects if type(each).__module__.startswith(_READ_ON_DEMAND))
        caches |= {id(p) for each in lazy for p in _parts(each) if type(p) is not np.ndarray}
        objects = [each for each in objects if id(each) not in caches]
        for thing in (*objects, vars(np.random)["get_bit_generator"](), vars(random)["_inst"]):
            self._watch(thing)
        self.holds = self._quick.hold
        """Whether nothing has changed that can be checked quickly."""
        self.is_quick = self._slow_budget is None
        """Whether that is everything."""

    def sees_new_change(self, task_s: float) -> bool:
        """Whether an object has changed that had not before, after a task that took so long."""
        holds, budget = self._quick.hold(), self._slow_budget
        if holds and budget and budget.allows(task_s):
            started = time.monotonic()
            holds = self._slow.hold()
            budget.spend(started)
        if not holds:
            self.changed += self._quick.take_broken() + self._slow.take_broken()
        return not holds

    def extent(self) -> list[Any]:
        """The sizes of the changed containers, and the contents of the changed arrays."""
        sized = [each for each in self.changed if isinstance(each, Sized)]
        return [each.tobytes() if type(each) is np.ndarray else len(each) for each in sized]

    def leftovers(self, names: Iterable[str]) -> dict[str, Any]:
        """What is now in those of the variables `names` that the kernel has changed."""
        changed = {name for thing in self.changed for name in self._names(thing)}
        found = {}
        for name, owner, before in self._variables:
            if name in names and ((now := _value(owner, name)) is not before or name in changed):
                found[name] = now
        return found

    def overwrite(self, leftovers: dict[str, Any]) -> None:
        """Gives the kernel what another has left in variables of the same names."""
        for name, owner, own in self._variables:
            if name not in leftovers:
                continue
            left = copy.deepcopy(leftovers[name])
            if type(own) is type(left) is np.ndarray and own.shape == left.shape:
                own[...] = left
            elif type(owner) is dict:
                owner[name] = left
            else:
                object.__setattr__(
                    owner, "cell_contents" if type(owner) is CellType else name, left
                )

    def _slow_guards(self) -> Guards:
        self._slow_budget = self._slow_budget or Budget()
        return self._slow

    def _watch(self, thing: Any) -> None:
        kind = type(thing)
        if kind is dict or kind is list or kind is set:
            self._quick.items(thing)
            self._containers.append((thing, thing.copy()))
        elif kind is np.ndarray and is_flat(thing):
            (self._quick if thing.nbytes <= _QUICK_BYTES else self._slow_guards()).memory(thing)
        elif isinstance(thing, np.random.BitGenerator | random.Random):
            self._quick.inline_state(thing)
        elif isinstance(thing, SeedSequence):
            self._quick.returns(thing, lambda: thing.n_children_spawned, thing.n_children_spawned)
        elif kind is FunctionType:
            if SHIPPED in thing.__globals__:
                self._scope(vars(thing))
                cells = thing.__closure__ or ()
                for name, cell in zip(thing.__code__.co_freevars, cells, strict=True):
                    self._quick.cell(cell)
                    self._variables.append((name, cell, _value(cell, name)))
        elif isinstance(thing, ModuleType):
            if SHIPPED in vars(thing):
                self._scope(vars(thing))
        elif isinstance(thing, type):
            if is_users_class(thing):
                self._scope(class_scope(thing))
        elif kind is CellType or kind is Withheld or isinstance(thing, _STATELESS):
            pass
        elif is_plain(kind):
            self._instance(thing)
        elif not is_compiled(thing) and (kind is not np.ndarray or thing.dtype.hasobject):
            self._opaque(thing)

    def _scope(self, scope: dict[str, Any]) -> None:
        self._quick.keys(scope)
        for name, value in scope.items():
            self._quick.entry(scope, name)
            self._variables.append((name, scope, value))

    def _instance(self, thing: Any) -> None:
        if not _has_variables(type(thing)):
            return self._quick.instance(thing)
        self._quick.attributes(thing, *slots(type(thing)))
        self._variables += [(name, thing, _value(thing, name)) for name in slots(type(thing))]
        if type(thing).__dictoffset__:
            self._scope(vars(thing))

    def _opaque(self, thing: Any) -> None:
        # A NumPy generator's state is in its bit generator, which is watched by itself.
        if not isinstance(thing, np.random.Generator | np.random.RandomState):
            with suppress(TypeError):
                self._slow_guards().reduced(thing, may_fill_caches=True)
        if is_users_class(type(thing)):
            if type(thing).__dictoffset__:
                self._scope(vars(thing))
        elif type(thing).__module__.partition(".")[0] not in {"numpy", *sys.stdlib_module_names}:
            self._labels[id(thing)] = _labels(thing)

    def refuse_state(self) -> None:
        """Refuses a change that is state whatever a second run would show."""
        for name, owner, before in self._variables:
            now = _value(owner, name)
            if now is not before and _differs(before, now):
                if name in self._exposed:
                    _refuse(f"assigned to `{name}`, which other code reads too")
                if isinstance(before, _NUMBERS) and name not in self._tallies:
                    _refuse(f"changed `{name}` from {before} to {now}")
        for container, before in self._containers:
            keys = (
                before
                if type(before) is dict
                else range(len(before))
                if type(before) is list
                else ()
            )
            if len(container) >= len(before):
                for key in keys:
                    now = container.get(key) if type(before) is dict else container[key]
                    if isinstance(before[key], _NUMBERS) and _differs(before[key], now):
                        _refuse(f"changed an item of {self._describe([container])}")
        for thing in self.changed:
            if not self._is_attributes(thing) and not self._is_rearranged(thing):
                read = self._names(thing) & self._exposed
                read |= {name for name, given in self._shared if _holds(given, thing)}
                if read and isinstance(thing, _GENERATORS):
                    self.refuse_carrying()
                if read:
                    _refuse(f"changed `{min(read)}`, which other code reads too")

    def refuse_reading(self, name: str, writer: str) -> NoReturn:
        """Refuses a kernel whose results depend on what the kernel `writer` left in a variable."""
        values = [value for each, _, value in self._variables if each == name]
        where = self._describe(values) if name.startswith(ARRAY_LABEL) else f"`{name}`"
        _refuse(f"reads what the kernel `{writer}` has put in {where}")

    def refuse_carrying(self) -> NoReturn:
        """Refuses a kernel whose results depend on its earlier tasks."""
        if drawn := [thing for thing in self.changed if isinstance(thing, _GENERATORS)]:
            name = self._describe(drawn, "of `np.random` or `random`")
            _refuse(f"draws from the shared generator {name}", _DRAW_NUMBERS)
        if not self.changed:
            what = "gives other results when it is called again, through a generator or a cache"
            _refuse(what, f"{_KEEP_STATE}; {_DRAW_NUMBERS}")
        _refuse(f"carries state from task to task in {self._describe(self.changed)}")

    def _describe(self, changed: list[Any], nameless: str = "something that it captured") -> str:
        names = {name for thing in changed for name in self._names(thing)}
        names |= {name for name, owner, was in self._variables if _value(owner, name) is not was}
        names = {name for name in names if not str(name).startswith(ARRAY_LABEL)}
        return ", ".join(f"`{name}`" for name in sorted(names)[:3]) or nameless

    def _is_rearranged(self, thing: Any) -> bool:
        """Whether `thing` is a library's object with the same labels as before.

        Such objects rearrange themselves as they are read. Their arrays are watched apart.
        """
        return id(thing) in self._labels and self._labels[id(thing)] == _labels(thing)

    def _is_attributes(self, thing: Any) -> bool:
        """Whether `thing` holds attributes, which are judged by their own names."""
        return any(thing is owner for _, owner, _ in self._variables) or any(
            type(each).__dictoffset__ and is_plain(type(each)) and vars(each) is thing
            for each in self._objects
        )

    def _names(self, thing: Any) -> set[str]:
        return {name for name, _, value in self._variables if _holds(value, thing)}


def _labels(thing: Any) -> Any:
    """The shape and the column names of an array or table, as far as it has them."""
    with suppress(Exception):
        return getattr(thing, "shape", None), [*getattr(thing, "columns", ())]
    return None


def _has_variables(kind: type) -> bool:
    """Whether the attributes of its instances are the user's own variables."""
    return is_users_class(kind) or kind.__module__ in ("types", "argparse")


def _value(owner: Any, name: str) -> Any:
    if type(owner) is dict:
        return owner.get(name, _UNSET)
    try:
        return owner.cell_contents if type(owner) is CellType else getattr(owner, name, _UNSET)
    except ValueError:
        return _UNSET


def _differs(before: Any, now: Any) -> bool:
    return not (isinstance(before, _NUMBERS) and isinstance(now, _NUMBERS) and before == now)


def _holds(holder: Any, thing: Any) -> bool:
    """Whether `thing` is `holder` or part of it, with no variable of the user's in between."""
    wanted = root(thing) if type(thing) is np.ndarray else thing
    return any(part is wanted for part in _parts(holder))


def _parts(holder: Any) -> Iterator[Any]:
    pending, seen = [holder], set()
    while pending:
        part = pending.pop()
        kind = type(part)
        if (
            id(part) in seen
            or kind is Withheld
            or issubclass(kind, type | ModuleType | FunctionType)
        ):
            continue
        seen.add(id(part))
        yield root(part) if issubclass(kind, np.ndarray) else part
        if not (is_plain(kind) and _has_variables(kind)):
            pending += gc.get_referents(part)


def _refuse(what: str, fix: str = _KEEP_STATE) -> NoReturn:
    raise BadInput(
        f"it {what}. Each process has its own copy of what a kernel captures, so no change reaches "
        f"other tiles or the driver; {fix}"
    )
