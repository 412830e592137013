"""Reads the settings of the driver's process that travel with a kernel."""

import functools
import importlib.util
import os
import pathlib
import sys
import time
import zlib
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

import numpy as np

from stencil import _native
from stencil._capture import settings
from stencil._capture.guards import Guards
from stencil._capture.origin import is_users_file
from stencil._capture.restoring import ANY_VARIABLE
from stencil._capture.settings import Settings
from stencil._libraries import linking
from stencil._shipping.assignments import LOADS_LIBRARIES
from stencil.errors import BadInput

_THIS_DRIVER = os.urandom(8)


def read(words: set[str], packages: set[str], guards: Guards) -> Settings:
    """The settings for a kernel whose code has these words and uses these installed packages."""
    settings.guard_those_always_sent(guards)
    guards.attributes(time, "tzname")
    guards.returns(os, os.getcwd, os.getcwd())
    may_use_any = bool(packages - settings.KNOWN_PACKAGES)
    libraries = []
    for name, library in settings.LIBRARIES.items():
        if name == "sys.argv":
            is_used = not words.isdisjoint(("argv", "parse_args", "parse_known_args"))
        else:
            is_used = may_use_any or name.partition(".")[0] in (*packages, *settings.ALWAYS_SENT)
        if is_used:
            guards.entry(sys.modules, settings.module_of(name))
        if is_used and (module := sys.modules.get(settings.module_of(name))):
            libraries.append((name, library.read(module)))
            if name not in settings.ALWAYS_SENT:
                library.guard(module, guards)
    variables = tuple(vars(os.environ)["_data"].items())
    environment = _environment(frozenset(words), frozenset(packages), variables)
    return Settings(environment, ANY_VARIABLE in words, tuple(libraries), _extensions(packages))


def keep_variables(job: _native.Job, sent: Sequence[tuple[str, str | None]]) -> None:
    """Lets the next run of a submitted script inherit its variables, if a kernel is sent all."""
    if sent and "STENCIL_SUBMISSION" in _inherited():
        values = [(name, value) for name, value in sent if value is not None]
        if piece := _native.list_variables([*_inherited().items()], values):
            job.ship(piece)


@functools.cache
def _inherited() -> dict[str, str]:
    with open("/proc/self/environ", "rb") as file:
        pairs = (os.fsdecode(each).partition("=") for each in file.read().split(b"\0"))
        return {name: value for name, _, value in pairs if name}


@functools.lru_cache(maxsize=256)
def _environment(
    words: frozenset[str], packages: frozenset[str], _present: object
) -> tuple[tuple[str, str | None], ...]:
    """The variables that the kernel names, that the script has changed, or that a package owns."""
    prefixes = (*(f"{name.upper()}_" for name in packages), *["XLA_"] * ("jax" in packages))
    looks_up = not words.isdisjoint(("environ", "getenv"))
    names = {word for word in words if word in os.environ or (looks_up and word.isupper())}
    inherited = _inherited()
    for name in os.environ.keys() | inherited.keys():
        is_changed = os.environ.get(name) != inherited.get(name)
        is_wanted = is_changed or ANY_VARIABLE in words or name.startswith(prefixes) or name == "TZ"
        if is_wanted and settings.is_sent_unasked(name):
            names.add(name)
    # Each worker sets this one for itself.
    return tuple((name, os.environ.get(name)) for name in sorted(names - {"STENCIL_WORKER"}))


def stamps(words: set[str], packages: set[str]) -> dict[str, int | bytes]:
    """Which version the driver has of the code that a process can load only once.

    A driver that is run again may have another, after a module was rebuilt or installed anew.
    """
    found: dict[str, int | bytes] = {}
    for name, path in _files(packages):
        if _is_own_extension(path):
            found[name] = _checksum_with_dependencies(path)
        elif name in packages and not is_users_file(path):
            found[name] = _time_of(path)
    # Which library such a kernel loads is not known.
    return found | ({"ctypes": _THIS_DRIVER} if words & LOADS_LIBRARIES else {})


@functools.cache
def _checksum_with_dependencies(path: str) -> int:
    libraries: dict[str, bytes] = {}
    with suppress(BadInput):
        libraries, _ = linking.dependencies(pathlib.Path(path), ())
    return zlib.crc32(b"".join((_contents(path).tobytes(), *libraries.values())))


@functools.cache
def _time_of(path: str) -> int:
    return os.stat(path).st_mtime_ns if os.path.isfile(path) else 0


def _extensions(packages: set[str]) -> tuple[tuple[str, Any], ...]:
    """The compiled modules in these packages that are not installed, with their bytes."""
    return tuple((name, _contents(it)) for name, it in _files(packages) if _is_own_extension(it))


def _is_own_extension(path: str) -> bool:
    return path.endswith(".so") and is_users_file(path)


def _files(packages: set[str]) -> list[tuple[str, str]]:
    """The modules of those of `packages` that are not known, with their paths."""
    paths = {}
    for package in packages - settings.KNOWN_PACKAGES - {""}:
        if package not in sys.modules:
            paths[package] = getattr(importlib.util.find_spec(package), "origin", None)
        for name, module in [*sys.modules.items()]:
            if name.partition(".")[0] == package:
                paths[name] = getattr(module, "__dict__", {}).get("__file__")
    return sorted((name, path) for name, path in paths.items() if isinstance(path, str))


@functools.cache
def _contents(path: str) -> Any:
    """As an array, which travels in pieces of its own. Python loads a compiled module only once."""
    return np.frombuffer(pathlib.Path(path).read_bytes(), np.uint8)
