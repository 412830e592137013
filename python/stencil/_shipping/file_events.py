"""Hears how Python code is about to use files, before it does so.

Python announces most uses as audit events. It does not announce a look at a file's properties, or
what `netCDF4` and `h5py` open, so those functions are wrapped while a job is open.
"""

import functools
import os
import sys
from collections.abc import Callable, Iterator
from typing import Any, Literal

Access = Literal["look", "list", "read", "update", "add", "replace", "remove"]

_LOOK, _OPEN, _CREATE = "stencil.look", "stencil.open", "stencil.create"
_EVENTS: dict[str, list[tuple[Access | None, int, int | None]]] = {
    "open": [(None, 0, None)],
    "os.listdir": [("list", 0, None)],
    "os.scandir": [("list", 0, None)],
    "os.truncate": [("replace", 0, None)],
    "os.mkdir": [("add", 0, 2)],
    "os.link": [("add", 1, 3)],
    "os.symlink": [("add", 1, 2)],
    "os.remove": [("remove", 0, 1)],
    "os.rmdir": [("remove", 0, 1)],
    "os.rename": [("remove", 0, 2), ("replace", 1, 3)],
    "sqlite3.connect": [("update", 0, None)],
    _LOOK: [("look", 0, None)],
    _OPEN: [("update", 0, None)],
    _CREATE: [],
}
"""For each path of an event: its access, and which details are the path and its open folder."""
EVENTS = frozenset(_EVENTS)
QUESTIONS = {"_announce", "stat", "exists", "lexists", "isfile", "is_file", "getsize", "glob"}
"""The functions of `os`, `pathlib` and `glob` whose caller learns whether a file exists."""

_SILENT = {
    ("os", "stat"): _LOOK,
    ("os", "lstat"): _LOOK,
    ("os", "access"): _LOOK,
    ("netCDF4._netCDF4", "_tostr"): _OPEN,
    ("netCDF4._netCDF4", "_set_default_format"): _CREATE,
    ("h5py._hl.files", "make_fid"): _OPEN,
}
"""By module and name, the functions that show a use of a path which no event tells of."""
_wrapped: dict[tuple[str, str], Callable[..., Any]] = {}


def uses(event: str, details: tuple[Any, ...]) -> Iterator[tuple[str, Access]]:
    """The paths of one of `EVENTS`, and what is about to be done with each."""
    for access, path_at, folder_at in _EVENTS[event]:
        given = "." if details[path_at] is None else details[path_at]
        if isinstance(given, str | bytes | os.PathLike):
            folder = -1 if folder_at is None else details[folder_at]
            start = "" if folder < 0 else f"/proc/self/fd/{folder}"
            for each in [access] if access else _opening(details[2]):
                yield os.path.join(start, os.fsdecode(given)), each


def is_creation(event: str, details: tuple[Any, ...]) -> bool:
    """Whether it shows that a library will make anew the file that it has just named."""
    return event == _CREATE or (event == _OPEN and details[1:] == ("w",))


def _opening(flags: int) -> list[Access]:
    if not flags & (os.O_ACCMODE | os.O_CREAT):
        return ["read"]
    if flags & os.O_TRUNC:
        return ["replace"]
    if flags & os.O_APPEND:
        return ["add"]
    return ["read", "replace"] if flags & os.O_RDWR else ["replace"]


def wrap_silent_functions() -> None:
    """Wraps those that have been imported."""
    for (module, name), event in _SILENT.items():
        plain = getattr(sys.modules.get(module), name, None)
        if plain and (module, name) not in _wrapped:
            _wrapped[module, name] = plain
            # Like a built-in function, this does not become a method in a class.
            wrapper = functools.update_wrapper(functools.partial(_announce, event, plain), plain)
            setattr(sys.modules[module], name, wrapper)
            for supported in (os.supports_fd, os.supports_dir_fd, os.supports_follow_symlinks):
                supported.update([wrapper] if plain in supported else [])


def unwrap_silent_functions() -> None:
    while _wrapped:
        (module, name), plain = _wrapped.popitem()
        setattr(sys.modules[module], name, plain)


def _announce(event: str, plain: Callable[..., Any], /, *arguments: Any, **options: Any) -> Any:
    if (arguments or event == _CREATE) and options.get("dir_fd") is None:
        sys.audit(event, *arguments[:2])
    return plain(*arguments, **options)
