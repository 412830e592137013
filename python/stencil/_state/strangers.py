"""Opens the restart point of an export that somebody else may have written.

It may hold data, and name the script's own code (`journal/opening-exports.md`).
"""

import io
import os
import pickle
import random
import sys
import zlib
from collections import deque
from collections.abc import Container, Iterable
from enum import Enum
from pathlib import PurePath
from types import BuiltinFunctionType, FunctionType, MethodType
from typing import Any

import numpy as np

from stencil import _native
from stencil._capture.origin import is_users, is_users_class
from stencil._shipping import file_contents, files
from stencil._state import data_types, signatures
from stencil.errors import Refused
from stencil.library import Library, NativeKernel

Name = tuple[str, str]
"""A module, and a qualified name in it."""

_WITH_HARMLESS_METHODS = list, dict, set, deque, random.Random
_HARMLESS_METHODS = ("builtins", "__next__"), ("numpy", "setflags"), ("zoneinfo", "_unpickle")
_CODE_SUFFIXES = ".py", ".pyc", ".pth", ".so"


def is_strangers(data: bytes, job: _native.Job) -> bool:
    """Whether the point is from an export for which nobody has vouched."""
    exported = job.exported()
    if not exported or exported[3] != data or os.environ.get("STENCIL_TRUST_EXPORT") == "1":
        return False
    return not signatures.is_own(data)


def names_of(pickled: Iterable[Any]) -> set[Name]:
    """Those of the classes and functions among what a pickler has met."""
    code = (it for it in pickled if issubclass(type(it), type | FunctionType | BuiltinFunctionType))
    return {(it.__module__, it.__qualname__) for it in code}


def refusal(what: str) -> Refused:
    """That of an export which does `what`."""
    return Refused(
        f"the export {what}, which could run code, and this account has not signed it. If you "
        "trust whoever could write it, run the script again with `--trust-export`, or with "
        "STENCIL_TRUST_EXPORT=1"
    )


class Gate:
    """Decides what such a pickle gets for a name. The script's first state has the `own` ones."""

    def __init__(self, own: Container[Name]) -> None:
        self._own = own

    def loads(self, data: bytes) -> Any:
        """Like `pickle.loads`."""

        class Unpickler(pickle.Unpickler):
            find_class = self.find

        return Unpickler(io.BytesIO(data)).load()

    def find(self, module: str, name: str) -> Any:
        """Refuses a name before anything is imported for it."""
        if (module, name) == ("builtins", "getattr"):
            return _member
        if (module, name) == ("_pickle", "loads"):
            return lambda data: self.loads(data)
        if module == "stencil.library" and name in ("Library", "NativeKernel"):
            return _BareLibrary if name == "Library" else NativeKernel
        if (found := data_types.find(module, name)) is not None:
            return found
        first, *rest = name.split(".")
        found = getattr(sys.modules.get(module), "__dict__", {}).get(first)
        for part in rest:
            found = getattr(found, part, None) if isinstance(found, type) else None
        if found is not None and ((module, name) in self._own or _is_scripts(found)):
            return found
        if found is None and is_users(sys.modules.get(module)):
            raise Refused(f"the saved state holds `{name}`; define that before the loop")
        raise refusal(f"names `{module}.{name}`")

    @files.unobserved()
    def check_files(self, saved: dict[str, Any]) -> None:
        """Refuses a point that would write anything but new data, or what the set-up resets."""
        packed = saved.get("own folder")
        own = [*self.loads(zlib.decompress(packed))] if packed else []
        home = os.environ.get("STENCIL_SCRIPT_HOME", "")
        for name, contents in own:
            path, is_hidden = os.path.abspath(os.path.join(home, name)), "/." in f"/{name}"
            is_link, found = isinstance(contents, str), file_contents.read(path)
            is_kept = found in (False, contents) or (
                type(found) is type(contents) is bytes and found.startswith(contents)
            )
            if (
                os.path.isabs(name)
                or is_hidden
                or PurePath(name).suffix in _CODE_SUFFIXES
                or (is_link and (os.path.isabs(contents) or "/." in f"/{contents}"))
                or not (is_kept or path in files.changes())
            ):
                raise refusal(f"would write `{name}`")
        held = [(k, it[1]) for k, it in saved.get("prepared", {}).items() if isinstance(it, tuple)]
        held += [(k, it[0]) for k, it in saved.get("loop's files", {}).get("written", {}).items()]
        paths = [(PurePath(saved.get("folder", ""), name), it) for name, it in own + held]
        links = {path for path, it in paths if isinstance(it, str)}
        for place, _ in paths:
            if ".." in place.parts or not links.isdisjoint(place.parents):
                raise refusal(f"would write `{place}`")


class _BareLibrary:
    """Makes one without reading a file. Those of earlier releases get the script's code."""

    def __new__(cls) -> Any:
        return Library.__new__(Library)


def _is_scripts(thing: Any) -> bool:
    """Whether the user's own code defines it, or its class."""
    if isinstance(thing, type):
        return is_users_class(thing) and thing.__module__ in sys.modules
    return is_users(sys.modules.get(str(getattr(thing, "__module__", ""))))


def _member(owner: Any, name: str) -> Any:
    """Stands for `getattr`, by which pickle saves methods. With that, any code is within reach."""
    kind = owner if isinstance(owner, type) else type(owner)
    is_harmless = kind in (*_WITH_HARMLESS_METHODS, np.random.Generator, np.random.RandomState)
    is_listed = (kind.__module__, name) in _HARMLESS_METHODS
    if type(name) is str and (is_listed or (is_harmless and not name.startswith("_"))):
        return getattr(owner, name)
    defined = getattr(kind, name, None)
    if isinstance(defined, FunctionType | MethodType | Enum) and _is_scripts(defined):
        return getattr(owner, name)
    raise refusal(f"takes `{name}` from a `{kind.__name__}`")
