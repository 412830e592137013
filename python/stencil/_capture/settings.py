"""The one table of the settings that travel with a kernel (`journal/one-table-of-settings.md`).

The driver reads those of every imported library with each snapshot (`_shipping/surroundings.py`).
A host adopts them, and refuses a task that leaves one changed (`_hosting/settings.py`).
"""

import _csv  # noqa: F401
import builtins
import contextvars
import decimal
import functools
import json
import locale
import logging
import os
import re
import sys
import warnings
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple, TypeAlias

import numpy as np

from stencil._capture.guards import Guards, are_equal
from stencil._capture.introspect import ABSENT
from stencil._capture.origin import is_users
from stencil._capture.platform import UnlikeMachine

SIMPLE = (type(None), bool, int, float, complex, str, bytes, np.number, np.bool_, np.dtype)
Values: TypeAlias = dict[str, Any]
"""The settings of one group, by their names. Each is `SIMPLE`, or is a function."""
Settings: TypeAlias = dict[str, Values]
ARGUMENTS = b"sys.argv"
"""Stands for the script's arguments among the names of environment variables."""

_JAX_OF_THE_HOST = re.compile("dir|path|platform|dump|log|cache|port|backend|device|profile")
_LOCALES = "LC_CTYPE", "LC_COLLATE", "LC_MESSAGES", "LC_MONETARY", "LC_NUMERIC", "LC_TIME"
_UNICODE = "C.UTF-8"
_SPECIAL = "loggers that only their packages can make"


class Pickled(bytes):
    """A setting that is a function, as it travels. It is empty if that cannot be pickled."""


class Environment(NamedTuple):
    """The environment variables and the arguments that a kernel sees."""

    values: dict[bytes, bytes | None]
    """None unsets one of a machine's own."""
    differing: frozenset[bytes]
    """The names of those in which the present driver differs from the job's first."""
    arguments: tuple[str, ...]
    first_folder: str = ""
    """Where the job's first driver began, if the kernel's working directory is in doubt."""
    spelled: frozenset[bytes] = frozenset()
    """The secrets whose names the kernel spells out. It may read those from a copy, unseen."""
    required: frozenset[bytes] = frozenset()
    """Those that a task needs if it takes the whole environment, as a program does. They are all
    but the tokens that the driver has inherited."""


def is_secret(value: bytes | None) -> bool:
    """Whether the value of a variable, as it travels, is only a digest."""
    return value is not None and value.startswith(b"\0")


class Group(NamedTuple):
    """Some settings of one module. Each function takes that module first."""

    module: str
    read: Callable[[Any], Values]
    write: Callable[[Any, Values], object]
    defaults: Callable[[Any], Values] = lambda _: {}
    """Fingerprints leave these out, so that it does not matter when a module is imported."""
    guard: Callable[[Any, Guards], object] | None = None
    """Sets guards that are quicker than reading the settings again."""
    is_harmless: Callable[[Values, Values], bool] = lambda _old, _new: False
    """Whether a change concerns only which messages are shown, so that a task may make it."""
    is_data: bool = True
    """If not, they count as code, which a driver that skips steps may have edited. Imports change
    such settings, and the skipped steps may have made some."""
    table: Callable[[Any], object] | None = None
    """The library's own dictionary of these, which is therefore not sent as a variable too."""


def _one(module: str, getter: str, setter: str, default: Any = ABSENT) -> Group:
    """A setting that one function reads, and another sets."""

    def guard(owner: Any, guards: Guards) -> None:
        guards.returns(owner, getattr(owner, getter), getattr(owner, getter)())

    key = getter.removeprefix("get").removeprefix("_")
    return Group(
        module,
        lambda owner: {key: getattr(owner, getter)()},
        lambda owner, values: getattr(owner, setter)(values[key]),
        lambda _: {key: default},
        guard,
    )


def _options(
    module: str, table: Callable[[Any], Any], write: Callable[[Any, str, Any], object]
) -> Group:
    """The settings in a library's own table of options, which may be nested."""

    def read(owner: Any) -> Values:
        return dict(_flattened(table(owner)))

    def write_all(owner: Any, values: Values) -> None:
        now = read(owner)
        for key in differing(now, values):
            if key in now and key in values:
                write(owner, key, values[key])

    def guard(owner: Any, guards: Guards) -> None:
        _guard_all(table(owner), guards)

    return Group(module, read, write_all, guard=guard, table=table)


