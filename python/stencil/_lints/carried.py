"""Finds what a loop carries from step to step without having declared it.

A driver may skip to a restart point only if it would get there with the same variables. Those in
the `State` are restored. Every other variable has the value that it had when the loop began, so it
must either still have that value at the point, or be assigned again before it is read. A restart
point is made only where that has been checked.

Which variables may still be read follows from the bytecode of the script's running functions. Their
values are compared by a hash of all that can be reached from them. So are the classes and functions
that the `State` holds, since those are saved only by name.

Progress bars are left out, and so is xarray's reading on demand, and what is declared to be
scratch. But scratch that a kernel captures is compared, unless it is an array: a solver that is
declared for its buffers may hold the model's clock too.
"""

from __future__ import annotations

import dis
import gc
import hashlib
import inspect
import io
import mmap
import os
import pickle
import queue
import re
import sys
import types
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from contextvars import ContextVar
from functools import cache
from operator import itemgetter
from types import CodeType, FrameType
from typing import Any
from zipfile import ZipFile

import numpy as np

from stencil._capture import (
    code_names,
    datasets,
    interrupts,
    introspect,
    preferences,
    scratch,
    settings,
)
from stencil._capture.introspect import ABSENT
from stencil._capture.origin import is_users, is_users_class, is_users_file
from stencil._driver.core import JobCore
from stencil._lints import bytecode, frames, swallowing
from stencil._shipping.calls import Calls
from stencil.fields import Field
from stencil.values import Value, Variable, Withdrawn

# Code that calls one of these can read any variable.
_READS = re.compile(r"_?(open|load|read)\w*|(gen)?from(file|txt)|memmap|Dataset|File")
_REFLECTIVE = {"eval", "exec", "globals", "locals", "vars"}
_HOLD_DATA = ("State", "History", "Vector")
"""Stencil's classes whose objects are compared by what they hold."""
_WRAPPERS = (
    "reader",
    "pairwise",
    "batched",
    "mappingproxy",
    "dict_keys",
    "dict_values",
    "dict_items",
)
"""Types that cannot be pickled, and that change only if something that they refer to does."""
_COMPRESSORS = ("zlib", "_bz2", "_lzma", "compression.zstd")


def _uses(code: CodeType, instruction: dis.Instruction) -> list[tuple[bool, str]]:
    """The variables that an instruction reads (True) and assigns (False), in order."""
    if isinstance(instruction.argval, CodeType):
        return [(True, name) for name in globals_read(instruction.argval)]
    return code_names.variables(code)[instruction.offset]


def globals_read(code: CodeType) -> frozenset[str]:
    """The global variables that `code`, or a function in it, may read."""
    return code_names.names(code).globals_read


@cache
def _imports(code: CodeType, after: int = -1) -> frozenset[str]:
    """The last parts of the names of the modules that `code` may import beyond an offset."""
    found: set[str] = set()
    for it in code_names.instructions(code):
        if isinstance(it.argval, CodeType):
            found |= _imports(it.argval)
        elif it.opname in ("IMPORT_NAME", "IMPORT_FROM") and it.offset > after:
            found.add(it.argval.rpartition(".")[2])
    return frozenset(found)


def _users_modules(names: frozenset[str]) -> dict[str, Any]:
    """Those of the script's own modules that have been imported, and whose names end so."""
    named = (
        [it for it in [*sys.modules.items()] if it[0].rpartition(".")[2] in names] if names else []
    )
    return {name: it for name, it in named if is_users_file(getattr(it, "__file__", None))}


def _live(frame: FrameType) -> frozenset[str]:
    """The variables that may be read before they are assigned, from where `frame` is now."""
    return _live_after(frame.f_code, frame.f_lasti, swallowing.handlers(frame))


