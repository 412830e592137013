"""The state outside a kernel's own objects on which its answer can depend.

That is the environment, the settings of libraries, and the variables of installed packages that the
driver may have set. The driver reads them with each snapshot (`_shipping/surroundings.py`), and a
host adopts them before it loads or calls that kernel (`_hosting/process.py`).
"""

import contextvars
import copy
import functools
import logging
import os
import re
import sys
import warnings
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import numpy as np

from stencil import _native
from stencil._capture import platform
from stencil._capture.guards import Guards
from stencil._capture.introspect import is_plain

_JAX_OF_THE_HOST = ".*(dir|path|platform|dump|log|cache|port|backend|device|profile)"
_FORMATTERS = ("formatter", "override_repr")
KNOWN_PACKAGES = {
    *("numpy", "scipy", "pandas", "xarray", "jax", "jaxlib", "numba", "torch", "sklearn"),
    *("stencil", "cloudpickle", "zarr", "netCDF4", "matplotlib", "pytest", "_pytest"),
    *sys.stdlib_module_names,
}
"""Packages whose settings are in `LIBRARIES`, if they have any that change results."""
SIMPLE = (type(None), bool, int, float, complex, str, bytes, np.number, np.bool_, np.dtype)

Step = str | tuple[str | int]
"""An attribute, or in a tuple the key of a dictionary's entry or the index of an item."""
Path = tuple[str, tuple[Step, ...]]
"""An installed module, and the steps from there."""
Assignment = tuple[str, tuple[Step, ...], Any]
"""An installed module, a path in it, and the value there."""
Stamps = tuple[tuple[str, int | bytes], ...]
"""Names of things that a process can load or compile only once, and which version each is."""


class Chosen(NamedTuple):
    """Says of a variable that the driver may have bound it to another object than it had."""

    homes: tuple[Path, ...]
    """Where else the package keeps that object."""


class SetUp(NamedTuple):
    """The value of a builtin that set-up functions assign, which they must not find there."""

    value: Any


class Added(NamedTuple):
    """An entry that the driver may have added. A host keeps one of its own of the same class."""

    value: Any


class Keys(NamedTuple):
    """Those of a dictionary, whose entries are sent one by one."""

    keys: tuple[str | int, ...]


class Settings(NamedTuple):
    """What a kernel's process adopts before it imports anything for the kernel."""

    environment: tuple[tuple[str, str | None], ...]
    is_whole_environment: bool
    libraries: tuple[tuple[str, Any], ...]
    extensions: tuple[tuple[str, Any], ...] = ()
    """The name and the bytes of each compiled module of the user's own."""
    machine: platform.Facts = ()


class _Library(NamedTuple):
    read: Callable[[Any], Any]
    write: Callable[[Any, Any], object]
    table: Callable[[Any], Any] | None = None
    """Gives all that `read` depends on, if that is much quicker."""

    def guard(self, module: Any, guards: Guards) -> None:
        """Guards the settings that `module` has now."""
        now = functools.partial(self.table or self.read, module)
        guards.returns(module, now, copy.deepcopy(now()) if self.table else now())


def _flattened(options: dict[str, Any], prefix: str = "") -> Iterator[tuple[str, Any]]:
    for name, value in options.items():
        if isinstance(value, dict):
            yield from _flattened(value, f"{prefix}{name}.")
        elif isinstance(value, SIMPLE):
            yield prefix + name, value


def _named_options(
    table: Callable[[Any], Any], write: Callable[[Any, str, Any], object], unsent: str = "$"
) -> _Library:
    """A library with a table of options. Those whose names match `unsent` stay the host's own."""
    is_unsent = functools.cache(re.compile(unsent).match)

    def read(module: Any) -> Any:
        return tuple(each for each in _flattened(table(module)) if not is_unsent(each[0]))

    def write_all(module: Any, wanted: Any) -> None:
        present = dict(read(module))
        for name, value in wanted:
            if present.get(name, value) != value:
                write(module, name, value)

    return _Library(read, write_all, table)


def _decimal_context(decimal: Any) -> Any:
    now = decimal.getcontext()
    traps = sorted((signal for signal, on in now.traps.items() if on), key=repr)
    return now.prec, now.rounding, now.Emin, now.Emax, now.capitals, now.clamp, None, traps


def _numpy(_: object) -> Any:
    printing = [each for each in np.get_printoptions().items() if isinstance(each[1], SIMPLE)]
    return tuple(np.geterr().items()), np.geterrcall(), np.getbufsize(), tuple(printing)


def _set_numpy(_: object, settings: Any) -> None:
    errors, handler, buffer, printing = settings
    np.seterr(**dict(errors))
    np.seterrcall(handler)
    np.setbufsize(buffer)
    # NumPy would drop its formatters, which are among the `preferences`.
    kept: dict[str, Any] = {
        it: now for it, now in np.get_printoptions().items() if it in _FORMATTERS
    }
    np.set_printoptions(**dict(printing) | kept)


