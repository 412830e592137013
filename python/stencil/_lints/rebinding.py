"""Finds changes to Python state that would make a loop or a branch on the workers go wrong.

The body runs once in Python, and the workers repeat what it issued. That equals a Python loop only
if a second run would issue the same, which holds if the first leaves unchanged all that it reads.
So this notes everything that the body can reach when it begins, and compares when it ends.

Likewise, the workers may skip what follows a break, and Python has run it regardless. That is right
only if it has changed nothing that is used afterwards. A branch begins with such a break.
"""

from __future__ import annotations

import ast
import contextlib
import gc
import io
import itertools
import linecache
import os
import pickle
import random
import sys
import types
from argparse import Namespace
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterator
from functools import lru_cache, partial
from numbers import Number
from types import CodeType, FrameType, FunctionType, ModuleType
from typing import Any, NamedTuple

import numpy as np

from stencil._capture import fortran, introspect
from stencil._capture.guards import Guards, copy_of
from stencil._capture.introspect import ABSENT, is_flat, root
from stencil._capture.origin import PACKAGE_FOLDER, is_users_file
from stencil._lints import bytecode, first_reads, frames
from stencil.errors import BadInput

_HOLD_ARRAYS = ("pandas.core", "pandas.Series", "pandas.DataFrame", "xarray.core", "scipy.sparse")
"""The beginnings of the names of libraries' classes whose arrays are watched."""
_IMMUTABLE = frozenset((type(None), bool, int, float, complex, str, bytes, np.float64))
_IMPLICIT = (".__call__", ".__getitem__", ".__setitem__", ".__iter__", ".__next__", ".__iadd__")
"""Methods that code calls without naming them."""


class _Place(NamedTuple):
    """A variable, an attribute or the contents of an object, and what it held at first."""

    label: str
    name: str | None
    """As in `bytecode.Names`, or None for contents."""
    read: Callable[[], Any]
    before: Any
    frame: FrameType | None = None
    """For a variable that the `with` block itself names, the frame that runs the block."""
    owner: Any = ABSENT
    """For an attribute, the object that has it; and for contents, that whose they are."""


