"""Reads the driver's preferences, and what it has added to `builtins`, for one kernel."""

import builtins
import ctypes
import dis
import itertools
import re
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from types import CodeType
from typing import Any

from stencil._capture import code_names, interrupts, introspect, preferences, settings
from stencil._capture.guards import Guards
from stencil._capture.settings import KNOWN_PACKAGES, Assignment
from stencil._capture.unsent import Unsent, likeness
from stencil._shipping.pickler import Pickler, Reach, Ship

_LOCALE_WORDS = {
    *("setlocale", "getlocale", "localeconv", "nl_langinfo", "format_string", "currency"),
    *("atof", "atoi", "localize", "delocalize", "strxfrm", "strcoll"),
    *("month_name", "month_abbr", "day_name", "day_abbr"),
}
_LOCAL_FIELD = re.compile(r"\{[^{}]*:([^{}]*n|[^{}]*%[aAbBcpxX][^{}]*)\}")
_LOCAL_SPECIFICATION = re.compile(r"[^a-zA-Z]*n|.*%[aAbBcpxX].*")
_LOCAL_TIME = re.compile(r"%[-_0^#EO]?[aAbBchprxX]")
_set_up: list[tuple[object, str, Any]] = []
"""Set-up functions, each with a name in `builtins` and the value that it has put there."""


def for_kernel(pickler: Pickler, words: set[str], ship: Ship) -> tuple[Any, ...]:
    """Those that the kernel in `pickler` may read, and whether it needs the locale; or nothing."""
    may_use_any = bool(pickler.packages - KNOWN_PACKAGES)
    groups = {}
    for name, group in preferences.GROUPS.items():
        if may_use_any or not group.users or not pickler.packages.isdisjoint(group.users):
            preferences.guard(name, pickler.guards)
            if values := preferences.read(name).items():
                groups[name] = tuple((key, _sent(it, ship, pickler.guards)) for key, it in values)
    if not groups:
        return ()
    return tuple(groups.items()), "locale" in groups and _uses_locale(pickler, words)


def _sent(value: Any, ship: Ship, guards: Guards) -> Any:
    """A function goes as its own pickle, which is empty if there can be none."""
    if not callable(value):
        is_simple = isinstance(value, settings.SIMPLE) and type(value) is not bytes
        return value if is_simple else str(value)
    reach = Reach()
    try:
        while True:
            alone = Pickler(reach, ship, Guards())
            alone.dump(value)
            if alone.is_final():
                guards.returns(value, alone.guards.hold, True)
                return alone.out.getvalue()
    except Exception as error:
        interrupts.pass_on(error)
        return b""


def _uses_locale(pickler: Pickler, words: set[str]) -> bool:
    strings = {it for it in pickler.trace if type(it) is str}
    names = words | pickler.numerics
    has_times = not names.isdisjoint(("strftime", "strptime"))
    return (
        not names.isdisjoint(_LOCALE_WORDS)
        or any(map(_LOCAL_FIELD.search, strings))
        or (has_times and any(map(_LOCAL_TIME.search, strings)))
        or any(map(_formats_locally, pickler.codes))
    )


def _formats_locally(code: CodeType) -> bool:
    """Whether it has the likes of `f"{x:n}"` or `format(x, "n")`."""
    steps = [it for it in code_names.instructions(code) if it.opname != "BUILD_STRING"]
    calls = "format" in code_names.names(code).globals
    return any(
        step.opcode in dis.hasconst
        and type(step.argval) is str
        and _LOCAL_SPECIFICATION.fullmatch(step.argval)
        and (then.opname.startswith("FORMAT") or (calls and "CALL" in then.opname))
        for step, then in itertools.pairwise(steps)
    )


@contextmanager
def setting_up(function: Callable[[], object]) -> Iterator[None]:
    """Notes what a set-up function, which the block calls, puts in `builtins`."""
    before = preferences.changed_builtins()
    yield
    for name, value in preferences.changed_builtins().items():
        if name not in before or before[name] is not value:
            _set_up.append((function, name, value))


def _made_by(setups: Iterable[Any], name: str) -> list[Any]:
    """The values that these functions have given to this name, in order."""
    return [it for by, key, it in _set_up if key == name and any(by is each for each in setups)]


def _has_addresses(value: Any) -> bool:
    parts = introspect.parts([value]).values()
    return type(value) is int or any(issubclass(type(it), ctypes.CDLL) for it in parts)


def builtins_for_kernel(
    pickler: Pickler, words: set[str], setups: Iterable[Any]
) -> tuple[list[Assignment], list[Assignment]]:
    """The added ones that it names, and those that it could reach in other ways."""
    scope = vars(builtins)
    read = {name for code in pickler.codes for name in code_names.names(code).globals}
    named = read.difference(name for name, _ in pickler.variables)
    has_module = not words.isdisjoint(("builtins", "__builtins__"))
    has_module = has_module or any(it is builtins for it in pickler.trace)
    may_use_any = bool(pickler.packages - KNOWN_PACKAGES)
    if has_module or may_use_any or named - scope.keys():
        pickler.guards.keys(scope)
    meant: list[Assignment] = []
    spare: list[Assignment] = []
    for name, value in preferences.changed_builtins().items():
        if name in preferences.REPLACEABLE:
            continue
        is_named = name in named or (has_module and name in words)
        if is_named or has_module or (may_use_any and isinstance(value, settings.SIMPLE)):
            pickler.guards.entry(scope, name)
            is_picklable, made = pickler.can_pickle(value), _made_by(setups, name)
            # Each process makes its own connection, library or address.
            if made and made[-1] is value and (not is_picklable or _has_addresses(value)):
                continue
            if not is_picklable:
                value = Unsent(f"builtins.{name}", settings.kind_of(value), likeness(type(value)))
            elif made:
                value = settings.SetUp(value)
            (meant if is_named else spare).append(("builtins", (name,), value))
    return meant, spare