def _flattened(options: Values, prefix: str = "") -> Iterator[tuple[str, Any]]:
    for name, value in options.items():
        if isinstance(value, dict):
            yield from _flattened(value, f"{prefix}{name}.")
        elif isinstance(value, SIMPLE) or callable(value):
            yield prefix + name, value


def _guard_all(options: Values, guards: Guards) -> None:
    guards.items(options)
    for inner in options.values():
        if isinstance(inner, dict):
            _guard_all(inner, guards)


def _in_context(*_: Any) -> None:
    """NumPy replaces the values of context variables to change these, and `guard` sees that."""


def _raises_alike(old: Values, new: Values) -> bool:
    return all({old[key], new[key]} <= {"ignore", "warn", "print"} for key in differing(old, new))


def _set_printing(_: object, values: Values) -> None:
    options = {key: it for key, it in values.items() if not key.startswith("formatter")}
    formatter = {key.partition(".")[2]: it for key, it in values.items() if "." in key}
    np.set_printoptions(**options, formatter=formatter or None)  # type: ignore[arg-type]


def _masked(core: Any) -> Values:
    option = core.masked_print_option
    return {"display": str(option.display()), "enabled": bool(option.enabled())}


def _set_masked(core: Any, values: Values) -> None:
    core.masked_print_option.set_display(values["display"])
    core.masked_print_option.enable(values["enabled"])


class _Category(type):
    """Stands for the class of warnings that has its name, so that no host must import that."""

    def __subclasscheck__(cls, other: type) -> bool:
        return _name_of(cls) in map(_name_of, other.__mro__)


def _name_of(kind: type) -> tuple[str, str]:
    return kind.__module__, kind.__name__


def _warning_filters(_: object) -> Values:
    """Those after the last that raises an error decide only which warnings are `shown`."""
    filters = [
        (action, _pattern(text), *_name_of(kind), _pattern(module), line)
        for action, text, kinds, module, line in warnings.filters
        for kind in (kinds if isinstance(kinds, tuple) else [kinds])
    ]
    count = max((at + 1 for at, it in enumerate(filters) if it[0] == "error"), default=0)
    return {"filters": json.dumps(filters[:count]), "shown": json.dumps(filters[count:])}


def _pattern(given: re.Pattern[str] | str | None) -> str:
    return re.escape(given) + r"\Z" if isinstance(given, str) else given.pattern if given else ""


def _set_warning_filters(_: object, values: Values) -> None:
    warnings.resetwarnings()
    filters = json.loads(values["filters"]) + json.loads(values["shown"])
    for action, text, home, name, module, line in reversed(filters):
        known = home == "builtins" and getattr(builtins, name, None)
        kind: Any = known or _Category(name, (Warning,), {"__module__": home})
        warnings.filterwarnings(action, text, kind, module, line)


def _guard_warning_filters(_: object, guards: Guards) -> None:
    guards.attributes(warnings, "filters")
    guards.items(warnings.filters)


def _adds_no_error(old: Values, new: Values) -> bool:
    before, after = json.loads(old["filters"]), json.loads(new["filters"])
    return all(it in before for it in after if it[0] == "error")


def _loggers() -> list[logging.Logger]:
    known = logging.root, *logging.root.manager.loggerDict.values()
    return [it for it in known if isinstance(it, logging.Logger)]


def _log_levels(_: object) -> Values:
    levels = sorted((it.name, it.level) for it in _loggers() if it.level)
    special = sorted(it.name for it in _loggers()[1:] if type(it) is not logging.Logger)
    return {"": logging.root.manager.disable, _SPECIAL: " ".join(special), **dict(levels)}


def _set_log_levels(_: object, values: Values) -> None:
    logging.disable(values[""])
    unmade = {*values[_SPECIAL].split()} - {it.name for it in _loggers()}
    for name in {*differing(_log_levels(_), values)} - {"", _SPECIAL, *unmade}:
        logging.getLogger(name).setLevel(values.get(name, 0))


def _guard_log_levels(_: object, guards: Guards) -> None:
    guards.items(logging.root.manager.loggerDict)
    guards.attribute(logging.root.manager, "disable", by_value=True)
    for logger in _loggers():
        guards.entry(vars(logger), "level")


def _decimal_context(_: object) -> Values:
    now = decimal.getcontext()
    keys = "prec", "rounding", "Emin", "Emax", "capitals", "clamp"
    traps = " ".join(sorted(signal.__name__ for signal, is_on in now.traps.items() if is_on))
    return {key: getattr(now, key) for key in keys} | {"traps": traps}


