"""Refuses a kernel that changes what it has captured, unless that is declared to be scratch.

Plain Python would carry such a change from tile to tile and back to the driver, and a cluster
cannot (`docs/kernel-contract.md`, rule 2). The objects of a loaded snapshot get the same guards as
they have in the driver, and those are tested after each task.
"""

import functools
import inspect
import random
import re
from collections.abc import Collection, Iterator
from contextlib import suppress
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple, NoReturn

import numpy as np
from numpy.random import SeedSequence

from stencil._capture import fortran, introspect, refusals
from stencil._capture.datasets import is_read_on_demand
from stencil._capture.guards import Guards, copy_of
from stencil._capture.origin import SHIPPED, is_users_class
from stencil._capture.packages.view import is_stream
from stencil._capture.scratch import EVERY_VARIABLE
from stencil._capture.withheld import Withheld
from stencil.errors import BadInput

_STATELESS = (
    *(str, bytes, tuple, frozenset, CodeType, CellType, Withheld, functools.partial, property),
    *(classmethod, staticmethod, functools.cached_property, introspect.CACHED_FUNCTION),
    *(
        np.random.Generator,
        np.random.RandomState,
        fortran.Tie,
        *introspect.IMMUTABLE,
        *introspect.CODE,
    ),
)
_NO_STATE = re.compile(r"(pathlib|logging|jaxlib|pandas\.core\.(indexes|arrays))\b")
"""The objects of these modules need no guards: they are values, or only wrap arrays."""
_GENERATORS = (np.random.BitGenerator, SeedSequence, random.Random)
_COMPARED_BYTES_MAX = 1 << 20
"""A larger array is compared after each task only if Linux can tell which pages were written."""
_KEEP = "Keep state in a field, and return results with reduce="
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


class Change(NamedTuple):
    """A change that a task has made."""

    what: str
    """Completes a sentence whose subject is the kernel."""
    declaration: str
    """The argument of `stencil.scratch` that would allow it."""
    fix: str = _KEEP


