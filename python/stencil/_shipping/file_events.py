"""Hears how Python code is about to use files, before it does so.

Python announces most uses as audit events. It does not announce a look at a file's properties, or
what `netCDF4` and `h5py` open, so those functions are wrapped: the libraries' as they are imported,
and the others while a job is open. So are those that fail if a rerun calls them again.
"""

import functools
import os
import sys
from collections.abc import Callable, Iterator, Sequence
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from types import ModuleType
from typing import Any, Literal

Access = Literal["look", "list", "read", "update", "add", "replace", "remove", "opening"]
"""The last is by a library that does not show whether it reads, updates or replaces the file."""

_LOOK, _OPEN, _CREATE = "stencil.look", "stencil.open", "stencil.create"
MADE, REMOVED = "stencil.made", "stencil.removed"
"""These follow their calls, with the path and a list of errors that may be emptied."""
_EVENTS: dict[str, list[tuple[Access | None, int, int | None]]] = {
    "open": [(None, 0, None)],
    "os.listdir": [("list", 0, None)],
    "os.scandir": [("list", 0, None)],
    "os.truncate": [("replace", 0, None)],
    "os.mkdir": [("add", 0, 2)],
    "os.link": [("replace", 1, 3)],
    "os.symlink": [("replace", 1, 2)],
    "os.remove": [("remove", 0, 1)],
    "os.rmdir": [("remove", 0, 1)],
    "os.rename": [("remove", 0, 2), ("replace", 1, 3)],
    "sqlite3.connect": [("opening", 0, None)],
    _LOOK: [("look", 0, None)],
    _OPEN: [("opening", 0, None)],
    _CREATE: [],
}
"""For each path of an event: its access, and which details are the path and its open folder."""
EVENTS = frozenset(_EVENTS)
QUESTIONS = {"_announce", "stat", "exists", "lexists", "isfile", "is_file", "getsize", "glob"}
QUESTIONS |= {"", "iterdir", "walk", "_walk", "rglob", "_iglob"}
"""The functions of `os`, `pathlib` and `glob` whose caller learns whether a file exists. The
empty name stands for one that is built in."""

_SILENT = {
    ("os", "stat"): _LOOK,
    ("os", "lstat"): _LOOK,
    ("os", "access"): _LOOK,
    ("os", "mkdir"): MADE,
    ("os", "remove"): REMOVED,
    ("os", "unlink"): REMOVED,
    ("os", "rmdir"): REMOVED,
    ("netCDF4._netCDF4", "_tostr"): _OPEN,
    ("netCDF4._netCDF4", "_set_default_format"): _CREATE,
    ("h5py._hl.files", "make_fid"): _OPEN,
}
"""By module and name, the functions that show a use of a path which no event tells of."""
_MODES: dict[object, Access] = {"r": "read", "r+": "update", "a": "update", "w": "replace"}
"""Those of `h5py`."""
_wrapped: dict[tuple[str, str], Callable[..., Any]] = {}


def uses(event: str, details: tuple[Any, ...]) -> Iterator[tuple[str, Access]]:
    """The paths of one of `EVENTS`, and what is about to be done with each."""
    for access, path_at, folder_at in _EVENTS[event]:
        given = "." if details[path_at] is None else details[path_at]
        if isinstance(given, str | bytes | os.PathLike):
            folder = -1 if folder_at is None else details[folder_at]
            start = "" if folder < 0 else f"/proc/self/fd/{folder}"
            if event == _OPEN and details[1:]:
                access = _MODES.get(details[1], access)
            yield os.path.join(start, os.fsdecode(given)), access or _opening(details[2])


def is_creation(event: str) -> bool:
    """Whether it shows that a library will make anew the file that it has just named."""
    return event == _CREATE


def _opening(flags: int) -> Access:
    if not flags & (os.O_ACCMODE | os.O_CREAT):
        return "read"
    if flags & (os.O_TRUNC | os.O_EXCL):
        return "replace"
    return "add" if flags & os.O_APPEND else "update"


class _WrappingLoader(SourceFileLoader):
    def exec_module(self, module: ModuleType) -> None:
        super().exec_module(module)
        wrap_silent_functions(of_libraries_only=True)


class _LibraryFinder:
    def find_spec(self, name: str, path: Sequence[str] | None, *_: object) -> ModuleSpec | None:
        spec = PathFinder.find_spec(name, path) if name in ("netCDF4", "h5py") else None
        if not (spec and spec.origin and type(spec.loader) is SourceFileLoader):
            return None
        spec.loader = _WrappingLoader(name, spec.origin)
        return spec


def wrap_libraries() -> None:
    """Wraps the libraries' functions, now or as soon as they are imported."""
    wrap_silent_functions(of_libraries_only=True)
    sys.meta_path.insert(sys.meta_path.index(PathFinder), _LibraryFinder())


def wrap_silent_functions(of_libraries_only: bool = False) -> None:
    """Wraps those that have been imported."""
    for (module, name), event in _SILENT.items():
        plain = getattr(sys.modules.get(module), name, None)
        if plain and (module, name) not in _wrapped and not (of_libraries_only and module == "os"):
            _wrapped[module, name] = plain
            # Like a built-in function, this does not become a method in a class.
            wrapper = functools.update_wrapper(functools.partial(_announce, event, plain), plain)
            setattr(sys.modules[module], name, wrapper)
            for supported in (os.supports_fd, os.supports_dir_fd, os.supports_follow_symlinks):
                supported.update([wrapper] if plain in supported else [])


def unwrap_silent_functions() -> None:
    """The libraries' stay wrapped, since another job may follow."""
    for module, name in [it for it in _wrapped if it[0] == "os"]:
        setattr(os, name, _wrapped.pop((module, name)))


def _announce(event: str, plain: Callable[..., Any], /, *arguments: Any, **options: Any) -> Any:
    if (arguments or event == _CREATE) and options.get("dir_fd") is None:
        if event in (MADE, REMOVED):
            return _change_names(event, functools.partial(plain, *arguments, **options))
        sys.audit(event, *arguments[:2])
    return plain(*arguments, **options)


def _change_names(event: str, call: functools.partial[None]) -> None:
    try:
        call()
    except OSError as error:
        if isinstance(error, FileExistsError if event == MADE else FileNotFoundError):
            sys.audit(event, call.args[0], errors := [error.errno])
            if not errors:
                return
        raise
    sys.audit(event, call.args[0], [])