class Bindings:
    """The state that the `with` block which `frame` is entering can reach."""

    def __init__(
        self, frame: FrameType, value_class: type, field_class: type, is_loop: bool
    ) -> None:
        self._value_class, self._field_class, self._is_loop = value_class, field_class, is_loop
        self._package = frame.f_globals.get("__name__", "").partition(".")[0]
        self._names = bytecode.Names()
        self._doubtful: set[str] = set()
        self._trace: first_reads.Trace | None = None
        self._blocks = [*_driver_frames(frame)]
        self._places: list[_Place] = []
        self._at_breaks: list[_Place] = []
        self._uses: dict[int, int] = {}
        self._seen: dict[int, Any] = {}
        self._pending: list[tuple[str, Any]] = []
        self._unnamed: dict[str, list[tuple[str, Any]]] = {}
        """Attributes that no code has named so far, with their owners."""
        self._namespaces: list[tuple[str, Any]] = []
        self._foreign: list[tuple[str, Any]] = []
        """Objects and modules of libraries. Only what the driver assigns to them is watched."""
        self.copies: list[Any] = []
        """The copies of the arrays that it watches."""
        self.withdrawn: list[tuple[dict[str, Any], str, str]] = []
        """The changes that are mistakes only if a later cell reads them: where, what, and why."""
        for each in self._blocks:
            self._add_block(each)
        # Libraries draw from these too, as SciPy's distributions do.
        self._add_place("random", None, lambda: pickle.dumps(random.getstate()))
        self._add_place("np.random", None, lambda: pickle.dumps(np.random.get_state(legacy=False)))
        while self._pending:
            self._visit(*self._pending.pop())
        for label, block in [it for it in self._foreign if fortran.is_fortran(it[1])]:
            self._add_fortran(label, block)
        for name, (label, owner) in itertools.product(self._names.probed, self._namespaces):
            if name[1:] not in (space := getattr(owner, "__dict__", {})):
                read = partial(space.get, name[1:], ABSENT)
                self._add_place(label + name, name, read, owner=owner)
        for name in self._names.assigned:
            for label, owner in self._foreign if name[0] == "." else ():
                if name[1:] in vars(owner):
                    read = partial(vars(owner).get, name[1:], ABSENT)
                    self._add_place(label + name, name, read, owner=owner)
        if ".seek" in self._names.read_first:
            # Each round may choose its own place in a file.
            self._places = [it for it in self._places if not isinstance(it.owner, io.IOBase)]

    def start(self) -> None:
        """Call this just before the body of a loop runs, and `stop` just after."""
        held = {it.name for it in self._places if it.before is not ABSENT}
        names = (self._doubtful & self._names.assigned & held) - self._names.read_first
        if not frames.CAN_BE_TRACED:
            self._names.read_first |= names
        elif names:
            self._trace = first_reads.Trace(
                names, self._blocks, lambda it: _is_own(it.f_globals.get("__name__"), self._package)
            )

    def stop(self) -> None:
        if self._trace:
            self._trace.stop()

    def rebound(self) -> str | None:
        """Describes a change that the next round would have seen, and how to do without it."""
        changes = [change for place in self._places for change in _changes(place)]
        moved = {id(now) for _, _, now in changes}
        for place, before, now in changes:
            if not self._is_carried(place, before, now, moved):
                continue
            return (
                f"`{place.label}` changes inside a repeat loop, but the loop's body runs only once "
                f"in Python, so later rounds would not see the change; {self._fix(before)}"
            )
        return None

    def note_break(self) -> None:
        """Notes the state here, where the workers may leave the block."""
        self._at_breaks += [place._replace(before=place.read()) for place in self._places]

    def changed_after_break(
        self, is_safe: Callable[[Any], bool], is_temporary: Callable[[FrameType, str], bool]
    ) -> str | None:
        """Describes a change that the workers may skip, and how to do without it."""
        for place, before, now in itertools.chain(*map(_changes, self._at_breaks)):
            # A new name is harmless, since plain Python would fail at its use if the line had been
            # skipped. A new entry in a dictionary may be a cache.
            is_new = before is ABSENT and (place.name or not isinstance(now, Number | str))
            if is_new or is_safe(now):
                continue
            where = "after a break_if" if self._is_loop else "inside a branch"
            mistake = (
                f"`{place.label}` changes {where}, but Python runs those lines even if the "
                f"workers skip them; {self._fix(before)}"
            )
            if place.frame and is_temporary(place.frame, place.label):
                if not bytecode.is_cell(place.frame):
                    continue
                # `is None` would not notice that the name is withdrawn.
                if before is not None:
                    self.withdrawn.append((place.frame.f_globals, place.label, mistake))
                    continue
            return mistake
        return None

    def _is_carried(self, place: _Place, before: Any, now: Any, moved: set[int]) -> bool:
        is_assigned_first = place.name in self._names.assigned - self._names.read_first
        if is_assigned_first and not (
            self._trace and self._trace.is_read_first(place.name, place.owner)
        ):
            return False
        if isinstance(before, self._value_class):
            # Storing each round's result over an older one is harmless if that was never used.
            uses = self._uses.get(id(before))
            return uses != before._uses or id(before) in moved  # type: ignore[attr-defined]
        if before is ABSENT and place.name in self._names.probed:
            # A number that is made when it is first needed may be a constant.
            is_constant = isinstance(now, Number) and "getattr" not in self._names.read_first
            return self._is_result(now) and not is_constant and self._is_looked_up(place, now)
        if before is ABSENT:
            # A new entry is a cache or a result, unless it is a count.
            has_default = not self._names.read_first.isdisjoint((".get", ".setdefault"))
            is_count = type(now) is int or (has_default and isinstance(now, Number))
            return place.name is None and (
                is_count or (self._is_result(now) and self._is_looked_up(place, now))
            )
        if before is None:
            return isinstance(now, Number | self._field_class | self._value_class) or (
                self._is_result(now)
                and (self._is_indexed(place, now) or self._is_looked_up(place, now))
            )
        return True

    def _is_indexed(self, place: _Place, now: Any) -> bool:
        """Whether the block may read this item by a subscript before it has stored one."""
        owner, names = place.owner, self._names
        holders = {it.name for it in self._places if it.before is owner}
        holders = {it for it in holders if not place.name and f"{it}[]" in names.read_first}
        keys = (it.key for it in names.lookups if it.name == "[]" and it.owner in holders)
        return any(
            it is ABSENT or not isinstance(owner, dict) or owner.get(it) is now for it in keys
        )

    def _is_looked_up(self, place: _Place, now: Any) -> bool:
        """Whether the block may read this very attribute, or this entry with a default."""
        owner, lookups = place.owner, self._names.lookups
        if owner is ABSENT or isinstance(owner, defaultdict | Counter):
            return True
        if place.name:
            holders = {it.owner for it in lookups if it.name == place.name}
        elif not isinstance(owner, dict):
            return False
        else:
            calls = (it for it in lookups if it.name in (".get", ".setdefault"))
            holders = {it.owner for it in calls if it.key is ABSENT or owner.get(it.key) is now}
        for name in holders:
            held = [it.before for it in self._places if name and it.name == name]
            is_known = held and name not in self._names.assigned
            if not is_known or any(owner is it for one in held for it in (one, *type(one).__mro__)):
                return True
        return False

    def _is_result(self, thing: Any) -> bool:
        """Whether it is a number, a value, or a row with a value."""
        is_row = isinstance(thing, tuple | list) or type(thing).__name__ == "Vector"
        has_value = is_row and any(isinstance(it, self._value_class) for it in thing)
        return has_value or isinstance(thing, Number | self._value_class)

    def _add_block(self, frame: FrameType) -> None:
        if jump := _jump_out(frame.f_code, frame.f_lasti, self._is_loop):
            raise BadInput(
                f"the `{type(jump).__name__.lower()}` on line {jump.lineno} leaves a block that "
                "runs only once in Python, so the workers would know nothing of it; end a repeat "
                "loop with loop.break_if(...) or loop.until(...), and skip lines with job.when(...)"
            )
        names = bytecode.of_with_block(frame.f_code, frame.f_lasti)
        self._add_names(names, first_reads.doubtful(frame.f_code, frame.f_lasti))
        for name in names.assigned | names.read_first:
            if name[0] != ".":
                self._add_place(name, name, partial(frames.variable, frame, name), frame)

    def _add_function(self, function: FunctionType) -> None:
        names = bytecode.of_function(function.__code__)
        self._add_names(names, first_reads.doubtful(function.__code__))
        cells = introspect.cells(function)
        for name in (names.read_first | names.assigned) & (
            cells.keys() | function.__globals__.keys()
        ):
            owner = cells.get(name, function.__globals__)
            self._add_place(name, name, partial(introspect.read, owner, name))
        self._pending.append((f"a default of {function.__name__}", function.__defaults__))

    def _add_names(self, names: bytecode.Names, doubtful: frozenset[str]) -> None:
        self._doubtful |= doubtful
        self._names.assigned |= names.assigned
        self._names.assigned_after_launch |= names.assigned_after_launch
        self._names.read_first |= names.read_first
        self._names.probed |= names.probed
        self._names.lookups |= names.lookups
        for name in (names.read_first | doubtful) & self._unnamed.keys():
            self._pending += self._unnamed.pop(name)

    def _add_place(
        self,
        label: str,
        name: str | None,
        read: Callable[[], Any],
        frame: FrameType | None = None,
        owner: Any = ABSENT,
    ) -> None:
        before = read()
        self._places.append(_Place(label, name, read, before, frame, owner))
        if name is None:
            return
        is_read = name in self._names.read_first or name in self._doubtful
        if name[0] != "." or is_read or name in _IMPLICIT:
            self._pending.append((label, before))
        else:
            self._unnamed.setdefault(name, []).append((label, before))

    def _add_attributes(self, label: str, owner: Any) -> None:
        namespace = getattr(owner, "__dict__", {})
        self._namespaces.append((label, owner))
        for name in list(namespace):
            read = partial(namespace.get, name, ABSENT)
            self._add_place(f"{label}.{name}", f".{name}", read, owner=owner)
        for name in getattr(type(owner), "__slots__", ()):
            read = partial(getattr, owner, name, ABSENT)
            self._add_place(f"{label}.{name}", f".{name}", read, owner=owner)

    def _add_fortran(self, label: str, block: Any) -> None:
        """f2py assigns in place, and a launched kernel may read any variable without naming it."""
        names = self._names
        for name in fortran.variables(block):
            if f".{name}" in names.read_first | names.assigned_after_launch:
                self._add_place(f"{label}.{name}", None, partial(_fortran_bits, block, name))
            elif f".{name}" in names.assigned:
                read = partial(_fortran_bits, block, name)
                self._add_place(f"{label}.{name}", f".{name}", read, owner=block)

    def _add_array(self, label: str, array: Any) -> None:
        array = np.asarray(array)
        if not root(array).flags.writeable:
            return
        if is_flat(array):
            self.copies.append(memory := copy_of(array))
            self._add_place(label, None, memory.is_unchanged)
        else:
            self._add_place(label, None, array.tobytes)

    def _visit(self, label: str, thing: Any) -> None:
        if type(thing) in _IMMUTABLE or id(thing) in self._seen:
            return
        self._seen[id(thing)] = thing
        if isinstance(thing, self._value_class):
            self._uses[id(thing)] = thing._uses  # type: ignore[attr-defined]
        elif isinstance(thing, FunctionType):
            if _is_own(thing.__globals__.get("__name__"), self._package):
                self._add_function(thing)
        elif isinstance(thing, ModuleType):
            self._visit_module(label, thing)
        elif isinstance(thing, type):
            if _is_own(thing.__module__, self._package):
                self._add_attributes(label, thing)
                self._pending += [(base.__name__, base) for base in thing.__bases__]
        else:
            self._visit_object(label, thing)

    def _visit_module(self, label: str, module: ModuleType) -> None:
        if _is_own(module.__name__, self._package):
            self._add_attributes(label, module)
        else:
            self._foreign.append((label, module))
            blocks = (it for it in vars(module).items() if fortran.is_fortran(it[1]))
            self._pending += [(f"{label}.{name}", block) for name, block in blocks]
        if module is os:
            self._pending.append((f"{label}.environ", os.environ))

    def _visit_object(self, label: str, thing: Any) -> None:
        is_namespace = isinstance(thing, types.SimpleNamespace | Namespace)
        if is_namespace or _is_own(type(thing).__module__, self._package):
            self._add_attributes(label, thing)
            self._pending.append((type(thing).__name__, type(thing)))
        elif hasattr(thing, "__dict__"):
            self._foreign.append((label, thing))
            # A Numba function keeps its Python function here.
            self._pending.append((label, vars(thing).get("py_func")))
        if isinstance(thing, np.ndarray):
            self._add_array(label, thing)
        elif _state(thing) is not None:
            self._add_place(label, None, partial(_state, thing), owner=thing)
        elif _has_inline_position(thing):
            guards = Guards()
            guards.inline_state(thing)
            self._add_place(label, None, guards.hold, owner=thing)
            self._pending += [(label, part) for part in gc.get_referents(thing)]
        elif f"{type(thing).__module__}.{type(thing).__name__}".startswith(_HOLD_ARRAYS):
            parts = introspect.parts([thing]).values()
            self._pending += [(label, it) for it in parts if isinstance(it, np.ndarray)]
        if isinstance(thing, defaultdict | Counter):
            self._names.read_first.add(".get")
        self._pending += [(label, part) for part in _parts(thing) if type(part) not in _IMMUTABLE]

    def _fix(self, before: Any) -> str:
        if isinstance(before, self._field_class):
            return "exchange the fields' contents with job.swap(a, b), and leave the names alone"
        return (
            "make it a job.variable(...) before the block and change that with += or .set(), or "
            "change it outside the block"
        )