def _set_decimal_context(_: object, values: Values) -> None:
    traps = [getattr(decimal, name) for name in values["traps"].split()]
    options: Values = {**values, "traps": traps}
    decimal.setcontext(decimal.Context(**options))


def _guard_decimal_context(_: object, guards: Guards) -> None:
    now = decimal.getcontext()
    for key in _decimal_context(_).keys() - {"traps"}:
        guards.attribute(now, key, by_value=True)
    # The traps of a context are only a view of it, so the guard's subject keeps the copy alive.
    guards.returns(copy := now.copy(), functools.partial(getattr, now, "traps"), copy.traps)


def _locales(_: object) -> Values:
    """Python takes the types of characters from the login. Any with UTF-8 counts as the plain one,
    since a login's locale is often missing on other machines."""
    now = {name: locale.setlocale(getattr(locale, name)) for name in _LOCALES}
    return now | ({"LC_CTYPE": _UNICODE} if locale.getencoding() == "UTF-8" else {})


def _set_locales(_: object, values: Values) -> None:
    for category in differing(_locales(_), values):
        try:
            locale.setlocale(getattr(locale, category), values[category])
        except locale.Error:
            raise UnlikeMachine(
                f"its locales ({os.uname().nodename} lacks the script's locale, "
                f"`{values[category]}`; install it, or set one that every machine has)"
            ) from None


def _guard_locales(_: object, guards: Guards) -> None:
    now = functools.partial(vars(locale)["_setlocale"], locale.LC_ALL)
    guards.returns(locale, now, now())


def _set_precisions(mpmath: Any, values: Values) -> None:
    mpmath.mp.prec, mpmath.iv.prec = values["mp.prec"], values["iv.prec"]


def _jax_options(jax: Any) -> Values:
    """A member of an enum goes by its value, so that no host must import JAX to read it."""
    options = jax.config.values.items()
    return {
        key: getattr(it, "value", it) for key, it in options if not _JAX_OF_THE_HOST.search(key)
    }


def _guard_jax_options(jax: Any, guards: Guards) -> None:
    for key in _jax_options(jax):
        guards.attribute(jax.config._value_holders[key], "value", by_value=True)


@functools.cache
def _xarray_defaults(xarray: Any) -> Values:
    """xarray changes its table in place, so the module that has it is run once more."""
    options = xarray.core.options
    exec(options.__loader__.get_code(options.__name__), scope := {"__name__": options.__name__})
    return dict(_flattened(scope["OPTIONS"]))