@cache
def _live_after(code: CodeType, offset: int, swallowers: frozenset[int]) -> frozenset[str]:
    """The variables that may be read before they are assigned, after the instruction at `offset`.

    If that instruction begins a round of a `for` loop, the round is taken to begin.
    """
    instructions = code_names.instructions(code)

    def is_way_on(handler: int) -> bool:
        """An error that passes through a `with` block, such as the job's, ends the script."""
        is_of_with = any(it.opname == "WITH_EXCEPT_START" for it in instructions[handler:][:2])
        return handler in swallowers or not is_of_with

    successors = [
        [*after, handler] if handler is not None and is_way_on(handler) else after
        for after, handler in bytecode.successors(code)
    ]
    live: list[set[str]] = [set() for _ in range(len(instructions) + 1)]
    has_grown = True
    while has_grown:
        has_grown = False
        for index in reversed(range(len(instructions))):
            names = set().union(*(live[successor] for successor in successors[index]))
            for is_read, name in reversed(_uses(code, instructions[index])):
                (names.add if is_read else names.discard)(name)
            has_grown |= names != live[index]
            live[index] = names
    current = max(index for index, it in enumerate(instructions) if it.offset <= offset)
    if instructions[current].opname != "FOR_ITER":
        return frozenset().union(*(live[successor] for successor in successors[current]))
    # The loop's own variable is assigned next, which cannot raise.
    targets = {name for is_read, name in _uses(code, instructions[current + 1])[:1] if not is_read}
    return frozenset(live[current + 1] - targets)


def is_temporary(frame: FrameType, name: str) -> bool:
    """Whether `name` will be assigned before anything reads it again, from where `frame` is now."""
    code = frame.f_code
    # In a function, only other variables than these can be seen from outside it.
    is_private = name in code_names.own_variables(code) and name not in code.co_cellvars
    if not code.co_flags & inspect.CO_OPTIMIZED:
        functions = (it for it in code.co_consts if isinstance(it, CodeType))
        is_private = all(name not in globals_read(it) for it in functions)
    return is_private and name not in _live(frame)


class _OnDemand:
    """A variable of xarray that had not been read when it was first seen."""

    def __init__(self, variable: Any) -> None:
        self._variable, self._source = variable, datasets.source(variable)
        self._dims = variable.dims
        self._digest: bytes | None = None

    def change(self) -> bytes | None:
        """None while it holds what its file does, whether or not it has been read."""
        if (source := datasets.source(variable := self._variable)) is self._source:
            return None
        if datasets.is_read_on_demand(variable):
            return id(source).to_bytes(8)
        if self._digest is None:
            # Opening the file in the driver's thread would wait for the kernels that name it.
            with ThreadPoolExecutor(1) as pool:
                self._digest = pool.submit(
                    _digest, type(variable)(self._dims, self._source)
                ).result()
        return None if (now := _digest(variable)) == self._digest else now


def _digest(variable: Any) -> bytes:
    items = np.ascontiguousarray(variable.values)
    data: Any = (
        repr(items.tolist()).encode() if items.dtype.kind in "OT" else items.ravel().view("u1")
    )
    return hashlib.sha256(data).digest()


