"""Turns functions into bytes that depend only on what the functions do.

A driver that is run again must issue the same statements, code included, although it is another
process and may be in another folder. Plain cloudpickle leaks paths, random ids, the order of sets
and which equal strings happen to be one object.
"""

import importlib
import io
import linecache
import os
import pickle
import re
import sys
import sysconfig
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from types import CodeType, ModuleType
from typing import Any

import cloudpickle

from stencil.errors import BadInput

_PYTHON = f"{sys.version_info.major}.{sys.version_info.minor}".encode()
_WHERE_IT_WAS = ("__file__", "__path__", "__package__", "__cached__", "__spec__", "__loader__")
_RANDOM_ID = re.compile("[0-9a-f]{32}")
_CONTAINERS = {"tuple": tuple, "set": set, "frozenset": frozenset}
_INSTALLED = (sysconfig.get_path("stdlib") + os.sep, os.path.dirname(__file__) + os.sep)


@dataclass
class Shipped:
    """A function that has arrived, and its source by file and line."""

    function: Callable[..., Any]
    source: dict[str, dict[int, str]]

    def show_source(self) -> None:
        """Lets tracebacks quote the source, whose files are not on this machine."""
        for name, lines in self.source.items():
            text = [lines.get(number + 1, "\n") for number in range(max(lines, default=0))]
            linecache.cache[name] = (0, None, text, name)


def dumps(function: Callable[..., Any], home: Any) -> bytes:
    """Serialises `function`, with the modules that lie beside the script or beside `home`."""
    out = io.BytesIO()
    out.write(_PYTHON + b"\n")
    pickler = _StablePickler(out)
    with _by_value(_local_modules(home)):
        pickler.dump(function)
    _StablePickler(out).dump(pickler.source)
    return out.getvalue()


def loads(code: bytes) -> Shipped:
    """Undoes `dumps`."""
    source = io.BytesIO(code)
    python = source.readline().strip()
    if python != _PYTHON:
        raise BadInput(
            f"the driver runs Python {python.decode()}, but {sys.executable} on "
            f"{os.uname().nodename} is {_PYTHON.decode()}; use one version everywhere"
        )
    # A module may have been installed since the last job looked for it.
    importlib.invalidate_caches()
    return Shipped(_Unpickler(source).load(), _Unpickler(source).load())


class _StablePickler(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(self, file: io.BytesIO) -> None:
        super().__init__(file, protocol=5)
        self.source: dict[str, dict[int, str]] = {}
        self._strings: dict[str | bytes, str | bytes] = {}

    def persistent_id(self, obj: Any) -> Any:
        """Replaces the immutable things whose identity or order is an accident."""
        kind = type(obj)
        if kind is str or kind is bytes:
            return self._strings.setdefault(obj, obj)
        if kind is tuple:
            return ["tuple", *obj]
        if kind is set or kind is frozenset:
            return [kind.__name__, *sorted(obj, key=repr)]
        return None

    def reducer_override(self, obj: Any) -> Any:
        if isinstance(obj, CodeType):
            return _named, (_Unnamed(obj), self._keep_source(obj))
        if isinstance(obj, _Unnamed):
            return self.dispatch_table[CodeType](obj.code.replace(co_filename=""))
        if is_jitted(obj):
            fixed = [] if obj._can_compile else obj.nopython_signatures
            return _jit, (obj.py_func, obj.targetoptions, obj.locals, fixed)
        if isinstance(obj, ModuleType):
            reduced = self.dispatch_table[ModuleType](obj)
        else:
            reduced = super().reducer_override(obj)
        if reduced is NotImplemented:
            return reduced
        make, arguments, *rest = reduced
        for namespace in (each for each in arguments if type(each) is dict):
            for name in _WHERE_IT_WAS:
                namespace.pop(name, None)
        if isinstance(obj, type):
            arguments = [None if type(a) is str and _RANDOM_ID.match(a) else a for a in arguments]
        return make, tuple(arguments), *rest

    def _keep_source(self, code: CodeType) -> str:
        """Keeps the lines of `code`, and returns the name of its file without the folder."""
        name = os.path.basename(code.co_filename)
        lines = self.source.setdefault(name, {})
        for _, _, number in code.co_lines():
            if number:
                lines[number] = linecache.getline(code.co_filename, number)
        return name


@dataclass
class _Unnamed:
    """Code for cloudpickle to save. Some of its releases drop the name of the file."""

    code: CodeType


def _named(code: CodeType, name: str) -> CodeType:
    return code.replace(co_filename=name)


class _Unpickler(pickle.Unpickler):
    def persistent_load(self, pid: Any) -> Any:
        return _CONTAINERS[pid[0]](pid[1:]) if type(pid) is list else pid


def is_jitted(obj: Any) -> bool:
    """Whether it is a function that Numba compiles."""
    numba = sys.modules.get("numba.core.registry")
    return numba is not None and isinstance(obj, numba.CPUDispatcher)


def _jit(function: Any, options: dict[str, Any], types: Any, signatures: list[Any]) -> Any:
    import numba

    return numba.jit(signatures or None, locals=types, **{**options, "nogil": True})(function)


def _local_modules(home: Any) -> list[ModuleType]:
    """The imported modules that are the user's own, and so are on no worker."""
    anchors = [sys.modules.get(name) for name in ("__main__", getattr(home, "__module__", ""))]
    folders = {folder_of(anchor) for anchor in anchors} - {None}
    top_level = (module for name, module in list(sys.modules.items()) if "." not in name)
    return [module for module in top_level if folder_of(module) in folders]


def folder_of(module: Any) -> str | None:
    """The folder from which `module` was imported, unless it is installed."""
    if type(module) is not ModuleType:
        return None
    path = vars(module).get("__file__") or ""
    if not path.endswith(".py") or path.startswith(_INSTALLED) or "-packages" + os.sep in path:
        return None
    for _ in range(module.__name__.count(".") + 1 + path.endswith("__init__.py")):
        path = os.path.dirname(os.path.abspath(path))
    return path


@contextmanager
def _by_value(modules: list[ModuleType]) -> Iterator[None]:
    already = cloudpickle.list_registry_pickle_by_value()
    added = {module.__name__: module for module in modules if module.__name__ not in already}
    for module in added.values():
        cloudpickle.register_pickle_by_value(module)
    try:
        yield
    finally:
        for module in added.values():
            cloudpickle.unregister_pickle_by_value(module)
