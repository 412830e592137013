"""Refuses a kernel that changes what it has captured, unless that is declared to be scratch.

Plain Python would carry such a change from tile to tile and back to the driver, and a cluster
cannot (`docs/kernel-contract.md`, rule 2). The objects of a loaded snapshot get the same guards as
they have in the driver, and those are tested after each task.
"""

import functools
import gc
import inspect
import random
import sys
from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple, NoReturn

import numpy as np
from numpy.random import SeedSequence

from stencil._capture.datasets import is_read_on_demand
from stencil._capture.guards import (
    CACHED_FUNCTION,
    IMMUTABLE,
    Guards,
    are_equal,
    attributes,
    class_scope,
    copy_of,
    is_cache,
    is_compiled,
    is_flat,
    is_plain,
    root,
    slots,
)
from stencil._capture.origin import SHIPPED, is_users_class
from stencil._capture.restoring import Withheld
from stencil._capture.scratch import EVERY_VARIABLE
from stencil.errors import BadInput

_UNSET = object()
_SCALARS = (int, float, complex, str, bytes, np.generic)
_STATELESS = (
    *(str, bytes, tuple, frozenset, CodeType, CellType, Withheld, functools.partial, property),
    *(classmethod, staticmethod, functools.cached_property, *IMMUTABLE),
)
_IMMUTABLE_MODULES = (
    "pathlib.",
    "logging.",
    "jaxlib.",
    "pandas.core.indexes.",
    "pandas.core.arrays.",
)
"""The objects of these modules need no guards: they are values, or only wrap arrays."""
_GENERATORS = (np.random.BitGenerator, SeedSequence, random.Random)
_COMPARED_BYTES_MAX = 1 << 20
"""A larger array is compared after each task only if Linux can tell which pages were written."""
_KEEP_STATE = "Keep state in a field, and return results with reduce="
_DRAW = (
    "To draw random numbers, launch with the argument `stencil.random(seed)`, which gives each "
    "task a generator of its own"
)


class _Variable(NamedTuple):
    """A global variable, a variable of a closure, a default or an attribute, as it was loaded."""

    name: str
    owner: Any
    """The dictionary, cell or object in which it lies."""
    value: Any
    holder: Any
    """The object whose attribute it is, if it is one."""
    is_scratch: bool

    def now(self) -> Any:
        if type(self.owner) is dict:
            return self.owner.get(self.name, _UNSET)
        with suppress(ValueError, AttributeError):
            is_cell = type(self.owner) is CellType
            return object.__getattribute__(self.owner, "cell_contents" if is_cell else self.name)
        return _UNSET


class Change(NamedTuple):
    """A change that a task has made."""

    what: str
    """Completes a sentence whose subject is the kernel."""
    declaration: str
    """The argument of `stencil.scratch` that would allow it."""
    fix: str = _KEEP_STATE


