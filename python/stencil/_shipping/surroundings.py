"""Reads what travels with a kernel from the driver's process: its settings, its environment, its
compiled modules, and the identity of its machine."""

import functools
import importlib.util
import os
import pathlib
import pickle
import re
import sys
import zlib
from collections.abc import Collection
from contextlib import suppress
from typing import Any, NamedTuple

import numpy as np

from stencil import _native
from stencil._capture import interrupts, platform, settings, software
from stencil._capture.code_names import nested
from stencil._capture.guards import Guards
from stencil._capture.origin import is_listed, is_users, is_users_file
from stencil._capture.settings import TABLE, Pickled, Settings
from stencil._capture.software import Identity, Package
from stencil._libraries import linking
from stencil._shipping.files import unobserved
from stencil._shipping.fingerprints import Fingerprint, fingerprint
from stencil._shipping.first_driver import FirstDriver, places
from stencil._shipping.pickler import Pickler, Reach, Ship
from stencil.errors import BadInput

_READ_ARGUMENTS = ("argv", "parse_args", "parse_known_args")
_LOADERS = {"ctypes", "ctypeslib", "cffi"}
_EXACT = {"", "stencil", "cloudpickle", "numpy", *sys.stdlib_module_names}
"""With only these, Stencil's own kernels give the same bits on any machine."""


class Around(NamedTuple):
    """The driver's process, as of one snapshot."""

    extensions: tuple[tuple[str, Any], ...]
    """The name and the bytes of each compiled module of the user's own, for the kernel's image."""
    stamps: dict[str, int | bytes]
    """The version of each, since a process can load only one."""
    marks: Fingerprint
    """What it adds to the kernel's fingerprint."""
    settings: Settings
    words: frozenset[str]
    spelled: frozenset[bytes]
    """The strings in its code that may be names of variables, also as a shell spells those."""
    packages: frozenset[str]
    is_exact: bool
    """Whether the kernel may run on any machine."""
    huge_files: tuple[tuple[str, str], ...] = ()


def read(kernel: object, pickler: Pickler, words: Collection[str], ship: Ship) -> Around:
    """Reads and guards the surroundings of the kernel in `pickler`, whose code has these words."""
    packages, guards = frozenset(pickler.packages), pickler.guards
    sent: Settings = {}
    code: list[Any] = []
    data: list[Any] = [sys.argv[1:] if any(it in words for it in _READ_ARGUMENTS) else None]
    for name, values in settings.read().items():
        sent[name], chosen = {}, settings.without_defaults(name, values)
        for key, value in values.items():
            sent[name][key], mark = _portable(value, ship, guards)
            if key in chosen:
                (data if TABLE[name].is_data else code).append((name, key, mark))
    settings.guard(guards)
    guards.items(vars(os.environ)["_data"])
    guards.attributes(sys, "argv")
    guards.items(sys.argv)
    guards.returns(os, os.getcwd, os.getcwd())
    paths = _extensions(packages)
    stamps: dict[str, int | bytes] = {name: _checksum_with_dependencies(it) for name, it in paths}
    if not _LOADERS.isdisjoint([*words, *packages]):
        stamps |= dict.fromkeys(_own_libraries(), b"")
    extensions = tuple((name, _contents(path)) for name, path in paths)
    marks = Fingerprint(ascii((code, stamps)).encode(), ascii(data).encode())
    is_exact = _is_stencils(kernel) and not pickler.codes and packages <= _EXACT
    codes = (it for each in pickler.codes for it in nested(each))
    strings = [it for each in codes for it in each.co_consts if isinstance(it, str)]
    shells = (name for it in strings for name in re.findall(r"\$\{?(\w+)", it))
    names = [*shells, *(strings if "environ" in words else ())]
    spelled = frozenset(it.encode() for it in names if it.isidentifier())
    return Around(
        extensions,
        stamps,
        marks,
        sent,
        frozenset(words),
        spelled,
        packages,
        is_exact,
        (*pickler.reach.huge_files.items(),),
    )


def _is_stencils(kernel: Any) -> bool:
    """Whether it is one of Stencil's own kernels, and does not adapt another function."""
    if type(kernel) is functools.partial:
        return _is_stencils(kernel.func)
    if not str(getattr(kernel, "__module__", "")).startswith("stencil."):
        return False
    return not hasattr(kernel, "function") or _is_stencils(kernel.function)


def _portable(value: Any, ship: Ship, guards: Guards) -> tuple[Any, Any]:
    """A setting's value as it is sent, and as it is compared with an earlier driver's."""
    if isinstance(value, settings.SIMPLE):
        return value, value
    reach = Reach()
    try:
        while True:
            alone = Pickler(reach, ship, Guards())
            alone.dump(value)
            if alone.is_final():
                guards.returns(value, alone.guards.hold, True)
                return Pickled(alone.out.getvalue()), tuple(fingerprint(alone.trace, b""))
    except Exception as error:
        interrupts.pass_on(error)
        return Pickled(), None


