"""Finds the variables of installed packages that the driver may have set."""

import datetime
import enum
import functools
import os
import pathlib
import re
import sys
from collections.abc import Iterable, Iterator
from types import CodeType, FunctionType, ModuleType
from typing import Any

import numpy as np

from stencil._capture import code_names, settings
from stencil._capture.guards import Guards
from stencil._capture.introspect import attributes, class_scope
from stencil._capture.origin import is_users, is_users_class, is_users_file
from stencil._capture.restoring import ANY_VARIABLE
from stencil._capture.settings import Assignment

_RUNS_OTHER_CODE = {"subprocess", "Popen", "popen", "CDLL", "cdll", "load_library", "dlopen"}
_CALL_DEPTH = 4
_ATTRIBUTE_DEPTH = 3
_VALUES = (*settings.SIMPLE, enum.Enum, pathlib.PurePath, datetime.date, datetime.timedelta)
_WRAPPERS = (classmethod, staticmethod)


def assignments(
    packages: set[str], words: set[str], driver: Iterable[CodeType], guards: Guards
) -> tuple[Assignment, ...]:
    """The variables of installed packages that the driver's code may have set.

    Those are the ones that it names, and the ones that the functions which it names assign. Adds
    the words of the packages' functions that the kernel calls to `words`.
    """
    packages = packages - {"stencil", "builtins", "cloudpickle", "sys", "os", ""}
    known = settings.KNOWN_PACKAGES
    found = [code_names.names(code) for code in driver]
    assigned = set().union(*(names.assigned for names in found))
    named = assigned.union(*(names.words for names in found))
    modules = _loaded(packages) if packages - known or assigned else []
    unknown = [it for it in modules if it.__name__.partition(".")[0] not in known]
    for _ in range(_CALL_DEPTH):
        for names in [code_names.names(f.__code__) for f in _functions(unknown, named)]:
            named |= names.words | names.assigned
            if names.words & {"environ", "getenv"}:
                words |= {ANY_VARIABLE} if names.reads_any_variable else names.words
    for module in unknown:
        words |= _variables_in(vars(module).get("__file__") or "") & os.environ.keys()
    if words & _RUNS_OTHER_CODE:
        words.add(ANY_VARIABLE)
    chosen: list[Assignment] = []
    for module in modules:
        if module in unknown:
            members = _members(vars(module), named, (), guards)
        else:
            public = {name for name in assigned & words if not name.startswith("_")}
            members = _members(vars(module), public, (), guards) if public else iter(())
        chosen += [(module.__name__, path, value) for path, value in members]
    return tuple(chosen)


@functools.cache
def _variables_in(path: str) -> frozenset[str]:
    """The strings in a compiled module that may name environment variables, if it reads any."""
    code = pathlib.Path(path).read_bytes() if path.endswith(".so") else b""
    found = re.findall(rb"[A-Z][A-Z0-9_]{2,}(?=\0)", code) if b"getenv" in code else ()
    return frozenset(name for name in map(bytes.decode, found) if settings.is_sent_unasked(name))


def _loaded(packages: set[str]) -> list[ModuleType]:
    named = [(n, m) for n, m in [*sys.modules.items()] if n.partition(".")[0] in packages]
    found = [(n, m) for n, m in named if type(m) is ModuleType]
    return [m for n, m in sorted(found) if m.__name__ == n and not is_users(m)]


def _functions(modules: list[ModuleType], named: set[str]) -> Iterator[FunctionType]:
    for module in modules:
        members = [*vars(module).items()]
        for _, kind in members[:]:
            if isinstance(kind, type) and kind.__module__ == module.__name__:
                members += vars(kind).items()
        for name, member in members:
            if name in named or name in ("__call__", "__setattr__", "__setitem__", "__init__"):
                member = getattr(member, "__func__", None) if type(member) in _WRAPPERS else member
                if type(member) is FunctionType:
                    yield member


def _members(
    scope: dict[str, Any], named: set[str], path: tuple[str, ...], guards: Guards
) -> Iterator[tuple[tuple[str, ...], Any]]:
    """The named data in `scope`, and in the settings objects and classes that it holds."""
    for name in sorted(name for name in scope if settings.is_fortran(scope[name])):
        for variable, value in _fortran_variables(scope[name], named, guards):
            yield (*path, name, variable), value
    for name in sorted(name for name in named & scope.keys() if not name.startswith("__")):
        value, kind = scope[name], type(scope[name])
        guards.entry(scope, name)
        if _is_data(value, _ATTRIBUTE_DEPTH):
            yield (*path, name), value
        elif len(path) < _ATTRIBUTE_DEPTH - 1:
            owner = value if isinstance(value, type) else kind
            if owner.__module__.partition(".")[0] in settings.KNOWN_PACKAGES - {
                "types",
                "argparse",
            }:
                continue
            if isinstance(value, type):
                yield from _members(class_scope(value), named, (*path, name), guards)
            elif settings.is_record(value) and kind.__dictoffset__:
                guards.keys(vars(value))
                yield from _members(vars(value), named, (*path, name), guards)


def _fortran_variables(block: Any, named: set[str], guards: Guards) -> Iterator[tuple[str, Any]]:
    """Copies of the named variables of a Fortran module or common block."""
    for name in sorted(name for name in named if not name.startswith("_")):
        # An allocatable array is None until it is allocated, and may be freed under any view.
        value = getattr(block, name, block)
        if value is None or isinstance(value, np.ndarray):
            kept = None if value is None else value.copy("K")
            guards.equals(block, block, name, kept)
            yield name, kept


def _is_data(value: Any, depth: int) -> bool:
    """Whether `value` is plain data, or a function of the user's that replaces a package's own."""
    if type(value) is np.ndarray:
        return not value.dtype.hasobject
    if isinstance(value, type):
        return issubclass(value, settings.SIMPLE) or is_users_class(value)
    if isinstance(value, _VALUES):
        return True
    if type(value) is FunctionType:
        return is_users_file(value.__code__.co_filename) and value.__code__.co_filename[0] != "<"
    if depth and type(value) in (tuple, list, set, frozenset, dict):
        items = (*value, *value.values()) if type(value) is dict else value
        return all(_is_data(item, depth - 1) for item in items)
    if depth and settings.is_record(value):
        fields = attributes(value).values()
        is_more_than_a_marker = bool(fields) or is_users_class(type(value))
        return is_more_than_a_marker and all(_is_data(each, depth - 1) for each in fields)
    return False