def alias(variable: Any, was_set: bool) -> str | None:
    """Describes a name that was meant to keep an old value of `variable`, which is being set.

    A list may also collect variables that are new, so it counts only if this one `was_set` before.
    """
    frame = sys._getframe(1)
    while frame.f_code.co_filename.startswith(PACKAGE_FOLDER) and frame.f_back:
        frame = frame.f_back
    copies = bytecode.copies(frame.f_code)
    records = bytecode.records(frame.f_code) if was_set else ()
    for target, source in (*copies, *records):
        if _named(frame, source) is variable:
            held = _named(frame, target)
            if held is variable if (target, source) in copies else _ends_with(held, variable):
                return (
                    f"`{target}` holds the variable `{source}` itself, so it would change with it; "
                    f"to keep the value as it is at that line, write `{source}.get()` there"
                )
    return None


def _named(frame: FrameType, path: str) -> Any:
    """What a name such as `self.total` stands for. No property is called."""
    name, *attributes = path.split(".")
    found = frames.variable(frame, name)
    for attribute in attributes:
        found = getattr(found, "__dict__", {}).get(attribute, ABSENT)
    return found


def _ends_with(history: Any, variable: Any) -> bool:
    """Whether the newest entry of `history` is `variable`, or a row that holds it."""
    if not isinstance(history, list | deque | dict) or not history:
        return False
    newest = next(reversed(_parts(history)))
    return any(each is variable for each in (newest, *_parts(newest)))


