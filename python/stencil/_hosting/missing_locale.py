"""Notes the calls by which the user's code reads a locale that this machine lacks.

Only a host that lacks one has these functions wrapped. A package's calls do not count, since its
result may not depend on them: pandas tries the names of the months on any date that it parses.
"""

import _locale
import functools
import importlib
import locale
import re
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from types import ModuleType
from typing import Any

from stencil._capture.origin import PACKAGE_FOLDER, is_users_file

_GO_BETWEENS = (__name__, "locale", "calendar", "_strptime")
_LOCAL_TIME = re.compile(r"%[-_0^#EO]?[aAbBchprxX]")
_NUMBERS = ("LC_NUMERIC", "LC_MONETARY")
_CATEGORIES = ("LC_COLLATE", "LC_MESSAGES", "LC_TIME", *_NUMBERS)

read: set[str] = set()
"""The categories that have been read since this was last cleared."""


def _is_users_call() -> bool:
    frame = sys._getframe()
    while frame.f_back and frame.f_globals.get("__name__") in _GO_BETWEENS:
        frame = frame.f_back
    path = frame.f_code.co_filename
    return is_users_file(path) and not path.startswith(PACKAGE_FOLDER)


def _of_format(text: Any) -> tuple[str, ...]:
    return ("LC_TIME",) if isinstance(text, str) and _LOCAL_TIME.search(text) else ()


def _is_parsing() -> bool:
    """To parse any time at all, Python asks for the locale and its names of days and months."""
    frame: Any = sys._getframe()
    while frame and frame.f_globals.get("__name__") != "_strptime":
        frame = frame.f_back
    return frame is not None


def _of_item(item: int) -> tuple[str, ...]:
    """The C library keeps an item's category in its upper half."""
    return tuple(it for it in _CATEGORIES if getattr(locale, it) == item >> 16)


def _of_query(category: Any = None, new: Any = None) -> tuple[str, ...]:
    asked = (it for it in _CATEGORIES if category in (locale.LC_ALL, getattr(locale, it)))
    return tuple(asked) if new is None and not _is_parsing() else ()


class _Noting:
    """Like a compiled function, it does not become a method in a class."""

    def __init__(self, function: Any, reads: Callable[..., tuple[str, ...]]) -> None:
        functools.update_wrapper(self, function)
        self._function, self._reads = function, reads

    def __call__(self, *arguments: Any, **options: Any) -> Any:
        if _is_users_call():
            # The function itself refuses bad arguments.
            with suppress(TypeError):
                read.update(self._reads(*arguments))
        return self._function(*arguments, **options)

    def __reduce__(self) -> Any:
        return self._function.__name__


@functools.cache
def listen() -> None:
    """Wraps the functions, under all the names that modules have given them so far."""
    parse = vars(importlib.import_module("_strptime"))["_strptime"]
    readers: dict[Any, Callable[..., tuple[str, ...]]] = {
        _locale.localeconv: lambda: _NUMBERS,
        _locale.strcoll: lambda *_: ("LC_COLLATE",),
        _locale.strxfrm: lambda *_: ("LC_COLLATE",),
        _locale.nl_langinfo: _of_item,
        _locale.setlocale: _of_query,
        time.strftime: lambda text, *_: () if _is_parsing() else _of_format(text),
        parse: lambda _="", text="%c": _of_format(text),
    }
    wrappers = {id(it): _Noting(it, reads) for it, reads in readers.items()}
    for module in [*sys.modules.values()]:
        scope = vars(module) if type(module) is ModuleType else {}
        scope.update(
            {name: wrappers[id(it)] for name, it in [*scope.items()] if id(it) in wrappers}
        )
