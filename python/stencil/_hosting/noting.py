"""Tells the worker about a task's files, where the preloaded library cannot know enough."""

import ctypes
import functools
import inspect
import linecache
import os
import shutil
import sys
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from importlib import machinery
from multiprocessing.resource_tracker import ResourceTracker
from typing import Any

from stencil._capture import software
from stencil._native import Host

Path = str | bytes | os.PathLike[str] | os.PathLike[bytes]

_CACHE_VARIABLES = (
    "XDG_CACHE_HOME",
    "MPLCONFIGDIR",
    "NUMBA_CACHE_DIR",
    "JAX_COMPILATION_CACHE_DIR",
)
_CACHE_SETTINGS = (("numba", "CACHE_DIR"), ("jax", "jax_compilation_cache_dir"))


def uses(paths: Path | Iterable[Path], *, read_only: bool = False) -> None:
    """Declares the files that a statically linked program is about to read or write.

    Stencil cannot see those, so it refuses a kernel that starts such a program without calling this
    first. With `read_only`, the paths may be folders too. Without it, they must lie in a folder
    that the task has made. Outside a kernel, this does nothing.
    """
    listed = [paths] if isinstance(paths, str | bytes | os.PathLike) else paths
    Host.declare_paths([os.path.abspath(os.fsdecode(it)) for it in listed], read_only)


def lack_folder(why: str) -> None:
    """Says why this process is not in the driver's working directory, and what to do."""
    Host.lack_folder(why)


@contextmanager
def setting_up(number: int) -> Iterator[None]:
    """Lets the job's set-up function of this number find its files as it first did on a worker."""
    exempt_caches()
    Host.begin_set_up(number)
    was_paused = Host.pause_notes(False)
    try:
        yield
        Host.report_open_files()
    finally:
        Host.pause_notes(was_paused)
        Host.end_set_up()


def exempt_caches() -> None:
    """Names the folders in which libraries keep their caches, under the present settings."""
    settings = (
        getattr(getattr(sys.modules.get(library), "config", None), name, None)
        for library, name in _CACHE_SETTINGS
    )
    for folder in filter(None, (*map(os.environ.get, _CACHE_VARIABLES), *settings)):
        _exempt(os.path.abspath(folder))


@functools.cache
def _exempt(folder: str) -> None:
    if os.path.commonpath([folder, os.getcwd()]) != folder:
        Host.exempt_folder(folder)


def announce_cleared_folders() -> None:
    """Lets a task remove a folder and make it anew, as Zarr does to replace a store."""

    @functools.wraps(plain := shutil.rmtree)
    def rmtree(path: Path, *arguments: Any, **options: Any) -> None:
        if options.get("dir_fd") is None:
            Host.clear_folder(os.path.abspath(os.fsdecode(path)))
        plain(path, *arguments, **options)

    shutil.rmtree = rmtree  # type: ignore[assignment]


def hide_imports() -> None:
    """Keeps Python's own searches for modules, libraries and source out of the notes.

    Which task makes those is a matter of chance, and packages are compared in another way.
    """
    finder, loader = machinery.PathFinder, machinery.SourceFileLoader
    search = finder.find_distributions
    owners: list[tuple[Any, str]] = [
        (machinery.FileFinder, "find_spec"),
        (machinery.ExtensionFileLoader, "create_module"),
        (ctypes, "_dlopen"),
        (software, "describe_library"),
        (loader, "get_code"),
        (inspect, "getmodule"),
        (inspect, "getsourcefile"),
        (linecache, "updatecache"),
        (linecache, "checkcache"),
        # Since Python 3.14, a mere lock starts this lasting program, which uses no files of a job.
        (ResourceTracker, "_send"),
    ]
    for owner, name in owners:
        setattr(owner, name, _hidden(getattr(owner, name)))
    eager = _hidden(lambda *arguments, **options: iter([*search(*arguments, **options)]))
    finder.find_distributions = staticmethod(eager)  # type: ignore[method-assign]


def _hidden(function: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(function)
    def hidden(*arguments: Any, **options: Any) -> Any:
        was_paused = Host.pause_notes(True)
        try:
            return function(*arguments, **options)
        finally:
            Host.pause_notes(was_paused)

    return hidden
