"""Keeps a plain rerun's programs and compiled code from its job's results, until that is open.
From then on, it has a plain driver's compiled code pass the fence against replaced drivers.

The process lacks the preloaded library. Programs get it from their environment, and compiled code
has its imports pointed at it.
"""

import os
import subprocess
import sys
from importlib.machinery import ExtensionFileLoader
from types import ModuleType
from typing import Any

from stencil import _native

_ENVIRONMENT_AT = 5
"""Its position among the arguments of `_posixsubprocess.fork_exec`."""


class Guard:
    """It stands from its making until `lift`."""

    def __init__(self, files: _native.Files, covers_programs: bool) -> None:
        self._files, self._variables = files, files.guard_programs()
        self._exec_module = ExtensionFileLoader.exec_module
        self._handles: dict[Any, int] = {}
        self._starters: dict[str, Any] = {}
        if covers_programs:
            self._cover_programs()

    def _cover_programs(self) -> None:
        for variable in self._variables.items():
            # Programs inherit it, but the script's own view of its variables stays as it is.
            os.putenv(*variable)
        self._starters = {it: vars(subprocess)[it] for it in ("_fork_exec", "_USE_POSIX_SPAWN")}
        vars(subprocess).update(_fork_exec=self._start_program, _USE_POSIX_SPAWN=False)

    def _start_program(self, *arguments: Any) -> Any:
        """Adds the variables to an environment that the script gives to a program."""
        if (given := arguments[_ENVIRONMENT_AT]) is not None:
            own = {os.fsencode(name): os.fsencode(it) for name, it in self._variables.items()}
            theirs = dict(it.split(b"=", 1) for it in given)
            preloaded = own[b"LD_PRELOAD"].split(b":")[0], theirs.get(b"LD_PRELOAD")
            own[b"LD_PRELOAD"] = b":".join(filter(None, preloaded))
            given = [*map(b"=".join, (theirs | own).items())]
        before, after = arguments[:_ENVIRONMENT_AT], arguments[_ENVIRONMENT_AT + 1 :]
        return self._starters["_fork_exec"](*before, given, *after)

    def cover_compiled_code(self) -> None:
        """Covers what has been loaded so far, and each extension module from now on."""

        def exec_module(loader: ExtensionFileLoader, module: ModuleType) -> None:
            self._files.guard_compiled_code(True)
            self._exec_module(loader, module)

        self._files.guard_compiled_code(True)
        ExtensionFileLoader.exec_module = exec_module  # type: ignore[method-assign, assignment]

    def before_lookup(self, library: Any, name: object) -> None:
        """Call it before `ctypes` finds a function. One of the C library has no import to point."""
        source = getattr(library, "_name", "")
        if source is None or "libc.so" in str(source):
            own = sys.modules["ctypes"].CDLL(self._variables["LD_PRELOAD"].split(":")[0])
            first = self._handles.setdefault(library, library._handle)
            library._handle = own._handle if hasattr(own, str(name)) else first

    def lift(self) -> None:
        """Leaves the protection to the job."""
        vars(subprocess).update(self._starters)
        for name in self._variables if self._starters else ():
            os.putenv(name, os.environ[name]) if name in os.environ else os.unsetenv(name)
        for library, handle in self._handles.items():
            library._handle = handle
        ExtensionFileLoader.exec_module = self._exec_module  # type: ignore[method-assign]
        self._files.guard_compiled_code(False)
