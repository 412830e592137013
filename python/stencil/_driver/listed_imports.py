"""Notes what the modules of listed libraries hold as they are imported.

That shows later what the script has changed, without a fresh import in another process. Every
process imports this, so it does not import NumPy.
"""

import functools
import sys
import zlib
from collections.abc import Iterable, Iterator
from importlib.machinery import ModuleSpec
from types import FrameType, FunctionType, ModuleType
from typing import Any

from stencil._capture.origin import PACKAGE_FOLDER, TOOLS, is_listed, is_users
from stencil._driver import compilers

Summary = str | tuple[str, str]
"""The text of plain data; or else the module and the name of some code, or of an object's class."""
Summaries = dict[tuple[str, str], Summary]
"""By the name of a variable's class, which is empty for the module's own, and its name."""

_OF_THE_PROCESS = TOOLS.union(
    ("builtins", "sys", "os", "posix", "time", "site", "sysconfig", "importlib", "encodings"),
    ("logging", "warnings", "linecache", "tempfile", "threading", "multiprocessing", "typing"),
)
_SETTINGS = ("numba.core.config", "dask.config")
"""These travel as settings, or with the environment."""
_ATOMS = frozenset({type(None), bool, int, float, complex, str, bytes})
_DEPTH_MAX = 8

as_imported: dict[str, Summaries] = {}
"""By the name of a module. It lacks those that the script may have changed before `watch`."""
first_values: dict[str, dict[str, Any]] = {}
"""The variables of each module of any other package, after its import or at `watch`."""


def is_compared(module: str) -> bool:
    """Whether the variables of this module of a listed library travel with kernels."""
    is_left_out = module.partition(".")[0] in _OF_THE_PROCESS or module in _SETTINGS
    return is_listed(module) and not is_left_out


def holders(module: ModuleType) -> Iterator[tuple[str, Any]]:
    """The module, and for a library's top one its classes, to which accessors may be added."""
    yield "", module
    if "." not in module.__name__:
        for name, value in [*vars(module).items()]:
            is_class = issubclass(type(value), type) and value.__name__ == name
            if is_class and str(value.__module__).partition(".")[0] == module.__name__:
                yield name, value


def summaries(module: ModuleType) -> Summaries:
    """What it and its `holders` hold now. Private containers are the library's own business."""
    return {
        (owner, name): _summary(value, 0 if name[:1] == "_" else _DEPTH_MAX)
        for owner, holder in holders(module)
        for name, value in [*vars(holder).items()]
    }


def _summary(value: Any, depth: int) -> Summary:
    kind = type(value)
    if kind is FunctionType:
        return str(value.__globals__.get("__name__")), value.__code__.co_qualname
    if kind in _ATOMS:
        return hex(value) if kind is int else repr(value)
    if depth and kind in (tuple, list, set, frozenset, dict):
        items = [_summary(it, depth - 1) for it in [*(value.items() if kind is dict else value)]]
        if (kind is tuple and depth == _DEPTH_MAX) or all(type(it) is str for it in items):
            ordered = map(str, items if kind in (tuple, list) else sorted(items))
            return f"{kind.__name__}({','.join(ordered)})"
    elif kind.__module__ == "numpy" and hasattr(kind, "tobytes") and (depth or not value.shape):
        if not value.dtype.hasobject:
            return f"{value.dtype}{value.shape}{zlib.crc32(value.tobytes())}"
    elif kind.__name__ in ("ufunc", "builtin_function_or_method"):
        return kind.__module__, value.__name__
    named = value if issubclass(kind, type) else kind
    return str(named.__module__), named.__qualname__


@functools.cache
def watch() -> None:
    """Notes each later import, and the earlier ones if nothing can have changed them."""
    sys.meta_path.insert(0, _Finder())
    frame: FrameType | None = sys._getframe()
    while frame and _has_only_imported(frame):
        frame = frame.f_back
    _note([it for it in sys.modules if frame is None or not is_listed(it)])


def _has_only_imported(frame: FrameType) -> bool:
    """Whether all that this frame has done so far is to import listed libraries."""
    path = frame.f_code.co_filename
    if path.startswith(("<frozen ", PACKAGE_FOLDER)):
        return True
    if frame.f_code.co_name != "<module>" or frame.f_globals.get("__file__") != path:
        return False
    import ast

    try:
        with open(path, "rb") as file:
            done = [it for it in ast.parse(file.read()).body if it.lineno <= frame.f_lineno]
    except (OSError, SyntaxError, ValueError):
        return False
    for statement in done:
        match statement:
            case ast.Expr(ast.Constant()):
                pass
            case ast.Import(names) if all(is_listed(it.name) for it in names):
                pass
            case ast.ImportFrom(module, level=0) if is_listed(module):
                pass
            case _:
                return False
    return True


def _note(names: Iterable[str]) -> None:
    for name in names:
        if type(module := sys.modules.get(name)) is ModuleType and is_compared(name):
            as_imported[name] = summaries(module)
        elif type(module) is ModuleType and not is_listed(name) and not is_users(module):
            first_values[name] = dict(vars(module))


class _Finder(compilers.PassingFinder):
    """Leaves the finding to the others, and has their spec tell when its import ends."""

    before: set[str] | None = None
    """While a listed library is being imported, the modules that there were before."""

    def find_spec(self, name: str, path: Any = None, target: Any = None) -> ModuleSpec | None:
        if _Finder.before is not None or compilers.in_host:
            return None
        spec = self.find_with_others(name)
        if type(spec) is ModuleSpec:
            spec.__class__ = _WatchedSpec
        return spec


class _WatchedSpec(ModuleSpec):
    """Python marks a spec while its module runs. Unlike a wrapped loader, this adds no frame to
    the tracebacks and warnings of that module."""

    def __setattr__(self, name: str, value: Any) -> None:
        super().__setattr__(name, value)
        if name != "_initializing":
            return
        if value:
            _Finder.before = {*sys.modules} if is_listed(self.name) else _Finder.before
            return
        super().__setattr__("__class__", ModuleSpec)
        if not is_listed(self.name):
            _note([self.name])
        elif (before := _Finder.before) is not None:
            _Finder.before = None
            _note(sys.modules.keys() - before)