class Watch:
    """Guards the objects of one loaded snapshot.

    `declared` are those of `objects` that are scratch, and `names` the variables that are, each
    with the name of its module. Large arrays that would have to be compared byte for byte are
    compared only after the 1st, 2nd, 4th, 8th... task.
    """

    def __init__(
        self, objects: list[Any], declared: Collection[Any], names: Collection[tuple[str, str]]
    ) -> None:
        self._guards, self._large_arrays, self._names = Guards(), Guards(), names
        self._variables: list[_Variable] = []
        self._tasks = 0
        # By its id, each dictionary of variables with its holder, and the names that it may have.
        self._scopes: dict[int, tuple[Any, Collection[str]]] = {}
        objects = [each for each in objects if type(each) is not str]
        self._scratch = {*map(id, declared), *introspect.parts((*declared, *_caches(objects)))}
        for tie in (each for each in objects if type(each) is fortran.Tie):
            if tie.is_copy:
                self._guards.returns(tie, tie.holds, True)
            else:
                self._scratch.add(id(tie.array))
        for thing in (each for each in objects if isinstance(each, introspect.CODE)):
            self._watch_code(thing)
        self._scratch.update(introspect.parts(it.value for it in self._variables if it.is_scratch))
        for key, thing in {id(it): it for it in map(_whole, objects)}.items():
            if key not in self._scratch and not is_stream(thing):
                self._watch_data(thing)

    def check(self) -> None:
        """Refuses the kernel if its last task has made a change."""
        refusals.check()
        self._tasks += 1
        if not self._guards.hold() or self._tasks.bit_count() == 1:
            for change in self.changes():
                refuse(*change)

    def changes(self) -> Iterator[Change]:
        """What has changed, but for what Python itself does to objects that are in use."""
        broken = self._large_arrays.take_broken()
        if not self._guards.hold():
            for name, owner, value, holder, is_scratch in self._variables:
                if not is_scratch and introspect.read(owner, name) is not value:
                    yield self._assignment(name, holder)
            broken += self._guards.take_broken()
        for subject in broken:
            if id(subject) in self._scopes:
                holder, known = self._scopes[id(subject)]
                added = (it for it in subject.keys() - known if not _is_lazy(holder, it))
                yield from (self._assignment(name, holder) for name in sorted(added))
                self._guards.keys(subject)
            elif type(subject) is fortran.Tie:
                raise BadInput(
                    f"it has its own name for the allocatable Fortran array `{subject.name}`, and "
                    "one of the two has changed. That name stands for a copy here, so write "
                    f"`the_module.{subject.name}` in the kernel"
                )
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
                self._watch_scope(introspect.class_scope(thing), thing)
        elif SHIPPED in thing.__globals__:
            self._watch_scope(vars(thing), thing)
            module = thing.__globals__["__name__"]
            for name, cell in introspect.cells(thing).items():
                self._watch_variable(name, cell, None, (module, name) in self._names)
            parameters = thing.__code__.co_varnames[: thing.__code__.co_argcount]
            defaults = dict(zip(parameters[::-1], (thing.__defaults__ or ())[::-1], strict=False))
            for name in (defaults := defaults | (thing.__kwdefaults__ or {})):
                self._watch_variable(name, defaults, None, id(thing) in self._scratch)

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
        elif _needs_guards(thing):
            if has_variables := introspect.has_variables(kind):
                for name in introspect.slots(kind):
                    self._watch_variable(name, thing, thing, False)
                if kind.__dictoffset__:
                    self._watch_scope(vars(thing), thing)
            is_container = isinstance(thing, Collection) and not introspect.is_plain(kind)
            if is_container or not has_variables:
                with suppress(TypeError):
                    self._guards.contents(thing)

    def _watch_array(self, thing: Any) -> None:
        arrays = [] if type(thing) is np.memmap else [np.asarray(thing)]
        if hasattr(thing, "_mask"):
            self._guards.attributes(thing, "_mask")
            arrays.append(np.asarray(thing._mask))
        kept = (it for it in arrays if id(introspect.root(it)) not in self._scratch)
        for array in filter(introspect.is_flat, kept):
            copy = copy_of(array)
            is_cheap = copy.is_tracked or array.nbytes <= _COMPARED_BYTES_MAX
            (self._guards if is_cheap else self._large_arrays).memory(thing, copy)

    def _watch_scope(self, scope: dict[str, Any], holder: Any, module: str = "") -> None:
        is_declared = id(holder) in self._scratch or (module, EVERY_VARIABLE) in self._names
        holder = None if module else holder
        known = [*scope, *(name for home, name in self._names if home == module)]
        for name in known:
            self._watch_variable(name, scope, holder, is_declared or (module, name) in self._names)
        if not is_declared:
            self._scopes[id(scope)] = holder, known
            self._guards.keys(scope)

    def _watch_variable(self, name: str, owner: Any, holder: Any, is_scratch: bool) -> None:
        value = introspect.read(owner, name)
        # A variable that holds a scratch object may be given another.
        is_scratch |= id(_whole(value)) in self._scratch and _needs_guards(value)
        self._variables.append(_Variable(name, owner, value, holder, is_scratch))
        if not is_scratch:
            self._guards.variable(owner, name)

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
        reaches = [(of, it) for it in outer if inner[-1] in (of := introspect.parts([it.value]))]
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


def refuse(what: str, declaration: str, fix: str = _KEEP) -> NoReturn:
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
        if kind is introspect.CACHED_FUNCTION or is_read_on_demand(thing):
            yield thing
        elif not (
            kind.__module__ == "builtins"
            or isinstance(thing, type)
            or introspect.has_variables(kind)
        ):
            for name, value in introspect.attributes(thing).items():
                is_unfilled = name.startswith("_") and type(value) is dict and not value
                if is_unfilled or introspect.is_cache(name):
                    yield value


def _whole(thing: Any) -> Any:
    return introspect.root(thing) if type(thing) is np.ndarray else thing


def _needs_guards(thing: Any) -> bool:
    """Whether `thing` can change, other than in objects that have guards of their own."""
    if isinstance(thing, _STATELESS) or introspect.is_compiled(thing):
        return False
    return not any(_NO_STATE.match(base.__module__) for base in type(thing).__mro__)


def _is_lazy(holder: Any, name: str) -> bool:
    """Whether Python adds a variable of this name to `holder` as that is used."""
    member = inspect.getattr_static(type(holder), name, None)
    return type(member) is functools.cached_property or name[:2] == name[-2:] == "__"