class _Hasher(pickle.Pickler):
    """Hashes an object, and all that can be reached from it."""

    def __init__(
        self, declared: set[int], ignored_globals: set[tuple[int, str]], on_demand: dict[int, Any]
    ) -> None:
        self.hash = hashlib.sha256()
        super().__init__(types.SimpleNamespace(write=self.hash.update), 5)
        self._declared, self._ignored_globals = declared, ignored_globals
        self._on_demand = on_demand
        self.reached: set[int] | None = None
        """If it is a set, the ids of all that is hashed, and of the arrays that are viewed."""
        self.skipped: set[int | str] | None = None
        """If it is a set, scratch is left out, and this has the ids and names of what was."""

    def skips(self, key: int | str, scope: Any) -> bool:
        """Whether to leave out the object with this id, or the variable of this name in `scope`."""
        is_scratch = key in scratch.objects or (scope.get("__name__"), key) in scratch.variables
        if is_scratch and self.skipped is not None:
            self.skipped.add(key)
            return True
        return False

    def persistent_id(self, item: Any) -> Any:
        if self.reached is not None:
            self.reached.add(id(item))
            if isinstance(item, np.ndarray):
                self.reached.add(id(item.base))
        if datasets.is_read_on_demand(item):
            # Reading it later is no change. It is kept alive, so that no other object gets its id.
            self._on_demand.setdefault(id(item), _OnDemand(item))
        if id(item) in self._declared:
            return id(item)
        if id(item) in self._on_demand and not self.skips(id(item), {}):
            return id(item), item.dims, item.attrs, self._on_demand[id(item)].change()
        # The loop may put another scratch object in its place.
        is_work_array = isinstance(item, np.ndarray) and scratch.is_declared(item)
        is_bar = isinstance(item, getattr(sys.modules.get("tqdm.std"), "tqdm", ()))
        return "scratch" if is_work_array or is_bar or self.skips(id(item), {}) else None

    def reducer_override(self, item: Any) -> Any:
        if item is object:
            return NotImplemented
        parts = self._parts(item)
        if parts is NotImplemented:
            try:
                reduced = item.__reduce_ex__(5)
                # An object that is pickled by its name has no other state to compare.
                if not isinstance(reduced, str):
                    return object, (), (reduced[:3], *([*(it or ())] for it in reduced[3:5]))
                parts = getattr(item, "__wrapped__", reduced)
            except Exception as error:
                interrupts.pass_on(error)
                parts = id(item), getattr(item, "__dict__", None), _opaque_state(item)
        # The parts come as the object's state, so that pickle copes with cycles through them.
        return object, (), (parts,)

    def _parts(self, item: Any) -> Any:
        """What stands for an object that pickle would refuse, or compare too little of."""
        kind = type(item)
        if isinstance(item, Variable):
            held = item._peek()
            return held._handle.number() if isinstance(held, Value) else held
        if isinstance(item, Value) and not isinstance(item, Withdrawn):
            return item._handle.number()
        if str(kind.__module__).partition(".")[0] == "stencil" and kind.__name__ not in _HOLD_DATA:
            return id(item)
        if isinstance(item, types.FunctionType):
            if is_users_file(item.__code__.co_filename):
                return self._function(item)
            # A library's decorator may have put it around a function of the user's.
            inner = [introspect.read(cell) for cell in item.__closure__ or ()]
            if isinstance(registry := vars(item).get("registry"), types.MappingProxyType):
                inner += registry.values()
            return id(item), vars(item).get("__wrapped__"), [*filter(_is_users_function, inner)]
        if isinstance(item, types.ModuleType | type):
            home = item if isinstance(item, types.ModuleType) else sys.modules.get(item.__module__)
            if not (is_users_file(getattr(home, "__file__", None)) or is_users(home)):
                return id(item)
            # Dunder names are caches and bookkeeping, but for a class's methods.
            members = (each for each in vars(item).items() if not self.skips(each[0], vars(item)))
            own = {name: it for name, it in members if name[:2] != "__" or inspect.isfunction(it)}
            return own, getattr(item, "__bases__", None)
        if isinstance(item, types.MethodType):
            return item.__func__, item.__self__
        if isinstance(item, staticmethod | classmethod):
            return item.__func__
        if isinstance(item, property):
            return item.fget, item.fset
        if isinstance(item, types.GeneratorType):
            # The iterators of a generator's loops cannot be inspected, so one that is suspended
            # counts as changed.
            is_idle = inspect.getgeneratorstate(item) != inspect.GEN_SUSPENDED
            return inspect.getgeneratorstate(item) if is_idle else os.urandom(8)
        if isinstance(item, io.IOBase):
            return _position(item)
        is_read_only = isinstance(item, np.memmap | ZipFile) and item.mode == "r"
        if is_read_only or isinstance(item, np.lib.npyio.NpzFile):
            return id(item)
        if type(item) is introspect.CACHED_FUNCTION and self._reads_what_changes(item.__wrapped__):
            # What it returns then depends on when it was first called.
            return item.__wrapped__, item.cache_info().currsize
        if (contents := datasets.contents(item)) is not None:
            return contents
        if str(kind.__module__).startswith("numba."):
            return getattr(item, "py_func", id(item))
        return NotImplemented

    def _reads_what_changes(self, function: Any) -> bool:
        """Whether it names a field, a value or something declared."""
        if not isinstance(function, types.FunctionType):
            return False
        named = [function.__globals__.get(name) for name in globals_read(function.__code__)]
        named += map(introspect.read, function.__closure__ or ())
        return any(id(it) in self._declared or isinstance(it, Field | Value) for it in named)

    def _function(self, function: types.FunctionType) -> Any:
        space = function.__globals__
        owners = dict.fromkeys(sorted(globals_read(function.__code__) & space.keys()), space)
        read = [
            (name, introspect.read(owner, name))
            for name, owner in (owners | introspect.cells(function)).items()
            if not (self.skips(name, space) or (id(owner), name) in self._ignored_globals)
        ]
        defaults = function.__defaults__, function.__kwdefaults__
        imported = _users_modules(_imports(function.__code__))
        return id(function.__code__), read, defaults, vars(function), imported


