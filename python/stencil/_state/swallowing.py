"""Finds the `with` blocks after which a script may go on although they have raised."""

import ast
import contextlib
import inspect
import textwrap
from types import FrameType, FunctionType
from typing import Any

from stencil._capture.origin import is_users_file
from stencil._lints import frames, syntax


def may_swallow(frame: FrameType, block: ast.With | ast.AsyncWith) -> bool:
    """Whether anything that is named in the head of the block may suppress an error."""
    # Where a script is interrupted is chance anyway.
    items = (it for it in block.items if "suppress(KeyboardInterrupt)" not in ast.unparse(it))
    return any(_suppresses(_named(frame, node)) for it in items for node in ast.walk(it))


def _named(frame: FrameType, node: ast.AST) -> Any:
    if isinstance(node, ast.Attribute):
        return inspect.getattr_static(_named(frame, node.value), node.attr, None)
    if isinstance(node, ast.Name):
        return contextlib.suppress if node.id == "suppress" else frames.variable(frame, node.id)
    return None


def _suppresses(manager: Any) -> bool:
    """`manager` may also be what makes one. Of libraries' managers, only `suppress` does."""
    kind = manager if isinstance(manager, type) else type(manager)
    is_generator = kind is FunctionType
    owner, name = (manager, "__wrapped__") if is_generator else (kind, "__exit__")
    function = inspect.getattr_static(owner, name, None)
    if not (isinstance(function, FunctionType) and is_users_file(function.__code__.co_filename)):
        return issubclass(kind, contextlib.suppress)
    try:
        source = textwrap.dedent(inspect.getsource(function))
        nodes = [*syntax.walk_scope(syntax.parse(source).body[0])]
    except (OSError, SyntaxError):
        return True
    if is_generator:
        return inspect.isgeneratorfunction(function) and any(map(_ends_an_error, nodes))
    returned = (ast.unparse(it.value) for it in nodes if isinstance(it, ast.Return) and it.value)
    # One that leaves another manager may return what that does.
    return any(it not in ("None", "False") and ".__exit__(" not in it for it in returned)


def _ends_an_error(node: ast.AST) -> bool:
    if isinstance(node, ast.ExceptHandler):
        return not isinstance(node.body[-1], ast.Raise)
    return isinstance(node, ast.Return)