@lru_cache(maxsize=4096)
def _jump_out(code: CodeType, entered_at: int, is_loop: bool) -> ast.stmt | None:
    """A `break` out of the `with` block that the instruction at `entered_at` enters. Out of a
    branch, `continue` and `return` count too.

    This needs the source, since bytecode does not tell those from the other ways out.
    """
    line = next(itertools.islice(code.co_positions(), entered_at // 2, None))[0] or 0
    try:
        nodes = ast.walk(ast.parse("".join(linecache.getlines(code.co_filename))))
    except SyntaxError:
        return None
    blocks = (node for node in nodes if isinstance(node, ast.With))
    kinds = {ast.Break} if is_loop else {ast.Break, ast.Continue, ast.Return}
    entered = (it for it in blocks if it.lineno <= line <= _header_end(it))
    return next((jump for block in entered for jump in _jumps(block, kinds)), None)


def _jumps(node: Any, kinds: set[Any]) -> Iterator[ast.stmt]:
    """The statements of these kinds that would leave `node`."""
    if type(node) in kinds:
        yield node
    for child in () if isinstance(node, ast.FunctionDef) else ast.iter_child_nodes(node):
        is_in_loop = isinstance(node, ast.For | ast.While) and child in node.body
        yield from _jumps(child, kinds & {ast.Return} if is_in_loop else kinds)


def _header_end(block: ast.With) -> int:
    return block.items[-1].context_expr.end_lineno or 0


def _driver_frames(frame: FrameType | None) -> Iterator[FrameType]:
    """The frame that enters the loop, and those that enter it through `contextlib`."""
    is_entering = True
    while frame and (is_entering or frame.f_globals is vars(contextlib)):
        if is_entering and frame.f_globals is not vars(contextlib):
            yield frame
        is_entering, frame = frame.f_globals is vars(contextlib), frame.f_back


@lru_cache(maxsize=1024)
def _is_own(module: str | None, package: str) -> bool:
    """Whether a module is the driver's own. Libraries keep caches, which may change at will."""
    path = getattr(sys.modules.get(module or ""), "__file__", None)
    return str(module).partition(".")[0] in (package, "__main__") or is_users_file(path)


def _has_inline_position(thing: Any) -> bool:
    """Whether it is an iterator or an input file whose own memory shows how far it has come."""
    if isinstance(thing, io.TextIOWrapper | io.BufferedReader):
        return not (thing.closed or thing.writable())
    is_known = type(thing).__module__ in ("builtins", "itertools", "_csv")
    return is_known and isinstance(thing, Iterator)


def _fortran_bits(block: Any, name: str) -> Any:
    return fortran.bits(getattr(block, name)) or ()


def _state(thing: Any) -> Any:
    """A copy of what a container, an iterator or a generator holds, or None for anything else."""
    if isinstance(thing, dict):
        return dict(thing)
    if thing is os.environ:
        return frozenset(vars(thing)["_data"].items())
    if isinstance(thing, list | deque):
        return list(thing)
    if isinstance(thing, set):
        return frozenset(thing)
    if isinstance(thing, bytearray):
        return bytes(thing)
    if isinstance(thing, np.random.Generator | np.random.BitGenerator | np.random.RandomState):
        return pickle.dumps(thing)
    if isinstance(thing, random.Random):
        return thing.getstate()
    if isinstance(thing, types.GeneratorType):
        frame = thing.gi_frame
        return (frame.f_lasti, *frames.local_variables(frame).values()) if frame else ()
    return None


def _parts(thing: Any) -> Any:
    """The objects that code can reach through `thing`, other than by attribute."""
    if isinstance(thing, dict):
        return thing.values()
    if isinstance(thing, list | tuple | deque):
        return thing
    if isinstance(thing, partial):
        return thing.func, thing.args, thing.keywords
    if isinstance(thing, types.MethodType):
        return thing.__func__, thing.__self__
    if isinstance(thing, types.BuiltinMethodType | types.MethodWrapperType):
        return () if isinstance(thing.__self__, ModuleType) else (thing.__self__,)
    if isinstance(thing, staticmethod | classmethod):
        return (thing.__func__,)
    return (thing.fget, thing.fset) if isinstance(thing, property) else ()


def _changes(place: _Place) -> Iterator[tuple[_Place, Any, Any]]:
    """What has been replaced in `place`, and by what."""
    before, now = place.before, place.read()
    if before is now:
        return
    pairs: Any = [(before, now)]
    if place.name is None and isinstance(before, dict):
        pairs = ((before.get(key, ABSENT), now.get(key, ABSENT)) for key in before | now)
    elif isinstance(before, list | tuple) and type(now) is type(before) and len(before) == len(now):
        pairs = zip(before, now, strict=True)
    yield from ((place, old, new) for old, new in pairs if not _same(old, new))


def _same(before: Any, now: Any) -> bool:
    if before is now or type(before) is not type(now):
        return before is now
    if isinstance(before, tuple):
        return len(before) == len(now) and all(map(_same, before, now))
    return isinstance(before, Number | str | bytes | frozenset) and bool(before == now)