class Watch:
    """Guards the objects of one loaded snapshot.

    `declared` are those of `objects` that are scratch, and `names` the variables that are, each
    with the name of its module. Large arrays that would have to be compared byte for byte are
    compared only after the 1st, 2nd, 4th, 8th... task.
    """

    def __init__(
        self, objects: list[Any], declared: Iterable[Any], names: Collection[tuple[str, str]]
    ) -> None:
        self._guards, self._large_arrays, self._names = Guards(), Guards(), names
        self._variables: list[_Variable] = []
        self._tasks = 0
        # By its id, each dictionary of variables with its holder, and the names that it may have.
        self._scopes: dict[int, tuple[Any, Collection[str]]] = {}
        objects = [each for each in objects if type(each) is not str]
        self._scratch = _ids_of_parts((*declared, *_caches(objects)))
        code = [each for each in objects if isinstance(each, FunctionType | ModuleType | type)]
        for thing in code:
            self._watch_code(thing)
        self._scratch |= _ids_of_parts(it.value for it in self._variables if it.is_scratch)
        data = {id(it): it for it in map(_whole, objects)}
        for key in [key for key in data if key not in self._scratch]:
            self._watch_data(data[key])

    def check(self) -> None:
        """Refuses the kernel if its last task has made a change."""
        self._tasks += 1
        if not self._guards.hold() or self._tasks.bit_count() == 1:
            for change in self.changes():
                refuse(*change)

    def changes(self) -> Iterator[Change]:
        """What has changed, but for what Python itself does to objects that are in use."""
        broken = self._large_arrays.take_broken()
        if not self._guards.hold():
            for variable in self._variables:
                if variable.is_scratch or (now := variable.now()) is variable.value:
                    continue
                if issubclass(type(now), _SCALARS) and are_equal(now, variable.value):
                    # The guard knows the old object, which can take the place of an equal one.
                    _put_back(variable)
                else:
                    yield self._assignment(variable.name, variable.holder)
            broken += self._guards.take_broken()
        for subject in broken:
            if id(subject) in self._scopes:
                holder, known = self._scopes[id(subject)]
                added = (it for it in subject.keys() - known if not _is_lazy(holder, it))
                yield from (self._assignment(name, holder) for name in sorted(added))
                self._guards.keys(subject)
            elif isinstance(subject, _GENERATORS):
                described, declaration = self._describe(subject)
                yield Change(f"drew from the shared generator {described}", declaration, _DRAW)
            elif type(subject) is not CellType:
                described, declaration = self._describe(subject)
                yield Change(f"changed {described}", declaration)

    def _watch_code(self, thing: Any) -> None:
        if isinstance(thing, ModuleType):
            if SHIPPED in vars(thing):
                self._watch_scope(vars(thing), thing, thing.__name__)
        elif isinstance(thing, type):
            if is_users_class(thing):
                self._watch_scope(class_scope(thing), thing)
        elif SHIPPED in thing.__globals__:
            self._watch_scope(vars(thing), thing)
            module = thing.__globals__["__name__"]
            for name, cell in zip(thing.__code__.co_freevars, thing.__closure__ or (), strict=True):
                if not self._note(name, cell, None, (module, name) in self._names).is_scratch:
                    self._guards.cell(cell)
            parameters = thing.__code__.co_varnames[: thing.__code__.co_argcount]
            defaults = dict(zip(parameters[::-1], (thing.__defaults__ or ())[::-1], strict=False))
            for name in (defaults := defaults | (thing.__kwdefaults__ or {})):
                self._note(name, defaults, None, id(thing) in self._scratch)

    def _watch_data(self, thing: Any) -> None:
        kind = type(thing)
        if kind is dict or kind is list or kind is set:
            self._guards.items(thing)
        elif isinstance(thing, np.ndarray) and not thing.dtype.hasobject:
            self._watch_array(thing)
        elif isinstance(thing, np.random.BitGenerator | random.Random):
            self._guards.inline_state(thing)
        elif isinstance(thing, SeedSequence):
            self._guards.returns(thing, lambda: thing.n_children_spawned, thing.n_children_spawned)
        elif _needs_no_guard(thing):
            pass
        elif _has_variables(kind):
            for name in slots(kind):
                if not self._note(name, thing, thing, False).is_scratch:
                    self._guards.attributes(thing, name)
            if kind.__dictoffset__:
                self._watch_scope(vars(thing), thing)
            if not is_plain(kind) and isinstance(thing, Collection):
                self._watch_contents(thing)
        else:
            self._watch_contents(thing)

    def _watch_array(self, thing: Any) -> None:
        if type(thing) is np.memmap:
            return
        arrays = [np.asarray(thing)]
        if hasattr(thing, "_mask"):
            self._guards.attributes(thing, "_mask")
            arrays.append(np.asarray(thing._mask))
        for array in filter(is_flat, arrays):
            copy = copy_of(array)
            is_cheap = copy.is_tracked or array.nbytes <= _COMPARED_BYTES_MAX
            (self._guards if is_cheap else self._large_arrays).memory(thing, copy)

    def _watch_contents(self, thing: Any) -> None:
        with suppress(TypeError):
            self._guards.contents(thing)

    def _watch_scope(self, scope: dict[str, Any], holder: Any, module: str = "") -> None:
        if id(holder) in self._scratch or (module, EVERY_VARIABLE) in self._names:
            for name in scope:
                self._note(name, scope, holder, True)
            return
        holder = None if module else holder
        known = dict.fromkeys((*scope, *(name for home, name in self._names if home == module)))
        self._scopes[id(scope)] = holder, known.keys()
        self._guards.keys(scope)
        for name in known:
            if not self._note(name, scope, holder, (module, name) in self._names).is_scratch:
                self._guards.entry(scope, name)

    def _note(self, name: str, owner: Any, holder: Any, is_declared: bool) -> _Variable:
        """Notes a variable. One that holds a scratch object may be given another."""
        value = _Variable(name, owner, None, holder, False).now()
        is_data = not isinstance(
            value, (FunctionType, ModuleType, type, CACHED_FUNCTION, *_STATELESS)
        )
        is_scratch = is_declared or (is_data and id(_whole(value)) in self._scratch)
        self._variables.append(variable := _Variable(name, owner, value, holder, is_scratch))
        return variable

    def _assignment(self, name: str, holder: Any) -> Change:
        if holder is None:
            return Change(f"assigned to `{name}`", f'"{name}"')
        described, declaration = self._describe(holder)
        return Change(f"assigned to the attribute `{name}` of {described}", declaration)

    def _describe(self, thing: Any, inner: tuple[int, ...] = ()) -> tuple[str, str]:
        """What to call `thing`, and what to give to `stencil.scratch` to declare it."""
        if isinstance(thing, type | FunctionType):
            return f"`{thing.__name__}`", thing.__name__
        inner = (*inner, id(_whole(thing)))
        outer = (it for it in self._variables if id(it.holder) not in inner)
        reaches = [(parts, it) for it in outer if inner[-1] in (parts := _ids_of_parts([it.value]))]
        if not reaches:
            kind = "array" if isinstance(thing, np.ndarray) else type(thing).__name__
            return f"a captured `{kind}`", f"the_{kind.lower()}"
        # The variable that leads to the fewest objects is the closest.
        closest = min(reaches, key=lambda it: (len(it[0]), it[1].name))[1]
        if closest.holder is None:
            return f"`{closest.name}`", closest.name
        holder, path = self._describe(closest.holder, inner)
        return f"the attribute `{closest.name}` of {holder}", f"{path}.{closest.name}"


