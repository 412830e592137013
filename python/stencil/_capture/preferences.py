"""Finds what the script has changed in `builtins`."""

import builtins
from types import BuiltinFunctionType
from typing import Any

_FUNCTIONS = """abs aiter all anext any ascii bin bool bytearray bytes callable chr complex dict
divmod enumerate filter float format frozenset getattr hasattr hash hex id int isinstance
issubclass iter len list map max min next oct ord pow range repr reversed round set slice sorted
str sum tuple zip"""
REPLACEABLE = frozenset(_FUNCTIONS.split())
"""A kernel captures the script's replacement for one of these, as it does a global variable."""
_OF_THE_PROCESS = {
    *("None", "True", "False", "Ellipsis", "NotImplemented", "IOError", "EnvironmentError"),
    *("open", "print", "input", "breakpoint", "exec", "eval", "compile", "exit", "quit"),
    *("copyright", "credits", "license", "help", "display", "get_ipython"),
}
"""Names in `builtins` that are never sent. Shells and debuggers set many of them."""
Values = dict[str, Any]


def is_changed_builtin(name: str) -> bool:
    """Whether the script or a package has given `builtins` this public name, or another value."""
    if name.startswith("_") or name in _OF_THE_PROCESS or name not in vars(builtins):
        return False
    value = vars(builtins)[name]
    is_compiled = type(value) in (type, BuiltinFunctionType)
    return not (is_compiled and (value.__module__, value.__name__) == ("builtins", name))


def changed_builtins() -> Values:
    """All of those, with their values."""
    return {
        name: vars(builtins)[name] for name in sorted(vars(builtins)) if is_changed_builtin(name)
    }
