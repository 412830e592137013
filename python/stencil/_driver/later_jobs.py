"""Tells from a script's source that it will go on to open an unnamed job."""

import ast
import linecache
import re
from collections.abc import Iterable
from types import FrameType
from typing import Any

_CONDITIONAL = (ast.IfExp, ast.BoolOp, ast.Lambda, ast.comprehension)
_LEAVING = (ast.Return, ast.Yield, ast.YieldFrom, ast.Break, ast.Continue)


def is_one_certain(frames: Iterable[FrameType]) -> bool:
    """`frames` are opening a job, the innermost first. Any doubt gives False."""
    name = "Job"
    for frame in frames:
        source = "".join(linecache.getlines(frame.f_code.co_filename))
        try:
            body, function = ast.parse(source).body, None
        except SyntaxError:
            return False
        if re.search(r"[eE]xit|quit", source):
            return False
        # Find the innermost block that has the running line, and the function of that.
        is_always_reached = True
        while True:
            spans = (range(it.lineno, (it.end_lineno or 0) + 1) for it in body)
            found = [at for at, span in enumerate(spans) if frame.f_lineno in span]
            if len(found) != 1:
                return False
            statement: Any = body[at := found[0]]
            is_always_reached &= not _has(body[:at], _LEAVING)
            if not hasattr(statement, "body") or statement.body[0].lineno > frame.f_lineno:
                break
            if isinstance(statement, ast.FunctionDef):
                function, is_always_reached = statement, not statement.decorator_list
            else:
                is_always_reached &= isinstance(statement, ast.With)
            body = statement.body
        running = _calls(statement, name)
        for earlier, later in zip(body[at:], body[at + 1 :], strict=False):
            if _has([earlier], _LEAVING):
                break
            if _calls(later, name) & running:
                return True
        if not (running and function and is_always_reached):
            return False
        name = function.name
    return False


def _calls(statement: ast.stmt, name: str) -> set[str]:
    """The callees of that name that it is sure to call. A `Job` counts only if it is unnamed."""
    parts: list[Any] = [statement] if isinstance(statement, ast.Expr | ast.Assign) else []
    parts += statement.items if isinstance(statement, ast.With) else []
    calls = [it for part in parts for it in ast.walk(part) if isinstance(it, ast.Call)]
    if name == "Job":
        naming = {"name", "reference", None}
        calls = [it for it in calls if not (it.args or naming & {k.arg for k in it.keywords})]
    callees = () if _has(parts, _CONDITIONAL) else (ast.unparse(it.func) for it in calls)
    return {it for it in callees if it.rpartition(".")[2] == name}


def _has(nodes: Iterable[ast.AST], kinds: Any) -> bool:
    return any(isinstance(it, kinds) for node in nodes for it in ast.walk(node))
