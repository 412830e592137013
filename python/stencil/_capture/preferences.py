"""Settings that have known defaults, so that only those which differ need to be sent.

Unlike those in `settings.LIBRARIES`, they are in no fingerprint: some follow the login or the
terminal, and the records in earlier exports were made without them.
"""

import builtins
import functools
import locale
import os
import sys
from collections.abc import Callable
from contextlib import suppress
from types import BuiltinFunctionType
from typing import Any, NamedTuple

import numpy as np

from stencil._capture.guards import Guards, are_equal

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
"""Those settings of one module that differ from their defaults, by name."""


class _Group(NamedTuple):
    read: Callable[[Any], Values]
    write: Callable[[Any, Values], object]
    """Gives all the others their defaults."""
    guard: Callable[[Any, Guards], object]
    users: tuple[str, ...] = ()
    """Which of the known packages can read them. If there are none, any kernel can."""


def _number(getter: str, setter: str, default: int, *users: str) -> _Group:
    def read(module: Any) -> Values:
        return {} if (now := getattr(module, getter)()) == default else {setter: now}

    def write(module: Any, values: Values) -> None:
        getattr(module, setter)(values.get(setter, default))

    def guard(module: Any, guards: Guards) -> None:
        guards.returns(module, getattr(module, getter), getattr(module, getter)())

    return _Group(read, write, guard, users)


def _formatters(_: object) -> Values:
    options = np.get_printoptions()
    found = {**(options["formatter"] or {}), "override_repr": options.get("override_repr")}
    return {kind: it for kind, it in found.items() if it is not None}


def _set_formatters(_: object, values: Values) -> None:
    formatter = dict(values)
    more = {"override_repr": formatter.pop("override_repr")} if "override_repr" in values else {}
    np.set_printoptions(formatter=formatter or None, **more)  # type: ignore[arg-type]


def _guard_formatters(_: object, guards: Guards) -> None:
    # A guard on the context variables sees to it that this stays the same dictionary.
    if type(formatter := np.get_printoptions()["formatter"]) is dict:
        guards.items(formatter)


def _masked(core: Any) -> Values:
    option = core.masked_print_option
    found = ("display", option.display(), "--"), ("enabled", bool(option.enabled()), True)
    return {name: now for name, now, default in found if not are_equal(now, default)}


def _set_masked(core: Any, values: Values) -> None:
    core.masked_print_option.set_display(values.get("display", "--"))
    core.masked_print_option.enable(values.get("enabled", True))


def _registered(pandas: Any) -> Values:
    options = pandas._config.config._registered_options
    return {name: it.defval for name, it in options.items() if name.startswith("display.")}


def _display_defaults(pandas: Any) -> Values:
    # This one has another default in a notebook.
    return _registered(pandas) | {"display.max_columns": 0}


def _display(pandas: Any, defaults: Values | None = None) -> Values:
    found = {}
    for name, default in (defaults or _display_defaults(pandas)).items():
        now = functools.reduce(dict.__getitem__, name.split("."), pandas.options.d)
        if not are_equal(now, default):
            found[name] = now
    return found


def _set_display(pandas: Any, values: Values) -> None:
    defaults = _display_defaults(pandas)
    for name in (_display(pandas) | values).keys() & defaults.keys():
        pandas.set_option(name, values.get(name, defaults[name]))


def _guard_display(pandas: Any, guards: Guards) -> None:
    display = pandas.options.d["display"]
    for table in (display, *display.values()):
        if type(table) is dict:
            guards.items(table)


def _first_locales() -> dict[str, str]:
    """Python starts with the login's locale for the types of characters, and C's for the rest."""
    characters = locale.setlocale(locale.LC_CTYPE)
    is_first = characters in ("C", *map(os.environ.get, ("LC_ALL", "LC_CTYPE", "LANG")))
    others = "LC_COLLATE", "LC_MESSAGES", "LC_MONETARY", "LC_NUMERIC", "LC_TIME"
    return {"LC_CTYPE": characters if is_first else "", **dict.fromkeys(others, "C")}


FIRST_LOCALES = _first_locales()


def _locales(_: object) -> Values:
    now = {name: locale.setlocale(getattr(locale, name)) for name in FIRST_LOCALES}
    return {name: it for name, it in now.items() if it != FIRST_LOCALES[name]}


def _set_locales(_: object, values: Values) -> None:
    """One that this machine lacks is left at its default."""
    for name, first in FIRST_LOCALES.items():
        for choice in (values.get(name, first), first):
            with suppress(locale.Error):
                locale.setlocale(getattr(locale, name), choice)
                break


def _guard_locales(_: object, guards: Guards) -> None:
    now = functools.partial(vars(locale)["_setlocale"], locale.LC_ALL)
    guards.returns(locale, now, now())


GROUPS = {
    "numpy": _Group(_formatters, _set_formatters, _guard_formatters),
    "numpy.ma.core": _Group(
        _masked, _set_masked, lambda m, it: it.items(vars(m.masked_print_option))
    ),
    "pandas": _Group(_display, _set_display, _guard_display, ("pandas", "xarray")),
    "locale": _Group(_locales, _set_locales, _guard_locales),
    "calendar": _number("firstweekday", "setfirstweekday", 0, "calendar"),
    "_csv": _number("field_size_limit", "field_size_limit", 128 << 10, "csv", "_csv", "pandas"),
    "sys": _number(
        "get_int_max_str_digits", "set_int_max_str_digits", sys.int_info.default_max_str_digits
    ),
}
"""By the names of their modules. `docs/kernel-contract.md` lists them."""


def _imported(name: str) -> Any:
    """A group's module, unless a thread is still importing it, or the user's has its name."""
    module = sys.modules.get(name)
    is_partial = getattr(getattr(module, "__spec__", None), "_initializing", False)
    is_other = name == "calendar" and not hasattr(module, "setfirstweekday")
    return None if is_partial or is_other else module


def read(name: str) -> Values:
    """The settings of a group. Its module has the defaults until it is imported."""
    return GROUPS[name].read(module) if (module := _imported(name)) else {}


def chosen(name: str) -> Values:
    """Like `read`, but the mere import of pandas in a notebook is no change."""
    if name == "pandas" and (pandas := _imported(name)):
        return _display(pandas, _registered(pandas))
    return read(name)


def guard(name: str, guards: Guards) -> None:
    """Guards the settings that a group has now."""
    guards.entry(sys.modules, name)
    if module := _imported(name):
        GROUPS[name].guard(module, guards)
    elif name in sys.modules:
        guards.returns(name, lambda: _imported(name) is None, True)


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
