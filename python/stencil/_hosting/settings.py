"""Gives a host the settings of each kernel's driver, and finds what a task has done to them."""

import functools
from collections.abc import Callable
from typing import Any

from stencil._capture import settings
from stencil._capture.guards import are_equal
from stencil._capture.settings import TABLE, Pickled, Settings, Values
from stencil.errors import BadInput


def received(sent: Settings, load: Callable[[bytes], Any]) -> Settings:
    """Replaces each pickled function by one that loads it when it is first called."""

    def function(name: str, pickled: bytes) -> Callable[..., Any]:
        # Most kernels never call it, and must not need what it needs.
        loaded = functools.cache(lambda: load(pickled))

        def call(*arguments: Any, **options: Any) -> Any:
            if not pickled:
                raise BadInput(
                    f"it uses the script's function for the setting `{name}`, which cannot be "
                    "pickled; make that a plain function"
                )
            return loaded()(*arguments, **options)

        return call

    def all_of(values: Values) -> Values:
        return {k: function(k, it) if type(it) is Pickled else it for k, it in values.items()}

    return {name: all_of(values) for name, values in sent.items()}


class HeldSettings:
    """Between tasks, each setting is as it was last sent, or as its module's import left it."""

    def __init__(self) -> None:
        self._sent: Settings = {}
        self._first: Settings = {}
        """The settings of each imported module, as its import left them."""
        self._held: Settings = {}

    def adopt(self, sent: Settings) -> bool:
        """Takes the settings that a kernel was sent. Says whether they are new."""
        if sent is self._sent or sent == self._sent:
            return False
        self._sent = {}
        for name in settings.imported():
            self._write(name, sent)
        self._sent = sent
        return True

    def on_import(self, module: str) -> None:
        """Gives a module its settings. No library is imported only for their sake."""
        for name, group in TABLE.items():
            if group.module == module and settings.is_library(module):
                self._write(name, self._sent)

    def restore(self) -> list[str]:
        """Undoes all changes, and describes those that did more than silence or add messages."""
        changed = []
        for name in self._held.keys() & settings.imported():
            old, new = self._held[name], _read(name)
            if not are_equal(old, new):
                self._write(name, self._sent)
                keys = [] if TABLE[name].is_harmless(old, new) else settings.differing(old, new)
                changed += [f"the setting `{key}` of {name}" for key in keys]
        return sorted(changed)

    def _write(self, name: str, sent: Settings) -> None:
        now = _read(name)
        wanted = self._first.setdefault(name, now) | sent.get(name, {})
        if settings.differing(now, wanted):
            TABLE[name].write(settings.module_of(name), wanted)
        self._held[name] = _read(name)


def _read(name: str) -> Values:
    return TABLE[name].read(settings.module_of(name))
