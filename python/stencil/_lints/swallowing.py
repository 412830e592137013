"""Finds the `with` blocks after which a script may go on although they have raised."""

import contextlib
import inspect
import itertools
from functools import lru_cache
from types import CodeType, FrameType, FunctionType
from typing import Any

from stencil._capture import code_names
from stencil._capture.origin import is_users_file
from stencil._lints import bytecode, frames


def handlers(frame: FrameType) -> frozenset[int]:
    """Those blocks of the frame's code, each as the index of its handler's first instruction."""
    return frozenset(
        handler
        for handler, paths in _managers(frame.f_code).items()
        if any(_may_swallow(_named(frame, path)) or path[-1] == "suppress" for path in paths)
        # Where that interrupts a script is chance anyway.
        and [path[-1] for path in paths] != ["suppress", "KeyboardInterrupt"]
    )


@lru_cache(maxsize=1024)
def _managers(code: CodeType) -> dict[int, list[tuple[str, ...]]]:
    """For each block's handler, the dotted names in the expression that makes its manager."""
    steps, found = code_names.instructions(code), {}
    for at, step in enumerate(steps):
        if step.opname != "BEFORE_WITH":
            continue
        start = at
        while start and steps[start - 1].opname != "BEFORE_WITH":
            if bytecode.line(steps[start - 1]) < bytecode.line(step):
                break
            start -= 1
        paths: list[tuple[str, ...]] = []
        for it in steps[start:at]:
            paths += [(name,) for is_read, name in code_names.variables(code)[it.offset] if is_read]
            if bytecode.attribute_verb(it) and paths:
                paths[-1] += (it.argval,)
        if (handler := bytecode.successors(code)[at + 1][1]) is not None:
            found[handler] = paths
    return found


def _named(frame: FrameType, path: tuple[str, ...]) -> Any:
    found = frames.variable(frame, path[0])
    for name in path[1:]:
        found = inspect.getattr_static(found, name, None)
    return found


def _may_swallow(manager: Any) -> bool:
    """`manager` may also be what makes one. Of libraries' managers, only `suppress` does."""
    if isinstance(manager, FunctionType):
        generator: Any = vars(manager).get("__wrapped__")
        return inspect.isgeneratorfunction(generator) and _goes_on_after_error(generator.__code__)
    kind = manager if isinstance(manager, type) else type(manager)
    leave = inspect.getattr_static(kind, "__exit__", None)
    if not (isinstance(leave, FunctionType) and is_users_file(leave.__code__.co_filename)):
        return issubclass(kind, contextlib.suppress)
    # One that leaves another manager may return what that does.
    harmless = ("CALL", "CALL_FUNCTION_EX") if "__exit__" in leave.__code__.co_names else ()
    steps = code_names.instructions(leave.__code__)
    returned = (
        step if step.opname == "RETURN_CONST" else before
        for before, step in itertools.pairwise(steps)
        if step.opname.startswith("RETURN")
    )
    return any(it.argval if "CONST" in it.opname else it.opname not in harmless for it in returned)


def _goes_on_after_error(code: CodeType) -> bool:
    """Whether the user's `code` has an `except` or a `finally` that need not raise again."""
    verbs = [it.opname for it in code_names.instructions(code)]
    reached = [
        at
        for at, verb in enumerate(verbs)
        if verb == "PUSH_EXC_INFO" and verbs[at + 1] != "WITH_EXCEPT_START"
    ]
    for at in reached:
        reached += {*bytecode.successors(code)[at][0]}.difference(reached)
    return is_users_file(code.co_filename) and any("RETURN" in verbs[at] for at in reached)
