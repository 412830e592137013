"""The variables around a resumable loop, and which of them the script may still read."""

import ast
import ctypes
import inspect
import sys
from collections.abc import Iterable, Iterator
from functools import partial
from types import FrameType, FunctionType
from typing import Any

from stencil._capture import code_names, scratch
from stencil._capture.introspect import ABSENT
from stencil._capture.origin import is_users_file
from stencil._lints import frames, syntax
from stencil._lints.liveness import Liveness, assigns
from stencil._state.swallowing import may_swallow

Space = dict[str, Any]

_REFLECTIVE = {"eval", "exec", "globals", "locals", "vars"}
"""Code that calls one of these can read any variable."""


class Variables:
    """Those that are *live* as a step begins: they may be read before they are assigned.

    Each has a label, which is its name, with that of its module or function where need be.
    """

    def __init__(self, caller: FrameType) -> None:
        self.caller, self._frames = caller, [*_users_frames(caller)]
        self._labels: dict[tuple[int, str], str] = {}
        self._places: dict[str, tuple[FrameType | Space, str]] = {}
        self._imported: set[str] = set()
        self.left_by_steps: frozenset[str] = frozenset()
        """Those that each step assigns anew, and that the script may read after its loop."""
        around = syntax.statements(caller)
        self._has_source = around is not None
        self._loop = around[-1] if around and isinstance(around[-1], ast.For) else None
        # Kernels may read the loop's own variable as a global, which each step assigns first.
        self._counters = assigns(self._loop.target) if self._loop else frozenset()
        for frame in self._frames:
            code = frame.f_code
            own = () if frames.is_global(frame) else (*code.co_varnames, *code.co_cellvars)
            own += () if frames.is_global(frame) else (*frames.local_variables(frame),)
            for name in sorted(self._live(frame)):
                self._add(frame if name in own else frame.f_globals, name, name)

    def add_global(self, space: Space, name: str) -> bool:
        """Counts a module's variable as live, unless it is the loop's own. Returns whether its
        value is to be compared."""
        is_here = space is self.caller.f_globals
        if is_here and name in self._counters and frames.is_global(self.caller):
            return False
        self._add(space, name, name if is_here else f"{space.get('__name__')}.{name}")
        return not _is_scratch(space, name)

    def add_imports(self, names: Iterable[str]) -> dict[str, Any]:
        """Counts the user's modules whose names end so as live. Returns those that are imported."""
        self._imported |= (ends := {name.rpartition(".")[2] for name in names})
        return _users_modules(ends)

    def live(self, of_scratch: bool = False) -> dict[str, Any]:
        """By label, the values of those that are not declared as scratch, or of those that are."""
        found = {} if of_scratch else _users_modules(self._imported)
        for label, (home, name) in self._places.items():
            value = (
                home.get(name, ABSENT) if isinstance(home, dict) else frames.variable(home, name)
            )
            space = home if isinstance(home, dict) else home.f_globals
            if value is not ABSENT and _is_scratch(space, name) == of_scratch:
                found[label] = value
        return found

    def others(self) -> list[tuple[str, Any]]:
        """The other variables of the running functions and of their modules, and named scratch."""
        homes = {id(it.f_globals): (it.f_globals, it.f_globals) for it in self._frames}
        functions = (it for it in self._frames if not frames.is_global(it))
        homes |= {id(it): (frames.local_variables(it), it.f_globals) for it in functions}
        return [
            (name, value)
            for key, (held, space) in homes.items()
            for name, value in held.items()
            if (key, name) not in self._labels or _is_scratch(space, name)
        ]

    def loose(self) -> tuple[Space, dict[str, Any]]:
        """In a notebook, its variables, and those of them that this cell assigns and that only a
        later cell could read, as they are now. Otherwise, nothing."""
        cell = next(filter(syntax.is_cell, self._frames), None)
        if cell is None or not (around := syntax.statements(cell)):
            return {}, {}
        space = cell.f_globals
        own = [it for it in space.values() if type(it) is FunctionType and it.__globals__ is space]
        names = assigns(around[0]).union(*(code_names.names(it.__code__).rebound for it in own))
        return space, {name: space[name] for name in (names & space.keys()) - self._live(cell)}

    def assign(self, values: dict[str, Any]) -> None:
        """Sets variables of the code that has the loop."""
        frame, code = self.caller, self.caller.f_code
        own = (*code.co_varnames, *code.co_cellvars, *code.co_freevars)
        for name, value in values.items():
            if name in own:
                frame.f_locals[name] = value
                if sys.version_info < (3, 13):
                    ctypes.pythonapi.PyFrame_LocalsToFast(ctypes.py_object(frame), 0)
            else:
                frame.f_globals[name] = value

    def obstacle(self) -> str | None:
        """Why no variables could tell where the loop is, and the remedy. Call it from a step."""
        if not self._has_source:
            return "the source of the loop cannot be read; run it from a file or a notebook's cell"
        frame, between = sys._getframe(), set()
        while frame is not self.caller and frame.f_back:
            between.add(frame.f_globals["__name__"].partition(".")[0])
            frame = frame.f_back
        steps = self._loop.iter if self._loop else None
        if "tqdm" in between and isinstance(steps, ast.Call):
            steps = next(iter(steps.args), None)
        is_direct = isinstance(steps, ast.Call) and ast.unparse(steps.func).endswith(".steps")
        is_in_generator = any(it.f_code.co_flags & inspect.CO_GENERATOR for it in self._frames)
        if is_direct and between <= {"stencil", "tqdm"} and not is_in_generator:
            return None
        return (
            "the loop's steps pass through another iterator, whose position cannot be saved; "
            "write `for step in job.steps(count, state):` in an ordinary function"
        )

    def _add(self, home: FrameType | Space, name: str, label: str) -> None:
        if (id(home), name) not in self._labels:
            while label in self._places:
                label = f"outer.{label}"
            self._labels[id(home), name], self._places[label] = label, (home, name)

    def _live(self, frame: FrameType) -> frozenset[str]:
        every = (*frames.local_variables(frame), *frame.f_globals)
        around: Any = syntax.statements(frame)
        if around:
            scope, statement = around[0], around[-1]
            before = (liveness := Liveness(scope.body, partial(may_swallow, frame))).before
            is_loop = statement is self._loop
            live = before[statement.body[0]] - self._counters if is_loop else before[statement]
            if is_loop:
                at_end = (
                    before[statement.orelse[0]] if statement.orelse else liveness.after[statement]
                )
                self.left_by_steps = (at_end & assigns(statement)) - live
            aliases = (it for it in syntax.walk_scope(scope) if isinstance(it, ast.alias))
            self.add_imports(it.name for it in aliases if it.lineno >= statement.lineno)
            froms = (it for it in syntax.walk_scope(scope) if isinstance(it, ast.ImportFrom))
            self.add_imports(it.module or "" for it in froms if it.lineno >= statement.lineno)
            if not live & _REFLECTIVE:
                return live
        counters = self._counters if frame is self.caller else ()
        return frozenset(name for name in every if name[:2] != "__" and name not in counters)


def _users_frames(caller: FrameType) -> Iterator[FrameType]:
    frame: FrameType | None = caller
    while frame is not None:
        if frame is caller or is_users_file(frame.f_code.co_filename):
            yield frame
        frame = frame.f_back


def _users_modules(ends: set[str]) -> dict[str, Any]:
    modules = [*sys.modules.items()] if ends else []
    named = (it for it in modules if it[0].rpartition(".")[2] in ends)
    return {name: it for name, it in named if is_users_file(getattr(it, "__file__", None))}


def _is_scratch(space: Space, name: str) -> bool:
    names = name, scratch.EVERY_VARIABLE
    return any((space.get("__name__"), it) in scratch.variables for it in names)