TABLE = {
    "NumPy's errors": Group(
        "numpy",
        lambda m: m.geterr(),
        lambda m, values: m.seterr(**values),
        guard=_in_context,
        is_harmless=_raises_alike,
    ),
    "NumPy's handlers": _one("numpy", "geterrcall", "seterrcall")._replace(guard=_in_context),
    "NumPy's buffers": _one("numpy", "getbufsize", "setbufsize")._replace(guard=_in_context),
    "NumPy's printing": Group(
        "numpy",
        lambda m: dict(_flattened(m.get_printoptions())),
        _set_printing,
        guard=lambda m, guards: guards.items(m.get_printoptions()["formatter"] or {}),
    ),
    "masked arrays": Group(
        "numpy.ma.core",
        _masked,
        _set_masked,
        lambda _: {"display": "--", "enabled": True},
        lambda m, guards: guards.items(vars(m.masked_print_option)),
    ),
    "warnings": Group(
        "warnings",
        _warning_filters,
        _set_warning_filters,
        lambda m: {"shown": _warning_filters(m)["shown"]},
        guard=_guard_warning_filters,
        is_harmless=_adds_no_error,
        is_data=False,
    ),
    "logging": Group(
        "logging",
        _log_levels,
        _set_log_levels,
        guard=_guard_log_levels,
        is_harmless=lambda _old, _new: True,
        is_data=False,
    ),
    "Python's stack": _one("sys", "getrecursionlimit", "setrecursionlimit")._replace(is_data=False),
    "Python's integers": _one("sys", "get_int_max_str_digits", "set_int_max_str_digits"),
    "calendar": _one("calendar", "firstweekday", "setfirstweekday", 0),
    "csv": _one("_csv", "field_size_limit", "field_size_limit"),
    "decimal": Group("decimal", _decimal_context, _set_decimal_context)._replace(
        guard=_guard_decimal_context
    ),
    "the locale": Group("locale", _locales, _set_locales, guard=_guard_locales),
    # Its other options describe a cluster of its own, and may hold tokens.
    "Dask's arrays": _options(
        "dask",
        lambda m: m.config.config["array"],
        lambda m, k, it: m.config.set({f"array.{k}": it}),
    )._replace(defaults=lambda m: dict(_flattened(m.config.merge(*m.config.defaults)["array"]))),
    "JAX": _options("jax", _jax_options, lambda m, key, it: m.config.update(key, it))._replace(
        guard=_guard_jax_options
    ),
    "mpmath": Group(
        "mpmath",
        lambda m: {"mp.prec": m.mp.prec, "iv.prec": m.iv.prec},
        _set_precisions,
        lambda _: dict.fromkeys(("mp.prec", "iv.prec"), sys.float_info.mant_dig),
    ),
    "pandas": _options(
        "pandas", lambda m: m.options.d, lambda m, key, it: m.set_option(key, it)
    )._replace(
        defaults=lambda m: {k: it.defval for k, it in m._config.config._registered_options.items()}
    ),
    "scipy.special": Group(
        "scipy.special",
        lambda m: m.geterr(),
        lambda m, values: m.seterr(**values),
        lambda m: dict.fromkeys(m.geterr(), "ignore") | {"memory": "raise"},
        is_harmless=_raises_alike,
    ),
    "scikit-learn": Group(
        "sklearn",
        lambda m: m.get_config(),
        lambda m, values: m.set_config(**values),
        lambda m: m._config._global_config,
    ),
    "PyTorch": Group(
        "torch",
        lambda m: {"dtype": str(m.get_default_dtype()).removeprefix("torch.")},
        lambda m, values: m.set_default_dtype(getattr(m, values["dtype"])),
        lambda _: {"dtype": "float32"},
    ),
    "xarray": _options(
        "xarray", lambda m: m.core.options.OPTIONS, lambda m, key, it: m.set_options(**{key: it})
    )._replace(defaults=_xarray_defaults),
}
"""By the names that messages give them. `docs/python-kernels.md` lists them."""


def module_of(name: str) -> Any:
    """The module of an imported group."""
    return sys.modules[TABLE[name].module]


def is_library(module: str) -> bool:
    """Whether a module has been imported, and is not one of the user's that has the same name."""
    return sys.modules.get(module) is not None and not is_users(sys.modules[module])


def _is_ready(module: str) -> bool:
    """Another thread may still be importing it."""
    spec = getattr(sys.modules.get(module), "__spec__", None)
    return is_library(module) and not getattr(spec, "_initializing", False)


def imported() -> list[str]:
    """The names of the groups whose modules this process has."""
    return [name for name, group in TABLE.items() if _is_ready(group.module)]


def tables() -> list[object]:
    """The dictionaries in which those modules keep their settings."""
    return [table(module_of(name)) for name in imported() if (table := TABLE[name].table)]


def read() -> Settings:
    """All the settings of those."""
    return {name: TABLE[name].read(module_of(name)) for name in imported()}


def without_defaults(name: str, values: Values) -> Values:
    """Those of a group's settings that a mere import of its module might not have."""
    defaults = TABLE[name].defaults(module_of(name))
    return {key: values[key] for key in differing(defaults, values) if key in values}


def chosen() -> Settings:
    """The settings that count as data, without their defaults."""
    found = ((name, without_defaults(name, it)) for name, it in read().items())
    return {name: values for name, values in found if values and TABLE[name].is_data}


def differing(old: Values, new: Values) -> list[str]:
    """The names of the settings that have other values, or that only one side has."""
    return [key for key in old | new if not are_equal(old.get(key, ABSENT), new.get(key, ABSENT))]


def guard(guards: Guards) -> None:
    """Guards every setting, and which of the modules have been imported."""
    for name, group in TABLE.items():
        guards.entry(sys.modules, group.module)
        if not _is_ready(group.module):
            if is_library(group.module):
                guards.returns(name, functools.partial(_is_ready, group.module), False)
        elif group.guard:
            group.guard(module_of(name), guards)
        else:
            now = functools.partial(group.read, module_of(name))
            guards.returns(name, now, now())
    guards.returns(np, contextvars.copy_context, contextvars.copy_context())
