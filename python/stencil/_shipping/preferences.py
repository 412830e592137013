"""Reads what the driver has added to `builtins`, for one kernel."""

import builtins
import ctypes
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from typing import Any

from stencil._capture import code_names, introspect, preferences, settings
from stencil._capture.settings import KNOWN_PACKAGES, Assignment
from stencil._capture.unsent import Unsent, likeness
from stencil._shipping.pickler import Pickler

_set_up: list[tuple[object, str, Any]] = []
"""Set-up functions, each with a name in `builtins` and the value that it has put there."""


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
