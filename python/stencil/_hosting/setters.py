"""Tells from a kernel's code what can have changed a preference in one of its tasks."""

from collections.abc import Iterable
from enum import Enum, auto
from types import BuiltinFunctionType, FunctionType, MethodType
from typing import Any

from stencil._capture import code_names
from stencil._capture.introspect import CACHED_FUNCTION, cells, read
from stencil._capture.origin import SHIPPED

_SETTERS = {
    "numpy.ma.core": {"masked_print_option", "set_display"},
    "pandas": {"set_option", "reset_option", "option_context", "options"},
    "locale": {"setlocale", "resetlocale"},
    "calendar": {"setfirstweekday"},
    "_csv": {"field_size_limit"},
    "sys": {"set_int_max_str_digits"},
}
"""By group. NumPy's formatters always end with the task, as its other options do."""


class Maker(Enum):
    """Any but the first may make its change only once."""

    KERNEL = auto()
    CACHED_FUNCTION = auto()
    PACKAGE = auto()


def makers(objects: list[Any]) -> dict[str, Maker]:
    """For each group, what changes it, if a task of the snapshot that has these objects does."""
    wrapped = [vars(it).get("__wrapped__") for it in objects if type(it) is CACHED_FUNCTION]
    functions = {it for it in objects if type(it) is FunctionType and SHIPPED in it.__globals__}
    cached = {it for it in wrapped if type(it) is FunctionType} & functions
    # So are, in effect, the functions that only those name.
    while helpers := ((functions - cached) & _named(cached)) - _named(functions - cached):
        cached |= helpers
    plain, once = _words(functions - cached), _words(cached)
    # A setter may be captured under another name.
    kinds = FunctionType, BuiltinFunctionType, MethodType
    plain |= {getattr(it, "__name__", "") for it in objects if type(it) in kinds} - once
    found = {"numpy": Maker.KERNEL}
    for group, setters in _SETTERS.items():
        other = Maker.CACHED_FUNCTION if setters & once else Maker.PACKAGE
        found[group] = Maker.KERNEL if setters & plain else other
    return found


def _named(functions: Iterable[FunctionType]) -> set[FunctionType]:
    found: list[Any] = []
    for it in functions:
        found += *map(it.__globals__.get, _words([it])), *map(read, cells(it).values())
    return {it for it in found if type(it) is FunctionType}


def _words(functions: Iterable[FunctionType]) -> set[str]:
    codes = [code for it in functions for code in code_names.nested(it.__code__)]
    texts = {it for code in codes for it in code.co_consts if type(it) is str}
    return texts.union(*(code.co_names + code.co_freevars for code in codes))