class GlobalGenerators:
    """Guards the generators behind `np.random.rand` and `random.random`, which kernels share."""

    def __init__(self) -> None:
        self.watch_again()

    def watch_again(self) -> None:
        """Takes their present state as the one to keep."""
        self._guards = Guards()
        self._guards.inline_state(vars(np.random)["get_bit_generator"]())
        self._guards.inline_state(vars(random)["_inst"])

    def check(self, declared: Collection[tuple[str, str]]) -> None:
        """Refuses a task that has used one, unless its module is among the `declared` variables."""
        if self._guards.hold():
            return
        used = self._guards.take_broken()
        self.watch_again()
        for generator in used:
            module = "random" if isinstance(generator, random.Random) else "numpy.random"
            if (module, EVERY_VARIABLE) not in declared:
                refuse(f"drew from the shared generator of `{module}`", module, _DRAW)


def refuse(what: str, declaration: str, fix: str = _KEEP_STATE) -> NoReturn:
    """Fails the task, whose kernel did `what`."""
    raise BadInput(
        f"it {what}. Each process has its own copy of what a kernel captures, so that change would "
        f"reach neither the other tiles nor the driver. {fix}. If no result depends on what an "
        f"earlier task left there, call stencil.scratch({declaration}) before the launch"
    )


def _caches(objects: list[Any]) -> Iterator[Any]:
    """What counts as scratch without a declaration, because merely reading an object fills it."""
    for thing in objects:
        kind = type(thing)
        if kind is CACHED_FUNCTION or is_read_on_demand(thing):
            yield thing
        elif kind is not np.ndarray and _is_librarys(kind) and not isinstance(thing, type):
            for name, value in attributes(thing).items():
                if is_cache(name) or (name.startswith("_") and type(value) is dict and not value):
                    yield value


def _ids_of_parts(things: Iterable[Any]) -> set[int]:
    """The ids of `things`, and of all the data that they hold. An array stands for its memory."""
    pending = [*things]
    found = {id(each) for each in pending if isinstance(each, type | ModuleType | FunctionType)}
    while pending:
        part = pending.pop()
        if id(part) in found or issubclass(type(part), (type, ModuleType, FunctionType, *_SCALARS)):
            continue
        if part is not None and part is not _UNSET:
            found |= {id(part), id(_whole(part))}
            pending += gc.get_referents(part)
    return found


def _whole(thing: Any) -> Any:
    return root(thing) if type(thing) is np.ndarray else thing


def _needs_no_guard(thing: Any) -> bool:
    """Whether `thing` cannot change, or is only made of objects that have their own guards."""
    if isinstance(thing, (type, ModuleType, FunctionType, *_STATELESS)) or is_compiled(thing):
        return True
    is_generator = isinstance(thing, np.random.Generator | np.random.RandomState)
    is_value = any(
        f"{base.__module__}.".startswith(_IMMUTABLE_MODULES) for base in type(thing).__mro__
    )
    return is_generator or is_value


def _is_lazy(holder: Any, name: str) -> bool:
    """Whether Python adds a variable of this name to `holder` as that is used."""
    member = inspect.getattr_static(type(holder), name, None)
    return type(member) is functools.cached_property or (
        name.startswith("__") and name.endswith("__")
    )


def _has_variables(kind: type) -> bool:
    """Whether the attributes of its instances are the user's own variables."""
    return is_users_class(kind) or kind.__name__ in ("SimpleNamespace", "Namespace", "State")


def _is_librarys(kind: type) -> bool:
    return kind.__module__.partition(".")[0] not in sys.stdlib_module_names and not is_users_class(
        kind
    )


def _put_back(variable: _Variable) -> None:
    if type(variable.owner) is dict:
        variable.owner[variable.name] = variable.value
    else:
        name = "cell_contents" if type(variable.owner) is CellType else variable.name
        object.__setattr__(variable.owner, name, variable.value)