class _CodeFinder(_Hasher):
    """Finds the user's classes and functions in an object, without looking into them."""

    def __init__(self) -> None:
        super().__init__(set(), set(), {})
        self.found: dict[int, Any] = {}

    def persistent_id(self, item: Any) -> Any:
        if isinstance(item, type) and is_users_class(item):
            self.found.update((id(it), it) for it in item.__mro__ if is_users_class(it))
        elif _is_users_function(item):
            self.found[id(item)] = item
        is_numbers = type(item) is np.ndarray and not item.dtype.hasobject
        return 0 if is_numbers or isinstance(item, introspect.CODE) else super().persistent_id(item)


class _Explorer(_Hasher):
    """Finds what can be reached from an object, without looking into scratch."""

    def __init__(self, declared: set[int], ignored_globals: set[tuple[int, str]]) -> None:
        super().__init__(declared, ignored_globals, {})
        self.functions: dict[int, Any] = {}
        self.objects: dict[int, Any] = {}
        """By id, all but plain values, with what owns the memory in place of a plain array."""
        self.skipped = set()

    def persistent_id(self, item: Any) -> Any:
        owner = introspect.memory_of(item) if isinstance(item, np.ndarray) else item
        if type(item) not in (int, float, str, bytes, tuple):
            self.objects[id(owner)] = owner
            if type(item) is not np.ndarray:
                self.objects[id(item)] = item
        if _is_users_function(item):
            self.functions[id(item)] = item
        is_numbers = type(item) is np.ndarray and not item.dtype.hasobject
        return 0 if is_numbers else super().persistent_id(item)


class _CacheFinder(_Hasher):
    """Looks for a cached function, an unread dataset, or scratch that is no array."""

    has_found = False

    def persistent_id(self, item: Any) -> Any:
        is_array = isinstance(item, np.ndarray)
        self.has_found |= (
            type(item) is introspect.CACHED_FUNCTION
            or datasets.is_read_on_demand(item)
            or (id(item) in scratch.objects and not is_array)
        )
        is_numbers = is_array and not item.dtype.hasobject
        return 0 if self.has_found or is_numbers else super().persistent_id(item)


def _is_users_function(item: Any) -> bool:
    return isinstance(item, types.FunctionType) and is_users_file(item.__code__.co_filename)


def _shares(outer: CodeType, inner: CodeType, name: str) -> bool:
    """Whether `inner` lies in `outer`, and means the same variable by this name."""
    nested = (it for it in outer.co_consts if isinstance(it, CodeType) and name in it.co_freevars)
    return any(it is inner or _shares(it, inner, name) for it in nested)