class Surroundings:
    """What the hosts of one job are told of its driver."""

    def __init__(self, job: _native.Job) -> None:
        software.forget()
        self._first = FirstDriver(job)
        self._first.note_if_submitted()
        self._digests: dict[str, str] = {}
        """The first of each huge file, which the script itself may go on to change."""
        self._identities: dict[object, tuple[bytes, list[Package]]] = {}

    def describe(self, around: Around) -> tuple[bytes, Fingerprint]:
        """What a host needs beside a kernel's image, and what that adds to its fingerprint.

        It changes with much that is not the kernel, so it must be no part of what a job declares.
        """
        identity, releases = b"", list[Package]()
        if platform.compares_machines() and not around.is_exact:
            may_choose = around.packages - platform.portable_packages()
            facts = platform.facts().items()
            self._first.require({k: it for k, it in facts if may_choose or k != platform.PROCESSOR})
            identity, releases = self._identity(around.packages)
        for file, digest in around.huge_files:
            self._first.require_contents(file, self._digests.setdefault(file, digest))
        named = {os.fsencode(word) for word in around.words}
        wanted = () if around.words.isdisjoint(("environ", "environb", "getenv")) else named
        environment = self._first.environment(named.__contains__, wanted, around.spelled)
        environment.values.update(places())
        environment.values[platform.ZONE] = self._first.time_zone()
        changes = self._first.changes(wanted)
        # An import in a step that a later driver skips may have set one that no kernel names.
        data = [it for it in changes.items() if it[0] in named]
        marks = Fingerprint(ascii((changes, releases)).encode(), ascii(data).encode())
        parts = pickle.dumps(environment, 5), pickle.dumps(around.settings, 5), identity
        return pickle.dumps(parts, 5), marks

    def _identity(self, used: frozenset[str]) -> tuple[bytes, list[Package]]:
        """A pickled `Identity`, and the descriptions of the installed packages among `used`."""
        key = used, tuple(sys.path), _native.libraries_loaded()
        if key not in self._identities:
            with unobserved():
                identity = _identity(used)
            installed = (it for it in used | {"numpy"} if not is_users(sys.modules.get(it)))
            releases = [
                identity.packages[it] for it in sorted(installed) if it in identity.packages
            ]
            self._identities[key] = pickle.dumps(identity, 5), releases
        return self._identities[key]


def _identity(used: frozenset[str]) -> Identity:
    index = software.index(software.importable(), tuple(sys.path))
    packages = {name: package for name, (_, package) in index.items()}
    for name in used & index.keys():
        packages[name] = software.describe(name, index[name][0], True)
    libraries = (it for it in software.loaded_libraries() if software.package_of(it) is None)
    return Identity(
        platform.facts(),
        used,
        frozenset(platform.portable_packages() - sys.stdlib_module_names),
        packages,
        frozenset(name for name, (it, _) in index.items() if is_users_file(str(it[0]))),
        frozenset(map(software.describe_library, libraries)),
    )


@unobserved()
def _own_libraries() -> list[str]:
    """The name and digest of each of the user's loaded libraries that is no module."""
    paths = filter(is_users_file, software.loaded_libraries())
    own = (it for it in paths if software.package_of(it) is None and not software.is_systems(it))
    return sorted(" ".join(software.describe_library(it)) for it in own if ".cpython-" not in it)


@functools.cache
def _checksum_with_dependencies(path: str) -> int:
    libraries: dict[str, bytes] = {}
    with suppress(BadInput):
        libraries, _ = linking.dependencies(pathlib.Path(path), ())
    return zlib.crc32(b"".join((_contents(path).tobytes(), *libraries.values())))


def _extensions(packages: frozenset[str]) -> list[tuple[str, str]]:
    """The compiled modules in these packages that are not installed, with their paths."""
    paths = {}
    for package in (it for it in packages if it and not is_listed(it)):
        if package not in sys.modules:
            paths[package] = getattr(importlib.util.find_spec(package), "origin", None)
        for name, module in [*sys.modules.items()]:
            if name.partition(".")[0] == package:
                paths[name] = getattr(module, "__dict__", {}).get("__file__")
    compiled = ((name, it) for name, it in paths.items() if type(it) is str and it.endswith(".so"))
    return sorted((name, path) for name, path in compiled if is_users_file(path))


@functools.cache
def _contents(path: str) -> Any:
    """As an array, which travels in pieces of its own. Python loads a compiled module only once."""
    return np.frombuffer(pathlib.Path(path).read_bytes(), np.uint8)
