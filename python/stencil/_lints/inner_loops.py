"""Tells, as a block begins, which of the Python loops inside it will run at least once."""

import ast
import inspect
import operator
from functools import lru_cache
from types import FrameType
from typing import Any

from stencil._capture.introspect import ABSENT
from stencil._lints import frames, syntax
from stencil._lints.liveness import assigns, reads

_COLLECTIONS = (range, tuple, list, dict, set, frozenset, str)
_OPERATORS = {
    ast.Add: operator.add,
    ast.Sub: operator.sub,
    ast.Mult: operator.mul,
    ast.FloorDiv: operator.floordiv,
}


def entered(block: ast.AST, frame: FrameType) -> frozenset[ast.AST]:
    """Those whose items follow from variables that the block does not assign. None of the user's
    code is run to find them."""
    found = ((it, _value(it.iter, frame)) for it in _steady(block))
    return frozenset(loop for loop, items in found if type(items) in _COLLECTIONS and items)


@lru_cache(maxsize=4096)
def _steady(block: ast.AST) -> list[ast.For]:
    loops = (it for it in syntax.walk_scope(block) if isinstance(it, ast.For) and it is not block)
    return [it for it in loops if reads(it.iter).isdisjoint(assigns(block))]


def _value(node: ast.expr, frame: FrameType) -> Any:
    match node:
        case ast.Constant():
            return node.value
        case ast.Name():
            spaces = frames.local_variables(frame), frame.f_globals, frame.f_builtins
            return next((it[node.id] for it in spaces if node.id in it), ABSENT)
        case ast.Attribute():
            return inspect.getattr_static(_value(node.value, frame), node.attr, ABSENT)
        case ast.BinOp() if type(node.op) in _OPERATORS:
            sides = _value(node.left, frame), _value(node.right, frame)
            return _of_integers(_OPERATORS[type(node.op)], *sides)
        case ast.Call(keywords=[]):
            function, given = _value(node.func, frame), [_value(it, frame) for it in node.args]
            if function is range:
                return _of_integers(range, *given)
            if len(given) == 1 and type(given[0]) in _COLLECTIONS:
                if function is len:
                    return len(given[0])
                if any(function is it for it in (enumerate, reversed, sorted)):
                    return range(len(given[0]))
    return ABSENT


def _of_integers(function: Any, *given: Any) -> Any:
    try:
        return function(*given) if all(type(it) is int for it in given) else ABSENT
    except (ArithmeticError, TypeError, ValueError):
        return ABSENT
