"""Finds the names that a `repeat` block reads before it assigns them, where its code cannot tell.

In the order of the lines, an assignment may come before every read and yet not cover it: it may lie
under an `if`, or set the same attribute of another object. Such reads are *doubtful*. Refusing them
all would refuse sound blocks, so a block that has any is traced as it runs.
"""

from __future__ import annotations

import sys
import traceback
from collections.abc import Callable
from functools import lru_cache
from itertools import takewhile
from types import CodeType, FrameType
from typing import Any, NamedTuple

from stencil._capture import code_names
from stencil._capture.introspect import ABSENT
from stencil._lints import bytecode, frames

Path = tuple[Any, ...]
"""A variable's name, and then attributes as `.name` and keys as `(is_variable, key)`."""


class _Access(NamedTuple):
    is_read: bool
    name: str
    """As in `bytecode.Names`."""
    path: Path | None
    """It ends with `name`. None stands for an attribute of what some expression gives."""


@lru_cache(maxsize=4096)
def _accesses(code: CodeType) -> dict[int, list[_Access]]:
    """What each instruction reads and assigns, by its offset."""
    found: dict[int, list[_Access]] = {}
    stack: list[Path | None] = []  # The top of Python's, as far as it is known.
    for step in code_names.instructions(code):
        here = found[step.offset] = []
        stack = [] if step.is_jump_target else stack
        # A comprehension's own variable is no access, but it can be an owner.
        if uses := code_names.named_by(step):
            here += (_Access(*it, it[1:]) for it in code_names.variables(code)[step.offset])
            for is_read, name in uses:
                stack = [*stack, (name,)] if is_read else []
        elif verb := bytecode.attribute_verb(step):
            name, owner = f".{step.argval}", stack.pop() if stack else None
            here.append(_Access(verb == "LOAD", name, owner and (*owner, name)))
            stack = [*stack, here[0].path] if verb == "LOAD" else []
        elif step.opname == "LOAD_CONST" and type(step.argval) in (int, str):
            stack.append((None, step.argval))
        elif step.opname == "BINARY_SUBSCR" and len(stack) > 1:
            key, owner = stack.pop(), stack.pop()
            is_simple = key and (len(key) == 1 or (len(key) == 2 and key[0] is None))
            stack.append(
                (*owner, (len(key) == 1, key[-1])) if owner and key and is_simple else None
            )
        elif (step.opname, step.arg) != ("COPY", 1):
            stack = []
    return found


@lru_cache(maxsize=4096)
def doubtful(code: CodeType, entered_at: int | None = None) -> frozenset[str]:
    """The names that a function, or its `with` block, may read without having assigned them."""
    steps, accesses = code_names.instructions(code), _accesses(code)
    part = steps if entered_at is None else bytecode.with_block(code, entered_at)
    offsets, successors = {it.offset for it in part}, bytecode.successors(code)
    first = next(at for at, it in enumerate(steps) if it.offset in offsets)
    assigned: dict[int, frozenset[Path]] = {first: frozenset()}
    pending, found = [first], set()
    while pending:
        step, sure = steps[at := pending.pop()], assigned[at]
        for is_read, name, path in accesses[step.offset]:
            if is_read and path not in sure:
                found.add(name)
            elif not is_read:
                # A path that leads through this name may lead elsewhere now.
                sure = frozenset(it for it in sure if name not in it and (True, name) not in it)
                sure |= {path} if path else set()
        if isinstance(step.argval, CodeType):
            found |= doubtful(step.argval)
        for after, handler in [
            *((it, False) for it in successors[at][0]),
            (successors[at][1], True),
        ]:
            if after is not None and after < len(steps) and steps[after].offset in offsets:
                known = sure & assigned[at] if handler else sure
                if (both := assigned.get(after, known) & known) != assigned.get(after):
                    assigned[after] = both
                    pending.append(after)
    return frozenset(found - (code_names.own_variables(code) if entered_at is None else set()))


def _follow(frame: FrameType, path: Path) -> Any:
    """What `path` leads to; or `ABSENT`, if only the script's code could tell."""
    found = frames.variable(frame, path[0]) if path[0] else ABSENT
    for part in path[1:]:
        if isinstance(part, str):
            found = getattr(found, "__dict__", {}).get(part[1:], ABSENT)
            continue
        key = frames.variable(frame, part[1]) if part[0] else part[1]
        if type(found) is dict and type(key) in (int, str):
            found = found.get(key, ABSENT)
        elif type(found) in (list, tuple) and type(key) is int and -len(found) <= key < len(found):
            found = found[key]
        else:
            return ABSENT
    return found


class Trace:
    """Follows the script's reads and assignments of some names, from now until `stop`."""

    def __init__(
        self, names: set[str], blocks: list[FrameType], is_own: Callable[[FrameType], bool]
    ) -> None:
        self._names, self._blocks, self._is_own = names, blocks, is_own
        self._assigned: dict[tuple[str, int], Any] = {}
        """Each name with the id of its owner, and that owner. `ABSENT` stands for any."""
        self._read_first: dict[tuple[str, int], Any] = {}
        self._outer: Any = sys.gettrace()
        self._before = [(it, it.f_trace, it.f_trace_opcodes) for it in blocks]
        for frame in blocks:
            frames.forbid_writing_back(frame)
            frame.f_trace, frame.f_trace_opcodes = self, True
        sys.settrace(self)

    def stop(self) -> None:
        """Puts back the trace of an outer block or a debugger, unless one has begun meanwhile."""
        if sys.gettrace() is self:
            # It will see these functions return, and `coverage` needs to have seen them begin.
            callers = (it for it, _ in traceback.walk_stack(sys._getframe()))
            for frame in reversed([*takewhile(lambda it: it not in self._blocks, callers)]):
                frame.f_trace = self._outer and self._outer(frame, "call", None)
            sys.settrace(self._outer)
        for frame, trace, has_opcodes in self._before:
            if frame.f_trace is self:
                frame.f_trace, frame.f_trace_opcodes = trace, has_opcodes

    def is_read_first(self, name: str | None, owner: Any) -> bool:
        """Whether this variable, or this attribute of `owner`, was read before it was assigned."""
        return not self._read_first.keys().isdisjoint({(name, id(owner)), (name, id(ABSENT))})

    def __call__(self, frame: FrameType, event: str, _: Any) -> Trace | None:
        frames.forbid_writing_back(frame)
        if event == "call":
            if not self._is_own(frame):
                return None
            frame.f_trace, frame.f_trace_opcodes = self, True
        elif event == "opcode":
            trace: Any = self
            while isinstance(trace, Trace):
                trace._note(frame)
                trace = trace._outer
        return self

    def _note(self, frame: FrameType) -> None:
        code = frame.f_code
        for is_read, name, path in _accesses(code).get(bytecode.announced(code, frame.f_lasti), ()):
            is_local = name in code.co_varnames and name in code_names.own_variables(code)
            is_private = is_local and name not in code.co_cellvars and frame not in self._blocks
            if name not in self._names or is_private:
                continue
            owner = _follow(frame, path[:-1]) if path and len(path) > 1 else ABSENT
            if not is_read:
                self._assigned[name, id(owner)] = owner
            elif owner is ABSENT:
                if all(name != it for it, _ in self._assigned):
                    self._read_first[name, id(owner)] = owner
            elif self._assigned.keys().isdisjoint({(name, id(owner)), (name, id(ABSENT))}):
                self._read_first[name, id(owner)] = owner
