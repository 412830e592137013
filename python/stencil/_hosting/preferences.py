"""Gives a host its driver's preferences, and undoes tasks' changes to those and to `builtins`."""

import builtins
import contextvars
import functools
import importlib
import os
import sys
from collections.abc import Callable
from typing import Any, NamedTuple

from stencil._capture import preferences
from stencil._capture.guards import Guards
from stencil._capture.introspect import ABSENT
from stencil._capture.preferences import GROUPS, Values
from stencil._hosting.setters import Maker
from stencil.errors import BadInput


class Sent(NamedTuple):
    """A driver's preferences."""

    groups: dict[str, Values]
    needs_locale: bool


DEFAULTS = Sent({}, False)


def received(groups: Any, needs_locale: bool, load: Callable[[bytes], Any]) -> Sent:
    """Takes what `_shipping/preferences.py` has made."""

    def function(name: str, pickled: bytes) -> Callable[..., Any]:
        # Most kernels never call it, and must not need what it needs.
        loaded = functools.cache(lambda: load(pickled))

        def call(*arguments: Any, **options: Any) -> Any:
            if not pickled:
                raise BadInput(
                    f"it uses the script's formatter for `{name}`, which cannot be pickled; make "
                    "that a plain function, or set it in the kernel"
                )
            return loaded()(*arguments, **options)

        return call

    found = {
        group: {name: function(name, it) if type(it) is bytes else it for name, it in values}
        for group, values in groups
    }
    return Sent(found, needs_locale)


class Preferences:
    """Between tasks, each is as it was last sent, or else has its default."""

    def __init__(self, on_formatters: Callable[[], object]) -> None:
        self._sent, self._on_formatters = DEFAULTS, on_formatters
        self._own: dict[str, Values] = {name: {} for name in GROUPS}
        """What packages have set as tasks imported or called them."""
        self._held = dict(self._own)
        self._is_in_task = self._is_importing = False
        self._builtins: dict[str, Any] = {}
        self._guards = Guards()
        # Every import runs its module through this function, and nothing public shows its end.
        machinery = vars(sys.modules["_frozen_importlib"])
        machinery["_load_unlocked"] = functools.partial(self._import, machinery["_load_unlocked"])

    def adopt(self, sent: Sent) -> None:
        """Takes these, and the present contents of `builtins`, as what tasks must leave."""
        if sent != self._sent or not self._builtins or not self._guards.hold():
            self._sent = sent
            self._write()

    def begin_task(self) -> None:
        """Refuses a kernel that needs a locale which this machine lacks."""
        if self._sent.needs_locale:
            for category, name in self._sent.groups["locale"].items():
                if self._held["locale"].get(category, preferences.FIRST_LOCALES[category]) != name:
                    raise BadInput(
                        f"it uses the script's locale, `{name}`, which {os.uname().nodename} "
                        "lacks; install it there, or set one that every machine has"
                    )
        self._is_in_task = True

    def restore(self) -> list[str]:
        """Undoes what a task has changed, and describes the settings concerned."""
        self._is_in_task = False
        if self._guards.hold():
            return []
        # Compiled modules keep their own state under private names.
        names = [it for it in _differing(self._builtins, vars(builtins)) if it[:1] != "_"]
        _copy(names, self._builtins, vars(builtins))
        groups = [name for name in GROUPS if preferences.read(name) != self._held[name]]
        self._write()
        changed = [f"`{name}` of `builtins`" for name in names]
        return changed + [f"the settings of `{name.lstrip('_')}`" for name in groups]

    def keep(self, makers: Callable[[], dict[str, Maker]]) -> Sent:
        """Spares from `restore` the changes that no later task may make again.

        Gives the kernel's preferences from now on. A cache is its snapshot's alone, but a package
        serves the whole process.
        """
        for name in () if self._guards.hold() else GROUPS:
            was, now = self._held[name], preferences.read(name)
            if now != was and (maker := makers()[name]) is not Maker.KERNEL:
                keys = [key for key in was | now if was.get(key) != now.get(key)]
                # The driver's value outranks one that an import has set.
                own = self._own[name]
                keys = [key for key in keys if key not in own or own[key] != now.get(key)]
                values = dict(self._sent.groups.get(name, {}))
                if maker is Maker.PACKAGE:
                    _copy(keys, now, own)
                    keys = [key for key in keys if key in values]
                _copy(keys, now, values)
                self._sent = self._sent._replace(groups=self._sent.groups | {name: values})
        return self._sent

    def _import(self, load: Callable[[Any], Any], spec: Any) -> Any:
        """What a module sets as a task imports it stays, since no later task would set it."""
        if self._is_importing or not self._is_in_task:
            return load(spec)
        scope, before = vars(builtins).copy(), {name: preferences.read(name) for name in GROUPS}
        self._is_importing = True
        try:
            return load(spec)
        finally:
            self._is_importing = False
            _copy(_differing(scope, vars(builtins)), vars(builtins), self._builtins)
            for name, was in before.items():
                now = preferences.read(name)
                keys = [key for key in was | now if was.get(key) != now.get(key)]
                _copy(keys, now, self._own[name])

    def _write(self) -> None:
        for name, group in GROUPS.items():
            wanted = self._own[name] | self._sent.groups.get(name, {})
            if preferences.read(name) != wanted:
                group.write(importlib.import_module(name), wanted)
                if name == "numpy":
                    self._on_formatters()
        self._held = {name: preferences.read(name) for name in GROUPS}
        self._builtins, self._guards = dict(vars(builtins)), Guards()
        self._guards.items(vars(builtins))
        self._guards.returns(None, contextvars.copy_context, contextvars.copy_context())
        for name in GROUPS:
            preferences.guard(name, self._guards)


def _differing(old: Values, new: Values) -> list[str]:
    return [name for name in old | new if old.get(name, ABSENT) is not new.get(name, ABSENT)]


def _copy(names: list[str], source: Values, target: Values) -> None:
    for name in names:
        if name in source:
            target[name] = source[name]
        else:
            target.pop(name, None)
