"""Finds the user's code that the driver may run."""

from collections.abc import Iterator
from types import CodeType, FunctionType, ModuleType
from typing import Any

from stencil._capture.origin import is_users, users_frames


def driver_code(captured_scopes: list[dict[str, Any]]) -> set[CodeType]:
    """The user's code that is running, or lies in a module that is running or is captured."""
    frames = list(users_frames())
    scopes = {id(each): each for each in (*(f.f_globals for f in frames), *captured_scopes)}
    for scope in [*scopes.values()]:
        modules = (each for each in scope.values() if type(each) is ModuleType)
        scopes |= {id(vars(each)): vars(each) for each in modules if is_users(each)}
    return {frame.f_code for frame in frames}.union(*map(_functions, scopes.values()))


def _functions(scope: dict[str, Any]) -> Iterator[CodeType]:
    members = [*scope.values()]
    for kind in members[:]:
        if issubclass(type(kind), type) and kind.__module__ == scope.get("__name__"):
            members += vars(kind).values()
    return (f.__code__ for f in members if type(f) is FunctionType and f.__globals__ is scope)