def _opaque_state(item: Any) -> Any:
    """What can be seen of an object that cannot be pickled."""
    kind = type(item)
    if kind.__name__ in _WRAPPERS:
        return gc.get_referents(item)
    if hasattr(kind, "hexdigest") and hasattr(kind, "copy"):
        return item.copy().hexdigest(*([] if item.digest_size else [32]))
    if kind is memoryview and not item.readonly:
        return item.tobytes()
    if kind is mmap.mmap and not (item.closed or memoryview(item).readonly):
        return item.tell(), hashlib.sha256(item).digest()
    if (kind.__module__, kind.__name__) == ("zlib", "Compress"):
        with suppress(ValueError):
            return item.copy().flush()
        return None  # It has been finished.
    if kind is ContextVar:
        return item.get(None)
    if kind is queue.SimpleQueue:
        return item.qsize()
    if kind.__name__ == "Cursor" and getattr(item, "description", ()) is None:
        return None  # It has selected no rows.
    # Nothing shows how far such an iterator or stream has come, so it counts as changed.
    is_stream = kind.__module__ in _COMPRESSORS or kind.__name__ == "SRE_Scanner"
    return os.urandom(8) if is_stream or isinstance(item, Iterator) else None


def _position(file: io.IOBase) -> Any:
    """How far a file has been read or written. Appending to it, or printing, carries nothing."""
    if file.closed or file in (sys.stdout, sys.stderr) or "a" in str(getattr(file, "mode", "")):
        return id(file)
    try:
        return file.tell()
    except OSError:
        return os.urandom(8) if file.readable() else id(file)


