"""Admits a host by the packages and libraries that it really loads, or fails to find.

They are compared with the driver's before a task's result counts, so nothing that an unlike machine
has computed is kept (`journal/machine-identity.md`).
"""

import ctypes
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from types import FrameType
from typing import Any

from stencil import _native
from stencil._capture import platform, software
from stencil._capture.origin import PACKAGE_FOLDER, SHIPPED, is_listed
from stencil._capture.platform import PROCESSOR, UnlikeMachine
from stencil._capture.software import Identity, Package
from stencil.errors import BadInput


class Outdated(Exception):
    """This process holds another version of something that it can load or compile only once."""


def is_called_by_kernel() -> bool:
    """Whether the nearest caller beyond Stencil and Python's own modules is no listed library."""
    frame: FrameType | None = sys._getframe(1)
    while frame:
        if SHIPPED in frame.f_globals:
            return True
        package = str(frame.f_globals.get("__name__")).partition(".")[0]
        is_ours = frame.f_code.co_filename.startswith(PACKAGE_FOLDER)
        if not is_ours and package not in sys.stdlib_module_names:
            return not is_listed(package)
        frame = frame.f_back
    return False


class Admission:
    """What this process has loaded. It is also a finder of modules, which finds nothing."""

    def __init__(self) -> None:
        self._first_path = [*sys.path]
        self._tried = {"numpy"}
        """The packages that an import has looked for."""
        self._wanted: set[str] = set()
        """Those that were not merely looked for by a listed library."""
        self._compiled: set[str] = set()
        """Those of which a compiled module has been loaded."""
        self._packages: dict[str, Package] = {}
        """Those that have been admitted, as they were then."""
        self._seen, self._loads = software.loaded_libraries(), _native.libraries_loaded()
        self._libraries: dict[str, tuple[str, str]] = {}
        """By their paths, the libraries to compare, as they were when they were loaded."""
        self._loaded_for: dict[str, Identity] = {}
        self._opened: set[str] = set()
        """The paths of those that no import has loaded, until they have been admitted."""
        self._is_opening = self._has_opened = False
        self._admitted: dict[int, tuple[Identity, int, int]] = {}
        sys.meta_path.insert(0, self)
        self._dlopen, vars(ctypes)["_dlopen"] = vars(ctypes)["_dlopen"], self._open

    def find_spec(self, name: str, path: object = None, target: object = None) -> None:
        """Notes that an import is looking for a module."""
        if path is None and name not in sys.stdlib_module_names:
            self._tried.add(name)
            self._wanted.update([name] if is_called_by_kernel() else ())

    @contextmanager
    def loading_extension(self, name: str) -> Iterator[None]:
        """The libraries that the block loads are those that a compiled module links to."""
        self._note_libraries(are_opened=True)
        self._compiled.add(name.partition(".")[0])
        try:
            yield
        finally:
            self._note_libraries(are_opened=False)

    def check(self, drivers: Identity) -> None:
        """Raises unless all that the process has loaded so far is like the driver's."""
        # The entry keeps `drivers` alive, so that no other object takes its id.
        state = drivers, len(self._tried), _native.libraries_loaded()
        if self._admitted.get(id(drivers)) == state:
            return
        self._note_libraries(are_opened=True)
        for name in sorted(self._tried):
            self._check_package(name, drivers)
        for path in self._libraries:
            self._check_library(path, drivers)
        self._opened.clear()
        portable = drivers.portable | sys.stdlib_module_names
        may_choose = (drivers.used | self._wanted) - portable and self._compiled - portable
        left_out = () if may_choose or self._has_opened else (PROCESSOR,)
        platform.check({fact: it for fact, it in drivers.facts.items() if fact not in left_out})
        self._admitted[id(drivers)] = state

    def _open(self, name: str | None, *options: Any) -> Any:
        self._is_opening |= name is not None
        return self._dlopen(name, *options)

    def _note_libraries(self, are_opened: bool) -> None:
        # The C library loads plug-ins of its own, and the system's libraries get many harmless
        # updates. So those count only if Python code may have asked for them.
        is_asked = are_opened and (self._is_opening or "_cffi_backend" in sys.modules)
        self._is_opening = False
        if self._loads == (loads := _native.libraries_loaded()):
            return
        self._loads = loads
        for path in software.loaded_libraries() - self._seen:
            self._seen.add(path)
            if (package := software.package_of(path)) is not None:
                self._tried.update([package] if package else ())
            elif is_asked or not software.is_systems(path):
                self._libraries[path] = software.describe_library(path)
                self._opened.update([path] if are_opened else ())
                self._has_opened |= are_opened

    def _check_package(self, name: str, drivers: Identity) -> None:
        wanted, loaded = drivers.packages.get(name), self._packages.get(name)
        if loaded is not None and (wanted is None or loaded.is_like(wanted)):
            return
        if loaded is not None:
            software.forget()
        # A module in a folder that a task has added to the path is an input like any other file.
        places = software.find(name, self._first_path if wanted is None else None)
        found = software.describe(name, places, reads_source=True)
        if found.is_like(wanted or Package()):
            if loaded is not None:
                raise Outdated
            self._packages[name] = found
        elif name in drivers.users and not places:
            raise BadInput(
                f"it reaches your module `{name}` by a computed name, so that was not sent with "
                f"it; add `import {name}` to the kernel"
            )
        else:
            subject = f"the package `{name}`"
            raise UnlikeMachine(platform.versus(subject, str(found), str(wanted or "")))

    def _check_library(self, path: str, drivers: Identity) -> None:
        name, _ = loaded = self._libraries[path]
        first = self._loaded_for.setdefault(path, drivers)
        if loaded in drivers.libraries:
            return
        if any(name == other for other, _ in drivers.libraries):
            # It may have been rebuilt since an earlier driver's kernel loaded it.
            if first is not drivers:
                raise Outdated
            raise UnlikeMachine(f"the code of {name}")
        if path in self._opened:
            raise BadInput(
                f"it loads {path}, which the driver has not loaded, so the two cannot be compared; "
                "load it in a function that is given to job.setup"
            )