def _warning_filters(_: object) -> Any:
    """Filters change what a kernel does only if one of them turns a warning into an error."""
    filters = [
        each for each in warnings.filters if each[2].__module__.startswith(("builtins", "numpy"))
    ]
    errors = [at for at, each in enumerate(filters) if each[0] == "error"]
    return tuple(filters[: errors[-1] + 1]) if errors else ()


def _set_warning_filters(_: object, filters: Any) -> None:
    warnings.resetwarnings()
    warnings.filters[:] = (*filters, *_DEFAULT_FILTERS)  # type: ignore[index]


def _log_levels(_: object) -> Any:
    loggers = [("", logging.root), *logging.root.manager.loggerDict.items()]
    levels = ((name, getattr(logger, "level", 0)) for name, logger in loggers)
    return logging.root.manager.disable, tuple(sorted(each for each in levels if each[1]))


def _set_log_levels(_: object, settings: Any) -> None:
    logging.disable(settings[0])
    for name, level in (dict.fromkeys(dict(_log_levels(_)[1]), 0) | dict(settings[1])).items():
        logging.getLogger(name).setLevel(level)


def _arguments(_: object) -> tuple[str, ...]:
    return os.path.basename(sys.argv[0]), *sys.argv[1:]


_DEFAULT_FILTERS = tuple(warnings.filters)
LIBRARIES = {
    "numpy": _Library(_numpy, _set_numpy),
    "warnings": _Library(_warning_filters, _set_warning_filters),
    "sys": _Library(lambda m: m.getrecursionlimit(), lambda m, v: m.setrecursionlimit(v)),
    "sys.argv": _Library(_arguments, lambda m, v: setattr(m, "argv", list(v))),
    "logging": _Library(_log_levels, _set_log_levels),
    "decimal": _Library(_decimal_context, lambda m, v: m.setcontext(m.Context(*v))),
    "jax": _named_options(
        lambda m: m.config.values, lambda m, name, v: m.config.update(name, v), _JAX_OF_THE_HOST
    ),
    "mpmath": _Library(lambda m: m.mp.prec, lambda m, v: setattr(m.mp, "prec", v)),
    "pandas": _named_options(
        lambda m: m.options.d, lambda m, name, v: m.set_option(name, v), r"display\."
    ),
    "scipy.special": _Library(lambda m: m.geterr(), lambda m, v: m.seterr(**v)),
    "sklearn": _Library(lambda m: m.get_config(), lambda m, v: m.set_config(**v)),
    "torch": _Library(lambda m: m.get_default_dtype(), lambda m, v: m.set_default_dtype(v)),
    "xarray": _named_options(
        lambda m: dict(m.get_options()), lambda m, name, v: m.set_options(**{name: v})
    ),
}
"""The settings that travel with a kernel. `docs/kernel-contract.md` lists them."""
ALWAYS_SENT = ("numpy", "warnings", "sys")


def module_of(library: str) -> str:
    """The name of the module that has the settings which `LIBRARIES` lists under this name."""
    return library.removesuffix(".argv")


def guard_those_always_sent(guards: Guards) -> None:
    """Guards the environment and the settings of `ALWAYS_SENT`, in well under a microsecond."""
    guards.items(vars(os.environ)["_data"])
    guards.attributes(warnings, "filters")
    guards.items(warnings.filters)
    guards.returns(sys, sys.getrecursionlimit, sys.getrecursionlimit())
    # NumPy keeps its settings in context variables, and replaces their values to change them.
    guards.returns(np, contextvars.copy_context, contextvars.copy_context())


def libraries_with_settings() -> dict[str, Callable[[], Any]]:
    """For each imported library whose settings can change results, a function that reads them."""
    names = LIBRARIES.keys() & sys.modules.keys() - {"warnings", "sys", "logging"}
    return {name: functools.partial(LIBRARIES[name].read, sys.modules[name]) for name in names}


def is_sent_unasked(name: str) -> bool:
    """Whether a kernel that may read any environment variable is sent this one."""
    return _native.is_sent_unasked(name)


def is_private(path: tuple[Step, ...]) -> bool:
    """Whether a path in a package leads through one of its private names."""
    return any(type(step) is str and step.startswith("_") for step in path)


def is_record(value: Any) -> bool:
    """Whether `value` is a plain object, such as a package keeps its settings in."""
    package = type(value).__module__.partition(".")[0]
    return package not in KNOWN_PACKAGES - {"types", "argparse"} and is_plain(type(value))


def is_preset(value: Any) -> bool:
    """Whether `value` is a record or a marker, which a package may hold under several names."""
    return type(value) is object or is_record(value)


def kind_of(value: Any) -> str:
    """The name of a value's class, and for a list those of its items' classes too."""
    return " ".join(type(it).__name__ for it in (value, *(value if type(value) is list else ())))


def is_standard(module: str) -> bool:
    """Whether a module belongs to Python's standard library."""
    return module.partition(".")[0] in sys.stdlib_module_names
