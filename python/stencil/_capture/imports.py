"""Compares the packages that a host really imports, where their importers' source cannot tell."""

import builtins
import functools
import importlib
import itertools
import opcode
import os
import re
import sys
import zlib
from contextlib import suppress
from pathlib import Path
from types import FrameType, ModuleType
from typing import NamedTuple

from stencil._capture import platform
from stencil._capture.origin import SHIPPED
from stencil._capture.probes import Copy, Difference

_TOOLS = """
    matplotlib mpl_toolkits seaborn plotly bokeh tqdm rich colorama IPython ipython ipywidgets
    pytest _pytest pip setuptools pkg_resources distutils packaging typing_extensions
"""
"""These draw, print, test or install. Compute nodes often lack them, or have other releases."""
IGNORED = {"", "stencil", "cloudpickle", "numpy", *sys.stdlib_module_names, *_TOOLS.split()}
NUMERICAL = {*platform.KNOWN_BY_VERSION, "bottleneck", "numexpr", "numbagg", "flox", "opt_einsum"}
"""Of all that these import, only the others do arithmetic for them."""
_HELPERS = """
    loguru structlog psutil click jinja2 platformdirs filelock six attr attrs yaml toml dateutil
    pytz tzdata requests urllib3 certifi idna chardet charset_normalizer aiohttp fsspec s3fs gcsfs
    boto3 botocore h5py h5netcdf pyarrow numcodecs zstandard lz4 PIL cartopy threadpoolctl joblib
    netCDF4 zarr
"""
"""These log, configure, store or carry data. Large packages import them whenever they are there."""
_KERNEL = "<a kernel>"
_RELEASE = re.compile(r"([^-]+)-([^-]+?)(-.*)?\.(dist|egg)-info")


class _Import(NamedTuple):
    importer: str
    package: str
    is_statement: bool


class _Log:
    """A finder that finds nothing. It is asked about each module that is not yet loaded."""

    def __init__(self) -> None:
        self.imports: set[_Import] = set()

    def find_spec(self, name: str, path: object = None, target: object = None) -> None:
        if (package := name.partition(".")[0]) not in IGNORED:
            self.imports.add(_asking_for(package, sys._getframe(1)))


def _asking_for(package: str, frame: FrameType | None) -> _Import:
    while frame:
        scope, code = frame.f_globals, frame.f_code
        owner = _KERNEL if SHIPPED in scope else str(scope.get("__name__")).partition(".")[0]
        if owner not in sys.stdlib_module_names and scope is not globals():
            is_statement = opcode.opname[code.co_code[frame.f_lasti]] == "IMPORT_NAME"
            return _Import(owner, package, is_statement)
        # A compiled module has no frame, but its own import has.
        loading = frame.f_locals.get("name", "") if code.co_name == "_find_and_load" else package
        if (outer := loading.partition(".")[0]) != package:
            return _Import(outer, package, False)
        frame = frame.f_back
    return _Import("", package, False)


@functools.cache
def _log() -> _Log:
    sys.meta_path.insert(0, log := _Log())
    return log


@functools.cache
def _log_repeats() -> None:
    """Notes imports of what is already loaded too, which makes every import a little slower."""

    def note(name: object) -> None:
        module = sys.modules.get(name) if type(name) is str else None
        if type(module) is ModuleType and SHIPPED not in vars(module):
            _log().find_spec(str(name))

    def by_statement(name: str, globals=None, locals=None, fromlist=(), level=0):  # type: ignore
        note(None if level else name)
        return statement(name, globals, locals, fromlist, level)

    def by_call(name: str, package: str | None = None) -> ModuleType:
        note(name)
        return call(name, package)

    statement, call = builtins.__import__, importlib.import_module
    builtins.__import__, importlib.import_module = by_statement, by_call


class Packages(NamedTuple):
    """A probe of the packages behind a kernel's."""

    compared: tuple[str, ...]
    """Those that the kernel is known to use, and that are compared before it runs."""
    plain: tuple[str, ...]
    """Those that it is known to use, and that the driver finds as plain source."""
    read: tuple[str, ...]
    """Those whose source has shown which of their import statements matter."""
    releases: dict[str, str]
    sources: dict[str, Copy]

    def watch(self) -> Difference | None:
        seen = _log().imports
        if any(map(self._of_release, self.releases)) or any(map(self._of_source, self.sources)):
            _log_repeats()
            after = functools.lru_cache(1)(lambda *_counts: self._difference([*seen]))
            return lambda: after(len(seen), len(sys.modules))
        return None

    def _difference(self, imports: list[_Import]) -> str | None:
        used, edges = {_KERNEL, *self.compared, *self.plain}, [*filter(self._matters, imports)]
        while more := {it.package for it in edges if it.importer in used} - used:
            used |= more
        loaded = used & {it.package for it in imports} & sys.modules.keys()
        for name in sorted(loaded - {*self.compared}):
            is_source = name in self.sources
            if found := self._of_source(name) if is_source else self._of_release(_owner(name)):
                return found
        return None

    def _of_source(self, name: str) -> str | None:
        ours = source(name)
        return f"the source of {name}" if ours and ours.is_unlike(self.sources[name]) else None

    def _of_release(self, name: str) -> str | None:
        found, wanted = releases().get(name), self.releases.get(name)
        is_other = found and wanted and found != wanted
        return (
            f"the release of {name} ({found}, where the driver has {wanted})" if is_other else None
        )

    def _matters(self, it: _Import) -> bool:
        if it.package in _HELPERS.split():
            return False
        if it.importer in NUMERICAL:
            # Numba imports SciPy to check its version.
            return it.package in NUMERICAL and it.importer != "numba"
        return not (it.is_statement and it.importer in (_KERNEL, *self.read))


def listing(folder: object) -> list[str]:
    """The names in an item of `sys.path`."""
    with suppress(OSError, ValueError):
        return sorted(os.listdir(folder)) if folder and isinstance(folder, str) else []
    return []


def _normal(name: str) -> str:
    return re.sub(r"[-.+_]+", "_", name).lower()


@functools.cache
def releases() -> dict[str, str]:
    """The version of each distribution, as the name of its folder gives it."""
    names = (name for folder in reversed(sys.path) for name in listing(folder))
    found = filter(None, map(_RELEASE.fullmatch, names))
    return {_normal(it[1]): re.sub("[+_]", ".", it[2]) for it in found}


def _owner(package: str) -> str:
    """Its distribution. Several that share a namespace need not all be used, so none counts."""
    if _normal(package) in releases():
        return _normal(package)
    owners = {_normal(it) for it in _owners().get(package, ()) if it}
    return owners.pop() if len(owners) == 1 else ""


@functools.cache
def _owners() -> dict[str, list[str]]:
    from importlib import metadata

    with suppress(Exception):
        return dict(metadata.packages_distributions())
    return {}


@functools.cache
def source(package: str) -> Copy | None:
    """That of a small package, unless it cannot be read."""
    with suppress(OSError, ImportError):
        # Any folder, however large, can be taken for a namespace package.
        if (spec := platform.find_spec(package)) and spec.origin:
            places = [*(spec.submodule_search_locations or ())] or [spec.origin]
            found = (file for it in places for file in Path(it).rglob("*.py") if file.is_file())
            files = sorted(itertools.islice(found, platform.SOURCE_FILES_MAX + 1))
            files = files or [Path(it) for it in places if it.endswith(".py")]
            if 0 < len(files) <= platform.SOURCE_FILES_MAX:
                digest = zlib.crc32(b"".join(map(Path.read_bytes, files)))
                return Copy.of(f"{digest:08x}", places[0], files)
    return None