class Surroundings:
    """The script's variables around its resumable loop."""

    def __init__(self, caller: FrameType, state: Any) -> None:
        self._caller, self._state, finder = caller, state, _CodeFinder()
        for value in (type(state), *vars(state).values()):
            with interrupts.IgnoringFailure():
                finder.dump(value)
        self._code_of_state = [*finder.found.values()]
        following = [
            it for it in code_names.instructions(caller.f_code) if it.offset > caller.f_lasti
        ]
        verbs = [it.opname for it in following]
        loop = verbs.index("FOR_ITER") if "FOR_ITER" in verbs else 0
        self._is_direct = verbs[:loop] == ["GET_ITER"]
        self._loop = range(following[loop].offset, following[loop + 1].offset) if loop else range(0)
        # As in `for step in tqdm(job.steps(...))`, which `obstacle` confirms.
        self._is_wrapped_once = loop > 0 and sum(it.startswith("CALL") for it in verbs[:loop]) == 1
        is_looped_over = self._is_direct or self._is_wrapped_once
        targets = _uses(caller.f_code, following[loop + 1])[:1] if is_looped_over else []
        is_global = frames.is_global(caller)
        # Kernels may read the loop's own variable as a global, which each step assigns first.
        self._ignored_globals = {(id(caller.f_globals), name) for _, name in targets if is_global}
        self._declared: set[int] = set()
        self._on_demand: dict[int, Any] = {}
        self._before: dict[tuple[int, str], tuple[bytes, ...]] = {}

    def remember(self, job: JobCore, declared: list[Any]) -> None:
        """Notes the variables as the loop begins. Restart points save the `declared` objects."""
        self._job, self._declared = job, {id(item) for item in declared}
        self._before = {
            key: (self._hash(name, value, None), self._hash(name, value, set()))
            for key, name, value in (*self._carried(), *self._suspects())
        }

    def reachable(self, declared: list[Any]) -> set[int]:
        """The ids of the objects that the script can reach without going through `declared`."""
        reached: set[int] = set()
        for value in (*(it[2] for it in self._variables()), *self._code_of_state):
            hasher = _Hasher({id(item) for item in declared}, self._ignored_globals, {})
            hasher.reached = reached
            with interrupts.IgnoringFailure():
                hasher.dump(value)
        return reached

    def loose_variables(self) -> tuple[dict[str, Any], dict[str, Any]]:
        """In a notebook, its variables, and those of them that this cell assigns and that only a
        later cell could read, as they are now. Otherwise, nothing."""
        cell = next(filter(bytecode.is_cell, self._frames()), None)
        if cell is None:
            return {}, {}
        space = cell.f_globals
        names = bytecode.assigned(cell.f_code).union(
            *(
                code_names.names(it.__code__).rebound
                for it in [*space.values()]
                if isinstance(it, types.FunctionType) and it.__globals__ is space
            )
        )
        return space, {name: space[name] for name in (names & space.keys()) - _live(cell)}

    def has_caches(self) -> bool:
        """Whether the loop can reach something that it may fill, and that is not saved."""
        finder = _CacheFinder(set(), self._ignored_globals, {})
        values = *(it[2] for it in self._variables()), self._state
        for value in values:
            with interrupts.IgnoringFailure():
                finder.dump(value)
        if finder.has_found or scratch.variables:
            return True
        # Installed code is pickled by name, so its caches are found by following its calls.
        words = set[str]().union(*(code_names.names(it.f_code).words for it in self._frames()))
        with interrupts.IgnoringFailure():
            calls = Calls(values, words)
            # A package that can read a file may keep its contents in any way.
            said = (code_names.names(it.__code__).words for it in calls.functions)
            return bool(calls.cached) or any(_READS.fullmatch(it) for each in said for it in each)
        return False

    def inputs(self) -> list[tuple[str, Any]]:
        """The loop's code, and the variables that the script may still read, by name."""
        named = [(name, value) for _, name, value in self._variables() if value is not ABSENT]
        return [
            ("the code around the loop", self._caller.f_code),
            *sorted(named, key=itemgetter(0)),
        ]

    def globals_of_state(self) -> list[tuple[str, Any]]:
        """The global data that the state's functions and methods read, by name."""
        return self._globals_of(self._code_of_state)

    def explore(self, declared: Iterable[Any]) -> _Explorer:
        """What the script can reach without going through the state, `declared` or scratch."""
        explorer = _Explorer({id(self._state), *map(id, declared)}, self._ignored_globals)
        for _, name, value in (*self._variables(), *((0, "", it) for it in self._code_of_state)):
            if not explorer.skips(name, self._caller.f_globals):
                with interrupts.IgnoringFailure():
                    explorer.dump(value)
        return explorer

    def all_named(self) -> list[tuple[str, Any]]:
        """The variables that the script or its functions may still read, but for scratch."""
        named = self.inputs() + self._globals_of(self.explore(()).functions.values())
        here = self._caller.f_globals
        skipped = {n if at == here.get("__name__") else f"{at}.{n}" for at, n in scratch.variables}
        return [it for it in named if it[0] not in skipped]

    def held_by_code(self, item: Any, named: set[str]) -> list[Any]:
        """What a class, a function or the like holds, but for `named`, those of `all_named`."""
        kind = type(item)
        if kind in (introspect.CACHED_FUNCTION, types.MethodType, types.MappingProxyType):
            return gc.get_referents(item)
        if kind is types.ModuleType and is_users_file(getattr(item, "__file__", None)):
            prefix = "" if vars(item) is self._caller.f_globals else f"{item.__name__}."
            own = (it for it in vars(item).items() if it[0][:2] != "__")
            return [it for name, it in own if prefix + name not in named]
        if kind is np.ndarray and item.dtype == object:
            return [*item.flat]
        if issubclass(kind, type) and is_users_class(item):
            return [*vars(item).values()]
        if kind is not types.FunctionType or not _is_users_function(item):
            return []
        cells = [
            introspect.read(cell)
            for name, cell in introspect.cells(item).items()
            if not any(
                name in it.f_code.co_cellvars and _shares(it.f_code, item.__code__, name)
                for it in self._frames()
            )
        ]
        return [item.__defaults__, item.__kwdefaults__, vars(item), *cells]

    def _globals_of(self, classes_and_functions: Iterable[Any]) -> list[tuple[str, Any]]:
        found = {}
        for code in classes_and_functions:
            for member in vars(code).values() if isinstance(code, type) else [code]:
                if isinstance(member, types.FunctionType):
                    space = member.__globals__
                    module = "" if space is self._caller.f_globals else f"{member.__module__}."
                    for name in globals_read(member.__code__) & space.keys():
                        is_ignored = (id(space), name) in self._ignored_globals
                        if not (is_ignored or isinstance(space[name], introspect.CODE)):
                            found[module + name] = space[name]
        return sorted(found.items(), key=itemgetter(0))

    def obstacle(self) -> str | None:
        """Why a driver could not skip to here, and the fix; or None if it could."""
        is_in_generator = any(it.f_code.co_flags & inspect.CO_GENERATOR for it in self._frames())
        if is_in_generator or not (self._is_direct or self._is_in_progress_bar()):
            return (
                "the loop's steps pass through another iterator, whose position cannot be saved; "
                "write `for step in job.steps(count, state):` in an ordinary function"
            )
        if changed := {it[0][1] for it in self._carried() if self._has_changed(*it)}:
            changed |= {it[0][1] for it in self._suspects() if self._has_changed(*it)}
            names = ", ".join(sorted(changed))
            return f"the loop changes {names}; keep what changes in its stencil.State"
        return None

    def _is_in_progress_bar(self) -> bool:
        """Whether nothing but a bar of `tqdm` lies between the steps and the loop over them."""
        frame, between = sys._getframe(), set()
        while frame is not self._caller and frame.f_back:
            between.add(frame.f_globals["__name__"].partition(".")[0])
            frame = frame.f_back
        is_that_loop = self._is_wrapped_once and self._caller.f_lasti in self._loop
        return is_that_loop and between == {"stencil", "tqdm"}

    def _frames(self) -> Iterator[FrameType]:
        frame: FrameType | None = self._caller
        while frame is not None:
            if frame is self._caller or is_users_file(frame.f_code.co_filename):
                yield frame
            frame = frame.f_back

    def _variables(self) -> Iterator[tuple[int, str, Any]]:
        """The depth of its frame, the name and the value of each that may still be read."""
        for depth, frame in enumerate(self._frames()):
            code, own = frame.f_code, frames.local_variables(frame)
            names = _live(frame)
            if names & _REFLECTIVE:
                names |= {name for name in (*own, *frame.f_globals) if name[:2] != "__"}
            for name in names:
                is_local = name in code_names.own_variables(code) or name in code.co_freevars
                value = own.get(name, ABSENT if is_local else frame.f_globals.get(name, ABSENT))
                yield depth, name, value
            for name, module in _users_modules(_imports(code, frame.f_lasti)).items():
                yield -1, name, module

    def _carried(self) -> Iterator[tuple[tuple[int, str], str, Any]]:
        """For all that the loop could carry: its depth and description, its name, and its value."""
        for depth, name, value in self._variables():
            yield (depth, f"`{name}`"), name, value
        for code in self._code_of_state:
            yield (id(code), f"something that `{code.__name__}` holds or uses"), "", code
        others: dict[str, Any] = {f"a setting of {k}": it for k, it in settings.chosen().items()}
        others["what `builtins` holds"] = preferences.changed_builtins()
        others["the working directory"] = os.getcwd()
        others["the environment"] = dict(os.environ)
        others["the set of the job's fields"] = len(self._job._fields)
        others["a library's set-up"] = self._job._launcher.setup_count
        yield from (((0, description), "", value) for description, value in others.items())

    def _suspects(self) -> Iterator[tuple[tuple[int, str], str, Any]]:
        """Like `_carried`, for variables that serve only to say what a class's methods change."""
        return (((-2, f"`{name}`"), name, value) for name, value in self.globals_of_state())

    def _has_changed(self, key: tuple[int, str], name: str, value: Any) -> bool:
        skipped: set[int | str] = set()
        with_scratch, without = self._before.get(key, (b"?", b"?"))
        return self._hash(name, value, skipped) != without or (
            bool(skipped & scratch.captured) and self._hash(name, value, None) != with_scratch
        )

    def _hash(self, name: str, value: Any, skipped: set[int | str] | None) -> bytes:
        hasher = _Hasher(self._declared, self._ignored_globals, self._on_demand)
        hasher.skipped = skipped
        if hasher.skips(name, self._caller.f_globals) or value is ABSENT:
            return b""
        try:
            hasher.dump(value)
        except Exception as error:
            interrupts.pass_on(error)
            # What cannot be compared counts as changed.
            return os.urandom(8)
        return hasher.hash.digest()
