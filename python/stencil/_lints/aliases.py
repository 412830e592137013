"""Finds names that were meant to keep an old value of a `job.variable`, and that change with it."""

import ast
import itertools
import sys
from collections import deque
from collections.abc import Iterator
from functools import lru_cache
from types import FrameType
from typing import Any

from stencil._capture.introspect import ABSENT
from stencil._capture.origin import PACKAGE_FOLDER
from stencil._lints import frames, syntax

Pairs = list[tuple[str, str]]
"""Each is a name that may hold a variable, and another name of that variable."""


def mistake(variable: Any, was_set: bool) -> str | None:
    """Describes such a name in the function that is setting `variable`.

    A list may also collect variables that are new, so it counts only if this one `was_set` before.
    """
    frame = sys._getframe(1)
    while frame.f_code.co_filename.startswith(PACKAGE_FOLDER) and frame.f_back:
        frame = frame.f_back
    if statements := syntax.statements(frame):
        copies, records = _pairs(statements[0])
    else:
        known = dict(frames.local_variables(frame))
        names = [name for name, it in known.items() if it is variable]
        copies = records = [(other, name) for name in names for other in known if other != name]
    for target, source in itertools.chain(copies, records if was_set else ()):
        if _named(frame, source) is variable:
            held = _named(frame, target)
            is_copy = held is variable and (target, source) in copies
            if is_copy or (was_set and _ends_with(held, variable)):
                return (
                    f"`{target}` holds the variable `{source}` itself, so it would change with it; "
                    f"to keep the value as it is at that line, write `{source}.get()` there"
                )
    return None


@lru_cache(maxsize=4096)
def _pairs(scope: ast.AST) -> tuple[Pairs, Pairs]:
    nodes = [*syntax.walk_scope(scope)]
    return [*_copies(nodes)], [*dict.fromkeys(_records(nodes))]


def _copies(nodes: list[ast.AST]) -> Iterator[tuple[str, str]]:
    """The pairs of names in the statements `first = second`.

    With attributes, as in `self.total = total`, that is more often meant to share one object. So
    it counts only if `second` is an attribute that the function goes on to change.
    """
    attributes = [it for it in nodes if isinstance(it, ast.Attribute)]
    changed = {_dotted(it) for it in attributes if isinstance(it.ctx, ast.Store)}
    changed |= {_dotted(it.value) for it in attributes if it.attr == "set"}
    for node in nodes:
        if isinstance(node, ast.Assign | ast.AnnAssign | ast.NamedExpr) and node.value:
            for whole in node.targets if isinstance(node, ast.Assign) else [node.target]:
                sides = (map(_dotted, getattr(it, "elts", [it])) for it in (whole, node.value))
                for target, source in zip(*sides, strict=False):
                    is_meant = source in changed if "." in source else "." not in target
                    if target and source and target != source and is_meant:
                        yield target, source


def _records(nodes: list[ast.AST]) -> Iterator[tuple[str, str]]:
    """The pairs of names in calls that append an item, and in stores of one in a loop."""
    loops = (it for it in nodes if isinstance(it, ast.For | ast.While))
    repeated = {it for loop in loops for it in ast.walk(loop)}
    for node in nodes:
        appends = isinstance(node, ast.Call) and getattr(node.func, "attr", "") == "append"
        targets = node.targets if isinstance(node, ast.Assign) and node in repeated else ()
        if appends or any(isinstance(it, ast.Subscript) for it in targets):
            names = dict.fromkeys(filter(None, map(_dotted, ast.walk(node))))
            yield from itertools.permutations(names, 2)


def _dotted(node: ast.AST) -> str:
    """The text of a name such as `self.total`. It is empty for any other expression."""
    if isinstance(node, ast.Attribute) and (owner := _dotted(node.value)):
        return f"{owner}.{node.attr}"
    return node.id if isinstance(node, ast.Name) else ""


def _named(frame: FrameType, path: str) -> Any:
    """What such a name stands for. No property is called."""
    name, *attributes = path.split(".")
    found = frames.variable(frame, name)
    for attribute in attributes:
        found = getattr(found, "__dict__", {}).get(attribute, ABSENT)
    return found


def _ends_with(history: Any, variable: Any) -> bool:
    """Whether the newest entry of `history` is `variable`, or a row that holds it."""
    if not isinstance(history, list | deque | dict) or not history:
        return False
    newest = next(reversed(_items(history)))
    return any(each is variable for each in (newest, *_items(newest)))


def _items(thing: Any) -> Any:
    if isinstance(thing, dict):
        return thing.values()
    return thing if isinstance(thing, list | tuple | deque) else ()
