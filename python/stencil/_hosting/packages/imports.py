"""Fails a task that imports a package which the driver has loaded, but did not compare."""

import builtins
import sys
import traceback
from collections.abc import Callable, Collection
from typing import Any

from stencil._capture import refusals
from stencil._capture.origin import LISTED, SHIPPED, is_listed


class Imports:
    """Sees every import in this process, also of a module that another kernel has loaded."""

    def __init__(self, around_loading: Callable[[Callable[[], Any]], Any]) -> None:
        """`around_loading` is to call its argument, which runs a module and all that it imports."""
        self.barred: Collection[str] = ()
        self.compared: Collection[str] = ()
        self._around_loading, self._is_loading = around_loading, False
        machinery = vars(sys.modules["_frozen_importlib"])
        self._statement, self._function = builtins.__import__, machinery["_gcd_import"]
        self._plain_load = machinery["_load_unlocked"]
        vars(builtins)["__import__"], machinery["_gcd_import"] = self._import, self._import_module
        machinery["_load_unlocked"] = self._load

    def _import(
        self, name: str, globals: Any = None, locals: Any = None, fromlist: Any = (), level: int = 0
    ) -> Any:
        if self.barred and not level:
            self._check(name)
        return self._statement(name, globals, locals, fromlist, level)

    def _import_module(self, name: str, package: str | None = None, level: int = 0) -> Any:
        self._check(package or name if level else name)
        return self._function(name, package, level)

    def _check(self, name: str) -> None:
        """What a listed library imports is its own business, and so is all that this imports."""
        if (package := name.partition(".")[0]) not in self.barred:
            return
        for frame, _ in traceback.walk_stack(sys._getframe()):
            caller = str(frame.f_globals.get("__name__")).partition(".")[0]
            if SHIPPED in frame.f_globals or caller in self.compared:
                refusals.refuse(
                    f"it imports `{package}` in a way that the driver could not foresee, and so "
                    "was not sent what the script has set there; "
                    f"add `import {package}` to the kernel"
                )
            if caller in LISTED and caller != "stencil":
                return
            package = package if is_listed(caller) or caller not in sys.modules else caller

    def _load(self, spec: Any) -> Any:
        return self.loading(lambda: self._plain_load(spec))

    def loading(self, load: Callable[[], Any]) -> Any:
        """Calls `load`, and treats all its imports as one."""
        if self._is_loading:
            return load()
        self._is_loading = True
        try:
            return self._around_loading(load)
        finally:
            self._is_loading = False
