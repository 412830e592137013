"""Whether a module is the user's own, and so is shipped, or is installed on every machine."""

import os
import sys
import sysconfig
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from types import FrameType, ModuleType

SHIPPED = "__stencil_shipped__"
"""A variable that marks the copy of a module that a kernel's process was sent."""

PACKAGE_FOLDER = os.path.dirname(os.path.dirname(__file__)) + os.sep
"""What the path of each of Stencil's own files begins with."""

_LIBRARIES = (sysconfig.get_path("stdlib") + os.sep, PACKAGE_FOLDER)

TOOLS = frozenset(
    {
        *("stencil", "cloudpickle", "cffi", "_cffi_backend", "pycparser", "psutil", "tqdm"),
        *("IPython", "ipykernel", "pytest", "_pytest", "pluggy", "setuptools", "pkg_resources"),
    }
)
"""The listed libraries whose variables describe a process, and never a model."""
LISTED = TOOLS.union(
    {
        *("numpy", "scipy", "pandas", "xarray", "jax", "jaxlib", "numba", "llvmlite", "torch"),
        *("sklearn", "matplotlib", "zarr", "numcodecs", "netCDF4", "h5py", "dask", "distributed"),
        "mpmath",
    }
)
"""The libraries whose own objects are trusted to be alike in every process."""


def is_listed(module: object) -> bool:
    """Whether the module of this name is in a listed library, or in Python's own."""
    package = module.partition(".")[0] if isinstance(module, str) else None
    return package in LISTED or package in sys.stdlib_module_names


@cache
def is_users_file(path: str | None) -> bool:
    """Whether `path` is a file outside the standard library and the installed packages."""
    if not path or path.startswith((*_LIBRARIES, "<frozen")) or "-packages/" in path:
        return False
    return all(installed_in(it).isdisjoint((Path(path), *Path(path).parents)) for it in sys.path)


@cache
def installed_in(folder: str) -> set[Path]:
    """The packages and modules that pip has put in a folder of any name, as `--target` does."""
    records = Path(folder).glob("*.dist-info/RECORD")
    lines = (line for record in records for line in record.read_text().splitlines())
    names = {line.partition(",")[0].partition("/")[0] for line in lines} - {"", ".."}
    return {Path(folder, name).absolute() for name in names}


def is_users(module: object) -> bool:
    """Whether `module` is the script, or Python source that is not installed."""
    if not isinstance(module, ModuleType):
        return False
    scope = vars(module)
    if SHIPPED in scope or module is sys.modules.get("__main__"):
        return True
    if path := str(scope.get("__file__") or ""):
        return path.endswith(".py") and is_users_file(path)
    folders = scope.get("__path__")
    is_namespace = folders is not None and not isinstance(folders, list)
    return is_namespace and all(map(is_users_file, folders or ()))


def is_importable(thing: object) -> bool:
    """Whether a function or class can be found by its name in an installed module."""
    found = module = sys.modules.get(getattr(thing, "__module__", None) or "")
    if is_users(module):
        return False
    for part in getattr(thing, "__qualname__", "").split("."):
        found = getattr(found, part, None)
    return found is thing


def is_users_class(kind: type) -> bool:
    """Whether the user's code defines `kind`."""
    module = sys.modules.get(kind.__module__)
    is_in_python = kind.__flags__ & (1 << 9) and not kind.__flags__ & (1 << 8)
    return bool(is_in_python) and (module is None or is_users(module)) and _has_no_binary(kind)


def _has_no_binary(kind: type) -> bool:
    """Whether `kind` is no extension type. Those often claim a module that does not exist."""
    return type(vars(kind).get("__new__")).__name__ != "builtin_function_or_method"


def users_frames() -> Iterator[FrameType]:
    """The frames of the user's code on this thread's stack."""
    frame: FrameType | None = sys._getframe()
    while frame:
        if is_users_file(frame.f_code.co_filename):
            yield frame
        frame = frame.f_back
